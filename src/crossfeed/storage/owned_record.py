"""A metadata record with one writer, who is fenced by whoever writes it next."""

import logging
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Generic, Self, TypeVar

import msgspec

from crossfeed.model.errors import FencedError, TransientError
from crossfeed.storage.metadata_store import ABSENT, HistoryCopyError, MetadataStore

ValueT = TypeVar("ValueT")
_RETRY_DELAY = 0.1
_logger = logging.getLogger(__name__)


def read_record(metadata: MetadataStore, key: str, value_type: type[ValueT]) -> ValueT | None:
    entry = metadata.get(key)
    return None if entry is None else msgspec.msgpack.decode(entry.value, type=value_type)


class OwnedRecord(Generic[ValueT]):
    """The last value that this process wrote to `key`, and the right to write the next.

    Values must identify their writer, for example by an epoch, so that a write whose outcome is unknown
    can be settled by reading the key back.

    Attributes:
        write_error: Why the running `write` is being retried.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        key: str,
        value: ValueT,
        revision: int,
        encode: Callable[[ValueT], bytes] = msgspec.msgpack.encode,
    ) -> None:
        self._encode = encode
        self._metadata = metadata
        self._key = key
        self.value = value
        self.revision = revision
        self.write_error: str | None = None

    @classmethod
    def acquire(
        cls,
        metadata: MetadataStore,
        key: str,
        value_type: type[ValueT],
        claim: Callable[[ValueT | None], ValueT],
    ) -> Self:
        """Replace the current value by `claim(value)`, which fences the previous owner."""
        while True:
            entry = metadata.get(key)
            value = claim(None if entry is None else msgspec.msgpack.decode(entry.value, type=value_type))
            expected_revision = entry.revision if entry else ABSENT
            if revision := metadata.compare_and_swap(key, expected_revision, msgspec.msgpack.encode(value)):
                return cls(metadata, key, value, revision)

    def write(self, value: ValueT, waits_for_copy: bool = True) -> None:
        """Store `value`, waiting as long as the store is unavailable.

        Raises only `FencedError` and `MetadataRefusedError`, or without `waits_for_copy` also
        `HistoryCopyError`, after which the record is unchanged.
        """
        encoded = self._encode(value)
        is_outcome_unknown = False
        while True:
            try:
                metadata, waits = self._metadata, waits_for_copy or is_outcome_unknown
                swap = metadata.compare_and_swap if waits else metadata.try_compare_and_swap
                revision = swap(self._key, self.revision, encoded)
                if revision is None and is_outcome_unknown:
                    entry = self._metadata.get(self._key)
                    revision = entry.revision if entry and entry.value == encoded else None
                break
            except HistoryCopyError:
                raise
            except TransientError as error:
                if not is_outcome_unknown:
                    _logger.warning("retrying the write of %s: %s", self._key, error)
                is_outcome_unknown, self.write_error = True, str(error)
                time.sleep(_RETRY_DELAY)
        self.write_error = None
        if revision is None:
            raise FencedError(f"another process has taken over {self._key}")
        self.value, self.revision = value, revision

    def finish_relayed_write(self, value: ValueT, revision: int | None) -> None:
        """Like `write`, after another process was asked for it. `revision` is the result, if known."""
        if revision:
            self.value, self.revision = value, revision
            return
        try:
            self.write(value)
        except FencedError:
            while True:
                with suppress(TransientError):
                    entry = self._metadata.get(self._key)
                    break
                time.sleep(_RETRY_DELAY)
            # Each process encodes a set in its own order.
            if entry is None or msgspec.msgpack.decode(entry.value, type=type(value)) != value:
                raise
            self.value, self.revision = value, entry.revision
