"""The description and on-disk state of one generated data set, which all generator processes share."""

from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from crossfeed.testbed.freight.tables import TABLES, FreightSize, FreightTable

ABSENT = -1
"""The shard index of a key that has no row."""

_KEY_CAPACITY = 2**31


class Dataset(msgspec.Struct, frozen=True):
    """A data set, or the part of one that a single host generates.

    A part has the keys equal to `key_offset` modulo `key_stride`. Generators number them from 0.

    Attributes:
        directory: Holds the rows' current codes and the commit record.
        urls: The direct URL of each shard, by source name. Other sources are not generated.
        order_id_stride: Shipments refer only to the orders equal to `key_offset` modulo this.
        order_partition_bounds: The ascending order ids at which a partition of `orders` ends.
    """

    directory: str
    seed: int
    size: FreightSize
    urls: dict[str, list[str]]
    key_stride: int = 1
    key_offset: int = 0
    order_id_stride: int = 1
    order_partition_bounds: tuple[int, ...] = ()

    @property
    def tables(self) -> dict[str, FreightTable]:
        return {name: table for name, table in TABLES.items() if table.source in self.urls}

    @property
    def record_directory(self) -> Path:
        return Path(self.directory) / "record"

    def get_row_count(self, table_name: str) -> int:
        """Return the number of initial rows in this part."""
        return len(range(self.key_offset, self.size.get_row_count(table_name), self.key_stride))

    def generate_codes(
        self, table: FreightTable, random: np.random.Generator, order_ids: np.ndarray
    ) -> np.ndarray:
        """Return a matrix with the codes of one new row for each of `order_ids`."""
        aligned_ids = order_ids + (self.key_offset - order_ids) % self.order_id_stride
        return np.column_stack(table.generate_codes(random, self.size, aligned_ids))

    def render_rows(self, table: FreightTable, keys: np.ndarray, codes: np.ndarray) -> pa.Table:
        return self.size.map_orders(table.render_rows(keys * self.key_stride + self.key_offset, codes))


class TableState:
    """The current shard and codes of each key of `table`, in a memory-mapped file that processes share.

    No lock is needed, because each key has one writer. The file is sparse: it takes space only for used
    keys, and zero bytes mean that a key has no row.
    """

    def __init__(self, dataset: Dataset, table: FreightTable) -> None:
        path = Path(dataset.directory) / f"{table.name}.state"
        path.touch()
        shape = (_KEY_CAPACITY, 1 + len(table.code_names))
        self._rows = np.asarray(np.memmap(path, np.int32, "r+", shape=shape))

    def get_shard(self, key: int) -> int:
        return self._rows.item(key, 0) - 1

    def get_codes(self, key: int) -> list[int]:
        return self._rows[key, 1:].tolist()

    def set_row(self, key: int, shard: int, codes: list[int]) -> None:
        self._rows[key] = (shard + 1, *codes)

    def set_rows(self, keys: np.ndarray, shards: np.ndarray, codes: np.ndarray) -> None:
        self._rows[keys] = np.column_stack([shards + 1, codes])

    def reserve_rows(self, keys: np.ndarray) -> np.ndarray:
        """Exclude the initial rows `keys` from the load, before its first run. Return their codes."""
        self._rows[keys, 0] = ABSENT + 1
        return self._rows[keys, 1:]
