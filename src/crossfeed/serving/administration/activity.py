"""A reader's accounting. Each session writes only its own fields, and takes one lock for each query."""

import threading
import time
from collections.abc import Callable

from crossfeed.serving.administration.messages import ReaderActivity, SessionState
from crossfeed.serving.administration.statistics import Statistics, mask_literals
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError
from crossfeed.serving.sql.lexer import Token, join_tokens
from crossfeed.serving.usage import Method, start_usage

_MAX_QUERY_LENGTH, _MAX_QUERY_TOKEN_COUNT = 4096, 2000
_STATES = {b"I": "idle", b"T": "idle in transaction", b"E": "idle in transaction (aborted)"}
# A statement with another error may be any text, so it gets no shape.
_RESOURCE_ERROR_CLASSES = ("53", "57")
_CACHED, _MAINTAINED, _ROLLUP = int(Method.RESULT_CACHE), int(Method.MAINTAINED_RESULT), int(Method.ROLLUP)


class ActivityRegistry:
    """Thread-safe."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.statistics = Statistics()
        self.sessions: dict[int, SessionActivity] = {}

    def collect_activity(self, lists_sessions: bool) -> ReaderActivity:
        with self.lock:
            statistics, self.statistics = self.statistics, Statistics()
        sessions = list(self.sessions.values()) if lists_sessions else []
        return ReaderActivity(statistics, [session.get_state() for session in sessions])


class SessionActivity:
    """One session. Only `get_state` may be called from another thread.

    Attributes:
        tokens: The running or the last statement.
        query_tokens: The query to which the running statement's cost belongs, if there is one.
        is_call: Whether that statement counts as a call of the query. A FETCH does not.
    """

    def __init__(
        self,
        registry: ActivityRegistry,
        process_id: int,
        client_address: tuple[str, int],
        cancellation: Cancellation,
        get_application_name: Callable[[], str],
    ) -> None:
        self._registry = registry
        self._process_id = process_id
        self._client_address = client_address
        self._cancellation = cancellation
        self._get_application_name = get_application_name
        self._started_at = self._state_changed_at = time.time()
        self._transaction_started_at = self._query_started_at = 0.0
        self._status, self._is_active = b"I", False
        self._start_seconds = self._start_thread_seconds = 0.0
        self._usage = start_usage()
        self.tokens: list[Token] = []
        self.query_tokens: list[Token] | None = None
        self.is_call = True
        self.row_count = 0
        registry.sessions[process_id] = self

    def close(self) -> None:
        del self._registry.sessions[self._process_id]

    def start_statement(self) -> None:
        """It has no effect until the running statement has finished."""
        if not self._is_active:
            self._query_started_at = self._state_changed_at = now = time.time()
            self._transaction_started_at = self._transaction_started_at or now
            self._is_active, self.query_tokens, self.row_count = True, None, 0
            self._start_seconds, self._start_thread_seconds = time.monotonic(), time.thread_time()
            self._usage = start_usage()

    def finish_statement(self, error: SqlError | None = None) -> None:
        if not self._is_active:
            return
        self._is_active, tokens, usage = False, self.query_tokens, self._usage
        if not (tokens or error):
            return
        seconds, thread_seconds = time.monotonic() - self._start_seconds, time.thread_time()
        cpu_seconds = (
            usage.cpu_seconds + thread_seconds - self._start_thread_seconds - usage.metered_thread_seconds
        )
        has_shape = not error or error.state.startswith(_RESOURCE_ERROR_CLASSES)
        text = mask_literals(tokens) if tokens and has_shape else ""
        with self._registry.lock:
            statistics = self._registry.statistics
            statistics.cpu_seconds += cpu_seconds
            statistics.error_count += error is not None
            if tokens and self.is_call:
                statistics.add_query(seconds)
            if text:
                totals = statistics.get_totals((self._cancellation.user_name, text))
                totals.call_count += self.is_call
                totals.failed_count += error is not None
                totals.row_count += self.row_count
                totals.seconds += seconds
                totals.max_seconds = max(totals.max_seconds, seconds)
                totals.cpu_seconds += cpu_seconds
                totals.cached_count += bool(usage.methods & _CACHED)
                totals.maintained_count += bool(usage.methods & _MAINTAINED)
                totals.rollup_count += bool(usage.methods & _ROLLUP)

    def set_idle(self, status: bytes) -> None:
        """`status` is as in ReadyForQuery."""
        self._is_active, self._status, self._state_changed_at = False, status, time.time()
        if status == b"I":
            self._transaction_started_at = 0.0

    def get_state(self) -> SessionState:
        is_active = self._is_active
        return SessionState(
            self._process_id,
            self._cancellation.user_name,
            self._get_application_name(),
            *self._client_address,
            self._started_at,
            self._transaction_started_at,
            self._query_started_at,
            self._state_changed_at,
            "active" if is_active else _STATES[self._status],
            ("Admission" if self._cancellation.is_queued else None) if is_active else "ClientRead",
            join_tokens(self.tokens[:_MAX_QUERY_TOKEN_COUNT])[:_MAX_QUERY_LENGTH],
        )
