"""Runs the dataflows of all partition ranges in one process, with lists in place of sockets."""

import functools

import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.patches import apply_patches
from crossfeed.engine.dataflow import Dataflow, Step
from crossfeed.engine.partial_mirror import Lookups
from crossfeed.model.deltas import get_data_name, get_reference_name
from crossfeed.model.fan_outs import TAG_COLUMN
from crossfeed.model.hot_keys import advance_hot_keys
from crossfeed.model.partitions import PARTITION_COLUMN, split_partitions


class LocalCluster:
    def __init__(self, plan, worker_count, min_patched_row_count=10**9, hot_key_row_count=10**9):
        self.plan = plan
        ranges = split_partitions(worker_count)
        self.dataflows = [
            Dataflow(plan, ranges, index, min_patched_row_count) for index in range(worker_count)
        ]
        self._layout = self.dataflows[0].layouts[plan.stages[-1].name]
        self._key_names = self._layout.schema.names[: 1 + self._layout.key_count]
        self._next_row_id = 1
        self.patch_count = 0
        self.hidden_tag = 0
        self.hot_key_row_count = hot_key_row_count
        self.hot_keys = self._committed_hot_keys = {}
        self.exchanged_relations = set()
        self._view = self._committed_view = self._layout.schema.empty_table()

    def apply(self, changes, is_exact=True):
        """Run and commit one step. `changes` maps `(mirror_name, shard)` to `Changes`."""
        results = self.run_step(changes, is_exact)
        self.commit()
        return results

    def run_step(self, changes, is_exact=True, accesses=None, look_up=None, **step_fields):
        """`look_up` answers the `Lookups` of the partial mirrors in `accesses`."""
        has_partial_moves = any(part.has_partial_moves for part in changes.values())
        step_fields |= {"hot_keys": self.hot_keys, "hot_key_row_count": self.hot_key_row_count}
        step = Step(self._next_row_id, has_partial_moves, is_exact, accesses or {}, **step_fields)
        items = list(changes.items())
        count = len(self.dataflows)
        runs = [dataflow.run_step(step, dict(items[i::count])) for i, dataflow in enumerate(self.dataflows)]
        inboxes, results = [None] * count, []
        while not results:
            outboxes = []
            for run, inbox in zip(runs, inboxes, strict=True):
                try:
                    request = run.send(inbox)
                    outboxes.append(run.send(look_up(request)) if isinstance(request, Lookups) else request)
                except StopIteration as stop:
                    results.append(stop.value)
            messages = [message for sent, _ in outboxes for message in sent.values()]
            self.exchanged_relations |= {name for message in messages for (name, _), _ in message}
            inboxes = [
                [sent[index] for sent, _ in outboxes if index in sent] for index in range(len(outboxes))
            ]
            assert list(map(len, inboxes)) == [outbox.sender_count for outbox in outboxes]
        self._next_row_id = max(result.next_row_id for result in results)
        self.hot_keys = advance_hot_keys(self.hot_keys, step.fan_out, self.list_hot_key_reports(results))
        for dataflow, result in zip(self.dataflows, results, strict=True):
            for name, delta in result.deltas.items():
                for rows in (delta.deleted, delta.inserted):
                    assert dataflow.get_held_range(name).filter_rows(rows).num_rows == rows.num_rows
        name = self.plan.stages[-1].name
        self._apply_view_deltas([result.deltas[name] for result in results if name in result.deltas])
        return results

    def list_hot_key_reports(self, results):
        return [result.hot_key_reports for result in results]

    def commit(self):
        for dataflow in self.dataflows:
            dataflow.commit()
        self._committed_view, self._committed_hot_keys = self._view, self.hot_keys

    def roll_back(self):
        for dataflow in self.dataflows:
            dataflow.roll_back()
        self._view, self.hot_keys = self._committed_view, self._committed_hot_keys

    def read_view(self):
        """Return the view's columns, in their carried types."""
        names = [column.name for column in self.plan.columns]
        rows = self._view.filter(pc.field(TAG_COLUMN) != self.hidden_tag) if self.hidden_tag else self._view
        return rows.select(list(self._layout.stored_names.values())).rename_columns(names)

    def assert_one_value_per_reference(self):
        """Readers rely on this for overlays, also in hidden rows."""
        for index, columns in enumerate(self._layout.overlay_columns):
            rows = self._get_keys(self._view, [get_reference_name(index), *map(get_data_name, columns)])
            assert len(set(map(str, rows))) == len({row[0] for row in rows})

    def _get_keys(self, table, names):
        return list(zip(*(table.column(name).to_pylist() for name in names), strict=True))

    def _apply_view_deltas(self, deltas):
        deleted = [key for delta in deltas for key in self._get_keys(delta.deleted, self._key_names)]
        deleted_set = set(deleted)
        is_kept = [key not in deleted_set for key in self._get_keys(self._view, self._key_names)]
        assert is_kept.count(False) == len(deleted), "a deleted key is repeated or is not in the view"
        kept = self._view.filter(pa.array(is_kept, pa.bool_()))
        patches = [table for delta in deltas for table in delta.patches]
        self.patch_count += len(patches)
        kept = functools.reduce(apply_patches, patches, kept)
        self._view = pa.concat_tables([kept, *(delta.inserted for delta in deltas)])
        keys = self._get_keys(self._view, [name for name in self._key_names if name != PARTITION_COLUMN])
        assert len(set(keys)) == len(keys), "two view rows have the same key"
