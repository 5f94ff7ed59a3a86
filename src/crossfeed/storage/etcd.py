"""Records in etcd, within its default limits.

**Size.** etcd refuses a request of over 1.5 MiB or 128 operations. So a value is compressed, and if it is
still large, it is first written as *chunks* under a random id. The transaction then stores only a reference
to them, and deletes all other chunks of that key, which include those of failed writes. It requires that its
own first chunk still exists: chunks are only deleted together, so then all do. A reader fetches pages and
chunks at the revision of its first response, and so sees one state.

**History.** etcd keeps every old value, and refuses all writes once they fill its 2 GB quota. So whichever
writer gets a revision that is a multiple of `retained_revision_count` compacts the history up to that many
revisions earlier. A process that writes large values compacts sooner.
"""

import logging
import secrets
import ssl
import zlib
from base64 import b64decode, b64encode
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from crossfeed.model.errors import TransientError
from crossfeed.storage.etcd_client import Credentials, EtcdClient
from crossfeed.storage.metadata_store import Entry, MetadataRefusedError, MetadataStore

Request = dict[str, Any]

# No record starts with this byte, which MessagePack never uses. Any other value that does is compressed.
_MARKER = b"\xc1"
_COMPRESSED, _CHUNKED = _MARKER + b"z", _MARKER + b"c"
_MIN_COMPRESSED_SIZE = 2 << 10
_MAX_INLINE_SIZE = 64 << 10
_MAX_TRANSACTION_SIZE = 1 << 20
_CHUNK_SIZE = 256 << 10
_KEYS_PER_PAGE, _CHUNKS_PER_PAGE = 256, 4
_RETAINED_BYTE_COUNT = 128 << 20
_AFTER_ALL_TEXT = b"\xff"
_logger = logging.getLogger(__name__)


def _encode(data: bytes) -> str:
    return b64encode(data).decode()


def _build_range(start: bytes, end: bytes) -> Request:
    return {"key": _encode(start), "range_end": _encode(end)}


def _build_put(key: bytes, value: bytes) -> Request:
    return {"request_put": {"key": _encode(key), "value": _encode(value)}}


def _build_deletion(start: bytes, end: bytes) -> Request:
    return {"request_delete_range": _build_range(start, end)}


def _build_comparison(key: bytes, result: str, revision: int) -> Request:
    return {"key": _encode(key), "target": "MOD", "result": result, "mod_revision": revision}


def _compress_value(value: bytes) -> bytes:
    if len(value) < _MIN_COMPRESSED_SIZE and not value.startswith(_MARKER):
        return value
    return _COMPRESSED + zlib.compress(value, 1)


