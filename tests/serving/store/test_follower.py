"""The follower, on a directory of layers that the test commits itself."""

import asyncio
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import msgspec
import psycopg
import pyarrow as pa
import pytest

from crossfeed.catalog.outdated_plans import PLANNER_VERSION
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Plan
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.store import build_follower, checkpoints
from crossfeed.serving.store.follower import Follower
from crossfeed.serving.store.view_state import SnapshotScope
from crossfeed.storage.group_record import SLICING_CAUSE
from crossfeed.storage.layers import LayerWriter, PieceKind
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CATALOG_KEY,
    Catalog,
    ViewDefinition,
    ViewRecord,
    get_view_key,
    read_view_snapshot,
)
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


class Writer:
    """Commits versions of one build. Version n has one row, with the value `values[n - 1]`."""

    def __init__(self, storage, name, build):
        self._storage = storage
        self._manifest = Manifest(ManifestRef(), (), ())
        record = ViewRecord(
            name, build, 1, StoredView.from_flat_relation("view", 1, (Column("value", "INTEGER[]"),))
        )
        self._record = OwnedRecord.acquire(
            storage.metadata, get_view_key(build), ViewRecord, lambda _: record
        )

    def toggle_corruption(self):
        """Make the last layer unreadable, or readable again."""
        objects = self._storage.objects
        name = self._manifest.layers[-1][0].extent.object_name
        data = objects.get(name)
        objects.delete([name])
        objects.put(name, data[:-1] + bytes([data[-1] ^ 1]))

    def commit_values(self, *values, is_corrupt=False, empty_commit_count=0):
        record = self._record.value
        for _ in range(empty_commit_count):
            name = f"{get_view_key(record.build)}/{self._manifest.head.sequence}-manifest"
            self._manifest = self._manifest.append_layers(self._storage.objects, name, [])
        for value in values:
            sequence = self._manifest.head.sequence
            name = f"{get_view_key(record.build)}/{sequence}"
            writer = LayerWriter(self._storage.objects, name, PartitionRange())
            keys = pa.table({"partition": pa.array([0], pa.uint16()), "id0": [1]})
            writer.add_tables("view", PieceKind.DELETED, [keys] if sequence else [])
            writer.add_tables(
                "view", PieceKind.INSERTED, [keys.append_column("c0", pa.array([value], pa.large_string()))]
            )
            self._manifest = self._manifest.append_layers(
                self._storage.objects, f"{name}-manifest", [writer.finish()]
            )
        if is_corrupt:
            self.toggle_corruption()
        head = self._manifest.head
        self._record.write(msgspec.structs.replace(record, version=head.sequence, manifest=head))


@pytest.fixture
def storage(tmp_path):
    storage = PipelineStorage(
        "id", SqliteMetadataStore(tmp_path / "metadata"), LocalObjectStore(tmp_path / "objects")
    )
    definitions = tuple(
        ViewDefinition(name, build, "", (), Plan((), ()), planner_version=PLANNER_VERSION)
        for build, name in ((1, "a"), (2, "b"))
    )
    OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, lambda _: Catalog(definitions, 3))
    return storage


def follow(gateway, storage, is_only_gateway, scenario):
    follower = Follower(gateway.database, storage.objects, is_only_gateway)

    async def wait_for_state(name, predicate):
        while not ((state := gateway.database.get_latest_views().get(name)) and predicate(state.status)):
            await asyncio.sleep(0.01)

    async def run():
        task = asyncio.gather(
            follower.run(), follower.poll_committed_records(storage.metadata), return_exceptions=True
        )
        await scenario(follower, wait_for_state)
        task.cancel()

    asyncio.run(run())


def fetch_rows(gateway, name):
    with gateway.connect() as connection:
        return connection.execute(f'SELECT * FROM "{name}"').fetchall()


