"""The comparison of stored rows that a read with the mirror's predicate omits.

Such a row keeps a wrong value if a partial update lets it pass the predicate, so it is read by its key.
"""

from collections.abc import Sequence

import duckdb
from msgspec.structs import replace

from crossfeed.model.predicates import Comparison, Predicate
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.comparison import RowComparison
from crossfeed.sources.diff import collect_rows

_KEYS_PER_READ = 5_000
_MAX_KEY_COUNT = 100_000


def build_key_predicates(table: TableSchema, rows: duckdb.DuckDBPyRelation) -> list[Predicate]:
    """Return predicates that together accept the keys of `rows`, whose `c{i}` is the column with index i.

    Beyond `_MAX_KEY_COUNT` rows, the only one accepts the whole table.
    """
    columns = {
        column.name: f"c{index}::{column.type}::VARCHAR"
        for index, column in enumerate(table.columns)
        if column.name in table.primary_key and not column.name.startswith(HIDDEN_COLUMN_PREFIX)
    }
    keys = rows.project(", ".join(columns.values())).limit(_MAX_KEY_COUNT + 1).fetchall()
    if len(keys) > _MAX_KEY_COUNT:
        return [()]
    batches = (keys[start : start + _KEYS_PER_READ] for start in range(0, len(keys), _KEYS_PER_READ))
    return [
        tuple(
            (Comparison(name, "IN", tuple(set(values))),)
            for name, values in zip(columns, zip(*batch, strict=True), strict=True)
            if None not in values
        )
        for batch in batches
    ]


def add_selected_rows(
    source: Source, table: TableSchema, predicates: Sequence[Predicate], comparison: RowComparison
) -> None:
    """Add to `comparison` at least the source's rows that pass one of `predicates`."""
    for predicate in predicates:
        with source.open_table_reader(replace(table, predicate=predicate)) as reader:
            collect_rows(reader, lambda: iter(()), comparison, source.context.config.backfill_parallelism)
