"""The changes of one view, as one subscriber may see them."""

import copy
import hashlib
import logging
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import Future
from contextlib import closing, suppress
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.model.errors import TransientError
from crossfeed.model.status import ViewStatus
from crossfeed.model.types import quote_identifier
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.definitions.saved_queries import find_name
from crossfeed.serving.errors import ResultChangedError, SqlError, SqlState, translate_transient_errors
from crossfeed.serving.sessions.reader import SnapshotReader
from crossfeed.serving.sharding.client import SnapshotLostError
from crossfeed.serving.sql.access import QueryReferences
from crossfeed.serving.sql.commands import build_query
from crossfeed.serving.sql.settings import SessionSettings
from crossfeed.serving.sql.syntax import VIEW_SCHEMA
from crossfeed.serving.store.sharing import wait_for_owner
from crossfeed.serving.store.view_state import ViewState
from crossfeed.serving.subscriptions.differences import DifferenceState, subtract_versions
from crossfeed.serving.subscriptions.history import RENEWAL_INTERVAL, SubscriptionHistory, get_manifest
from crossfeed.serving.subscriptions.net_rows import WEIGHT, Tables, sum_weights
from crossfeed.serving.usage import start_usage
from crossfeed.serving.wire.chunks import RowFormat
from crossfeed.serving.wire.results import QueryResult
from crossfeed.serving.wire.startup import Login
from crossfeed.storage.subscription_records import BLOCK_VERSION_COUNT

_MAX_REPLICA_ATTEMPT_COUNT = 3
_logger = logging.getLogger(__name__)


class Changes(NamedTuple):
    """`tables` have the wire values of the view's columns, and then `WEIGHT`. None ends `version`."""

    version: int
    table: pa.Table | None


