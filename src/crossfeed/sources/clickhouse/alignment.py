"""One query that shows which tables' states have coexisted. The server has no snapshot of several tables.

The server analyzes a query in the order of its text, before any scan. Meanwhile it evaluates scalar
subqueries, and takes the snapshots of MergeTree and Memory tables. The query reads *write markers* before and
after those snapshots, so only writes in that *interval* of milliseconds matter, however long the scans take.

Equal rows prove nothing, since a table can change back. A table is *constant* throughout the interval if:
- MergeTree: its markers are equal. Every write adds a part or a mutation with a new name, and a dropped part
  leaves an empty one in `system.parts` for `old_parts_lifetime`. Inactive parts can be numerous,
  so the slow search for empty ones is outside the markers of the active parts, which bound the interval.
- Log family: it has equal rows before and after. It is append-only while the query's lock blocks TRUNCATE.
- Memory: never, because a mutation leaves no trace.

A snapshot in the interval has coexisted with every constant table. The Log family has no snapshot before its
scan, so the diff of such a table is a scalar subquery in the interval.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence

import pyarrow as pa
from clickhouse_connect.driver.binding import format_str

from crossfeed.sources.clickhouse.catalog import format_name
from crossfeed.sources.clickhouse.client import list_batches
from crossfeed.sources.clickhouse.diff import TableDiff
from crossfeed.sources.log_batch import list_pair_keys

MARKER_GRANT_QUERY = "SELECT name, mutation_id FROM system.parts, system.mutations LIMIT 0"
MARKER_GRANT_HINT = "Run: GRANT SELECT ON system.parts TO USER; GRANT SELECT ON system.mutations TO USER"
MEMORY_JOIN_PROBLEM = "two Memory tables cannot be joined, since their states may not have coexisted"
MEMORY_JOIN_HINT = "Change one of them to a MergeTree engine, or declare the tables in separate sources."

# Outermost first: the system table, its column with the table's name, the marker's columns, and a condition.
_MARKERS = {
    "tables": ("tables", "name", "uuid, create_table_query", "true"),
    "mutations": ("mutations", "table", "mutation_id", "true"),
    "empty parts": ("parts", "table", "name, modification_time", "rows = 0"),
    "active parts": ("parts", "table", "name, modification_time", "active"),
}
_DIGEST = "digest"


class AlignmentQuery:
    """Reads the digests of the tables in `diffs`, and the changes of those in `changing_names`.

    Result column 0 has `(kind, table index, value)`, and each further column the rows of one diff.
    """

    def __init__(self, diffs: Mapping[str, TableDiff], changing_names: Collection[str]) -> None:
        self._diffs = diffs
        self._changing_names = [name for name in diffs if name in changing_names]

    def build_query(self) -> str:
        before, during, after = [], [], []
        for index, (name, diff) in enumerate(self._diffs.items()):
            table = diff.catalog_table
            # This takes the table's lock and snapshot, and is analyzed much faster than a diff.
            reference = self._build_branch(None, f"SELECT 1 FROM {table.row_source} AND false")
            digest = self._build_digest_branch(index, diff.digest_query)
            changes = [self._build_diff_branch(name)] if name in self._changing_names else []
            if table.is_memory:
                during += changes or [digest]
            elif table.is_merge_tree:
                during.append(reference)
                after += changes or [digest]
            else:
                before += [reference, self._build_digest_branch(index, f"SELECT ({diff.digest_query})")]
                during += changes
                after.append(digest)
        has_merge_tree = any(diff.catalog_table.is_merge_tree for diff in self._diffs.values())
        kinds = list(_MARKERS) if has_merge_tree else ["tables"]
        before += [self._build_marker_branch("before", kind) for kind in kinds]
        during += [self._build_marker_branch("after", kind) for kind in reversed(kinds)]
        return " UNION ALL ".join([*before, *during, *after])

    def select_diff_batches(self, result: pa.ipc.RecordBatchFileReader, name: str) -> Iterator[pa.Table]:
        """Yield the rows in `result` for `TableDiff.apply_result` of the table `name`."""
        return _select_batches(result, 1 + self._changing_names.index(name), self._diffs[name].result_names)

    def compare_states(
        self, result: pa.ipc.RecordBatchFileReader, digests: Mapping[str, int]
    ) -> tuple[set[str], set[str]]:
        """Return the tables that had their `digests` at some moment of the interval, and throughout it."""
        values: dict[tuple[str, int], set[int]] = defaultdict(set)
        for batch in _select_batches(result, 0, ["kind", "index", "value"]):
            for row in batch.to_pylist():
                values[row["kind"].decode(), row["index"]].add(row["value"])
        observed_names, constant_names = set(), set()
        for index, (name, diff) in enumerate(self._diffs.items()):
            has_same_engine = values["before tables", index] and values["after tables", index]
            if name not in digests or not has_same_engine:
                continue
            table, has_same_rows = diff.catalog_table, values[_DIGEST, index] <= {digests[name]}
            has_same_markers = all(
                values[f"before {key}", index] == values[f"after {key}", index] for key in _MARKERS
            )
            if has_same_rows and has_same_markers and not table.is_memory:
                constant_names.add(name)
            has_snapshot = has_same_rows and (table.is_merge_tree or table.is_memory)
            if has_snapshot or name in constant_names or name in self._changing_names:
                observed_names.add(name)
        return observed_names, constant_names

    def _build_branch(self, column_index: int | None, source: str, value: str = "[tuple(*)]") -> str:
        values = (value if index == column_index else "[]" for index in range(1 + len(self._changing_names)))
        columns = ", ".join(f"{value} AS _crossfeed_result_{index}" for index, value in enumerate(values))
        return f"SELECT {columns} FROM ({source})"

    def _build_diff_branch(self, name: str) -> str:
        diff, column_index = self._diffs[name], 1 + self._changing_names.index(name)
        if diff.catalog_table.is_merge_tree or diff.catalog_table.is_memory:
            return self._build_branch(column_index, diff.build_query())
        rows = f"(SELECT groupArray(tuple(*)) FROM ({diff.build_query()}))"
        return self._build_branch(column_index, "SELECT 1", rows)

    def _build_digest_branch(self, index: int, source: str) -> str:
        value = f"[('{_DIGEST}', toUInt64({index}), assumeNotNull(tuple(*).1))]"
        return self._build_branch(0, source, value)

    def _build_marker_branch(self, moment: str, kind: str) -> str:
        """`moment` is part of the subquery, because the server evaluates equal ones only once."""
        system_table, name_column, marker_columns, condition = _MARKERS[kind]
        databases, names = zip(*map(format_name, self._diffs), strict=True)
        keys, key_columns = [databases, names], ["database", name_column]
        if system_table == "tables":
            keys.append(tuple(format_str(diff.catalog_table.engine) for diff in self._diffs.values()))
            key_columns.append("engine")
        key_list = ", ".join(f"({', '.join(key)})" for key in zip(*keys, strict=True))
        markers = f"""
            SELECT groupArray(('{moment} {kind}', toUInt64(table_number - 1), marker)) FROM (
                SELECT indexOf([{key_list}], ({", ".join(key_columns)})) AS table_number,
                    sum(sipHash64({marker_columns})) AS marker
                FROM system.{system_table}
                WHERE database IN ({", ".join(set(databases))}) AND {name_column} IN ({", ".join(names)})
                    AND {condition}
                GROUP BY table_number HAVING table_number > 0
            )"""
        return self._build_branch(0, "SELECT 1", f"({markers})")


def list_unaligned_pairs(
    names: Collection[str], observed_names: set[str], constant_names: set[str]
) -> set[str]:
    """Return the `list_pair_keys` of the `names` that a result of `compare_states` has not aligned.

    A view without such a pair reads at most one table that is not constant, so all its states have coexisted.
    """
    aligned = list_pair_keys(observed_names) - list_pair_keys(observed_names - constant_names)
    return list_pair_keys(names) - aligned


def _select_batches(
    result: pa.ipc.RecordBatchFileReader, column_index: int, names: Sequence[str]
) -> Iterator[pa.Table]:
    """Yield the rows in one column of `result`. Their fields get `names`."""
    for batch in list_batches(result):
        yield pa.table(batch[column_index].combine_chunks().flatten().flatten(), names=list(names))
