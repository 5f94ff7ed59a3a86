"""Reconciliation of the stored catalog with the configuration."""

import hashlib
import json
import logging
import re
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import is_frozen_as_damaged
from crossfeed.catalog.outdated_plans import PLANNER_VERSION, has_outdated_plan, lacks_error_columns
from crossfeed.catalog.position_scopes import assign_position_scopes
from crossfeed.catalog.source_catalog import SourceCatalog, merge_tables
from crossfeed.catalog.source_types import find_retyped_mirrors, update_source_types
from crossfeed.catalog.table_growth import find_outgrown_builds, measure_row_counts, update_estimates
from crossfeed.config.definitions import extract_definitions
from crossfeed.config.pipeline import Config
from crossfeed.config.sources import PostgresConfig, TableConfig
from crossfeed.model.access import AccessEstimate
from crossfeed.model.cell_errors import get_value_column_name
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.model.names import match_name
from crossfeed.model.plan import Mirror, Plan
from crossfeed.model.schema import TableDescription, TableProfile, TableSchema
from crossfeed.planner.access import add_reductions, choose_first_paths
from crossfeed.planner.cost_model import can_shrink_mirrors
from crossfeed.planner.plan_cost import is_worth_rebuilding
from crossfeed.planner.planner import plan_view
from crossfeed.planner.references import find_all_references, find_references
from crossfeed.sources.base import Source
from crossfeed.storage.definition_records import (
    DefinitionRequest,
    accept_request,
    finish_request,
    read_request_state,
)
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CATALOG_KEY,
    Catalog,
    OriginBuild,
    ShardId,
    ViewDefinition,
    ViewSnapshot,
    read_capture_records,
    read_catalog,
    read_view_snapshot,
)

_STAR_PATTERN = re.compile(r"\*|\bcolumns\b|(^|\()\s*from\b", re.IGNORECASE)  # A false match costs a plan.
_logger = logging.getLogger(__name__)


def _compute_digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:32]


def compute_sql_digest(config: Config, view_name: str) -> str:
    return _compute_digest(find_references(view_name, config.view_sql).canonical_sql)


def _compute_sql_digests(config: Config) -> dict[str, str]:
    references = find_all_references(config.view_sql)
    return {name: _compute_digest(item.canonical_sql) for name, item in references.items()}


def compute_column_digests(
    config: Config, table: TableSchema, shard_count: int | None = None, is_declared: bool | None = None
) -> dict[str, str]:
    """Return, by column name, a digest of the configuration that decides its values. URLs are not in it.

    `shard_count` and `is_declared`, which says whether the table has a section, default to those in `config`.
    """
    source = config.sources.get(table.source)
    section = getattr(source, "tables", {}).get(table.name)
    settings = section.model_dump(exclude_defaults=True) if section else {}
    if is_declared is None:
        is_declared = section is not None and settings.keys() != {"null_on_error"}
    columns = settings.pop("columns", {})
    for name in settings.pop("null_on_error", ()):
        name = match_name(name, table.arrow_schema.names)
        columns[name] = [columns.get(name), "null_on_error"]
    shared = [source.type, shard_count or len(source.urls), is_declared, settings] if source else None
    return {
        column.name: _compute_digest([shared, columns.get(column.name)]) for column in table.value_columns
    }


def compute_table_digests(config: Config, plan: Plan) -> tuple[dict[str, str], ...]:
    return tuple(compute_column_digests(config, mirror.table) for mirror in plan.mirrors)


def _update_digests(config: Config, mirror: Mirror, digests: dict[str, str]) -> dict[str, str]:
    """Replace each of the stored `digests` by the current one, if the column's values are the same.

    They depend neither on the number of shards, nor on whether a PostgreSQL table has a section.
    """
    current = compute_column_digests(config, mirror.table)
    if digests == current:
        return digests
    is_optional = isinstance(config.sources.get(mirror.table.source), PostgresConfig)
    equivalent = {
        item
        for is_declared in ((False, True) if is_optional else (None,))
        for item in compute_column_digests(config, mirror.table, mirror.shard_count, is_declared).items()
    }
    return {name: current[name] if (name, value) in equivalent else value for name, value in digests.items()}


