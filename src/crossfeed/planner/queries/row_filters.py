"""Rewrites a row filter like the `WHERE` of a view, and refuses the forms that could admit hidden rows."""

from collections.abc import Iterator, Sequence
from dataclasses import replace

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import Column
from crossfeed.planner.expressions import bind_expression
from crossfeed.planner.queries.tables import create_scope_column
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scope import Scope
from crossfeed.planner.source_types.bare_casts import widen_float_types
from crossfeed.planner.source_types.rewriter import ExpressionRewriter
from crossfeed.planner.source_types.terms import list_operands
from crossfeed.planner.syntax import Node


def rewrite_row_filter(text: str, columns: Sequence[Column], sandbox: Sandbox) -> str:
    """Return the SQL of the condition `text` on the stored `columns`. Raises `ConfigError`."""
    query = sandbox.parse_query(sql := f"SELECT ({text}\n)")
    widen_float_types(query, sql)
    root, scope = query["select_list"][0], Scope(tuple(map(create_scope_column, columns)))
    rewriter = ExpressionRewriter(sandbox, rounds_text_to_integers=False)
    node = rewriter.rewrite_expression(root, scope).node
    if bind_expression(node, scope, sandbox).type != "BOOLEAN":
        raise ConfigError("its type is not BOOLEAN")
    if errors := rewriter.usage.label_errors:  # A view would compare the enum as text.
        raise errors[0]
    # A view's column does not record whether its text is a `varchar`.
    varchar_scope = scope.map_values(lambda value: replace(value, is_varchar=not value.source_type))
    result = sandbox.format_expression(node)
    if sandbox.format_expression(rewriter.rewrite_expression(root, varchar_scope).node) != result:
        raise ConfigError(
            "it compares a char column with a text column; apply rtrim() to the latter, or cast it"
        )
    rewriter = ExpressionRewriter(sandbox)
    for part in _iterate_exact_parts(root):
        rewriter.rewrite_expression(part, scope)
    if names := rewriter.usage.text_compared_types:
        raise ConfigError(f"it compares the text of a value of {min(names)}; use = or IN, or cast that value")
    return result


def _iterate_exact_parts(condition: Node) -> Iterator[Node]:
    """Equal text means equal values, so an equality that nothing negates admits no other row."""
    if condition["class"] == "CONJUNCTION":
        for child in condition["children"]:
            yield from _iterate_exact_parts(child)
    else:
        yield from (
            list_operands(condition) if condition["type"] in ("COMPARE_EQUAL", "COMPARE_IN") else [condition]
        )
