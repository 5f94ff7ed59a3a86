"""Customer tiers in Valkey.

INFO inside MULTI does not count the transaction's own writes, and a separate INFO may count bytes that
follow them, such as a PING to the replicas. So the writer sends `INFO, MULTI ... EXEC, INFO` in one TCP
write, which the server executes without interleaving. It then checks that the two offsets differ by exactly
the transaction's length, so that the second is the offset of the transaction's last byte.
"""

from collections.abc import Sequence
from typing import Any

import pyarrow as pa
import valkey

from crossfeed.model.errors import DataError
from crossfeed.testbed.stores.base import Row, Statement, StoreWriter

_Command = tuple[str | int, ...]

_INFO_COMMAND = ("INFO", "replication")
_SELECT_COMMAND = ("SELECT", 0)


class TiersWriter(StoreWriter):
    def __init__(self, url: str) -> None:
        super().__init__(url)
        self._pool = valkey.ConnectionPool.from_url(url, decode_responses=True, socket_timeout=None)
        self._connection = self._pool.get_connection("PING")

    def load_rows(self, rows: pa.Table) -> None:
        self._execute_commands([_build_write(row, ()) for row in rows.to_pylist()])

    def commit_transaction(self, statements: Sequence[Statement]) -> int:
        writes: list[_Command] = []
        for statement in statements:
            writes += [("DEL", _format_key(row)) for row in statement.deleted_rows]
            writes += [_build_write(row, statement.columns) for row in statement.written_rows]
        commands = writes if len(writes) == 1 else [("MULTI",), *writes, ("EXEC",)]
        replies = self._execute_commands([_INFO_COMMAND, *commands, _INFO_COMMAND])
        before, after = _parse_info(replies[0]), _parse_info(replies[-1])
        end_offset = int(after["master_repl_offset"])
        # Without a backlog the offset stands still, and the write precedes every position of a replica.
        if after["repl_backlog_active"] == "1":
            stream_length = end_offset - int(before["master_repl_offset"])
            expected_length = len(self._pack_commands(commands))
            if stream_length - expected_length not in (0, len(self._pack_commands([_SELECT_COMMAND]))):
                raise DataError(
                    f"The replication offset rose by {stream_length} bytes during a transaction of "
                    f"{expected_length} bytes, so the transaction's position is unknown."
                )
        return end_offset

    def close(self) -> None:
        self._pool.disconnect()

    def _execute_commands(self, commands: Sequence[_Command]) -> list[Any]:
        self._connection.send_packed_command([self._pack_commands(commands)])
        return [self._connection.read_response() for _ in commands]

    def _pack_commands(self, commands: Sequence[_Command]) -> bytes:
        return b"".join(self._connection.pack_commands(commands))


def _parse_info(text: str) -> dict[str, str]:
    return dict(line.split(":", 1) for line in text.splitlines() if ":" in line)


def _format_key(row: Row) -> str:
    return f"tier:{row['customer_id']}"


def _build_write(row: Row, columns: tuple[str, ...]) -> _Command:
    fields = columns or ("tier", "credit_limit")
    return ("HSET", _format_key(row), *(item for field in fields for item in (field, row[field])))
