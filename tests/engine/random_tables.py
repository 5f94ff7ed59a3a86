"""Random source tables with few distinct values, and random changes to them."""

from decimal import Decimal

import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.schema import Column, TableDescription, TableSchema

HIDDEN_KEY = "__crossfeed_shard_key"
LONG_TEXT = "a text longer than 16 bytes, é"

# By column name: the type, and the possible values in carried form.
COLUMNS = {
    "id": ("BIGINT", [0, 1, 2, -1]),
    "k": ("INTEGER", [0, 1, -1]),
    "n": ("SMALLINT", [0, 1, 2]),
    "d": ("DECIMAL(5,2)", [Decimal("0.00"), Decimal("1.00"), Decimal("1.50")]),
    "f": ("DOUBLE", [0.0, -0.0, 1.0, 1.5, float("nan")]),
    "name": ("VARCHAR", ["", "a", "A", LONG_TEXT]),
    "raw": ("VARCHAR", ["0", "1", "01", "x"]),
    "u": ("UUID", [f"00000000-0000-0000-0000-00000000000{digit}" for digit in "01a"]),
    "span": ("INTERVAL", ["1 day", "24:00:00", "1 month", "30 days"]),
    HIDDEN_KEY: ("BIGINT", list(range(12))),
}
PRIMARY_KEYS = [
    ("id",),
    ("id",),
    ("k",),
    ("name",),
    ("u",),
    ("k", "id"),
    ("id", "name"),
    ("k", "id"),
    (HIDDEN_KEY,),
]
ROW_COUNT_ESTIMATES = [0, 1_000, 1_000_000, 10_000_000, 100_000_000, 100_000_000, 1_000_000_000]


class RandomTable:
    """A source table. `shards[i]` maps each primary key tuple to its row.

    The columns that views join on have `extra_value_count` more values, some of which overflow another one.
    Most changes are then partial updates, by which rows that a partial mirror lacks begin to join.
    """

    def __init__(self, name, random, extra_value_count=0):
        self._random = random
        self._action_weights = [3, 16, 2, 1, 1] if extra_value_count else [6, 3, 2, 1, 1]
        self._unchanged_shares = [0, 0.5, 0.6, 0.7, 0.8] if extra_value_count else [0, 0.5, 0.9, 1]
        numbers = list(range(3, 3 + extra_value_count))
        extras = {
            "id": [2**32 + 1, *numbers],
            "k": [2**16 + 1, *numbers],
            "n": numbers,
            "name": [*map(str, numbers)],
        }
        self._values = {
            n: values + extras.get(n, [])[:extra_value_count] for n, (_, values) in COLUMNS.items()
        }
        primary_key = random.choice(PRIMARY_KEYS)
        columns = tuple(Column(n, t) for n, (t, _) in COLUMNS.items() if n != HIDDEN_KEY or n in primary_key)
        self.schema = TableSchema("db", name, columns, primary_key)
        self.shards = [{} for _ in range(random.choice([1, 1, 2]))]
        row_count = random.choice(ROW_COUNT_ESTIMATES)
        self.description = TableDescription(self.schema, row_count, shard_count=len(self.shards))

    def read_rows(self):
        rows = [row for shard in self.shards for row in shard.values()]
        return pa.Table.from_pylist(rows, self.schema.arrow_schema)

    def insert_unlogged_rows(self, row_count):
        for row in (self._create_row() for _ in range(row_count)):
            self._random.choice(self.shards)[self._get_key(row)] = row

    def apply_random_changes(self, change_count):
        """Change the table, and return the `Changes` of each shard that changed."""
        logs = [[] for _ in self.shards]
        is_truncated = [self._random.random() < 0.04 for _ in self.shards]
        for shard, truncate in zip(self.shards, is_truncated, strict=True):
            if truncate:
                shard.clear()
        for _ in range(change_count):
            self._apply_random_change(self._random.randrange(len(self.shards)), logs)
        return {
            index: self._build_changes(log, truncate)
            for index, (log, truncate) in enumerate(zip(logs, is_truncated, strict=True))
            if log or truncate
        }

    def _apply_random_change(self, shard_index, logs):
        random, shard, log = self._random, self.shards[shard_index], logs[shard_index]
        row = self._create_row()
        action = random.choices(["upsert", "update", "move", "delete", "reshard"], self._action_weights)[0]
        if action == "upsert" or not shard:
            shard[self._get_key(row)] = row
            log.append((Operation.UPSERT, row, (), row))
            return
        old_row = shard.pop(random.choice(list(shard)))
        old_key = {name: old_row[name] for name in self.schema.primary_key}
        if action in ("delete", "reshard"):
            log.append((Operation.DELETE, row | old_key, (), row))
            if action == "reshard":
                target_index = (shard_index + 1) % len(self.shards)
                self.shards[target_index][self._get_key(old_row)] = old_row
                logs[target_index].append((Operation.UPSERT, old_row, (), row))
            return
        if action == "update" or self._get_key(row) in shard:
            row |= old_key
        unchanged_share = random.choice(self._unchanged_shares)
        unchanged = [name for name in row if name not in old_key and random.random() < unchanged_share]
        shard[self._get_key(row)] = row | {name: old_row[name] for name in unchanged}
        is_move = self._get_key(row) != self._get_key(old_row)
        log.append((Operation.MOVE if is_move else Operation.UPSERT, row, unchanged, old_row))

    def _create_row(self):
        return {
            column.name: self._random.choice(self._values[column.name])
            if column.name in self.schema.primary_key or self._random.random() > 0.12
            else None
            for column in self.schema.columns
        }

    def _get_key(self, row):
        return tuple(row[name] for name in self.schema.primary_key)

    def _build_changes(self, log, truncate):
        """`log` has an `(operation, row, unchanged column names, old row)` for each change."""
        operations, rows, unchanged, old_rows = zip(*log, strict=True) if log else ((), (), (), ())
        old_keys = pa.Table.from_pylist(list(old_rows), self.schema.arrow_schema).select(
            self.schema.primary_key
        )
        partial_names = sorted({name for names in unchanged for name in names})
        return Changes(
            pa.Table.from_pylist(list(rows), self.schema.arrow_schema),
            np.array(operations, np.uint8),
            {name: np.array([name in names for names in unchanged]) for name in partial_names},
            old_keys if Operation.MOVE in operations else None,
            truncate,
        )
