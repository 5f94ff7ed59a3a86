"""`crossfeed restore` of a backup of the objects, also of one that was copied while the pipeline ran."""

import shutil
import subprocess

import psycopg
import pymongo
import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.history import GENERATIONS_PER_ERA, list_history_copies
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import ShardId, read_capture_records, read_view_snapshot
from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.servers import MongoServer
from tests.cli.support import run_command
from tests.sources.clickhouse.database import Database
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

SHARD_ID = ShardId("tms", 0)
VIEW_DIRECTORIES, CAPTURE_DIRECTORIES = ("marker", "history", "views"), ("captures", "records")


class CopiedPipeline(ObservedPipeline):
    """Has a view of each of two MongoDB collections. Unlike a slot, an oplog does not show a rollback."""

    def __init__(self, directory, url):
        self.directory, self._source_url = directory, url
        self.database = pymongo.MongoClient(url).get_default_database()
        for name in ("hubs", "shipments"):
            self.database[name].insert_one({"_id": 1, "value": 0})
        self.write_config("hubs", "shipments")
        super().__init__(directory / "crossfeed.toml", worker_count=1)

    def write_config(self, *view_names, **other_views):
        sections = ['[storage]\nurl = "data"\nlocal_directory = "state"']
        sections.append(f'[sources.tms]\ntype = "mongodb"\nurls = ["{self._source_url}"]')
        sections += [f'tables.{name}.columns.value = "INTEGER"' for name in ("hubs", "shipments")]
        views = {name: f"SELECT value FROM tms.{name}" for name in view_names} | other_views
        sections += [f'[views.{name}]\nsql = "{sql}"' for name, sql in views.items()]
        (self.directory / "crossfeed.toml").write_text("\n".join(sections))

    def open_storage(self):
        return open_storage(load_config(self.config_path))

    def read_capture(self):
        return read_capture_records(self.open_storage().metadata).get(SHARD_ID)

    def set_value(self, value):
        self.database.shipments.update_one({}, {"$set": {"value": value}})

    def wait_for_value(self, value):
        self.wait_for(lambda: self.query("SELECT value FROM shipments") == [(value,)])

    def copy_objects(self, names):
        """`cp` goes on if an object is deleted meanwhile."""
        [source_directory] = (self.directory / "data").iterdir()
        (target_directory := self.directory / "backup" / source_directory.name).mkdir(
            parents=True, exist_ok=True
        )
        subprocess.run(["cp", "-a", *(source_directory / name for name in names), target_directory])

    def restore_backup(self, shipments_sql="SELECT value FROM tms.shipments"):
        """Return the output of `crossfeed restore`, after the start of the restored pipeline."""
        self.kill()
        for name in ("data", "state"):
            shutil.rmtree(self.directory / name)
        shutil.copytree(self.directory / "backup", self.directory / "data")
        self.write_config("hubs", shipments=shipments_sql)
        result = run_command("restore", self.config_path, "--yes")
        assert result.returncode == 0, result.stdout
        self.start()
        return result.stdout


@pytest.fixture
def pipeline(tmp_path):
    with MongoServer(tmp_path / "mongodb") as server, CopiedPipeline(tmp_path, server.url) as pipeline:
        pipeline.wait_for_value(0)
        pipeline.wait_for(lambda: pipeline.query("SELECT value FROM hubs"))
        yield pipeline


@pytest.mark.parametrize("event", ["released segment", "removed view"])
def test_later_capture_record_loses_no_change(pipeline, event):
    pipeline.wait_for(lambda: not pipeline.read_capture().backfills)
    pipeline.copy_objects(VIEW_DIRECTORIES)
    copied = pipeline.read_capture()
    if event == "removed view":
        pipeline.write_config("hubs")
        assert pipeline.reload()
        pipeline.wait_for(lambda: pipeline.read_capture().writer > copied.writer)
    pipeline.set_value(1)
    if event == "released segment":
        pipeline.wait_for(lambda: pipeline.read_capture().log.first_sequence > copied.log.next_sequence)
    else:
        cluster_time = pipeline.database.command("ping")["operationTime"]
        offset = cluster_time.time << 32 | cluster_time.inc
        pipeline.wait_for(lambda: pipeline.read_capture().checkpoint.position.offset >= offset)
    pipeline.kill()
    pipeline.copy_objects(CAPTURE_DIRECTORIES)
    assert "Restored" in pipeline.restore_backup()
    assert pipeline.wait_for(lambda: pipeline.query("SELECT value FROM shipments")) == [(1,)]


def test_backup_repeats_no_version_and_serves_no_earlier_rows(pipeline):
    """The last restore lacks the copy that has the views' records, so it loads them again."""

    def read_state():
        query = "SELECT version, value FROM crossfeed.views, shipments WHERE view_name = 'shipments'"
        return pipeline.wait_for(lambda: pipeline.query(query))[0]

    assert pipeline.stop() == 0
    pipeline.copy_objects(VIEW_DIRECTORIES + CAPTURE_DIRECTORIES)
    copies = list_history_copies(pipeline.open_storage().objects)
    pipeline.start()
    for value in (1, 2):
        pipeline.set_value(value)
        pipeline.wait_for_value(value)
        last_version, _ = read_state()
        if is_incomplete := value == 2:
            next((pipeline.directory / "backup").glob(f"*/{copies[-1][1]}")).write_bytes(b"")
        assert ("load every view again" in pipeline.restore_backup()) == is_incomplete
        version, served_value = read_state()
        assert version > last_version and served_value == value


