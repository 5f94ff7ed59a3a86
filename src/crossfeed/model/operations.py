"""The stages of a plan other than joins. Earlier stages compute their arguments and place their rows."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from crossfeed.model.schema import Column

TIE_BREAKER_ERROR_BIT = 1 << 63
"""Set in a tie breaker that has read an error cell as NULL, so that its row loses to those with no error."""


class BaseOperation(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """Produces the relation `name`. If `partition_by` is empty, a row stays in its input's partition.

    Unless it `reports_errors`, it is part of an `Aggregate` whose first input has the same errors.
    """

    name: str = ""
    inputs: tuple[str, ...] = ()
    columns: tuple[Column, ...] = ()
    partition_by: tuple[str, ...] = ()
    reports_errors: bool = True


class Accumulator(msgspec.Struct, frozen=True):
    """One column of an `Aggregate`, computed from the columns `arguments` of one input.

    | `function` | Result |
    |---|---|
    | `count` | The rows whose argument, if there is one, is not NULL |
    | `sum` | The sum of integers or decimals, with 38 digits, or of counts, as a BIGINT |
    | `exact_sum` | The sum of finite doubles, decimals or numbers in text form, as text with all digits |
    | `value` | The argument of the input's only row in the group, or NULL |
    """

    function: Literal["count", "sum", "exact_sum", "value"]
    input_index: int = 0
    arguments: tuple[str, ...] = ()


class Aggregate(BaseOperation, frozen=True):
    """A row for each value of the columns `partition_by`, which all inputs have, followed by `accumulators`.

    The first accumulator counts the rows of input 0, or adds up their counts. A group exists while that is
    positive. If it `is_global`, its key is one column that is always true, and that group always exists.

    If it `defers_errors`, an error in a row with a known key does not block the view, but marks all
    accumulators of its group. Those keep their values, so its only reader must be a stage that copies them.

    If it `keeps_errors`, it has one input, and rows are in one group only if they also have the same error. A
    group has that error in the columns that read it, and its reader decides whether the view is blocked.
    """

    accumulators: tuple[Accumulator, ...]
    is_global: bool = False
    defers_errors: bool = False
    keeps_errors: bool = False


class TopRows(BaseOperation, frozen=True):
    """The first `limit` rows for each value of `partition_by`, each followed by its number from 1.

    `order` has the name and the SQL direction of each sort key. Row ids break the remaining ties. If it
    `has_tie_breaker`, the last key is not the view's own, so any value of it is right, even an error.

    If it `defers_errors`, a row of a known group does not block the view if its existence or its order is
    unknown. It ranks first, with unknown existence, so the reader must make the whole group depend on it.
    """

    order: tuple[tuple[str, str], ...]
    limit: int
    has_tie_breaker: bool = False
    defers_errors: bool = False


class UnionAll(BaseOperation, frozen=True):
    """The rows of all inputs, which have the same columns.

    The first column of a row's key is `id * n + b`, where `b` tells the `n` branches of all unions before it
    apart. `branch_counts` has the `n` of each input. If it is empty, the whole column counts as the id.
    """

    branch_counts: tuple[int, ...] = ()


class Unnest(BaseOperation, frozen=True):
    """A row for each element of the input's last column, which it replaces by the element and its number."""


class Reach(msgspec.Struct, frozen=True, omit_defaults=True):
    """The rows of its partition on which a row's result can depend, besides its peers.

    Attributes:
        preceding: An upper bound on their distance in rows, or None if there is none. So is `following`.
        is_range: Whether the distances are in units of the only sort key, an integer, instead.
        breaks_ties: Whether the rows are in a total order, in which none has peers.
        is_continued: Whether the function has a `continuation`.
    """

    preceding: int | None
    following: int | None
    is_range: bool = False
    breaks_ties: bool = False
    is_continued: bool = False


class FunctionCall(msgspec.Struct, frozen=True):
    """A DuckDB call. `sql` is a format string, in which `{0}` is the first of the columns `arguments`."""

    sql: str
    arguments: tuple[str, ...]

    def format_sql(self, arguments: Sequence[str], window: str = "") -> str:
        return self.sql.format(*arguments, window=window)


class WindowFunction(FunctionCall, frozen=True):
    """In `sql`, `{window}` stands for `PARTITION BY` and `ORDER BY`.

    `continuation` is the SQL of a row's result, given the result `{partial}` over a suffix of the partition,
    the number `row_offset` of the rows before that suffix, and the result `{previous}` of the last of those.
    """

    reach: Reach
    continuation: str = ""


class Window(BaseOperation, frozen=True):
    """Each row of the input, followed by the results of `functions`. Other fields are as in `TopRows`."""

    order: tuple[tuple[str, str], ...]
    functions: tuple[WindowFunction, ...]
    has_tie_breaker: bool = False


class AsOfMatch(BaseOperation, frozen=True):
    """Each row of the left input, followed by the latest time up to its own among the right rows of its key.

    `left_columns` and `right_columns` are the keys and then `time_count` columns of equal fixed-width types,
    which compare in order. If it `is_forward`, the result is the earliest time from its own on. The right
    input is replicated, or both are partitioned by the keys. An error in a right row with a known key is one
    in the result of each left row of that key which it may precede.
    """

    left_columns: tuple[str, ...]
    right_columns: tuple[str, ...]
    time_count: int
    is_strict: bool
    is_forward: bool


class Threshold(AsOfMatch, frozen=True):
    """Each left row, followed by the BOOLEAN result of the comparison with the only right row's time."""


class GroupSummary(BaseOperation, frozen=True):
    """A row for each value of `partition_by`, followed by the aggregates `calls`. It ignores errors.

    If all calls are quantiles of one column of a fixed width, `quantiles` has their functions and fractions.
    """

    calls: tuple[FunctionCall, ...]
    quantiles: tuple[tuple[str, str], ...] = ()


class ConstantRows(BaseOperation, frozen=True):
    """The `row_count` rows of the DuckDB query `sql`, which reads no table. Each range has a part."""

    sql: str
    row_count: int


Operation = (
    Aggregate | TopRows | UnionAll | Unnest | Window | AsOfMatch | Threshold | GroupSummary | ConstantRows
)


def has_unique_key(operation: Operation) -> bool:
    """Return whether `operation` has at most one row for each value of its `partition_by`."""
    return isinstance(operation, Aggregate) or (isinstance(operation, TopRows) and operation.limit == 1)
