"""The description and on-disk state of one generated data set, which all generator processes share."""

from pathlib import Path

import msgspec
import numpy as np

from crossfeed.testbed.freight.tables import FreightSize, FreightTable

ABSENT = -1
"""The shard index of a key that has no row."""

_KEY_CAPACITY = 2**31


class Dataset(msgspec.Struct, frozen=True):
    """A data set.

    Attributes:
        directory: Holds the rows' current codes and the commit record.
        urls: The direct URL of each shard, by source name.
    """

    directory: str
    seed: int
    size: FreightSize
    urls: dict[str, list[str]]

    @property
    def record_directory(self) -> Path:
        return Path(self.directory) / "record"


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