class EtcdMetadataStore(MetadataStore):
    """Keys below `prefix`."""

    def __init__(
        self,
        urls: Sequence[str],
        prefix: str,
        credentials: Credentials | None = None,
        tls_context: ssl.SSLContext | None = None,
        retained_revision_count: int = 5000,
    ) -> None:
        super().__init__()
        self._client = EtcdClient(urls, credentials, tls_context)
        self._prefix = f"/{prefix}/".encode()
        self._retained_revision_count = retained_revision_count
        self._marked_revision = self._byte_count_since_mark = 0

    def get(self, key: str) -> Entry | None:
        response = self._client.send_request("kv/range", {"key": _encode(self._get_full_key(key))}, True)
        return self._decode_items(response.get("kvs", []), response["header"]["revision"]).get(key)

    def get_changes(self, prefix: str, after_revision: int) -> tuple[dict[str, Entry], int]:
        options = {"limit": _KEYS_PER_PAGE, "min_mod_revision": after_revision and after_revision + 1}
        previous_revision = self._last_store_revision
        items, revision, key_count = self._read_pages(self._get_full_key(prefix), options)
        self._record_store_revision(previous_revision, int(revision))
        return self._decode_items(items, revision), key_count

    def stream_changes(self, key: str) -> Iterator[Entry | None]:
        body = {"create_request": {"key": _encode(self._get_full_key(key))}}
        for response in self._client.stream_responses("watch", body):
            if response.get("canceled"):
                return
            for event in response.get("events", []):
                items = [] if event.get("type") == "DELETE" else [event["kv"]]
                yield self._decode_items(items, event["kv"]["mod_revision"]).get(key)

    def commit_transaction(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        comparisons = [
            _build_comparison(self._get_full_key(key), "EQUAL", revision)
            for key, revision in expected_revisions.items()
        ]
        max_inline_size = min(_MAX_INLINE_SIZE, _MAX_TRANSACTION_SIZE // len(writes))
        operations = []
        for key, value in writes.items():
            full_key, chunks_prefix = self._get_full_key(key), self._get_chunks_prefix(key)
            deleted_start = chunks_prefix
            if value is None:
                operations.append(_build_deletion(full_key, full_key + b"\0"))
            else:
                value = _compress_value(value)
                self._byte_count_since_mark += len(value)
                if len(value) > max_inline_size:
                    chunks_id = secrets.token_hex(8).encode()
                    kept_prefix = chunks_prefix + chunks_id
                    if not (first_key := self._write_chunks(kept_prefix, value, comparisons)):
                        return None
                    comparisons.append(_build_comparison(first_key, "GREATER", 0))
                    operations.append(_build_deletion(chunks_prefix, kept_prefix))
                    value, deleted_start = _CHUNKED + chunks_id, kept_prefix + _AFTER_ALL_TEXT
                operations.append(_build_put(full_key, value))
            operations.append(_build_deletion(deleted_start, chunks_prefix + _AFTER_ALL_TEXT))
        if (revision := self._send_transaction(comparisons, operations)) is None:
            return None
        return {key: revision for key, value in writes.items() if value is not None}

    def find_compaction_problem(self) -> str | None:
        """Return why this user cannot compact the history. The request for revision 0 removes nothing."""
        return self._try_compaction(0)

    def _get_full_key(self, key: str) -> bytes:
        return self._prefix + key.encode()

    def _get_chunks_prefix(self, key: str) -> bytes:
        """Chunks sort after every record, so that no prefix read includes them."""
        return self._prefix + _AFTER_ALL_TEXT + key.encode() + b"\0"

    def _read_pages(self, prefix: bytes, options: Request) -> tuple[list[Request], str, int]:
        """Return the items below `prefix`, the revision that was read, and the unfiltered count of keys."""
        body = _build_range(prefix, prefix + _AFTER_ALL_TEXT) | options
        page = self._client.send_request("kv/range", body, True)
        items, key_count = page.get("kvs", []), int(page.get("count", 0))
        body.setdefault("revision", page["header"]["revision"])
        while page.get("more"):
            body["key"] = _encode(b64decode(items[-1]["key"]) + b"\0")
            page = self._client.send_request("kv/range", body, True)
            items += page["kvs"]
        return items, body["revision"], key_count

    def _decode_items(self, items: Sequence[Request], revision: str) -> dict[str, Entry]:
        entries = {}
        for item in items:
            key = b64decode(item["key"]).removeprefix(self._prefix).decode()
            value = b64decode(item.get("value", ""))
            if value.startswith(_CHUNKED):
                prefix = self._get_chunks_prefix(key) + value.removeprefix(_CHUNKED)
                chunks = self._read_pages(prefix, {"limit": _CHUNKS_PER_PAGE, "revision": revision})[0]
                value = b"".join(b64decode(chunk["value"]) for chunk in chunks)
            if value.startswith(_COMPRESSED):
                value = zlib.decompress(value.removeprefix(_COMPRESSED))
            entries[key] = Entry(value, int(item["mod_revision"]))
        return entries

    def _write_chunks(self, prefix: bytes, value: bytes, comparisons: list[Request]) -> bytes | None:
        """Return the key of the first chunk, or None if one of the `comparisons` has failed."""
        keys = {offset: b"%s/%012d" % (prefix, offset) for offset in range(0, len(value), _CHUNK_SIZE)}
        for offset, key in keys.items():
            operation = _build_put(key, value[offset : offset + _CHUNK_SIZE])
            if self._send_transaction(comparisons, [operation]) is None:
                return None
        return keys[0]

    def _send_transaction(self, comparisons: list[Request], operations: list[Request]) -> int | None:
        # A second attempt would report a first that took effect as a conflict.
        body = {"compare": comparisons, "success": operations}
        response = self._client.send_request("kv/txn", body, is_idempotent=not comparisons)
        if not response.get("succeeded"):
            return None
        revision = int(response["header"]["revision"])
        if revision % self._retained_revision_count == 0:
            self._compact_history(revision - self._retained_revision_count)
        if self._byte_count_since_mark > _RETAINED_BYTE_COUNT:
            self._compact_history(self._marked_revision)
            self._marked_revision, self._byte_count_since_mark = revision, 0
        return revision

    def _compact_history(self, revision: int) -> None:
        if problem := self._try_compaction(revision):
            _logger.warning("%s", problem)

    def _try_compaction(self, revision: int) -> str | None:
        try:
            self._client.send_request("kv/compaction", {"revision": revision}, False)
        except MetadataRefusedError as error:
            return (
                f"cannot compact etcd's history: {error.message}. etcd fills its quota unless it runs with "
                f"--auto-compaction-mode=revision --auto-compaction-retention={self._retained_revision_count}"
                ", or metadata.user has the root role"
            )
        except TransientError as error:  # etcd also reports an error if it has already compacted further.
            _logger.debug("%s", error)
        return None
