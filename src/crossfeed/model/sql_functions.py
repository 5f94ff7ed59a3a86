"""What the planner and the engine know about the failures of DuckDB's scalar functions and operators.

A function that is not listed can fail, evaluates all of its arguments, and has no failure that is known to
escape `TRY`. Expressions are passed as DuckDB prints them.
"""

import re
from typing import Literal, NamedTuple


class FunctionTraits(NamedTuple):
    """The behavior of one function.

    Attributes:
        failure: `never` if it accepts all values, `pattern` if it does given constants after its first
            argument, `caught` if `TRY` catches every failure, and `uncaught` if it lets some through.
        uncaught_arguments: A pattern for the text after `name(` in the calls that have `uncaught` failures.
        is_lazy: Whether an argument is evaluated only where the earlier ones leave the result undecided.
    """

    failure: Literal["never", "pattern", "caught", "uncaught", "unknown"] = "unknown"
    uncaught_arguments: str = ""
    is_lazy: bool = False


_NAMES_BY_TRAITS = {
    FunctionTraits("never"): "lower upper trim ltrim rtrim length len replace concat || md5 "
    "translate starts_with ends_with ~~ !~~ ~~* !~~*",
    FunctionTraits("pattern"): "regexp_matches regexp_full_match",
    FunctionTraits("caught"): "+ - * / // % abs ceil ceiling floor round trunc",
    FunctionTraits("uncaught"): "timezone make_timestamptz time_bucket "
    "like_escape not_like_escape ilike_escape not_ilike_escape",
    # The format has the name of a time zone.
    FunctionTraits("uncaught", ".*(?-i:%Z)"): "strptime",
    # The specifier is not a literal.
    FunctionTraits("uncaught", r"(?!'\w+',)"): "date_trunc date_part date_diff date_sub "
    "datetrunc datepart datediff datesub",
    FunctionTraits(is_lazy=True): "case coalesce ifnull if and or",
}
_FUNCTIONS = {name: traits for traits, names in _NAMES_BY_TRAITS.items() for name in names.split()}

_UNCAUGHT_FAILURE_PATTERN = re.compile(
    "|".join(
        rf'\b{name}"?\({traits.uncaught_arguments}'
        for name, traits in _FUNCTIONS.items()
        if traits.failure == "uncaught"
    ),
    re.IGNORECASE | re.DOTALL,
)
_LAZY_CALL_PATTERN = re.compile(
    rf"\b({'|'.join(name for name, traits in _FUNCTIONS.items() if traits.is_lazy)})\b", re.IGNORECASE
)
_GROUP_PATTERN = re.compile(r"'[^']*'|[(\[][^()\[\]']*[)\]]")  # A string, or innermost brackets.
_DIMENSION_PATTERN = re.compile(r"\barray_length\([^()\[']*,(?! 1\))")


def get_function_traits(name: str) -> FunctionTraits:
    return _FUNCTIONS.get(name.lower(), FunctionTraits())


def has_lazy_call(sql: str) -> bool:
    return bool(_LAZY_CALL_PATTERN.search(sql))


def has_uncaught_failure(sql: str) -> bool:
    """Return whether `sql` has a call with a failure that `TRY` does not catch."""
    return bool(_UNCAUGHT_FAILURE_PATTERN.search(sql)) or _has_fallible_dimension(sql.lower())


def _has_fallible_dimension(sql: str) -> bool:
    """Return whether `sql` calls `array_length` with a second argument other than the literal 1."""
    while not _DIMENSION_PATTERN.search(sql):
        sql, group_count = _GROUP_PATTERN.subn("_", sql)
        if not group_count or "array_length(" not in sql:
            return False
    return True
