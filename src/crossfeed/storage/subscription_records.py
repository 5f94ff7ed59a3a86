"""The versions from which a subscriber can resume, which keep their objects from being collected.

`subscriptions/BUILD/BLOCK` has the manifests of the versions that subscribers were sent, for
`BLOCK_VERSION_COUNT` consecutive version numbers. Any gateway adds to it, and the coordinator deletes it
once it has expired. An early expiry makes a resumption fail, and never makes it wrong.

A subscriber has only the rows that passed its row filter, so a block also has each user's filters.
"""

import math
import time
import weakref
from collections.abc import Callable, Collection, Iterator

import msgspec
from msgspec.structs import replace

from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.metadata_store import ABSENT, MetadataStore

SUBSCRIPTION_PREFIX = "subscriptions/"
BLOCK_VERSION_COUNT = 32
_MAX_PIN_AGE = 2.0

_recent_pins: weakref.WeakKeyDictionary[MetadataStore, tuple[float, list[tuple[int, int]]]] = (
    weakref.WeakKeyDictionary()
)


class _Block(msgspec.Struct, frozen=True):
    """`expires_at` is a Unix time. `filter_digests` is by user name."""

    build: int
    manifests: dict[int, ManifestRef]
    expires_at: float
    filter_digests: dict[str, frozenset[str]] = {}


def _get_key(build: int, version: int) -> str:
    return f"{SUBSCRIPTION_PREFIX}{build}/{version // BLOCK_VERSION_COUNT}"


def _decode_block(key: str, value: bytes) -> _Block:
    return msgspec.msgpack.decode(value, type=_Block)


def store_version(
    metadata: MetadataStore, build: int, version: int, manifest: ManifestRef, expires_at: float
) -> None:
    def add_version(old: _Block) -> _Block:
        manifests = old.manifests | {version: manifest}
        return replace(old, manifests=manifests, expires_at=max(old.expires_at, expires_at))

    _update_block(metadata, build, version, add_version)


def store_filter(metadata: MetadataStore, build: int, version: int, user_name: str, digest: str) -> None:
    """Call it after `store_version`, once for each block."""

    def add_filter(old: _Block) -> _Block:
        digests = old.filter_digests.get(user_name, frozenset()) | {digest}
        return (
            replace(old, filter_digests=old.filter_digests | {user_name: digests}) if old.manifests else old
        )

    _update_block(metadata, build, version, add_filter)


def _update_block(
    metadata: MetadataStore, build: int, version: int, update: Callable[[_Block], _Block]
) -> None:
    key = _get_key(build, version)
    while True:
        entry = metadata.get(key)
        block = update(old := _decode_block(key, entry.value) if entry else _Block(build, {}, 0.0))
        revision = entry.revision if entry else ABSENT
        if block == old or metadata.compare_and_swap(key, revision, msgspec.msgpack.encode(block)):
            return


def _read_block(metadata: MetadataStore, build: int, version: int) -> _Block | None:
    entry = metadata.get(key := _get_key(build, version))
    return _decode_block(key, entry.value) if entry else None


def find_manifest(metadata: MetadataStore, build: int, version: int, now: float) -> ManifestRef | None:
    block = _read_block(metadata, build, version)
    return block.manifests.get(version) if block and block.expires_at > now else None


def read_filter_digests(metadata: MetadataStore, build: int, version: int, user_name: str) -> frozenset[str]:
    """Return those with which `user_name` may have been sent `version`."""
    block = _read_block(metadata, build, version)
    return block.filter_digests.get(user_name, frozenset()) if block else frozenset()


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
