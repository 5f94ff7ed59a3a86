"""The isolation of a view whose operator fails, so that the other views of its group go on.

A `DataError` ends a whole step. So the view's build is frozen and *excluded*: the group runs without its
plan. Its successor is *isolated*: it runs alone, where it retries until the rows are corrected. Once that is
published, the view is rebuilt in its group.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from crossfeed.catalog.altered_tables import narrow_shared_mirrors
from crossfeed.storage.records import Catalog, ViewDefinition, ViewSnapshot

_WAITING_CAUSE = "a view with which it may share a stage has failed"


def exclude_failed_builds(views: ViewSnapshot, causes: Mapping[int, str]) -> Catalog:
    """Return the catalog in which the builds in `causes` are excluded.

    A view that has yet to join their groups may share a relation that now leaves the dataflow, so it starts
    again.
    """
    failed = [d for d in views.catalog.definitions if d.build in causes and not d.is_excluded]
    groups = {item.group for item in failed}

    def update_build(item: ViewDefinition) -> ViewDefinition:
        names = frozenset(mirror.name for mirror in item.plan.mirrors)
        if item in failed:
            cause = item.freeze_cause or causes[item.build]
            return replace(item, invalid_mirrors=names, freeze_cause=cause, is_excluded=True)
        if item.imports and item.group in groups and item.build not in views.records:
            return replace(item, invalid_mirrors=names, freeze_cause=_WAITING_CAUSE)
        return item

    if not failed:
        return views.catalog
    builds = list(map(update_build, views.catalog.list_builds()))
    return views.catalog.replace_builds(narrow_shared_mirrors(builds, views))


def isolate_successor(view: ViewDefinition, existing: Iterable[ViewDefinition]) -> ViewDefinition:
    """Return the new build `view`, which is isolated if it succeeds an excluded one with the same SQL."""
    previous = [item for item in existing if item.name == view.name][-1:]
    is_isolated = any(item.is_excluded and item.sql_digest == view.sql_digest for item in previous)
    return replace(view, is_isolated=is_isolated)
