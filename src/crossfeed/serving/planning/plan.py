"""A query as steps, each of which yields the SQL text for its placeholder in the later ones."""

import secrets
from collections.abc import Callable
from typing import Literal, NamedTuple

import msgspec

from crossfeed.model.plan import InputColumn
from crossfeed.model.types import quote_identifier
from crossfeed.serving.scan_requests import Value

PLACEHOLDER_PREFIX = f"p{secrets.token_hex(12)}_"
"""Clients cannot know it, since every placeholder is replaced before DuckDB binds or runs anything."""

MANY_GROUPS_STATE = "CF102"

Decision = tuple[str, int | str]
"""An optimization, and the number or the alias of the node to which it applies."""

Placement = Literal["local", "one shard", "several shards"]
"""Where the views' rows are."""

FormatValue = Callable[[Value], str]


def format_value(value: Value) -> str:
    """Return SQL for `value` over the columns of its view."""
    if isinstance(value, InputColumn):
        return f"scanned.{quote_identifier(value.name)}"
    return value.template.format(*map(format_value, value.arguments))


class SortValue(msgspec.Struct, frozen=True):
    value: Value
    is_descending: bool
    has_nulls_first: bool


class AggregateCall(msgspec.Struct, frozen=True):
    name: str
    arguments: tuple[Value, ...] = ()
    filter: Value | None = None
    is_distinct: bool = False
    order: tuple[SortValue, ...] = ()
    exports_state: bool = False

    @property
    def is_summarized(self) -> bool:
        """Whether it is one of the aggregates that `crossfeed.serving.scan.summaries` can merge."""
        return self.name == "count" if self.is_distinct else self.name in ("quantile_cont", "quantile_disc")

    def format_call(self, format_operand: FormatValue) -> str:
        arguments = ", ".join(map(format_operand, self.arguments)) + format_order(self.order, format_operand)
        sql = f"{quote_identifier(self.name)}({'DISTINCT ' if self.is_distinct else ''}{arguments})"
        if self.filter:
            sql += f" FILTER (WHERE {format_operand(self.filter)})"
        return f"{sql} EXPORT_STATE" if self.exports_state else sql


class GroupOrder(msgspec.Struct, frozen=True):
    """Sorts groups by the result's column `index`. An average is that divided by the column `count_index`."""

    index: int
    is_descending: bool
    has_nulls_first: bool
    count_index: int | None = None


class TopGroups(msgspec.Struct, frozen=True):
    """The first `row_count` groups of all shards, and their ties. Only `order[0]` can be an aggregate."""

    order: tuple[GroupOrder, ...]
    row_count: int


class ScanRequest(msgspec.Struct, frozen=True, cache_hash=True):
    """`SELECT values, aggregates FROM view WHERE conditions`. A column of a value is an output of the view.

    Attributes:
        kind: `groups` has each distinct combination of `values` once, and one row if there are no values.
            `partial groups` may split a group into several, and has no empty one. It also tells apart values
            that compare as equal, such as -0.0 and 0.0. `summarized groups` are partial, but each part has
            the whole group's result for a call that `is_summarized`.
        limit: Only the first rows by `order` are needed. Others may be returned too.
        has_extra_rows: The query may discard some of the rows, so an error in one is not yet the query's.
        table_number: Identifies the rows in the earlier `JoinRequest`s, which may have removed some.
        top: Only these groups are needed. Others may be returned too, with all their parts.
        candidates: The 64-bit hashes of the only groups to return. See `group_search`.
        max_group_count: The scan fails with `MANY_GROUPS_STATE` if it may have more groups.
    """

    view_name: str
    conditions: tuple[Value, ...]
    values: tuple[Value, ...]
    kind: Literal["rows", "groups", "partial groups", "summarized groups"] = "rows"
    aggregates: tuple[AggregateCall, ...] = ()
    order: tuple[SortValue, ...] = ()
    limit: int | None = None
    has_extra_rows: bool = False
    table_number: int | None = None
    top: TopGroups | None = None
    candidates: bytes | None = None
    max_group_count: int | None = None

    def get_aggregate(self, column_index: int) -> AggregateCall | None:
        """Return the call that a column of the result has, or None for one of `values`."""
        return self.aggregates[column_index - len(self.values)] if column_index >= len(self.values) else None

    def counts_key(self, call: AggregateCall) -> bool:
        """Return whether `call` counts the distinct values of a group key, of which a group has 0 or 1."""
        is_count = call.name == "count" and call.is_distinct and len(call.arguments) == 1
        return is_count and not call.filter and call.arguments[0] in self.values

    def has_summary(self, call: AggregateCall) -> bool:
        """Return whether shards return a summary for `call`."""
        return self.kind == "summarized groups" and call.is_summarized and not self.counts_key(call)

    def format_select(self, table_sql: str, format_operand: FormatValue = format_value) -> str:
        """The columns are `c0`, `c1` and so on. There is at least one."""
        outputs = [
            *map(format_operand, self.values),
            *(call.format_call(format_operand) for call in self.aggregates),
        ]
        outputs = outputs or ["true" if self.kind == "rows" else "count(*)"]
        sql = f"SELECT {', '.join(f'{item} AS c{index}' for index, item in enumerate(outputs))}"
        sql += f" FROM {table_sql} scanned"
        if self.conditions:
            sql += f" WHERE {' AND '.join(map(format_operand, self.conditions))}"
        if self.kind != "rows" and self.values:
            sql += f" GROUP BY {', '.join(str(index + 1) for index in range(len(self.values)))}"
        elif self.kind == "partial groups":
            sql += " HAVING count(*) > 0"
        return (
            sql
            if self.limit is None
            else f"{sql}{format_order(self.order, format_operand)} LIMIT {self.limit}"
        )


