"""The exception tree. The type of an error says whether a retry can succeed."""

import logging
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

CONFIG_ERROR_EXIT_CODE = 2
_logger = logging.getLogger(__name__)


class CrossfeedError(Exception):
    """An error whose message names its cause, with an optional `hint` that names the fix.

    Neither text may contain a password.
    """

    def __init__(self, message: str, hint: str | None = None) -> None:
        super().__init__(message)
        self.message = message
        self.hint = hint

    def __str__(self) -> str:
        return f"{self.message}\nHint: {self.hint}" if self.hint else self.message


class ConfigError(CrossfeedError):
    """The configuration, a view's SQL or a source's settings must change before Crossfeed can run."""


class DataError(CrossfeedError):
    """A change cannot be applied exactly, for example because a value does not fit its column's type.

    Attributes:
        output_names: If an operator has raised it, the last stage of each view that needs that operator.
    """

    def __init__(self, message: str, hint: str | None = None, output_names: Sequence[str] = ()) -> None:
        super().__init__(message, hint)
        self.output_names = tuple(output_names)


class InvalidKeyError(DataError):
    """A table has a primary key that is NULL or is not unique."""


class LogGapError(DataError):
    """A source's log does not continue from the stored checkpoint, or omits the effect of DDL."""


class TableRedefinedError(LogGapError):
    """DDL on one table has ended the session. The next one continues the log, with a gap in that table."""


class TransientError(CrossfeedError):
    """A source, store or node is unavailable. The same operation may succeed later."""


class UnreadableObjectError(TransientError):
    """The object store has answered that it lacks the object `object_name`, or with corrupt data."""

    def __init__(self, message: str, object_name: str = "") -> None:
        super().__init__(message)
        self.object_name = object_name


class TableLockedError(TransientError):
    """Another transaction has held a lock for too long. The source's other tables can still be read."""


class TableAlteredError(TransientError):
    """After DDL, a table cannot be read in a lookup's snapshot, or in any earlier one."""


class LocalDiskError(TransientError):
    """This node cannot write to its own disk. Another node may be able to do the work."""


class CacheCorruptionError(TransientError):
    """A local file does not hold what this node wrote. Its owner must discard it, and load the data again."""


def report_corruption(directory: Path | str | None) -> CacheCorruptionError:
    """Return the error to raise, and log it, since a retry that succeeds would hide the faulty disk."""
    error = CacheCorruptionError(f"a file in {directory} is corrupt, and is discarded", "Check that disk.")
    _logger.error("%s", error)
    return error


class FencedError(CrossfeedError):
    """Another process has taken over this process's role."""


class ConfigErrorGroup(ConfigError):
    """Several independent `errors`. The message and the hint have a line for each."""

    def __init__(self, errors: Sequence[ConfigError]) -> None:
        hints = "\n".join(dict.fromkeys(error.hint for error in errors if error.hint))
        super().__init__("\n".join(error.message for error in errors), hints or None)
        self.errors = list(errors)

    def __str__(self) -> str:
        return "\n".join(map(str, self.errors))


class ProblemList:
    """Collects the errors of independent checks, so that a user learns of all of them at once."""

    def __init__(self, errors: Iterable[ConfigError] = ()) -> None:
        self._errors = {error.message: error for error in errors}

    def add(self, error: ConfigError) -> None:
        for item in error.errors if isinstance(error, ConfigErrorGroup) else [error]:
            self._errors.setdefault(item.message, item)

    @contextmanager
    def collect(self) -> Iterator[None]:
        """Add the `ConfigError` that ends the block, instead of raising it."""
        try:
            yield
        except ConfigError as error:
            self.add(error)

    def raise_errors(self) -> None:
        if errors := list(self._errors.values()):
            raise ConfigErrorGroup(errors) if len(errors) > 1 else errors[0]