def test_views_are_withheld_while_their_source_is_unread(tmp_path):
    with MongoServer(tmp_path / "mongodb") as server, CopiedPipeline(tmp_path, server.url) as pipeline:
        pipeline.wait_for_value(0)
        assert pipeline.stop() == 0
        pipeline.copy_objects(VIEW_DIRECTORIES + CAPTURE_DIRECTORIES)
        server.kill()
        pipeline.restore_backup()
        query = "SELECT 1 FROM crossfeed.views WHERE view_name = 'shipments' AND message LIKE '%tms%'"
        pipeline.wait_for(lambda: pipeline.query(query))
        assert pipeline.query("SELECT value FROM shipments") is None
        views = read_view_snapshot(pipeline.open_storage().metadata)
        assert not any(map(views.is_published, views.records))


@pytest.mark.xfail(strict=True, raises=psycopg.errors.ObjectNotInPrerequisiteState, reason="a known issue")
def test_subscription_resumes_after_the_loss_of_the_metadata(pipeline):
    def fetch_version(clause):
        with psycopg.connect(pipeline.url) as connection:
            connection.execute(f"DECLARE feed CURSOR FOR SUBSCRIBE shipments {clause}")
            return connection.execute("FETCH 100 feed").fetchall()[-1][0]

    version = fetch_version("")
    assert pipeline.stop() == 0
    pipeline.copy_objects(VIEW_DIRECTORIES + CAPTURE_DIRECTORIES)
    pipeline.set_value(1)
    pipeline.restore_backup()
    pipeline.wait_for_value(1)
    assert fetch_version(f"AFTER {version}") > version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_view_with_a_blocked_edit_is_served_after_a_restore(pipeline):
    sql = "SELECT CAST('x' || value AS INTEGER) AS value FROM tms.shipments"
    pipeline.write_config("hubs", shipments=sql)
    pipeline.reload()
    pipeline.wait_for(lambda: len(pipeline.list_builds("shipments")) == 2)
    served_build, _ = pipeline.list_builds("shipments")
    pipeline.kill()
    pipeline.copy_objects(VIEW_DIRECTORIES + CAPTURE_DIRECTORIES)
    pipeline.restore_backup(sql)
    pipeline.wait_for(lambda: pipeline.query("SELECT value FROM hubs"))
    assert served_build in pipeline.read_views().catalog.collect_view_names()
    pipeline.wait_for_value(0)


@pytest.fixture(scope="module")
def restored_numbers(tmp_path_factory):
    """A view's version and generation after the restore of an incomplete backup, and then a complete one."""
    directory, numbers = tmp_path_factory.mktemp("restores"), []
    query = (
        "SELECT v.version, p.generation FROM crossfeed.views v JOIN crossfeed.positions p USING (view_name) "
        "WHERE view_name = 'shipments' AND v.status = 'fresh'"
    )
    with MongoServer(directory / "mongodb") as server, CopiedPipeline(directory, server.url) as pipeline:
        pipeline.wait_for_value(0)
        pipeline.wait_for(lambda: not pipeline.read_capture().backfills)
        pipeline.kill()
        pipeline.copy_objects([*VIEW_DIRECTORIES, "records"])  # The shard needs no segment any more.
        _, name = list_history_copies(pipeline.open_storage().objects)[-1]
        last_copy = next((directory / "backup").glob(f"*/{name}"))
        for data in (b"", last_copy.read_bytes()):
            last_copy.write_bytes(data)
            pipeline.restore_backup()
            [(version, generation)] = pipeline.wait_for(lambda: pipeline.query(query))
            numbers.append({"version": version, "generation": generation})
    return numbers


def test_reload_gives_a_shard_without_segments_a_new_generation(restored_numbers):
    assert restored_numbers[0]["generation"] >= GENERATIONS_PER_ERA


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
@pytest.mark.parametrize("column", ["version", "generation"])
def test_number_stays_above_a_reload_that_the_backup_lacks(restored_numbers, column):
    first, second = restored_numbers
    assert second[column] >= first[column]


def test_clickhouse_position_stays_above_the_polls_that_the_backup_lacks(tmp_path):
    def wait_for_poll(min_poll_number):
        query = "SELECT generation, split_part(position, ':', 1)::bigint FROM crossfeed.positions"
        return pipeline.wait_for(lambda: [r for r in pipeline.query(query) or () if r[1] >= min_poll_number])[
            0
        ]

    with ClickHouseServer(tmp_path / "server") as server:
        Database(server.url).create_rates(1)
        (config_path := tmp_path / "crossfeed.toml").write_text(
            'storage = {url = "data", local_directory = "state"}\n'
            'views.rates.sql = "SELECT id FROM warehouse.rates"\n'
            f'[sources.warehouse]\ntype = "clickhouse"\nurls = ["{server.url}"]\n'
            'poll_interval_seconds = 0.2\ntables.rates.primary_key = ["id"]'
        )
        with ObservedPipeline(config_path, worker_count=1) as pipeline:
            wait_for_poll(0)
            pipeline.kill()
            shutil.copytree(tmp_path / "data", tmp_path / "backup")
            pipeline.start()
            served = wait_for_poll(wait_for_poll(0)[1] + 30)
            pipeline.kill()
            for name in ("data", "state"):
                shutil.rmtree(tmp_path / name)
            (tmp_path / "backup").rename(tmp_path / "data")
            result = run_command("restore", config_path, "--yes")
            assert result.returncode == 0, result.stdout
            pipeline.start()
            generation, poll_number = wait_for_poll(0)
    assert generation == served[0] and poll_number > served[1]
