"""Keeps reads monotonic between gateways that hold all rows and gateways that ask the query nodes.

The former show a version once it is committed, and the latter only once it is served, which is later. So
before one of the former shows a version, it stores an *upper bound* at or above that version. Each
transaction of the latter reads the upper bounds with the served records. Below its upper bound, a view must
first be served at the version that was committed when the transaction began. An upper bound needs no removal:
the served versions pass it.
"""

import threading
from collections.abc import Callable
from typing import NamedTuple

from crossfeed.model.status import LOADING_MESSAGE, ViewStatus
from crossfeed.serving.store.build_reports import build_unserved_status, list_published_sources
from crossfeed.serving.store.view_state import ViewState, ViewStates
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import ViewSnapshot
from crossfeed.storage.serving_records import UPPER_BOUNDS_KEY, VersionRanks

NO_RANK = (0, 0)
_VERSIONS_PER_WRITE = 200


def get_published_ranks(views: ViewStates) -> VersionRanks:
    return {
        name: (state.status.snapshot_id.build, state.status.version)
        for name, state in views.items()
        if state.status.snapshot_id and state.status.version
    }


def get_committed_ranks(committed: ViewSnapshot) -> VersionRanks:
    records = filter(None, map(committed.records.get, committed.catalog.collect_view_names()))
    return {record.name: (record.build, record.version) for record in records if record.version}


class CommittedViews(NamedTuple):
    """What a confirmation needs of the committed records. It is small, since each is sent to a reader."""

    ranks: VersionRanks
    source_names: dict[str, tuple[str, ...]]
    view_names: dict[int, str]
    next_build: int

    @staticmethod
    def from_snapshot(committed: ViewSnapshot) -> "CommittedViews":
        ranks, catalog = get_committed_ranks(committed), committed.catalog
        return CommittedViews(
            ranks,
            {
                name: list_published_sources(name, [committed.records[build]])
                for name, (build, _) in ranks.items()
            },
            catalog.collect_view_names(),
            catalog.next_build,
        )

    def withhold_outdated_views(self, views: ViewStates) -> ViewStates:
        """Return `views` without the versions below `ranks` and the builds that have left the catalog."""
        result = dict(views)
        for name, state in views.items():
            if snapshot_id := state.status.snapshot_id:
                is_behind = (snapshot_id.build, state.status.version or 0) < self.ranks.get(name, NO_RANK)
            else:  # A status from before the view's first version has the progress of its backfill.
                is_behind = bool(self.source_names.get(name)) and not state.status.unserved_sources
            if is_behind:
                status = ViewStatus(name, None, (), LOADING_MESSAGE, unserved_sources=self.source_names[name])
                result[name] = ViewState(status, state.table)
            elif (
                snapshot_id
                and snapshot_id.build not in self.view_names
                and snapshot_id.build < self.next_build
            ):
                result[name] = ViewState(build_unserved_status(name, "starting", ()), state.table)
                if name not in self.view_names.values():
                    del result[name]
        return result


class UpperBoundWriter:
    """Thread-safe."""

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._upper_bounds: VersionRanks = {}
        self._lock = threading.Lock()

    def cover_ranks(self, ranks: VersionRanks) -> VersionRanks:
        """Return the stored upper bounds, once none is below `ranks`. Raises TransientError."""

        def raise_upper_bounds(stored: VersionRanks | None) -> VersionRanks:
            upper_bounds = stored or {}
            return upper_bounds | {
                name: (build, version + _VERSIONS_PER_WRITE)
                for name, (build, version) in ranks.items()
                if (build, version) > upper_bounds.get(name, NO_RANK)
            }

        with self._lock:
            if raise_upper_bounds(self._upper_bounds) != self._upper_bounds:
                record = OwnedRecord.acquire(
                    self._metadata, UPPER_BOUNDS_KEY, VersionRanks, raise_upper_bounds
                )
                self._upper_bounds = record.value
            return self._upper_bounds


class UpperBoundCache:
    """A reader's copy of the upper bounds. `cover_ranks` is that of the `UpperBoundWriter`. Thread-safe."""

    def __init__(self, cover_ranks: Callable[[VersionRanks], VersionRanks]) -> None:
        self._cover_ranks = cover_ranks
        self._upper_bounds: VersionRanks = {}

    def cover_snapshot(self, views: ViewStates) -> ViewStates:
        """Return `views` once no version in it is above its stored upper bound. Raises TransientError."""
        ranks = get_published_ranks(views)
        if any(rank > self._upper_bounds.get(name, NO_RANK) for name, rank in ranks.items()):
            self._upper_bounds = self._cover_ranks(ranks)
        return views
