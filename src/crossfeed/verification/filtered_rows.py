"""The comparison of stored rows that a read with the mirror's predicate omits.

Such a row keeps a wrong value if a partial update lets it pass the predicate, so it is read by its key.
"""

from collections.abc import Sequence

import duckdb
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.model.predicates import Comparison, Predicate
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.checksums import TableChecksums, select_differing_rows
from crossfeed.sources.comparison import RowComparison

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

    def read_rows(predicate: Predicate) -> int:
        """Return the number of rows."""

        def add_rows(rows: pa.Table) -> None:
            row_counts.append(rows.num_rows)
            comparison.add_source_rows(rows)

        row_counts: list[int] = []
        thread_count = source.context.config.backfill_parallelism
        with source.open_table_reader(replace(table, predicate=predicate)) as reader:
            assert isinstance(reader, TableChecksums)
            select_differing_rows(
                reader, lambda: iter(()), comparison.add_stored_rows, add_rows, thread_count
            )
        return sum(row_counts)

    for index, predicate in enumerate(predicates, 1):
        # A source ignores a predicate on a type that it cannot compare, and then sends the whole table.
        if read_rows(predicate) > _MAX_KEY_COUNT and index < len(predicates):
            read_rows(())
            return
