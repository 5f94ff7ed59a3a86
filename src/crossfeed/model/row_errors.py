"""Reports of values that do not fit their column, and of expressions that fail for a row."""

from collections.abc import Iterable

import msgspec

OWN_ERROR_BIT_COUNT = 61
"""This many columns of a stage have a bit of their own in a row's error mask."""
MAX_EXAMPLE_COUNT = 20


class RowError(msgspec.Struct, frozen=True):
    """`table` and `key` name a source row, if one is known. `column` may also be an output or a clause."""

    table: str
    column: str
    cause: str
    key: str

    def __str__(self) -> str:
        row = f" in the row of {self.table} with {self.key}" if self.key else f" in a row of {self.table}"
        return f"{self.column}{row if self.table else ''}: {self.cause}"


class ErrorSample(msgspec.Struct, frozen=True):
    """The number of errors, and up to `MAX_EXAMPLE_COUNT` of them."""

    count: int = 0
    examples: tuple[RowError, ...] = ()

    def __add__(self, other: "ErrorSample") -> "ErrorSample":
        examples = tuple(dict.fromkeys(self.examples + other.examples))
        return ErrorSample(self.count + other.count, examples[:MAX_EXAMPLE_COUNT])


class ViewErrors(msgspec.Struct, frozen=True):
    """The errors that exist at one version.

    Attributes:
        blocking: Those on which the view's rows depend. A version that has one is not published.
        cells: All error cells in the view's mirrors.
    """

    blocking: ErrorSample = ErrorSample()
    cells: ErrorSample = ErrorSample()

    def describe_blocking(self) -> str | None:
        if self.blocking.count == 0:
            return None
        others = f" ({self.blocking.count:,} rows are affected)" if self.blocking.count > 1 else ""
        return f"the view waits for a correction of {self.blocking.examples[0]}{others}"


NO_ERRORS = ViewErrors()


def merge_errors(parts: Iterable[ViewErrors]) -> ViewErrors:
    merged = NO_ERRORS
    for part in parts:
        if part != NO_ERRORS:
            merged = ViewErrors(merged.blocking + part.blocking, merged.cells + part.cells)
    return merged
