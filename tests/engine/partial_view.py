"""A random view over partial mirrors. This plays the coordinator and the sources."""

import functools
import zlib
from contextlib import suppress
from itertools import zip_longest
from random import Random

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.engine.expressions import ExpressionEvaluator, PredicateFilter
from crossfeed.engine.mirrors.partial_mirror import PartialAccess
from crossfeed.engine.relations.relation import UNCHANGED, Slice
from crossfeed.model.access import AccessEstimate
from crossfeed.model.changes import Changes, Operation, concatenate_changes
from crossfeed.model.errors import TransientError
from crossfeed.model.schema import TableProfile
from crossfeed.planner.access import add_reductions
from crossfeed.planner.explain import format_plan
from crossfeed.sources.log_filter import filter_changes
from tests.engine.random_view import RandomView
from tests.engine.restartable_cluster import RestartableCluster

PAGE_COUNT = 3


def list_paths(mirror):
    """Return the paths that `mirror` can have, widest first."""
    is_possible = {"mirror": not mirror.table.predicate, "prefilter": True, "lookup": mirror.semijoin}
    return [path for path in is_possible if is_possible[path]]


def list_keys(rows, table):
    return [tuple(row.values()) for row in rows.select(table.primary_key).to_pylist()]


class PartialView:
    """Each table has a source of its own, with the table's name."""

    def __init__(self, seed, sql=None):
        self.random = random = Random(seed)
        self.view = RandomView(random, 0.35, sql, extra_value_count=random.choice([0, 2, 6, 12]))
        plan, _ = add_reductions(
            self.view.plan, lambda _: AccessEstimate(100, TableProfile(selectivity=random.random()))
        )
        filters_logs = seed % 2
        self.mirrors = {
            m.name: replace(
                m, table=replace(m.table, source=m.table.name, predicate=m.predicate * filters_logs)
            )
            for m in plan.mirrors
        }
        plan = replace(plan, mirrors=tuple(self.mirrors.values()))
        self.paths = {
            name: list_paths(m)[-1] if random.random() < 0.9 else "prefilter"
            for name, m in self.mirrors.items()
        }
        self.next_paths = {}
        print(format_plan(plan))
        self.cluster = RestartableCluster(plan, random.choice([1, 2, 3, 4]), Random(seed))
        self._evaluator = ExpressionEvaluator()

    def read_rows(self, name, shard, keys=None):
        table = self.mirrors[name].table
        rows = list(self.view.tables[table.name].shards[shard].values())
        if keys is not None:
            names, key_set = keys.column_names, {tuple(key.values()) for key in keys.to_pylist()}
            assert len(key_set) == keys.num_rows == keys.drop_null().num_rows
            rows = [row for row in rows if tuple(row[n] for n in names) in key_set]
        return pa.Table.from_pylist(rows, table.arrow_schema)

    def evaluate_predicate(self, name, rows):
        predicate = () if self.next_paths.get(name) == "mirror" else self.mirrors[name].predicate
        return PredicateFilter(predicate, self._evaluator).evaluate_predicate(
            lambda n: rows[n].combine_chunks(), len(rows)
        )

    def read_passing_rows(self, name, shard, keys=None):
        rows = self.read_rows(name, shard, keys)
        return rows.filter(self.evaluate_predicate(name, rows))

    def list_channels(self, *paths):
        names = [name for name, path in self.paths.items() if path in paths or not paths]
        return [(name, shard) for name in names for shard in range(self.mirrors[name].shard_count)]

    def change_tables(self):
        """Return the logs. One that is filtered omits inserts, and may turn other writes into deletes."""
        earlier_rows = {channel: self.read_rows(*channel) for channel in self.list_channels()}
        logs = self.view.change_tables(held_names=self.view.tables.keys())
        for channel, changes in logs.items():
            table, is_insert = self.mirrors[channel[0]].table, []
            known_keys = set(list_keys(earlier_rows[channel], table))
            for key, operation in zip(list_keys(changes.rows, table), changes.operations, strict=True):
                is_insert.append(operation == Operation.UPSERT and key not in known_keys)
                known_keys.add(key)
            is_insert = np.array(is_insert, np.bool_)
            if table.predicate and self.random.random() < 0.5:
                is_kept = ~is_insert | self.evaluate_predicate(channel[0], changes.rows)
                logs[channel] = changes.take(np.flatnonzero(is_kept))
            else:
                logs[channel] = filter_changes(table, changes, is_insert)
        return logs

    def run_steps(self, inputs, option_getters=(), page_index=None):
        """Run one version. A first attempt may fail in a lookup, or after any of its steps."""
        steps = list(zip_longest(inputs, option_getters))

        def run_attempt(step_count, failure_probability):
            for changes, get_options in steps[:step_count]:
                self.run_step(changes or {}, get_options, page_index, failure_probability)

        if self.random.random() < 0.25:
            with suppress(TransientError):
                run_attempt(self.random.randint(1, len(steps)), failure_probability=0.2)
            self.cluster.roll_back()
        run_attempt(len(steps), failure_probability=0)

    def run_step(self, changes, get_options=None, page_index=None, failure_probability=0):
        def look_up(lookups):
            if self.random.random() < failure_probability:
                raise TransientError("the lookup has failed")
            name, mirror = lookups.mirror_name, self.mirrors[lookups.mirror_name]
            results = [(shard, self.read_passing_rows(name, shard, keys)) for shard, keys in lookups.keys]
            for shard in range(mirror.shard_count if name in self.next_paths else 0):
                rows = self.read_passing_rows(name, shard)
                pages = [zlib.crc32(repr(key).encode()) % PAGE_COUNT for key in list_keys(rows, mirror.table)]
                results.append((shard, rows.filter(np.array(pages) == page_index)))
            return results

        accesses = {
            name: PartialAccess(
                path == "lookup",
                self.next_paths.get(name) != "mirror",
                **(get_options(name) if get_options else {}),
            )
            for name, path in self.paths.items()
            if path != "mirror"
        }
        return self.cluster.run_step(changes, True, accesses, look_up)

    def read_covered_rows(self, name, shard):
        """Return the source's rows for the keys that any range would not look up."""
        keys = set()
        for dataflow in self.cluster.dataflows:
            coverage = dataflow.operators[name].partial_resolver.coverage
            keys |= {tuple(key.values()) for key in coverage.list_keys(Slice(0, 1)).to_pylist()}
        rows = self.read_passing_rows(name, shard)
        row_keys = rows.select(self.mirrors[name].semijoin.columns).to_pylist()
        return rows.filter(np.array([tuple(key.values()) in keys for key in row_keys], np.bool_))

    def commit_exact_version(self):
        self.cluster.commit()
        self.view.change_tables(skipped_names=self.view.tables)
        if self.random.random() < 0.1:
            self.cluster.restart_workers(self.random.randint(1, 4))
        elif self.random.random() < 0.1:
            self.cluster.restart_worker(self.random.randrange(len(self.cluster.dataflows)))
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
            read_needed_rows = {
                "mirror": self.read_rows,
                "prefilter": self.read_passing_rows,
                "lookup": self.read_covered_rows,
            }[self.paths[name]]
            needed, rows = read_needed_rows(name, shard), self.read_rows(name, shard)
            assert self.next_paths.get(name) == "mirror" or set(map(repr, needed.to_pylist())) <= stored
            assert stored <= set(map(repr, rows.to_pylist()))

    def choose_eviction(self, name):
        return {"evicted": self.random.choice([None, Slice(0, 1), Slice(0, 1), Slice(0, 2), Slice(1, 2)])}

    def load(self):
        """Chunks are newer than the start of the log, and lookups are at several later positions."""
        for table in self.view.tables.values():
            table.insert_unlogged_rows(self.random.choice([0, 15, 40, 40, 40]))
        first_log = self.change_tables()
        steps = [
            {key: Changes.from_rows(self.read_passing_rows(*key))} for key in self.list_channels("prefilter")
        ]
        steps += [first_log, self.change_tables()]
        while steps:
            self.run_step(steps.pop(0))
            steps += [self.change_tables()] if self.random.random() < 0.25 else []

    def run_one_step_version(self):
        self.run_steps([self.change_tables()], [self.choose_eviction])

    def run_large_transaction(self):
        self.run_steps([self.change_tables() for _ in range(3)])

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
        slices = self.random.choice([[Slice(0, 1)], [None, Slice(0, 2), Slice(1, 2)]])

        def get_options(step_index, name):
            options = {
                "cleared_shards": () if step_index else (0,),
                "refetched": slices[step_index],
                "refetched_shards": (0,),
            }
            return options if self.paths[name] == "lookup" else {}

        changes = {channel: concatenate_changes(channel_parts) for channel, channel_parts in parts.items()}
        self.run_steps([changes], [functools.partial(get_options, index) for index in range(len(slices))])

    def widen_mirrors(self):
        for name, path in self.paths.items():
            paths = list_paths(self.mirrors[name])
            if wider_paths := paths[: paths.index(path)]:
                self.next_paths[name] = self.random.choice(wider_paths)
        for page_index in range(PAGE_COUNT):
            self.run_steps([self.change_tables()], page_index=page_index)
            self.commit_exact_version()
            if self.random.random() < 0.15:  # The move is abandoned.
                self.next_paths = {}
        self.paths, self.next_paths = self.paths | self.next_paths, {}

    def narrow_mirrors(self):
        for name, path in self.paths.items():
            paths = list_paths(self.mirrors[name])
            self.paths[name] = self.random.choice([*paths[paths.index(path) :], paths[-1]])
        self.run_one_step_version()
