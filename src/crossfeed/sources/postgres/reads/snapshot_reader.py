"""Queries on one table in an exported snapshot.

A snapshot does not protect against DDL. After TRUNCATE or a rewrite the table appears empty in it, and names
of tables, columns and enum values always have their present meaning. So the reader locks the table, and then
compares the catalog rows that the snapshot shows with what the server's caches have now.

The server also plans with the present catalog, whose constraints the snapshot's rows need not satisfy. The
reader disables the inferences that have a setting, and rejects the snapshot if any other constraint differs.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
import psycopg
import pyarrow as pa
from psycopg import sql

from crossfeed.columnar.arrays import Mask
from crossfeed.model.errors import TableAlteredError, TransientError
from crossfeed.model.predicates import Comparison
from crossfeed.model.schema import TableSchema
from crossfeed.model.types import quote_identifier
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.names import parse_table_name, quote_table_name
from crossfeed.sources.postgres.reads.backfill import KeyRange, format_range
from crossfeed.sources.postgres.schema.catalog import Catalog
from crossfeed.sources.postgres.schema.table_identity import (
    format_oid_condition,
    format_other_relations_query,
    has_expected_columns,
)
from crossfeed.sources.postgres.values.decoding import RowDecoder
from crossfeed.sources.postgres.values.key_arrays import KeyArrays, is_key_type
from crossfeed.sources.postgres.values.predicates import format_predicate
from crossfeed.sources.postgres.values.results import read_column
from crossfeed.sources.postgres.values.types import CatalogType, find_enum_type

_TIMEOUT_SECONDS = 120
_RELATIONS_QUERY = """
WITH RECURSIVE tree(oid) AS (
    SELECT {oid}::oid UNION ALL
    SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid AND NOT inhdetachpending)
SELECT oid::int8, {condition} AND relfilenode = coalesce(pg_relation_filenode(oid), 0)
    AND (oid = {oid} OR oid IN (SELECT relid FROM pg_partition_tree({oid}::oid)))
FROM pg_class WHERE oid = ANY(ARRAY(SELECT oid FROM tree))
"""
# The server prunes by the present bounds, which the snapshot's rows need not satisfy.
_PRUNING_QUERY = """
SELECT set_config('enable_partition_pruning', 'off', true) FROM pg_partition_tree({oid}::oid)
WHERE level > 0
    AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relid AND inhparent = parentrelid AND xmax = 0)
"""
# A unique index ends a join at a key's first match, and NOT NULL reduces IS NULL to false. CHECK constraints
# count only with `constraint_exclusion`, and foreign keys only for estimates.
_CONSTRAINTS_QUERY = """
WITH columns AS (
    SELECT attrelid, attnum, attnotnull FROM pg_attribute
    WHERE attrelid IN ({oids}) AND attname = ANY({names}::name[]))
SELECT sha256(textsend(string_agg(DISTINCT definition, ' ' ORDER BY definition))) FROM (
    SELECT (attrelid, attnum)::text FROM columns WHERE attnotnull
    UNION ALL
    SELECT (indrelid, indkey, indnkeyatts, indclass, indcollation, indimmediate, indexprs, indpred)::text
    FROM pg_index WHERE indrelid IN ({oids}) AND indisunique AND indisvalid
    UNION ALL
    SELECT (conrelid, contype, conkey)::text
    FROM columns JOIN pg_constraint ON conrelid = attrelid AND attnum = ANY(conkey)
    WHERE convalidated AND contype NOT IN ('c', 'f')
) AS constraints(definition)
"""
# A constraint can be dropped as soon as the reader commits. Its index was locked by the planner, and its
# column's row has then been updated twice since the snapshot.
_NEW_INDEXES_QUERY = """
SELECT relation FROM pg_locks WHERE CASE
    WHEN pid = pg_backend_pid() AND (SELECT oid FROM pg_class WHERE oid = relation) IS NULL
    THEN starts_with(pg_get_indexdef(relation), 'CREATE UNIQUE') END
"""
_INDEXES_QUERY = """
WITH RECURSIVE tree(oid) AS (
    SELECT {oid}::oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid)
