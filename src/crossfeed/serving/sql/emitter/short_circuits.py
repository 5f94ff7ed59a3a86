"""Keeps an operand from failing where PostgreSQL would not evaluate it."""

from collections.abc import Iterator, Sequence

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.catalog import Volatility
from crossfeed.serving.sql.analysis.tree import OperationKind
from crossfeed.serving.sql.emitter.operations import build_connective
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.wire.pg_types import BOOL

_MAX_REPEATED_LENGTH = 10_000  # The text doubles at each level of nesting.
_COMPARISONS = ("=", "<>", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*")


def is_connective(node: tree.Scalar) -> bool:
    return isinstance(node, tree.Operation) and node.kind in (OperationKind.AND, OperationKind.OR)


def list_conditions(node: tree.Scalar) -> Iterator[tree.Scalar]:
    """Yield the connectives at the top of a filter."""
    if isinstance(node, tree.Operation) and is_connective(node):
        yield node
        for argument in node.arguments:
            yield from list_conditions(argument)


def excludes_later_arguments(node: tree.Application, earlier: Sequence[Expression]) -> bool:
    """Return whether a constant at the end of the `earlier` arguments of `node` excludes all others."""
    match node.kind if isinstance(node, tree.Operation) else None:
        case OperationKind.AND:
            return earlier[-1].constant == "f"
        case OperationKind.OR:
            return earlier[-1].constant == "t"
        case OperationKind.COALESCE:
            return earlier[-1].constant is not None
        case OperationKind.CASE:
            return len(earlier) % 2 == 0 and earlier[-2].constant == "t"
    return False


def excludes_next_result(node: tree.Application, earlier: Sequence[Expression]) -> bool:
    """Return whether the last of `earlier` is a condition of a CASE that is never true."""
    is_condition = isinstance(node, tree.Operation) and node.kind is OperationKind.CASE and len(earlier) % 2
    return bool(is_condition) and earlier[-1].is_constant and earlier[-1].constant != "t"


def needs_lazy_evaluation(node: tree.Operation) -> bool:
    """DuckDB evaluates every operand of an AND or OR whose result is a value."""
    return any(map(_can_fail, node.arguments[1:])) and is_plain_value(node)


def build_lazy_connective(keyword: str, operands: Sequence[Expression]) -> Expression:
    connective = build_connective(keyword, operands)
    if sum(len(operand.sql) for operand in operands[:-1]) > _MAX_REPEATED_LENGTH:
        return connective
    negation, result = ("NOT ", "false") if keyword == "AND" else ("", "true")
    branches = " ".join(f"WHEN ({negation}{operand.sql}) THEN {result}" for operand in operands[:-1])
    return Expression(f"CASE {branches} ELSE {connective.sql} END", BOOL)


def is_plain_value(node: tree.Scalar) -> bool:
    """Return whether `node` has no aggregate, subquery, volatile call or set-returning call."""
    if isinstance(node, tree.FunctionCall) and (
        node.function.returns_set or node.function.volatility is Volatility.VOLATILE
    ):
        return False
    if isinstance(node, tree.Binding) and not is_plain_value(node.body):
        return False
    if isinstance(node, tree.Application):
        return all(map(is_plain_value, node.arguments))
    return not isinstance(node, tree.Aggregate | tree.GroupingMask | tree.Subquery)


def _can_fail(node: tree.Scalar) -> bool:
    match node:
        case tree.FunctionCall() if node.operator not in _COMPARISONS:
            return not all(isinstance(item, tree.Constant | tree.Parameter) for item in node.arguments)
        case tree.Operation(kind=OperationKind.TEXT_CAST):
            return True
    return isinstance(node, tree.Application) and any(map(_can_fail, node.arguments))
