"""A local cluster whose workers can be rebuilt from the deltas that they have stored."""

from crossfeed.engine.dataflow import Dataflow
from crossfeed.model.partitions import split_partitions
from tests.engine.random_view import RandomHotKeyCluster


class RestartableCluster(RandomHotKeyCluster):
    def __init__(self, plan, worker_count, random):
        super().__init__(plan, worker_count, random)
        self.stored |= {name: item.schema.empty_table() for name, item in self.dataflows[0].relations.items()}

    def restart_workers(self, worker_count):
        self.dataflows = [None] * worker_count
        for index in range(worker_count):
            self.restart_worker(index)

    def restart_worker(self, index):
        self.dataflows[index] = dataflow = Dataflow([self.plan], split_partitions(len(self.dataflows)), index)
        for name, relation in dataflow.relations.items():
            relation.load_rows(dataflow.get_held_range(name).filter_rows(self.stored[name]))
