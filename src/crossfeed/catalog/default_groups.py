"""Chooses the groups of the views that name none.

Two such views are *related* if they read a common view, or each other, or the same large table. A view that
is in a default group stays there, so adding a view never rebuilds a group. A view that is related to one of
its members joins it. Views that are related only to each other form a new group, and any other runs alone.
"""

from collections.abc import Collection, Mapping, Sequence

from crossfeed.catalog.groups import can_import_mirrors
from crossfeed.config.pipeline import Config
from crossfeed.planner.emit import make_unique_name
from crossfeed.storage.records import ViewDefinition

_MIN_SHARED_ROW_COUNT = 1_000_000


def choose_default_groups(
    config: Config,
    views: Sequence[ViewDefinition],
    existing: Collection[ViewDefinition],
    read_views: Mapping[str, Collection[str]],
) -> dict[str, str]:
    """Return the group's name, by the name of each of `views` that gets a default group.

    `views` are the newest builds, in order. `read_views` has each view's name and those that it reads.
    """

    def list_inputs(view: ViewDefinition) -> set[tuple[str, str]]:
        large = (m for m in view.plan.mirrors if view.get_estimate(m).row_count >= _MIN_SHARED_ROW_COUNT)
        return {("view", name) for name in read_views[view.name]} | {("table", m.table.label) for m in large}

    inputs = {
        view.name: list_inputs(view)
        for view in views
        if not (config.views[view.name].group or config.views[view.name].align)
        and can_import_mirrors(config, view)
    }
    names = {item.name: item.group_name for item in existing if item.is_default_group and item.name in inputs}
    used_names = {item.group_name for item in existing} | {view.group or "" for view in config.views.values()}

    def add_related_views(first_name: str) -> None:
        pending = [first_name]
        while pending:
            reached = inputs[pending.pop()]
            related = [
                name for name, items in inputs.items() if name not in names and not reached.isdisjoint(items)
            ]
            names.update(dict.fromkeys(related, names[first_name]))
            pending += related

    for name in list(names):
        add_related_views(name)
    for name, items in inputs.items():
        if name not in names and sum(not items.isdisjoint(other) for other in inputs.values()) > 1:
            names[name] = make_unique_name(name, used_names)
            used_names.add(names[name])
            add_related_views(name)
    return names