def _matches_source(config: Config, mirror: Mirror) -> bool:
    """Compare what the digests omit: the shards, and a section in another letter case than its table."""
    table, source = mirror.table, config.sources.get(mirror.table.source)
    if source is None or len(source.urls) != mirror.shard_count:
        return False
    if (section_name := match_name(table.name, source.tables)) == table.name:
        return True
    section = source.tables[section_name] if section_name else TableConfig()

    def select_columns(names: Iterable[str]) -> set[str]:
        return {name.lower() for name in names} & {name.lower() for name in table.value_names}

    key_names = getattr(section, "primary_key", table.primary_key)
    has_same_key = {name.lower() for name in key_names} == select_columns(table.primary_key)
    return has_same_key and select_columns(section.null_on_error) == select_columns(table.null_on_error)


def find_reconfigured_mirrors(config: Config, definition: ViewDefinition) -> list[Mirror]:
    """Return the mirrors that `config` declares differently than when `definition` was planned."""
    return [
        mirror
        for mirror, digests in zip(definition.plan.mirrors, definition.table_digests, strict=True)
        if _update_digests(config, mirror, digests) != compute_column_digests(config, mirror.table)
        or not _matches_source(config, mirror)
    ]


def _freeze(definition: ViewDefinition, mirror: Mirror, cause: str) -> ViewDefinition:
    if mirror.name in definition.invalid_mirrors:
        return definition
    return replace(definition, invalid_mirrors=definition.invalid_mirrors | {mirror.name}, freeze_cause=cause)


def _freeze_altered(
    definitions: list[ViewDefinition], source: Source, is_blocked: bool
) -> list[ViewDefinition]:
    """Invalidate the mirrors whose table in the shard `source` lacks their key or one of their columns.

    A table that cannot be described counts only if it blocks capture, since a MongoDB collection may be
    dropped and return. If none can, and the database holds no log for this pipeline, the URL or the
    credentials are wrong, and nothing is invalidated.
    """
    shard_id = ShardId(source.context.source_name, source.context.shard)
    references = {
        mirror.table.name: definition.table_references[mirror.name]
        for definition in definitions
        for mirror in definition.get_captured_mirrors(shard_id)
    }
    schemas: dict[str, TableSchema] = {}
    errors: dict[str, str] = {}
    for name, name_parts in references.items():
        try:
            schemas[name] = source.describe_table(name_parts).schema
        except ConfigError as error:
            errors[name] = error.message
    is_own_database = bool(schemas) or (is_blocked and _holds_log(source))
    results = []
    for definition in definitions:
        actual = {}
        for mirror in definition.get_captured_mirrors(shard_id) if is_own_database else ():
            name = mirror.table.name
            if name in schemas and (cause := _describe_alteration(mirror.table, schemas[name])):
                definition = _freeze(definition, mirror, cause)
            elif name in schemas:
                actual[mirror.name] = schemas[name]
            elif name in errors and is_blocked:
                definition = _freeze(definition, mirror, errors[name])
        for mirror, cause in find_retyped_mirrors(definition.plan, actual):
            definition = _freeze(definition, mirror, cause)
        actual = {name: table for name, table in actual.items() if name not in definition.invalid_mirrors}
        results.append(update_source_types(definition, actual))
    return results


def _holds_log(source: Source) -> bool:
    try:
        return source.holds_log()
    except ConfigError:
        return False


