"""The outcome of a repair, as the status shows it."""

import msgspec


class RepairSummary(msgspec.Struct, frozen=True):
    """A comparison with a source shard, which has replaced the changes that its log lacks.

    Attributes:
        ended_at: A Unix time on the coordinator's clock.
        changed_row_count: The rows that it inserts, updates or deletes, over all of the shard's tables.
        partial_row_counts: The same by table name while other tables are still being compared, then empty.
    """

    cause: str
    ended_at: float
    changed_row_count: int
    partial_row_counts: dict[str, int] = {}
