"""What the emitter passes to a template or to the fallback."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from crossfeed.serving.sql.values.catalog import Function
from crossfeed.serving.sql.values.comparison import build_sort_key
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.wire.pg_types import PgType


class SortItem(NamedTuple):
    value: Expression
    is_descending: bool
    has_nulls_first: bool

    @property
    def direction_sql(self) -> str:
        return (
            f"{'DESC' if self.is_descending else 'ASC'} NULLS {'FIRST' if self.has_nulls_first else 'LAST'}"
        )

    @property
    def sql(self) -> str:
        return f"{build_sort_key(self.value)} {self.direction_sql}"


class DuckDbAggregate(NamedTuple):
    """A call of one of DuckDB's aggregates. A call in the query may need several."""

    name: str
    arguments: tuple[str, ...]
    is_distinct: bool = False
    order: tuple[SortItem, ...] = ()
    filter_sql: str | None = None

    @property
    def sql(self) -> str:
        sql = f"{self.name}({'DISTINCT ' if self.is_distinct else ''}{', '.join(self.arguments)}"
        if self.order:
            sql += f" ORDER BY {', '.join(item.sql for item in self.order)}"
        return sql + (f") FILTER (WHERE {self.filter_sql})" if self.filter_sql else ")")


@dataclass(frozen=True)
class AggregateClauses:
    """The clauses of a call to an aggregate or a window function.

    Attributes:
        order: ORDER BY within the call, or WITHIN GROUP if `is_ordered_set`. In that case the call's
            arguments are the direct ones only.
        window_sql: What follows OVER, with its parentheses.
        add_aggregate: Moves an aggregate call to the subquery that groups, and returns the reference to it.
    """

    is_distinct: bool = False
    order: tuple[SortItem, ...] = ()
    is_ordered_set: bool = False
    filter_sql: str | None = None
    window_sql: str | None = None
    add_aggregate: Callable[[DuckDbAggregate], str] | None = None

    def build_call(self, name: str, *arguments: str, is_ordered: bool = False) -> str:
        """Return a call of DuckDB's function `name` with these clauses, and ORDER BY only if `is_ordered`.

        DISTINCT compares `arguments` as DuckDB does, so they must be equality keys.
        """
        order = tuple(item for item in self.order if is_ordered and not item.value.is_constant)
        call = DuckDbAggregate(name, arguments, self.is_distinct, order, self.filter_sql)
        return self.add_aggregate(call) if self.add_aggregate else f"{call.sql} OVER {self.window_sql}"


@dataclass(slots=True)
class Call:
    """A call of a function, which may implement an operator or a cast.

    Attributes:
        time_zone: The session's `TimeZone`, which the DuckDB connection has too.
        operator: Such as `<=`, if the query has an operator here.
        is_variadic: Whether the last argument is the array of the VARIADIC arguments.
        clauses: Set for an aggregate or a window function.
        date_style: The session's `DateStyle`, which only PostgreSQL applies.
        has_other_rules: As in `time_zones`, for the name of a zone.
        is_evaluated_once: Whether a set-returning call is proven to have at most one input row.
    """

    function: Function
    arguments: tuple[Expression, ...]
    result_type: PgType
    time_zone: str
    operator: str | None = None
    is_variadic: bool = False
    clauses: AggregateClauses | None = None
    date_style: str = "ISO, MDY"
    has_other_rules: Callable[[str], bool] = lambda _: False
    is_evaluated_once: bool = False
