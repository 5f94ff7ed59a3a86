"""One suite for both object stores, and one for both metadata stores."""

import errno
import os
import signal
import socket
import sqlite3
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from functools import partial
from unittest.mock import Mock

import pyarrow as pa
import pytest
import urllib3

from crossfeed.model.errors import FencedError, TransientError, UnreadableObjectError
from crossfeed.storage.encoding import ObjectBuilder, encode_header, read_header, read_table
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.fencing import FencedMetadataStore
from crossfeed.storage.key_watch import KeyWatch
from crossfeed.storage.metadata_store import (
    ABSENT,
    MAX_TRANSACTION_KEY_COUNT,
    MetadataRefusedError,
    SqliteMetadataStore,
)
from crossfeed.storage.object_store import LocalObjectStore, ObjectNotFoundError
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.s3 import S3ObjectStore
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import EtcdCluster, MinioServer
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with MinioServer(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd"), 3) as cluster:
        yield cluster


@pytest.fixture(params=["directory", "s3"])
def objects(request, tmp_path):
    if request.param == "directory":
        return LocalObjectStore(tmp_path)
    server = request.getfixturevalue("minio")
    return S3ObjectStore(f"{server.url}/{tmp_path.name}", server.options)


@pytest.fixture(params=["sqlite", "etcd"])
def metadata(request, tmp_path, long_etcd_timeout):
    if request.param == "sqlite":
        return SqliteMetadataStore(tmp_path / "metadata")
    return EtcdMetadataStore(request.getfixturevalue("etcd").urls, tmp_path.name)


def test_objects_are_read_listed_and_deleted(objects):
    for name in ("views/1/a", "views/1/b", "views/10/a"):
        objects.put(name, name.encode())
    assert objects.get("views/1/b") == b"views/1/b"
    assert objects.get("views/1/b", 6, 100) == b"1/b"
    assert sorted(objects.list_names("views/1")) == ["views/1/a", "views/1/b"]
    objects.delete(["views/1/a", "views/1/absent"])
    assert sorted(objects.list_names("views")) == ["views/1/b", "views/10/a"]
    with pytest.raises(ObjectNotFoundError):
        objects.get("views/1/a")


def test_header_larger_than_the_first_read_is_complete(objects):
    value = list(range(50_000))
    objects.put("header", encode_header(value))
    assert read_header(objects, "header", list[int])[0] == value


@pytest.mark.parametrize(
    "damage", [lambda data: data[:-1] + b"\x01", lambda data: data[:-9], lambda data: b""]
)
def test_corrupt_object_is_never_decoded(tmp_path, damage):
    store, builder = LocalObjectStore(tmp_path), ObjectBuilder("table")
    extent = builder.add_table(pa.table({"a": [1, 2, 3]}))
    builder.write(store)
    store.put("header", encode_header(["value"] * 5))
    for name in ("table", "header"):
        store.put(name, damage(store.get(name)))
    with pytest.raises(TransientError, match="table is corrupt"):
        read_table(store, extent)
    with pytest.raises(TransientError, match="header is corrupt"):
        read_header(store, "header", list[str])


@pytest.mark.parametrize("mode", ["blackhole", "reset"])
def test_failed_endpoint_is_bypassed(minio, mode):
    with Proxy(minio.port) as first, Proxy(minio.port) as second:
        endpoints = [proxy.rewrite_url(minio.endpoint) for proxy in (first, second)]
        store = S3ObjectStore(f"{minio.url}/{mode}", {**minio.options, "endpoint": endpoints})
        for name, proxy in (("a", first), ("b", second)):
            proxy.cut(mode)
            store.put(name, b"data")
            assert store.get(name) == b"data"
            proxy.restore()


def test_stalled_store_fails_probes_and_reports_the_wait(minio):
    with Proxy(minio.port) as proxy, ThreadPoolExecutor(1) as executor:
        options = {**minio.options, "endpoint": proxy.rewrite_url(minio.endpoint)}
        store = S3ObjectStore(f"{minio.url}/stalled", options)
        proxy.cut("blackhole")
        listing = executor.submit(store.list_names, "absent")
        assert not store.probe_writes()
        wait_until(lambda: store.get_wait_seconds() > 1)
        proxy.restore()
        assert (listing.result(), store.get_wait_seconds()) == ([], 0)
        wait_until(store.probe_writes)


def test_slow_store_gets_few_hedged_requests(minio):
    data, read_count = os.urandom(100_000), 64
    with Proxy(minio.port) as proxy, ThreadPoolExecutor(read_count) as executor:
        options = {**minio.options, "endpoint": proxy.rewrite_url(minio.endpoint)}
        store = S3ObjectStore(f"{minio.url}/slow", options)
        store.put("object", data)
        sent_before = proxy.get_byte_counts().to_server
        store.get("object", 0, len(data))
        request_size = proxy.get_byte_counts().to_server - sent_before
        proxy.set_delay(4)
        assert set(executor.map(lambda _: store.get("object", 0, len(data)), range(read_count))) == {data}
        assert (proxy.get_byte_counts().to_server - sent_before) / request_size < 1.6 * read_count


def test_one_endpoint_alone_cannot_declare_an_object_missing(minio):
    with Proxy(minio.port) as proxy:
        proxy.cut()
        endpoints = [minio.endpoint, *[proxy.rewrite_url(minio.endpoint)] * 3]
        with pytest.raises(TransientError) as failure:
            S3ObjectStore(minio.url, {**minio.options, "endpoint": endpoints}).get("absent")
        assert not isinstance(failure.value, ObjectNotFoundError)


def test_failed_attempts_do_not_lengthen_the_wait_for_a_silent_endpoint(minio, monkeypatch):
    timeouts = []

    def record_timeout(futures, timeout, return_when):
        if len(futures) == 1:
            timeouts.append(timeout)
        return wait(futures, timeout, return_when)

    monkeypatch.setattr("crossfeed.storage.s3.wait", record_timeout)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        endpoints = [*[minio.endpoint] * 3, f"http://127.0.0.1:{listener.getsockname()[1]}"]
        with pytest.raises(ObjectNotFoundError):
            S3ObjectStore(minio.url, {**minio.options, "endpoint": endpoints}).get("absent")
    assert max(timeouts) == pytest.approx(timeouts[0])


def test_each_revision_has_one_winner(metadata):
    revision = ABSENT
    with ThreadPoolExecutor(8) as executor:
        for _ in range(10):
            attempts = [
                executor.submit(metadata.compare_and_swap, "key", revision, b"%d" % i) for i in range(8)
            ]
            [(winner, revision)] = [(i, item.result()) for i, item in enumerate(attempts) if item.result()]
            assert metadata.get("key") == (b"%d" % winner, revision)


def test_recreated_key_does_not_reuse_a_revision(metadata):
    revision = metadata.compare_and_swap("key", ABSENT, b"old")
    metadata.delete("key")
    assert metadata.compare_and_swap("key", revision, b"late") is None
    metadata.compare_and_swap("key", ABSENT, b"new")
    assert metadata.compare_and_swap("key", revision, b"late") is None


def test_prefix_read_returns_only_that_prefix(metadata):
    for key in ("views/a", "views/é", "viewsx", "other"):
        metadata.compare_and_swap(key, ABSENT, b"1")
    assert sorted(metadata.get_prefix("views/")) == ["views/a", "views/é"]


def test_transaction_applies_all_writes_or_none(metadata):
    revisions = metadata.commit_transaction({}, {"a": b"1", "b": b"1"})
    assert metadata.commit_transaction(revisions | {"b": ABSENT}, {"a": b"2", "b": None}) is None
    assert metadata.get_prefix("") == {key: (b"1", revision) for key, revision in revisions.items()}
    revisions = metadata.commit_transaction(revisions, {"a": b"2", "b": None})
    assert metadata.get_prefix("") == {"a": (b"2", revisions["a"])}


def test_largest_transaction_is_accepted(metadata):
    writes = {f"key-{index}": os.urandom(60_000) for index in range(MAX_TRANSACTION_KEY_COUNT)}
    assert metadata.commit_transaction(dict.fromkeys(writes, ABSENT), writes)
    assert {key: entry.value for key, entry in metadata.get_prefix("").items()} == writes


def test_values_of_any_size_and_content_are_stored(metadata):
    revision = ABSENT
    for value in (b"", b"\xc1c", os.urandom(5 << 20), bytes(30 << 20), os.urandom(100_000), b"small"):
        assert metadata.compare_and_swap("key", revision + 1, value[::-1]) is None
        revision = metadata.compare_and_swap("key", revision, value)
        assert metadata.get("key") == (value, revision)
        assert metadata.get_prefix("") == {"key": (value, revision)}


@pytest.mark.usefixtures("long_etcd_timeout")
def test_replaced_and_deleted_values_leave_no_chunks(etcd):
    def count_keys():
        body = {"key": b64encode(b"/chunks/").decode(), "range_end": b64encode(b"/chunks0").decode()}
        url = f"{etcd.urls[0].replace('etcd', 'http')}/v3/kv/range"
        return int(urllib3.request("POST", url, json=body | {"count_only": True}).json().get("count", 0))

    metadata, revision, key_counts = EtcdMetadataStore(etcd.urls, "chunks"), ABSENT, []
    for size in (1_000_000, 1_000_000, 10, 1_000_000):
        revision = metadata.compare_and_swap("key", revision, os.urandom(size))
        key_counts.append(count_keys())
    metadata.delete("key")
    assert [*key_counts, count_keys()] == [5, 5, 1, 5, 0]


def test_prefix_read_of_many_pages_sees_one_state(metadata):
    keys = [f"views/{index:04d}" for index in range(1000)]
    for start in range(0, len(keys), MAX_TRANSACTION_KEY_COUNT):
        metadata.commit_transaction({}, dict.fromkeys(keys[start : start + MAX_TRANSACTION_KEY_COUNT], b""))

    def write_first_and_last_key():
        for _ in range(30):
            metadata.commit_transaction({}, dict.fromkeys([keys[0], keys[-1]], os.urandom(70_000)))

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_first_and_last_key)
        while not writer.done():
            entries = metadata.get_prefix("views/")
            assert sorted(entries) == keys
            assert entries[keys[0]].value == entries[keys[-1]].value
        writer.result()


