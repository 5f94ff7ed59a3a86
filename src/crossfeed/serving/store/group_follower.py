"""Shows all views of a shared group at one commit.

Each build loads its own rows. It then *joins* its group's follower, which applies the records of one commit
to all members and makes them visible together. A view that has left, to be loaded again or replaced, is
`stale` from the first commit that it misses.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Mapping

from crossfeed.cluster.runtime.node import wait_for_event
from crossfeed.serving.store.build_follower import BuildFollower
from crossfeed.serving.store.build_reports import BEHIND_GROUP_CAUSE, mark_stale
from crossfeed.serving.store.view_store import ViewStore
from crossfeed.storage.records import ViewRecord

_STATUS_INTERVAL = 0.5

Records = Mapping[BuildFollower, ViewRecord]


class GroupFollower:
    """`change_views(followers, function)` calls `function` in a thread, with those not superseded."""

    def __init__(
        self,
        database: ViewStore,
        change_views: Callable[
            [list[BuildFollower], Callable[[list[BuildFollower]], list[BuildFollower]]],
            Awaitable[list[BuildFollower]],
        ],
    ) -> None:
        self.has_new_records = asyncio.Event()
        self._database = database
        self._change_views = change_views
        self._members: dict[BuildFollower, asyncio.Event] = {}
        self._shown_builds: dict[str, int] = {}

    async def follow_build(self, follower: BuildFollower, tasks: asyncio.TaskGroup) -> None:
        """Return once the loaded `follower` is superseded, or needs another load."""
        if not self._members:
            tasks.create_task(self._run())
        self._members[follower] = has_left = asyncio.Event()
        self.has_new_records.set()
        await has_left.wait()

    async def _run(self) -> None:
        while True:
            self.has_new_records.clear()
            # The records of one commit arrive in one call of the event loop.
            records = {follower: follower.report.record for follower in self._members}
            update = functools.partial(self._update_tables, records)
            for follower in records.keys() - await self._change_views(list(records), update):
                self._members.pop(follower).set()
            if not self._members:
                return
            await wait_for_event(self.has_new_records, _STATUS_INTERVAL)

    def _update_tables(self, records: Records, followers: list[BuildFollower]) -> list[BuildFollower]:
        """Return those of `followers` that stay members."""
        with self._database.publish_together():
            members = [follower for follower in followers if follower.show_record(records[follower])]
            served = [records[follower] for follower in members if follower.served is records[follower]]
            # A view that is dropped gets no further record, and stays a member until the catalog is read.
            group_version = max((record.group_version for record in served), default=0)
            shown = {record.name for record in served if record.group_version == group_version}
            views = self._database.get_latest_views()
            self._shown_builds = {
                name: build
                for name, build in (self._shown_builds | {r.name: r.build for r in served}).items()
                if name in views
                and (snapshot_id := views[name].status.snapshot_id)
                and snapshot_id.build == build
            }
            for name in self._shown_builds.keys() - shown if shown else ():
                if not views[name].status.message:
                    self._database.set_status(mark_stale(views[name].status, BEHIND_GROUP_CAUSE))
        return members
