"""Bounded parallelism for blocking I/O."""

import itertools
import os
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import copy_context
from typing import TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


def count_cores() -> int:
    """Return the number of cores on which this process may run."""
    return len(os.sched_getaffinity(0))


def map_concurrently(function: Callable[[ItemT], ResultT], items: Collection[ItemT]) -> list[ResultT]:
    """Return `function(item)` for all `items`, for short requests. A single item needs no thread."""
    return list(map(function, items) if len(items) < 2 else map_in_threads(function, items, 32, len(items)))


def prefetch_items(items: Iterable[ItemT]) -> Iterator[ItemT]:
    """Yield `items`, while a thread produces the next one."""
    iterator = iter(items)
    batches = map_in_threads(lambda _: list(itertools.islice(iterator, 1)), itertools.count(), 1, 1)
    while batch := next(batches):
        yield batch.pop()


def map_in_threads(
    function: Callable[[ItemT], ResultT], items: Iterable[ItemT], thread_count: int, lookahead: int = 0
) -> Iterator[ResultT]:
    """Yield `function(item)` in order, with at most `thread_count + lookahead` results outstanding.

    With a `thread_count` of 0, the calling thread does the work.
    """
    if not thread_count:
        yield from map(function, items)
        return
    executor = ThreadPoolExecutor(thread_count)
    futures: deque[Future[ResultT]] = deque()
    try:
        for item in items:
            futures.append(executor.submit(copy_context().run, function, item))
            if len(futures) >= thread_count + lookahead:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
    finally:
        executor.shutdown(wait=False, cancel_futures=True)
