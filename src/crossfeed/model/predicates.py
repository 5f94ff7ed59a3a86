"""Conditions on one table that are simple enough for a source to evaluate."""

from collections.abc import Callable, Collection, Iterable
from typing import Literal

import msgspec

from crossfeed.model.cell_errors import get_error_column_name
from crossfeed.model.types import quote_literal

Operator = Literal["IN", "NOT IN", "<", "<=", ">", ">=", "IS NULL", "IS NOT NULL", "IS ERROR"]
"""No value passes `IS ERROR`. So it selects only error cells, which pass every comparison."""

_MAX_CLAUSE_COUNT = 16


class Comparison(msgspec.Struct, frozen=True):
    """`column operator values`, with DuckDB's meaning: text compares by its bytes, and NULL fails.

    Attributes:
        values: Constants of the column's type in DuckDB's text form, none of them NULL.
        modulus: If positive, the integer column is replaced by `column % modulus`, which has its sign.
    """

    column: str
    operator: Operator
    values: tuple[str, ...] = ()
    modulus: int = 0


Predicate = tuple[tuple[Comparison, ...], ...]
"""A conjunction of clauses, each a disjunction of comparisons. The empty predicate accepts every row."""


def list_predicate_columns(predicate: Predicate) -> list[str]:
    return list(dict.fromkeys(comparison.column for clause in predicate for comparison in clause))


def format_predicate(predicate: Predicate, format_column: Callable[[str], str]) -> str:
    """Return `predicate` as DuckDB SQL, in which a string constant takes the type of its column."""

    def format_comparison(comparison: Comparison) -> str:
        if comparison.operator == "IS ERROR":
            return "false"
        modulus = f" % {comparison.modulus}" if comparison.modulus else ""
        values = f" ({', '.join(map(quote_literal, comparison.values))})" if comparison.values else ""
        return f"{format_column(comparison.column)}{modulus} {comparison.operator}{values}"

    return " AND ".join(f"({' OR '.join(map(format_comparison, clause))})" for clause in predicate) or "true"


def accept_error_cells(predicate: Predicate, column_names: Collection[str]) -> Predicate:
    """Let each clause also pass if one of its columns has an error, by an error column in `column_names`."""

    def extend_clause(clause: tuple[Comparison, ...]) -> tuple[Comparison, ...]:
        error_names = dict.fromkeys(get_error_column_name(comparison.column) for comparison in clause)
        return (*clause, *(Comparison(name, "IS NOT NULL") for name in error_names if name in column_names))

    return tuple(map(extend_clause, predicate))


def unite_predicates(predicates: Iterable[Predicate]) -> Predicate:
    """Return a predicate that accepts at least the rows that one of the non-empty `predicates` accepts."""
    united, *others = dict.fromkeys(predicates)
    for other in others:
        clauses = (tuple(dict.fromkeys(left + right)) for left in united for right in other)
        united = tuple(sorted(dict.fromkeys(clauses), key=len)[:_MAX_CLAUSE_COUNT])
    return united
