"""Bounds of a column in each *zone* of adjacent slots, with which a scan skips the other zones."""

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, get_values

_ZONE_BITS = 7
ZONE_SLOT_COUNT = 1 << _ZONE_BITS


def supports_zone_map(column_type: pa.DataType) -> bool:
    return (
        pa.types.is_integer(column_type)
        or pa.types.is_date(column_type)
        or pa.types.is_timestamp(column_type)
    )


def replace_nulls(array: pa.Array) -> pa.Array:
    """Return `array` with the greatest finite timestamp for each NULL, if it has that type."""
    is_affected = array.null_count and pa.types.is_timestamp(array.type)
    return array.fill_null(pa.scalar(2**63 - 2, array.type)) if is_affected else array


def list_zone_slots(zones: Indexes, states: np.ndarray) -> Indexes:
    """Return the slots of `zones` whose state is not 0."""
    slots = ((zones << _ZONE_BITS)[:, None] + np.arange(ZONE_SLOT_COUNT)).ravel()
    slots = slots[slots < len(states)]
    return slots[states[slots] != 0]


class ZoneMap:
    """Bounds may be too wide: they include removed rows until `clear_zones`, and the bits of NULLs."""

    def __init__(self, column_type: pa.DataType) -> None:
        self._column_type = column_type
        kind = "u" if pa.types.is_unsigned_integer(column_type) else "i"
        limits = np.iinfo(dtype := np.dtype(f"{kind}{column_type.byte_width}"))
        self._empty_bounds = np.array([[limits.max], [limits.min]], dtype)
        self._bounds = self._empty_bounds.copy()

    def add_values(self, slots: Indexes, array: pa.Array, slot_capacity: int) -> None:
        if (added_count := (slot_capacity >> _ZONE_BITS) + 1 - self._bounds.shape[1]) > 0:
            self._bounds = np.hstack([self._bounds, self._empty_bounds.repeat(added_count, axis=1)])
        zones, values = slots >> _ZONE_BITS, get_values(replace_nulls(array)).view(self._bounds.dtype)
        np.minimum.at(self._bounds[0], zones, values)
        np.maximum.at(self._bounds[1], zones, values)

    def clear_zones(self, zones: Indexes) -> None:
        self._bounds[:, zones] = self._empty_bounds

    def read_bounds(self, zones: Indexes, is_maximum: bool) -> pa.Array:
        return pa.array(self._bounds[int(is_maximum), zones]).view(self._column_type)
