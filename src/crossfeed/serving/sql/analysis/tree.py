"""The typed tree of a query. Names are resolved, every cast is explicit, and nodes compare by identity."""

from __future__ import annotations

from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Literal, NamedTuple

from crossfeed.serving.sql.values.catalog import Function, Operator
from crossfeed.serving.wire.pg_types import PgType

ALIAS_PREFIX = "crossfeed_"
"""In a subquery, DuckDB reads `alias.name` as a field if an inner column is named like the outer alias."""
ROW_NUMBER_INDEX = -1
"""The index of a column that numbers the rows of a source in any order."""


@dataclass(eq=False, slots=True)
class Scalar:
    type: PgType


@dataclass(eq=False, slots=True)
class Constant(Scalar):
    """`offset` is that of its literal among the bytes of the query's text, or -1."""

    text: str | None
    offset: int = -1


@dataclass(eq=False, slots=True)
class Parameter(Scalar):
    index: int


@dataclass(eq=False, slots=True)
class ServerValue(Scalar):
    """A value for which PostgreSQL evaluates `sql`, such as a literal of a type that has no decoder."""

    sql: str
    is_stable: bool = False
    offset: int = -1


@dataclass(eq=False, slots=True)
class ClockValue(Scalar):
    """The start of the transaction, cast to `type_sql`."""

    type_sql: str


@dataclass(eq=False, slots=True)
class ColumnReference(Scalar):
    """`alias` is that of a source, or a `Select.group_alias`. In that case `index` is a group key's."""

    alias: str
    index: int


@dataclass(eq=False, slots=True)
class WholeRow(Scalar):
    alias: str
    names: tuple[str, ...]


@dataclass(eq=False, slots=True)
class Variable(Scalar):
    """Stands for a value that an enclosing node supplies."""


@dataclass(eq=False, slots=True)
class Application(Scalar):
    """A node whose value follows from the values of `arguments` in the same row."""

    arguments: tuple[Scalar, ...]


class OperationKind(Enum):
    AND = auto()
    OR = auto()
    NOT = auto()
    CASE = auto()  # The arguments are pairs of a condition and a result, then the default.
    COALESCE = auto()
    GREATEST = auto()
    LEAST = auto()
    ARRAY = auto()
    ELEMENT = auto()
    SLICE = auto()
    RELABEL = auto()  # A cast that keeps the bytes.
    TEXT_CAST = auto()  # A cast through the output and input functions.
    ROW_NUMBER = auto()  # Of the input row of a select list, in any order.
    ORDINALITY = auto()  # Among the rows that the arguments, set-returning calls, return for one input row.


@dataclass(eq=False, slots=True)
class Operation(Application):
    kind: OperationKind


@dataclass(eq=False, slots=True)
class Predicate(Application):
    """`keywords` is `IS NULL`, `IS NOT TRUE` or the like."""

    keywords: str


@dataclass(eq=False, slots=True)
class FunctionCall(Application):
    function: Function
    operator: str | None = None
    is_variadic: bool = False


@dataclass(eq=False, slots=True)
class OperatorTest(Application):
    """`a operator ANY (array)`, `a operator ALL (array)` or `a IS DISTINCT FROM b`."""

    operator: Operator
    kind: Literal["ANY", "ALL", "DISTINCT"]


@dataclass(eq=False, slots=True)
class Binding(Application):
    """`body` with the argument as `variable`, or the array of `body` for each of the argument's elements."""

    variable: Variable
    body: Scalar
    is_per_element: bool = False


@dataclass(eq=False, slots=True)
class Row(Application):
    names: tuple[str, ...]


@dataclass(eq=False, slots=True)
class FieldSelection(Application):
    index: int


class SortKey(NamedTuple):
    value: Scalar
    is_descending: bool
    has_nulls_first: bool


class FrameBound(NamedTuple):
    offset: Scalar | None
    keywords: str


class Window(NamedTuple):
    partition: tuple[Scalar, ...]
    order: tuple[SortKey, ...]
    unit: str
    start: FrameBound
    end: FrameBound
    exclusion: str


