"""Lets the readers of a group's views, which apply the same commit in turn, fetch its objects once."""

from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

_results: ContextVar[dict[Hashable, Any]] = ContextVar("shared reads")


@contextmanager
def share_reads() -> Iterator[None]:
    """Keep what this thread's `read_added_layers` and `prefetch_extents` return, until the block ends."""
    token = _results.set({})
    try:
        yield
    finally:
        _results.reset(token)


def get_shared_results() -> dict[Hashable, Any]:
    """Outside `share_reads`, each call returns a new dictionary."""
    return _results.get({})
