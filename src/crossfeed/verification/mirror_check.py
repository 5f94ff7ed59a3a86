"""The comparison of one shard of a mirror with its live source.

The mirror is at a position P, and the source is read later. Let H be a position past those reads. A value
that the log does not write in `(P, H]` was the same in the source all that time, so if it differs, the
mirror is wrong. A value that the log does write is replaced in a later version, whatever the mirror holds.
So a difference is dropped exactly if the log writes that column of that row, or inserts or deletes the row.

A write to a keyless table corrects no count, so `keyless_check` computes that table at exactly P instead.

A log of net changes has whole rows, which capture may build from its own, equally wrong copy. There, an
update counts as a write only of the columns in which it differs from the mirror. That excuses a wrong
counter too, so `replay_check` then compares the logged values with the source.

Such a log also omits a value that changes and changes back between two checkpoints, and a commit may
be in a log before queries see it. Therefore the source is read again, and a row is reported only if it
differs every time, until several reads in a row have cleared no further row.
"""

import itertools
from collections.abc import Iterable, Iterator
from contextlib import closing
from dataclasses import replace

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import compare_arrays, get_arrays
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.sources.base import Source
from crossfeed.sources.checksums import ReadRows
from crossfeed.sources.comparison import RowComparison, RowDifferences
from crossfeed.sources.diff import collect_rows
from crossfeed.sources.multisets import WEIGHT_COLUMN, build_weighted_schema
from crossfeed.sources.warehouse import coalesce_tables
from crossfeed.storage.records import Cursor
from crossfeed.verification.database import define_columns, insert_rows
from crossfeed.verification.filtered_rows import add_selected_rows, build_key_predicates
from crossfeed.verification.keyless_check import collect_keyless_rows
from crossfeed.verification.log_copy import LogCopy
from crossfeed.verification.needed_rows import NeededRows
from crossfeed.verification.replay_check import NET_LOG_CONFIRMATION_COUNT, find_wrong_logged_rows
from crossfeed.verification.report import EXAMPLE_COUNT, Difference, format_value_sql