@pytest.mark.parametrize("is_only_gateway", [True, False])
def test_view_that_cannot_be_applied_holds_back_no_other(gateway, storage, is_only_gateway):
    broken, healthy = Writer(storage, "a", 1), Writer(storage, "b", 2)

    async def scenario(follower, wait_for_state):
        for writer, name in ((broken, "a"), (healthy, "b")):
            writer.commit_values("[1]")
            await wait_for_state(name, lambda status: status.version == 1)
        broken.commit_values("[2]", is_corrupt=True)
        await wait_for_state("a", lambda status: "is corrupt" in status.message)
        assert gateway.database.get_latest_views()["a"].is_published == is_only_gateway
        healthy.commit_values("[2]")
        if not is_only_gateway:
            await follower.wait_for_committed_versions(storage.metadata)
            assert fetch_rows(gateway, "b") == [([2],)]
        broken.toggle_corruption()
        broken.commit_values("[3]")
        await wait_for_state("a", lambda status: status.version == 3)
        assert fetch_rows(gateway, "a") == [([3],)]

    follow(gateway, storage, is_only_gateway, scenario)


def test_long_backlog_reaches_a_hidden_table_without_a_reload(gateway, storage, monkeypatch):
    monkeypatch.setattr(build_follower, "_MAX_CAUGHT_UP_BYTES", 1)
    writer = Writer(storage, "a", 1)
    writer.commit_values("[1]")

    def read_record():
        return read_view_snapshot(storage.metadata).records[1]

    follower = build_follower.BuildFollower(gateway.database, storage.objects, read_record(), True)
    follower.update_hidden_table()
    # Without its first layer the view cannot be loaded again.
    storage.objects.delete([f"{get_view_key(1)}/0-0"])
    writer.commit_values("[2]", "[3]", "[4]")
    follower.receive_record(read_record())
    assert not follower.update_hidden_table()
    assert follower.update_hidden_table()
    follower.expose_hidden_table()
    assert fetch_rows(gateway, "a") == [([4],)]


@pytest.mark.parametrize("is_exposed", [False, True])
def test_migrated_rows_replace_the_old_ones_without_a_withdrawal(gateway, storage, is_exposed):
    Writer(storage, "a", 1).commit_values("[0]", "[1]")
    record = read_view_snapshot(storage.metadata).records[1]
    flat_view = StoredView.from_flat_relation("flat", 1, record.columns)
    unrelated = Manifest(ManifestRef(), (), ()).append_layers(storage.objects, "unrelated", []).head
    flat_record = msgspec.structs.replace(record, stored_view=flat_view, version=1, manifest=unrelated)
    follower = build_follower.BuildFollower(gateway.database, storage.objects, flat_record, False)
    assert any(follower.update_hidden_table() for _ in range(2))
    follower.receive_record(record)
    assert is_exposed or any(follower.update_hidden_table() for _ in range(3))
    follower.expose_hidden_table()
    assert follower.update_served_table()
    assert fetch_rows(gateway, "a") == [([1],)]


def test_version_of_several_layers_is_applied_wholly_or_not_at_all(gateway, storage):
    writer = Writer(storage, "a", 1)

    async def scenario(follower, wait_for_state):
        writer.commit_values("[1]")
        await wait_for_state("a", lambda status: status.version == 1)
        writer.commit_values("[2]", "[3]")
        await wait_for_state("a", lambda status: status.version == 3)
        writer.commit_values("[4]", "[5]", is_corrupt=True)
        await wait_for_state("a", lambda status: "is corrupt" in status.message)
        assert fetch_rows(gateway, "a") == [([3],)]
        writer.toggle_corruption()
        await wait_for_state("a", lambda status: status.version == 5)
        assert fetch_rows(gateway, "a") == [([5],)]

    follow(gateway, storage, True, scenario)


