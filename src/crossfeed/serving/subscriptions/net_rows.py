"""Adds up the weights of equal rows, in bounded memory.

Rows are compared by their wire values. So two values that SQL takes for equal, such as 1.0 and 1.00, stay
apart, and a row that a merge of segments has only moved cancels out.
"""

from collections.abc import Generator, Iterable
from contextlib import ExitStack
from itertools import chain

import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import translate_query_errors
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.store.instance import create_spill_directory
from crossfeed.serving.wire.chunks import CHUNK_BYTES, VECTOR_ROW_COUNT, read_chunk
from crossfeed.storage.temporary_files import open_temporary_file

WEIGHT = "weight"
MAX_MEMORY_BYTES = 8 * CHUNK_BYTES

Tables = Generator[pa.Table, None, None]


def sum_weights(parts: Iterable[pa.Table], database: QueryDatabase, cancellation: Cancellation) -> Tables:
    """Read all of `parts`, and then yield the rows whose `WEIGHT` is not 0, with the negative ones first."""
    tables, byte_count, remaining = [], 0, iter(parts)
    for table in remaining:
        tables.append(table)
        if (byte_count := byte_count + table.nbytes) > MAX_MEMORY_BYTES:
            yield from _sum_spilled_weights(chain(tables, remaining), table.schema, database, cancellation)
            return
    if tables:
        table, names = pa.concat_tables(tables), tables[0].column_names[:-1]
        sums = table.group_by(names, use_threads=False).aggregate([(WEIGHT, "sum")])
        sums = sums.select([*names, f"{WEIGHT}_sum"]).rename_columns(table.column_names)
        yield sums.filter(pc.not_equal(sums[WEIGHT], 0)).sort_by(WEIGHT)


def _sum_spilled_weights(
    parts: Iterable[pa.Table], schema: pa.Schema, database: QueryDatabase, cancellation: Cancellation
) -> Tables:
    create_spill_directory(database.cache_directory)
    with ExitStack() as stack:
        file = stack.enter_context(open_temporary_file(database.cache_directory))
        with translate_query_errors(), pa.ipc.new_stream(file, schema) as writer:
            for table in parts:
                writer.write_table(table)
        file.seek(0)
        cursor = stack.enter_context(database.open_query_cursor())
        with cancellation.allow_interrupt(cursor.interrupt), translate_query_errors():
            cursor.register("changes", pa.ipc.open_stream(file))
            reader = cursor.sql(
                f"SELECT * EXCLUDE ({WEIGHT}), sum({WEIGHT})::BIGINT AS total FROM temp.changes "
                "GROUP BY ALL HAVING total <> 0 ORDER BY total > 0"
            ).to_arrow_reader(VECTOR_ROW_COUNT)
        is_last = False
        while not is_last:
            with cancellation.allow_interrupt(cursor.interrupt), translate_query_errors():
                batches, is_last = read_chunk(reader)
            yield pa.Table.from_batches(batches, reader.schema).rename_columns(schema.names).cast(schema)
