"""The comparison of one shard of a mirror with its live source.

The mirror is at a position P, and the source is read later. Let H be a position past those reads. A value
that the log does not write in `(P, H]` was the same in the source all that time, so if it differs, the
mirror is wrong. A value that the log does write is replaced in a later version, whatever the mirror holds.
So a difference is dropped exactly if the log writes that column of that row, or inserts or deletes the row.

A write to a keyless table only adds or removes one copy of a row, which corrects no count. A read includes
some of the writes in `(P, H]`, so a difference is dropped only if their inserts or their deletes cover it.

A log of net changes has whole rows, which capture may build from its own, equally wrong copy. There, an
update counts as a write only of the columns in which it differs from the mirror. That excuses a wrong
counter too, so `replay_check` then compares the logged values of the dropped rows with the source.

Such a log also omits a value that changes and changes back between two checkpoints, and a commit may
be in a log before queries see it. Therefore the source is read again, and a row is reported only if it
differs every time, until several reads in a row have cleared no further row.
"""

from collections.abc import Iterator
from contextlib import closing

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.cluster.verification.database import define_columns, insert_rows
from crossfeed.cluster.verification.log_copy import LogCopy
from crossfeed.cluster.verification.needed_rows import NeededRows
from crossfeed.cluster.verification.replay_check import find_wrong_logged_rows
from crossfeed.cluster.verification.report import EXAMPLE_COUNT, Difference, format_value_sql
from crossfeed.columnar.arrays import compare_arrays, get_arrays
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.sources.base import Source
from crossfeed.sources.checksums import ReadRows
from crossfeed.sources.comparison import RowComparison, RowDifferences
from crossfeed.sources.diff import collect_rows
from crossfeed.sources.multisets import WEIGHT_COLUMN, add_weights, build_weighted_schema
from crossfeed.sources.warehouse import coalesce_tables
from crossfeed.storage.records import Cursor

_NET_LOG_CONFIRMATION_COUNT = 4
_DESCRIPTIONS = {
    "missing": "in the source but not in the mirror",
    "extra": "in the mirror but not in the source",
    "changed": "with other values in the mirror than in the source",
    "repeated": "in the mirror more than once",
}
_COVERS_COUNT_SQL = """
    any_value(CASE kind WHEN 'missing' THEN c{0} WHEN 'extra' THEN -m{0} ELSE c{0} - m{0} END)
    BETWEEN sum(least(weight, 0)) AND sum(greatest(weight, 0))
"""