def test_repeated_prefix_read_decodes_only_changes(metadata):
    decoded_keys = []

    def decode_value(key, value):
        decoded_keys.append(key)
        return int(value)

    for writes, expected in [
        ({"a": b"1", "b": b"2"}, {"a": 1, "b": 2}),
        ({"a": b"3"}, {"a": 3, "b": 2}),
        ({"a": None, "c": b"4"}, {"b": 2, "c": 4}),
        ({"c": None}, {"b": 2}),
    ]:
        revisions = metadata.commit_transaction({}, writes)
        decoded_keys.clear()
        entries = metadata.get_decoded_prefix("", decode_value)
        assert {key: entry.value for key, entry in entries.items()} == expected
        assert sorted(decoded_keys) == sorted(revisions)
        last_revision = max(entry.revision for entry in entries.values())
        assert metadata.get_changes("", last_revision) == ({}, len(expected))


def test_earlier_epoch_can_neither_create_nor_replace_nor_delete(metadata):
    old = FencedMetadataStore.acquire(metadata, "fence", 1)
    revision = old.compare_and_swap("views/old", ABSENT, b"1")
    FencedMetadataStore.acquire(metadata, "fence", 2).compare_and_swap("views/new", ABSENT, b"2")
    expected = metadata.get_prefix("")
    for write in (
        lambda: old.compare_and_swap("views/created", ABSENT, b"1"),
        lambda: old.compare_and_swap("views/old", revision, b"3"),
        lambda: old.delete("views/new"),
        lambda: FencedMetadataStore.acquire(metadata, "fence", 1),
    ):
        with pytest.raises(FencedError):
            write()
    assert metadata.get_prefix("") == expected


