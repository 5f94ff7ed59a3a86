"""Records in etcd, through its JSON gateway.

By default etcd keeps every old value, and refuses all writes once they fill its 2 GB quota. A pipeline
writes about 30 values a second. So whichever writer gets a revision that is a multiple of
`retained_revision_count` compacts the history up to that many revisions earlier.
"""

import random
from base64 import b64decode, b64encode
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import urllib3

from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import Entry, MetadataStore

_TIMEOUT = urllib3.Timeout(connect=1.0, read=1.5)


def _encode(data: bytes) -> str:
    return b64encode(data).decode()


class EtcdMetadataStore(MetadataStore):
    """Keys below `prefix`. A request that fails on one member is sent to the next."""

    def __init__(self, urls: Sequence[str], prefix: str, retained_revision_count: int = 5000) -> None:
        self._retained_revision_count = retained_revision_count
        self._endpoints = [url.replace("etcd", "http", 1).rstrip("/") for url in urls]
        self._endpoint_index = random.randrange(len(urls))
        self._prefix = f"/{prefix}/"
        self._pool = urllib3.PoolManager(maxsize=16, timeout=_TIMEOUT, retries=False)

    def _post(self, path: str, body: dict[str, Any], attempt_count: int) -> dict[str, Any]:
        for _ in range(attempt_count):
            index = self._endpoint_index
            try:
                response = self._pool.request("POST", f"{self._endpoints[index]}/v3/kv/{path}", json=body)
                if response.status == 200:
                    return response.json()
                cause = response.data.decode(errors="replace")[:200]
            except urllib3.exceptions.HTTPError as error:
                cause = str(error)
            self._endpoint_index = (index + 1) % len(self._endpoints)
        raise TransientError(f"etcd at {self._endpoints[index]} is unavailable: {cause}")

    def _encode_key(self, key: str, suffix: bytes = b"") -> str:
        return _encode((self._prefix + key).encode() + suffix)

    def _read_range(self, body: dict[str, Any]) -> dict[str, Entry]:
        return {
            b64decode(item["key"]).decode().removeprefix(self._prefix): Entry(
                b64decode(item["value"]), int(item["mod_revision"])
            )
            for item in self._post("range", body, len(self._endpoints)).get("kvs", [])
        }

    def get(self, key: str) -> Entry | None:
        return self._read_range({"key": self._encode_key(key)}).get(key)

    def get_prefix(self, prefix: str) -> dict[str, Entry]:
        return self._read_range(
            {"key": self._encode_key(prefix), "range_end": self._encode_key(prefix, b"\xff")}
        )

    def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        encoded_key = self._encode_key(key)
        body = {
            "compare": [{"key": encoded_key, "target": "MOD", "mod_revision": expected_revision}],
            "success": [{"request_put": {"key": encoded_key, "value": _encode(value)}}],
        }
        # One attempt only: a second would report a first that took effect as a conflict.
        response = self._post("txn", body, 1)
        if not response.get("succeeded"):
            return None
        revision = int(response["header"]["revision"])
        if revision % self._retained_revision_count == 0:
            with suppress(TransientError):  # Also raised if etcd has already compacted further.
                self._post("compaction", {"revision": revision - self._retained_revision_count}, 1)
        return revision

    def delete(self, key: str) -> None:
        self._post("deleterange", {"key": self._encode_key(key)}, len(self._endpoints))
