"""Replaces each saved query in a client's query by its text, so the caller's rights and filters apply."""

from collections.abc import Callable, Collection
from functools import cache, lru_cache

from crossfeed.config.sql_views import SqlView, SqlViews
from crossfeed.model.schema import Column
from crossfeed.model.types import quote_identifier
from crossfeed.planner.table_names import DESCRIBE_KEYWORDS, list_table_names
from crossfeed.serving.definitions.service import StoredDefinitions
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.lexer import MAX_TOKEN_COUNT, Token, TokenKind, tokenize_sql
from crossfeed.serving.sql.postgres.relations import SavedRelation
from crossfeed.serving.sql.syntax import VIEW_SCHEMA
from crossfeed.serving.wire.startup import Login

_NAME_KINDS = (TokenKind.WORD, TokenKind.QUOTED_NAME)


def find_name(name: str, names: Collection[str], dialect: str) -> str | None:
    """Return the spelling in `names` of a table's `name`. DuckDB's dialect ignores case."""
    if name in names or dialect != "duckdb":
        return name if name in names else None
    return next((other for other in names if other.lower() == name.lower()), None)


def mentions_saved_query(tokens: list[Token], lower_case_names: frozenset[str]) -> bool:
    return not lower_case_names.isdisjoint(
        [token.value.lower() for token in tokens if token.kind in _NAME_KINDS]
    )


@lru_cache(256)
def list_saved_relations(
    definitions: StoredDefinitions, readable_names: frozenset[str] | None
) -> list[SavedRelation]:
    """Return the saved queries that a user with `readable_names` can run."""
    views = definitions.sql_views

    @cache
    def is_usable(name: str) -> bool:
        if name not in views or views[name].is_materialized or not views[name].view_names:
            return readable_names is None or name in readable_names
        return all(map(is_usable, views[name].view_names))

    return [
        SavedRelation(VIEW_SCHEMA, name, tuple(Column(*pair) for pair in view.columns))
        for name, view in views.items()
        if view.columns and is_usable(name)
    ]


def expand_saved_queries(
    tokens: list[Token],
    views: SqlViews,
    login: Login,
    dialect: str,
    bodies: dict[str, list[Token]],
    reads_whole_row: Callable[[list[Token]], bool],
    is_nested: bool = False,
) -> list[Token]:
    """In a nested query, each view's name gets its schema, so that no CTE of the caller can shadow it.

    `bodies` receives each used query's text, after those that it reads. Each must also bind by itself: as a
    subquery, it would take a column that its own tables lack from the caller. PostgreSQL also prefers a
    caller's column to a table's whole row, so a query for which `reads_whole_row` is true becomes a top-level
    CTE.
    """
    expanded: list[Token] = []
    ctes: list[Token] = []
    end = 0
    for table in list_table_names([token.text for token in tokens], dialect == "duckdb"):
        if table.view_name is None:
            continue
        name = find_name(table.view_name, views, dialect)
        if name is None or views[name].is_materialized:
            if is_nested and len(table.path) == 1 and not table.view_name.startswith("pg_"):
                expanded += [*tokens[end : table.start], *_tokenize_text(f"{VIEW_SCHEMA}.")]
                end = table.start
            continue
        _check_use(name, views[name], login, dialect)
        expanded += tokens[end : table.start]
        if expanded[-1].keyword == "only":
            expanded.pop()
        if expanded[-1].keyword == "table":
            expanded[-1:] = _tokenize_text("SELECT * FROM")
        elif dialect == "duckdb" and expanded[-1].keyword in DESCRIBE_KEYWORDS:
            expanded += _tokenize_text("FROM")
        body = expand_saved_queries(
            _tokenize_text(views[name].sql), views, login, dialect, bodies, reads_whole_row, True
        )
        bodies[name] = body
        if reads_whole_row(body):
            cte_name = quote_identifier(f"saved query {table.start}")
            ctes += [*_tokenize_text(f", {cte_name} AS NOT MATERIALIZED ("), *body, *_tokenize_text(")")]
            body = _tokenize_text(f"SELECT * FROM {cte_name}")
        alias = "" if table.has_alias else quote_identifier(name)
        expanded += [*_tokenize_text("("), *body, *_tokenize_text(f") {alias}")]
        if len(expanded) + len(ctes) > MAX_TOKEN_COUNT:
            message = f"with its saved queries, the query has more than {MAX_TOKEN_COUNT} tokens"
            raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, message, "materialize some of them")
        end = table.end
    tokens = expanded + tokens[end:] if expanded else tokens
    return _prepend_ctes(tokens, ctes[1:]) if ctes else tokens


def _prepend_ctes(tokens: list[Token], ctes: list[Token]) -> list[Token]:
    if tokens[0].keyword != "with":
        return [*_tokenize_text("WITH"), *ctes, *tokens]
    start = 2 if tokens[1].keyword == "recursive" else 1
    return [*tokens[:start], *ctes, *_tokenize_text(","), *tokens[start:]]


def _check_use(name: str, view: SqlView, login: Login, dialect: str) -> None:
    """A query that reads no view has its data in its text, so it needs a right of its own."""
    if not view.view_names and not login.can_read(name):
        raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, f"permission denied for view {name}")
    if login.get_row_filter(name):
        message = f"permission denied for view {name}: a row filter needs a materialized view"
        raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, message)
    if view.reads_source:
        raise SqlError(
            SqlState.FEATURE_NOT_SUPPORTED,
            f'view "{name}" reads a source\'s table, so only materialized views can use it',
            "define it with CREATE MATERIALIZED VIEW",
        )
    if view.dialect != dialect:
        raise SqlError(
            SqlState.FEATURE_NOT_SUPPORTED,
            f'view "{name}" is a saved query in another dialect',
            f"SET crossfeed.dialect = '{view.dialect}'",
        )


@lru_cache(1024)
def _tokenize_text(sql: str) -> list[Token]:
    return list(tokenize_sql(sql))