@pytest.mark.usefixtures("long_etcd_timeout")
def test_refusal_by_etcd_is_not_retried(tmp_path):
    with EtcdCluster(tmp_path, settings={"max-request-bytes": 10_000}) as small_etcd:
        record = OwnedRecord.acquire(EtcdMetadataStore(small_etcd.urls, "small"), "key", bytes, lambda _: b"")
        with pytest.raises(MetadataRefusedError, match="request is too large"):
            record.write(os.urandom(20_000))
        record.write(b"small")


def test_new_owner_fences_the_old_one(metadata):
    old = OwnedRecord.acquire(metadata, "key", int, lambda stored: 1)
    OwnedRecord.acquire(metadata, "key", int, lambda stored: stored + 1)
    with pytest.raises(FencedError):
        old.write(10)
    assert read_record(metadata, "key", int) == 2


def test_write_whose_reply_is_lost_is_settled_by_reading(tmp_path):
    class LosesFirstReply(SqliteMetadataStore):
        loses_reply = False

        def compare_and_swap(self, *arguments):
            revision = super().compare_and_swap(*arguments)
            if self.loses_reply:
                self.loses_reply = False
                raise TransientError("timeout")
            return revision

    metadata = LosesFirstReply(tmp_path / "metadata")
    record = OwnedRecord.acquire(metadata, "key", int, lambda stored: 1)
    metadata.loses_reply = True
    record.write(2)
    record.write(3)
    assert read_record(metadata, "key", int) == 3


