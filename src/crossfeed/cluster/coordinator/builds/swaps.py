"""Which builds are published together, so that a view agrees with the views that it reads. It does no I/O.

A build inlines the definitions of the views that it reads. It *disagrees* with a build of one of those that
has another definition. Invariant: no build is live in a group in which it disagrees with a published build.

So an edited view and the rebuilt views that read it get their first versions in one commit. If the new build
of a reader is blocked, the edit is published without it, and the reader is *left behind*: it is frozen, with
the cause. If the edit itself is blocked, the new builds of its readers wait, and all old builds go on.

A commit covers only one group. A reader in another group goes on until its own new build is published, and
is left behind only while that is blocked.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from crossfeed.storage.records import ViewDefinition


class ViewBuilds(NamedTuple):
    """The active builds of one view.

    Attributes:
        served: The newest published build.
        is_live: Whether `served` follows its group.
        successor: The newest build, unless that is published.
        error: Why `successor` cannot be published, or why the view cannot be planned.
    """

    served: ViewDefinition | None = None
    is_live: bool = False
    successor: ViewDefinition | None = None
    error: str | None = None


def is_disagreeing(reader: ViewDefinition, input_build: ViewDefinition) -> bool:
    """A frozen `input_build` is stale until it is replaced, so a later `reader` need not wait for that."""
    digest = (reader.input_digests or {}).get(input_build.name)
    if digest is None or (input_build.is_frozen and input_build.build < reader.build):
        return False
    has_other_columns = (
        reader.build in input_build.narrower_builds or input_build.build in reader.narrower_builds
    )
    return digest != input_build.sql_digest or has_other_columns


class SwapPlanner:
    """Decides from the builds of all views at one moment. `views` are by name."""

    def __init__(self, views: Mapping[str, ViewBuilds]) -> None:
        self.views = views
        self._required_views: dict[str, dict[str, ViewBuilds]] = {}

    def select_builds(self, ready: Iterable[ViewDefinition]) -> list[ViewDefinition]:
        """Return the largest subset of the unpublished builds `ready` that awaits no view outside it."""
        selected = list(ready)
        awaited = {item.build: self.list_awaited_views(item) for item in selected}
        while True:
            names = {item.name for item in selected}
            remaining = [item for item in selected if awaited[item.build] <= names]
            if len(remaining) == len(selected):
                return selected
            selected = remaining

    def list_awaited_views(self, build: ViewDefinition) -> set[str]:
        """Return the views whose successors must be published before the unpublished `build`, or with it."""
        optional_names = [
            name
            for name, (served, is_live, successor, _) in self.views.items()
            if served and successor
            # A reader that would be left behind, or an input that is moving into the group.
            if (is_live and is_disagreeing(served, build))
            or (served.group != build.group and name in (build.input_digests or ()))
        ]
        names = {name for name in optional_names if self._can_publish_in_group(name, build.group)}
        return names.union(self._list_required_inputs(build))

    def apply_swap(self, published: Iterable[ViewDefinition]) -> "SwapPlanner":
        """Return the planner for the moment after the first versions of `published`."""
        swapped = {item.name: ViewBuilds(item, True, None, item.planning_error) for item in published}
        return SwapPlanner({**self.views, **swapped})

    def find_input_causes(self, group: int) -> dict[int, str]:
        """Return, by build, why the views that it reads keep it from being live in `group`."""
        causes = {}
        for served, _, successor, _ in self.views.values():
            if served and served.group == group:
                causes[served.build] = self._describe_left_behind(served)
            if successor and successor.group == group:
                causes[successor.build] = self._describe_blocked_input(successor)
        return {build: cause for build, cause in causes.items() if cause}

    def _describe_left_behind(self, build: ViewDefinition) -> str | None:
        for served in self._list_disagreeing_inputs(build):
            if (error := self._find_error(build.name)) or served.group == build.group:
                outlook = f"its new build is blocked: {error}" if error else "the view is being rebuilt"
                return f"it has another definition of view {served.name!r}, which it reads, and {outlook}"
        return None

    def _describe_blocked_input(self, build: ViewDefinition) -> str | None:
        for name in self._list_required_inputs(build):
            if error := self._find_error(name) or build.planning_error:
                return f"it waits for the new build of view {name!r}, which it reads: {error}"
        return None

    def _list_disagreeing_inputs(self, build: ViewDefinition) -> Iterator[ViewDefinition]:
        served_builds = (self.views[name].served for name in build.input_digests or () if name in self.views)
        return (item for item in served_builds if item and is_disagreeing(build, item))

    def _list_required_inputs(self, build: ViewDefinition) -> Iterator[str]:
        """Yield the views that `build` disagrees with, and that are in its group or are moving into it."""
        for served in self._list_disagreeing_inputs(build):
            if build.group in (item.group for item in (served, self.views[served.name].successor) if item):
                yield served.name

    def _collect_required_views(self, name: str) -> dict[str, ViewBuilds]:
        """Return the view, and those without which its successor cannot be published."""
        if name not in self._required_views:
            view = self.views[name]
            self._required_views[name] = required = {name: view}
            for input_name in self._list_required_inputs(view.successor) if view.successor else ():
                required.update(self._collect_required_views(input_name))
        return self._required_views[name]

    def _find_error(self, name: str) -> str | None:
        return next((view.error for view in self._collect_required_views(name).values() if view.error), None)

    def _can_publish_in_group(self, name: str, group: int) -> bool:
        """A view that needs a commit of another group is not awaited, since that group may await this one."""
        required = self._collect_required_views(name).values()
        return all(view.successor and view.successor.group == group and not view.error for view in required)