@dataclass(eq=False, slots=True)
class Aggregate(Scalar):
    """A call over `window`, or else over the groups that have the alias `group_alias`."""

    call: FunctionCall
    filter: Scalar | None
    window: Window | None = None
    group_alias: str = ""
    is_distinct: bool = False
    order: tuple[SortKey, ...] = ()
    is_ordered_set: bool = False


@dataclass(eq=False, slots=True)
class GroupingMask(Scalar):
    group_alias: str
    key_indexes: tuple[int, ...]


@dataclass(eq=False, slots=True)
class Subquery(Scalar):
    """`test` is evaluated for each row, whose columns have the alias `alias`."""

    kind: str
    query: Query
    alias: str
    test: Scalar | None


class TableSource(NamedTuple):
    """`planning.rules` set `conditions` for a view, whose scan applies them. They read no other source.

    Each is the conjunction of the parts of one clause.
    """

    alias: str
    oid: int
    name: str
    conditions: tuple[Scalar, ...] | None = None


class QuerySource(NamedTuple):
    alias: str
    query: Query


class CteSource(NamedTuple):
    alias: str
    name: str


class ValuesSource(NamedTuple):
    alias: str
    rows: list[tuple[Scalar, ...]]


class FunctionSource(NamedTuple):
    """Each call has the types of its fields if it returns records."""

    alias: str
    calls: list[tuple[Scalar, tuple[PgType, ...]]]
    has_ordinality: bool


class Join(NamedTuple):
    kind: str
    left: Source
    right: Source
    condition: Scalar | None


Source = TableSource | QuerySource | CteSource | ValuesSource | FunctionSource | Join


class Cte(NamedTuple):
    """`name` is unique in the statement, as aliases are. `is_materialized` is PostgreSQL's decision."""

    name: str
    query: Query
    is_recursive: bool
    is_materialized: bool


@dataclass(eq=False, kw_only=True)
class Select:
    """A node that is both an output and a key in `distinct_keys` or `order` is evaluated once.

    Attributes:
        group_alias: Set if the rows are grouped. All clauses after `group_keys` then read the groups.
        grouping_sets: Indexes into `group_keys`. None for a plain GROUP BY.
        window_keys: The nodes that the windows partition and sort by.
        tie_key_count: How many keys of `order` WITH TIES compares. None for all.
        window_calls: The calls over its windows.
        volatile_aggregates: The calls over its groups or windows whose inputs have a volatile call.
        set_call_count: Of the set-returning calls in the select list, or 0 without one at this level.
        lateral_aliases: Of the sources that read an earlier source.
        numbered_aliases: Of the sources whose column `ROW_NUMBER_INDEX` may be read.
        has_projected_call: Whether the second source, a call, is evaluated in a select list over the first.
    """

    ctes: list[Cte] = field(default_factory=list)
    sources: list[Source]
    condition: Scalar | None = None
    group_alias: str | None = None
    group_keys: tuple[Scalar, ...] = ()
    grouping_sets: list[tuple[int, ...]] | None = None
    having: Scalar | None = None
    window_keys: tuple[Scalar, ...] = ()
    outputs: tuple[Scalar, ...]
    distinct_keys: tuple[Scalar, ...] = ()
    order: tuple[SortKey, ...] = ()
    limit: Scalar | None = None
    offset: Scalar | None = None
    has_ties: bool = False
    tie_key_count: int | None = None
    volatile_aggregates: list[Aggregate] = field(default_factory=list)
    window_calls: list[Aggregate] = field(default_factory=list)
    set_call_count: int = 0
    lateral_aliases: set[str] = field(default_factory=set)
    numbered_aliases: set[str] = field(default_factory=set)
    has_projected_call: bool = False

    @property
    def windows(self) -> list[Window]:
        return [call.window for call in self.window_calls if call.window]

    @property
    def types(self) -> list[PgType]:
        return [output.type for output in self.outputs]


@dataclass(eq=False)
class SetOperation:
    """The columns of every operand have the types `types`."""

    operator: str
    keeps_duplicates: bool
    operands: list[Query]
    types: list[PgType]


Query = Select | SetOperation
