"""Values that a reader gives the writer to keep, and that the writer never decodes or copies."""

import itertools
import pickle
from typing import Any, NamedTuple

import numpy as np

from crossfeed.serving.shared_memory import write_shared_array

_MIN_EXTENT_BYTES = 1 << 16
"""Fewer bytes are sent in the message, which costs less than a call that allocates an extent."""
_ALIGNMENT = 64


class PackedValue(NamedTuple):
    """A pickle. Its out-of-band buffers are the `ranges` of `extent`, each as an offset and a size."""

    data: bytes
    ranges: tuple[tuple[int, int], ...] = ()
    extent: np.ndarray | None = None

    def unpack_value(self) -> Any:
        """The result's arrays may be views of `extent`."""
        extent = self.extent
        buffers = [] if extent is None else [extent[offset:][:size] for offset, size in self.ranges]
        return pickle.loads(self.data, buffers=buffers)


class ValuePacker:
    """Unless `extent_size` is 0, `packed` needs an extent of that size, which `fill_extent` has written."""

    def __init__(self, value: Any) -> None:
        buffers: list[pickle.PickleBuffer] = []
        data = pickle.dumps(value, 5, buffer_callback=buffers.append)
        self._buffers = [item.raw() for item in buffers]
        if sum(item.nbytes for item in self._buffers) < _MIN_EXTENT_BYTES:
            data, self._buffers = pickle.dumps(value, 5), []
        sizes = [item.nbytes for item in self._buffers]
        *offsets, self.extent_size = itertools.accumulate(
            (size + -size % _ALIGNMENT for size in sizes), initial=0
        )
        self.packed = PackedValue(data, tuple(zip(offsets, sizes, strict=True)))

    def fill_extent(self, extent: np.ndarray) -> None:
        """Raises OSError."""
        for (offset, _), buffer in zip(self.packed.ranges, self._buffers, strict=True):
            if buffer.nbytes:
                write_shared_array(extent[offset:], buffer)
