"""What a query asks of a scan: deterministic scalar expressions over stored columns, and aggregates."""

from fractions import Fraction
from typing import Literal, Union

import msgspec

from crossfeed.model.plan import InputColumn

Operator = Literal[
    "", "+", "-", "*", "=", "<>", "<", "<=", ">", ">=", "AND", "OR", "NOT", "IS NULL", "IF", "COALESCE",
    "BETWEEN", "CAST", "HOURLY", "IN", "isinf", "isfinite", "epoch_us", "SUMMAND", "QUOTIENT", "//", "%",
    "signbit", "/", "EXACT", "CHECK", "LIMB", "ROUNDED_QUOTIENT", "floor",
    "SHIFT", "SEARCH", "HASH", "HASH PREFIX", "HASH IN", "HASH NOT IN", "POSITIVE_PART",
]  # fmt: skip

_MAX_DENOMINATOR = 10_000

KERNEL_OPERATORS = ("HASH", "HASH PREFIX", "HASH IN", "HASH NOT IN", "POSITIVE_PART")
"""DuckDB cannot compute these."""

Value = Union[InputColumn, "Call"]
"""A column of one of `StoredView.relations`, in its carried type, or an expression."""


class Call(msgspec.Struct, frozen=True, cache_hash=True):
    """The DuckDB expression `template.format(*arguments)`. A constant has no arguments.

    Attributes:
        operator: What `template` computes, if the kernel may implement it. `IF` has pairs of a condition and
            a result, and then a default. `COALESCE` has two or more arguments, and `BETWEEN` three. `NOT`,
            `IS NULL`, `CAST`, `HOURLY` and the functions have one, and the others have two.
            `HOURLY` is any function that
            depends only on the date and the hour of a timestamp, in some time zone. `IN` tests whether
            a value is in a constant list. `SUMMAND` returns its argument, or fails if that is beyond 1e140.
            `QUOTIENT` is the function of `model.exact.quotients`, and `EXACT` one of `EXACT_FUNCTIONS`.
            `LIMB` is a part of a double in fixed point, from `operators.build_limb`. `ROUNDED_QUOTIENT` is
            PostgreSQL's quotient of two exact numbers, rounded to the scale of `sql_type`.
            `SHIFT` shifts the word of an exact number to the right, by the bits in `texts`.
            `SEARCH` tests whether a text has a literal. `group_hashes` builds those of `KERNEL_OPERATORS`.
            `CHECK` returns its first argument, unless its second is true: it then usually fails. Any others
            are for `template`.
        time_zone: The setting under which `template` is evaluated.
        sql_type: The type of the result. If it is empty, DuckDB must bind `template` to find it.
        texts: PostgreSQL's text of a constant or of each element of a constant list, unless one is NULL.
            For `EXACT`, the name of the function, and for `ROUNDED_QUOTIENT` that of the rounding
            function. For `SEARCH`: the literal, a LIKE pattern with `x` in its place, and `lower` or nothing,
            which is applied to the text. For `HASH PREFIX`, the number of bits.
        words: The 64-bit members for `HASH IN` and `HASH NOT IN`.
    """

    template: str
    arguments: tuple[Value, ...] = ()
    operator: Operator = ""
    time_zone: str = "UTC"
    sql_type: str = ""
    texts: tuple[str, ...] = ()
    words: bytes = b""


class Aggregate(msgspec.Struct, frozen=True):
    """An aggregate that ignores NULLs. Only `count` may lack an `argument`.

    | `function` | Arrow type of the result |
    |---|---|
    | `count`, `count_distinct` | int64 |
    | `sum` | decimal128(38, the argument's scale) for integers and decimals, or float64 |
    | `min`, `max` | The argument's |
    | `quantile_cont` | float64 |
    | `quantile_disc`, `quantile_lower`, `quantile_upper` | The argument's |
    | `value_counts` | A list of the distinct `word`s in ascending order, each with its `count` |

    `quantile_lower` and `quantile_upper` are the values at the floor and the ceiling of the index
    `(count - 1) * fraction` in ascending order. `is_summarized` replaces a distinct count or a quantile by
    one of `summaries`.
    """

    function: Literal[
        "count", "count_distinct", "sum", "min", "max",
        "quantile_cont", "quantile_disc", "quantile_lower", "quantile_upper", "value_counts",
    ]  # fmt: skip
    argument: Value | None = None
    fraction: float | Fraction = 0.5
    is_summarized: bool = False


class TopRows(msgspec.Struct, frozen=True):
    """Only the first `row_count` rows by `value` are needed, with their ties. Others may be returned too."""

    value: Value
    is_descending: bool
    has_nulls_first: bool
    row_count: int


def has_exact_rank(fraction: float) -> bool:
    """Return whether `ceil(count * fraction)` is that of the ratio that `fraction` stands for, for any count.

    In floats, `100 * 0.55` exceeds 55. DuckDB discards such an excess, unlike PostgreSQL and `compute_ranks`.
    A relative error of at most 2**-54 is less than half a unit of the product, so rounding removes it.
    """
    ratio = Fraction(fraction).limit_denominator(_MAX_DENOMINATOR)
    return float(ratio) == fraction and Fraction(fraction) - ratio <= ratio / 2**54