def test_copy_in_the_bucket_starts_a_node_but_is_never_served_as_it_is(gateway, storage, monkeypatch):
    def start_follower():
        record = read_view_snapshot(storage.metadata).records[1]
        follower = build_follower.BuildFollower(gateway.database, storage.objects, record, True)
        assert any(follower.update_hidden_table() for _ in range(3))
        follower.expose_hidden_table()
        return follower

    monkeypatch.setattr(checkpoints, "_MIN_ROW_COUNT", 1)
    gateway.database.copies_checkpoints, writer = True, Writer(storage, "a", 1)
    writer.commit_values("[1]")
    (uploader := start_follower()).update_served_table()
    uploader.checkpoint._thread.join()
    writer.commit_values("[2]")
    restarted = start_follower()
    writer.commit_values("[3]")
    restarted.receive_record(read_view_snapshot(storage.metadata).records[1])
    with monkeypatch.context() as patch:
        patch.setattr(build_follower.TableReplica, "is_reload_faster", lambda *_: True)
        patch.setattr(checkpoints, "_MIN_ROW_COUNT", 2)
        restarted.update_served_table()
    assert fetch_rows(gateway, "a") == [([3],)]

    assert not list(gateway.database.checkpoint_directory.glob("*/*"))
    storage.objects.delete([f"{get_view_key(1)}/0-0"])  # Without its first layer the view cannot be loaded.
    writer.commit_values("[4]")
    start_follower()
    assert fetch_rows(gateway, "a") == [([4],)]


def test_group_member_that_is_reloaded_from_the_copy_is_not_shown_before_it_catches_up(
    gateway, storage, monkeypatch
):
    def read_record():
        return read_view_snapshot(storage.metadata).records[1]

    def start_follower():
        follower = build_follower.BuildFollower(gateway.database, storage.objects, read_record(), True)
        assert any(follower.update_hidden_table() for _ in range(3))
        return follower

    monkeypatch.setattr(checkpoints, "_MIN_ROW_COUNT", 1)
    gateway.database.copies_checkpoints, writer = True, Writer(storage, "a", 1)
    writer.commit_values("[1]")
    (uploader := start_follower()).expose_hidden_table()
    uploader.update_served_table()
    uploader.checkpoint._thread.join()
    monkeypatch.setattr(checkpoints.StoreCheckpoint, "save_if_due", lambda *_: None)
    writer.commit_values("[2]")
    assert uploader.show_record(read_record())
    restarted = start_follower()
    writer.commit_values("[3]")
    with monkeypatch.context() as patch:
        patch.setattr(build_follower.TableReplica, "is_reload_faster", lambda *_: True)
        restarted.show_record(read_record())
    assert fetch_rows(gateway, "a") == [([2],)]
    assert restarted.show_record(read_record())
    assert fetch_rows(gateway, "a") == [([3],)]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_restarted_node_continues_from_its_checkpoint_unless_that_is_damaged(
    gateway, storage, monkeypatch, is_damaged
):
    monkeypatch.setattr(checkpoints, "_MIN_ROW_COUNT", 1)
    writer, directory = Writer(storage, "a", 1), gateway.database.checkpoint_directory

    def start_follower():
        record = read_view_snapshot(storage.metadata).records[1]
        follower = build_follower.BuildFollower(gateway.database, storage.objects, record, True)
        assert any(follower.update_hidden_table() for _ in range(3))
        follower.expose_hidden_table()
        assert follower.update_served_table()

    writer.commit_values("[1]")
    start_follower()
    wait_until(lambda: list(directory.glob("*/checkpoint*")))
    if is_damaged:
        for path in set(directory.glob("*/*")) - set(directory.glob("*/checkpoint*")):
            path.write_bytes(b"torn")
    else:
        # Without its first layer the view cannot be loaded again.
        storage.objects.delete([f"{get_view_key(1)}/0-0"])
    writer.commit_values("[2]", "[3]")
    start_follower()
    assert fetch_rows(gateway, "a") == [([3],)]


