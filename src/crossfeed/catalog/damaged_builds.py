"""The replacement of a build whose stored rows are wrong or lost.

The build is frozen, and a copy of its definition succeeds it. The successor's mirrors are copied from the
frozen ones, which no log continues. So repair compares every one with its source before the successor is
published, and all other relations are computed anew. No stored row is trusted, and only those that differ
are fetched. A build that has never been published just starts again, under a new number.

The builds of a shared group have one manifest, so all are frozen, and the next reconciliation succeeds them.
"""

import dataclasses

from msgspec.structs import replace

from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.records import Catalog, OriginBuild, ViewDefinition, ViewRecord, ViewSnapshot

DAMAGED_BUILDS_KEY = "damaged-builds"
_FREEZE_CAUSE = "a stored object is lost, or `crossfeed verify --repair` has requested a rebuild"


def report_damaged_build(metadata: MetadataStore, *builds: int) -> None:
    """Make the coordinator replace `builds`, in one change of the catalog."""
    OwnedRecord.acquire(metadata, DAMAGED_BUILDS_KEY, set[int], lambda stored: {*(stored or ()), *builds})


def read_damaged_builds(metadata: MetadataStore) -> set[int]:
    return read_record(metadata, DAMAGED_BUILDS_KEY, set[int]) or set()


def is_frozen_as_damaged(definition: ViewDefinition) -> bool:
    return definition.freeze_cause == _FREEZE_CAUSE


def list_dependent_builds(views: ViewSnapshot, definition: ViewDefinition) -> set[int]:
    """Return the build of `definition`, its successors, and the unpublished builds that copy from those."""
    later = [item for item in views.catalog.list_builds() if item.build > definition.build]
    builds = {definition.build, *definition.mirror_sets} | {
        item.build for item in later if item.name == definition.name
    }
    return builds | {
        item.build
        for item in later
        if not views.is_published(item.build)
        and any(
            origin.build in builds
            for origin_builds in item.origin_builds.values()
            for origin in origin_builds
        )
    }


def replace_damaged_builds(views: ViewSnapshot, damaged_builds: set[int]) -> Catalog:
    """Return the catalog in which each of `damaged_builds` is frozen, and has a successor if it needs one."""
    for item in views.catalog.definitions:
        if item.build in damaged_builds and views.is_published(item.build) and not is_frozen_as_damaged(item):
            # A build may have been added since the report, as at the start of a stopped pipeline.
            dependent_builds = list_dependent_builds(views, item)
            damaged_builds = damaged_builds | {b for b in dependent_builds if not views.is_published(b)}
    views = _freeze_shared_groups(views, damaged_builds)
    damaged_builds = damaged_builds - {item.build for item in views.catalog.definitions if item.shared_group}
    definitions, next_build = list(views.catalog.definitions), views.catalog.next_build
    newest_builds = {item.name: item.build for item in definitions if not item.is_removed}
    restarted_builds = set()
    repaired_names = {
        d.name for d in definitions if d.build in damaged_builds and views.is_published(d.build)
    }
    for index, item in enumerate(views.catalog.definitions):
        if item.build not in damaged_builds:
            continue
        if not views.is_published(item.build):
            # Another view's mirror may have the same wrong rows, and only a frozen one is compared.
            origin_builds = {
                name: chosen
                for name, chosen in item.origin_builds.items()
                if item.name not in repaired_names or any(origin.build in damaged_builds for origin in chosen)
            }
            definitions.append(replace(item, build=next_build, origin_builds=origin_builds))
            restarted_builds.add(item.build)
            next_build += 1
            continue
        names = frozenset(mirror.name for mirror in item.plan.mirrors)
        definitions[index] = replace(item, invalid_mirrors=names, freeze_cause=_FREEZE_CAUSE)
        if newest_builds.get(item.name) == item.build and not item.is_frozen:
            definitions.append(_define_successor(item, views.records[item.build].latest, next_build))
            next_build += 1
    kept = tuple(item for item in definitions if item.build not in restarted_builds)
    return replace(views.catalog, definitions=kept, next_build=next_build)


def _freeze_shared_groups(views: ViewSnapshot, damaged_builds: set[int]) -> ViewSnapshot:
    builds = views.catalog.list_builds()
    groups = {item.shared_group for item in builds if item.build in damaged_builds and item.shared_group}
    for index, item in enumerate(builds):
        if item.shared_group in groups:
            names = frozenset(mirror.name for mirror in item.plan.mirrors)
            builds[index] = replace(item, invalid_mirrors=names, freeze_cause=_FREEZE_CAUSE)
    return dataclasses.replace(views, catalog=views.catalog.replace_builds(builds)) if groups else views


def _define_successor(definition: ViewDefinition, record: ViewRecord, build: int) -> ViewDefinition:
    """Each mirror starts on the path that it has now. One on the `lookup` path fetches its rows again."""
    mirrors, estimates, origin_builds = [], {}, {}
    for mirror in definition.plan.mirrors:
        path, estimate, table = record.get_access_path(mirror), definition.get_estimate(mirror), mirror.table
        reason = record.path_reasons.get(mirror.name, estimate.reason)
        estimates[mirror.name] = replace(estimate, path=path, reason=reason)
        mirrors.append(
            replace(mirror, table=replace(table, predicate=() if path == "mirror" else mirror.predicate))
        )
        if path != "lookup":
            names = tuple(column.name for column in table.columns if column.name not in table.key_names)
            origin_builds[mirror.name] = (OriginBuild(definition.build, names),)
    plan = replace(definition.plan, mirrors=tuple(mirrors))
    scan_builds = {mirror.table.label: build for mirror in mirrors}
    return replace(
        definition,
        build=build,
        plan=plan,
        estimates=estimates,
        origin_builds=origin_builds,
        scan_builds=scan_builds,
        min_scan_builds=(definition.min_scan_builds or {}) | scan_builds,
    )
