"""Lets the readers of a group's views, which apply the same commit in turn, fetch its objects once."""

from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

SharedResults = dict[Hashable, Any]

_results: ContextVar[SharedResults] = ContextVar("shared reads")


@contextmanager
def share_reads(results: SharedResults) -> Iterator[None]:
    """Within the block, this thread's `read_added_layers` and `prefetch_extents` use and fill `results`."""
    token = _results.set(results)
    try:
        yield
    finally:
        _results.reset(token)


def get_shared_results() -> SharedResults:
    """Outside `share_reads`, each call returns a new dictionary."""
    return _results.get({})
