"""One writer process of the load generator: `python -m crossfeed.testbed.load.writer SPEC_JSON`.

It prints a line when it is ready, starts on SIGUSR1, stops on SIGTERM or at the end of its duration, and
prints a `WriterReport`. A transaction that is late is committed at once and never dropped.
"""

import math
import signal
import sys
import time

import msgspec
import numpy as np
import pyarrow as pa

from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.load.schedule import PlannedTransaction, WriterSchedule, WriterSpec
from crossfeed.testbed.record import CommitRecord, annotate_rows
from crossfeed.testbed.stores import create_writer
from crossfeed.testbed.stores.base import Statement

_RECORD_FILE_ROW_COUNT = 50_000
_SEQUENCE_BITS_PER_RUN = 40


class WriterReport(msgspec.Struct):
    """What a writer did. `max_delay_seconds` is how far it fell behind its schedule."""

    next_key: int = 0
    change_count: int = 0
    transaction_count: int = 0
    elapsed_seconds: float = 0.0
    max_delay_seconds: float = 0.0


class Writer:
    def __init__(self, spec: WriterSpec) -> None:
        self.is_started = False
        self.is_stopped = False
        self._spec = spec
        self._table = TABLES[spec.table_name]
        self._stores = [create_writer(spec.table_name, url) for url in spec.dataset.urls[self._table.source]]
        self._schedule = WriterSchedule(spec)
        self._record = CommitRecord(spec.dataset.record_directory)
        self._unrecorded_rows: list[pa.Table] = []
        self._next_sequence = (spec.run_index << _SEQUENCE_BITS_PER_RUN) + 1
        self._report = WriterReport()
        self._start_time = 0.0
        # The first conversion makes pyarrow import modules, which would delay the schedule.
        self._table.render_rows(np.zeros(1), np.zeros((1, len(self._table.code_names)))).to_pylist()

    def run_schedule(self) -> WriterReport:
        while not self.is_started:
            time.sleep(0.005)
        self._start_time = time.monotonic()
        planned_seconds, duration_seconds = 0.0, self._spec.duration_seconds or math.inf
        while not self.is_stopped and planned_seconds < duration_seconds:
            self._sleep_until(planned_seconds)
            planned_seconds = min(planned_seconds + self._spec.planning_interval_seconds, duration_seconds)
            if transactions := self._schedule.plan_transactions(planned_seconds):
                self._commit_transactions(transactions)
            if sum(map(len, self._unrecorded_rows)) >= _RECORD_FILE_ROW_COUNT:
                self._flush_record()
        self._report.elapsed_seconds = max(planned_seconds, time.monotonic() - self._start_time)
        self._report.next_key = self._schedule.next_key
        self._flush_record()
        for store in self._stores:
            store.close()
        return self._report

    def _sleep_until(self, due_seconds: float) -> None:
        delay_seconds = time.monotonic() - self._start_time - due_seconds
        self._report.max_delay_seconds = max(self._report.max_delay_seconds, delay_seconds)
        if delay_seconds < 0:
            time.sleep(-delay_seconds)

    def _commit_transactions(self, transactions: list[PlannedTransaction]) -> None:
        images = [
            (index, is_deleted, key, *codes)
            for index, transaction in enumerate(transactions)
            for statement in transaction.statements
            for is_deleted, rows in ((True, statement.deleted_rows), (False, statement.written_rows))
            for key, codes in rows
        ]
        matrix = np.array(images, np.int64)
        rows = self._spec.dataset.render_rows(self._table, matrix[:, 2], matrix[:, 3:])
        row_iterator = iter(self._stores[0].convert_rows(rows))
        tokens, commit_times = [], []
        for transaction in transactions:
            statements = [
                Statement(
                    [next(row_iterator) for _ in deleted], [next(row_iterator) for _ in written], columns
                )
                for deleted, written, columns in transaction.statements
            ]
            self._sleep_until(transaction.due_seconds)
            tokens.append(self._stores[transaction.shard].commit_transaction(statements))
            commit_times.append(time.time())
            self._report.change_count += transaction.change_count
            self._report.transaction_count += 1
        transaction_indexes = matrix[:, 0]
        self._unrecorded_rows.append(
            annotate_rows(
                rows,
                shard=np.take([transaction.shard for transaction in transactions], transaction_indexes),
                sequence=self._next_sequence + np.arange(len(rows)),
                is_deleted=matrix[:, 1] == 1,
                is_fanout=np.take(
                    [transaction.is_fanout for transaction in transactions], transaction_indexes
                ),
                token=np.take(tokens, transaction_indexes),
                committed_at=np.take(commit_times, transaction_indexes),
            )
        )
        self._next_sequence += len(rows)

    def _flush_record(self) -> None:
        if self._unrecorded_rows:
            self._record.append_rows(self._table.name, pa.concat_tables(self._unrecorded_rows))
            self._unrecorded_rows = []


def run_writer(spec: WriterSpec) -> None:
    writer = Writer(spec)
    signal.signal(signal.SIGUSR1, lambda *_: setattr(writer, "is_started", True))
    signal.signal(signal.SIGTERM, lambda *_: setattr(writer, "is_stopped", True))
    print("ready", flush=True)
    report = writer.run_schedule()
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # The interpreter restores the default while it exits.
    print(msgspec.json.encode(report).decode(), flush=True)


if __name__ == "__main__":
    run_writer(msgspec.json.decode(sys.argv[1], type=WriterSpec))