def _describe_alteration(planned: TableSchema, actual: TableSchema) -> str | None:
    if (planned.name, set(planned.primary_key)) != (actual.name, set(actual.primary_key)):
        return f"the name or the primary key of table {planned.label} has changed"
    types = {column.name: column.type for column in actual.columns}
    altered = [column.name for column in planned.value_columns if types.get(column.name) != column.type]
    return (
        f"column {altered[0]!r} of table {planned.label} was dropped or has another type" if altered else None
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
        if not other or other.name in stored.records[candidate.build].partial_mirrors:
            continue
        # A mirror with fewer shards is frozen, so repair fetches the rows of the others.
        if other.table.key_names == key and other.shard_count <= mirror.shard_count:
            other_digests = candidate.table_digests[candidate.plan.mirrors.index(other)]
            other_digests = _update_digests(config, other, other_digests)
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


def list_read_columns(plan: Plan) -> set[tuple[str, str]]:
    return {(item.table.label, column.name) for item in plan.mirrors for column in item.table.value_columns}


class _Reconciliation:
    def __init__(self, config: Config, pipeline_id: str, stored: ViewSnapshot) -> None:
        self._config = config
        self._stored = stored
        self._row_counts = measure_row_counts(stored)
        self._sources = SourceCatalog(config, pipeline_id, self._row_counts)
        self._sql_digests = _compute_sql_digests(config)
        self._added: dict[str, ViewDefinition] = {}
        self._planning_errors: dict[str, str] = {}
        self._definitions = []
        self._outdated_builds: set[int] = set()
        for definition in stored.catalog.definitions:
            for mirror in find_reconfigured_mirrors(config, definition):
                cause = f"the configuration of table {mirror.table.label} has changed"
                definition = _freeze(definition, mirror, cause)
            self._definitions.append(definition)

    def find_added_columns(self) -> None:
        """Mark the builds whose `*` stands for other columns now. One whose source is unreachable stays."""
        for item in self._definitions:
            if _STAR_PATTERN.search(self._config.view_sql.get(item.name, "")) and self._is_current(item):
                with suppress(CrossfeedError):
                    plan = plan_build(self._config, item.name, item.build, self._sources).plan
                    if not list_read_columns(plan) <= list_read_columns(item.plan):
                        self._outdated_builds.add(item.build)

    def add_error_columns(self) -> None:
        """Replace each build of an earlier release that lacks an error column, or has a blocking error.

        This release may not need the value that failed. The other builds are marked as checked.
        """
        for index, item in enumerate(self._definitions):
            is_used = item.name in self._config.views and not item.is_removed and self._is_current(item)
            if is_used and item.planner_version < PLANNER_VERSION:
                record = self._stored.records.get(item.build)
                is_blocked = record is not None and record.latest.errors.blocking.count > 0
                with suppress(CrossfeedError):  # It is tried again.
                    if is_blocked or lacks_error_columns(item, self._sources):
                        self._add_build(self._plan_build(item.name))
                        self._definitions[index] = replace(item, is_outdated=True)
                    else:
                        self._definitions[index] = replace(item, planner_version=PLANNER_VERSION)

    def create_catalog(self, blocked_shards: Collection[ShardId]) -> Catalog:
        outgrown = find_outgrown_builds(self._stored)
        self._definitions = [self._replan_build(d) if d.build in outgrown else d for d in self._definitions]
        self._plan_missing_builds()
        # A new plan has the current schemas, which must not be mixed with older ones in one log.
        for shard_id in sorted({*blocked_shards, *merge_tables(self._added.values())}):
            if shard_id in merge_tables(self._definitions):
                source = self._sources.create_source(shard_id)
                self._definitions = _freeze_altered(self._definitions, source, shard_id in blocked_shards)
        self._plan_missing_builds()
        self._definitions = [
            self._freeze_if_incorrect(item) if item.name in self._planning_errors else item
            for item in self._definitions
        ]

        kept = {item.build for name in self._config.views for item in self._list_kept_builds(name)}
        definitions = [
            replace(
                item,
                is_removed=item.build not in kept,
                planning_error=self._planning_errors.get(item.name, ""),
            )
            for item in self._definitions
        ]
        definitions += choose_origins(self._config, self._added.values(), self._definitions, self._stored)
        next_build = self._stored.catalog.next_build + len(self._added)
        catalog = replace(
            self._stored.catalog, definitions=tuple(definitions), next_build=next_build, reloaded_views=()
        )
        return prune_catalog(
            ViewSnapshot(assign_position_scopes(catalog, self._config), self._stored.records)
        )

    def _freeze_if_incorrect(self, definition: ViewDefinition) -> ViewDefinition:
        """Stop a build that has no successor, if it might publish wrong rows until the user acts."""
        mirror = definition.plan.mirrors[0]
        if definition.is_outdated:
            return _freeze(definition, mirror, "the type or the collation of a column has changed")
        if not definition.is_frozen and has_outdated_plan(definition) and self._is_sql_refused(definition):
            return _freeze(definition, mirror, "the plan of an earlier release may give wrong rows")
        return definition

    def _is_sql_refused(self, definition: ViewDefinition) -> bool:
        """Return whether the planner rejects the view, although its sources describe all of its tables."""
        try:
            for mirror in definition.plan.mirrors:
                self._sources.describe_table(mirror.table.source, definition.table_references[mirror.name])
        except CrossfeedError:
            return False
        try:
            self._plan_build(definition.name)
        except CrossfeedError as error:
            return isinstance(error, ConfigError)
        return False

    def _list_kept_builds(self, name: str) -> list[ViewDefinition]:
        """Return the view's last published build, and its unpublished successor if that is still of use."""
        builds = [item for item in self._definitions if item.name == name]
        published = [item for item in builds if self._stored.is_published(item.build)][-1:]
        is_replaced = name in self._added or any(map(self._is_current, published))
        return published + [item for item in builds[-1:] if not is_replaced and item not in published]

    def _is_current(self, definition: ViewDefinition) -> bool:
        if definition.sql_digest != self._sql_digests[definition.name] or definition.is_frozen:
            return False
        if (
            definition.is_outdated
            or definition.build in self._outdated_builds
            or has_outdated_plan(definition)
        ):
            return False
        record = self._stored.records.get(definition.build)
        # A mirror cannot become full in place if its log is filtered, or if its store has no pages.
        return not any(
            mirror.table.predicate
            or (
                record
                and mirror.name in record.partial_mirrors
                and not definition.get_estimate(mirror).profile.history_seconds
            )
            for mirror in definition.plan.mirrors
            if self._config.sources[mirror.table.source].access == "mirror"
        )

    def _plan_build(self, name: str) -> ViewDefinition:
        build = self._stored.catalog.next_build + len(self._added)
        return plan_build(self._config, name, build, self._sources)

    def _add_build(self, definition: ViewDefinition) -> None:
        self._sources.check_prerequisites([definition])
        definition = add_origin_builds(self._config, definition, self._definitions, self._stored)
        self._added[definition.name] = estimate_build(self._config, definition, self._sources)

    def _replan_build(self, definition: ViewDefinition) -> ViewDefinition:
        """Return `definition` with current estimates, and add a successor if that has a much cheaper plan."""
        definition, name = update_estimates(definition, self._row_counts), definition.name
        if definition.is_removed or name not in self._config.views or not self._is_current(definition):
            return definition
        row_counts = {m.table.label: definition.get_estimate(m).row_count for m in definition.plan.mirrors}
        try:
            successor = self._plan_build(name)
            if is_worth_rebuilding(definition.plan, successor.plan, row_counts):
                self._add_build(successor)
                _logger.info("view %r is rebuilt with a new plan, since its tables have grown", name)
                return replace(definition, is_outdated=True)
        except CrossfeedError as error:
            _logger.warning("view %r keeps its plan, although its tables have grown: %s", name, error)
        return definition

    def _plan_missing_builds(self) -> None:
        for name in self._config.views:
            builds = self._list_kept_builds(name)
            if name in self._added or name in self._planning_errors or any(map(self._is_current, builds)):
                continue
            try:
                self._add_build(self._plan_build(name))
            except CrossfeedError as error:
                # The source has changed and the configuration has not, so the other views must go on.
                if not builds or builds[-1].sql_digest != self._sql_digests[name]:
                    raise
                if find_reconfigured_mirrors(self._config, builds[-1]):
                    raise
                self._planning_errors[name] = f"the view cannot be rebuilt: {error}"


def plan_build(config: Config, name: str, build: int, sources: SourceCatalog) -> ViewDefinition:
    """Return a build of the view `name` that mirrors every table in full."""
    references: dict[str, tuple[str, ...]] = {}
    columns: dict[str, tuple[str, ...]] = {}

    def describe_table(source_name: str, name_parts: Sequence[str]) -> TableDescription:
        description = sources.describe_table(source_name, name_parts)
        references[description.schema.label] = tuple(name_parts)
        columns[description.schema.label] = (
            *description.schema.value_names,
            *description.unsupported_columns,
        )
        return description

    plan = plan_view(name, config.view_sql, describe_table)
    digests = compute_sql_digest(config, name), compute_table_digests(config, plan)
    return ViewDefinition(
        name,
        build,
        *digests,
        plan,
        {m.name: references[m.table.label] for m in plan.mirrors},
        planned_columns=columns,
        planner_version=PLANNER_VERSION,
    )


def add_origin_builds(
    config: Config, definition: ViewDefinition, existing: Iterable[ViewDefinition], stored: ViewSnapshot
) -> ViewDefinition:
    if definition.name in stored.catalog.reloaded_views:
        return definition
    served = {item.name: item for item in existing if stored.is_published(item.build)}
    # Another view's mirror may have wrong rows, and is copied without a comparison.
    candidates = sorted(served.values(), key=lambda item: (item.name != definition.name, -item.build))
    if definition.name in served and is_frozen_as_damaged(served[definition.name]):
        del candidates[1:]
    origin_builds = {
        mirror.name: chosen
        for mirror in definition.plan.mirrors
        if (chosen := _choose_origin_builds(config, mirror, candidates, stored))
    }
    return replace(definition, origin_builds=origin_builds)


def estimate_build(config: Config, definition: ViewDefinition, sources: SourceCatalog) -> ViewDefinition:
    """A table that the origin builds of `definition` supply is sampled only if that can change a path."""
    reads_source = any(map(definition.get_scanned_table, definition.plan.mirrors))

    def needs_profile(mirror: Mirror) -> bool:
        source = config.sources[mirror.table.source]
        return bool(
            definition.get_scanned_table(mirror)
            or (reads_source and mirror.predicate)
            or can_shrink_mirrors(source)
        )

    def estimate_table(mirror: Mirror) -> AccessEstimate:
        name_parts = definition.table_references[mirror.name]
        description = sources.describe_table(mirror.table.source, name_parts)
        try:
            if needs_profile(mirror):
                return sources.estimate_table(mirror, name_parts)
        except ConfigError as error:  # A role that can capture the table need not be able to profile it.
            _logger.warning(
                "table %s is mirrored in full, since it has no profile: %s", mirror.table.label, error.message
            )
        return AccessEstimate(description.estimated_row_count, TableProfile(has_partial_updates=True))

    plan, estimates = add_reductions(definition.plan, estimate_table)
    return replace(definition, plan=plan, estimates=estimates)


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
    scanned_tables = {
        mirror.table.label
        for definition in (choose_for_build(item, set()) for item in added)
        for mirror in definition.plan.mirrors
        if definition.get_estimate(mirror).path == "mirror" and definition.get_scanned_table(mirror)
    }
    return [choose_for_build(definition, scanned_tables) for definition in added]


def reconcile_catalog(
    config: Config,
    pipeline_id: str,
    stored: ViewSnapshot,
    blocked_shards: Collection[ShardId] = (),
    expands_stars: bool = False,
    upgrades_plans: bool = False,
) -> Catalog:
    """Return the catalog for `config`. Only new and edited views need their sources, and nothing is written.

    An edited view keeps its last published build, which serves readers until the new one is published. So
    does a view that is planned again because a table in one of the `blocked_shards` has been altered, or,
    with `expands_stars`, because a table of which it selects `*` has a new column, or, with
    `upgrades_plans`, because this release has cell errors for more of its columns, or blocks on fewer.
    """
    reconciliation = _Reconciliation(config, pipeline_id, stored)
    if expands_stars:
        reconciliation.find_added_columns()
    if upgrades_plans:
        reconciliation.add_error_columns()
    return reconciliation.create_catalog(blocked_shards)


def prune_catalog(views: ViewSnapshot) -> Catalog:
    """Drop the builds that are removed or replaced, unless a mirror has yet to be copied from them."""
    definitions = views.catalog.definitions
    served = {item.name: item.build for item in definitions if views.is_published(item.build)}
    live = [item for item in definitions if not item.is_removed and item.build >= served.get(item.name, 0)]
    origin_builds = {
        origin.build
        for item in live
        for name in views.list_uncopied_mirrors(item)
        for origin in item.origin_builds[name]
    }
    # A gateway serves the newest build of a name, so that one must outlast the older ones.
    kept = origin_builds | {served[item.name] for item in definitions if item.build in origin_builds}
    kept |= {item.build for item in live}
    return replace(views.catalog, definitions=tuple(item for item in definitions if item.build in kept))


def check_config(config: Config, storage: PipelineStorage) -> None:
    """Raise unless the catalog can be reconciled with `config`. Nothing is written."""
    reconcile_catalog(config, storage.pipeline_id, read_view_snapshot(storage.metadata))


def is_planned_from(catalog: Catalog, config: Config) -> bool:
    """Return whether the newest builds in `catalog` are exactly the views of `config`."""
    newest = {item.name: item for item in catalog.definitions if not item.is_removed}
    has_same_sql = {name: item.sql_digest for name, item in newest.items()} == _compute_sql_digests(config)
    return has_same_sql and not any(find_reconfigured_mirrors(config, item) for item in newest.values())


def check_removed_shards(config: Config, storage: PipelineStorage) -> None:
    """URLs are not stored, so no capture could release the slot of a shard that has left the file."""
    applied = read_catalog(storage.metadata).applied
    for (name, shard), record in read_capture_records(storage.metadata).items():
        was_configured = applied is None or shard < applied.definitions.shard_counts.get(name, 0)
        is_configured = name in config.sources and shard < len(config.sources[name].urls)
        if was_configured and not is_configured and record.checkpoint and record.source_type == "postgres":
            raise ConfigError(
                f"source {name!r} shard {shard} has left the file, and its replication slot would retain WAL",
                "Put it back, start, and remove it while Crossfeed runs. That also works for a server that "
                "no longer exists.",
            )


def store_catalog(config: Config, storage: PipelineStorage) -> str:
    """Apply `config` before any node starts, so that an error changes no source. Return the request's id."""
    request = DefinitionRequest(extract_definitions(config), "the start of `crossfeed run`")

    def reconcile(stored: Catalog | None) -> Catalog:
        catalog = reconcile_catalog(config, storage.pipeline_id, read_view_snapshot(storage.metadata))
        return replace(catalog, applied=accept_request(catalog.applied, request))

    check_removed_shards(config, storage)
    earlier_request_revision = read_request_state(storage.metadata).request_revision
    OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, reconcile)
    finish_request(storage.metadata, earlier_request_revision, None)
    return request.request_id
