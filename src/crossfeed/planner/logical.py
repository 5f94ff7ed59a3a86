"""The logical tree of a view, with all views and subqueries inlined.

The binder produces `Block`s, which are joins in no particular order. The rule `order_joins` replaces each by
`Filter`s and `EquiJoin`s. The leaves are tables, and `Derived` relations, which have trees of their own.
"""

import functools
from collections.abc import Callable
from dataclasses import KW_ONLY, dataclass, replace
from typing import ClassVar, Literal

from crossfeed.model.operations import Operation
from crossfeed.model.plan import ROW_ID_COLUMN, MatchLimit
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

    def __post_init__(self) -> None:
        if not self.primary_key:
            self.variables.setdefault(ROW_ID_COLUMN.name, Variable(ROW_ID_COLUMN.name, ROW_ID_COLUMN.type))

    @property
    def primary_key(self) -> tuple[Variable, ...]:
        return tuple(self.variables[name] for name in self.table.schema.primary_key)

    @property
    def indicator(self) -> Variable:
        return self.primary_key[0] if self.primary_key else self.variables[ROW_ID_COLUMN.name]

    @property
    def estimated_row_count(self) -> int:
        return max(self.table.estimated_row_count, 0)


@dataclass(frozen=True, eq=False)
class Derived:
    """A relation that is computed apart from the block that reads it. Most fields are as in `Scan`.

    Attributes:
        indicator: A variable that is never NULL.
        optional: The variables that are left out unless the reader uses them.
        is_repeating_domain: Whether it is the domain of a subquery, and has many rows for each join key.
        is_driver: Whether it should be the left side of its join, which a `MatchLimit` requires.
    """

    label: ClassVar[str] = "a subquery"
    variables: dict[str, Variable]
    indicator: Variable
    estimated_row_count: int
    _: KW_ONLY
    optional: frozenset[Variable] = frozenset()
    is_projected: bool = False
    is_repeating_domain: bool = False
    is_driver: bool = False

    @property
    def primary_key(self) -> tuple[Variable, ...]:
        """The variables whose equal values are in one partition, if any."""
        return ()

    def get_name(self, variable: Variable) -> str:
        return next(name for name, other in self.variables.items() if other is variable)


@dataclass(frozen=True, eq=False)
class Projection(Derived):
    """The stored outputs of `source`, which have the names of `variables`, grouped by `partition_by`.

    `match_limit` says which matches of each row of the relation that `is_driver` all readers need.
    """

    source: "LogicalView"
    partition_by: tuple[str, ...]
    match_limit: MatchLimit | None = None
    is_replicated: bool = False


@dataclass(frozen=True, eq=False)
class UniqueProjection(Projection):
    """A projection that has at most one row for each value of `partition_by`."""

    @property
    def primary_key(self) -> tuple[Variable, ...]:
        return tuple(self.variables[name] for name in self.partition_by)


@dataclass(frozen=True, eq=False)
class Applied(Derived):
    """The result of `operation`, which has no name, inputs or columns yet."""

    operation: Operation
    inputs: tuple[Derived, ...]

    @property
    def primary_key(self) -> tuple[Variable, ...]:
        return tuple(self.variables[name] for name in self.operation.partition_by)


@dataclass(frozen=True)
class Inequality:
    """`lesser < greater`, or `<=` unless it `is_strict`. The sides are rows of equal fixed-width types."""

    lesser: tuple[Scalar, ...]
    greater: tuple[Scalar, ...]
    is_strict: bool


@dataclass(frozen=True)
class Band:
    """`lesser <= greater + distance`, for two numbers, or for two times and a number of seconds."""

    lesser: Scalar
    greater: Scalar
    distance: int


@dataclass(frozen=True, eq=False)
class Predicate:
    """One conjunct of an `ON` or `WHERE` clause.

    Attributes:
        scope: The tables that the clause's `FROM` joins, apart from the right sides of left joins.
        keys: If `condition` is an equality that can be a join key: two expressions whose carried values
            are equal, by the rules of `plan.Join`, exactly where `condition` is true.
        inequality: The same condition, if it has that form.
        bands: What the condition implies.
    """

    condition: Scalar
    scope: frozenset[Scan | Derived]
    keys: tuple[Scalar, Scalar] | None = None
    inequality: Inequality | None = None
    bands: tuple[Band, ...] = ()


