"""The messages between the ranges of one step, and the owner of each row."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.model.partitions import PARTITION_COUNT, PartitionRange

Channel = tuple[str, int]
"""A relation's name, and a number whose meaning depends on the round, such as a mirror's shard."""
Message = list[tuple[Channel, pa.Table]]
"""What one range sends to another in one round."""


class Router:
    def __init__(self, ranges: Sequence[PartitionRange], range_index: int) -> None:
        self.range_index = range_index
        self.range_count = len(ranges)
        self._owners = np.empty(PARTITION_COUNT, np.uint16)
        for index, owned in enumerate(ranges):
            self._owners[owned.start : owned.end] = index

    def create_messages(self) -> list[Message]:
        return [[] for _ in range(self.range_count)]

    def split_by_owner(self, partitions: np.ndarray) -> list[Indexes]:
        """Return the row numbers that each range owns."""
        owners = self._owners[partitions]
        ends = np.cumsum(np.bincount(owners, minlength=self.range_count))
        return np.split(np.argsort(owners, kind="stable"), ends[:-1])


def group_by_channel(received: Iterable[Message]) -> dict[Channel, list[pa.Table]]:
    tables = defaultdict(list)
    for message in received:
        for channel, table in message:
            tables[channel].append(table)
    return tables
