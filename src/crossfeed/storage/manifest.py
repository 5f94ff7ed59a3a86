"""Manifests: the list of layers in each version of a view, stored incrementally.

Each commit writes one node with the layers that it adds and a reference to its parent. Compaction, and
every `_MAX_CHAIN_LENGTH`-th commit, also writes a snapshot of the whole list. A new reader walks back to
the last snapshot, and a follower walks back to the node that it already has.
"""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass

import msgspec

from crossfeed.storage.encoding import encode_header, read_header
from crossfeed.storage.layers import Layer
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore

_MAX_CHAIN_LENGTH = 128


class ManifestRef(msgspec.Struct, frozen=True):
    """A node. `sequence` counts the commits up to it, and 0 stands for the empty view."""

    sequence: int = 0
    name: str = ""


class _Node(msgspec.Struct, frozen=True):
    parent: ManifestRef
    added_layers: tuple[Layer, ...]
    snapshot_name: str | None


@dataclass(frozen=True)
class Manifest:
    """The layers at `head`. `chain_names` are the objects that a new reader needs to learn them."""

    head: ManifestRef
    layers: tuple[Layer, ...]
    chain_names: tuple[str, ...]

    def get_object_names(self) -> set[str]:
        return {piece.extent.object_name for layer in self.layers for piece in layer} | set(self.chain_names)

    def append_layers(self, store: ObjectStore, name: str, added: Sequence[Layer]) -> "Manifest":
        """Write the node `name`, which adds layers, and return the manifest at it."""
        layers = (*self.layers, *added)
        return self._write_node(store, name, added, layers, len(self.chain_names) >= _MAX_CHAIN_LENGTH)

    def replace_layers(
        self, store: ObjectStore, name: str, start: int, end: int, merged: Layer
    ) -> "Manifest":
        """Write the node `name`, in which the equivalent `merged` replaces `layers[start:end]`."""
        return self._write_node(store, name, (), (*self.layers[:start], merged, *self.layers[end:]), True)

    def _write_node(
        self,
        store: ObjectStore,
        name: str,
        added: Sequence[Layer],
        layers: tuple[Layer, ...],
        has_snapshot: bool,
    ) -> "Manifest":
        snapshot_name = f"{name}-snapshot" if has_snapshot else None
        if snapshot_name:
            store.put(snapshot_name, encode_header(layers))
        store.put(name, encode_header(_Node(self.head, tuple(added), snapshot_name)))
        chain_names = (snapshot_name, name) if snapshot_name else (*self.chain_names, name)
        return Manifest(ManifestRef(self.head.sequence + 1, name), layers, chain_names)


def _walk_nodes(store: ObjectStore, head: ManifestRef, oldest_sequence: int) -> Iterator[tuple[str, _Node]]:
    """Yield the name and contents of each node after `oldest_sequence`, newest first."""
    while head.sequence > oldest_sequence:
        node, _ = read_header(store, head.name, _Node)
        yield head.name, node
        head = node.parent


def read_manifest(store: ObjectStore, head: ManifestRef) -> Manifest:
    layers: tuple[Layer, ...] = ()
    chain_names: tuple[str, ...] = ()
    for name, node in _walk_nodes(store, head, 0):
        if node.snapshot_name:
            snapshot, _ = read_header(store, node.snapshot_name, tuple[Layer, ...])
            return Manifest(head, snapshot + layers, (node.snapshot_name, name, *chain_names))
        layers, chain_names = node.added_layers + layers, (name, *chain_names)
    return Manifest(head, layers, chain_names)


def read_added_layers(
    store: ObjectStore, head: ManifestRef, known: Collection[ManifestRef]
) -> tuple[ManifestRef, tuple[Layer, ...]]:
    """Return the newest of `known` that is `head` or its ancestor, and the layers added since.

    Raises `ObjectNotFoundError` if there is none, or if the history has been collected.
    """
    if head in known:
        return head, ()
    layers: tuple[Layer, ...] = ()
    for _, node in _walk_nodes(store, head, min(item.sequence for item in known)):
        layers = node.added_layers + layers
        if node.parent in known:
            return node.parent, layers
    raise ObjectNotFoundError(f"the manifest {head.name} does not descend from a known one")