@dataclass(frozen=True, eq=False)
class LeftJoin:
    """A left join to `right`, whose left side is any relation that has the other variables it uses.

    A join to a single row uses none, so `left_variables` say which relation was its left side in the SQL.
    """

    right: "Block"
    predicates: tuple[Predicate, ...]
    left_variables: tuple[Variable, ...] = ()


@dataclass(frozen=True)
class Block:
    """The Cartesian product of `scans`, with `steps` applied in order.

    Steps are in the order in which the SQL reads: subqueries, then joins from left to right, then `WHERE`.
    """

    scans: tuple[Scan | Derived, ...]
    steps: tuple[Predicate | LeftJoin, ...] = ()

    @property
    def variables(self) -> set[Variable]:
        return set(self.list_variables())

    def add_steps(self, *steps: Predicate | LeftJoin) -> "Block":
        return Block(self.scans, self.steps + steps)

    def list_variables(self) -> list[Variable]:
        return [variable for scan in self.list_all_scans() for variable in scan.variables.values()]

    def list_predicates(self) -> list[Predicate]:
        """Return the conditions of `steps`, without those within the right sides of left joins."""
        return [
            item
            for step in self.steps
            for item in (step.predicates if isinstance(step, LeftJoin) else [step])
        ]

    def list_all_scans(self) -> list[Scan | Derived]:
        """Return `scans`, and those of the right sides of left joins."""
        right_sides = (step.right for step in self.steps if isinstance(step, LeftJoin))
        return [*self.scans, *(scan for right in right_sides for scan in right.list_all_scans())]


@dataclass(frozen=True)
class AsOfRequest:
    """An `AsOfMatch` of some left rows with `right`. `pairs` and `times` each have a left and a right value.

    An error in one of the `checked_values` of a right row counts like one in its time.
    """

    right: Block
    pairs: tuple[tuple[Scalar, Scalar], ...]
    times: tuple[tuple[Scalar, Scalar], ...]
    results: tuple[Variable, ...]
    is_strict: bool
    is_forward: bool
    checked_values: tuple[Scalar, ...] = ()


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
    pruning_pairs: tuple[KeyPair, ...] = ()


LogicalNode = Scan | Derived | Block | Filter | EquiJoin


@dataclass(frozen=True)
class LogicalView:
    """The expressions `outputs`, with their column names, over the rows of `root`."""

    root: LogicalNode
    outputs: tuple[tuple[str, Scalar], ...]


def rewrite_blocks(view: LogicalView, rewrite_block: Callable[[Block], LogicalNode]) -> LogicalView:
    """Rewrite the root block of `view` and of each derived relation in it, innermost first."""

    def rewrite_root(view: LogicalView) -> LogicalView:
        assert isinstance(view.root, Block)
        return replace(view, root=rewrite_block(view.root))

    return rewrite_views(view, rewrite_root)


def rewrite_views(view: LogicalView, rewrite: Callable[[LogicalView], LogicalView]) -> LogicalView:
    """Like `rewrite_blocks`, for a rule that also changes outputs."""

    def rewrite_view(view: LogicalView) -> LogicalView:
        assert isinstance(view.root, Block)
        return rewrite(replace(view, root=rewrite_leaves(view.root)))

    def rewrite_leaves(block: Block) -> Block:
        scans = (rewrite_derived(scan) if isinstance(scan, Derived) else scan for scan in block.scans)
        steps = (
            replace(item, right=rewrite_leaves(item.right)) if isinstance(item, LeftJoin) else item
            for item in block.steps
        )
        return Block(tuple(scans), tuple(steps))

    @functools.cache  # A relation may have several readers.
    def rewrite_derived(relation: Derived) -> Derived:
        if isinstance(relation, Applied):
            return replace(relation, inputs=tuple(map(rewrite_derived, relation.inputs)))
        assert isinstance(relation, Projection)
        return replace(relation, source=rewrite_view(relation.source))

    return rewrite_view(view)


def is_infallible_filter(step: Predicate | LeftJoin, scan: Scan | Derived) -> bool:
    """Return whether `step` is a condition that reads only `scan`, and may precede any other."""
    return (
        isinstance(step, Predicate)
        and not step.condition.is_fallible
        and set(scan.variables.values()).issuperset(step.condition.variables)
    )
