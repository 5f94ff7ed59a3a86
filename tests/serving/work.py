"""Queries that only hold a slot and memory."""

import contextlib
import math

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import OverloadError
from crossfeed.serving.memory_budget import MemoryBudget
from crossfeed.serving.store.instance import QueryLimits
from crossfeed.serving.work_classes import QueryQueue, admit_work


def build_queue(state, limit_bytes=math.inf, query_bytes=2**30, timeout_seconds=600):
    """Each class has two slots."""
    limits = QueryLimits(2, 2, 2, query_bytes, query_bytes, 4, limit_bytes, len(state.readers))
    return QueryQueue(limits, timeout_seconds, state, MemoryBudget(state, limit_bytes))


@contextlib.contextmanager
def hold_work(queue, row_count, byte_count=0, can_split=False, cancellation=None, max_wait_seconds=math.inf):
    """Yield the result of `admit_work`."""
    with queue.hold_slot(cancellation or Cancellation(), max_wait_seconds=max_wait_seconds):
        yield admit_work(row_count, byte_count, can_split)


def starts_at_once(queue, row_count, byte_count=0):
    with contextlib.suppress(OverloadError), hold_work(queue, row_count, byte_count, max_wait_seconds=0):
        return True
    return False
