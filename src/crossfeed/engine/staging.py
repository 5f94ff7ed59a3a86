"""The view's delta while a fan-out is staged. See `crossfeed.model.fan_outs` for the stored form.

Each step is joined twice, once with each snapshot of the held relations. Those do not change, so whether a
tuple is in one snapshot or in both is fixed for as long as it exists. A tuple of both is therefore in both
deltas, and is stored once. How any other tuple is stored depends only on its side of the watermark.

So a deleted tuple is encoded by the watermark before the step, and an added one by the watermark after it.
The *slice*, which is the unchanged tuples that the watermark passes, is both deleted and added.

Everything here is derived from the stored relations and the `FanOut`, so any replica can continue.
"""

import functools
from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.columnar.patches import apply_patches
from crossfeed.engine.delta_join import Tuples, concatenate_tuples, take_tuples
from crossfeed.engine.relation import AFTER_STEP, BEFORE_STEP, UNCHANGED, Relation
from crossfeed.engine.stage import StageOperator
from crossfeed.model.deltas import PATCH_SEQUENCE_COLUMN, Delta
from crossfeed.model.fan_outs import MAX_WATERMARK, TAG_COLUMN, FanOut


def apply_held_delta(relation: Relation, delta: Delta, tag: int) -> None:
    """Apply `delta` to the new snapshot only."""
    inserted = _set_tags(delta.inserted, tag) if delta.inserted.num_rows else delta.inserted
    relation.apply_delta(Delta(delta.deleted, inserted))
    deleted = relation.read_rows(relation.schema.names, relation.deleted)
    relation.add_rows(_set_tags(deleted.filter(deleted[TAG_COLUMN].to_numpy() != tag), -tag))


def delete_old_snapshot(relation: Relation, tag: int) -> None:
    is_new = _select_slots(relation, AFTER_STEP, -tag)
    relation.delete_slots(np.flatnonzero(AFTER_STEP[relation.states] & ~is_new))


def compute_cancelled_delta(
    view: StageOperator, held: Mapping[str, Relation], tag: int, patches: Sequence[pa.Table]
) -> Delta:
    """Return the delta from the old snapshot before the step to the new one after it, at watermark 0."""
    relations = {
        name: item.mask_rows(_select_slots(item, BEFORE_STEP, tag), _select_slots(item, AFTER_STEP, -tag))
        for name, item in held.items()
    }
    delta = view.build_delta(*view.create_join(relations).compute_delta())
    return Delta(_set_tags(delta.deleted, 0), delta.inserted, patches)