SELECT indexrelid FROM pg_index WHERE indrelid = ANY(ARRAY(SELECT oid FROM tree))
"""
_COLUMN_VERSIONS_QUERY = """
SELECT (attrelid, attnum, xid)::text FROM pg_attribute, unnest(ARRAY[{xids}]) AS xid
WHERE attrelid IN ({oids}) AND attname = ANY({names}::name[]) AND NOT attnotnull
"""
# Spares most lookups a second read of pg_locks.
_SCHEMA_UPDATED_CONDITION = """NOT EXISTS (
SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE c.oid = {oid} AND nspname = {name} AND n.xmax = 0)
"""
_ENUM_CONDITION = """(
SELECT labels IS NOT DISTINCT FROM (
    SELECT array_agg(label) FROM unnest(enum_range(NULL::{name})::text[]) AS label WHERE label = ANY(labels))
FROM (SELECT array_agg(enumlabel::text ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = {oid})
    AS earlier(labels))
"""


class SnapshotEndedError(TransientError):
    """The transaction that exported the snapshot has ended."""


class SnapshotReader:
    """Begins a transaction on `connection`, which `end_transaction` ends. `catalog` describes `table`."""

    def __init__(
        self, connection: Connection, snapshot_name: str, catalog: Catalog, table: TableSchema
    ) -> None:
        self._connection = connection
        self._catalog = catalog
        self._table = table
        self._decoder = RowDecoder(connection.context.label, table, catalog.resolve_column_types(table.name))
        # A child or partition that joined after the snapshot may have had rows in it.
        is_partitioned = catalog.tables[table.name].root.kind == "p"
        self._quoted_table = ("" if is_partitioned else "ONLY ") + quote_table_name(table.name)
        columns = ", ".join(quote_identifier(column.name) for column in table.value_columns)
        self._selection = f"SELECT {columns} FROM {self._quoted_table}"
        oids = self._import_snapshot(snapshot_name)
        self._oid_list = ", ".join(map(str, oids))
        self._scope = format_oid_condition(oids) if is_partitioned else "true"
        predicate = format_predicate(connection, table, self._decoder.column_types)
        # The log has no changes to the rows that the publication omits, so those cannot be made exact.
        self._predicate = f"{predicate} AND {catalog.get_filter(table.name).condition}"

    def fetch_rows(self, keys: pa.Table, is_filtered: bool = False) -> pa.Table:
        """Return at least the rows that have one of `keys` and, if `is_filtered`, pass the predicate."""
        types = self._decoder.column_types
        keys = keys.select([name for name in keys.column_names if name in types and is_key_type(types[name])])
        arrays = KeyArrays(self._catalog, self._table.name, keys.drop_null() if keys.num_columns else keys)
        condition, parameters = (
            arrays.format_match(self._connection) if arrays.keys.num_rows else ("false", [])
        )
        if errors := tuple(
            Comparison(name, "IS ERROR") for name in keys.column_names if keys[name].null_count
        ):
            table = msgspec.structs.replace(self._table, predicate=(errors,))
            condition = f"({condition} OR {format_predicate(self._connection, table, types)})"
        elif not arrays.keys.num_rows:
            return self._table.arrow_schema.empty_table()
        return self._select_rows(
            f"{condition} AND {self._predicate}" if is_filtered else condition, parameters
        )

    def fetch_range(self, key_range: KeyRange) -> pa.Table:
        in_range = format_range(self._connection, self._catalog, self._table, key_range)
        return self._select_rows(f"{in_range} AND {self._predicate}")

    def limit_range(self, key_range: KeyRange, row_count: int) -> KeyRange:
        """Return the first `row_count` keys of `key_range`, which has no upper bound."""
        names = list(map(quote_identifier, self._table.primary_key))
        key, texts = ", ".join(names), ", ".join(f"concat({name})" for name in names)
        bounds = self._connection.query(
            f"SELECT ARRAY[{texts}] FROM (SELECT {key} FROM {self._quoted_table} "
            f"WHERE {format_range(self._connection, self._catalog, self._table, key_range)} "
            f"ORDER BY {key} OFFSET {row_count} LIMIT 1) AS bound",
            timeout=_TIMEOUT_SECONDS,
        )
        return msgspec.structs.replace(key_range, upper=bounds[0][0] if bounds else None)

    def end_transaction(self) -> None:
        """Raise `TableAlteredError` if a plan may have used another table, or a newer constraint.

        This cannot be checked earlier: the reader's lock blocks neither ALTER SCHEMA nor CREATE UNIQUE INDEX.
        """
        names = [
            name
            for name in self._catalog.tables[self._table.name].columns
            if name in self._table.value_names or quote_identifier(name) in self._predicate
        ]
        scope = {"oids": self._oid_list, "names": sql.Literal(names).as_string(self._connection)}
        query, root_oid = _CONSTRAINTS_QUERY.format(**scope), self._catalog.tables[self._table.name].root.oid
        others_query = format_other_relations_query(
            self._connection, self._catalog, self._table, allows_new_partitions=True
        )
        is_schema_updated = _SCHEMA_UPDATED_CONDITION.format(
            oid=root_oid,
            name=sql.Literal(parse_table_name(self._table.name)[0]).as_string(self._connection),
        )
        results = self._connection.fetch_results(
            f"{others_query} AND {is_schema_updated}; {query}; {_NEW_INDEXES_QUERY}; "
            f"{_COLUMN_VERSIONS_QUERY.format(xids='xmin, xmax', **scope)}; COMMIT AND CHAIN; "
            f"{query}; {_INDEXES_QUERY.format(oid=root_oid)}; "
            f"{_COLUMN_VERSIONS_QUERY.format(xids='xmin', **scope)}; COMMIT"
        )
        others, earlier, new_indexes, next_versions, _, present, indexes, versions, _ = (
            {result.get_value(row, 0) for row in range(result.ntuples)} for result in results
        )
        if others or earlier != present or new_indexes - indexes or versions - next_versions:
            raise self._build_altered_error()

    def _build_altered_error(self) -> TableAlteredError:
        return TableAlteredError(
            f"{self._connection.context.label}: table {self._table.name!r} was truncated, rewritten or "
            "altered after the position of a lookup, which can be repeated once the log has passed "
            "that change"
        )

    def _select_rows(self, condition: str, parameters: Sequence[bytes] = ()) -> pa.Table:
        columns_sql = self._decoder.format_select_list()
        statement = f"SELECT {columns_sql} FROM {self._quoted_table} WHERE {self._scope} AND {condition}"
        result = self._connection.fetch_binary_result(statement, parameters, None, _TIMEOUT_SECONDS)
        columns = enumerate(self._table.value_columns)
        return self._decoder.decode({column.name: read_column(result, index) for index, column in columns})

    def _import_snapshot(self, snapshot_name: str) -> list[int]:
        """Return the OIDs of the table and of its partitions in the snapshot."""
        label, table = self._connection.context.label, self._catalog.tables[self._table.name]
        columns = [table.columns[column.name] for column in self._table.value_columns]
        enum_types = filter(
            None, (find_enum_type(column.type_oid, self._catalog.types) for column in columns)
        )
        condition = " AND ".join(["true", *map(_format_enum_condition, enum_types)])
        try:
            *_, described, _, relations = self._connection.fetch_results(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "
                f"SET TRANSACTION SNAPSHOT '{snapshot_name}'; "
                f"SET LOCAL statement_timeout = '{_TIMEOUT_SECONDS}s'; "
                f"SET LOCAL idle_in_transaction_session_timeout = '{_TIMEOUT_SECONDS}s'; "
                "SET LOCAL constraint_exclusion = off; "  # A CHECK can be newer than the snapshot.
                f"{self._selection} LIMIT 0; {_PRUNING_QUERY.format(oid=table.root.oid)}; "
                f"{_RELATIONS_QUERY.format(oid=table.root.oid, condition=condition)}"
            )
        except psycopg.Error as error:
            if error.diag.source_file == "snapmgr.c":
                raise SnapshotEndedError(f"{label}: {error.diag.message_primary}") from None
            if error.sqlstate in ("42P01", "42703", "42704", "3F000"):  # An undefined object.
                raise self._build_altered_error() from None
            raise
        rows = range(relations.ntuples)
        is_intact = rows and all(relations.get_value(row, 1) == b"t" for row in rows)
        if not is_intact or not has_expected_columns(described, self._catalog, self._table):
            raise self._build_altered_error()
        return [int(relations.get_value(row, 0) or 0) for row in rows]


def _format_enum_condition(enum_type: CatalogType) -> str:
    return _ENUM_CONDITION.format(name=enum_type.qualified_name, oid=enum_type.oid)


def find_keys_in_range(
    connection: Connection, catalog: Catalog, table: TableSchema, rows: pa.Table, key_range: KeyRange
) -> Mask:
    """Return which of `rows` may be in `key_range`. Only the server knows the order of the keys."""
    types = catalog.resolve_column_types(table.name)
    can_send_keys = all(is_key_type(types[n]) and not rows[n].null_count for n in table.primary_key)
    if not (rows.num_rows and can_send_keys and (key_range.lower or key_range.upper)):
        return np.ones(rows.num_rows, np.bool_)
    arrays = KeyArrays(catalog, table.name, rows.select(table.primary_key))
    query, parameters = arrays.format_rows(quote_table_name(table.name))
    [[ranks]] = connection.query_binary(
        f"SELECT string_agg(int4send(__crossfeed_rank::int4), '') FROM ({query}) "
        f"AS keys(__crossfeed_rank, {', '.join(map(quote_identifier, table.primary_key))}) "
        f"WHERE {format_range(connection, catalog, table, key_range)}",
        parameters,
        None,
        _TIMEOUT_SECONDS,
    )
    is_in_range = np.zeros(rows.num_rows, np.bool_)
    is_in_range[np.frombuffer(ranks or b"", ">i4") - 1] = True
    return is_in_range