def format_order(order: tuple[SortValue, ...], format_operand: FormatValue) -> str:
    items = ", ".join(
        f"{format_operand(item.value)} {'DESC' if item.is_descending else 'ASC'} "
        f"NULLS {'FIRST' if item.has_nulls_first else 'LAST'}"
        for item in order
    )
    return f" ORDER BY {items}" if items else ""


Threshold = tuple[int | float | bytes | None, ...]
"""A prefix of a group's sort keys: words or strings. The last may be a float, rounded to the worse side."""


class CandidateRequest(msgspec.Struct, frozen=True):
    """The hashes of a shard's groups that are not among `scan.candidates`, and that may reach `threshold`.

    If there are more than `max_count`, or no `threshold`, the result may have only the likeliest. It then
    also has a NULL. A shard declines if it could not bound the groups, or if an aggregate could fail.
    """

    scan: ScanRequest
    threshold: Threshold | None
    max_count: int
    kind: Literal["candidates"] = "candidates"


class EvaluationRequest(msgspec.Struct, frozen=True):
    """An uncorrelated query whose result is needed first, if it has at most `max_row_count` rows.

    The result becomes one `constant`, a constant list of the distinct `keys`, or a `table`.
    """

    kind: Literal["constant", "keys", "table"]
    sql: str
    max_row_count: int


class JoinedRows(msgspec.Struct, frozen=True):
    """A superset of the rows of the query's table `number`."""

    number: int
    view_name: str
    conditions: tuple[Value, ...]


class KeyMatch(msgspec.Struct, frozen=True):
    """A row of the target table has no effect unless its key equals the key of a row of the source table."""

    target_number: int
    target_key: Value
    source_number: int
    source_key: Value


class JoinRequest(msgspec.Struct, frozen=True):
    """Lets the later scans of `tables` omit rows by `matches`. A source may be from an earlier request."""

    tables: tuple[JoinedRows, ...]
    matches: tuple[KeyMatch, ...]
    kind: Literal["join"] = "join"


Request = ScanRequest | CandidateRequest | EvaluationRequest | JoinRequest


class QueryStep(NamedTuple):
    """If `request` is declined, the query is planned again without `decision`."""

    placeholder: str
    request: Request
    decision: Decision


class MergedColumn(msgspec.Struct, frozen=True):
    """The column `name` of the groups. A `count` is the sum of the partial counts."""

    name: str
    function: Literal["key", "count", "sum", "min", "max"]
    input_name: str


class Finish(msgspec.Struct, frozen=True, cache_hash=True):
    """`SELECT outputs FROM scan WHERE condition ORDER BY order`, with a limit and an offset.

    Its values read the columns of the plan's last scan, which have `column_names`, or else those of `merge`.
    """

    column_names: tuple[str, ...]
    condition: Value | None
    order: tuple[SortValue, ...]
    offset: int
    limit: int | None
    outputs: tuple[Value, ...]
    merge: tuple[MergedColumn, ...] = ()

    @property
    def window(self) -> slice:
        return slice(self.offset, None if self.limit is None else self.offset + self.limit)


class QueryPlan(NamedTuple):
    """`sql` has the query's rows and types, but not its column names. It reads no view.

    `has_joins` and `has_semijoins` tell what DuckDB may plan. An anti join counts as a semijoin.
    `finish` is `sql` as nodes, if it has that form.
    """

    steps: list[QueryStep]
    sql: str
    has_joins: bool
    has_semijoins: bool
    finish: Finish | None = None

    @property
    def is_lookup(self) -> bool:
        """Whether it only returns columns of a view, in any order of the rows."""
        if not self.finish or self.finish.order or [step.request.kind for step in self.steps] != ["rows"]:
            return False
        return all(isinstance(value, InputColumn) for value in self.finish.outputs)
