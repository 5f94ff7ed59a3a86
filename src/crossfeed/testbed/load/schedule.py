"""Plans one writer's transactions and their due times. The plan depends on the seed, never on the clock."""

import math
import random
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from crossfeed.testbed.freight.dataset import ABSENT, Dataset, TableState
from crossfeed.testbed.freight.tables import LARGE_CUSTOMER_ID, TABLES, TIER_NAMES, TIERS, ChangeKind

_FIRST_LARGE_TRANSACTION_SECONDS = 2.0
_LARGE_TRANSACTION_INTERVAL_SECONDS = 20.0
_LARGE_TRANSACTION_SECONDS_OF_LOAD = 0.5
_MAX_DIMENSION_TRANSACTION_SIZE = 20  # Keeps a Valkey transaction within one read of the server.
_MAX_KEY_ATTEMPTS = 30
_REINSERT_SHARE = 0.05
_CODE_POOL_SIZE = 512


class WriterSpec(msgspec.Struct, frozen=True):
    """The work of one writer process, which owns the keys equal to `writer_index` modulo `writer_count`.

    Attributes:
        run_index: Counts the load generators that ran on `dataset` before this one.
        changes_per_second: The table's rate, for all its writers together.
        key_limits: For each table, the lowest key above every key that earlier runs used.
        new_orders_per_second: How fast the highest order_id rises, so that shipments can follow it.
    """

    dataset: Dataset
    table_name: str
    run_index: int
    writer_index: int
    writer_count: int
    changes_per_second: float
    key_limits: dict[str, int]
    new_orders_per_second: float
    fanout_interval_seconds: float | None
    duration_seconds: float | None
    planning_interval_seconds: float
    burst_factor: float = 1
    has_uniform_updates: bool = False
    burst_start_seconds: float | None = None

    def is_in_burst(self, due_seconds: float) -> bool:
        if self.burst_start_seconds is not None:
            return due_seconds >= self.burst_start_seconds
        return 1 <= 3 * due_seconds / (self.duration_seconds or math.inf) < 2


class RowImage(NamedTuple):
    key: int
    codes: list[int]


class PlannedStatement(NamedTuple):
    """A `Statement` whose rows are not rendered yet."""

    deleted_rows: list[RowImage]
    written_rows: list[RowImage]
    columns: tuple[str, ...] = ()


@dataclass
class PlannedTransaction:
    """A transaction that is due `due_seconds` after the start of the run."""

    due_seconds: float
    shard: int
    statements: list[PlannedStatement] = field(default_factory=list)
    is_fanout: bool = False

    @property
    def change_count(self) -> int:
        return sum(max(len(deleted), len(written)) for deleted, written, _ in self.statements)


