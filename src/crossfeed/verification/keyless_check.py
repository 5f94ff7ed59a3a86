"""The rows of a keyless table at exactly the position of its mirror.

A write only adds or removes one copy of a row. So it corrects no count, and can make a wrong one look right.
The table is read in one snapshot, which the source's own log carries to a checkpoint of capture.
Subtracting capture's changes up to that checkpoint then gives the table at the mirror's position.

That checkpoint may precede the snapshot, so a stopped capture can verify a right mirror. A difference needs a
later one, because only capture detects a change that the log omits, such as a detached partition.
"""

from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Checkpoint
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.checksums import ReadRows
from crossfeed.sources.comparison import RowComparison
from crossfeed.sources.diff import collect_rows
from crossfeed.storage.records import Cursor
from crossfeed.verification.log_copy import IncompleteLogError, LogCopy


def collect_keyless_rows(
    source: Source,
    table: TableSchema,
    read_mirror_rows: ReadRows,
    comparison: RowComparison,
    cursor: Cursor,
    log: LogCopy,
    stall_timeout: float,
    is_first_read: bool,
) -> bool:
    """Like `collect_rows`. Return False if the log truncates the table, which removes every wrong row."""

    def includes_head(checkpoint: Checkpoint) -> bool:
        return has_reached(checkpoint.position)

    def is_current(checkpoint: Checkpoint) -> bool:
        return checkpoint.position.log_offset >= position.log_offset

    with source.open_snapshot_replay(table) as replay:
        collect_rows(replay.create_checksums(), read_mirror_rows, comparison, thread_count=1)
        has_reached = source.create_head_check(table, position := log.fetch_position())
        checkpoint, end_sequence = log.wait_until(
            cursor, is_current if is_first_read else includes_head, stall_timeout
        )
        for changes in log.read_changes(cursor, table.name, end_sequence):
            if changes.truncate:
                return False
            comparison.add_source_changes(changes.conform_to(table), sign=-1)
        try:
            for changes in replay.read_corrections(checkpoint.position):
                comparison.add_source_changes(changes, sign=1)
            return True
        except TransientError as error:
            cause = error
    # The read needs no correction if nothing has written the table since the mirror's position.
    _, end_sequence = log.wait_until(cursor, includes_head, stall_timeout)
    change_count = 0
    for changes in log.read_changes(cursor, table.name, end_sequence):
        if changes.truncate:
            return False
        change_count += len(changes)
    if change_count:
        raise IncompleteLogError(
            f"cannot replay the changes to {table.label} during its read: {cause.message}", cause.hint
        )
    return True
