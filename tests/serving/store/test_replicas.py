"""Loading and following layers."""

import random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import ALL_PARTITIONS, PARTITION_COUNT, split_partitions
from crossfeed.model.plan import InputColumn
from crossfeed.model.stored_view import Dimension, StoredView
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.store import fact_table, stored_table, table_replica
from crossfeed.serving.store.checkpoints import StoreCheckpoint
from crossfeed.storage.layers import LayerWriter, PieceKind
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.records import ViewRecord
from tests.serving.store.reference import build_relation

LABELS = Dimension(build_relation("labels", label="VARCHAR"), "left", ("label",), ("label",))
VIEW = StoredView(build_relation("fact", label="VARCHAR"), (), (LABELS,))


class History:
    """Commits random changes to both relations, from five ranges."""

    def __init__(self, directory):
        self.store = LocalObjectStore(directory / "objects")
        self.manifest = Manifest(ManifestRef(), (), ())
        self._checkpoint = StoreCheckpoint(directory / "checkpoint")
        self._rows = {"fact": {}, "labels": {}}
        self._random = random.Random(1)

    @property
    def record(self):
        return ViewRecord("view", 1, 1, VIEW, 1, self.manifest.head)

    def commit_layers(self, layer_count, change_count=300):
        for _ in range(layer_count):
            name, ranges = f"layer-{self.manifest.head.sequence}", split_partitions(5)
            writers = [LayerWriter(self.store, f"{name}-{item.start}", item) for item in ranges]
            for relation, rows in self._rows.items():
                keys = self._random.sample(range(0, PARTITION_COUNT, 3), change_count)
                deleted = {key: rows.pop(key) for key in keys if key in rows}
                rows |= (inserted := {key: str(self._random.randrange(3000)) for key in keys[50:]})
                for kind, items in {PieceKind.INSERTED: inserted, PieceKind.DELETED: deleted}.items():
                    ids, labels = np.array(list(items), np.int64), pa.array(items.values(), pa.large_string())
                    table = pa.table({"partition": ids.astype(np.uint16), "id0": ids, "c0": labels})
                    for writer, partitions in zip(writers, ranges, strict=True):
                        writer.add_tables(relation, kind, [partitions.filter_rows(table)])
            pieces = (piece for writer in writers for piece in writer.finish())
            layer = tuple(
                p if p.relation == "fact" else replace(p, partitions=ALL_PARTITIONS) for p in pieces
            )
            self.manifest = self.manifest.append_layers(self.store, f"{name}-manifest", [layer])

    def load_replica(self, pool, partitions=ALL_PARTITIONS):
        return table_replica.TableReplica(pool, self.store, self.record, partitions, self._checkpoint)

    def check_rows(self, context, replica, partitions=ALL_PARTITIONS):
        labels = list(self._rows["labels"].values())
        expected = [
            (label, match)
            for key, label in self._rows["fact"].items()
            if partitions.start <= key < partitions.end
            for match in [label] * labels.count(label) or [None]
        ]
        rows = Scan(context, replica.freeze_version()).read_rows([InputColumn(i, "label") for i in (0, 1)])
        actual = [tuple(row.values()) for batch in rows.read_batches() for row in batch.to_pylist()]
        assert sorted(actual) == sorted(expected) != []


@pytest.fixture
def history(tmp_path):
    history = History(tmp_path)
    history.commit_layers(1, 4000)
    return history


def test_backlog_is_applied_as_one_delta(history, context, pool):
    replica = history.load_replica(pool)
    history.commit_layers(5)
    replica.advance_to(history.record)
    assert len(replica.freeze_version().fact.segments) == 2
    history.check_rows(context, replica)


@pytest.mark.parametrize("thread_count", [0, 3])
@pytest.mark.parametrize("max_batch_bytes", [1, 5000, 2**30])
def test_backlog_continues_after_an_unreadable_piece(
    history, context, pool, monkeypatch, max_batch_bytes, thread_count
):
    def replace_object(contents):
        history.store.delete([name])
        history.store.put(name, contents)

    monkeypatch.setattr(table_replica, "_MAX_BATCH_BYTES", max_batch_bytes)
    monkeypatch.setattr(table_replica, "choose_thread_count", lambda row_count: thread_count)
    replica = history.load_replica(pool, partitions := split_partitions(2)[1])
    history.commit_layers(12)
    data = history.store.get(name := history.manifest.layers[7][-1].extent.object_name)
    replace_object(data[:-1] + bytes([data[-1] ^ 1]))
    with pytest.raises(TransientError):
        replica.advance_to(history.record)
    replace_object(data)
    history.commit_layers(1)
    replica.advance_to(history.record)
    history.check_rows(context, replica, partitions)


def test_threads_load_a_shard_that_splits_the_workers_ranges(history, context, pool, monkeypatch):
    monkeypatch.setattr(stored_table, "MAX_SEGMENT_ROW_COUNT", 20)
    for module in (fact_table, table_replica):
        monkeypatch.setattr(module, "choose_thread_count", lambda row_count: 6)
    history.commit_layers(4)
    replica = history.load_replica(pool, partitions := split_partitions(3)[1])
    history.check_rows(context, replica, partitions)
    history.commit_layers(4)
    replica.advance_to(history.record)
    history.check_rows(context, replica, partitions)


def test_threads_apply_a_large_backlog_without_an_index(history, context, pool, monkeypatch):
    for module in (fact_table, table_replica):
        monkeypatch.setattr(module, "choose_thread_count", lambda row_count: 3)
    monkeypatch.setattr(table_replica, "_MAX_BATCH_BYTES", 5000)
    monkeypatch.setattr(fact_table, "_MIN_BACKGROUND_ROW_COUNT", 1)
    monkeypatch.setattr(fact_table, "_MIN_BULK_ROW_COUNT", 0)
    replica = history.load_replica(pool)
    history.commit_layers(12)
    replica.advance_to(history.record)
    assert replica.table.fact.key_index is None
    history.check_rows(context, replica)