class WriterSchedule:
    """Planning a transaction applies it to the table's state, so each planned one must be committed."""

    def __init__(self, spec: WriterSpec) -> None:
        self._spec = spec
        self._table = TABLES[spec.table_name]
        self._state = TableState(spec.dataset, self._table)
        self._shard_count = len(spec.dataset.urls[self._table.source])
        seed = [spec.dataset.seed, list(TABLES).index(spec.table_name), spec.run_index, spec.writer_index]
        self._array_random = np.random.default_rng([*seed, 1])
        self._random = random.Random(repr(seed))
        self._kinds = [
            kind for kind in self._table.change_kinds if kind.operation != "move" or self._shard_count > 1
        ]
        if spec.has_uniform_updates:
            self._kinds = [kind for kind in self._kinds if kind.operation == "update"]
        self._kind_shares = [kind.share for kind in self._kinds]
        self._code_pool: list[list[int]] = []
        self._deleted_keys: deque[int] = deque(maxlen=1_000)
        key_limit = spec.key_limits[spec.table_name]
        self.next_key = key_limit + (spec.writer_index - key_limit) % spec.writer_count
        self._due_seconds = 0.0 if spec.changes_per_second else math.inf
        self._large_transaction_due_seconds = (
            _FIRST_LARGE_TRANSACTION_SECONDS + spec.writer_index * _LARGE_TRANSACTION_INTERVAL_SECONDS
        )
        self._fanout_due_seconds = (spec.fanout_interval_seconds or math.inf) / 2

    def plan_transactions(self, end_seconds: float) -> list[PlannedTransaction]:
        """Return the transactions that are due before `end_seconds` and were not returned yet."""
        transactions = []
        while min(self._due_seconds, self._fanout_due_seconds) < end_seconds:
            if self._fanout_due_seconds <= self._due_seconds:
                transactions += self._plan_fanout()
                continue
            planned = [transaction for transaction in self._plan_changes() if transaction.statements]
            change_count = max(1, sum(transaction.change_count for transaction in planned))
            is_burst = self._spec.is_in_burst(self._due_seconds)
            rate = self._spec.changes_per_second * (self._spec.burst_factor if is_burst else 1)
            self._due_seconds += change_count * self._spec.writer_count / rate
            transactions += planned
        return transactions

    def _plan_fanout(self) -> list[PlannedTransaction]:
        """Change the large customer's tier, or every rate."""
        is_tier, column = self._table is TIERS, self._table.code_names[0]
        rows = defaultdict(list)
        for key in [LARGE_CUSTOMER_ID] if is_tier else range(self.next_key):
            if (shard := self._state.get_shard(key)) != ABSENT:
                codes = self._state.get_codes(key)
                codes[0] = (codes[0] + 1) % len(TIER_NAMES) if is_tier else codes[0] + 1
                rows[shard].append(self._write_row(key, shard, codes))
        due_seconds = self._fanout_due_seconds
        assert self._spec.fanout_interval_seconds is not None
        self._fanout_due_seconds += self._spec.fanout_interval_seconds
        return [
            PlannedTransaction(due_seconds, shard, [PlannedStatement([], images, (column,))], is_fanout=True)
            for shard, images in rows.items()
        ]

    def _plan_changes(self) -> list[PlannedTransaction]:
        """Plan one transaction, plus the other half of its moves, which a second shard commits."""
        shard = self._random.randrange(self._shard_count)
        transactions = [PlannedTransaction(self._due_seconds, shard)]
        kinds = self._random.choices(self._kinds, self._kind_shares, k=self._draw_transaction_size())
        for kind, row_count in Counter(kinds).items():
            statement = self._plan_statement(kind, shard, row_count)
            if not statement.deleted_rows and not statement.written_rows:
                continue
            transactions[0].statements.append(statement)
            if kind.operation == "move":
                target = (shard + self._random.randrange(1, self._shard_count)) % self._shard_count
                rows = [self._write_row(key, target, codes) for key, codes in statement.deleted_rows]
                transactions.append(
                    PlannedTransaction(self._due_seconds, target, [PlannedStatement([], rows)])
                )
        # Depending on the order, a moved row is briefly in both shards or in neither.
        self._random.shuffle(transactions)
        return transactions

    def _draw_transaction_size(self) -> int:
        rate = self._spec.changes_per_second
        size_limit = max(1, int(rate * _LARGE_TRANSACTION_SECONDS_OF_LOAD))
        if not self._table.has_recency_skew:
            size_limit = min(size_limit, _MAX_DIMENSION_TRANSACTION_SIZE)
        if self._due_seconds >= self._large_transaction_due_seconds:
            self._large_transaction_due_seconds += (
                _LARGE_TRANSACTION_INTERVAL_SECONDS * self._spec.writer_count
            )
            return size_limit
        draw = self._random.random()
        if draw < 0.70:
            return 1
        return min(size_limit, self._random.randint(2, 20) if draw < 0.92 else self._random.randint(21, 400))

    def _plan_statement(self, kind: ChangeKind, shard: int, row_count: int) -> PlannedStatement:
        if kind.operation == "insert":
            rows = [
                self._write_row(self._draw_unused_key(), shard, self._draw_codes()) for _ in range(row_count)
            ]
            return PlannedStatement([], rows)
        rows = [
            RowImage(key, self._state.get_codes(key)) for key in self._draw_existing_keys(shard, row_count)
        ]
        if kind.operation == "update":
            code_indexes = [self._table.code_names.index(column) for column in kind.columns]
            for key, codes in rows:
                new_codes = self._draw_codes()
                for index in code_indexes:
                    codes[index] = new_codes[index]
                self._write_row(key, shard, codes)
            return PlannedStatement([], rows, kind.columns)
        written_rows = []
        if kind.operation == "change_key":
            written_rows = [self._write_row(self._draw_unused_key(), shard, codes) for _, codes in rows]
        for key, codes in rows:
            self._state.set_row(key, ABSENT, codes)
        if kind.operation != "move":
            self._deleted_keys.extend(row.key for row in rows)
        return PlannedStatement(rows, written_rows)

    def _write_row(self, key: int, shard: int, codes: list[int]) -> RowImage:
        self._state.set_row(key, shard, codes)
        return RowImage(key, codes)

    def _draw_unused_key(self) -> int:
        if self._deleted_keys and self._random.random() < _REINSERT_SHARE:
            return self._deleted_keys.pop()
        self.next_key += self._spec.writer_count
        return self.next_key - self._spec.writer_count

    def _draw_existing_keys(self, shard: int, key_count: int) -> list[int]:
        """Return up to `key_count` distinct keys that have a row in `shard`."""
        keys: dict[int, None] = {}
        excluded_key = LARGE_CUSTOMER_ID if self._table is TIERS else None
        for _ in range(key_count * _MAX_KEY_ATTEMPTS):
            key = self.next_key - self._spec.writer_count * (1 + self._draw_row_age())
            if key >= 0 and key != excluded_key and self._state.get_shard(key) == shard:
                keys[key] = None
                if len(keys) == key_count:
                    break
        return list(keys)

    def _draw_row_age(self) -> int:
        """Return a distance from the writer's newest key: 10% hot rows, 80% recent rows and 10% any row."""
        key_count = 1 + self.next_key // self._spec.writer_count
        draw = self._random.random()
        if draw < 0.1 or self._spec.has_uniform_updates or not self._table.has_recency_skew:
            return int(self._random.random() * key_count)
        return int(self._random.expovariate(1 / 50 if draw < 0.2 else 20 / key_count))

    def _draw_codes(self) -> list[int]:
        if not self._code_pool:
            order_count = (
                self._spec.key_limits["orders"] * self._spec.dataset.key_stride
                + self._spec.new_orders_per_second * self._due_seconds
            )
            ages = self._array_random.exponential(order_count / 50, _CODE_POOL_SIZE)
            order_ids = np.abs(order_count - ages).astype(np.int64)
            codes = self._spec.dataset.generate_codes(self._table, self._array_random, order_ids)
            self._code_pool = codes.tolist()
        return self._code_pool.pop()
