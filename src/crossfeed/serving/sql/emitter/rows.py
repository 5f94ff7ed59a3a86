"""A SELECT whose select list is still open, and the clauses that turn one into another."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace

from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import DuckDbAggregate
from crossfeed.serving.sql.values.comparison import (
    build_equality_key,
    convert_to_text_numeric,
    has_equal_variants,
    is_float_array,
    unify_representations,
)
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.wire.pg_types import FLOAT4, INT8


@dataclass
class Rows:
    """`with_sql SELECT values clauses_sql`. The consumer may select any expressions of `values` instead."""

    values: list[Expression]
    clauses_sql: str
    with_sql: str = ""

    def format_select(self, outputs: Iterable[str] | None = None, quantifier: str = "") -> str:
        outputs = list_stored_parts(self.values) if outputs is None else outputs
        items = ", ".join(f"{sql} AS c{number}" for number, sql in enumerate(outputs, 1))
        return f"{self.with_sql}SELECT {quantifier}{items or 'true AS c1'} {self.clauses_sql}".rstrip()

    def wrap_in_subquery(self, alias: str, quantifier: str = "") -> "Rows":
        return read_subquery(self.format_select(quantifier=quantifier), self.values, alias)

    def append_clause(self, sql: str) -> "Rows":
        return Rows(self.values, f"{self.clauses_sql} {sql}", self.with_sql)


@dataclass
class DerivedTable:
    """A subquery with the alias `alias`, whose columns are added as the enclosing query needs them."""

    alias: str
    names_by_sql: dict[str, str] = field(default_factory=dict)

    def add_column(self, sql: str) -> str:
        name = self.names_by_sql.setdefault(sql, f"c{len(self.names_by_sql) + 1}")
        return nodes.build_column(self.alias, name, name)

    def add_value(self, value: Expression) -> Expression:
        return value.replace_sql(
            self.add_column(value.sql), value.scale_sql and self.add_column(value.scale_sql)
        )

    def add_volatile_value(self, value: Expression) -> Expression:
        """Add a column of its own, since two calls with equal text have different results."""
        value = convert_to_text_numeric(value) if value.scale_sql else value
        while value.sql in self.names_by_sql:
            value = value.replace_sql(f"({value.sql})")
        return self.add_value(value)

    def format_table(self, rows: Rows | None = None) -> str:
        return f"({(rows or Rows([], '')).format_select(self.names_by_sql)}) {self.alias}"


@dataclass
class Grouping(DerivedTable):
    """The subquery that computes the group keys and the aggregates of a SELECT.

    Attributes:
        aggregates: With `masks`, the columns other than `keys`, by their SQL.
        input_aliases: The sources whose rows determine an aggregate's inputs, or None if no rows do.
    """

    keys: list[str] = field(default_factory=list)
    aggregates: dict[str, DuckDbAggregate] = field(default_factory=dict)
    masks: dict[str, tuple[int, ...]] = field(default_factory=dict)
    input_aliases: dict[str, set[str] | None] = field(default_factory=dict)

    def replace_columns(self, replacements: Mapping[str, str]) -> "Grouping":
        """Return a grouping with the same columns, of which some keys and aggregates have other SQL."""
        result = Grouping(self.alias, keys=[replacements.get(key, key) for key in self.keys])
        for sql in self.names_by_sql:
            new_sql = result.format_mask(self.masks[sql]) if sql in self.masks else replacements.get(sql, sql)
            while new_sql in result.names_by_sql:
                new_sql = f"({new_sql})"
            result.add_column(new_sql)
        return result

    def format_mask(self, key_indexes: tuple[int, ...]) -> str:
        return f"grouping({', '.join(self.keys[index] for index in key_indexes)})"

    def add_mask(self, key_indexes: tuple[int, ...]) -> str:
        self.masks[sql := self.format_mask(key_indexes)] = key_indexes
        return self.add_column(sql)

    def add_aggregate(self, aggregate: DuckDbAggregate) -> str:
        self.aggregates[aggregate.sql] = aggregate
        return self.add_column(aggregate.sql)


@dataclass
class TextColumns:
    """The text of the values of `alias` that a correlated subquery reads, if they have equal variants.

    DuckDB evaluates such a subquery once for all outer rows whose columns are equal.
    """

    alias: str
    names_by_sql: dict[str, str] = field(default_factory=dict)

    def add_text(self, sql: str) -> str:
        name = self.names_by_sql.setdefault(sql, f'"crossfeed:text{len(self.names_by_sql)}"')
        return f"{self.alias}.{name}"

    def extend_table(self, table_sql: str) -> str:
        items = ", ".join(f"CAST({sql} AS VARCHAR) AS {name}" for sql, name in self.names_by_sql.items())
        return f"(SELECT *, {items} FROM {table_sql}) {self.alias}"


def list_stored_parts(values: Iterable[Expression]) -> list[str]:
    """Return the columns in which a subquery outputs `values`. A display scale follows its number."""
    return [sql for value in values for sql in (value.sql, value.scale_sql) if sql]


def read_stored_parts(values: Sequence[Expression], alias: str) -> list[Expression]:
    """Return `values` as read from the table `alias`, whose columns are those of `list_stored_parts`."""
    columns = (f"{alias}.c{number}" for number in range(1, 2 * len(values) + 1))
    return [value.replace_sql(next(columns), value.scale_sql and next(columns)) for value in values]


def read_subquery(sql: str, values: Sequence[Expression], alias: str) -> Rows:
    return Rows(read_stored_parts(values, alias), f"FROM ({sql}) {alias}")


def align_columns(rows: Sequence[Sequence[Expression]]) -> list[list[Expression]]:
    """Give the values of each column one DuckDB type, and a `scale_sql` to all of them or to none."""
    aligned: list[list[Expression]] = [[] for _ in rows]
    for column in map(unify_representations, zip(*rows, strict=True)):
        has_scale = any(value.scale_sql for value in column)
        for row, value in zip(aligned, column, strict=True):
            row.append(replace(value, scale_sql=value.display_scale_sql) if has_scale else value)
    return aligned


def has_plain_equality(values: Iterable[Expression]) -> bool:
    """Return whether DuckDB's comparison of the stored parts is PostgreSQL's comparison of `values`."""
    return all(not value.scale_sql and build_equality_key(value) == value.sql for value in values)


def remove_duplicates(rows: Rows, keys: Sequence[Expression], alias: str) -> Rows:
    """Keep the first row for each value of `keys`."""
    if has_plain_equality(keys) and {key.sql for key in keys} == set(list_stored_parts(rows.values)):
        return rows.wrap_in_subquery(alias, "DISTINCT ")
    # An output that is also a key would have the value of any row of its group.
    items = (
        f"coalesce({sql}, NULL)" if has_equal_variants(key.type) else sql
        for key, sql in zip(keys, build_group_keys(keys), strict=True)
    )
    # DuckDB keeps a FLOAT or a list as a sort key, which has no negative zero.
    rows = _cast_floats(rows, lambda value: "VARCHAR" if value.type.element else "DOUBLE")
    rows = rows.wrap_in_subquery(alias, f"DISTINCT ON ({', '.join(items)}) ")
    return _cast_floats(rows, lambda value: value.duckdb_type)


def _cast_floats(rows: Rows, get_target_type: Callable[[Expression], str]) -> Rows:
    values = [
        value.replace_sql(f"CAST({value.sql} AS {get_target_type(value)})")
        if value.type is FLOAT4 or is_float_array(value.type)
        else value
        for value in rows.values
    ]
    return replace(rows, values=values)


def build_group_keys(values: Sequence[Expression]) -> list[str]:
    """Return keys that all differ, and of which none could be read as the position of an output."""
    keys: list[str] = []
    for value in values:
        key = build_equality_key(value)
        while key in keys or (value.is_constant and not key.startswith("coalesce")):
            key = f"coalesce({key}, NULL)"
        keys.append(key)
    return keys


def combine_rows(
    operator: str, keeps_duplicates: bool, operands: Sequence[Rows], aliases: Iterator[str]
) -> Rows:
    """Return the result of a set operation. Only UNION may have more than two `operands`."""
    aligned = align_columns([operand.values for operand in operands])
    operands = [replace(operand, values=values) for operand, values in zip(operands, aligned, strict=True)]
    if (operator == "UNION" and keeps_duplicates) or has_plain_equality(aligned[0]):
        separator = f" {operator} ALL " if keeps_duplicates else f" {operator} "
        sql = separator.join(f"({operand.format_select()})" for operand in operands)
        return read_subquery(sql, aligned[0], next(aliases))
    if operator == "UNION":
        rows = combine_rows(operator, True, operands, aliases)
    else:
        sides = [operand.wrap_in_subquery(next(aliases)) for operand in operands]
        left, right = (
            [_number_duplicates(side, next(aliases)) for side in sides] if keeps_duplicates else sides
        )
        pairs = zip(map(build_equality_key, left.values), map(build_equality_key, right.values), strict=True)
        condition = " AND ".join(f"({key} IS NOT DISTINCT FROM {other_key})" for key, other_key in pairs)
        keyword = "EXISTS" if operator == "INTERSECT" else "NOT EXISTS"
        test = f"{keyword} (SELECT 1 {right.clauses_sql} WHERE {condition})"
        rows = Rows(left.values[: len(aligned[0])], f"{left.clauses_sql} WHERE {test}")
    return rows if keeps_duplicates else remove_duplicates(rows, rows.values, next(aliases))


def _number_duplicates(rows: Rows, alias: str) -> Rows:
    number = f"row_number() OVER (PARTITION BY {', '.join(map(build_equality_key, rows.values))})"
    return replace(rows, values=[*rows.values, Expression(number, INT8)]).wrap_in_subquery(alias)
