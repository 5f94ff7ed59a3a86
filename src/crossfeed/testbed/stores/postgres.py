"""Orders in PostgreSQL.

A client cannot learn the LSN of its own commit record, so the writer returns the xid, and
`WalCommitReader` finds the record in the physical WAL. It does not use logical decoding, as capture does.
"""

import io
import itertools
from collections.abc import Sequence

import msgspec
import psycopg
import pyarrow as pa
import pyarrow.csv
from psycopg.pq.abc import PGresult

from crossfeed.model.errors import DataError
from crossfeed.testbed.stores.base import Row, Statement, StoreWriter

_CREATE_TABLE_SQL = """
CREATE TABLE orders (
    order_id bigint NOT NULL, customer_id bigint, status text NOT NULL, amount numeric(12,2) NOT NULL,
    currency text NOT NULL, weight_kg double precision, item_count integer, is_express boolean,
    created_at timestamptz, due_date date, reference text, note text
)
"""
_INPUT_ROWS_SQL = "json_populate_recordset(NULL::orders, $1::json) AS input"
_CHANGE_KEY_SQL = """
UPDATE orders SET order_id = input.new_id
FROM json_to_recordset($1::json) AS input (old_id bigint, new_id bigint) WHERE orders.order_id = input.old_id
"""
_COUNT_CHANGES_SQL = """
WITH changed AS ({} RETURNING 1) SELECT count(*), pg_current_xact_id()::xid FROM changed
"""
_READ_COMMITS_SQL = """
SELECT xid::text::bigint, (end_lsn - '0/0')::bigint AS end_lsn, start_lsn::text
FROM pg_get_wal_records_info(%s::pg_lsn, pg_current_wal_flush_lsn())
WHERE resource_manager = 'Transaction' AND record_type = 'COMMIT' ORDER BY end_lsn
"""


class OrdersWriter(StoreWriter):
    def __init__(self, url: str) -> None:
        super().__init__(url)
        # A cached plan must probe the primary key, whatever the table's size was when it was made.
        options = "-c enable_hashjoin=off -c enable_mergejoin=off -c enable_seqscan=off -c jit=off"
        self._connection = psycopg.connect(url, autocommit=True, options=options)
        self._statement_names: dict[str, bytes] = {}

    def create_table(self) -> None:
        self._connection.execute(_CREATE_TABLE_SQL)

    def create_partitions(self, bounds: Sequence[int]) -> None:
        """Split the empty table at the order ids `bounds`, into `orders_0`, `orders_1` and so on."""
        self._connection.execute("DROP TABLE orders")
        self._connection.execute(f"{_CREATE_TABLE_SQL} PARTITION BY RANGE (order_id)")
        for index, (start, end) in enumerate(itertools.pairwise(["MINVALUE", *bounds, "MAXVALUE"])):
            self._connection.execute(
                f"CREATE TABLE orders_{index} PARTITION OF orders FOR VALUES FROM ({start}) TO ({end})"
            )

    def load_rows(self, rows: pa.Table) -> None:
        buffer = io.BytesIO()
        pyarrow.csv.write_csv(rows, buffer)
        with self._connection.cursor().copy("COPY orders FROM STDIN (FORMAT csv, HEADER match)") as copy:
            copy.write(buffer.getbuffer())

    def finish_loading(self) -> None:
        self._connection.execute("ALTER TABLE orders ADD PRIMARY KEY (order_id)")
        self._connection.execute("VACUUM ANALYZE orders")
        self._connection.execute("CHECKPOINT")  # Otherwise its writes would delay the first commits.

    def convert_rows(self, rows: pa.Table) -> list[Row]:
        """Text is several times cheaper to create than a `Decimal` or a `datetime`."""
        columns = [
            column.cast(pa.string())
            if pa.types.is_decimal(column.type) or pa.types.is_temporal(column.type)
            else column
            for column in rows.columns
        ]
        return pa.table(columns, rows.column_names).to_pylist()

    def commit_transaction(self, statements: Sequence[Statement]) -> int:
        if len(statements) == 1:
            return self._execute_statement(statements[0])
        pgconn = self._connection.pgconn
        _check_result(pgconn.exec_(b"BEGIN"))
        xids = [self._execute_statement(statement) for statement in statements]
        _check_result(pgconn.exec_(b"COMMIT"))
        return xids[0]

    def close(self) -> None:
        self._connection.close()

    def _execute_statement(self, statement: Statement) -> int:
        """Return the transaction's xid. psycopg's cursors would take a quarter of the writer's CPU time."""
        (sql, rows), pgconn = _build_statement(statement), self._connection.pgconn
        if not (name := self._statement_names.get(sql)):
            name = self._statement_names[sql] = f"statement_{len(self._statement_names)}".encode()
            _check_result(pgconn.prepare(name, _COUNT_CHANGES_SQL.format(sql).encode()))
        result = _check_result(pgconn.exec_prepared(name, [msgspec.json.encode(rows)]))
        row_count, xid = (int(result.get_value(0, index) or 0) for index in range(2))
        if row_count != len(rows):
            raise DataError(f"A statement changed {row_count} orders instead of {len(rows)}: {sql}")
        return xid


