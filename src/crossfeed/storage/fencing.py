"""Fencing of all metadata writes of a role's former holders.

A compare-and-swap protects only a record that the successor has already rewritten. It cannot stop a former
holder from creating a record, or from deleting one that it has never seen. So a holder stores its epoch in
the role's *fence*, and each of its transactions requires that the fence still has that revision.
"""

from collections.abc import Callable, Mapping

from crossfeed.model.errors import FencedError
from crossfeed.storage.metadata_store import DecodedEntry, Entry, MetadataStore, ValueT
from crossfeed.storage.owned_record import OwnedRecord


def acquire_fence(store: MetadataStore, fence_key: str, epoch: int) -> int:
    """Fence the holders of all epochs before `epoch`, and return the fence's revision."""

    def claim_fence(stored_epoch: int | None) -> int:
        if stored_epoch is not None and stored_epoch > epoch:
            raise FencedError(f"epoch {stored_epoch} has taken over {fence_key} from epoch {epoch}")
        return epoch

    return OwnedRecord.acquire(store, fence_key, int, claim_fence).revision


class FencedMetadataStore(MetadataStore):
    """`store`, in which every write raises `FencedError` once `fence_key` has left `fence_revision`."""

    def __init__(self, store: MetadataStore, fence_key: str, fence_revision: int) -> None:
        super().__init__()
        self._store = store
        self._fence_key = fence_key
        self._fence_revision = fence_revision

    @staticmethod
    def acquire(store: MetadataStore, fence_key: str, epoch: int) -> "FencedMetadataStore":
        return FencedMetadataStore(store, fence_key, acquire_fence(store, fence_key, epoch))

    def is_fenced(self) -> bool:
        fence = self._store.get(self._fence_key)
        return fence is None or fence.revision != self._fence_revision

    def get(self, key: str) -> Entry | None:
        return self._store.get(key)

    def get_changes(self, prefix: str, after_revision: int) -> tuple[dict[str, Entry], int]:
        return self._store.get_changes(prefix, after_revision)

    def get_decoded_prefix(
        self, prefix: str, decode_value: Callable[[str, bytes], ValueT]
    ) -> Mapping[str, DecodedEntry[ValueT]]:
        return self._store.get_decoded_prefix(prefix, decode_value)

    def commit_transaction(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        conditions = {**expected_revisions, self._fence_key: self._fence_revision}
        revisions = self._store.commit_transaction(conditions, writes)
        if revisions is None and self.is_fenced():
            raise FencedError(f"another process has taken over {self._fence_key}")
        return revisions
