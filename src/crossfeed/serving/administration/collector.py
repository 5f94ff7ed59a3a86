"""The writer's totals over all readers, which outlast any one of them."""

import asyncio
import heapq
import itertools
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from copy import copy
from typing import Any

from crossfeed.model.errors import TransientError
from crossfeed.model.query_statistics import LATENCY_BOUNDS, QueryReport, ShapeReport
from crossfeed.serving.administration.messages import (
    CollectActivity,
    ListSessions,
    ListShapes,
    ReaderActivity,
    ResetShapes,
    SessionState,
    SignalSession,
)
from crossfeed.serving.administration.statistics import ShapeKey, ShapeTotals, Statistics, compute_query_id

_COLLECTION_INTERVAL, _REPLY_TIMEOUT = 1.0, 5.0
_WINDOW_SAMPLE_COUNT = 60
_REPORTED_SHAPE_COUNT, _REPORTED_TEXT_LENGTH = 10, 300

Broadcast = Callable[[Any], Iterable[Awaitable[Any]]]
"""Sends a request to each reader that is responsive, and returns the replies."""


class ActivityCollector:
    """Runs in the writer's event loop."""

    def __init__(self, broadcast: Broadcast) -> None:
        self.report = QueryReport()
        self._broadcast = broadcast
        self._statistics = Statistics()
        self._samples: deque[tuple[float, list[int]]] = deque(maxlen=_WINDOW_SAMPLE_COUNT + 1)
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        while True:
            self._samples.append((time.monotonic(), self._statistics.latency_counts))
            await asyncio.sleep(_COLLECTION_INTERVAL)
            await self._collect_activity(lists_sessions=False)
            self.report = self._build_report()

    def handle_message(self, message: Any) -> Awaitable[Any] | None:
        match message:
            case ListSessions():
                return self._collect_activity(lists_sessions=True)
            case ListShapes(user_name):
                return self._list_shapes(user_name)
            case ResetShapes():
                return self._reset_shapes()
            case SignalSession():
                return self._ask_readers(message, lambda _: None)
        return None

    async def _ask_readers(self, message: Any, handle_reply: Callable[[Any], None]) -> None:
        """A reply that comes after the timeout is still handled."""

        async def receive_reply(reply: Awaitable[Any]) -> None:
            with suppress(TransientError):
                handle_reply(await reply)

        if tasks := [asyncio.create_task(receive_reply(reply)) for reply in self._broadcast(message)]:
            self._tasks = {task for task in (*self._tasks, *tasks) if not task.done()}
            await asyncio.wait(tasks, timeout=_REPLY_TIMEOUT)

    async def _collect_activity(self, lists_sessions: bool) -> list[SessionState]:
        def add_activity(activity: ReaderActivity) -> None:
            self._statistics.add_statistics(activity.statistics)
            sessions.extend(activity.sessions)

        sessions: list[SessionState] = []
        await self._ask_readers(CollectActivity(lists_sessions), add_activity)
        return sorted(sessions)

    async def _list_shapes(self, user_name: str | None) -> dict[ShapeKey, ShapeTotals]:
        await self._collect_activity(lists_sessions=False)
        return {
            key: copy(item) for key, item in self._statistics.shapes.items() if user_name in (None, key[0])
        }

    async def _reset_shapes(self) -> None:
        await self._collect_activity(lists_sessions=False)
        self._statistics.shapes.clear()

    def _build_report(self) -> QueryReport:
        statistics, (started_at, old_counts) = self._statistics, self._samples[0]
        recent_counts = list(map(int.__sub__, statistics.latency_counts, old_counts))
        cpu_by_text: dict[str, float] = {}
        for (_, text), totals in statistics.shapes.items():
            cpu_by_text[text] = cpu_by_text.get(text, 0.0) + totals.cpu_seconds
        top_texts = heapq.nlargest(_REPORTED_SHAPE_COUNT, cpu_by_text, cpu_by_text.__getitem__)
        top_shapes = {text: ShapeTotals() for text in top_texts}
        for (_, text), totals in statistics.shapes.items():
            if text in top_shapes:
                top_shapes[text].add_totals(totals)
        return QueryReport(
            tuple(statistics.latency_counts),
            statistics.seconds,
            statistics.cpu_seconds,
            statistics.error_count,
            sum(recent_counts) / (time.monotonic() - started_at),
            _find_quantile(recent_counts, 0.5),
            _find_quantile(recent_counts, 0.99),
            tuple(
                ShapeReport(
                    compute_query_id(text),
                    text[:_REPORTED_TEXT_LENGTH],
                    totals.call_count,
                    totals.seconds,
                    totals.cpu_seconds,
                    totals.maintained_count + totals.rollup_count,
                )
                for text, totals in top_shapes.items()
            ),
        )


def _find_quantile(counts: list[int], fraction: float) -> float | None:
    """Return the upper bound of the bucket that has the quantile, or the last finite bound."""
    rank = fraction * sum(counts)
    pairs = zip(LATENCY_BOUNDS, itertools.accumulate(counts), strict=True)
    return min(next(bound for bound, total in pairs if total >= rank), LATENCY_BOUNDS[-2]) if rank else None
