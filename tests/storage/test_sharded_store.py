import pytest

from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.sharded_store import ShardedObjectStore

CONFIG = """
views.items.sql = "SELECT * FROM db.items"
sources.db = {{ type = "postgres", urls = ["postgresql://127.0.0.1/db"] }}
[storage]
url = "s3://first"
options = {{ endpoint = "http://127.0.0.1:1", access_key_id = "id", secret_access_key = "key" }}
extra_buckets = [{}]
"""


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
