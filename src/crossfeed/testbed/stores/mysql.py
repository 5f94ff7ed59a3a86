"""Orders in MySQL.

A client cannot learn the position of its own commit, so the writer chooses each transaction's GTID, and
`BinlogCommitReader` finds it with `SHOW BINLOG EVENTS`. It does not read the replication stream, as capture
does.
"""

import itertools
import secrets
from collections.abc import Sequence
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.compute as pc
import pymysql
from pymysql.constants import CLIENT

from crossfeed.testbed.record import parse_position
from crossfeed.testbed.stores.base import Row, Statement, StoreWriter

_WRITERS_UUID = "00000000-0000-0000-0000-00000000f00d"
_CREATE_TABLE_SQL = """
CREATE TABLE orders (
    order_id bigint PRIMARY KEY, customer_id bigint, status varchar(16) NOT NULL, amount decimal(12,2) NOT
    NULL, currency char(3) NOT NULL, weight_kg double, item_count int, is_express boolean,
    created_at timestamp(6), due_date date, reference varchar(32), note text
) COLLATE utf8mb4_0900_bin
"""
_LOADED_ROW_COUNT = 10_000
_READ_EVENT_COUNT = 20_000


def _connect(url: str) -> pymysql.Connection:
    parts = urlsplit(url)
    return pymysql.connect(
        host=parts.hostname,
        port=parts.port or 0,
        user=parts.username,
        database=parts.path[1:],
        autocommit=True,
        ssl_disabled=True,
        client_flag=CLIENT.MULTI_STATEMENTS,
        init_command="SET time_zone = '+00:00'",
    )


class MySqlOrdersWriter(StoreWriter):
    def __init__(self, url: str) -> None:
        super().__init__(url)
        self._connection = _connect(url)
        self._numbers = itertools.count((secrets.randbits(30) + 1) << 32)

    def create_table(self) -> None:
        self._execute(_CREATE_TABLE_SQL)

    def load_rows(self, rows: pa.Table) -> None:
        self._execute("SET sql_log_bin = 0")  # No capture has started yet.
        for batch in rows.to_batches(_LOADED_ROW_COUNT):
            self._execute(_format_statement(Statement([], self.convert_rows(pa.table(batch)), ())))

    def finish_loading(self) -> None:
        self._execute("ANALYZE TABLE orders")

    def convert_rows(self, rows: pa.Table) -> list[Row]:
        """`values` is the row's SQL. No generated text has a quote or a backslash."""
        constants = []
        for column in rows.columns:
            text = column.cast(pa.timestamp("us") if pa.types.is_timestamp(column.type) else column.type)
            text, quote = text.cast(pa.string()), "" if pa.types.is_boolean(column.type) else "'"
            constants.append(pc.binary_join_element_wise(quote, text, quote, "").fill_null("NULL"))
        values = pc.binary_join_element_wise(*constants, ",")
        return pa.table({"order_id": rows["order_id"], "values": values}).to_pylist()

    def commit_transaction(self, statements: Sequence[Statement]) -> int:
        number = next(self._numbers)
        body = "; ".join(map(_format_statement, statements))
        self._execute(f"SET gtid_next = '{_WRITERS_UUID}:{number}'; BEGIN; {body}; COMMIT")
        return number

    def close(self) -> None:
        self._connection.close()

    def _execute(self, sql: str) -> None:
        with (
            self._connection.cursor() as cursor
        ):  # Its exit reads the later results, and raises their errors.
            cursor.execute(sql)


def _format_statement(statement: Statement) -> str:
    deleted_rows, written_rows, columns = statement
    condition = f"WHERE order_id IN ({', '.join(str(row['order_id']) for row in deleted_rows)})"
    if deleted_rows and written_rows:
        pairs = zip(deleted_rows, written_rows, strict=True)
        cases = " ".join(f"WHEN {old['order_id']} THEN {new['order_id']}" for old, new in pairs)
        return f"UPDATE orders SET order_id = CASE order_id {cases} END {condition}"
    if deleted_rows:
        return f"DELETE FROM orders {condition}"
    insert = f"INSERT INTO orders VALUES ({'), ('.join(row['values'] for row in written_rows)})"
    assignments = ", ".join(f"{column} = input.{column}" for column in columns)
    return f"{insert} AS input ON DUPLICATE KEY UPDATE {assignments}" if columns else insert


class BinlogCommitReader:
    """Reads the commits that a server logs from now on."""

    def __init__(self, url: str) -> None:
        self._connection = _connect(url)
        self._file_name, self._offset = self._query("SHOW BINARY LOG STATUS")[0][:2]
        self._number = 0

    def read_commits(self) -> list[tuple[int, int]]:
        """Return the GTID's number and the end position of each transaction since the last call."""
        commits = []
        while events := self._read_events():
            for _, _, kind, _, self._offset, text in events:
                if kind == "Gtid":
                    self._number = int(text.rstrip("'").rpartition(":")[2])
                elif kind == "Xid" or text == "COMMIT":
                    commits.append((self._number, parse_position("erp", f"{self._file_name}:{self._offset}")))
                elif kind == "Rotate":
                    self._file_name, self._offset = text.partition(";")[0], 4
            if len(events) < _READ_EVENT_COUNT and events[-1][2] != "Rotate":
                break
        return commits

    def close(self) -> None:
        self._connection.close()

    def _read_events(self) -> Sequence[tuple]:
        try:
            return self._query(
                f"SHOW BINLOG EVENTS IN '{self._file_name}' FROM {self._offset} LIMIT {_READ_EVENT_COUNT}"
            )
        except pymysql.OperationalError as error:
            if "truncated in the middle of event" not in str(error):
                raise
            return []  # The server is writing that event. The last call follows the last write.

    def _query(self, sql: str) -> Sequence[tuple]:
        with self._connection.cursor() as cursor:
            cursor.execute(sql)
            return cursor.fetchall()
