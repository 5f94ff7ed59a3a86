"""Chooses the published mirrors from which a new build is copied, instead of being scanned."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import is_frozen_as_damaged
from crossfeed.catalog.digests import compute_column_digests, update_digests
from crossfeed.config.pipeline import Config
from crossfeed.model.cell_errors import get_value_column_name
from crossfeed.model.plan import Mirror
from crossfeed.planner.access import choose_first_paths
from crossfeed.planner.cost_model import CostModel
from crossfeed.storage.records import (
    OriginBuild,
    ViewDefinition,
    ViewSnapshot,
)


def _choose_origin_builds(
    config: Config, mirror: Mirror, candidates: Iterable[ViewDefinition], stored: ViewSnapshot
) -> tuple[OriginBuild, ...]:
    """Cover the columns of `mirror` greedily with full mirrors.

    Those that are still captured come first, and of equal offers the first in `candidates`.
    """
    key, digests = mirror.table.key_names, compute_column_digests(config, mirror.table)
    missing = {column.name for column in mirror.table.columns}.difference(key)
    offers = []
    for candidate in candidates:
        other = candidate.find_mirror(mirror.table)
        record = stored.get_record(candidate.build)
        if not (other and record) or other.name in record.partial_mirrors:
            continue
        # A mirror with fewer shards is frozen, so repair fetches the rows of the others.
        if other.table.key_names == key and other.shard_count <= mirror.shard_count:
            other_digests = candidate.table_digests[candidate.list_read_mirrors().index(other)]
            other_digests = update_digests(config, other, other_digests)
            # A column comes together with its error column.
            names = {
                column.name
                for name, _ in digests.items() & other_digests.items()
                for columns in [set(mirror.table.select_columns([name]).columns)]
                if columns == set(other.table.select_columns([name]).columns)
                for column in columns
                if get_value_column_name(column.name) == name
            }
            # Without a key, columns of several origins cannot be joined.
            if names.issuperset(mirror.table.primary_key or missing):
                offers.append((other.name not in candidate.invalid_mirrors, names, candidate.build))
    if not missing:
        return (OriginBuild(max(offers, key=lambda offer: offer[0])[2], ()),) if offers else ()
    origin_builds = []
    while offers := [
        (is_valid, names & missing, build) for is_valid, names, build in offers if names & missing
    ]:
        _, names, build = max(offers, key=lambda offer: (offer[0], len(offer[1])))
        origin_builds.append(OriginBuild(build, tuple(sorted(names))))
        missing -= names
    return tuple(origin_builds)


def add_origin_builds(
    config: Config, definition: ViewDefinition, existing: Collection[ViewDefinition], stored: ViewSnapshot
) -> ViewDefinition:
    if definition.name in stored.catalog.reloaded_views:
        return definition
    served = {item.name: item for item in existing if stored.is_published(item.build)}
    # Another view's mirror may have wrong rows, and is copied without a comparison.
    previous = served.get(definition.name)
    own_builds = previous.mirror_sets if previous else ()
    candidates = [item for item in served.values() if not item.is_shared_mirror]
    candidates += [item for item in existing if item.is_shared_mirror and stored.is_published(item.build)]
    candidates.sort(key=lambda item: (item.build not in own_builds, -item.build))
    if previous and is_frozen_as_damaged(previous):
        candidates = [item for item in candidates if item.group == previous.group]
    origin_builds, scan_builds = {}, {}
    for mirror in definition.plan.mirrors:
        # The copy of an invalid mirror is compared with the source.
        offered = {
            item.build: definition.build if other.name in item.invalid_mirrors else item.get_scan_build(other)
            for item in candidates
            if (other := item.find_mirror(mirror.table))
        }
        accepted = {
            b for b, scan in offered.items() if definition.accepts_scan_build(mirror.table.label, scan)
        }
        if chosen := _choose_origin_builds(
            config, mirror, (c for c in candidates if c.build in accepted), stored
        ):
            origin_builds[mirror.name] = chosen
            scan_builds[mirror.table.label] = min(offered[origin.build] for origin in chosen)
    return replace(definition, origin_builds=origin_builds, scan_builds=scan_builds)


def _list_cheaper_scans(config: Config, views: Iterable[ViewDefinition]) -> set[str]:
    """Return the labels of the tables whose partial mirrors in `views` together cost a scan or more.

    Views share the scan of one predicate, but each makes its own lookups.
    """
    shares: dict[str, dict[object, float]] = defaultdict(dict)
    for view in views:
        for mirror in view.plan.mirrors:
            estimate, source = view.get_estimate(mirror), config.sources.get(mirror.table.source)
            if source and estimate.path != "mirror":
                model = CostModel(mirror, estimate, source)
                share = model.estimate_load_cost(estimate.path) / (model.estimate_load_cost("mirror") or 1)
                shares[mirror.table.label][view.name if estimate.path == "lookup" else mirror.predicate] = (
                    share
                )
    return {label for label, items in shares.items() if sum(items.values()) >= 1}


def choose_origins(
    config: Config,
    added: Collection[ViewDefinition],
    existing: Collection[ViewDefinition],
    stored: ViewSnapshot,
) -> list[ViewDefinition]:
    """Give each mirror of the estimated builds in `added` its first access path and its origin builds."""

    def choose_for_build(definition: ViewDefinition, scanned_tables: set[str]) -> ViewDefinition:
        definition = add_origin_builds(config, definition, existing, stored)
        copied_tables = {
            m.table.label for m in definition.plan.mirrors if not definition.get_scanned_table(m)
        }
        plan, estimates = choose_first_paths(
            definition.plan, definition.estimates, config.sources, scanned_tables | copied_tables
        )
        origin_builds = {
            name: chosen
            for name, chosen in definition.origin_builds.items()
            if estimates[name].path != "lookup"
        }
        return replace(definition, plan=plan, estimates=estimates, origin_builds=origin_builds)

    # Builds that start together share their scans.
    separate = [choose_for_build(item, set()) for item in added]
    scanned_tables = {
        mirror.table.label
        for definition in separate
        for mirror in definition.plan.mirrors
        if definition.get_estimate(mirror).path == "mirror" and definition.get_scanned_table(mirror)
    }
    newest = {item.name: item for item in (*existing, *separate) if not item.is_removed}
    scanned_tables |= _list_cheaper_scans(config, newest.values())
    return [choose_for_build(definition, scanned_tables) for definition in added]
