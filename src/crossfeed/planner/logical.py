"""The logical plan: tables, conditions and left joins, with all views and subqueries inlined."""

from dataclasses import dataclass

from crossfeed.model.schema import TableDescription
from crossfeed.planner.scalar import Scalar, Variable


@dataclass(frozen=True, eq=False)
class Scan:
    """One occurrence of a source table. `variables` has its columns by name; `label` names it in errors."""

    label: str
    table: TableDescription
    variables: dict[str, Variable]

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
        variables = {variable for scan in self.scans for variable in scan.variables.values()}
        return variables.union(*(step.right.variables for step in self.steps if isinstance(step, LeftJoin)))
