"""The stages of a plan other than joins. Earlier stages compute their arguments and place their rows."""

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
    | `sum` | The sum of integers or decimals, as a DECIMAL with 38 digits |
    | `exact_sum` | The sum of finite doubles or of numbers in text form, as text with all of its digits |
    | `value` | The argument of the input's only row in the group, or NULL |
    """

    function: Literal["count", "sum", "exact_sum", "value"]
    input_index: int = 0
    arguments: tuple[str, ...] = ()


class Aggregate(BaseOperation, frozen=True):
    """A row for each value of the columns `partition_by`, which all inputs have, followed by `accumulators`.

    The first accumulator counts the rows of input 0. A group exists while that is positive. If the aggregate
    `is_global`, its key is one column that is always true, and that group always exists.

    If it `defers_errors`, an error in a row with a known key does not block the view, but marks all
    accumulators of its group. Those keep their values, so its only reader must be a stage that copies them.
    """

    accumulators: tuple[Accumulator, ...]
    is_global: bool = False
    defers_errors: bool = False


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


Operation = Aggregate | TopRows | UnionAll | Unnest


def has_unique_key(operation: Operation) -> bool:
    """Return whether `operation` has at most one row for each value of its `partition_by`."""
    return isinstance(operation, Aggregate) or (isinstance(operation, TopRows) and operation.limit == 1)
