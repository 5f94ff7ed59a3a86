"""Finds the rows of one side of a join that match the keys of the other side.

With `Join.pruning_columns`, two rows with equal keys match in three disjoint cases:

1. The probing row has an error in a pruning column. This needs an index on the keys alone, which is built
   at the first such row.
2. Only the stored row has such an error. Each probe indexes those of them whose key has a probed hash.
3. Neither has, and their pruning columns are equal. An error cell is NULL, and so equals nothing.

The relation is symmetric and reads only stored columns, so every search finds the same pairs.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, find_members, find_representatives
from crossfeed.columnar.hashing import Hashes, assign_group_ids_by_hash, hash_columns
from crossfeed.columnar.indexed_table import NO_LIMIT
from crossfeed.engine.relations.error_causes import find_error_cells
from crossfeed.engine.relations.layout import RelationLayout
from crossfeed.engine.relations.relation import UNCHANGED, Relation


class JoinKeys(NamedTuple):
    """`arrays` are the key columns, then the pruning columns. `has_error` is None if no row has one."""

    arrays: list[pa.Array]
    has_error: Mask | None

    def deduplicate_rows(self) -> tuple[Indexes, "JoinKeys"]:
        """Return the index of each row among the distinct rows, and those rows."""
        flags = [] if self.has_error is None else [pa.array(self.has_error)]
        key_ids, key_count = assign_group_ids_by_hash([*self.arrays, *flags])
        return key_ids, self.take_rows(find_representatives(key_ids, key_count))

    def take_rows(self, rows: Indexes) -> "JoinKeys":
        has_error = None if self.has_error is None else self.has_error[rows]
        return JoinKeys([array.take(rows) for array in self.arrays], has_error)


class JoinIndex:
    """The methods that take `keys` are those of `Relation`. The constructor takes the plan's column names."""

    def __init__(
        self,
        relation: Relation,
        layout: RelationLayout,
        key_names: Sequence[str],
        pruning_names: Sequence[str],
    ) -> None:
        self._relation = relation
        self._layout = layout
        self._key_names = layout.get_stored_names(key_names)
        self._names = self._key_names + layout.get_stored_names(pruning_names)
        self._fallible_names = layout.select_blocking_columns(pruning_names)

    def create_index(self) -> None:
        self._relation.create_index(self._names)

    def read_keys(self, slots: Indexes) -> JoinKeys:
        return JoinKeys(self._relation.read_columns(self._names, slots), self._find_errors(slots))

    def hash_keys(self, slots: Indexes) -> Hashes:
        """Return the hashes of the key columns alone, which rows that share a match have in common."""
        return hash_columns(self._relation.read_columns(self._key_names, slots))

    def iterate_matches(
        self, keys: JoinKeys, states: Mask, max_pair_count: int = NO_LIMIT
    ) -> Iterator[tuple[Indexes, Indexes]]:
        yield from self._relation.iterate_matches(self._names, keys.arrays, states, max_pair_count)
        yield from self._iterate_error_matches(keys, states)

    def has_match(
        self, keys: JoinKeys, states: Mask, match_pairs: Callable[[Indexes, Indexes], Mask]
    ) -> Mask:
        is_matched = self._relation.has_match(self._names, keys.arrays, states, match_pairs)
        for rows, slots in self._iterate_error_matches(keys, states):
            is_matched[rows[match_pairs(rows, slots)]] = True
        return is_matched

    def _iterate_error_matches(self, keys: JoinKeys, states: Mask) -> Iterator[tuple[Indexes, Indexes]]:
        relation, names, arrays = self._relation, self._key_names, keys.arrays[: len(self._key_names)]
        if keys.has_error is not None:
            error_rows = np.flatnonzero(keys.has_error)
            for rows, slots in relation.iterate_matches(names, [a.take(error_rows) for a in arrays], states):
                yield error_rows[rows], slots
        if not (self._fallible_names and len(relation.error_slots) and len(arrays[0])):
            return
        error_slots = relation.error_slots[states[relation.states[relation.error_slots]]]
        hashes = hash_columns(relation.read_columns(names, error_slots))
        error_slots = error_slots[find_members(hashes, hash_columns(arrays))]
        if (has_error := self._find_errors(error_slots)) is None:
            return
        table = relation.read_rows(list(dict.fromkeys(names)), error_slots[has_error])
        table = table.append_column("slot", [error_slots[has_error]])
        errors = Relation(table.schema)
        errors.load_rows(table)
        for rows, indexes in errors.iterate_matches(names, arrays, UNCHANGED):
            is_new = slice(None) if keys.has_error is None else ~keys.has_error[rows]
            yield rows[is_new], errors.read_column("slot", indexes[is_new]).to_numpy().copy()

    def _find_errors(self, slots: Indexes) -> Mask | None:
        if not (self._fallible_names and self._relation.has_errors(slots)):
            return None
        masks = [find_error_cells(self._relation, self._layout, name, slots) for name in self._fallible_names]
        has_error: Mask = np.logical_or.reduce(masks)
        return has_error if has_error.any() else None