def _check_result(result: PGresult) -> PGresult:
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        raise psycopg.errors.error_from_result(result)
    return result


def _build_statement(statement: Statement) -> tuple[str, Sequence[Row]]:
    """Return SQL with one JSON parameter, and the rows to pass in it."""
    deleted_rows, written_rows, columns = statement
    if deleted_rows and written_rows:
        pairs = zip(deleted_rows, written_rows, strict=True)
        return _CHANGE_KEY_SQL, [{"old_id": old["order_id"], "new_id": new["order_id"]} for old, new in pairs]
    condition = "WHERE orders.order_id = input.order_id"
    if deleted_rows:
        keys = [{"order_id": row["order_id"]} for row in deleted_rows]
        return f"DELETE FROM orders USING {_INPUT_ROWS_SQL} {condition}", keys
    if columns:
        assignments = ", ".join(f"{column} = input.{column}" for column in columns)
        values = [{column: row[column] for column in ("order_id", *columns)} for row in written_rows]
        return f"UPDATE orders SET {assignments} FROM {_INPUT_ROWS_SQL} {condition}", values
    return f"INSERT INTO orders SELECT * FROM {_INPUT_ROWS_SQL}", written_rows


class WalCommitReader:
    """Reads the commit records that a server writes from now on.

    A temporary physical slot retains the unread WAL. The reader connects to the database `postgres`, so
    that it adds nothing to the source's own database.
    """

    def __init__(self, url: str) -> None:
        self._connection = psycopg.connect(url, dbname="postgres", autocommit=True)
        self._slot_name = f"load_generator_{self._connection.info.backend_pid}"
        self._connection.execute("CREATE EXTENSION IF NOT EXISTS pg_walinspect")
        self._connection.execute(
            "SELECT pg_create_physical_replication_slot(%s, true, temporary => true)", [self._slot_name]
        )
        [(self._start_lsn,)] = self._connection.execute("SELECT pg_current_wal_insert_lsn()::text").fetchall()
        # pg_get_wal_records_info fails unless a flushed record follows its start LSN.
        self._connection.execute("SELECT pg_logical_emit_message(false, 'load_generator', '', flush => true)")
        self._last_end_lsn = 0

    def read_commits(self) -> list[tuple[int, int]]:
        """Return the xid and the end LSN of each commit record flushed since the last call."""
        records = self._connection.execute(_READ_COMMITS_SQL, [self._start_lsn]).fetchall()
        commits = [(xid, end_lsn) for xid, end_lsn, _ in records if end_lsn > self._last_end_lsn]
        if commits:
            _, self._last_end_lsn, self._start_lsn = records[-1]
            self._connection.execute(
                "SELECT pg_replication_slot_advance(%s, %s::pg_lsn)", [self._slot_name, self._start_lsn]
            )
        return commits

    def close(self) -> None:
        self._connection.close()