def test_unpublished_edit_keeps_confirmations_waiting_for_a_loading_view(gateway, storage, monkeypatch):
    definitions = tuple(
        ViewDefinition("a", build, "", (), Plan((), ()), planner_version=PLANNER_VERSION) for build in (1, 2)
    )
    OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, lambda _: Catalog(definitions, 3))
    published, _ = Writer(storage, "a", 1), Writer(storage, "a", 2)
    published.commit_values("[1]")
    loaded, resumed = threading.Event(), threading.Event()
    update_counts = {1: 0, 2: 0}

    class PausedFollower(build_follower.BuildFollower):
        """Pauses build 1 between its last update and its exposure, and counts build 2's updates meanwhile."""

        def update_hidden_table(self):
            is_ready, build = super().update_hidden_table(), self.report.record.build
            update_counts[build] += bool(is_ready) if build == 1 else loaded.is_set()
            if build == 1 and update_counts[1] == 2:
                loaded.set()
                resumed.wait()
            return is_ready

    monkeypatch.setattr("crossfeed.serving.store.follower.BuildFollower", PausedFollower)
    monkeypatch.setattr("crossfeed.serving.store.follower._CONFIRMATION_TIMEOUT", 0.1)

    async def scenario(follower, wait_for_state):
        try:
            await asyncio.to_thread(wait_until, lambda: update_counts[2] >= 2)
            published.commit_values("[2]")
            with pytest.raises(TransientError, match="behind the committed version"):
                await follower.wait_for_committed_versions(storage.metadata)
        finally:
            resumed.set()
        await wait_for_state("a", lambda status: status.version == 2)

    follow(gateway, storage, False, scenario)


def set_catalog(storage, *names):
    definitions = tuple(
        ViewDefinition(name, build, "", (), Plan((), ()), planner_version=PLANNER_VERSION)
        for build, name in enumerate(names, 1)
    )
    OwnedRecord.acquire(
        storage.metadata, CATALOG_KEY, Catalog, lambda _: Catalog(definitions, len(names) + 1)
    )


@pytest.mark.parametrize("is_running", [True, False])
def test_view_renamed_by_case_replaces_its_origin_build(gateway, storage, is_running):
    set_catalog(storage, "Items")
    Writer(storage, "Items", 1).commit_values("[1]")

    async def scenario(follower, wait_for_state):
        if is_running:
            await wait_for_state("Items", lambda status: status.version == 1)
        set_catalog(storage, "Items", "items")
        Writer(storage, "items", 2).commit_values("[2]")
        await follower.wait_for_committed_versions(storage.metadata)
        await wait_for_state("items", lambda status: status.version == 1)
        assert fetch_rows(gateway, "items") == [([2],)]

    follow(gateway, storage, False, scenario)


@pytest.mark.parametrize("is_load_slow", [False, True])
def test_queries_wait_for_a_published_successor_until_a_timeout(gateway, storage, monkeypatch, is_load_slow):
    set_catalog(storage, "a", "a")
    Writer(storage, "a", 1).commit_values("[1]")
    resumed = threading.Event()
    update_counts = []

    class SlowFollower(build_follower.BuildFollower):
        """Build 2 never catches up before `resumed`. With `is_load_slow`, it stays in one update."""

        def update_hidden_table(self):
            if self.report.record.build == 2 and not resumed.is_set():
                update_counts.append(1)
                resumed.wait(None if is_load_slow else 0)
                return False
            return super().update_hidden_table()

    monkeypatch.setattr("crossfeed.serving.store.follower.BuildFollower", SlowFollower)
    monkeypatch.setattr(
        "crossfeed.serving.store.follower._SWAP_TIMEOUT", 0.1 if is_load_slow else 3600, raising=False
    )

    async def scenario(follower, wait_for_state):
        await wait_for_state("a", lambda status: status.version == 1)
        Writer(storage, "a", 2).commit_values("[2]", "[3]")
        confirmation = asyncio.create_task(follower.wait_for_committed_versions(storage.metadata))
        try:
            await (
                confirmation
                if is_load_slow
                else asyncio.to_thread(wait_until, lambda: len(update_counts) > 3)
            )
            assert gateway.database.get_latest_views()["a"].is_published != is_load_slow
            assert confirmation.done() == is_load_slow
        finally:
            resumed.set()
        await (wait_for_state("a", lambda status: status.version == 2) if is_load_slow else confirmation)
        assert fetch_rows(gateway, "a") == [([3],)]

    follow(gateway, storage, False, scenario)


