"""Applies the planner's rewriter of source types to a query in DuckDB's dialect."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import Column
from crossfeed.planner.queries.relevance import Relevance, has_case_function
from crossfeed.planner.queries.tables import rewrite_query
from crossfeed.planner.sandbox import borrow_sandbox
from crossfeed.planner.source_types.ascii_case import ASCII_TEXT
from crossfeed.planner.source_types.comparisons import UnknownLabelError
from crossfeed.serving.errors import SqlError, SqlState, limit_nesting
from crossfeed.serving.planning.normalization import nest_repeated_modifiers
from crossfeed.serving.sql import syntax

_HINT = "PostgreSQL's dialect has these types: SET crossfeed.dialect = 'postgres'"


class TypedQuery(NamedTuple):
    """`numeric_indexes` are those of the outputs that are the text of a plain `numeric`."""

    sql: str
    numeric_indexes: frozenset[int] = frozenset()


def apply_source_types(sql: str, tables: Mapping[tuple[str, ...], Sequence[Column]]) -> TypedQuery:
    """Return the checked query `sql` with the meaning of a view. `tables` are as in `rewrite_query`."""
    with limit_nesting():
        root = syntax.parse_query(sql)
        if not has_case_function(root):  # Only those tell such a column from plain text.
            tables = {
                path: [
                    Column(item.name, item.type) if item.source_type == ASCII_TEXT else item
                    for item in columns
                ]
                for path, columns in tables.items()
            }
        relevance = Relevance(root, [column for columns in tables.values() for column in columns])
        if not (relevance.needs_rewrite(root) or relevance.may_round_text(root)):
            return TypedQuery(sql)
        try:
            with borrow_sandbox() as sandbox:
                for node in filter(syntax.is_query, list(syntax.walk_tree(root))):
                    nest_repeated_modifiers(node)
                original = sandbox.parse_long_query(sandbox.format_query(root))
                query, numeric_indexes = rewrite_query(original, tables, relevance, sandbox)
                if (text := sandbox.format_query(query)) == sandbox.format_query(original):
                    return TypedQuery(sql, numeric_indexes)
                return TypedQuery(text, numeric_indexes)
        except UnknownLabelError as error:
            raise SqlError(SqlState.INVALID_TEXT_REPRESENTATION, error.message) from None
        except ConfigError as error:
            if not relevance.needs_rewrite(root):
                return TypedQuery(sql)
            message = error.message.replace(
                " in view SQL", " in a query with such a type, in DuckDB's dialect"
            )
            raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, message, error.hint or _HINT) from None
