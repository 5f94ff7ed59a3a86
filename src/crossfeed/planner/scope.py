"""Resolves column names and `*` in a `FROM` clause, by DuckDB's rules."""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace

from crossfeed.model.errors import ConfigError
from crossfeed.planner.sandbox import get_catalog_name
from crossfeed.planner.scalar import Scalar
from crossfeed.planner.syntax import Node

_TYPE_WITH_FIELDS_PATTERN = re.compile(r"JSON|VARIANT|(STRUCT|MAP|UNION)\(.*\)", re.DOTALL)


@dataclass(frozen=True)
class ScopeColumn:
    """A column that SQL can name.

    Attributes:
        qualifier: The lowercase dotted name of its table, or its table's alias.
        value: Its value, or the error to raise when a column that cannot be read is used.
        is_merged: Whether `USING` merged it into an earlier column, so that only a qualified name finds it.
    """

    qualifier: tuple[str, ...]
    name: str
    value: Scalar | ConfigError
    is_merged: bool = False

    def get_scalar(self) -> Scalar:
        if isinstance(self.value, ConfigError):
            raise self.value
        return self.value

    @property
    def path(self) -> list[str]:
        """Its fully qualified name in DuckDB."""
        catalog = [get_catalog_name(name) for name in self.qualifier[:-1][:1]]
        return [*catalog, *self.qualifier[len(catalog) :], self.name]

    def matches_qualifier(self, names: Sequence[str]) -> bool:
        qualifier = tuple(name.lower() for name in names)
        omits_schema = len(self.qualifier) == 3 and qualifier == self.qualifier[::2]
        return omits_schema or qualifier == self.qualifier[-len(qualifier) :]

    def matches_name(self, names: Sequence[str]) -> bool:
        if names[-1].lower() != self.name.lower():
            return False
        return self.matches_qualifier(names[:-1]) if len(names) > 1 else not self.is_merged


@dataclass(frozen=True)
class Scope:
    """The names that an expression can use, in order of precedence.

    Attributes:
        columns: The columns of the `FROM` clause, or of the join whose condition this is.
        outer: In `FROM a, b JOIN c ON condition`, the scope of `a`.
        aliases: The aliases of the select list, by lowercase name.
    """

    columns: tuple[ScopeColumn, ...]
    outer: "Scope | None" = None
    aliases: dict[str, Scalar] = field(default_factory=dict)

    def find_column(self, names: Sequence[str]) -> ScopeColumn | None:
        """Return the column whose possibly qualified name is `names`."""
        matches = [column for column in self.columns if column.matches_name(names)]
        if len(matches) > 1:
            candidates = " or ".join(".".join((*column.qualifier, column.name)) for column in matches)
            raise ConfigError(f'the column name "{".".join(names)}" is ambiguous', f"Write {candidates}.")
        return matches[0] if matches else None

    def resolve_name(self, names: Sequence[str]) -> tuple[Scalar, Sequence[str]] | None:
        """Return the value of the longest prefix of `names` that has one, and the remaining field names."""
        if self.outer and self._is_outer_name(names):
            return self.outer.resolve_name(names)
        return self._resolve_own_name(names)

    def _resolve_own_name(self, names: Sequence[str]) -> tuple[Scalar, Sequence[str]] | None:
        for length in range(len(names), 0, -1):
            if column := self.find_column(names[:length]):
                return column.get_scalar(), names[length:]
        alias_names = names[1:] if len(names) > 1 and names[0].lower() == "alias" else names
        if value := self.aliases.get(alias_names[0].lower()):
            return value, alias_names[1:]
        return None

    def _is_outer_name(self, names: Sequence[str]) -> bool:
        """A column that has no fields does not hide an outer table of the same name."""
        if (resolution := self._resolve_own_name(names)) is None:
            return True
        value, field_names = resolution
        is_invalid = field_names and not _TYPE_WITH_FIELDS_PATTERN.fullmatch(value.type)
        return bool(is_invalid and self.outer and self.outer.resolve_name(names))

    def qualify_merged_name(self, names: list[str]) -> list[str]:
        """Return a form of `names` that stays unambiguous if `ON` replaces `USING`."""
        if self.outer and self._is_outer_name(names):
            return self.outer.qualify_merged_name(names)
        is_merged = any(c.is_merged and c.name.lower() == names[0].lower() for c in self.columns)
        is_qualified = any(self.find_column(names[:length]) for length in range(2, len(names) + 1))
        column = self.find_column(names[:1]) if is_merged and not is_qualified else None
        return [*column.path, *names[1:]] if column else names

    def expand_star(self, star: Node) -> list[tuple[ScopeColumn, Node | None]]:
        """Return the columns that `star` selects, each with its `REPLACE` expression if it has one."""
        excluded = [[name] for name in star["exclude_list"]] + [
            [entry[part] for part in ("catalog", "schema", "table", "column") if entry[part]]
            for entry in star["qualified_exclude_list"]
        ]
        replacements = {entry["key"].lower(): entry["value"] for entry in star["replace_list"]}
        columns = [column for column in self.columns if not column.is_merged]
        if qualifier := star["relation_name"]:
            columns = [replace(c, is_merged=False) for c in self.columns if c.matches_qualifier([qualifier])]
        return [
            (column, replacements.get(column.name.lower()))
            for column in columns
            if not any(column.matches_name(names) for names in excluded)
        ]

    def map_values(self, transform: Callable[[Scalar], Scalar]) -> "Scope":
        return Scope(
            tuple(
                replace(c, value=transform(c.value)) if isinstance(c.value, Scalar) else c
                for c in self.columns
            )
        )

    def merge_columns(self, names: Sequence[str]) -> "Scope":
        """Return the scope of the right side of a join whose `USING` clause lists `names`."""
        lowercase_names = {name.lower() for name in names}
        return Scope(
            tuple(
                replace(c, is_merged=True) if c.name.lower() in lowercase_names else c for c in self.columns
            )
        )