def test_node_starts_while_a_replaced_build_is_in_the_catalog(gateway, storage):
    set_catalog(storage, "a", "a")
    for build in (1, 2):
        Writer(storage, "a", build).commit_values(f"[{build}]")

    async def run_follower():
        follower = Follower(gateway.database, storage.objects, True)
        await follower.read_committed_records(storage.metadata)
        task = asyncio.create_task(follower.run())
        while not task.done() and follower.get_served_sequences().keys() != {2}:
            await asyncio.sleep(0.01)
        assert not task.done(), task.exception()
        assert fetch_rows(gateway, "a") == [([2],)]

    asyncio.run(run_follower())


def test_superseded_build_leaves_the_barrier_of_its_successor(gateway, storage, monkeypatch):
    set_catalog(storage, "a", "a")
    Writer(storage, "a", 1).commit_values("[1]")
    successor = Writer(storage, "a", 2)
    paused, resumed = ({build: threading.Event() for build in (1, 2)} for _ in range(2))
    ready_counts = {1: 0, 2: 0}

    class PausedFollower(build_follower.BuildFollower):
        """Pauses each build between its last update and its exposure."""

        def update_hidden_table(self):
            is_ready, build = super().update_hidden_table(), self.report.record.build
            ready_counts[build] += is_ready
            if ready_counts[build] == 2:
                paused[build].set()
                resumed[build].wait()
            return is_ready

    monkeypatch.setattr("crossfeed.serving.store.follower.BuildFollower", PausedFollower)
    monkeypatch.setattr("crossfeed.serving.store.follower._CONFIRMATION_TIMEOUT", 0.1)

    async def scenario(follower, wait_for_state):
        try:
            await asyncio.to_thread(wait_until, paused[1].is_set)
            successor.commit_values("[2]", "[3]")
            await asyncio.to_thread(wait_until, paused[2].is_set)
            resumed[1].set()
            await asyncio.to_thread(wait_until, lambda: 1 not in follower.get_pins())
            successor.commit_values("[4]")
            with pytest.raises(TransientError, match="behind the committed version"):
                await follower.wait_for_committed_versions(storage.metadata)
        finally:
            for event in resumed.values():
                event.set()
        await wait_for_state("a", lambda status: status.version == 3)

    follow(gateway, storage, False, scenario)


def test_reverted_rename_by_case_serves_the_old_build_again(gateway, storage):
    set_catalog(storage, "Items")
    (writer := Writer(storage, "Items", 1)).commit_values("[1]")

    async def scenario(follower, wait_for_state):
        await wait_for_state("Items", lambda status: status.version == 1)
        set_catalog(storage, "Items", "items")
        await wait_for_state("items", lambda status: True)
        definitions = (ViewDefinition("Items", 1, "", (), Plan((), ()), planner_version=PLANNER_VERSION),)
        OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, lambda _: Catalog(definitions, 3))
        writer.commit_values("[2]")
        await wait_for_state("Items", lambda status: status.version == 2)
        assert fetch_rows(gateway, "Items") == [([2],)]

    follow(gateway, storage, False, scenario)


@pytest.mark.parametrize("is_added_again", [True, False])
def test_removed_build_is_withheld_while_its_update_is_blocked(gateway, storage, monkeypatch, is_added_again):
    writer, other = Writer(storage, "a", 1), Writer(storage, "b", 2)
    paused, resumed, get_object = threading.Event(), threading.Event(), storage.objects.get

    def get_after_resumption(*arguments):
        paused.set()
        resumed.wait()
        return get_object(*arguments)

    async def scenario(follower, wait_for_state):
        for name, item in (("a", writer), ("b", other)):
            item.commit_values("[1]")
            await wait_for_state(name, lambda status: status.version == 1)
        confirm_earlier = await follower.wait_for_committed_versions(storage.metadata)
        monkeypatch.setattr(storage.objects, "get", get_after_resumption)
        writer.commit_values("[2]")
        try:
            await asyncio.to_thread(wait_until, paused.is_set)
            builds = [("b", 2), ("a", 3)] if is_added_again else [("b", 2)]
            definitions = tuple(
                ViewDefinition(*item, "", (), Plan((), ()), planner_version=PLANNER_VERSION)
                for item in builds
            )
            OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, lambda _: Catalog(definitions, 4))
            storage.metadata.delete(get_view_key(1))
            confirm_snapshot = await follower.wait_for_committed_versions(storage.metadata)
            views = gateway.database.get_latest_views()
        finally:
            resumed.set()
        published = {name: state.is_published for name, state in confirm_snapshot(views).items()}
        assert published == ({"a": False, "b": True} if is_added_again else {"b": True})
        assert confirm_earlier(views)["a"].is_published

    follow(gateway, storage, False, scenario)


