"""Random views over partial mirrors, with lookups answered from the random tables, against DuckDB."""

from random import Random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.columnar.collapse import collapse_changes
from crossfeed.engine.partial_mirror import PartialAccess
from crossfeed.engine.relation import Slice
from crossfeed.model.access import AccessEstimate
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.schema import Column, TableDescription, TableProfile, TableSchema
from crossfeed.planner.access import add_reductions
from crossfeed.planner.planner import plan_view
from crossfeed.sources.log_filter import filter_changes
from tests.engine.local_cluster import LocalCluster
from tests.engine.random_view import RandomView


class PartialView:
    def __init__(self, seed):
        self.random = random = Random(seed)
        self.view = RandomView(random, condition_probability=0.35)
        plan, _ = add_reductions(
            self.view.plan, lambda _: AccessEstimate(100, TableProfile(selectivity=random.random()))
        )
        if seed % 2:  # The sources filter their logs.
            mirrors = (replace(m, table=replace(m.table, predicate=m.predicate)) for m in plan.mirrors)
            plan = replace(plan, mirrors=tuple(mirrors))
        self.mirrors = {mirror.name: mirror for mirror in plan.mirrors}
        self.is_keyed = {m.name: bool(m.semijoin) and random.random() < 0.85 for m in plan.mirrors}
        self.cluster = self.view.create_cluster(plan)

    def read_rows(self, name, shard, keys=None):
        table = self.mirrors[name].table
        rows = list(self.view.tables[table.name].shards[shard].values())
        if keys is not None:
            assert len({tuple(key.values()) for key in keys.to_pylist()}) == keys.drop_null().num_rows
            rows = [row for row in rows if {n: row[n] for n in keys.column_names} in keys.to_pylist()]
        return pa.Table.from_pylist(rows, table.arrow_schema)

    def run_step(self, changes, get_options=lambda name: {}):
        def look_up(lookups):
            return [(shard, self.read_rows(lookups.mirror_name, shard, keys)) for shard, keys in lookups.keys]

        accesses = {
            name: PartialAccess(is_keyed, **get_options(name)) for name, is_keyed in self.is_keyed.items()
        }
        changes = {
            (name, shard): filter_changes(self.mirrors[name].table, part, np.zeros(len(part), np.bool_))
            for (name, shard), part in changes.items()
        }
        self.cluster.run_step(changes, True, accesses, look_up)

    def choose_eviction(self, name):
        return {"evicted": self.random.choice([None, None, Slice(0, 1), Slice(0, 2), Slice(1, 2)])}

    def load(self):
        """Chunks are newer than the start of the log, and lookups are newer still."""
        self.view.change_tables(is_first_step=True)
        logs = [self.view.change_tables()]
        chunks = [
            {(name, shard): Changes.from_rows(self.read_rows(name, shard))}
            for name, mirror in self.mirrors.items()
            for shard in range(0 if self.is_keyed[name] else mirror.shard_count)
        ]
        logs.append(self.view.change_tables())
        for changes in chunks + logs:
            self.run_step(changes)

    def run_one_step_version(self):
        changes = self.view.change_tables()
        if self.random.random() < 0.2:
            self.run_step(changes, self.choose_eviction)
            self.cluster.roll_back()
        self.run_step(changes, self.choose_eviction)

    def run_large_transaction(self):
        for changes in [self.view.change_tables() for _ in range(3)]:
            self.run_step(changes)

    def repair_gap(self):
        """Shard 0 of each mirror on the lookup path loses its log."""
        changes = {
            (n, s): part for (n, s), part in self.view.change_tables().items() if s or not self.is_keyed[n]
        }
        self.run_step(changes, lambda name: {"cleared_shards": (0,) * self.is_keyed[name]})
        for part in (Slice(0, 2), Slice(1, 2)):
            self.run_step({}, lambda name, part=part: {"refetched": part, "refetched_shards": (0,)})


@pytest.mark.parametrize("seed", range(80))
def test_view_equals_query_from_scratch(seed):
    partial = PartialView(seed)
    kinds = [partial.run_one_step_version, partial.run_large_transaction, partial.repair_gap]
    for run_version in [partial.load, *partial.random.choices(kinds, [6, 1, 1], k=7)]:
        run_version()
        partial.cluster.commit()
        partial.view.assert_exact(partial.cluster)


def test_partial_update_after_an_omitted_insert_is_left_to_a_lookup():
    rows = pa.table({"id": [1, 1], "status": [None, "paid"], "note": [None, ""]})
    operations = np.array([Operation.DELETE, Operation.UPSERT], np.uint8)
    changes = Changes(rows, operations, {"note": np.array([False, True])})
    for _ in range(2):
        changes = collapse_changes(changes, ["id"], is_filtered=True)
        assert changes.operations.tolist() == [Operation.MOVE]


def test_only_uncovered_keys_are_looked_up():
    schema = TableSchema("db", "", (Column("id", "BIGINT"), Column("n", "BIGINT")), ("id",))

    def describe_table(_, parts):
        return TableDescription(TableSchema("db", parts[0], schema.columns, ("id",)), 10**9)

    sql = "SELECT a.id, b.id AS other FROM db.a LEFT JOIN db.b ON b.n = a.id WHERE a.n > 0"
    plan, _ = add_reductions(plan_view("v", {"v": sql}, describe_table), lambda _: AccessEstimate())
    cluster = LocalCluster(plan, worker_count=3)
    source_rows = pa.table({"id": [10], "n": [1]})

    def change_left_rows(values, operation=Operation.UPSERT, evicted=None):
        """Return the keys that the step has looked up."""
        looked_up = []

        def look_up(lookups):
            looked_up.extend(key for _, keys in lookups.keys for key in keys["n"].to_pylist())
            return [(0, source_rows)] if 1 in looked_up else []

        rows = pa.table({"id": list(values), "n": list(values.values())}, schema.arrow_schema)
        accesses = {"db_b": PartialAccess(True, evicted=evicted)}
        cluster.run_step({("db_a", 0): Changes.from_rows(rows, operation)}, True, accesses, look_up)
        cluster.commit()
        return sorted(looked_up)

    assert change_left_rows({1: 1, 2: 1, 3: 0}) == [1, 2]
    assert change_left_rows({1: 2, 2: 2}) == []
    assert change_left_rows({1: 0, 2: 0}) == []
    assert change_left_rows({1: 1, 2: 1, 3: 1}) == [3], "a released key stays covered, even with no rows"
    assert change_left_rows({}, evicted=Slice(0, 1)) == []
    assert 10 in cluster.read_view()["other"].to_pylist(), "a referenced row is not evicted"
    assert change_left_rows({1: 0}, Operation.DELETE, evicted=Slice(0, 1)) == []
    assert not any(dataflow.relations["db_b"].states.any() for dataflow in cluster.dataflows)
    assert change_left_rows({1: 1}) == [1]
