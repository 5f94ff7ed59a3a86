"""Finding the hot keys of a stage's inputs, spreading their rows, and joining those in any range.

A key is hot in at most one input of a stage, so a joined tuple has at most one spread row. The tuple belongs
to the range of that row, or else to that of its row in input 0. In every step, the owner of a hot key sends
its rows of the other inputs to all ranges, with their states before and after the step. Each range then has
all rows of its own tuples, runs the usual delta rule, and discards the tuples of other ranges. These *copies*
exist only while the stage is computed. They are never stored, so recovery and compaction do not see them.

If the spread input is the right side of a left join, the key's owner must know whether to pad. So every range
also sends it a *witness*: a copy of one row with the key from before the step, and of one from after it.

All ranges get the same `HotKeys` with a step. A deleted row is routed by the keys before the step, and an
inserted row by those after it. The unchanged rows of a key that is in only one of the two sets then move, as
a delete and an insert. Which keys are hot affects only the balance (journal/decisions/engine/hot-keys.md).
"""

from collections.abc import Collection, Generator, Iterator, Mapping
from contextlib import ExitStack, contextmanager

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, get_arrays
from crossfeed.columnar.hashing import Hashes, compute_partitions, hash_columns
from crossfeed.columnar.indexed_table import NO_LIMIT, NO_SLOTS
from crossfeed.engine.distribution.partitioning import (
    assign_partitions,
    compute_key_digests,
)
from crossfeed.engine.distribution.routing import ALL_RANGES, Delivery, Received, Router
from crossfeed.engine.joins.tuples import TupleReader, Tuples, take_tuples
from crossfeed.engine.relations.layout import RelationLayout
from crossfeed.engine.relations.relation import (
    AFTER_STEP,
    BEFORE_OR_AFTER_STEP,
    BEFORE_STEP,
    UNCHANGED,
    Relation,
)
from crossfeed.model.hot_keys import NO_HOT_KEYS, HotKeyReport, HotKeys, KeyDigests
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import Plan, Stage

# A key with more rows in another input is not spread, because every step would send them to all ranges.
MAX_COPIED_ROW_COUNT = 1000
# A key that is already spread may have more, because moving its rows back takes one step of any size.
_MAX_SPREAD_KEY_COPY_COUNT = 50_000
# The number of added rows that are sampled for each threshold's worth of them.
_SAMPLES_PER_THRESHOLD = 8
# The threshold rises by its base value with every so many hot keys, which bounds their number.
_KEYS_PER_THRESHOLD_INCREMENT = 128
_COLD_THRESHOLD_DIVISOR = 4


class _PartitionKeyIndex:
    """Finds the rows of `relation` by the hash of its partition key, whose stored columns are `names`."""

    def __init__(self, relation: Relation, names: tuple[str, ...]) -> None:
        self.relation = relation
        self.names = names
        self._index = relation.create_index(names)

    def read_keys(self, slots: Indexes) -> list[pa.Array]:
        return self.relation.read_columns(self.names, slots)

    def find_slots(self, hashes: Collection[int], states: Mask, limit: int = NO_LIMIT) -> Indexes:
        """Return the slots of `hashes`. With a `limit` of 1, return only one or a few for each."""
        remaining, found = np.fromiter(hashes, np.uint64), [NO_SLOTS]
        while len(remaining):
            rows, slots = self._index.probe(remaining, self.relation.states, states, limit)
            is_match = hash_columns(self.read_keys(slots)) == remaining[rows]
            found.append(slots[is_match])
            is_undecided = np.bincount(rows, minlength=len(remaining)) == limit
            is_undecided[rows[is_match]] = False
            remaining, limit = remaining[is_undecided], limit * 8
        return np.concatenate(found)

    def has_rows(self, hashes: Hashes, row_count: int) -> Mask:
        """Estimate which of `hashes` have at least `row_count` rows after the step."""
        rows, _ = self._index.probe(hashes, self.relation.states, AFTER_STEP, row_count)
        return np.bincount(rows, minlength=len(hashes)) == row_count


