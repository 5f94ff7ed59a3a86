"""A local cluster whose workers can be rebuilt from the deltas that they have stored."""

import pyarrow as pa

from crossfeed.engine.dataflow import Dataflow
from crossfeed.model.deltas import get_key_names
from crossfeed.model.partitions import split_partitions
from tests.engine.random_view import RandomHotKeyCluster


class RestartableCluster(RandomHotKeyCluster):
    def __init__(self, plan, worker_count, random):
        super().__init__(plan, worker_count, random)
        self._stored_rows, self._committed_rows = {}, {}

    @property
    def next_row_id(self):
        return self._next_row_id

    def run_step(self, *arguments, **step_fields):
        results = super().run_step(*arguments, **step_fields)
        for name in self.dataflows[0].relations:
            deltas = [result.deltas[name] for result in results if name in result.deltas]
            for delta in deltas:
                for key in self._get_keys(delta.deleted, get_key_names(delta.deleted.schema)):
                    del self._stored_rows[name, key]
            for delta in deltas:
                keys = self._get_keys(delta.inserted, get_key_names(delta.inserted.schema))
                self._stored_rows |= {(name, key): delta.inserted.slice(i, 1) for i, key in enumerate(keys)}
        return results

    def commit(self):
        super().commit()
        self._committed_rows = dict(self._stored_rows)

    def roll_back(self):
        super().roll_back()
        self._stored_rows = dict(self._committed_rows)

    def restart_workers(self, worker_count):
        self.dataflows = [None] * worker_count
        for index in range(worker_count):
            self.restart_worker(index)

    def restart_worker(self, index):
        self.dataflows[index] = dataflow = Dataflow(
            self.plan, split_partitions(len(self.dataflows)), index, 1
        )
        for name, relation in dataflow.relations.items():
            rows = [row for (relation_name, _), row in self._committed_rows.items() if relation_name == name]
            rows = pa.concat_tables([relation.schema.empty_table(), *rows]).combine_chunks()
            relation.load_rows(dataflow.get_held_range(name).filter_rows(rows))