class ChangeFeed:
    """Belongs to one session, and has a transaction of its own. `settings` must not change."""

    def __init__(
        self,
        context: ReaderContext,
        login: Login,
        settings: SessionSettings,
        cancellation: Cancellation,
        view_name: str,
    ) -> None:
        self._context, self._login, self._settings = context, login, settings
        self._cancellation = cancellation
        self._reader = SnapshotReader(context, login, settings, cancellation, lambda _: None)
        self._name = find_name(view_name, context.database.get_latest_views(), settings.dialect) or view_name
        self._query = build_query(f"SELECT * FROM {VIEW_SCHEMA}.{quote_identifier(self._name)}")
        self._flags: Sequence[bool] = ()
        self._renewal_at = 0.0
        self._row_filter = login.get_row_filter(self._name)
        self._user_name = "" if login.is_anonymous else login.user_name
        self._filter_digest = hashlib.blake2b(self._row_filter.encode(), digest_size=8).hexdigest()
        self._recorded_block: tuple[int, int] | None = None
        try:
            self.columns = self._reader.describe_query(self._query)
            if self._name.lower() in context.definitions.saved_names:
                raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "SUBSCRIBE needs a materialized view")
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._reader.close()
        if self._context.query_nodes:
            self._context.query_nodes.pins.pop(self, None)

    def read_changes(
        self, after_version: int | None, binary_flags: Sequence[bool]
    ) -> Generator[Changes, None, None]:
        """Never ends. A version is recorded before its first row, so that the subscriber can resume there."""
        self._flags = binary_flags
        with self._reader.transaction.enter_query(QueryReferences({self._name}), reads_rows=True):
            state = self._context.database.get_latest_views().get(self._name)
        self._reader.end_transaction()
        state = self._wait_for_version(0, None)
        if after_version is not None:
            arguments = (state.status, after_version, self._user_name, self._filter_digest)
            self._call_history(SubscriptionHistory.check_version, *arguments)
            state = self._wait_for_version(after_version, None)
        previous, columns = None, state.table and state.table.view.columns
        while True:
            if not state.table or state.table.view.columns != columns:
                raise _build_redefinition_error(self._name)
            self._pin_versions(previous, state)
            self._record_version(state.status)
            version = _get_version(state)
            if previous:
                tables = self._read_delta(previous, state)
            elif after_version is None:
                tables = self._read_rows(self._reader, state, 1)
            else:
                tables = self._load_delta(after_version, state)
            with closing(tables):
                yield from (Changes(version, table) for table in tables if len(table))
            self._pin_versions(previous := state)
            yield Changes(version, None)
            state = self._wait_for_version(version + 1, previous)

    def _wait_for_version(self, min_version: int, previous: ViewState | None) -> ViewState:
        while True:
            views = self._context.database.get_latest_views()
            if (state := views.get(self._name)) is None:
                raise SqlError(SqlState.UNDEFINED_TABLE, f'view "{self._name}" has been dropped')
            if state.is_published and _get_version(state) >= min_version:
                with suppress(TransientError):  # A version waits for the metadata store.
                    return self._context.cover_snapshot(views)[self._name]
            if previous and time.monotonic() > self._renewal_at:
                with suppress(SqlError):
                    self._record_version(previous.status)
            with self._cancellation.allow_interrupt(lambda: None):
                time.sleep(POLL_INTERVAL_SECONDS)

    def _pin_versions(self, *states: ViewState | None) -> None:
        if self._context.query_nodes:
            ids = [state.status.snapshot_id for state in states if state and state.status.snapshot_id]
            self._context.query_nodes.pins[self] = ids

    def _record_version(self, status: ViewStatus) -> None:
        assert status.snapshot_id
        self._renewal_at = time.monotonic() + RENEWAL_INTERVAL
        arguments = (status.snapshot_id.build, status.version, get_manifest(status))
        key, value = (SubscriptionHistory, self._name), (arguments, time.monotonic() // RENEWAL_INTERVAL)
        if self._context.translation_cache.get(key) != value:  # Another subscriber may have done it.
            self._call_history(SubscriptionHistory.record_version, *arguments)
            self._context.translation_cache.put(key, value, 0, replaces=True)
        if (
            block := (status.snapshot_id.build, (status.version or 0) // BLOCK_VERSION_COUNT)
        ) != self._recorded_block:
            self._call_history(
                SubscriptionHistory.record_filter, *arguments[:2], self._user_name, self._filter_digest
            )
            self._recorded_block = block

    def _call_history(self, method: Callable[..., Future[Any]], *arguments: Any) -> Any:
        assert self._context.subscription_history
        with translate_transient_errors():
            return wait_for_owner(self._context.subscription_history, method, *arguments)

    def _read_delta(self, old: ViewState, new: ViewState) -> Tables:
        """Subscribers that are at the same version share a small delta."""
        if old.status.snapshot_id == new.status.snapshot_id:
            return
        own_tables: list[Iterator[pa.Table]] = []

        def compute_result() -> QueryResult:
            tables = self._compute_delta(old, new)
            first, second = next(tables, None), next(tables, None)
            own_tables.append(chain(filter(None, [first, second]), tables))
            return QueryResult(self.columns, first or pa.table({}), None if second is None else tables)

        settings = (self._settings.dialect, self._settings.get_value("timezone"), *self._flags)
        key = (ChangeFeed, old.status.snapshot_id, new.status.snapshot_id, self._row_filter, *settings)
        result = self._context.result_cache.get_or_compute(("", key), compute_result, self._cancellation)
        if own_tables:
            yield from own_tables[0]
        else:
            yield result.first_chunk

    def _compute_delta(self, old: ViewState, new: ViewState) -> Tables:
        if not self._context.query_nodes:
            yield from self._subtract_locally(self._reader, old, new)
            return
        for _ in range(_MAX_REPLICA_ATTEMPT_COUNT):
            tables = self._sum_weights(self._gather_sides(old, new))
            try:
                first = next(tables, None)
            except SnapshotLostError:
                continue
            yield from chain(filter(None, [first]), tables)
            return
        _logger.warning("a subscription loads view %r, since no replica has both of its versions", self._name)
        yield from self._load_delta(_get_version(old), new)

    def _gather_sides(self, old: ViewState, new: ViewState) -> Tables:
        layouts = []
        for state, other, weight in ((old, new, -1), (new, old, 1)):
            usage, difference = (
                start_usage(),
                DifferenceState(state.status, state.table, other.status.snapshot_id),
            )
            yield from self._read_rows(self._reader, difference, weight)
            layouts.append(usage.layouts)
        shards = [shard for shard, _ in layouts[0]]
        if layouts[0] != layouts[1] or {shard.shard_count for shard in shards} != {len(shards)}:
            raise SnapshotLostError(SqlState.SERIALIZATION_FAILURE, "different replicas have answered")

    def _load_delta(self, version: int, new: ViewState) -> Tables:
        """This gateway holds the loaded rows, also if it otherwise uses query nodes."""
        if version == _get_version(new):
            return
        with self._cancellation.allow_interrupt(lambda: None):
            tables = self._call_history(SubscriptionHistory.load_versions, new.status, version)
        (context := copy.copy(self._context)).query_nodes = None
        reader = SnapshotReader(context, self._login, self._settings, self._cancellation, lambda _: None)
        with closing(reader):
            yield from self._subtract_locally(reader, *(ViewState(new.status, table) for table in tables))

    def _subtract_locally(self, reader: SnapshotReader, old: ViewState, new: ViewState) -> Tables:
        assert old.table and new.table
        removed, added = subtract_versions(old.table, new.table)
        sides = [
            self._read_rows(reader, DifferenceState(state.status, table), weight)
            for state, table, weight in ((old, removed, -1), (new, added, 1))
            if table.fact.segments
        ]
        yield from self._sum_weights(chain(*sides))

    def _sum_weights(self, parts: Iterator[pa.Table]) -> Tables:
        return sum_weights(
            parts, self._context.database.cache_directory, self._cancellation.raise_if_canceled
        )

    def _read_rows(self, reader: SnapshotReader, state: ViewState, weight: int) -> Tables:
        reader.transaction.adopt_snapshot({self._name: state})
        try:
            _, stream = reader.start_query(self._query, RowFormat(self._flags, _collect_cells, self.columns))
            with closing(stream):
                while len(rows := stream.take_rows(None)):
                    table = pa.Table.from_struct_array(rows)
                    yield table.append_column(WEIGHT, pa.array(np.full(len(rows), weight, np.int64)))
        except ResultChangedError:
            raise _build_redefinition_error(self._name) from None
        finally:
            reader.end_transaction()


def _collect_cells(columns: list[pa.Array]) -> pa.Array:
    names = [f"c{index}" for index in range(len(columns))]
    return pa.StructArray.from_arrays([column.cast(pa.large_binary()) for column in columns], names)


def _get_version(state: ViewState) -> int:
    return state.status.version or 0


def _build_redefinition_error(view_name: str) -> SqlError:
    message = f'the columns of view "{view_name}" have changed'
    return SqlError(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message, "subscribe again, without AFTER")
