"""What a connector reads from its log."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass, field

from crossfeed.model.changes import Changes
from crossfeed.model.positions import Checkpoint


def list_pair_keys(table_names: Iterable[str]) -> set[str]:
    """Return the key in `LogBatch.table_errors` of each pair of different `table_names`."""
    return set(map("\0".join, itertools.combinations(sorted(set(table_names)), 2)))


@dataclass(frozen=True)
class StateUpdate:
    """Connector state that is too large for a resume token, such as Valkey's copy of its keys.

    A snapshot replaces all earlier updates. Write one when the increments outgrow the last snapshot.
    """

    data: bytes
    is_snapshot: bool


@dataclass(frozen=True)
class LogBatch:
    """The next part of a shard's log.

    Attributes:
        changes: By `TableSchema.name`. Tables without changes are omitted.
        checkpoint: The position that this batch and all earlier ones reach *exactly*: they contain every
            transaction up to it and nothing later. It never decreases, and it may repeat. None if the
            batch ends inside a transaction. Such batches are discarded if the session ends before the
            next checkpoint, so a connector ends a batch at its last transaction boundary when it has one.
        state_update: Stored atomically with `checkpoint`, which must then be set.
        table_gaps: By table name, why the log omits some of its changes before the next checkpoint, whose
            offset must rise. The log goes on, and only these tables are repaired.
        table_errors: By table name, why it has no valid contents at `checkpoint`. Only its views wait. Its
            changes are complete again at the first checkpoint without an error, so it needs no repair.
            A key from `list_pair_keys` holds only the views that read both of its tables.
        resync_cause: If the changes since the last checkpoint come from a scan instead of the log, why.
    """

    changes: dict[str, Changes]
    checkpoint: Checkpoint | None
    state_update: StateUpdate | None = None
    table_gaps: dict[str, str] = field(default_factory=dict)
    table_errors: dict[str, str] = field(default_factory=dict)
    resync_cause: str = ""
