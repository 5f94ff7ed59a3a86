"""Failures of the DuckDB file that caches a node's rows."""

import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager

import duckdb

from crossfeed.model.errors import DataError, TransientError

_logger = logging.getLogger(__name__)


def exit_if_unusable(error: Exception, is_corruption: bool) -> None:
    """Exit if DuckDB's `error` means that the file cannot be used any more. A restart reloads it."""
    if isinstance(error, duckdb.FatalException) or is_corruption:
        _logger.error("restarting to discard the cache of the views: %s", str(error).partition("\n")[0])
        os._exit(1)


@contextmanager
def translate_write_errors() -> Iterator[None]:
    try:
        yield
    except duckdb.OutOfMemoryException as error:
        raise TransientError("the node ran out of memory", "Raise gateway.memory_limit.") from error
    except duckdb.ConversionException as error:
        raise DataError(f"a value does not fit its type: {error}") from error
    except duckdb.Error as error:
        exit_if_unusable(error, "Corrupt database file" in str(error))
        if "No space left on device" in str(error):
            raise TransientError(
                "the disk that caches the views is full", "Free space in storage.local_directory."
            ) from error
        raise