def run_during_slow_update(gateway, storage, monkeypatch, check_queries):
    """Call `check_queries(resumed, scopes)` while the update of view `a` to version 2 awaits `resumed`."""
    writer, other = Writer(storage, "a", 1), Writer(storage, "b", 2)
    paused, resumed, get_object, scopes = threading.Event(), threading.Event(), storage.objects.get, []

    def get_after_resumption(*arguments):
        paused.set()
        resumed.wait()
        return get_object(*arguments)

    async def scenario(follower, wait_for_state):
        for name, item in (("a", writer), ("b", other)):
            item.commit_values("[1]")
            await wait_for_state(name, lambda status: status.version == 1)
        loop = asyncio.get_running_loop()

        async def confirm_version(scope):
            scopes.append(scope)
            confirmation = follower.wait_for_committed_versions(storage.metadata, scope)
            return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(confirmation, loop))

        gateway.confirm_version = confirm_version
        monkeypatch.setattr(storage.objects, "get", get_after_resumption)
        writer.commit_values("[2]")
        try:
            await asyncio.to_thread(wait_until, paused.is_set)
            await asyncio.to_thread(check_queries, resumed, scopes)
        finally:
            resumed.set()

    follow(gateway, storage, False, scenario)


def set_follower_limits(monkeypatch, timeout_seconds, poll_count):
    monkeypatch.setattr(f"{Follower.__module__}._CONFIRMATION_TIMEOUT", timeout_seconds)
    for name in ("_MAX_UNREAD_VIEW_POLL_COUNT", "_MAX_STATUS_POLL_COUNT"):
        monkeypatch.setattr(f"{Follower.__module__}.{name}", poll_count)


@pytest.mark.parametrize(("timeout_seconds", "poll_count"), [(0.1, 10**6), (3600, 1)])
def test_slow_update_of_a_view_fails_no_query_of_another(
    gateway, storage, monkeypatch, timeout_seconds, poll_count
):
    def check_queries(resumed, scopes):
        with gateway.connect(autocommit=False) as connection:
            versions = dict(connection.execute("SELECT view_name, version FROM crossfeed.views"))
            assert (versions["a"], versions["b"]) == (None, 1)
            connection.commit()
            assert connection.execute("SELECT * FROM b").fetchall() == [([1],)]
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="not served yet"):
                connection.execute("SELECT * FROM a")

    set_follower_limits(monkeypatch, timeout_seconds, poll_count)
    run_during_slow_update(gateway, storage, monkeypatch, check_queries)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a snapshot withholds a view that is behind")
def test_transaction_reads_a_view_that_catches_up_after_its_first_query(gateway, storage, monkeypatch):
    rows = []

    def check_queries(resumed, scopes):
        with gateway.connect(autocommit=False) as connection:
            connection.execute("SELECT * FROM b")
            resumed.set()
            wait_until(lambda: gateway.database.get_latest_views()["a"].status.version == 2)
            with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
                rows.extend(connection.execute("SELECT * FROM a"))

    set_follower_limits(monkeypatch, 3600, 1)
    run_during_slow_update(gateway, storage, monkeypatch, check_queries)
    assert rows


def test_single_statement_waits_only_for_its_own_views(gateway, storage, monkeypatch):
    def check_queries(resumed, scopes):
        with gateway.connect() as connection:
            assert connection.execute("SELECT * FROM b").fetchall() == [([1],)]
            assert connection.execute("SELECT * FROM b LIMIT %s", [1]).fetchall() == [([1],)]
            set_follower_limits(monkeypatch, 0.1, 1)
            with pytest.raises(psycopg.errors.CannotConnectNow):
                connection.execute("SELECT * FROM a, b")

    set_follower_limits(monkeypatch, 3600, 10**6)
    run_during_slow_update(gateway, storage, monkeypatch, check_queries)