def move_rows(
    relation: Relation, key_names: tuple[str, ...], keys: HotKeys, router: Router
) -> Generator[list[Delivery], Received, None]:
    """Move the rows whose partition key becomes hot or cold, once the relation's delta is applied."""
    if keys.before == keys.after:
        return
    index, channel = _PartitionKeyIndex(relation, key_names), ("moved", 0)
    slots = index.find_slots(keys.before.keys() ^ keys.after.keys(), UNCHANGED)
    rows = relation.read_rows([name for name in relation.schema.names if name != PARTITION_COLUMN], slots)
    relation.delete_slots(slots)
    row_ids = get_arrays(rows, relation.key_names)
    partitions = assign_partitions(get_arrays(rows, key_names), row_ids, keys.after)
    owners = router.find_owners(partitions.to_numpy())
    for table in (yield [(channel, rows.append_column(PARTITION_COLUMN, partitions), owners)])[channel]:
        relation.add_rows(table)


class HotKeyJoin:
    """Handles the hot keys of the inputs of `stage`. Arguments named `hot_keys` are by relation name."""

    def __init__(
        self,
        plan: Plan,
        stage: Stage,
        relations: Mapping[str, Relation],
        layouts: Mapping[str, RelationLayout],
        router: Router,
        spreadable: Collection[str],
    ) -> None:
        self._stage = stage
        self._router = router
        self._driver = relations[stage.inputs[0]]
        self._spreadable_indexes = {name: i for i, name in enumerate(stage.inputs) if name in spreadable}
        self._inputs = {
            n: _PartitionKeyIndex(relations[n], layouts[n].get_stored_names(plan.get_partition_key(n)))
            for n in stage.inputs
            if self._spreadable_indexes and not layouts[n].is_replicated
        }
        self._spread_right_names: list[str] = []

    @property
    def spreadable_names(self) -> Collection[str]:
        return self._spreadable_indexes.keys()

    def has_hot_inputs(self, hot_keys: Mapping[str, HotKeys]) -> bool:
        return any(name in hot_keys for name in self._spreadable_indexes)

    def exchange_copies(
        self, hot_keys: Mapping[str, HotKeys]
    ) -> Generator[list[Delivery], Received, Received]:
        """Return the copies and the witnesses for this range, to pass to `include_copies`."""
        deliveries: list[Delivery] = []
        if not (spread_names := [name for name in self._spreadable_indexes if name in hot_keys]):
            return {}
        for spread_name in spread_names:
            hashes, input_index = hot_keys[spread_name].hashes, self._spreadable_indexes[spread_name]
            for name, index in self._inputs.items():
                if name != spread_name:
                    slots = index.find_slots(hashes, BEFORE_OR_AFTER_STEP)
                    deliveries.append(((name, 0), index.relation.read_copies(slots), ALL_RANGES))
                elif input_index and self._stage.joins[input_index - 1].kind == "left":
                    slots = np.union1d(*(index.find_slots(hashes, s, 1) for s in (BEFORE_STEP, AFTER_STEP)))
                    owners = self._router.find_owners(compute_partitions(index.read_keys(slots)))
                    deliveries.append(((name, 1), index.relation.read_copies(slots), owners))
        return (yield deliveries)

    @contextmanager
    def include_copies(self, hot_keys: Mapping[str, HotKeys], copies: Received) -> Iterator[None]:
        """Within the block, the stage's inputs also have the `copies` that other ranges have sent."""
        self._spread_right_names = [n for n, i in self._spreadable_indexes.items() if i and n in hot_keys]
        with ExitStack() as stack:
            for (name, _), [rows] in copies.items():
                is_own = self._is_in_range(rows.column(PARTITION_COLUMN).to_numpy())
                stack.enter_context(self._inputs[name].relation.include_copies(rows.filter(~is_own)))
            yield

    def read_keys(self, reader: TupleReader, tuples: Tuples) -> list[pa.Array]:
        """Return the partition column and the key columns of `tuples`, visiting each row of input 0 once."""
        keys = self._driver.read_columns([PARTITION_COLUMN, *self._driver.key_names], tuples[0])
        keys[0] = self._read_partitions(tuples) if self._spread_right_names else keys[0]
        return [*keys, *reader.read_row_ids(self._stage.key_inputs[1:], tuples)]

    def _read_partitions(self, tuples: Tuples) -> pa.Array:
        """Return the partition of each tuple's spread row, or else that of its row in input 0."""
        partitions = self._driver.read_column(PARTITION_COLUMN, tuples[0])
        for name in self._spread_right_names:
            index, slots = self._inputs[name], tuples[self._spreadable_indexes[name]]
            stored = index.relation.read_column(PARTITION_COLUMN, slots).fill_null(0).to_numpy()
            is_spread = (slots >= 0) & (stored != compute_partitions(index.read_keys(slots)))
            partitions = pa.array(np.where(is_spread, stored, partitions.to_numpy()))
        return partitions

    def select_own_tuples(self, tuples: Tuples) -> Tuples:
        if not self._spread_right_names:
            return tuples
        return take_tuples(tuples, self._is_in_range(self._read_partitions(tuples).to_numpy()))

    def build_reports(
        self, hot_keys: Mapping[str, HotKeys], min_row_count: int, seed: int
    ) -> dict[str, HotKeyReport]:
        """Return a report for each spreadable input. Call it within `include_copies`.

        All ranges pass the same `seed`, so that they check the same hot key.
        """
        reports = {}
        used_hashes = {h for name in self._inputs for h in hot_keys.get(name, NO_HOT_KEYS).hashes}
        for name in self._spreadable_indexes:
            keys = hot_keys.get(name, NO_HOT_KEYS).after
            if not (keys or len(self._inputs[name].relation.added)):
                reports[name] = HotKeyReport({}, ())
                continue
            random = np.random.default_rng(seed)
            threshold = min_row_count * (1 + len(keys) // _KEYS_PER_THRESHOLD_INCREMENT)
            hot = self._sample_hot_keys(name, threshold, used_hashes, random)
            used_hashes.update(hot)
            reports[name] = HotKeyReport(hot, self._sample_cold_keys(name, min_row_count, keys, random))
        return reports

    def _sample_hot_keys(
        self, name: str, threshold: int, excluded_hashes: Collection[int], random: np.random.Generator
    ) -> KeyDigests:
        """Counting stops at `threshold`, so it costs a few index entries for each added row at most."""
        index, added = self._inputs[name], self._inputs[name].relation.added
        if not (sample_size := random.poisson(len(added) * _SAMPLES_PER_THRESHOLD / threshold)):
            return {}
        keys = index.read_keys(random.choice(added, sample_size))
        hashes, rows = np.unique(hash_columns(keys), return_index=True)
        is_hot = ~np.isin(hashes, np.fromiter(excluded_hashes, np.uint64))
        is_hot[is_hot] = self._should_spread(name, hashes[is_hot], threshold, MAX_COPIED_ROW_COUNT)
        digests = compute_key_digests([key.take(rows[is_hot]) for key in keys])
        return dict(zip(hashes[is_hot].tolist(), digests, strict=True))

    def _sample_cold_keys(
        self, name: str, min_row_count: int, keys: KeyDigests, random: np.random.Generator
    ) -> tuple[int, ...]:
        if not keys:
            return ()
        checked = random.choice(np.array(sorted(keys), np.uint64), 1)
        local_threshold = max(1, min_row_count // (_COLD_THRESHOLD_DIVISOR * self._router.range_count))
        is_hot = self._should_spread(name, checked, local_threshold, _MAX_SPREAD_KEY_COPY_COUNT)
        return tuple(checked[~is_hot].tolist())

    def _should_spread(self, name: str, hashes: Hashes, min_row_count: int, max_copied_count: int) -> Mask:
        is_spread = self._inputs[name].has_rows(hashes, min_row_count)
        for other_name in self._inputs.keys() - {name}:
            is_spread &= ~self._inputs[other_name].has_rows(hashes, max_copied_count + 1)
        return is_spread

    def _is_in_range(self, partitions: np.ndarray) -> Mask:
        return self._router.find_owners(partitions) == self._router.range_index
