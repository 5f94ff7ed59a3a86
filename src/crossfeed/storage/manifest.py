"""Manifests: the list of layers in each version of a view, stored incrementally.

Each commit writes one node with the layers that it adds and a reference to its parent. Compaction, and
every `_MAX_CHAIN_LENGTH`-th commit, also writes a snapshot of the whole list. A new reader walks back to
the last snapshot, and a follower walks back to the node that it already has. A node also names its nearest
ancestors, so that a reader fetches those in one round trip.

A node or snapshot is split by partition into *parts*, one object each. So the bytes that a reader of some
partitions fetches, and the readers of one object, do not grow with the cluster. For the same reason, a node's
parts repeat the inlined data of small pieces that every reader needs.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from crossfeed.model.concurrency import map_concurrently
from crossfeed.model.partitions import ALL_PARTITIONS, PartitionRange, find_overlapping_ranges
from crossfeed.storage.encoding import encode_header, read_header
from crossfeed.storage.layers import RANGES_PER_OBJECT, Layer, Piece, group_by_relation
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore
from crossfeed.storage.shared_reads import get_shared_results

ValueT = TypeVar("ValueT")

_MAX_CHAIN_LENGTH = 128
_MAX_ANCESTOR_COUNT = 16
_FIRST_READ_SIZE = 1 << 20


class ManifestRef(msgspec.Struct, frozen=True):
    """A node. `sequence` counts the commits up to it, and 0 stands for the empty view."""

    sequence: int = 0
    name: str = ""
    part_count: int = 1


class MergedLayers(NamedTuple):
    """`layer` is the net effect of `layers[start:end]`."""

    start: int
    end: int
    layer: Layer


class _NodeLink(NamedTuple):
    reference: ManifestRef
    has_snapshot: bool


class _Node(msgspec.Struct, frozen=True):
    """`ancestors` begins with `parent`. It is empty in the nodes of earlier releases."""

    parent: ManifestRef
    added_layers: tuple[Layer, ...]
    has_snapshot: bool
    ancestors: tuple[_NodeLink, ...] = ()

    def list_child_ancestors(self, reference: ManifestRef) -> tuple[_NodeLink, ...]:
        return (_NodeLink(reference, self.has_snapshot), *self.ancestors)[:_MAX_ANCESTOR_COUNT]


@dataclass(frozen=True)
class Manifest:
    """The layers at `head`. `chain_names` are the objects that a new reader needs to learn them."""

    head: ManifestRef
    layers: tuple[Layer, ...]
    chain_names: tuple[str, ...]
    child_ancestors: tuple[_NodeLink, ...] = ()

    def get_object_names(self) -> set[str]:
        return {piece.extent.object_name for layer in self.layers for piece in layer} | set(self.chain_names)

    def append_layers(
        self,
        store: ObjectStore,
        name: str,
        added: Sequence[Layer],
        part_count: int = 1,
        objects: Mapping[str, bytes] | None = None,
        merged: MergedLayers | None = None,
    ) -> "Manifest":
        """Write the node `name`, which adds layers, along with `objects`, and return the manifest at it."""
        has_snapshot = merged is not None or len(self.chain_names) >= _MAX_CHAIN_LENGTH * part_count
        kept = self.layers
        if merged:
            kept = (*kept[: merged.start], merged.layer, *kept[merged.end :])
        layers = (*kept, *map(_remove_inlined_data, added))
        node = _Node(self.head, tuple(added), has_snapshot)
        return self._write_node(store, name, part_count, node, layers, objects or {})

    def replace_layers(
        self, store: ObjectStore, name: str, start: int, end: int, merged: Layer, part_count: int = 1
    ) -> "Manifest":
        """Write the node `name`, in which the equivalent `merged` replaces `layers[start:end]`."""
        return self.append_layers(store, name, (), part_count, merged=MergedLayers(start, end, merged))

    def _write_node(
        self,
        store: ObjectStore,
        name: str,
        part_count: int,
        node: _Node,
        layers: tuple[Layer, ...],
        objects: Mapping[str, bytes],
    ) -> "Manifest":
        node = replace(node, ancestors=self.child_ancestors)
        values: dict[str, object] = {}
        for index, part in enumerate(split_layers(layers, part_count) if node.has_snapshot else ()):
            values[f"{name}-snapshot-{index}"] = part
        for index, part in enumerate(split_layers(node.added_layers, part_count)):
            values[f"{name}-{index}"] = replace(node, added_layers=part)
        objects = {**objects, **{item: encode_header(value) for item, value in values.items()}}
        map_concurrently(lambda item: store.put(*item), objects.items())
        chain_names = tuple(values) if node.has_snapshot else (*self.chain_names, *values)
        head = ManifestRef(self.head.sequence + 1, name, part_count)
        return Manifest(head, layers, chain_names, node.list_child_ancestors(head))


def _remove_inlined_data(layer: Layer) -> Layer:
    return tuple(replace(piece, data=b"") if piece.data else piece for piece in layer)


def choose_part_count(range_count: int) -> int:
    return -(-range_count // RANGES_PER_OBJECT)


def split_layers(layers: Sequence[Layer], range_count: int) -> list[tuple[Layer, ...]]:
    """Return, for each of `range_count` partition ranges, `layers` with the pieces that overlap it."""
    shares: list[list[list[Piece]]] = [[[] for _ in layers] for _ in range(range_count)]
    for layer_index, layer in enumerate(layers):
        for piece in layer:
            for range_index in find_overlapping_ranges(piece.partitions, range_count):
                shares[range_index][layer_index].append(piece)
    return [tuple(map(tuple, share)) for share in shares]


def read_manifest(
    store: ObjectStore,
    head: ManifestRef,
    partitions: PartitionRange = ALL_PARTITIONS,
    known: Manifest | None = None,
) -> Manifest:
    """Return the manifest at `head`, with only the pieces that overlap `partitions`.

    `known` is an earlier result for the same partitions, whose nodes need not be read again.
    """
    if known and known.head == head:
        return known
    layers: tuple[Layer, ...] = ()
    chain_names: tuple[str, ...] = ()
    child_ancestors: tuple[_NodeLink, ...] = ()
    known_heads = [ManifestRef(), known.head] if known else [ManifestRef()]
    for reference, node in _walk_nodes(store, head, known_heads, partitions, stops_at_snapshot=True):
        child_ancestors = child_ancestors or node.list_child_ancestors(head)
        part_indexes = range(reference.part_count)
        chain_names = (*(f"{reference.name}-{index}" for index in part_indexes), *chain_names)
        if node.has_snapshot:
            name = f"{reference.name}-snapshot"
            parts = _read_parts(store, name, reference.part_count, partitions, tuple[Layer, ...])
            layers = _join_parts(parts, reference.part_count, partitions) + layers
            chain_names = (*(f"{name}-{index}" for index in part_indexes), *chain_names)
            break
        layers = (*map(_remove_inlined_data, node.added_layers), *layers)
        if known and node.parent == known.head:
            layers, chain_names = known.layers + layers, known.chain_names + chain_names
    return Manifest(head, layers, chain_names, child_ancestors)


def read_added_layers(
    store: ObjectStore,
    head: ManifestRef,
    known: Collection[ManifestRef],
    partitions: PartitionRange = ALL_PARTITIONS,
) -> tuple[ManifestRef, tuple[Layer, ...]]:
    """Return the newest of `known` that is `head` or its ancestor, and the layers added since.

    The layers have only the pieces that overlap `partitions`.
    Raises `ObjectNotFoundError` if there is no such ancestor, or if the history has been collected.
    """
    if head in known:
        return head, ()
    results, key = get_shared_results(), (head, *known, partitions)
    if key in results:
        return results[key]
    layers: tuple[Layer, ...] = ()
    for _, node in _walk_nodes(store, head, known, partitions, stops_at_snapshot=False):
        layers = node.added_layers + layers
        if node.parent in known:
            return results.setdefault(key, (node.parent, layers))
    raise ObjectNotFoundError(f"the manifest {head.name} does not descend from a known one")


def read_added_pieces(
    store: ObjectStore, head: ManifestRef, known: ManifestRef, partitions: PartitionRange
) -> list[dict[str, list[Piece]]]:
    """Return the pieces of each layer of `read_added_layers` by relation, so that no view scans them all."""
    results, key = get_shared_results(), ("pieces", head, known, partitions)
    if key not in results:
        layers = read_added_layers(store, head, [known], partitions)[1]
        results[key] = list(map(group_by_relation, layers))
    pieces: list[dict[str, list[Piece]]] = results[key]
    return pieces


def _walk_nodes(
    store: ObjectStore,
    head: ManifestRef,
    known: Collection[ManifestRef],
    partitions: PartitionRange,
    stops_at_snapshot: bool,
) -> Iterator[tuple[ManifestRef, _Node]]:
    """Yield the nodes from `head` back to one of `known`, or to their oldest sequence. No other is read."""

    def read_node(reference: ManifestRef) -> _Node:
        parts = _read_parts(store, reference.name, reference.part_count, partitions, _Node)
        added = _join_parts([part.added_layers for part in parts], reference.part_count, partitions)
        return replace(parts[0], added_layers=added)

    def select_needed(links: Sequence[_NodeLink]) -> Iterator[ManifestRef]:
        for reference, has_snapshot in links:
            if reference in known or reference.sequence <= oldest_sequence:
                return
            yield reference
            if has_snapshot and stops_at_snapshot:
                return

    oldest_sequence = min(item.sequence for item in known)
    links: Sequence[_NodeLink] = [_NodeLink(head, False)]
    while references := list(select_needed(links)):
        nodes = map_concurrently(read_node, references)
        yield from zip(references, nodes, strict=True)
        links = nodes[-1].ancestors or [_NodeLink(nodes[-1].parent, False)]


def _read_parts(
    store: ObjectStore, name: str, part_count: int, partitions: PartitionRange, value_type: type[ValueT]
) -> list[ValueT]:
    indexes = find_overlapping_ranges(partitions, part_count)
    return map_concurrently(
        lambda index: read_header(store, f"{name}-{index}", value_type, _FIRST_READ_SIZE)[0], indexes
    )


def _join_parts(
    parts: Sequence[Sequence[Layer]], part_count: int, partitions: PartitionRange
) -> tuple[Layer, ...]:
    """Undo `split_layers` for the result of `_read_parts`. A piece counts in the first part that has it."""
    indexes = find_overlapping_ranges(partitions, part_count)

    def select_pieces(index: int, layer: Layer) -> list[Piece]:
        return [
            piece
            for piece in layer
            if piece.partitions.overlaps(partitions)
            and index in (indexes[0], find_overlapping_ranges(piece.partitions, part_count)[0])
        ]

    return tuple(tuple(chain(*map(select_pieces, indexes, shares))) for shares in zip(*parts, strict=True))
