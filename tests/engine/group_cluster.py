"""Runs a group in one process. This plays the coordinator, which adds, fills and drops views."""

from dataclasses import replace
from types import SimpleNamespace

from crossfeed.config.pipeline import DEFAULT_STEP_MEMORY_BYTES
from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.distribution.shared_hot_keys import HotKeyRules
from crossfeed.engine.joins.fill import ALL_ROWS, NO_ROWS, Fill
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.relations.layout import build_stored_view
from crossfeed.engine.step import Step
from crossfeed.model.hot_keys import HotKeys, advance_hot_keys
from crossfeed.model.partitions import split_partitions
from crossfeed.model.row_errors import merge_errors
from crossfeed.planner.groups import add_to_group, create_group
from tests.engine.local_cluster import LocalCluster, apply_deltas


class GroupCluster:
    """`plans` are by view name, and `watermarks` by the name of each stage that is being filled."""

    def __init__(self, plans, worker_count, hot_key_row_count=10**9, slice_row_count=3):
        self.plans = dict(zip(plans, create_group(list(plans.values())), strict=True))
        self.hot_key_row_count, self.slice_row_count = hot_key_row_count, slice_row_count
        self.stored, self.hot_keys, self.watermarks, self.errors = {}, {}, {}, {}
        self._next_row_id, self._version, self.memory_limit = 1, 0, DEFAULT_STEP_MEMORY_BYTES
        self.restart_workers(worker_count)

    def list_mirrors(self):
        return list({item.name: item for plan in self.plans.values() for item in plan.mirrors}.values())

    def restart_workers(self, worker_count):
        ranges, plans = split_partitions(worker_count), list(self.plans.values())
        self.dataflows = [Dataflow(plans, ranges, index) for index in range(worker_count)]
        self._update_stored_relations()
        for dataflow in self.dataflows:
            for name, relation in dataflow.relations.items():
                relation.load_rows(dataflow.get_held_range(name).filter_rows(self.stored[name]))

    def add_view(self, name, plan):
        """Return the view's new mirrors, which the caller must load."""
        plan, old_names = add_to_group(plan, list(self.plans.values())), set(self.stored)
        rules = HotKeyRules([*self.plans.values(), plan])
        while conflicts := rules.find_conflicts(self.hot_keys):
            for relation, hashes in conflicts.items():
                keys = self.hot_keys[relation]
                self.hot_keys[relation] = HotKeys(
                    keys.before, {h: d for h, d in keys.after.items() if h not in hashes}
                )
            self.run_step({}, hot_key_row_count=10**9)
        self.plans[name] = plan
        self._set_plans()
        for stage in plan.join_stages:
            if stage.name not in old_names and stage.inputs[0] in old_names:
                self.watermarks[stage.name] = (NO_ROWS, NO_ROWS)
        return [mirror for mirror in plan.mirrors if mirror.name not in old_names]

    def drop_view(self, name):
        del self.plans[name]
        self._set_plans()
        self.hot_keys = {key: item for key, item in self.hot_keys.items() if key in self.stored}
        self.watermarks = {key: item for key, item in self.watermarks.items() if key in self.stored}

    def is_filled(self, name):
        return self.watermarks.keys().isdisjoint(stage.name for stage in self.plans[name].stages)

    def run_step(self, changes, is_committed=True, hot_key_row_count=None):
        fills = {name: Fill(*item, self.slice_row_count) for name, item in self.watermarks.items()}
        has_partial_moves = any(part.has_partial_moves for part in changes.values())
        threshold = hot_key_row_count or self.hot_key_row_count
        step = Step(self._next_row_id, has_partial_moves, True, {}, self.hot_keys, threshold, fills=fills)
        results = run_local_step(self.dataflows, replace(step, memory_limit=self.memory_limit), changes)
        self._next_row_id = max(result.next_row_id for result in results)
        for dataflow in self.dataflows:
            dataflow.end_version(self._version + 1)
            dataflow.commit(self._version + 1) if is_committed else dataflow.roll_back(self._version)
        if is_committed:
            self._commit_results(results, fills)

    def select_view(self, name):
        """Return what `ReferenceDatabase.assert_view_equals` needs of a cluster with only this view."""
        plan = self.plans[name]
        view = SimpleNamespace(plan=plan, stored_view=build_stored_view(plan), stored=self.stored)
        view.errors, view.read_view = self.errors[plan.view.name], lambda: LocalCluster.read_view(view)
        return view

    def _commit_results(self, results, fills):
        self._version += 1
        self.hot_keys = advance_hot_keys(self.hot_keys, [result.hot_key_reports for result in results])
        self.errors = {
            name: merge_errors(item.errors[name] for item in results) for name in results[0].errors
        }
        self.watermarks = {
            name: (fill.after, min(result.watermarks[name] for result in results))
            for name, fill in fills.items()
            if fill.after != ALL_ROWS
        }
        self._store_deltas(results)

    def _store_deltas(self, results):
        for name, rows in self.stored.items():
            self.stored[name] = apply_deltas(
                rows, [item.deltas[name] for item in results if name in item.deltas]
            )

    def _set_plans(self):
        for dataflow in self.dataflows:
            dataflow.set_plans(list(self.plans.values()))
        self._update_stored_relations()

    def _update_stored_relations(self):
        layouts = self.dataflows[0].layouts
        self.stored = {
            name: self.stored.get(name, item.schema.empty_table()) for name, item in layouts.items()
        }
