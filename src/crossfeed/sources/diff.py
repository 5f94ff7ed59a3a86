"""The differences between stored rows and a live table, for repair and verification.

After a diff has been applied, each key has the state that the source had when its bucket was summed, if the
sums were equal, or else when the bucket was fetched. Both reads follow `start` and precede the high offset.
That is all that the backfill protocol in `base` asks of a chunk.
"""

from collections.abc import Iterator
from contextlib import closing

import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes, Operation, build_deletes, concatenate_changes
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.positions import Checkpoint, LogOffset
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.checksums import ReadRows, TableChecksums, select_differing_rows
from crossfeed.sources.comparison import RowComparison
from crossfeed.sources.multisets import expand_rows, get_weights
from crossfeed.sources.reads import TableReader
from crossfeed.sources.session import SourceSession
from crossfeed.sources.warehouse import coalesce_tables


def diff_table(
    source: Source, session: SourceSession, table: TableSchema, start: Checkpoint, read_stored_rows: ReadRows
) -> Iterator[tuple[Changes, LogOffset]]:
    """Yield upserts and deletes that turn one shard's stored rows into a backfill of `table` from `start`.

    No key occurs twice. Each part has a high offset, as a `Chunk` does. It applies to the rows that are kept
    as well, so there is always a part, which may be empty.

    The caller's duties are those of a backfill: `table` is in `SessionRequest.backfilling_tables`, another
    thread goes on reading the log, and `SourceSession.try_end_backfill` decides when the table is exact.
    """
    thread_count = source.context.config.backfill_parallelism
    reader: TableReader | None = session.create_checksums(table, start)
    if reader is None:
        descriptors = session.plan_backfill(table, start)
        reader = map_in_threads(
            lambda chunk: session.read_chunk(table, chunk).rows, descriptors, thread_count
        )
    with closing(RowComparison(table)) as comparison:
        collect_rows(reader, read_stored_rows, comparison, thread_count)
        high_offset = session.fetch_head()
        is_empty = True
        for part in comparison.read_differences():
            is_empty = False
            upserts = Changes.from_rows(pa.concat_tables([part.missing, part.changed]))
            yield concatenate_changes([build_deletes(part.extra, table), upserts]), high_offset
        if is_empty:
            yield Changes(table.arrow_schema.empty_table(), np.empty(0, np.uint8)), high_offset


def diff_keyless_table(
    session: SourceSession, table: TableSchema, start: Checkpoint, read_stored_rows: ReadRows | None
) -> Iterator[tuple[Changes, LogOffset]]:
    """Like `diff_table`, but the result is `table` at exactly `start`. None means that no rows are stored."""
    snapshot = session.create_snapshot(table, start)
    with closing(RowComparison(table)) as comparison:
        if read_stored_rows:
            collect_rows(snapshot.create_checksums(), read_stored_rows, comparison, thread_count=1)
        else:
            for rows in coalesce_tables(snapshot.read_rows()):
                yield Changes.from_rows(rows), start.position.log_offset
        for changes in snapshot.read_included_changes():
            comparison.add_stored_rows(changes.rows.filter(changes.operations == Operation.UPSERT))
            comparison.add_source_rows(changes.rows.filter(changes.operations == Operation.DELETE))
        for part in comparison.read_differences():
            surpluses = get_weights(part.changed) - get_weights(part.changed_stored)
            weights = np.concatenate([-get_weights(part.extra), get_weights(part.missing), surpluses])
            for changes in expand_rows(pa.concat_tables([part.extra, part.missing, part.changed]), weights):
                yield changes, start.position.log_offset
    yield Changes.from_rows(table.arrow_schema.empty_table()), session.fetch_head()


def collect_rows(
    reader: TableReader, read_stored_rows: ReadRows, comparison: RowComparison, thread_count: int
) -> None:
    """Add the source rows and the stored rows to `comparison`, except those that checksums show are equal."""
    if isinstance(reader, TableChecksums):
        select_differing_rows(
            reader, read_stored_rows, comparison.add_stored_rows, comparison.add_source_rows, thread_count
        )
        return
    for rows in reader:
        comparison.add_source_rows(rows)
    for rows in read_stored_rows():
        comparison.add_stored_rows(rows)
