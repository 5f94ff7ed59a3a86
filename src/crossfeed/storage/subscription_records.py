"""The versions from which a subscriber can resume, which keep their objects from being collected.

`subscriptions/BUILD/BLOCK` has the manifests of the versions that subscribers were sent, for
`_BLOCK_VERSION_COUNT` consecutive version numbers. Any gateway adds to it, and the coordinator deletes it
once it has expired. An early expiry makes a resumption fail, and never makes it wrong.
"""

import math
import time
import weakref
from collections.abc import Collection, Iterator

import msgspec

from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.metadata_store import ABSENT, MetadataStore

SUBSCRIPTION_PREFIX = "subscriptions/"
_BLOCK_VERSION_COUNT = 32
_MAX_PIN_AGE = 2.0

_recent_pins: weakref.WeakKeyDictionary[MetadataStore, tuple[float, list[tuple[int, int]]]] = (
    weakref.WeakKeyDictionary()
)


class _Block(msgspec.Struct, frozen=True):
    """`expires_at` is a Unix time."""

    build: int
    manifests: dict[int, ManifestRef]
    expires_at: float


def _get_key(build: int, version: int) -> str:
    return f"{SUBSCRIPTION_PREFIX}{build}/{version // _BLOCK_VERSION_COUNT}"


def _decode_block(key: str, value: bytes) -> _Block:
    return msgspec.msgpack.decode(value, type=_Block)


def store_version(
    metadata: MetadataStore, build: int, version: int, manifest: ManifestRef, expires_at: float
) -> None:
    key = _get_key(build, version)
    while True:
        entry = metadata.get(key)
        old = _decode_block(key, entry.value) if entry else _Block(build, {}, expires_at)
        block = _Block(build, old.manifests | {version: manifest}, max(old.expires_at, expires_at))
        if metadata.compare_and_swap(key, entry.revision if entry else ABSENT, msgspec.msgpack.encode(block)):
            return


def find_manifest(metadata: MetadataStore, build: int, version: int, now: float) -> ManifestRef | None:
    block = (entry := metadata.get(key := _get_key(build, version))) and _decode_block(key, entry.value)
    return block.manifests.get(version) if block and block.expires_at > now else None


def read_subscription_pins(metadata: MetadataStore, builds: Collection[int], now: float) -> list[int]:
    """Return the manifest sequence numbers to keep for `builds`.

    All groups share one read for `_MAX_PIN_AGE`, which is less than the time for which a dead object stays.
    """
    read_at, pins = _recent_pins.get(metadata, (-math.inf, []))
    if (started_at := time.monotonic()) - read_at > _MAX_PIN_AGE:
        pins = list(_read_live_pins(metadata, now))
        _recent_pins[metadata] = started_at, pins
    return [sequence for build, sequence in pins if build in builds]


def _read_live_pins(metadata: MetadataStore, now: float) -> Iterator[tuple[int, int]]:
    """Yield a build and a sequence number for each block, and delete those that have expired."""
    for key, (block, revision) in metadata.get_decoded_prefix(SUBSCRIPTION_PREFIX, _decode_block).items():
        if block.expires_at <= now:
            metadata.commit_transaction({key: revision}, {key: None})
        else:
            yield block.build, min(manifest.sequence for manifest in block.manifests.values())
