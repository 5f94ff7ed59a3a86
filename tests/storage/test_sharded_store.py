import threading
import zlib
from unittest.mock import Mock

import msgspec
import pytest

from crossfeed.cluster.runtime.health import measure_delay
from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.object_store import LocalObjectStore, ObjectNotFoundError
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.record_copies import RecordCopier, list_record_copies
from crossfeed.storage.sharded_store import ShardedObjectStore
from tests.waiting import wait_until

CONFIG = """
views.items.sql = "SELECT * FROM db.items"
sources.db = {{ type = "postgres", urls = ["postgresql://127.0.0.1/db"] }}
[storage]
url = "s3://first"
options = {{ endpoint = "http://127.0.0.1:1", access_key_id = "id", secret_access_key = "key" }}
extra_buckets = [{}]
"""


HEDGED_NAMES = [
    "views/builds/1/1-7-0",
    "captures/erp/4/log/7-1",
    "history/0-1-2-abcd",
    "records/captures/erp/4/1-7",
]


class FaultyBucket(LocalObjectStore):
    """Its reads and writes wait for `is_running`, and fail while `is_broken`."""

    def __init__(self, root):
        super().__init__(root)
        self.is_running, self.is_broken = threading.Event(), False
        self.is_running.set()

    def put(self, name, data):
        self._apply_faults()
        super().put(name, data)

    def get(self, name, offset=0, size=None):
        self._apply_faults()
        return super().get(name, offset, size)

    def _apply_faults(self):
        self.is_running.wait()
        if self.is_broken:
            raise TransientError("the bucket is broken")


@pytest.fixture
def no_hedging(monkeypatch):
    """A busy disk would otherwise add copies."""
    monkeypatch.setattr("crossfeed.storage.sharded_store._MIN_HEDGE_DELAY", 3600)


@pytest.fixture
def buckets(tmp_path):
    stores = [FaultyBucket(tmp_path / str(index)) for index in range(5)]
    yield stores
    for store in stores:
        store.is_running.set()


@pytest.mark.parametrize("name", HEDGED_NAMES)
def test_paused_bucket_delays_no_new_object(buckets, name):
    store, directory = ShardedObjectStore(buckets), name.rpartition("/")[0]
    paused = buckets[store.get_bucket_index(name)]
    paused.is_running.clear()
    store.put(name, b"rows")
    assert ShardedObjectStore(buckets).get(name, 1, 2) == b"ow"
    assert store.list_names(directory) == [name]

    paused.is_running.set()
    wait_until(lambda: paused.list_names(directory))
    assert store.list_names(directory) == [name]
    store.delete([name])
    assert store.list_names("") == []


@pytest.mark.parametrize("name", HEDGED_NAMES)
def test_object_is_missing_only_if_both_buckets_say_so(buckets, name):
    store = ShardedObjectStore(buckets)
    first = buckets[store.get_bucket_index(name)]
    with pytest.raises(ObjectNotFoundError):
        store.get(name)
    first.is_broken = True
    with pytest.raises(TransientError, match="broken"):
        store.get(name)
    store.put(name, b"rows")
    first.is_broken = False
    assert store.get(name) == store.get(name, 0, 1 << 30) == b"rows"

    [second] = [bucket for bucket in buckets if bucket.list_names("")]
    second.is_broken = True
    with pytest.raises(TransientError, match="broken"):
        store.get(name)
    first.is_broken = True
    with pytest.raises(TransientError, match="broken"):
        store.put(name, b"rows")


@pytest.mark.parametrize(("name", "size"), [("marker", 1), ("probes/1", 1), (HEDGED_NAMES[0], 3 << 20)])
def test_replaceable_and_large_objects_have_one_bucket(buckets, name, size):
    store = ShardedObjectStore(buckets)
    buckets[store.get_bucket_index(name)].is_broken = True
    with pytest.raises(TransientError, match="broken"):
        store.put(name, bytes(size))


