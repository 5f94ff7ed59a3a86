"""The rows of `pg_stat_activity`, `pg_stat_statements` and `crossfeed.definitions`, and their functions.

The private PostgreSQL runs these queries, so they can join any catalog table. It gets the rows that the user
may see in a setting, which setup.sql reads. Its functions only ask: the gateway checks the rights again.
"""

import json
import re
from datetime import UTC, datetime
from functools import partial
from typing import Any

from crossfeed.serving.administration.messages import (
    ListSessions,
    ListShapes,
    ResetShapes,
    SessionState,
    SignalSession,
)
from crossfeed.serving.administration.statistics import ShapeTotals, compute_query_id
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.definitions.service import RefreshDefinitions
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.wire.startup import DATABASE_NAME, Login

SIGNAL_REQUEST, RESET_REQUEST = "CF003", "CF004"
_SESSIONS_PATTERN = re.compile("pg_stat_activity|pg_(cancel|terminate)_backend", re.IGNORECASE)
_SHAPES_PATTERN = re.compile("pg_stat_statements", re.IGNORECASE)
_WAIT_EVENT_TYPES = {"ClientRead": "Client", "Admission": "IPC", None: None}


class SystemViews:
    """Belongs to one session."""

    def __init__(self, context: ReaderContext, login: Login, cancellation: Cancellation) -> None:
        self._context, self._login = context, login
        self._owner_name = None if login.is_admin else login.user_name
        self._ask_writer = partial(context.wait_for_writer, cancellation)

    def build_settings(self, sql: str) -> dict[str, str]:
        rows: dict[str, list[dict[str, Any]]] = {}
        if _SESSIONS_PATTERN.search(sql):
            rows["sessions"] = list(map(self._describe_session, self._ask_writer(ListSessions())))
        if _SHAPES_PATTERN.search(sql):
            shapes = self._ask_writer(ListShapes(self._owner_name))
            rows["shapes"] = [_describe_shape(name, text, totals) for (name, text), totals in shapes.items()]
        if "definitions" in sql.lower() and self._login.view_names is None:
            self._ask_writer(RefreshDefinitions())
            rows["definitions"] = [
                {"view_name": name, "kind": view.kind, "dialect": view.dialect, "owner": view.owner}
                | {"definition": view.sql, "reads": view.view_names}
                for name, view in self._context.definitions.sql_views.items()
            ]
        return {"crossfeed.system_rows": json.dumps(rows)} if rows else {}

    def handle_request(self, state: str, arguments: list[Any]) -> None:
        if state == SIGNAL_REQUEST:
            self._ask_writer(SignalSession(arguments[0], self._owner_name, arguments[1]))
        elif self._owner_name is None:
            self._ask_writer(ResetShapes())
        else:
            raise SqlError(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for function pg_stat_statements_reset",
                "it needs a user with is_admin = true",
            )

    def _describe_session(self, session: SessionState) -> dict[str, Any]:
        row = {
            "datname": DATABASE_NAME,
            "pid": session.process_id,
            "usename": session.user_name,
            "application_name": session.application_name,
            "query": "<insufficient privilege>",
        }
        if self._owner_name not in (None, session.user_name):
            return row
        return row | {
            "client_addr": session.client_address.partition("%")[0],
            "client_port": session.client_port,
            "backend_start": _format_time(session.started_at),
            "xact_start": _format_time(session.transaction_started_at),
            "query_start": _format_time(session.query_started_at),
            "state_change": _format_time(session.state_changed_at),
            "wait_event_type": _WAIT_EVENT_TYPES[session.wait_event],
            "wait_event": session.wait_event,
            "state": session.state,
            "query": session.query,
            "backend_type": "client backend",
        }


def _describe_shape(user_name: str, text: str, totals: ShapeTotals) -> dict[str, Any]:
    return {
        "usename": user_name,
        "queryid": compute_query_id(text),
        "query": text,
        "calls": totals.call_count,
        "total_exec_time": 1000 * totals.seconds,
        "max_exec_time": 1000 * totals.max_seconds,
        "mean_exec_time": 1000 * totals.seconds / max(totals.call_count, 1),
        "rows": totals.row_count,
        "total_cpu_time": 1000 * totals.cpu_seconds,
        "failed_calls": totals.failed_count,
        "cached_calls": totals.cached_count,
        "maintained_calls": totals.maintained_count,
        "rollup_calls": totals.rollup_count,
    }


def _format_time(timestamp: float) -> str | None:
    return datetime.fromtimestamp(timestamp, UTC).isoformat() if timestamp else None
