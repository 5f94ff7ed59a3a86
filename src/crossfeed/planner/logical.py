"""The logical tree of a view, with all views and subqueries inlined. It says nothing about partitions.

The binder produces `Block`s, which are joins in no particular order. The rule `order_joins` replaces each by
`Filter`s and `EquiJoin`s.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Literal

from crossfeed.model.schema import TableDescription
from crossfeed.planner.scalar import Scalar, Variable

JoinKind = Literal["inner", "left"]


@dataclass(frozen=True, eq=False)
class Scan:
    """One occurrence of a source table. `variables` has its columns by name; `label` names it in errors.

    If it `is_projected`, joins read a copy of the used columns, which an update of any other leaves
    unchanged.
    """

    label: str
    table: TableDescription
    variables: dict[str, Variable]
    is_projected: bool = False

    @property
    def primary_key(self) -> tuple[Variable, ...]:
        return tuple(self.variables[name] for name in self.table.schema.primary_key)


@dataclass(frozen=True, eq=False)
class Predicate:
    """One conjunct of an `ON` or `WHERE` clause.

    Attributes:
        scope: The tables that the clause's `FROM` joins, apart from the right sides of left joins.
        keys: If `condition` is an equality that can be a join key: two expressions whose carried values
            are equal, by the rules of `plan.Join`, exactly where `condition` is true.
    """

    condition: Scalar
    scope: frozenset[Scan]
    keys: tuple[Scalar, Scalar] | None = None


@dataclass(frozen=True, eq=False)
class LeftJoin:
    """A left join to `right`, whose left side is any relation that has the other variables it uses."""

    right: "Block"
    predicates: tuple[Predicate, ...]


@dataclass(frozen=True)
class Block:
    """The Cartesian product of `scans`, with `steps` applied in order.

    Steps are in the order in which the SQL reads: subqueries, then joins from left to right, then `WHERE`.
    """

    scans: tuple[Scan, ...]
    steps: tuple[Predicate | LeftJoin, ...] = ()

    @property
    def variables(self) -> set[Variable]:
        return {variable for scan in self.list_all_scans() for variable in scan.variables.values()}

    def list_all_scans(self) -> list[Scan]:
        """Return `scans`, and those of the right sides of left joins."""
        right_sides = (step.right for step in self.steps if isinstance(step, LeftJoin))
        return [*self.scans, *(scan for right in right_sides for scan in right.list_all_scans())]


@dataclass(frozen=True)
class KeyPair:
    """An equality between the two sides of a join. `condition` is the same equality as an expression."""

    left: Scalar
    right: Scalar
    condition: Scalar


@dataclass(frozen=True, eq=False)
class Filter:
    source: "LogicalNode"
    condition: Scalar


@dataclass(frozen=True, eq=False)
class EquiJoin:
    """`left` joined to `right` where all `pairs` are equal and all `conditions` are true. `left` drives."""

    kind: JoinKind
    left: "LogicalNode"
    right: "LogicalNode"
    pairs: tuple[KeyPair, ...]
    conditions: tuple[Scalar, ...]


LogicalNode = Scan | Block | Filter | EquiJoin


@dataclass(frozen=True)
class LogicalView:
    """The expressions `outputs`, with their column names, over the rows of `root`."""

    root: LogicalNode
    outputs: tuple[tuple[str, Scalar], ...]


def rewrite_blocks(view: LogicalView, rewrite_block: Callable[[Block], LogicalNode]) -> LogicalView:
    return replace(view, root=rewrite_block(view.root)) if isinstance(view.root, Block) else view
