"""The SQL of a view is a `str` in DuckDB's dialect, or one of these subclasses."""

from pathlib import Path
from typing import NamedTuple, Self

from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column

ERASE_TYPE_FUNCTION = f"{HIDDEN_COLUMN_PREFIX}erase_type"
"""Of a value with a `SourceType`, its stored text without that type."""
ASSIGN_TYPE_FUNCTION = f"{HIDDEN_COLUMN_PREFIX}assign_type"
"""The inverse. Its second argument is a string literal with the `SourceType` as JSON."""


class PostgresSql(str):
    """SQL in PostgreSQL's dialect. `program_directory` is `gateway.postgres_directory`."""

    program_directory: Path | None = None

    @classmethod
    def from_text(cls, text: str, program_directory: Path | None = None) -> Self:
        sql = cls(text)
        sql.program_directory = program_directory
        return sql


class TranslatedSql(str):
    """The DuckDB SQL with the meaning of a `PostgresSql`. Its type `FLOAT` has 4 bytes.

    `varchar_names` has the outputs of the type `varchar`, which that SQL does not distinguish from `text`.
    """

    varchar_names: frozenset[str] = frozenset()


class InputTable(NamedTuple):
    """A source table or a view that a `PostgresSql` reads.

    Attributes:
        path: Its name in view SQL. A view's has one part.
        refusals: By the name of one of `columns`, why the view may not use it.
        varchar_names: The columns of the type `varchar`, which compare with `char(n)` as one.
    """

    path: tuple[str, ...]
    columns: tuple[Column, ...]
    refusals: tuple[tuple[str, str], ...] = ()
    varchar_names: frozenset[str] = frozenset()
