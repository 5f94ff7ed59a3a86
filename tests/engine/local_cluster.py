"""Runs the dataflows of all partition ranges in one process, and follows the view as the export does."""

import itertools

import pyarrow as pa

from crossfeed.config.pipeline import DEFAULT_STEP_MEMORY_BYTES
from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.flat_view import FlatView
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.relations.layout import build_layout, build_stored_view
from crossfeed.engine.relations.relation import UNCHANGED
from crossfeed.engine.step import Step
from crossfeed.model.deltas import Delta, get_key_names
from crossfeed.model.hot_keys import advance_hot_keys
from crossfeed.model.partitions import PARTITION_COLUMN, split_partitions
from crossfeed.model.row_errors import NO_ERRORS, merge_errors


class LocalCluster:
    """`stored` has the rows of each relation that readers load."""

    def __init__(self, plan, worker_count, hot_key_row_count=10**9):
        self.plan = plan
        ranges = split_partitions(worker_count)
        self.dataflows = [Dataflow([plan], ranges, index) for index in range(worker_count)]
        self.stored_view = build_stored_view(plan)
        self.hot_key_row_count = hot_key_row_count
        self.memory_limit = DEFAULT_STEP_MEMORY_BYTES
        layouts = self.dataflows[0].layouts
        self.stored = {
            item.name: layouts[item.name].schema.empty_table() for item in self.stored_view.relations
        }
        self.hot_keys, self.errors = {}, NO_ERRORS
        self._next_row_id = 1
        self._versions = [(self.stored, self.hot_keys)]

    def apply(self, changes, is_exact=True):
        """Run and commit one step. `changes` maps `(mirror_name, shard)` to `Changes`."""
        results = self.run_step(changes, is_exact)
        self.commit()
        return results

    def run_step(self, changes, is_exact=True, accesses=None, look_up=None):
        """`look_up` answers the `Lookups` of the partial mirrors in `accesses`."""
        has_partial_moves = any(part.has_partial_moves for part in changes.values())
        step = Step(
            self._next_row_id,
            has_partial_moves,
            is_exact,
            accesses or {},
            self.hot_keys,
            self.hot_key_row_count,
            memory_limit=self.memory_limit,
        )
        is_staged = not has_partial_moves and len(self._versions) % 3 == 0
        results = run_local_step(self.dataflows, step, changes, look_up, is_staged=is_staged)
        self._next_row_id = max(result.next_row_id for result in results)
        self.hot_keys = advance_hot_keys(self.hot_keys, self.list_hot_key_reports(results))
        self.errors = merge_errors(result.errors[self.plan.view.name] for result in results)
        for dataflow, result in zip(self.dataflows, results, strict=True):
            for name, delta in result.deltas.items():
                for rows in (delta.deleted, delta.inserted):
                    assert dataflow.get_held_range(name).filter_rows(rows).num_rows == rows.num_rows
        self.stored = {
            name: apply_deltas(rows, [result.deltas[name] for result in results if name in result.deltas])
            for name, rows in self.stored.items()
        }
        return results

    def list_hot_key_reports(self, results):
        return [result.hot_key_reports for result in results]

    def end_version(self):
        """Return the number of the version that the steps so far have built."""
        for dataflow in self.dataflows:
            dataflow.end_version(len(self._versions))
        self._versions.append((self.stored, self.hot_keys))
        return len(self._versions) - 1

    def commit(self, version=None):
        version = self.end_version() if version is None else version
        for dataflow in self.dataflows:
            dataflow.commit(version)

    def roll_back(self, version=None):
        version = len(self._versions) - 1 if version is None else version
        for dataflow in self.dataflows:
            dataflow.roll_back(version)
        del self._versions[version + 1 :]
        self.stored, self.hot_keys = self._versions[version]

    def read_relation_rows(self, name):
        """Yield the data columns of each range's rows of the relation `name`."""
        for dataflow in self.dataflows:
            relation, names = dataflow.relations[name], list(dataflow.layouts[name].stored_names.values())
            yield relation.read_rows(names, UNCHANGED[relation.states].nonzero()[0])

    def read_view(self):
        """Return the view's columns, in their carried types."""
        view, flat_view = self.stored_view, FlatView(self.stored_view)
        deltas = {item.name: Delta.from_tables([], [self.stored[item.name]]) for item in view.relations}
        layout = build_layout(view.columns, 0)
        tables = itertools.chain([layout.schema.empty_table()], flat_view.apply_deltas(deltas)[1])
        rows = pa.concat_tables(table.select(list(layout.stored_names.values())) for table in tables)
        return rows.rename_columns(list(layout.stored_names))


def list_tuples(table, names):
    return list(zip(*(table.column(name).to_pylist() for name in names), strict=True))


def apply_deltas(rows, deltas):
    """Return the stored `rows` after the `deltas` of all ranges."""
    if not deltas:
        return rows
    key_names = get_key_names(rows.schema)
    names = [PARTITION_COLUMN, *key_names]
    deleted = [key for delta in deltas for key in list_tuples(delta.deleted, names)]
    deleted_set = set(deleted)
    is_kept = [key not in deleted_set for key in list_tuples(rows, names)]
    assert is_kept.count(False) == len(deleted), "a deleted key is repeated or is not stored"
    rows = pa.concat_tables([rows.filter(pa.array(is_kept, pa.bool_())), *(item.inserted for item in deltas)])
    assert len(set(list_tuples(rows, key_names))) == rows.num_rows, "two rows have the same key"
    return rows.combine_chunks()
