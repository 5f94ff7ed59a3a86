"""Refuses a query of views whose result may depend on `IntervalStyle`, which DuckDB does not have."""

import re
from collections.abc import Sequence

from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sessions.compiler import DuckDbQuery
from crossfeed.serving.sql.analysis.node_text import has_whole_row_reference
from crossfeed.serving.sql.commands import Query
from crossfeed.serving.sql.lexer import TokenKind, join_tokens
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.chunks import expand_format_flags
from crossfeed.serving.wire.pg_types import ResultColumn

_INTERVAL_TYPE_PATTERN = re.compile(r":\w*type\s+118[67]\s")
# Every function or operator that calls the output function of an argument of any type.
_OUTPUT_CALL_PATTERN = re.compile(r"\|\||json|xml|concat|format|array_to_string|quote_", re.IGNORECASE)


def check_interval_output(
    query: Query, compiled: DuckDbQuery, columns: Sequence[ResultColumn], binary_flags: Sequence[bool]
) -> None:
    """In DuckDB's dialect, expressions keep DuckDB's meaning, so only the result's columns count."""
    flags = expand_format_flags(binary_flags, len(columns))
    types = [item.type.element or item.type for item, flag in zip(columns, flags, strict=True) if not flag]
    has_text = pg_types.INTERVAL in types
    if compiled.binding and not has_text:
        tree_text = compiled.binding.shape.analysis.tree_text
        has_interval = _INTERVAL_TYPE_PATTERN.search(tree_text) or (
            has_whole_row_reference(tree_text)
            and any("INTERVAL" in item.type for _, items in compiled.view_columns for item in items)
        )
        names = join_tokens(token for token in query.tokens if token.kind is not TokenKind.STRING)
        has_text = bool(has_interval) and (
            "COERCEVIAIO" in tree_text
            or bool(_OUTPUT_CALL_PATTERN.search(names))
            or any(pg_type.category in ("C", "P") for pg_type in types)
        )
    if has_text:
        raise SqlError(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a query of a view cannot convert an interval to text under this IntervalStyle",
            "SET IntervalStyle = postgres, or select extract(epoch FROM the interval)",
        )