class StagedJoin:
    """The join of `view` with both snapshots of the `held` relations, valid until those change."""

    def __init__(self, view: StageOperator, held: Mapping[str, Relation], tag: int) -> None:
        self.tag = tag
        self._view = view
        self._facts = view.inputs[0]
        is_old, is_new = (
            {name: _select_slots(relation, AFTER_STEP, excluded_tag) for name, relation in held.items()}
            for excluded_tag in (tag, -tag)
        )
        self._joins = [
            view.create_join({name: held[name].mask_rows(mask, mask) for name, mask in masks.items()})
            for masks in (is_old, is_new)
        ]
        changes = {
            name: (np.flatnonzero(is_old[name] & ~is_new[name]), np.flatnonzero(is_new[name] & ~is_old[name]))
            for name in held
        }
        # An overlay has one value per reference. So hidden rows keep the old one, and the switch patches it.
        self._overlay_changes = [
            (overlay, *overlay.find_changed_values(*changes[name]))
            for name, overlay in view.overlays.items()
            if name in held
        ]
        self._old_patches = [
            item.build_patches(old, tag) for item, old, _ in self._overlay_changes if len(old)
        ]
        # A superset of the rows of input 0 whose tuples differ. A slot may since have been reused.
        self._slots = view.find_affected_slots({name: np.concatenate(pair) for name, pair in changes.items()})
        self._row_ids = self._read_row_ids(self._slots)

    def compute_delta(self, fan_out: FanOut, sequence: int, patches: Sequence[pa.Table]) -> Delta:
        """Return the delta of the current step and of its slice."""
        old_delta, new_delta = (join.compute_delta(needs_all_slots=True) for join in self._joins)
        common_deleted, *deleted = _split_tuples(old_delta[0], new_delta[0])
        common_added, *added = _split_tuples(old_delta[1], new_delta[1])
        self._add_candidates(self._facts.copied)
        slots = self._list_slice(*sorted((fan_out.watermark, fan_out.next_watermark)))
        _, *sliced = _split_tuples(*(join.list_unchanged_tuples(slots) for join in self._joins))
        self._add_candidates(np.unique(concatenate_tuples(added)[0]))

        def encode_tuples(common: Tuples, changed: list[Tuples], watermark: int) -> tuple[Tuples, Indexes]:
            old, new = map(concatenate_tuples, zip(changed, sliced, strict=True))
            parts = [(common, 0), *self._assign_tags(old, new, watermark, fan_out.tag)]
            tags = np.repeat([tag for _, tag in parts], [len(tuples[0]) for tuples, _ in parts])
            return concatenate_tuples([tuples for tuples, _ in parts]), tags

        deleted_tuples, deleted_tags = encode_tuples(common_deleted, deleted, fan_out.watermark)
        added_tuples, added_tags = encode_tuples(common_added, added, fan_out.next_watermark)
        delta = self._view.build_delta(deleted_tuples, added_tuples)
        inserted, patches = _set_tags(delta.inserted, added_tags), list(patches)
        if fan_out.is_ending:
            patches += [
                item.build_patches(new, sequence) for item, _, new in self._overlay_changes if len(new)
            ]
        else:
            inserted = functools.reduce(apply_patches, self._old_patches, inserted)
        if fan_out.watermark and fan_out.next_watermark in (0, MAX_WATERMARK):
            patches.append(pa.table({TAG_COLUMN: [-fan_out.tag], PATCH_SEQUENCE_COLUMN: [sequence]}))
        return Delta(_set_tags(delta.deleted, deleted_tags), inserted, patches)

    def find_watermark_limit(self, fan_out: FanOut, slice_row_count: int, max_slice_count: int) -> int:
        """Return the end of the next slice. Rows newer than `fan_out` all go in the last slice."""
        remaining = self._row_ids[(self._row_ids >= fan_out.next_watermark) & (self._row_ids < fan_out.tag)]
        count = max(slice_row_count, -(-len(remaining) // max_slice_count))
        if len(remaining) <= count:
            return MAX_WATERMARK
        return int(np.partition(remaining, count - 1)[count - 1]) + 1

    def _assign_tags(self, old: Tuples, new: Tuples, watermark: int, tag: int) -> list[tuple[Tuples, int]]:
        """Return which of the tuples of only one snapshot are stored at `watermark`, with their tags."""
        if watermark == MAX_WATERMARK:
            return [(new, 0)]
        is_old_staged, is_new_staged = (self._read_row_ids(tuples[0]) < watermark for tuples in (old, new))
        return [
            (take_tuples(old, ~is_old_staged), 0),
            (take_tuples(old, is_old_staged), -tag),
            (take_tuples(new, is_new_staged), tag),
        ]

    def _list_slice(self, start: int, end: int) -> Indexes:
        slots = self._slots[(self._row_ids >= start) & (self._row_ids < end)]
        slots = np.sort(slots[UNCHANGED[self._facts.states[slots]]], kind="stable")
        row_ids = self._read_row_ids(slots)
        return slots[(row_ids >= start) & (row_ids < end) & (np.diff(slots, prepend=-1) != 0)]

    def _add_candidates(self, slots: Indexes) -> None:
        if len(slots) == 0:
            return
        self._slots = np.concatenate([self._slots, slots])
        self._row_ids = np.concatenate([self._row_ids, self._read_row_ids(slots)])

    def _read_row_ids(self, slots: Indexes) -> Indexes:
        return self._facts.read_column(self._facts.key_names[0], slots).to_numpy()


def _select_slots(relation: Relation, states: Mask, excluded_tag: int) -> Mask:
    is_selected = states[relation.states]
    slots = np.flatnonzero(is_selected)
    is_selected[slots] = relation.read_column(TAG_COLUMN, slots).to_numpy() != excluded_tag
    return is_selected


def _split_tuples(old: Tuples, new: Tuples) -> tuple[Tuples, Tuples, Tuples]:
    """Return the tuples in both, those only in `old`, and those only in `new`."""
    group_ids, _ = assign_group_ids_by_hash([pa.array(slots) for slots in concatenate_tuples([old, new])])
    is_in_new, is_in_old = np.split(np.bincount(group_ids)[group_ids] == 2, [len(old[0])])
    return take_tuples(old, is_in_new), take_tuples(old, ~is_in_new), take_tuples(new, ~is_in_old)


def _set_tags(rows: pa.Table, tags: Indexes | int) -> pa.Table:
    """Return rows, or deleted keys, with `tags`. No id is negative, except `id0` under a negative tag."""
    columns = {
        name: pc.abs(rows[name]) if name.startswith(("id", "ref")) else rows[name]
        for name in rows.column_names
    }
    columns["id0"] = columns["id0"].to_numpy() * np.where(tags < 0, -1, 1)
    if TAG_COLUMN in columns:
        columns[TAG_COLUMN] = np.full(rows.num_rows, tags, np.int64)
    return pa.table(columns)
