"""Walks and copies typed trees."""

from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import replace
from typing import Any, TypeVar

from crossfeed.serving.admission import check_cancellation
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.values.catalog import Volatility
from crossfeed.serving.wire.pg_types import BOOL

PartT = TypeVar("PartT")

_NODE_CLASSES = (tree.Scalar, tree.Select, tree.SetOperation)
_ROW_DEPENDENT_KINDS = (tree.OperationKind.ROW_NUMBER, tree.OperationKind.ORDINALITY)


def walk_tree(root: object, enters_queries: bool = True) -> Iterator[object]:
    """Yield each node, source and clause in `root` once."""
    pending, visited_ids = [root], set()
    while pending:
        if isinstance(part := pending.pop(), _NODE_CLASSES):
            if id(part) not in visited_ids and (enters_queries or isinstance(part, tree.Scalar)):
                check_cancellation()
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


def describe_tree(part: object) -> Hashable:
    """Return a value that is equal for equal trees. A query or a variable equals only itself."""
    if isinstance(part, tree.Scalar) and not isinstance(part, tree.Variable):
        names = (name for name in part.__dataclass_fields__ if name != "offset")
        return type(part), *(describe_tree(getattr(part, name)) for name in names)
    return tuple(map(describe_tree, part)) if isinstance(part, tuple) else part


def is_volatile(root: object) -> bool:
    return any(
        isinstance(part, tree.FunctionCall) and part.function.volatility is Volatility.VOLATILE
        for part in walk_tree(root)
    )


def list_subqueries(root: object) -> list[tree.Subquery]:
    """Return those of the expressions `root` that are in no other subquery."""
    return [part for part in walk_tree(root, enters_queries=False) if isinstance(part, tree.Subquery)]


def find_input_aliases(root: object, allows_subqueries: bool = False) -> set[str] | None:
    """Return the sources whose current rows determine the expressions `root`, or None if no rows do.

    With `allows_subqueries`, the caller must check what their queries read.
    """
    aliases, subquery_aliases = set(), set()
    for part in walk_tree(root, enters_queries=False):
        match part:
            case tree.ColumnReference(index=tree.ROW_NUMBER_INDEX) | tree.Aggregate() | tree.GroupingMask():
                return None
            case tree.ColumnReference() | tree.WholeRow():
                aliases.add(part.alias)
            case tree.FunctionCall(function=function):
                if function.returns_set or function.volatility is Volatility.VOLATILE:
                    return None
            case tree.Operation() if part.kind in _ROW_DEPENDENT_KINDS:
                return None
            case tree.Subquery():
                if not allows_subqueries:
                    return None
                subquery_aliases.add(part.alias)
    return aliases - subquery_aliases


def is_row_function(root: object, alias: str) -> bool:
    """Return whether one row of the source `alias` determines the expressions `root`."""
    aliases = find_input_aliases(root)
    return aliases is not None and aliases <= {alias}


def is_correlated(root: object) -> bool:
    """Return whether `root` reads a source or the groups of a query that is not part of it."""
    read_aliases: set[str | None] = set()
    own_aliases: set[str | None] = {""}
    for part in walk_tree(root):
        if isinstance(part, tree.ColumnReference | tree.WholeRow):
            read_aliases.add(part.alias)
        elif isinstance(part, tree.Aggregate | tree.GroupingMask):
            read_aliases.add(part.group_alias)
        else:
            own_aliases.add(part.group_alias if isinstance(part, tree.Select) else getattr(part, "alias", ""))
    return not read_aliases <= own_aliases


def list_outer_cte_names(root: object) -> list[str]:
    """Return the names of the CTEs that `root` reads and does not define."""
    parts = list(walk_tree(root))
    names = {part.name for part in parts if isinstance(part, tree.CteSource)}
    return sorted(names - {part.name for part in parts if isinstance(part, tree.Cte)})


def split_conjunction(
    node: tree.Scalar | None, kind: tree.OperationKind = tree.OperationKind.AND
) -> list[tree.Scalar]:
    if isinstance(node, tree.Operation) and node.kind is kind:
        return [part for argument in node.arguments for part in split_conjunction(argument, kind)]
    return [node] if node else []


def build_conjunction(
    conditions: Sequence[tree.Scalar], kind: tree.OperationKind = tree.OperationKind.AND
) -> tree.Scalar | None:
    return tree.Operation(BOOL, tuple(conditions), kind) if conditions[1:] else next(iter(conditions), None)
