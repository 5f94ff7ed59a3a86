"""Walks and copies typed trees."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any, TypeVar

from crossfeed.serving.admission import check_cancellation
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.catalog import Volatility
from crossfeed.serving.wire.pg_types import BOOL

PartT = TypeVar("PartT")

_NODE_CLASSES = (tree.Scalar, tree.Select, tree.SetOperation)
_ROW_DEPENDENT_KINDS = (tree.OperationKind.ROW_NUMBER, tree.OperationKind.ORDINALITY)


def walk_tree(root: object) -> Iterator[object]:
    """Yield each node, source and clause in `root` once."""
    pending, visited_ids = [root], set()
    while pending:
        if isinstance(part := pending.pop(), _NODE_CLASSES):
            if id(part) not in visited_ids:
                visited_ids.add(id(part))
                pending += [getattr(part, name) for name in part.__dataclass_fields__]
                yield part
        elif isinstance(part, tuple | list):
            pending += part
            yield part


def copy_tree(root: PartT, replace_part: Callable[[Any], Any]) -> PartT:
    """Copy `root`, and apply `replace_part` to each copied part, from the leaves. Sharing is preserved."""
    copies: dict[int, Any] = {}

    def copy_part(part: Any) -> Any:
        if isinstance(part, _NODE_CLASSES):
            if id(part) not in copies:
                check_cancellation()
                values = {name: copy_part(getattr(part, name)) for name in part.__dataclass_fields__}
                copies[id(part)] = replace_part(replace(part, **values))
            return copies[id(part)]
        if type(part) in (tuple, list):
            return type(part)(map(copy_part, part))
        return replace_part(type(part)(*map(copy_part, part))) if isinstance(part, tuple) else part

    return copy_part(root)


def is_row_function(root: object, alias: str) -> bool:
    """Return whether each value in `root` is determined by one row of the source `alias`."""
    for part in walk_tree(root):
        match part:
            case tree.Aggregate() | tree.GroupingMask() | tree.Subquery():
                return False
            case tree.ColumnReference(index=tree.ROW_NUMBER_INDEX):
                return False
            case tree.ColumnReference() | tree.WholeRow() if part.alias != alias:
                return False
            case tree.Operation() if part.kind in _ROW_DEPENDENT_KINDS:
                return False
            case tree.FunctionCall(function=function) if (
                function.returns_set or function.volatility is Volatility.VOLATILE
            ):
                return False
    return True


def split_conjunction(node: tree.Scalar | None) -> list[tree.Scalar]:
    if isinstance(node, tree.Operation) and node.kind is tree.OperationKind.AND:
        return [part for argument in node.arguments for part in split_conjunction(argument)]
    return [node] if node else []


def build_conjunction(*conditions: tree.Scalar | None) -> tree.Scalar | None:
    parts = tuple(part for condition in conditions for part in split_conjunction(condition))
    return tree.Operation(BOOL, parts, tree.OperationKind.AND) if parts[1:] else next(iter(parts), None)
