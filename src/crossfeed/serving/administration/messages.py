"""The requests by which the writer and its readers share what they know about sessions."""

from typing import NamedTuple

from crossfeed.serving.administration.statistics import Statistics


class SessionState(NamedTuple):
    """Times are Unix times, or 0 for none. `state` and `wait_event` are as in `pg_stat_activity`."""

    process_id: int
    user_name: str
    application_name: str
    client_address: str
    client_port: int
    started_at: float
    transaction_started_at: float
    query_started_at: float
    state_changed_at: float
    state: str
    wait_event: str | None
    query: str


class CollectActivity(NamedTuple):
    """To a reader, which replies with a `ReaderActivity`."""

    lists_sessions: bool


class ReaderActivity(NamedTuple):
    """`statistics` covers the statements since the previous reply."""

    statistics: Statistics
    sessions: list[SessionState]


class ListSessions(NamedTuple):
    """To the writer, which replies with the `SessionState` of all readers' sessions."""


class ListShapes(NamedTuple):
    """To the writer, which replies with the totals of `user_name`, or of all users for None."""

    user_name: str | None


class ResetShapes(NamedTuple):
    """To the writer."""


class SignalSession(NamedTuple):
    """To the writer, and from it to all readers. With `user_name`, only a session of that user qualifies."""

    process_id: int
    user_name: str | None
    terminates: bool
