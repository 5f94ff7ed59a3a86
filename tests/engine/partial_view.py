"""A random view over partial mirrors. This plays the coordinator and the sources."""

import zlib
from random import Random

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.engine.expressions import ExpressionEvaluator, PredicateFilter
from crossfeed.engine.partial_mirror import PartialAccess
from crossfeed.engine.relation import UNCHANGED, Slice
from crossfeed.model.access import AccessEstimate
from crossfeed.model.changes import Changes, Operation, concatenate_changes
from crossfeed.model.schema import TableProfile
from crossfeed.planner.access import add_reductions
from crossfeed.sources.log_filter import filter_changes
from tests.engine.random_view import RandomView

PAGE_COUNT = 2


def list_paths(mirror):
    """Return the paths that `mirror` can have, widest first."""
    is_possible = {"mirror": not mirror.table.predicate, "prefilter": True, "lookup": mirror.semijoin}
    return [path for path in is_possible if is_possible[path]]


def list_keys(rows, table):
    return [tuple(row.values()) for row in rows.select(table.primary_key).to_pylist()]


class PartialView:
    def __init__(self, seed, sql=None):
        self.random = random = Random(seed)
        self.view = RandomView(random, condition_probability=0.35, sql=sql)
        plan, _ = add_reductions(
            self.view.plan, lambda _: AccessEstimate(100, TableProfile(selectivity=random.random()))
        )
        if seed % 2:  # The sources filter their logs.
            mirrors = (replace(m, table=replace(m.table, predicate=m.predicate)) for m in plan.mirrors)
            plan = replace(plan, mirrors=tuple(mirrors))
        self.mirrors = {mirror.name: mirror for mirror in plan.mirrors}
        self.paths = {
            m.name: list_paths(m)[-1] if random.random() < 0.85 else "prefilter" for m in plan.mirrors
        }
        self.next_paths = {}
        self.cluster = self.view.create_cluster(plan)
        self._evaluator = ExpressionEvaluator()

    def read_rows(self, name, shard, keys=None):
        table = self.mirrors[name].table
        rows = list(self.view.tables[table.name].shards[shard].values())
        if keys is not None:
            assert len({tuple(key.values()) for key in keys.to_pylist()}) == keys.drop_null().num_rows
            rows = [row for row in rows if {n: row[n] for n in keys.column_names} in keys.to_pylist()]
        return pa.Table.from_pylist(rows, table.arrow_schema)

    def test_predicate(self, name, rows):
        predicate = () if self.next_paths.get(name) == "mirror" else self.mirrors[name].predicate
        return PredicateFilter(predicate, self._evaluator).test_rows(
            lambda n: rows[n].combine_chunks(), len(rows)
        )

    def read_passing_rows(self, name, shard, keys=None):
        rows = self.read_rows(name, shard, keys)
        return rows.filter(self.test_predicate(name, rows))

    def list_channels(self, *paths):
        names = [name for name, path in self.paths.items() if path in paths or not paths]
        return [(name, shard) for name in names for shard in range(self.mirrors[name].shard_count)]

    def change_tables(self):
        """Return the logs. One that is filtered omits inserts, and may turn other writes into deletes."""
        earlier_rows = {channel: self.read_rows(*channel) for channel in self.list_channels()}
        logs = self.view.change_tables()
        for channel, changes in logs.items():
            table, is_insert = self.mirrors[channel[0]].table, []
            known_keys = set(list_keys(earlier_rows[channel], table))
            for key, operation in zip(list_keys(changes.rows, table), changes.operations, strict=True):
                is_insert.append(operation == Operation.UPSERT and key not in known_keys)
                known_keys.add(key)
            is_insert = np.array(is_insert, np.bool_)
            if table.predicate and self.random.random() < 0.5:
                is_kept = ~is_insert | self.test_predicate(channel[0], changes.rows)
                logs[channel] = changes.take(np.flatnonzero(is_kept))
            else:
                logs[channel] = filter_changes(table, changes, is_insert)
        return logs

    def run_step(self, changes, get_options=lambda name: {}, page_index=None):
        def look_up(lookups):
            name, mirror = lookups.mirror_name, self.mirrors[lookups.mirror_name]
            results = [(shard, self.read_passing_rows(name, shard, keys)) for shard, keys in lookups.keys]
            for shard in range(mirror.shard_count if name in self.next_paths else 0):
                rows = self.read_passing_rows(name, shard)
                pages = [zlib.crc32(repr(key).encode()) % PAGE_COUNT for key in list_keys(rows, mirror.table)]
                results.append((shard, rows.filter(np.array(pages) == page_index)))
            return results

        accesses = {
            name: PartialAccess(path == "lookup", self.next_paths.get(name) != "mirror", **get_options(name))
            for name, path in self.paths.items()
            if path != "mirror"
        }
        self.cluster.run_step(changes, True, accesses, look_up)

    def commit_exact_version(self):
        self.cluster.commit()
        self.view.assert_exact(self.cluster)
        for name, shard in self.list_channels():
            stored = set()
            for dataflow in self.cluster.dataflows:
                relation, names = dataflow.relations[name], dataflow.layouts[name].stored_names
                rows = relation.read_rows(relation.schema.names, relation.list_slots(Slice(0, 1), UNCHANGED))
                stored |= {
                    repr({column: row[stored_name] for column, stored_name in names.items()})
                    for row in rows.to_pylist()
                    if row.get("shard", 0) == shard
                }
            rows = self.read_rows(name, shard)
            needed = {"mirror": rows, "prefilter": self.read_passing_rows(name, shard), "lookup": rows[:0]}
            assert name in self.next_paths or set(map(repr, needed[self.paths[name]].to_pylist())) <= stored
            assert stored <= set(map(repr, rows.to_pylist()))

    def choose_eviction(self, name):
        return {"evicted": self.random.choice([None, None, Slice(0, 1), Slice(0, 2), Slice(1, 2)])}

    def load(self):
        """Chunks are newer than the start of the log, and lookups are at several later positions."""
        self.view.change_tables(is_first_step=True)
        first_log = self.change_tables()
        steps = [
            {key: Changes.from_rows(self.read_passing_rows(*key))} for key in self.list_channels("prefilter")
        ]
        steps += [first_log, self.change_tables()]
        while steps:
            self.run_step(steps.pop(0))
            steps += [self.change_tables()] if self.random.random() < 0.25 else []

    def run_one_step_version(self):
        changes = self.change_tables()
        if self.random.random() < 0.2:
            self.run_step(changes, self.choose_eviction)
            self.cluster.roll_back()
        self.run_step(changes, self.choose_eviction)

    def run_large_transaction(self):
        steps = [self.change_tables() for _ in range(3)]
        for is_rolled_back in [True] * self.random.randrange(2) + [False]:
            for changes in steps:
                self.run_step(changes)
            if is_rolled_back:
                self.cluster.roll_back()

    def repair_gap(self):
        """Shard 0 of each partial mirror loses its log. One step has the differences and the new log."""
        earlier_rows = {channel: self.read_rows(*channel) for channel in self.list_channels("prefilter")}
        parts = {
            (n, s): [part] for (n, s), part in self.change_tables().items() if s or self.paths[n] == "mirror"
        }
        for (name, shard), rows in earlier_rows.items():
            if shard == 0:
                upserts = Changes.from_rows(self.read_passing_rows(name, shard))
                parts[name, shard] = [Changes.from_rows(rows, Operation.DELETE), upserts]
        for channel, part in self.change_tables().items():
            parts.setdefault(channel, []).append(part)
        first_slice, *later_slices = self.random.choice([[Slice(0, 1)], [None, Slice(0, 2), Slice(1, 2)]])
        options = {"cleared_shards": (0,), "refetched": first_slice, "refetched_shards": (0,)}
        changes = {channel: concatenate_changes(channel_parts) for channel, channel_parts in parts.items()}
        self.run_step(changes, lambda name: options if self.paths[name] == "lookup" else {})
        for part in later_slices:
            self.run_step({}, lambda name, part=part: {"refetched": part, "refetched_shards": (0,)})

    def widen_mirrors(self):
        for name, path in self.paths.items():
            paths = list_paths(self.mirrors[name])
            if wider_paths := paths[: paths.index(path)]:
                self.next_paths[name] = self.random.choice(wider_paths)
        for page_index in range(PAGE_COUNT):
            self.run_step(self.change_tables(), page_index=page_index)
            self.commit_exact_version()
        self.paths, self.next_paths = self.paths | self.next_paths, {}

    def narrow_mirrors(self):
        self.paths = {name: list_paths(mirror)[-1] for name, mirror in self.mirrors.items()}
        self.run_one_step_version()
