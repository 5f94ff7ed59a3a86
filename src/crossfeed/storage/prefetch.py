"""Reads many small extents with few requests.

A step stores about ten pieces in one object, and most are a few kilobytes. A request to an object store
takes tens of milliseconds whatever its size, so the number of requests decides how long a load takes.
"""

from collections.abc import Iterable, Iterator

from crossfeed.model.concurrency import map_in_threads
from crossfeed.storage.encoding import Extent
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.shared_reads import get_shared_results

_MAX_EXTENT_SIZE = 1 << 20
_MAX_GAP_SIZE = 256 << 10
_MAX_TOTAL_SIZE = 128 << 20
_THREAD_COUNT = 16


def prefetch_extents(store: ObjectStore, extents: Iterable[Extent]) -> dict[Extent, bytes]:
    """Return the unverified bytes of the smallest of `extents`, up to `_MAX_TOTAL_SIZE` in all."""

    def read_group(group: list[Extent]) -> dict[Extent, bytes]:
        start = group[0].offset
        data = store.get(group[0].object_name, start, group[-1].offset + group[-1].size - start)
        return {item: data[item.offset - start : item.offset - start + item.size] for item in group}

    results, selected = get_shared_results(), list(_select_smallest(extents))
    groups = _group_neighbors(extent for extent in selected if extent not in results)
    for part in map_in_threads(read_group, groups, _THREAD_COUNT, 64):
        results.update(part.items())
    return {extent: results[extent] for extent in selected}


def _select_smallest(extents: Iterable[Extent]) -> Iterator[Extent]:
    total_size = 0
    for extent in sorted(extents, key=lambda item: item.size):
        total_size += extent.size
        if extent.size > _MAX_EXTENT_SIZE or total_size > _MAX_TOTAL_SIZE:
            return
        yield extent


def _group_neighbors(extents: Iterable[Extent]) -> list[list[Extent]]:
    groups: list[list[Extent]] = []
    for extent in sorted(extents, key=lambda item: (item.object_name, item.offset)):
        is_same_object = groups and groups[-1][-1].object_name == extent.object_name
        if is_same_object and extent.offset - groups[-1][-1].offset - groups[-1][-1].size <= _MAX_GAP_SIZE:
            groups[-1].append(extent)
        else:
            groups.append([extent])
    return groups
