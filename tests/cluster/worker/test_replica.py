"""A worker's replica through commits, abandoned attempts and errors, on a real directory."""

import pyarrow as pa
import pytest

from crossfeed.cluster.transport.messages import Attempt, ReplicaId, RunStep
from crossfeed.cluster.worker.replica import Replica
from crossfeed.columnar.hash_index import HashIndex
from crossfeed.engine.mirrors.resolve import MirrorResolver
from crossfeed.engine.step import Step
from crossfeed.model.changes import Changes
from crossfeed.model.errors import DataError, TransientError
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.schema import TableDescription
from crossfeed.planner.planner import plan_view
from crossfeed.storage.layers import LayerFold
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.segments import read_segment, write_segment
from tests.columnar.cache_files import limit_file_size, use_cache_files
from tests.planner.catalog import build_table

TABLE = build_table("db.items", "id BIGINT; value BIGINT").schema
PLAN = plan_view("view", {"view": "FROM db.items"}, lambda *_: TableDescription(TABLE, 0))


class Driver:
    """Plays the coordinator of one range."""

    def __init__(self, directory):
        self.store = LocalObjectStore(directory)
        self.manifest = Manifest(ManifestRef(), (), ())
        self._attempt_number = 0

    def create_replica(self):
        return Replica(ReplicaId(1, 1, 0), [PLAN], self.store)

    def run_version(self, replica, steps, is_committed=True, base=None):
        """Each of `steps` maps ids to values. `base` may be uncommitted. Return the target and its layers."""
        self._attempt_number += 1
        attempt, base, layers = Attempt(1, self._attempt_number), base or self.manifest.head, []
        target = ManifestRef(base.sequence + 1, attempt.get_object_name(1, "manifest"))
        for index, values in enumerate(steps):
            rows = pa.table([list(values), list(values.values())], schema=TABLE.arrow_schema)
            write_segment(self.store, "segment", {"items": Changes.from_rows(rows)})
            reads = [((PLAN.mirrors[0].name, 0), read_segment(self.store, "segment").parts["items"].extent)]
            step = Step(1000 * attempt.number + 100 * index, False, True)
            rounds = replica.run_step(
                RunStep(
                    ReplicaId(1, 1, 0),
                    attempt,
                    index,
                    base,
                    target,
                    {},
                    step,
                    reads,
                    {},
                    self.manifest.head.sequence,
                )
            )
            with pytest.raises(StopIteration) as stop:
                rounds.send(next(rounds).messages)
            layers.append(stop.value.value.pieces)
        if is_committed:
            self.manifest = self.manifest.append_layers(self.store, target.name, layers)
        return target, layers

    def read_view(self):
        fold = LayerFold(self.store, self.manifest.layers, PLAN.stages[-1].name, PartitionRange())
        return sorted((row["c0"], row["c1"]) for table in fold.read_all_rows() for row in table.to_pylist())


@pytest.mark.parametrize("step_count", [1, 2, 4])
@pytest.mark.parametrize("is_committed", [True, False])
def test_next_version_starts_from_the_committed_one(tmp_path, step_count, is_committed):
    driver = Driver(tmp_path)
    replica = driver.create_replica()
    driver.run_version(replica, [{1: 0, 2: 0}])
    driver.run_version(replica, [{1: 5, 3: index} for index in range(step_count)], is_committed)
    driver.run_version(replica, [{1: 5, 3: 9}])
    assert driver.read_view() == [(1, 5), (2, 0), (3, 9)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a third step frees the committed version's rows"
)
def test_failure_late_in_a_large_version_needs_no_load(tmp_path, monkeypatch):
    driver, loads = Driver(tmp_path), []
    replica = driver.create_replica()
    driver.run_version(replica, [{1: 0, 2: 0}])
    driver.run_version(replica, [{1: index} for index in range(3)], is_committed=False)
    monkeypatch.setattr(replica, "_load_layers", loads.append)
    replica.synchronize(driver.manifest.head)
    assert not loads