_DESCRIPTIONS = {
    "missing": "in the source but not in the mirror",
    "extra": "in the mirror but not in the source",
    "changed": "with other values in the mirror than in the source",
    "repeated": "in the mirror more than once",
}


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
        self._compares_logged_values = not source.logs_every_write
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
        if not self._needed_rows.table.primary_key:
            self._check_keyless_table(read_mirror_rows, cursor, log, stall_timeout)
        else:
            self._read_suspects(read_mirror_rows, is_first_read=True)
            self._database.execute(
                f"CREATE TABLE missing_keys AS SELECT {self._keys} FROM suspects WHERE kind = 'missing'"
            )
            self._confirm_suspects(read_mirror_rows, cursor, log, stall_timeout)
            if self._source.computes_logged_rows:
                self._add_wrong_logged_rows(read_mirror_rows, cursor, log, stall_timeout)
        return tuple(filter(None, map(self._describe_suspects, _DESCRIPTIONS)))

    def _check_keyless_table(
        self, read_mirror_rows: ReadRows, cursor: Cursor, log: LogCopy, stall_timeout: float
    ) -> None:
        table, weight = self._needed_rows.table, f"c{self._names.index(WEIGHT_COLUMN.name)}"
        for is_first_read in (True, False):
            with closing(RowComparison(table)) as comparison:
                has_rows = collect_keyless_rows(
                    self._source,
                    table,
                    read_mirror_rows,
                    comparison,
                    cursor,
                    log,
                    stall_timeout,
                    is_first_read,
                )
                self._create_latest(comparison.read_differences() if has_rows else ())
            # A bucket with equal checksums leaves only the log's weights.
            self._database.execute(
                f"UPDATE latest SET kind = 'extra' WHERE kind = 'missing' AND {weight} < 0"
            )
            self._update_suspects(is_first_read)
            if not self._count_suspects():
                return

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

        required_count = 1 if self._source.logs_every_write else NET_LOG_CONFIRMATION_COUNT
        suspect_count, confirmation_count = drop_written_until_head(), 0
        while suspect_count and confirmation_count < required_count:
            self._read_suspects(read_mirror_rows, is_first_read=False)
            previous_count, suspect_count = suspect_count, drop_written_until_head()
            confirmation_count = confirmation_count + 1 if suspect_count == previous_count else 0

    def _add_wrong_logged_rows(
        self, read_mirror_rows: ReadRows, cursor: Cursor, log: LogCopy, stall_timeout: float
    ) -> None:
        """Add to `suspects` the other rows whose values, with the log's changes, differ from the source's."""

        def replay_keys(keys: pa.Table, mirror_rows: pa.Table) -> Iterator[RowDifferences]:
            return find_wrong_logged_rows(
                self._source, self._table, keys, mirror_rows, cursor, log, stall_timeout
            )

        if self._source.create_head_check(self._table, log.fetch_position())(cursor.position):
            return  # Nothing has been written since the mirror's position, so the read was exact.
        names = list(self._table.key_names)
        query = f"FROM missing_keys ANTI JOIN suspects ON {self._format_key_match('missing_keys')}"
        missing_keys = self._database.sql(query).to_arrow_table().rename_columns(names)
        parts = itertools.chain(
            replay_keys(missing_keys, self._table.arrow_schema.empty_table()),
            (
                part
                for rows in coalesce_tables(read_mirror_rows())
                for part in replay_keys(rows.select(names), rows)
            ),
        )
        self._create_latest(parts)
        self._database.execute(
            f"INSERT INTO suspects FROM latest ANTI JOIN suspects ON {self._format_key_match('latest')}"
        )

    def _read_suspects(self, read_mirror_rows: ReadRows, is_first_read: bool) -> None:
        table = self._needed_rows.table
        with closing(RowComparison(table)) as comparison, closing(RowComparison(table)) as omitted_rows:

            def read_differences() -> Iterator[RowDifferences]:
                for part in comparison.read_differences():
                    if table.predicate:
                        omitted_rows.add_stored_rows(part.extra)
                    yield part

            with self._source.open_table_reader(table) as reader:
                thread_count = self._source.context.config.backfill_parallelism
                collect_rows(reader, read_mirror_rows, comparison, thread_count)
            self._create_latest(read_differences())
            if table.predicate and self._source.updates_filtered_rows(table):
                self._compare_filtered_rows(omitted_rows)
        self._update_suspects(is_first_read)

    def _compare_filtered_rows(self, omitted_rows: RowComparison) -> None:
        """Add to `latest` the stored rows that fail the predicate, and have other values in the source."""
        is_filtered = f"kind = 'extra' AND ({self._needed_rows.predicate_condition}) IS NOT TRUE"
        predicates = build_key_predicates(self._table, self._database.table("latest").filter(is_filtered))
        add_selected_rows(self._source, self._table, predicates, omitted_rows)
        self._insert_latest(
            replace(part, missing=part.missing[:0], extra=part.extra[:0])
            for part in omitted_rows.read_differences()
        )

    def _create_latest(self, parts: Iterable[RowDifferences]) -> None:
        columns = [
            "kind VARCHAR",
            *define_columns(self._table.columns),
            *define_columns(self._table.columns, "m"),
            *(f"d{index} BOOLEAN" for index in self._indexes),
        ]
        self._database.execute(f"CREATE OR REPLACE TABLE latest ({', '.join(columns)})")
        self._insert_latest(parts)

    def _insert_latest(self, parts: Iterable[RowDifferences]) -> None:
        tables = (rows for part in parts for rows in self._build_suspects(part))
        insert_rows(self._database, "latest", coalesce_tables(tables))

    def _update_suspects(self, is_first_read: bool) -> None:
        """Set `suspects` to the rows that differ in `latest` and, after the first read, differed before."""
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
        self._database.execute(f"CREATE OR REPLACE TABLE writes ({', '.join(columns)})")
        insert_rows(self._database, "writes", coalesce_tables(self._list_writes(log)))
        written = ", ".join(f"bool_or({item}) AS w{index}" for index, item in enumerate(conditions))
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
            is_move = changes.operations == Operation.MOVE
            is_update = changes.operations == Operation.UPSERT
            is_kept = [is_update & changes.unchanged.get(name, False) for name in self._names]
            values = []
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