class MirrorCheck:
    """Keeps the rows that may differ in the table `suspects` of `database`.

    It has the `kind` of difference and, for the column with index i, the source's value `c{i}`, the
    mirror's value `m{i}`, and `d{i}` for whether they differ. A row that only one side has differs in every
    column, and `c{i}` holds it.
    """

    def __init__(self, database: duckdb.DuckDBPyConnection, source: Source, needed_rows: NeededRows) -> None:
        table = needed_rows.table
        table = table if table.primary_key else build_weighted_schema(table)
        self._needed_rows = needed_rows
        self._compares_logged_values = bool(needed_rows.table.primary_key) and not source.logs_every_write
        self._database = database
        self._source = source
        self._table = table
        self._names = table.arrow_schema.names
        self._indexes = range(len(self._names))
        self._key_indexes = [self._names.index(name) for name in table.key_names]
        self._keys = ", ".join(f"c{index}" for index in self._key_indexes)

    def find_differences(
        self, read_mirror_rows: ReadRows, cursor: Cursor, log: LogCopy, stall_timeout: float
    ) -> tuple[Difference, ...]:
        self._read_suspects(read_mirror_rows, is_first_read=True)
        if self._source.computes_logged_rows:
            self._database.execute(f"CREATE TABLE first_suspects AS SELECT {self._keys} FROM suspects")
        self._confirm_suspects(read_mirror_rows, cursor, log, stall_timeout)
        if self._source.computes_logged_rows:
            self._add_wrong_logged_rows(cursor, log, stall_timeout)
        return tuple(filter(None, map(self._describe_suspects, _DESCRIPTIONS)))

    def _confirm_suspects(
        self, read_mirror_rows: ReadRows, cursor: Cursor, log: LogCopy, stall_timeout: float
    ) -> None:
        def drop_written_until_head() -> int:
            """Return the number of remaining suspects."""
            if self._count_suspects():
                has_reached = self._source.create_head_check(self._table, log.fetch_position())
                log.wait_until(cursor, lambda checkpoint: has_reached(checkpoint.position), stall_timeout)
                self._drop_written(log.read_changes(cursor, self._table.name))
            return self._count_suspects()

        required_count = 1 if self._source.logs_every_write else _NET_LOG_CONFIRMATION_COUNT
        suspect_count, confirmation_count = drop_written_until_head(), 0
        while suspect_count and confirmation_count < required_count:
            self._read_suspects(read_mirror_rows, is_first_read=False)
            previous_count, suspect_count = suspect_count, drop_written_until_head()
            confirmation_count = confirmation_count + 1 if suspect_count == previous_count else 0

    def _add_wrong_logged_rows(self, cursor: Cursor, log: LogCopy, stall_timeout: float) -> None:
        """Return to `suspects` the dropped rows whose logged values differ from the source's."""
        query = (
            f"SELECT DISTINCT {self._keys} FROM first_suspects "
            f"ANTI JOIN suspects ON {self._format_key_match('first_suspects')}"
        )
        rows = self._database.sql(query).to_arrow_table().rename_columns(list(self._table.key_names))
        if not rows.num_rows:
            return
        rows, logged = find_wrong_logged_rows(self._source, self._table, rows, cursor, log, stall_timeout)
        part = RowDifferences(missing=rows[:0], extra=rows[:0], changed=rows, changed_stored=logged)
        insert_rows(self._database, "suspects", self._build_suspects(part))

    def _read_suspects(self, read_mirror_rows: ReadRows, is_first_read: bool) -> None:
        """Set `suspects` to the rows that differ now and, after the first read, differed before."""
        columns = [
            "kind VARCHAR",
            *define_columns(self._table.columns),
            *define_columns(self._table.columns, "m"),
            *(f"d{index} BOOLEAN" for index in self._indexes),
        ]
        self._database.execute(f"CREATE OR REPLACE TABLE latest ({', '.join(columns)})")
        with closing(RowComparison(self._needed_rows.table)) as comparison:
            with self._source.open_table_reader(self._needed_rows.table) as reader:
                thread_count = self._source.context.config.backfill_parallelism
                collect_rows(reader, read_mirror_rows, comparison, thread_count)
            parts = (rows for part in comparison.read_differences() for rows in self._build_suspects(part))
            insert_rows(self._database, "latest", coalesce_tables(parts))
        earlier = "" if is_first_read else f"SEMI JOIN suspects ON {self._format_key_match('latest')}"
        self._database.execute(
            f"CREATE OR REPLACE TABLE suspects AS SELECT * FROM latest {earlier} "
            f"WHERE (kind <> 'missing' OR ({self._needed_rows.condition})) "
            f"AND (kind <> 'extra' OR ({self._needed_rows.predicate_condition}))"
        )

    def _build_suspects(self, part: RowDifferences) -> Iterator[pa.Table]:
        source, stored = get_arrays(part.changed, self._names), get_arrays(part.changed_stored, self._names)
        differs = ~np.array(list(map(compare_arrays, source, stored)))
        is_changed = differs.any(axis=0)
        groups = [
            (np.where(is_changed, "changed", "repeated"), part.changed, part.changed_stored, differs),
            *(
                (np.full(len(rows), kind), rows, rows, np.ones((len(self._names), len(rows)), np.bool_))
                for kind, rows in (("missing", part.missing), ("extra", part.extra))
            ),
        ]
        for kinds, source_rows, stored_rows, flags in groups:
            yield _build_table(
                [pa.array(kinds, pa.string()), *source_rows.columns, *stored_rows.columns, *flags]
            )

    def _drop_written(self, log: Iterator[Changes]) -> None:
        """Drop the differences in values that `log` writes. No write corrects a repeated row."""
        definitions = define_columns(self._table.columns)
        columns = [definitions[index] for index in self._key_indexes]
        columns += [f"w{index} BOOLEAN" for index in self._indexes]
        conditions = [f"w{index}" for index in self._indexes]
        if self._compares_logged_values:
            columns += ["is_update BOOLEAN", *define_columns(self._table.columns, "v")]
            conditions = [
                f"w{i} AND (kind <> 'changed' OR NOT is_update OR v{i}::TEXT IS DISTINCT FROM m{i}::TEXT)"
                for i in self._indexes
            ]
        aggregates = [f"bool_or({condition})" for condition in conditions]
        if not self._needed_rows.table.primary_key:
            columns.append("weight BIGINT")
            aggregates = [_COVERS_COUNT_SQL.format(self._names.index(WEIGHT_COLUMN.name))] * len(aggregates)
        self._database.execute(f"CREATE OR REPLACE TABLE writes ({', '.join(columns)})")
        insert_rows(self._database, "writes", coalesce_tables(self._list_writes(log)))
        written = ", ".join(f"{aggregate} AS w{index}" for index, aggregate in enumerate(aggregates))
        keys = ", ".join(f"writes.c{index}" for index in self._key_indexes)
        # A write to one of these columns can make a whole row needed, or no longer needed.
        deciding = [f"w{self._names.index(name)}" for name in self._needed_rows.column_names]
        has_crossed = f"kind IN ('missing', 'extra') AND ({' OR '.join(deciding) or 'false'})"
        remaining = ", ".join(f"d{i} AND (w{i} OR {has_crossed}) IS NOT TRUE AS d{i}" for i in self._indexes)
        self._database.execute(
            f"""
            CREATE OR REPLACE TABLE suspects AS SELECT * FROM (
                SELECT suspects.* REPLACE ({remaining})
                FROM suspects LEFT JOIN (
                    SELECT {keys}, {written} FROM writes JOIN suspects ON {self._format_key_match("writes")}
                    GROUP BY ALL
                ) AS written ON {self._format_key_match("written")}
            ) WHERE kind = 'repeated' OR {" OR ".join(f"d{index}" for index in self._indexes)}
            """
        )

    def _list_writes(self, log: Iterator[Changes]) -> Iterator[pa.Table]:
        """Yield keys, each followed by whether a change writes each column of its row."""
        for changes in log:
            if changes.truncate:
                self._database.execute("DELETE FROM suspects")
            if not self._needed_rows.table.primary_key:
                changes = Changes.from_rows(add_weights(changes.conform_to(self._needed_rows.table)))
            is_move = changes.operations == Operation.MOVE
            is_update = changes.operations == Operation.UPSERT
            is_kept = [is_update & changes.unchanged.get(name, False) for name in self._names]
            values = [] if self._needed_rows.table.primary_key else [changes.rows[WEIGHT_COLUMN.name]]
            if self._compares_logged_values:
                values = [
                    pa.array(is_update),
                    *changes.conform_to(self._table).rows.select(self._names).columns,
                ]
            keys = changes.rows.select(self._table.key_names)
            yield _build_table([*keys.columns, *~np.array(is_kept), *values])
            if changes.old_keys is not None:
                keys = changes.old_keys.select(self._table.key_names)
                yield _build_table([*keys.columns, *np.ones_like(is_kept), *values]).filter(is_move)

    def _format_key_match(self, name: str) -> str:
        return " AND ".join(f"suspects.c{i} IS NOT DISTINCT FROM {name}.c{i}" for i in self._key_indexes)

    def _count_suspects(self, condition: str = "true") -> int:
        return self._database.sql(f"SELECT count(*) FROM suspects WHERE {condition}").fetchall()[0][0]

    def _describe_suspects(self, kind: str) -> Difference | None:
        condition = f"kind = '{kind}'"
        fields = ", ".join(
            f"({format_value_sql(f'c{index}')}, {format_value_sql(f'm{index}')}, d{index})"
            for index in self._indexes
        )
        rows = self._database.sql(
            f"SELECT {fields} FROM suspects WHERE {condition} ORDER BY {self._keys} LIMIT {EXAMPLE_COUNT}"
        ).fetchall()
        examples = []
        for row in rows:
            key_indexes = [
                index
                for index in (self._key_indexes if self._needed_rows.table.primary_key else self._indexes)
                if not self._names[index].startswith(HIDDEN_COLUMN_PREFIX)
            ]
            key = ", ".join(f"{self._names[index]} = {row[index][0]}" for index in key_indexes)
            values = "; ".join(
                f"{name.removeprefix(HIDDEN_COLUMN_PREFIX)} is {stored} in the mirror "
                f"and {source} in the source"
                for name, (source, stored, differs) in zip(self._names, row, strict=True)
                if differs and kind == "changed"
            )
            examples.append(f"{key}: {values}" if values else key)
        return (
            Difference(_DESCRIPTIONS[kind], self._count_suspects(condition), tuple(examples))
            if rows
            else None
        )


def _build_table(columns: list) -> pa.Table:
    return pa.table(columns, names=[f"c{index}" for index in range(len(columns))])
