"""Keeps a view that was reloaded or repaired from taking rows from mirrors that were not.

A write that no log has leaves a wrong row in every mirror of its table, and in every copy of one. Reloading
or repairing a view corrects only the mirrors that it then reads. So each mirror has a *scan build*, which
orders the last time that its rows came from the source. A corrected view has a minimum for each table, which
its later builds and the new builds of its readers inherit.
"""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import is_frozen_as_damaged
from crossfeed.config.pipeline import Config
from crossfeed.planner.references import find_references
from crossfeed.storage.records import Catalog, ViewDefinition


def merge_min_scan_builds(items: Iterable[Mapping[str, int] | None]) -> dict[str, int]:
    """Return the greatest minimum of each table label."""
    return dict(sorted(pair for item in items for pair in (item or {}).items()))


def assign_min_scan_builds(
    config: Config, definition: ViewDefinition, existing: Collection[ViewDefinition], catalog: Catalog
) -> ViewDefinition:
    """Return the new build `definition` with the minimums of its view, and of the views that it reads."""
    names = find_references(definition.name, config.view_sql).view_names
    newest = {item.name: item for item in existing if item.name in names and not item.is_removed}
    minimums = [derive_min_scan_builds(item, existing) for item in newest.values()]
    previous = newest.get(definition.name)
    if definition.name in catalog.reloaded_views or (previous and is_frozen_as_damaged(previous)):
        minimums.append({mirror.table.label: catalog.next_build for mirror in definition.plan.mirrors})
    return replace(definition, min_scan_builds=merge_min_scan_builds(minimums))


def derive_min_scan_builds(definition: ViewDefinition, existing: Iterable[ViewDefinition]) -> dict[str, int]:
    """Release 0.4 stored no minimums. Of its builds, only one of a dropped name can have been reloaded."""
    if definition.min_scan_builds is not None or not definition.drop_count:
        return definition.min_scan_builds or {}
    mirror_sets = (item for item in existing if item.build in definition.mirror_sets)
    return {m.table.label: item.get_scan_build(m) for item in mirror_sets for m in item.plan.mirrors}


def list_suspect_mirrors(definition: ViewDefinition) -> list[int]:
    """Return the shared mirrors with which release 0.4 may have undone a reload of the view.

    A reloaded build imports only mirrors that were added with it, and those have greater numbers.
    """
    if definition.min_scan_builds is not None or not definition.drop_count:
        return []
    return [build for build in definition.imports.values() if build < definition.build]


def complete_min_scan_builds(catalog: Catalog) -> Catalog:
    """Give the builds of release 0.4 their minimums, once repairs of the suspect mirrors are requested."""
    repaired = {build for item in catalog.list_active_builds() for build in list_suspect_mirrors(item)}
    builds = [
        replace(item, scan_builds={m.table.label: catalog.next_build for m in item.plan.mirrors})
        if item.build in repaired
        else item
        for item in catalog.list_builds()
    ]
    return catalog.replace_builds(
        [replace(item, min_scan_builds=derive_min_scan_builds(item, builds)) for item in builds]
    )
