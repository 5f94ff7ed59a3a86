"""`crossfeed restore` after the loss of the metadata, and of a copy of the objects."""

import shutil

import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import ShardId, read_capture_records
from crossfeed.testbed.pipeline import Pipeline
from tests.cli.support import execute_sql, fetch_view_rows, run_command, write_config
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"ids": "SELECT id FROM erp.orders"}
STATE_QUERY = "SELECT version, generation FROM crossfeed.positions"


def insert_order(url, pipeline, order_id):
    execute_sql(url, f"INSERT INTO orders VALUES ({order_id}, 0)")
    expected = [(index,) for index in range(1, order_id + 1)]
    wait_until(lambda: fetch_view_rows(pipeline, "ids") == expected)
    return execute_sql(pipeline.url, STATE_QUERY)[0]


def delete_metadata(directory):
    for path in directory.glob("data/metadata.sqlite3*"):
        path.unlink()


def test_older_copy_of_the_objects_is_repaired_and_takes_no_slot_in_use(tmp_path, create_database):
    url, original, copy = create_database(), tmp_path / "original", tmp_path / "copy"
    original.mkdir()
    config_path = write_config(original, {"erp": url}, VIEWS)
    with Pipeline(config_path, worker_count=1) as pipeline:
        insert_order(url, pipeline, 3)
        assert pipeline.stop() == 0
        shutil.copytree(
            original / "data", copy / "data", ignore=shutil.ignore_patterns("cache", "metadata.*")
        )
        copy_path = write_config(copy, {"erp": url}, VIEWS)
        pipeline.start()
        insert_order(url, pipeline, 4)
        _, generation = insert_order(url, pipeline, 5)
        assert (
            "is running: it reads the log of source 'erp'"
            in run_command("restore", copy_path, "--yes").stdout
        )
        assert not list(copy.glob("data/metadata.*"))
    assert "Restored" in run_command("restore", copy_path, "--yes").stdout
    with Pipeline(copy_path, worker_count=1) as pipeline:
        assert insert_order(url, pipeline, 6)[1] > generation


@pytest.mark.parametrize("lost_directory", ["captures", "history"])
def test_incomplete_objects_give_a_reload_or_a_refusal(tmp_path, create_database, lost_directory):
    """Without its last segments, the log would reuse sequence numbers that the view has passed."""
    url = create_database()
    config_path = write_config(tmp_path, {"erp": url}, VIEWS)
    with Pipeline(config_path, worker_count=1) as pipeline:
        insert_order(url, pipeline, 3)
        objects = open_storage(load_config(config_path)).objects
        earlier_copies = {name: objects.get(name) for name in objects.list_names("records")}
        insert_order(url, pipeline, 4)
        version, generation = insert_order(url, pipeline, 5)
        pipeline.kill()
        delete_metadata(tmp_path)
        objects.delete([*objects.list_names(lost_directory), *objects.list_names("records")])
        for name, data in earlier_copies.items():
            objects.put(name, data)
        result = run_command("restore", config_path, "--yes")
        if lost_directory == "history":
            assert "has no copy of the records" in result.stdout
            return
        assert "load every view again" in result.stdout, result
        pipeline.start()
        new_version, new_generation = insert_order(url, pipeline, 6)
        assert new_version > version and new_generation > generation


@pytest.mark.parametrize("has_backup", [False, True])
def test_restore_keeps_a_view_dropped_and_its_source_released(tmp_path, create_database, has_backup):
    """The objects of the view and of its source's log have been deleted."""
    url = create_database()
    sources = {"erp": url, "other": create_database()}
    config_path = write_config(tmp_path, sources, VIEWS | {"others": "SELECT id FROM other.orders"})
    with Pipeline(config_path, worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "others")
        _, generation = insert_order(url, pipeline, 3)
        assert pipeline.stop() == 0
        backup = {path: path.read_bytes() for path in tmp_path.glob("data/metadata.sqlite3*") if has_backup}
        write_config(tmp_path, sources, VIEWS)
        assert run_command("drop", config_path, "--view", "others", "--yes").returncode == 0
        delete_metadata(tmp_path)
        for path, data in backup.items():
            path.write_bytes(data)
        output = run_command("restore", config_path, "--yes").stdout
        assert "Restored" in output and "view others" not in output, output
        record = read_capture_records(open_storage(load_config(config_path)).metadata)[ShardId("other", 0)]
        assert record.checkpoint is None and record.first_generation > generation
        pipeline.start()
        assert insert_order(url, pipeline, 4)[1] == generation


def test_restore_after_a_start_with_an_edited_file_loses_no_change(tmp_path, create_database):
    """The coordinator never copies that catalog, so the restored one has a view that the file had lost."""

    def has_capture_passed_or_refused():
        slot_query = "SELECT 1 FROM pg_replication_slots WHERE database = current_database()"
        has_passed = execute_sql(url, f"{slot_query} AND confirmed_flush_lsn >= '{lsn}'")
        return has_passed or "yet to copy the last catalog" in pipeline.log_path.read_text()

    url, views = create_database(), VIEWS | {"extra_ids": "SELECT id FROM erp.extras"}
    execute_sql(url, "CREATE TABLE extras (id int PRIMARY KEY)")
    config_path = write_config(tmp_path, {"erp": url}, views)
    with Pipeline(config_path, worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "extra_ids")
        insert_order(url, pipeline, 3)
        assert pipeline.stop() == 0
        write_config(tmp_path, {"erp": url}, VIEWS)
        execute_sql(url, "INSERT INTO extras VALUES (1)")
        [(lsn,)] = execute_sql(url, "SELECT pg_current_wal_flush_lsn()::text")
        pipeline.start()
        wait_until(lambda: pipeline.get_role_processes().get("coordinator"))[0].suspend()
        wait_until(has_capture_passed_or_refused)
        pipeline.kill()
        delete_metadata(tmp_path)
        write_config(tmp_path, {"erp": url}, views)
        assert "Restored" in run_command("restore", config_path, "--yes").stdout
        pipeline.start()
        insert_order(url, pipeline, 4)
        execute_sql(url, "INSERT INTO extras VALUES (2)")
        wait_until(lambda: (2,) in fetch_view_rows(pipeline, "extra_ids"))
        assert fetch_view_rows(pipeline, "extra_ids") == [(1,), (2,)]
