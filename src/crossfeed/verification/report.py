"""The results of verification."""

from dataclasses import dataclass

from crossfeed.model.errors import DataError

EXAMPLE_COUNT = 5


@dataclass(frozen=True)
class Difference:
    """`row_count` rows have the same kind of fault, which `description` completes a sentence about."""

    description: str
    row_count: int
    examples: tuple[str, ...]


@dataclass(frozen=True)
class CheckResult:
    """One comparison of the `row_count` stored rows of `subject`, as of the view's `version`."""

    subject: str
    version: int
    row_count: int | None
    differences: tuple[Difference, ...]


class UnreadableVersionError(DataError):
    """A version's layers are damaged as `result` describes, so its rows cannot be compared."""

    def __init__(self, result: CheckResult) -> None:
        super().__init__(f"version {result.version} cannot be loaded")
        self.result = result


def format_value_sql(column: str) -> str:
    """Return SQL for the text of `column` in an example: quoted if it is a string, and shortened if long."""
    text = (
        f"CASE WHEN typeof({column}) = 'VARCHAR' THEN to_json({column})::VARCHAR ELSE {column}::VARCHAR END"
    )
    return f"coalesce(CASE WHEN length({text}) > 60 THEN left({text}, 60) || '...' ELSE {text} END, 'NULL')"
