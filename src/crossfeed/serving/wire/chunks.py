"""Reads a DuckDB result in chunks of bounded size, and encodes them in the client's format."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import pyarrow as pa

from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.wire.pg_types import ResultColumn

VECTOR_ROW_COUNT = 2048
CHUNK_BYTES = 2 * 2**20
_MAX_CHUNK_BYTES = 2**30


@dataclass(frozen=True)
class RowFormat:
    """How to send a result.

    Attributes:
        binary_flags: The wire protocol's format codes: none, one for all columns, or one per column.
        encode_rows: Builds a message per row from the columns' wire values.
        expected_columns: The description that the client already has, if any.
    """

    binary_flags: Sequence[bool]
    encode_rows: Callable[[list[pa.Array]], pa.Array]
    expected_columns: list[ResultColumn] | None = None


def expand_format_flags(flags: Sequence[bool], count: int) -> list[bool]:
    """Return whether each of `count` values is binary."""
    if len(flags) > 1 and len(flags) != count:
        raise SqlError(SqlState.PROTOCOL_VIOLATION, f"got {len(flags)} format codes for {count} values")
    return list(flags) if len(flags) > 1 else [any(flags)] * count


def read_chunk(reader: pa.RecordBatchReader) -> tuple[list[pa.RecordBatch], bool]:
    """Return the next batches, of about `CHUNK_BYTES` in all, and whether they are the last."""
    batches, byte_count = [], 0
    for batch in reader:
        batches.append(batch)
        byte_count += batch.get_total_buffer_size()
        if byte_count > _MAX_CHUNK_BYTES:
            raise SqlError(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                f"{VECTOR_ROW_COUNT} result rows take more than {_MAX_CHUNK_BYTES} bytes",
            )
        if byte_count >= CHUNK_BYTES:
            return batches, False
    return batches, True


class ChunkEncoder:
    """Encodes a result as wire messages, a chunk at a time."""

    def __init__(
        self,
        batches: pa.RecordBatchReader,
        column_encoders: Sequence[Callable[[pa.Array], pa.Array]],
        row_format: RowFormat,
    ) -> None:
        self.batches = batches
        self.is_finished = False
        self._column_encoders = column_encoders
        self._encode_rows = row_format.encode_rows

    def encode_chunk(self) -> pa.Array:
        pending, self.is_finished = read_chunk(self.batches)
        if not pending:
            return pa.array([], pa.large_binary())
        columns = zip(self._column_encoders, pa.concat_batches(pending).columns, strict=True)
        return self._encode_rows([encode_values(values) for encode_values, values in columns])
