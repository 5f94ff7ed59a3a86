"""The exception tree. The type of an error says whether a retry can succeed."""

CONFIG_ERROR_EXIT_CODE = 2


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
    """A change cannot be applied exactly, for example because a value does not fit its column's type."""


class LogGapError(DataError):
    """A source's log does not continue from the stored checkpoint, or omits the effect of DDL."""


class TransientError(CrossfeedError):
    """A source, store or node is unavailable. The same operation may succeed later."""


class FencedError(CrossfeedError):
    """Another process has taken over this process's role."""
