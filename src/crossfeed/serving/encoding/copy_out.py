"""The start of COPY TO STDOUT."""

from collections.abc import Sequence

import pyarrow as pa

from crossfeed.serving.encoding.values import encode_copy_rows, get_contiguous_bytes
from crossfeed.serving.wire.pg_types import ResultColumn
from crossfeed.serving.wire.protocol import ClientSocket, CopyFormat


def start_copy(client: ClientSocket, columns: Sequence[ResultColumn], copy_format: CopyFormat) -> None:
    """Write CopyOutResponse, and the columns' names if the format has a header."""
    is_binary = copy_format.name == "binary"
    formats = is_binary.to_bytes(2) * len(columns)
    client.write_message(b"H", is_binary.to_bytes(1) + len(columns).to_bytes(2) + formats)
    if copy_format.has_header:
        names = [pa.array([column.name], pa.large_binary()) for column in columns]
        client.write_bytes(get_contiguous_bytes(encode_copy_rows(names, copy_format)))