@pytest.mark.usefixtures("long_etcd_timeout")
def test_etcd_history_is_compacted(etcd):
    metadata, revisions = EtcdMetadataStore(etcd.urls, "history", retained_revision_count=10), [ABSENT]
    metadata.compare_and_swap("unchanged", ABSENT, b"kept")
    for _ in range(25):
        revisions.append(metadata.compare_and_swap("key", revisions[-1], b"value"))
    url = f"{etcd.urls[0].replace('etcd', 'http')}/v3/kv/range"
    assert b"compacted" in urllib3.request("POST", url, json={"key": "AA==", "revision": revisions[1]}).data
    assert urllib3.request("POST", url, json={"key": "AA==", "revision": revisions[-10]}).status == 200
    assert metadata.get("unchanged").value == b"kept"


def test_writes_continue_while_each_etcd_member_is_paused(etcd):
    metadata = EtcdMetadataStore(etcd.urls, "paused")
    record = OwnedRecord.acquire(metadata, "key", int, lambda stored: 0)
    for member in etcd.members:
        os.kill(member.pid, signal.SIGSTOP)
        try:
            record.write(record.value + 1)
        finally:
            os.kill(member.pid, signal.SIGCONT)
    record.write(record.value + 1)
    assert read_record(metadata, "key", int) == 4


@pytest.mark.parametrize("text", [b"amount * 77001", b"views/catalog"])
def test_flipped_bit_in_the_metadata_file_is_an_error(tmp_path, text):
    SqliteMetadataStore(tmp_path / "original").commit_transaction({}, {"views/catalog": b"amount * 77001"})
    with closing(sqlite3.connect(tmp_path / "original")) as connection:
        connection.execute("VACUUM INTO ?", [str(path := tmp_path / "copy")])
    path.write_bytes(path.read_bytes().replace(text, text[:-1] + bytes([text[-1] ^ 4]), 1))
    for read_entries in (SqliteMetadataStore.get, SqliteMetadataStore.get_prefix):
        with pytest.raises(TransientError, match="is corrupt"):
            read_entries(SqliteMetadataStore(path), "views/catalog")


def test_metadata_file_has_records_with_and_without_checksums(tmp_path):
    reader, writer = (SqliteMetadataStore(tmp_path / "metadata") for _ in range(2))
    with closing(sqlite3.connect(tmp_path / "metadata", isolation_level=None)) as earlier_release:
        for key in ("first", "second"):
            earlier_release.execute("INSERT INTO entries (key, value) VALUES (?, ?)", [key, b"old"])
            assert reader.get(key).value == b"old"
            writer.commit_transaction({}, {key: b"new"})
            assert reader.get(key).value == b"new"


@pytest.mark.parametrize("code", [errno.EIO, errno.EMFILE])
def test_only_an_io_error_makes_a_local_object_unreadable(tmp_path, monkeypatch, code):
    def fail_to_open(*arguments):
        raise OSError(code, os.strerror(code))

    with monkeypatch.context() as patch, pytest.raises(TransientError) as raised:
        patch.setattr("pathlib.Path.open", fail_to_open)
        LocalObjectStore(tmp_path).get("object")
    assert isinstance(raised.value, UnreadableObjectError) == (code == errno.EIO)


def test_local_object_has_no_name_until_it_is_complete(tmp_path, monkeypatch):
    """The writer dies just before the rename, so it cannot delete its temporary file either."""
    store = LocalObjectStore(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        for method_name in ("replace", "unlink"):
            patch.setattr(f"pathlib.Path.{method_name}", lambda *arguments, **options: 1 / 0)
        store.put("records/1", b"data")
    [temporary_path] = (tmp_path / "records").iterdir()
    assert store.list_names("records") == [] and temporary_path.exists()
    os.utime(temporary_path, (0, 0))
    assert store.list_names("records") == [] and not temporary_path.exists()


@pytest.mark.usefixtures("long_etcd_timeout")
def test_watch_follows_a_key_without_reading_it(etcd, tmp_path, monkeypatch):
    def is_streamed(value):
        metadata.commit_transaction({}, {"lease": value, "lease-standby": b"other"})
        reads.reset_mock()
        entry = watch.get_entry()
        return not reads.called and (entry and entry.value) == value

    metadata = EtcdMetadataStore(etcd.urls, tmp_path.name)
    monkeypatch.setattr(metadata, "get", reads := Mock(wraps=metadata.get))
    with closing(KeyWatch(metadata, "lease", max_age=3600)) as watch:
        for value in (b"first", bytes(100_000), None):
            wait_until(partial(is_streamed, value))
        watch._max_age = 0
        assert watch.get_entry() is None and reads.called
