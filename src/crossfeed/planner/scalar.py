"""Scalar expressions over variables, as SQL text that composes by concatenation."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace

from crossfeed.model.errors import ConfigError
from crossfeed.model.types import SourceType

MAX_EXPRESSION_LENGTH = 250_000


@dataclass(frozen=True, eq=False)
class Variable:
    """A stored value: a column of one occurrence of a table, or a computed join key.

    Variables compare by identity, so the two sides of a self-join have different ones.
    `is_varchar` says whether it is one of `TableDescription.varchar_columns`.
    """

    name: str
    type: str
    is_varchar: bool = False


@dataclass(frozen=True)
class Scalar:
    """A DuckDB expression of the type `type`, whose SQL is the concatenation of `parts`.

    Attributes:
        is_fallible: False only if evaluation cannot raise an error for any values of the variables.
        is_collated: Whether the expression contains `COLLATE`, so that it may not compare by bytes.
        conjuncts: Of a conjunction that `conjoin_scalars` has built, in the order of their evaluation.
        source_type: That of the value, or of a list's elements.
        is_varchar: Whether PostgreSQL would give it the type `varchar`.
        fails_rarely: Of a fallible join key, whether `can_precompute` is true apart from its guards.
    """

    parts: tuple[str | Variable, ...]
    type: str
    is_fallible: bool = False
    is_collated: bool = False
    conjuncts: tuple["Scalar", ...] = ()
    source_type: SourceType | None = None
    is_varchar: bool = field(default=False, compare=False)
    fails_rarely: bool = field(default=False, compare=False)

    @staticmethod
    def from_variable(variable: Variable) -> "Scalar":
        return Scalar((variable,), variable.type, is_varchar=variable.is_varchar)

    @property
    def variables(self) -> tuple[Variable, ...]:
        """The distinct variables, in order of first use."""
        return tuple(dict.fromkeys(part for part in self.parts if isinstance(part, Variable)))

    @property
    def variable(self) -> Variable | None:
        """The variable, if the expression is nothing else."""
        return self.parts[0] if len(self.parts) == 1 and isinstance(self.parts[0], Variable) else None

    @property
    def may_fail_often(self) -> bool:
        return self.is_fallible and not self.fails_rarely

    def substitute_variables(self, substitutes: Mapping[Variable, Variable]) -> "Scalar":
        parts = (part if isinstance(part, str) else substitutes.get(part, part) for part in self.parts)
        return replace(self, parts=tuple(parts))

    def format_sql(self, format_variable: Callable[[Variable], str]) -> str:
        return "".join(part if isinstance(part, str) else format_variable(part) for part in self.parts)


def compose_scalar(sql_type: str, *pieces: str | Scalar, is_fallible: bool = False) -> Scalar:
    """Concatenate SQL text and operands. The result is also fallible or collated if an operand is."""
    parts: list[str | Variable] = []
    length = 0
    for piece in pieces:
        for part in (piece,) if isinstance(piece, str) else piece.parts:
            length += len(part) if isinstance(part, str) else 1
            parts.append(part)
        if length > MAX_EXPRESSION_LENGTH:
            raise ConfigError(
                f"an expression has more than {MAX_EXPRESSION_LENGTH:,} characters after the expressions "
                "of its aliases, subqueries and views are substituted"
            )
    operands = [piece for piece in pieces if isinstance(piece, Scalar)]
    return Scalar(
        tuple(part for part in parts if part != ""),
        sql_type,
        is_fallible or any(operand.is_fallible for operand in operands),
        any(operand.is_collated for operand in operands),
    )


def cast_scalar(scalar: Scalar, sql_type: str, is_fallible: bool = False) -> Scalar:
    return compose_scalar(sql_type, "CAST(", scalar, f" AS {sql_type})", is_fallible=is_fallible)


def guard_scalar(condition: Scalar | None, scalar: Scalar) -> Scalar:
    """Return an expression that evaluates `scalar` only where `condition` is true, and is NULL elsewhere."""
    if condition is None:
        return scalar
    guarded = compose_scalar(scalar.type, "CASE WHEN ", condition, " THEN ", scalar, " END")
    return replace(
        guarded,
        source_type=scalar.source_type,
        is_varchar=scalar.is_varchar,
        fails_rarely=scalar.fails_rarely,
    )


def conjoin_scalars(conditions: Sequence[Scalar]) -> Scalar | None:
    """Return an expression that is true exactly where all `conditions` are, or None if there are none.

    A fallible condition is evaluated only where all infallible and all earlier conditions are true.
    `AND` would not ensure that, because DuckDB reorders its operands.
    """
    if len(conditions) <= 1:
        return conditions[0] if conditions else None
    conjuncts = tuple(sorted(conditions, key=lambda condition: condition.is_fallible))
    pieces: list[str | Scalar] = []
    for condition in conditions:
        if not condition.is_fallible:
            pieces += [" AND ", condition]
    ordered = [compose_scalar("BOOLEAN", *pieces[1:])] if pieces else []
    ordered += [condition for condition in conditions if condition.is_fallible]
    if len(ordered) == 1:
        return replace(ordered[0], conjuncts=conjuncts)
    branches = [piece for guard in ordered[:-1] for piece in (" WHEN (", guard, ") IS NOT TRUE THEN false")]
    return replace(
        compose_scalar("BOOLEAN", "CASE", *branches, " ELSE ", ordered[-1], " END"), conjuncts=conjuncts
    )