@pytest.mark.parametrize("committed_count", range(4))
def test_versions_build_on_uncommitted_ones(tmp_path, committed_count):
    driver, base, versions = Driver(tmp_path), None, []
    replica = driver.create_replica()
    for value in range(3):
        base, layers = driver.run_version(replica, [{9: value, value: 0}], is_committed=False, base=base)
        versions.append((base.name, layers))
    for name, layers in versions[:committed_count]:
        driver.manifest = driver.manifest.append_layers(driver.store, name, layers)
    driver.run_version(replica, [{9: 2, 2: 0}])
    assert driver.read_view() == sorted({(9, 2), (2, 0), *((key, 0) for key in range(committed_count))})


def test_standby_takes_over_from_another_replica(tmp_path):
    driver = Driver(tmp_path)
    primary, standby = driver.create_replica(), driver.create_replica()
    driver.run_version(primary, [{1: 0, 2: 0}])
    standby.synchronize(driver.manifest.head)
    driver.run_version(primary, [{1: 1}])
    driver.run_version(primary, [{2: 7}], is_committed=False)
    driver.run_version(standby, [{1: 2}])
    driver.run_version(primary, [{1: 1, 2: 7}])
    assert driver.read_view() == [(1, 1), (2, 7)]


def test_error_in_the_middle_of_an_insert_leaves_no_row(tmp_path, monkeypatch):
    driver = Driver(tmp_path)
    replica = driver.create_replica()
    driver.run_version(replica, [{1: 0}])

    def raise_memory_error(*arguments):
        raise MemoryError

    with monkeypatch.context() as patch, pytest.raises(MemoryError):
        patch.setattr(HashIndex, "add", raise_memory_error)
        driver.run_version(replica, [{1: 1, 2: 1}])
    driver.run_version(replica, [{1: 1, 2: 1}])
    driver.run_version(replica, [{1: 2, 2: 2}])
    assert driver.read_view() == [(1, 2), (2, 2)]


@pytest.mark.parametrize(("success_count", "expected_type"), [(0, DataError), (3, MemoryError)])
def test_internal_error_that_repeats_names_the_views_of_its_operator(
    tmp_path, monkeypatch, success_count, expected_type
):
    driver = Driver(tmp_path)
    replica = driver.create_replica()

    def raise_memory_error(*arguments):
        raise MemoryError("3 GB")

    def run_failing_version():
        with monkeypatch.context() as patch:
            patch.setattr(MirrorResolver, "apply_changes", raise_memory_error)
            driver.run_version(replica, [{1: 1}])

    with pytest.raises(MemoryError):
        run_failing_version()
    for value in range(success_count):
        driver.run_version(replica, [{2: value}])
    with pytest.raises(expected_type, match="3 GB") as raised:
        run_failing_version()
    assert expected_type is MemoryError or raised.value.output_names == (PLAN.view.name,)


def test_version_succeeds_once_the_cache_has_disk_space_again(tmp_path):
    driver = Driver(tmp_path)
    replica = driver.create_replica()
    driver.run_version(replica, [{1: 0, 2: 0}])
    with use_cache_files(tmp_path):
        with limit_file_size(1 << 20), pytest.raises(TransientError, match="cannot extend a cache file"):
            driver.run_version(replica, [{1: 1, 3: 1}])
        driver.run_version(replica, [{1: 1, 3: 1}])
    assert driver.read_view() == [(1, 1), (2, 0), (3, 1)]


def test_replica_is_not_ready_again_while_it_cannot_write_objects(tmp_path):
    class ReadOnlyStore(LocalObjectStore):
        def put(self, name, data):
            if is_read_only:
                raise TransientError("access denied")
            super().put(name, data)

    driver, is_read_only = Driver(tmp_path), False
    replica = Replica(ReplicaId(1, 1, 0), [PLAN], ReadOnlyStore(tmp_path))
    driver.run_version(replica, [{1: 0}])
    is_read_only = True
    with pytest.raises(TransientError, match="access denied"):
        driver.run_version(replica, [{1: 1}])
    for _ in range(2):
        with pytest.raises(TransientError, match="access denied"):
            replica.synchronize(driver.manifest.head)
    is_read_only = False
    replica.synchronize(driver.manifest.head)
    driver.run_version(replica, [{2: 1}])
    assert driver.read_view() == [(1, 0), (2, 1)]
