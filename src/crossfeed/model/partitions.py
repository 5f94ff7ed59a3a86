"""Hash partitions, and the hidden columns that place and identify a stored row."""

import msgspec
import pyarrow as pa

PARTITION_BITS = 14
PARTITION_COUNT = 1 << PARTITION_BITS
PARTITION_COLUMN = "partition"


class PartitionRange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The partitions from `start` up to, but excluding, `end`."""

    start: int = 0
    end: int = PARTITION_COUNT

    @property
    def width(self) -> int:
        return self.end - self.start

    def intersect(self, other: "PartitionRange") -> "PartitionRange":
        """The ranges must overlap."""
        return PartitionRange(max(self.start, other.start), min(self.end, other.end))

    def overlaps(self, other: "PartitionRange") -> bool:
        return self.start < other.end and other.start < self.end

    def contains(self, other: "PartitionRange") -> bool:
        return self.start <= other.start and other.end <= self.end

    def filter_rows(self, rows: pa.Table) -> pa.Table:
        """Return the rows whose `PARTITION_COLUMN` is in this range."""
        partitions = rows.column(PARTITION_COLUMN).to_numpy()
        return rows.filter((partitions >= self.start) & (partitions < self.end))


ALL_PARTITIONS = PartitionRange()


def find_overlapping_ranges(partitions: PartitionRange, range_count: int) -> range:
    """Return the indexes of the ranges in `split_partitions(range_count)` that overlap `partitions`."""
    first_index = ((partitions.start + 1) * range_count - 1) // PARTITION_COUNT
    return range(first_index, (partitions.end * range_count - 1) // PARTITION_COUNT + 1)


def split_partitions(range_count: int) -> list[PartitionRange]:
    """Return `range_count` ranges of nearly equal size that cover all partitions, in order."""
    bounds = [index * PARTITION_COUNT // range_count for index in range(range_count + 1)]
    return [PartitionRange(bounds[index], bounds[index + 1]) for index in range(range_count)]
