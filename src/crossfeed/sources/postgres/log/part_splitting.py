"""Splits what a reader has received at once, since a version cannot end inside one of capture's batches."""

from collections.abc import Iterator

import numpy as np

from crossfeed.sources.postgres.log.pgoutput import BEGIN, LogPart, get_commit_lsn
from crossfeed.sources.postgres.log.replication import MAX_BATCH_BYTES

_MIN_MESSAGE_COUNT, _MESSAGES_PER_SECOND = 80_000, 400_000


def split_part(part: LogPart, duration: float) -> Iterator[LogPart]:
    """Yield batches for capture, which asks for a longer `duration` if it needs long to store each.

    Every transaction before a Begin message ends at or before that message's commit LSN.
    """
    messages, max_count = part.messages, max(_MIN_MESSAGE_COUNT, round(_MESSAGES_PER_SECOND * duration))
    while len(messages):
        count = int(np.searchsorted(messages.starts, messages.starts[0] + MAX_BATCH_BYTES))
        if (count := min(count, max_count)) == len(messages):
            break
        begins = 1 + np.flatnonzero(messages.kinds[1 : count + 1] == BEGIN)
        count = int(begins[-1]) if len(begins) else count
        yield LogPart(messages[:count], get_commit_lsn(messages.read_message(count)) if len(begins) else None)
        messages = messages[count:]
    yield LogPart(messages, part.lsn)
