"""Denies a view to a user whose row filters may not be those that the operator meant for it."""

from collections.abc import Collection

from crossfeed.config.gateway import UserConfig
from crossfeed.model.names import fold_case
from crossfeed.model.status import ViewStatus
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.definitions.service import RefreshDefinitions
from crossfeed.serving.errors import SqlError, SqlState, translate_transient_errors
from crossfeed.serving.wire.startup import Login


def check_filters_apply(
    context: ReaderContext, login: Login, views: Collection[ViewStatus], cancellation: Cancellation
) -> None:
    """Raise SqlError unless `login` may read `views`, by definitions that are read again before that."""

    def list_denials(user: UserConfig) -> list[str]:
        causes = {view.name: _find_cause(context, login.user_name, user, view) for view in views}
        return [f"permission denied for view {name}: {cause}" for name, cause in causes.items() if cause]

    if not (views and (user := context.config.users.get(login.user_name))):
        return
    if context.definitions.grants is None or list_denials(user):
        with translate_transient_errors():
            context.wait_for_writer(cancellation, RefreshDefinitions())
        if denials := list_denials(user):
            raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, denials[0])


def _find_cause(context: ReaderContext, user_name: str, user: UserConfig, view: ViewStatus) -> str | None:
    definitions, name = context.definitions, fold_case(view.name)
    row_filter = next((text for key, text in user.row_filters.items() if fold_case(key) == name), "")
    grant = (definitions.grants or {}).get(user_name, {}).get(name)
    build = view.snapshot_id.build if view.snapshot_id else 0
    if grant and (grant.row_filter != row_filter or build < grant.min_build):
        return "its row filter has changed during an edit, which must first be applied and published"
    if user.row_filters and not row_filter:
        view_names = [*definitions.file_names, *definitions.sql_views, *context.database.get_latest_views()]
        if unknown_names := user.list_unknown_filters(view_names):
            return f"row_filters names {unknown_names[0]!r}, which is no view, and may be meant for this one"
    return None
