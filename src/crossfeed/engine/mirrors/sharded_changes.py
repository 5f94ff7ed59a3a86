"""The collapsed changes that one range has received for a mirror, from any number of shards.

They are exchanged and resolved together, with the shard as a column, so that the fixed cost of a step does
not grow with the number of shards.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pyarrow as pa

from crossfeed.engine.distribution.routing import ALL_RANGES, Channel, Delivery, Received
from crossfeed.engine.relations.layout import SHARD_COLUMN
from crossfeed.model.changes import Changes, concatenate_changes, decode_changes, encode_changes
from crossfeed.model.predicates import Predicate

_CHANGES, _TRUNCATIONS, _RANGE_DELETES = range(3)


def list_deliveries(channel: Channel, changes: Changes, owners: np.ndarray) -> Iterator[Delivery]:
    """Yield what carries `changes` to `owners`. `channel` is the mirror's name and the shard."""
    name, shard = channel
    # Tables are concatenated only if their columns have the same order.
    encoded = encode_changes(
        replace(changes, unchanged=dict(sorted(changes.unchanged.items())), truncate=False)
    )
    shards = pa.array(np.full(len(changes), shard, np.uint16))
    yield (name, _CHANGES), encoded.append_column(SHARD_COLUMN, shards), owners
    if changes.truncate:
        yield (name, _TRUNCATIONS), pa.table({SHARD_COLUMN: [shard]}), ALL_RANGES


def list_range_deletes(channel: Channel, changes: Changes) -> Iterator[Delivery]:
    """Yield what carries the predicates of the range deletes in `changes` to all ranges."""
    name, shard = channel
    for item in changes.range_deletes:
        table = pa.table({SHARD_COLUMN: [shard], "predicate": [msgspec.json.encode(item.predicate)]})
        yield (name, _RANGE_DELETES), table, ALL_RANGES


@dataclass(frozen=True)
class ShardedChanges:
    """`shards` has the shard of each change. The changes follow the truncation of `truncated_shards`.

    `range_deletes` has predicates by shard, which apply only to the keys that have no change.
    """

    changes: Changes
    shards: np.ndarray
    truncated_shards: list[int]
    range_deletes: dict[int, list[Predicate]]

    @staticmethod
    def from_received(received: Received, name: str, schema: pa.Schema) -> "ShardedChanges":
        tables = received.get((name, _CHANGES), [])
        parts = [decode_changes(table.drop_columns(SHARD_COLUMN)) for table in tables]
        range_deletes: dict[int, list[Predicate]] = {}
        for table in received.get((name, _RANGE_DELETES), []):
            for row in table.to_pylist():
                predicate = msgspec.json.decode(row["predicate"], type=Predicate)
                range_deletes.setdefault(row[SHARD_COLUMN], []).append(predicate)
        return ShardedChanges(
            concatenate_changes(parts or [Changes.from_rows(schema.empty_table())]),
            _read_shards(tables),
            _read_shards(received.get((name, _TRUNCATIONS), [])).tolist(),
            range_deletes,
        )

    def split_by_shard(self) -> dict[int, Changes]:
        return {
            shard: replace(
                self.changes.take(np.flatnonzero(self.shards == shard)),
                truncate=shard in self.truncated_shards,
            )
            for shard in {*np.unique(self.shards).tolist(), *self.truncated_shards}
        }


def _read_shards(tables: Sequence[pa.Table]) -> np.ndarray:
    return np.concatenate([np.empty(0, np.uint16), *(table.column(SHARD_COLUMN) for table in tables)])
