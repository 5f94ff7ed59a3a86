"""The views that SQL statements have defined. They are stored beside the file's, and no file changes them."""

from collections.abc import Collection, Iterable, Mapping

import msgspec

from crossfeed.config.definitions import SqlViewConfig, select_file_views
from crossfeed.config.gateway import Dialect
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError


class SqlView(msgspec.Struct, frozen=True):
    """A materialized view, or a saved query.

    Attributes:
        view_names: The views and saved queries that `sql` names.
        reads_source: Whether it names a source's table.
        columns: The names and DuckDB types of a saved query's columns when it was defined, if it can be run.
    """

    sql: str
    dialect: Dialect
    is_materialized: bool
    owner: str
    view_names: tuple[str, ...] = ()
    reads_source: bool = False
    columns: tuple[tuple[str, str], ...] = ()

    @property
    def kind(self) -> str:
        return "materialized view" if self.is_materialized else "view"


SqlViews = Mapping[str, SqlView]


class CreateView(msgspec.Struct, frozen=True, tag=True):
    name: str
    view: SqlView
    replaces: bool = False
    skips_existing: bool = False


class DropViews(msgspec.Struct, frozen=True, tag=True):
    names: tuple[str, ...]
    is_materialized: bool
    skips_missing: bool = False
    cascades: bool = False


ViewStatement = CreateView | DropViews


class StatementError(ConfigError):
    """`state` is the SQLSTATE."""

    def __init__(self, state: str, message: str, hint: str | None = None) -> None:
        super().__init__(message, hint)
        self.state = state


def apply_statement(
    views: SqlViews, file_names: Collection[str], statement: ViewStatement
) -> dict[str, SqlView]:
    """Return the successor of `views`. Raises StatementError. The planner has yet to accept the result."""
    is_create = isinstance(statement, CreateView)
    names = [statement.name] if isinstance(statement, CreateView) else statement.names
    is_materialized = (statement.view if isinstance(statement, CreateView) else statement).is_materialized
    if (
        isinstance(statement, CreateView)
        and statement.skips_existing
        and statement.name in (*views, *file_names)
    ):
        return dict(views)
    spellings = {name.lower(): name for name in views}
    for name in names:
        if name.lower() in map(str.lower, file_names):
            message = f'view "{name}" is defined in the configuration file'
            raise StatementError("42501", message, "edit the file, and run `crossfeed apply`")
        if is_create and spellings.get(name.lower(), name) != name:
            raise StatementError("42P07", f'"{spellings[name.lower()]}" differs from "{name}" only in case')
        if name in views and views[name].is_materialized != is_materialized:
            kind = views[name].kind
            raise StatementError("42809", f'"{name}" is a {kind}', f"use DROP {kind.upper()} to remove it")
    if isinstance(statement, CreateView):
        return _add_view(views, file_names, statement)
    return _remove_views(views, statement)


def _add_view(views: SqlViews, file_names: Collection[str], statement: CreateView) -> dict[str, SqlView]:
    name, view = statement.name, statement.view
    if name in views and not statement.replaces:
        raise StatementError("42P07", f'relation "{name}" already exists')
    result = {**views, name: view}
    if missing := [item for item in view.view_names if item not in result and item not in file_names]:
        raise StatementError("42P01", f'relation "{missing[0]}" does not exist')
    if name in list_inputs(result, view.view_names):
        raise StatementError("42P17", f'view "{name}" would read itself')
    return result


def _remove_views(views: SqlViews, statement: DropViews) -> dict[str, SqlView]:
    if (missing := [name for name in statement.names if name not in views]) and not statement.skips_missing:
        raise StatementError("42P01", f'view "{missing[0]}" does not exist')
    names = views.keys() & statement.names
    removed = {name for name in views if not names.isdisjoint(list_inputs(views, [name]))}
    if removed != names and not statement.cascades:
        message = f"cannot drop {', '.join(sorted(names))}, which {', '.join(sorted(removed - names))} reads"
        raise StatementError("2BP01", message, "use DROP ... CASCADE to drop those too")
    return {name: view for name, view in views.items() if name not in removed}


def list_inputs(views: SqlViews, names: Iterable[str]) -> set[str]:
    """Return `names`, and all views that they read directly or indirectly."""
    found, pending = set(), list(names)
    while pending:
        if (name := pending.pop()) not in found:
            found.add(name)
            pending += views[name].view_names if name in views else ()
    return found


def add_sql_views(config: Config, views: SqlViews, further_names: Iterable[str] = ()) -> Config:
    """Return `config` with its file's views, the materialized ones of `views`, and the queries they read.

    The other saved queries are left out, unless among `further_names`, since they need not be view SQL. A
    name that the file has too keeps the file's view: see `check_view_names`.
    """
    file_views = select_file_views(config)
    if not views and len(file_views) == len(config.views):
        return config
    names = list_inputs(views, [*further_names, *(name for name in views if views[name].is_materialized)])
    added = {
        name: SqlViewConfig(sql=view.sql, dialect=view.dialect, served=view.is_materialized)
        for name, view in views.items()
        if name in names and name not in file_views
    }
    return config.model_copy(update={"views": {**file_views, **added}}).add_clock_source()


def check_view_names(config: Config, views: SqlViews) -> None:
    """Raise ConfigError unless the file's views can stand beside `views`."""
    file_names = select_file_views(config).keys()
    for name, view in views.items():
        if name.lower() in map(str.lower, file_names):
            raise ConfigError(
                f"the file has a view {name!r}, but CREATE {view.kind.upper()} has defined that name",
                f"Rename it in the file, or first run DROP {view.kind.upper()}.",
            )
        if missing := [item for item in view.view_names if item not in views and item not in file_names]:
            raise ConfigError(
                f"the file lacks the view {missing[0]!r}, which the {view.kind} {name!r} reads",
                f"Keep it in the file, or first run DROP {view.kind.upper()}.",
            )
