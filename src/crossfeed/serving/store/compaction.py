"""Copies a table's live rows into a new table, sorted by key, while the writer goes on changing it.

DuckDB reclaims deleted rows only in a checkpoint that no older snapshot overlaps, which is rare while
analysts are querying. A copy needs no such moment.

The writer records the keys of each transaction after it commits, from before the copy's first snapshot.
A catch-up takes the recorded keys, then starts a snapshot and copies those keys again. So a key whose row
differs between the tables is always either recorded, or in a transaction that has yet to record it. While
the writer is locked out there is no such transaction, so a catch-up that starts then makes the target equal
to its snapshot. The writer leaves all later changes pending, and the target takes those over as they are.
Nothing depends on the ranges being copied from one snapshot. A key that is recorded before its range's
snapshot needs no catch-up, which covers most keys, since recent rows change most and are copied last.

The copy also folds in the overlays as they were at its start. Entries that differ from those at its end
stay in the new table's overlays. The end of a staged fan-out records no keys, so its deletion is repeated.
"""

import itertools
import queue
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import replace

import duckdb
import pyarrow as pa

from crossfeed.serving.store.overlays import find_differing_entries
from crossfeed.serving.store.tables import StoredTable, TableState

_MIN_DEAD_ROW_COUNT = 500_000
_ROWS_PER_RANGE = 1_000_000
# Each range scans the table's unsorted rows, so the count of ranges is limited.
_MAX_RANGE_COUNT = 64
_MAX_CATCH_UP_ROUNDS = 5
_FINAL_KEY_COUNT = 200_000


def needs_compaction(state: TableState) -> bool:
    """Return whether more than a third of the stored rows are deleted."""
    return state.dead_count > max(state.row_count // 2, _MIN_DEAD_ROW_COUNT)


class Compaction:
    """The copy of `source` into `target`, which has the same columns."""

    def __init__(self, source: StoredTable, target: StoredTable) -> None:
        self.source = source
        self.target = target
        self._changed_keys: queue.SimpleQueue[pa.Table] = queue.SimpleQueue()

    def record_keys(self, keys: pa.Table) -> None:
        """Record `keys`, whose rows in `source` a committed transaction has deleted or inserted."""
        self._changed_keys.put(keys)

    def copy_rows(
        self,
        connection: duckdb.DuckDBPyConnection,
        run_transaction: Callable[[], AbstractContextManager[None]],
    ) -> Iterator[None]:
        """Create and fill `target` until few recorded keys are left. Yields between transactions.

        Each transaction sorts one range of the first key column, which bounds the memory.
        """
        self.target.create(connection)
        entries = [overlay.entries for overlay in self.source.state.overlays]
        self.target.state = self.target.write_overlays(connection, self.target.state, entries)
        range_count = min(max(self.source.state.row_count // _ROWS_PER_RANGE, 0) + 1, _MAX_RANGE_COUNT)
        sample = connection.execute(
            f"SELECT k0 FROM {self.source.name} USING SAMPLE {range_count * 100} ROWS"
        ).fetchall()
        bounds = [-(2**63), *sorted(key for (key,) in sample)[100::100], 2**63]
        outdated_keys = []
        for lower, upper in itertools.pairwise(bounds):
            if lower < upper:
                keys = self.take_keys()
                outdated_keys.append(keys.filter(keys["k0"].to_numpy() < lower))
                with run_transaction():
                    self.target.copy_rows(connection, self.source, f"k0 BETWEEN {lower} AND {upper - 1}")
                yield
        while outdated_keys:
            self.record_keys(outdated_keys.pop())
        for _ in range(_MAX_CATCH_UP_ROUNDS):
            keys = self.take_keys()
            with run_transaction():
                self._catch_up(connection, keys)
            if keys.num_rows < _FINAL_KEY_COUNT:
                return
            yield

    def copy_last_keys(
        self, connection: duckdb.DuckDBPyConnection, keys: pa.Table, copied: TableState
    ) -> None:
        """Make the target equal to the source at `copied`, when `keys` and the snapshot were taken."""
        self._catch_up(connection, keys)
        dead_count = self.target.delete_old_snapshots(connection, copied.hidden_tag)
        self.target.state = replace(self.target.state, dead_count=dead_count)

    def finish(self, connection: duckdb.DuckDBPyConnection, copied: TableState) -> TableState:
        """Hand over what is pending since `copied`, while the writer is locked out. Return the new state."""
        self.target.copy_pending(connection, self.source, copied.delta_number)
        current, folded = self.source.state, self.target.state
        pairs = zip(current.overlays, folded.overlays, strict=True)
        entries = [find_differing_entries(new.entries, old.entries) for new, old in pairs]
        pending_count = current.pending_count - copied.pending_count
        state = replace(
            current, overlays=folded.overlays, dead_count=folded.dead_count, pending_count=pending_count
        )
        return self.target.write_overlays(connection, state, entries)

    def take_keys(self) -> pa.Table:
        recorded = [self._changed_keys.get() for _ in range(self._changed_keys.qsize())]
        return pa.concat_tables([self.source.key_schema.empty_table(), *recorded])

    def _catch_up(self, connection: duckdb.DuckDBPyConnection, keys: pa.Table) -> None:
        self.target.delete_keys(connection, keys)
        self.target.copy_keys(connection, self.source, keys)
