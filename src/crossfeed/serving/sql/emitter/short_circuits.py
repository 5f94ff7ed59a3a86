"""Skips the operands that PostgreSQL does not evaluate, since they may fail."""

from collections.abc import Iterator, Sequence

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.tree import OperationKind
from crossfeed.serving.sql.emitter.operations import build_case, build_connective
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.catalog import Volatility
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.sql.values.text_format import build_constant
from crossfeed.serving.wire.pg_types import BOOL

_MAX_GUARD_LENGTH = 10_000  # The text doubles at each level of nesting.
_DECIDING_CONSTANTS = {OperationKind.AND: "f", OperationKind.OR: "t"}
_CONDITIONAL_KINDS = (*_DECIDING_CONSTANTS, OperationKind.CASE, OperationKind.COALESCE)


def is_connective(node: tree.Scalar) -> bool:
    return isinstance(node, tree.Operation) and node.kind in _DECIDING_CONSTANTS


def is_conditional(node: tree.Scalar) -> bool:
    return isinstance(node, tree.Operation) and node.kind in _CONDITIONAL_KINDS


def list_connectives(node: tree.Scalar) -> Iterator[tree.Scalar]:
    """Yield the AND and OR nodes at the top of a condition. DuckDB itself skips their operands."""
    if isinstance(node, tree.Operation) and is_connective(node):
        yield node
        for argument in node.arguments:
            yield from list_connectives(argument)


def count_unreachable_arguments(node: tree.Application, arguments: Sequence[Expression]) -> int:
    """Return how many arguments of `node` a constant excludes directly after the first ones, `arguments`."""
    remaining_count = len(node.arguments) - len(arguments)
    if not (isinstance(node, tree.Operation) and remaining_count):
        return 0
    constant = arguments[-1].constant
    if node.kind is OperationKind.CASE:
        if len(arguments) % 2:
            return int(arguments[-1].is_constant and constant != "t")
        return remaining_count if arguments[-2].constant == "t" else 0
    is_deciding = node.kind is OperationKind.COALESCE or constant == _DECIDING_CONSTANTS.get(node.kind)
    return remaining_count if is_deciding and constant is not None else 0


def fold_operation(kind: OperationKind, arguments: Sequence[Expression]) -> Expression | None:
    """Return the result of a conditional or logical operation on constants, which may itself be a guard."""
    if not all(argument.is_constant for argument in arguments):
        return None
    candidates: list[Expression]
    match kind:
        case OperationKind.NOT:
            return build_constant({"t": "f", "f": "t", None: None}[arguments[0].constant], BOOL)
        case OperationKind.AND | OperationKind.OR:
            texts = (_DECIDING_CONSTANTS[kind], None)
            candidates = [value for text in texts for value in arguments if value.constant == text]
        case OperationKind.CASE:
            branches = zip(arguments[:-1:2], arguments[1::2], strict=True)
            candidates = [result for condition, result in branches if condition.constant == "t"]
        case OperationKind.COALESCE:
            candidates = [value for value in arguments if not value.is_null]
        case _:
            return None
    return candidates[0] if candidates else arguments[-1]


def build_guarded_connective(node: tree.Operation, arguments: Sequence[Expression]) -> Expression:
    """Return AND or OR as a value, for which DuckDB would evaluate every operand on every row."""
    operands = [pair for pair in zip(node.arguments, arguments, strict=True) if not pair[1].is_constant]
    guard_count = max((index for index, (item, _) in enumerate(operands) if can_fail(item)), default=0)
    guards = [
        nodes.build_negation(value.sql) if node.kind is OperationKind.AND else value.sql
        for item, value in operands[:guard_count]
        if nodes.measure_sql(value.sql) <= _MAX_GUARD_LENGTH and _is_repeatable(item)
    ]
    result = build_connective(node.kind.name, arguments)
    decided = build_constant(_DECIDING_CONSTANTS[node.kind], BOOL)
    return build_case(guards, [*[decided] * len(guards), result]) if guards else result


def has_subquery(node: tree.Scalar) -> bool:
    return any(isinstance(item, tree.Subquery) for item in _walk_nodes(node))


def _walk_nodes(node: tree.Scalar) -> Iterator[tree.Scalar]:
    yield node
    if isinstance(node, tree.Binding):
        yield from _walk_nodes(node.body)
    for argument in node.arguments if isinstance(node, tree.Application) else ():
        yield from _walk_nodes(argument)


def can_fail(node: tree.Scalar) -> bool:
    """Return whether `node` applies a cast or a function other than a comparison to a row's value."""
    row_values = tree.ColumnReference | tree.WholeRow | tree.Variable | tree.Aggregate | tree.Subquery
    return any(
        any(isinstance(leaf, row_values) for leaf in _walk_nodes(item))
        for item in _walk_nodes(node)
        if (isinstance(item, tree.FunctionCall) and not (item.operator and item.type is BOOL))
        or (isinstance(item, tree.Operation) and item.kind is OperationKind.TEXT_CAST)
    )


def _is_repeatable(node: tree.Scalar) -> bool:
    return not any(
        isinstance(item, tree.Subquery)
        or (isinstance(item, tree.FunctionCall) and item.function.volatility is Volatility.VOLATILE)
        for item in _walk_nodes(node)
    )
