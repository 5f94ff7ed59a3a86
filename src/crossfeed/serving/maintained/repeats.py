"""Answers a repeat of a scan from a reader's own copy of its result, without planning on the whole table."""

from collections.abc import Callable

import pyarrow as pa

from crossfeed.serving.maintained.groups import Groups
from crossfeed.serving.maintained.log_scans import LogScan
from crossfeed.serving.maintained.measures import MeasureList
from crossfeed.serving.maintained.result_sharing import share_result, unpack_result
from crossfeed.serving.store.result_registry import ResultRegistry, StoredResult
from crossfeed.serving.store.sharing import call_owner
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.usage import Method, add_usage

MAX_BYTES = 4 << 20
"""No reader copies a larger result."""
_LOOKUP_VERSION_COUNT = 16
"""With a copy that is further behind, a reader asks for the shared result, which others may have updated."""
_STORE_VERSION_COUNT = 64
"""A reader replaces the shared result by its copy once that is so far ahead."""


class RepeatedScan:
    """Thread-safe. `result` is the shared one, and saves a scan of `row_count` rows."""

    def __init__(
        self, log_scan: LogScan, measures: MeasureList, result: StoredResult, row_count: int
    ) -> None:
        self.byte_count = result.byte_count
        self._log_scan = log_scan
        self._measures = measures
        self._result = result
        self._row_count = row_count
        self._shared_sequence = result.sequence
        self._unreported_use_count = 0

    def aggregate_rows(self, version: TableVersion, check_canceled: Callable[[], None]) -> pa.Table | None:
        """Return None if the scan must be planned. Raises UnsupportedError."""
        assert version.results
        result, store_distance = self._result, _STORE_VERSION_COUNT
        self._unreported_use_count += 1
        if version.sequence - result.sequence > _LOOKUP_VERSION_COUNT:
            shared = call_owner(
                version.results, ResultRegistry.get_result, result.entry_key, self._take_saved_row_count()
            )
            if shared and shared.sequence > result.sequence:
                result, store_distance = unpack_result(shared), _LOOKUP_VERSION_COUNT // 2
                self._shared_sequence = shared.sequence
        if result.byte_count > 2 * self.byte_count + MAX_BYTES // 64:
            return None  # Its cache must count its new size.
        groups: Groups = result.data[0]
        if result.sequence != version.sequence:
            update = self._log_scan.update_groups(groups, result.sequence, version, check_canceled)
            if not update or update[0].is_stale.any():
                return None
            result = build_updated_result(
                result, groups := update[0].groups, version.sequence, needs_pin=False
            )
        if result.sequence > self._result.sequence:
            self._result = result
        if result.sequence - self._shared_sequence >= store_distance:
            self._shared_sequence = result.sequence
            share_result(version.results, result, False, self._take_saved_row_count())
        add_usage(Method.MAINTAINED_RESULT)
        return self._measures.build_table(groups)

    def _take_saved_row_count(self) -> int:
        use_count, self._unreported_use_count = self._unreported_use_count, 0
        return use_count * self._row_count


def build_updated_result(
    result: StoredResult, groups: Groups, sequence: int, needs_pin: bool
) -> StoredResult:
    if 4 * int((groups.row_counts != 0).sum()) < 3 * len(groups):
        groups = groups.drop_empty_groups()
    return result._replace(
        sequence=sequence,
        byte_count=groups.byte_count + 1024,
        data=(groups, result.data[1]),
        needs_pin=needs_pin,
    )
