"""The result of a query as Arrow columns, without a Python object for each row."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from pymysql.constants import COMMAND

from crossfeed.model.schema import TableSchema
from crossfeed.sources.mysql.catalog import TableLayout
from crossfeed.sources.mysql.connection import SCAN_TIMEOUT_SECONDS, Connection, quote_name
from crossfeed.sources.mysql.packets import PacketBuffer
from crossfeed.sources.mysql.values.decoding import Fields, convert_rows, format_selection, read_result_field
from crossfeed.sources.mysql.values.kernels import Bytes, split_result_rows

_MAX_FIELD_COUNT = 1 << 19
_MIN_DECODED_SIZE = 1 << 20


def read_rows(
    connection: Connection, table: TableSchema, layout: TableLayout, condition: str
) -> Iterator[pa.Table]:
    """Yield the rows that pass the SQL `condition`, all from one snapshot."""
    types = {name: layout.get_type(name) for name in table.value_names}
    selection = ", ".join(format_selection(*item) for item in types.items())
    query = f"SELECT {selection} FROM {quote_name(table.name)} WHERE {condition}"
    for columns in read_fields(connection, query, len(types)):
        stored = {n: read_result_field(fields, types[n]) for n, fields in zip(types, columns, strict=True)}
        yield convert_rows(connection.context.label, table, types, stored)


def read_fields(connection: Connection, query: str, column_count: int) -> Iterator[list[Fields]]:
    """Yield the columns of consecutive parts of the result."""

    def split_rows(data: Bytes, start: int, end: int, is_payload: bool) -> tuple[list[Fields], int, bool]:
        row_capacity = 1 if is_payload else _MAX_FIELD_COUNT // column_count
        starts, lengths = np.empty((2, column_count, row_capacity), np.int64)
        count, index, is_special = split_result_rows(data, start, end, is_payload, starts, lengths)
        columns = [
            Fields(data, starts[i, :count], lengths[i, :count]) for i in range(column_count * (count > 0))
        ]
        return columns, index, is_special

    connection.send_command(COMMAND.COM_QUERY, query.encode())
    buffer = PacketBuffer(connection, SCAN_TIMEOUT_SECONDS)
    for _ in range(column_count + 2):  # The column count, each column's definition, and their end.
        buffer.read_payload()
    while True:
        columns, buffer.start, is_special = split_rows(buffer.data, buffer.start, buffer.end, False)
        if columns:
            yield columns
        if is_special:
            payload = buffer.read_payload()
            if len(payload) < 9:
                return
            yield split_rows(np.frombuffer(bytearray(payload), np.uint8), 0, len(payload), True)[0]
        elif not columns:
            buffer.receive(1.0)
            while buffer.end - buffer.start < _MIN_DECODED_SIZE and buffer.receive(0.002):
                pass