@pytest.mark.parametrize("transaction_kind", ["transaction", "pipeline", "script"])
def test_transaction_waits_for_a_view_that_is_slightly_behind(
    gateway, storage, monkeypatch, transaction_kind
):
    def read_both_views():
        with gateway.connect() as connection:
            if transaction_kind == "script":
                (cursor := connection.execute("SELECT * FROM b; SELECT * FROM a")).nextset()
            else:
                with getattr(connection, transaction_kind)():
                    connection.execute("SELECT * FROM b")
                    cursor = connection.execute("SELECT * FROM a")
            return cursor.fetchall()

    def check_queries(resumed, scopes):
        with ThreadPoolExecutor() as pool:
            rows = pool.submit(read_both_views)
            wait_until(lambda: scopes)
            resumed.set()
            assert rows.result() == [([2],)]
        assert scopes == [SnapshotScope(frozenset("b"), has_later_queries=True)]

    set_follower_limits(monkeypatch, 3600, 10**6)
    run_during_slow_update(gateway, storage, monkeypatch, check_queries)


@pytest.mark.parametrize("is_exposed", [True, False])
def test_small_view_that_is_many_commits_behind_is_loaded_again(gateway, storage, monkeypatch, is_exposed):
    (writer := Writer(storage, "a", 1)).commit_values("[0]")
    record = read_view_snapshot(storage.metadata).records[1]
    follower = build_follower.BuildFollower(gateway.database, storage.objects, record, False)
    follower.update_hidden_table()
    if is_exposed:
        follower.expose_hidden_table()
    writer.commit_values("[1]", empty_commit_count=400)
    follower.receive_record(read_view_snapshot(storage.metadata).records[1])
    monkeypatch.setattr(storage.objects, "get", get_object := Mock(wraps=storage.objects.get))
    if is_exposed:
        assert follower.update_served_table()
    else:
        wait_until(follower.update_hidden_table)
        follower.expose_hidden_table()
    assert fetch_rows(gateway, "a") == [([1],)]
    assert get_object.call_count < 140


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the commits during a load count against it")
def test_view_whose_every_load_outlasts_many_commits_becomes_ready(gateway, storage, monkeypatch):
    def load_during_commits(*arguments):
        replica = create_replica(*arguments)
        writer.commit_values("[1]", empty_commit_count=260)
        follower.receive_record(read_view_snapshot(storage.metadata).records[1])
        return replica

    (writer := Writer(storage, "a", 1)).commit_values("[0]")
    record, create_replica = read_view_snapshot(storage.metadata).records[1], build_follower.TableReplica
    follower = build_follower.BuildFollower(gateway.database, storage.objects, record, False)
    monkeypatch.setattr(build_follower, "TableReplica", load_during_commits)
    assert any(follower.update_hidden_table() for _ in range(2))


@pytest.mark.parametrize(
    "cause",
    [
        SLICING_CAUSE,
        pytest.param(
            "source 'erp' is unreachable",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only slices are applied ahead of a frozen view"
            ),
        ),
    ],
    ids=["slices", "outage"],
)
def test_frozen_view_has_no_backlog_when_it_resumes(gateway, storage, monkeypatch, cause):
    """The backlog would be applied under the locks of all views of its group."""
    (writer := Writer(storage, "a", 1)).commit_values("[1]")
    served = read_view_snapshot(storage.metadata).records[1]
    follower = build_follower.BuildFollower(gateway.database, storage.objects, served, False)
    follower.show_record(served)
    writer.commit_values("[2]", "[3]")
    latest = read_view_snapshot(storage.metadata).records[1]
    follower.show_record(msgspec.structs.replace(served, unpublished=latest, stale_cause=cause))
    monkeypatch.setattr(storage.objects, "get", get_object := Mock(wraps=storage.objects.get))
    follower.show_record(latest)
    assert (fetch_rows(gateway, "a"), get_object.call_count) == ([([3],)], 0)