@pytest.mark.usefixtures("no_hedging")
def test_objects_are_spread_and_one_shard_stays_in_one_store(tmp_path):
    stores = [LocalObjectStore(tmp_path / str(index)) for index in range(3)]
    store = ShardedObjectStore(stores)
    layers = {f"views/builds/1/1-{index}-0" for index in range(30)}
    segments = {f"captures/erp/4/log/{index}-1" for index in range(10)}
    for name in layers | segments:
        store.put(name, name.encode())

    assert all(store.get(name, 2, 5) == name.encode()[2:7] for name in layers | segments)
    assert all(item.list_names("views") for item in stores)
    assert sorted(len(item.list_names("captures")) for item in stores) == [0, 0, 10]
    assert set(store.list_names("captures/erp/4")) == set(store.list_names("captures/erp/")) == segments
    store.delete(list(layers))
    assert set(store.list_names("")) == segments


@pytest.mark.parametrize(
    ("buckets", "message"),
    [("", "extra_buckets has changed"), ('{ url = "s3://id:hunter2@second" }', "credentials in options")],
)
def test_other_buckets_are_refused(tmp_path, buckets, message):
    path = tmp_path / "crossfeed.toml"
    path.write_text(CONFIG.format('{ url = "s3://second" }'))
    open_storage(load_config(path))
    path.write_text(CONFIG.format(buckets))
    with pytest.raises(ConfigError, match=message) as error:
        open_storage(load_config(path))
    assert "hunter2" not in str(error.value)


def test_consecutive_writers_use_every_bucket_equally(tmp_path):
    buckets = [LocalObjectStore(tmp_path / str(index)) for index in range(16)]
    store = ShardedObjectStore(buckets)
    for index in range(32):
        store.put(store.choose_balanced_name(f"views/layer-{index}", index), b"rows")
    assert [len(bucket.list_names("views")) for bucket in buckets] == [2] * 16


def test_capture_copies_its_record_without_any_other_bucket():
    buckets = [Mock(**{"list_names.return_value": []}) for _ in range(10)]
    store = ShardedObjectStore(buckets)
    copier = RecordCopier(store, "captures/erp/4")
    for _ in range(100):
        copier.write_copy(1, msgspec.defstruct("Record", [])())
    assert sum(bool(bucket.method_calls) for bucket in buckets) == 2
    assert buckets[store.get_bucket_index("captures/erp/4/log/7-1")].put.call_count == 100


def test_copies_of_all_captures_are_listed_and_readable(buckets):
    store = ShardedObjectStore(buckets)
    for shard in range(8):
        RecordCopier(store, f"captures/erp/{shard}").write_copy(1, msgspec.defstruct("Record", [])())
    copies = list_record_copies(store, "captures/")
    assert len([store.get(copy.name) for [copy] in copies.values()]) == 8


def test_record_copies_in_the_bucket_of_their_whole_name_stay_readable(buckets):
    """Earlier builds wrote them there, and a restore skips a copy that it cannot read."""
    names = [f"records/captures/erp/4/1-{number}" for number in range(20)]
    for name in names:
        buckets[zlib.crc32(name.encode()) % len(buckets)].put(name, b"record")
    store = ShardedObjectStore(buckets)
    assert [store.get(name) for name in names] == [b"record"] * 20
    with pytest.raises(ObjectNotFoundError):
        store.get("records/captures/erp/4/2-1")


def test_probe_spares_the_other_buckets_while_one_is_waited_for():
    buckets = [
        Mock(**{"has_failed_recently.return_value": False, "get_wait_seconds.return_value": seconds})
        for seconds in (0, 2, 0)
    ]
    buckets[1].probe_writes.return_value = False
    assert not ShardedObjectStore(buckets).probe_writes()
    assert [bucket.probe_writes.call_count for bucket in buckets] == [0, 1, 0]


def test_probes_of_a_hosts_delay_use_one_bucket(monkeypatch):
    monkeypatch.setattr("crossfeed.cluster.runtime.health._measure_stall_ratio", lambda: 0.0)
    buckets = [Mock() for _ in range(3)]
    for _ in range(20):
        measure_delay(Mock(objects=ShardedObjectStore(buckets)))
    assert [bucket.put.called for bucket in buckets] == [True, False, False]
