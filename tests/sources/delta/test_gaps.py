import json
import shutil
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import Field

from crossfeed.model.cell_errors import CellError
from crossfeed.model.errors import DataError, LogGapError, TransientError
from tests.sources.delta.lake import FEED_PROPERTY, Lake, build_rates
from tests.sources.replica import Replica, describe_with_errors


@pytest.fixture
def replica(lake):
    lake.create(build_rates(range(10)))
    lake.write(build_rates([10]))
    with lake.follow() as replica:
        yield replica


def assert_stopped(replica, error_type, message):
    """Check that both the running session and a new one raise, and that no position is published."""
    checkpoint = replica.checkpoint
    for _ in range(2):
        with pytest.raises(error_type, match=message):
            replica.read_batch()
        replica.reopen()
    assert replica.checkpoint == checkpoint


def remove_commits(lake, versions):
    lake.open_table().create_checkpoint()
    for version in versions:
        lake.get_commit_path(version).unlink()


def test_vacuumed_feed_file_is_a_gap(lake, replica):
    lake.open_table().update({"rate": "2"})
    lake.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
    assert_stopped(replica, LogGapError, "'rates' lacks a file .*VACUUM")


def test_cleaned_log_is_a_gap(lake, replica):
    for key in (11, 12, 13):
        lake.write(build_rates([key]))
    remove_commits(lake, range(4))
    assert_stopped(replica, LogGapError, "log cleanup")


def test_log_cleaned_up_to_the_cursor_is_no_gap(lake, replica):
    lake.write(build_rates([11]))
    remove_commits(lake, range(2))
    lake.assert_replicated(replica)


def test_disabled_feed_stops_capture_and_enabling_it_loses_nothing(lake, replica):
    lake.open_table().alter.set_table_properties({FEED_PROPERTY: "false"})
    lake.open_table().update({"rate": "2"}, predicate="id < 3")
    assert_stopped(replica, LogGapError, "change data feed")
    lake.open_table().alter.set_table_properties({FEED_PROPERTY: "true"})
    lake.assert_replicated(replica)


@pytest.mark.parametrize("head_version", [0, 1, 3])
def test_recreated_table_is_a_gap(lake, replica, head_version):
    shutil.rmtree(Path(lake.url, "rates"))
    lake.create(build_rates([50]))
    for version in range(head_version):
        lake.write(build_rates([version]))
    assert_stopped(replica, LogGapError, "deleted and recreated")


def test_rewritten_history_of_the_same_table_is_a_gap(lake, replica):
    lake.get_commit_path(1).unlink()
    lake.write(build_rates([11]))
    assert_stopped(replica, LogGapError, "version 1 is now a different commit")


def test_deleted_table_is_a_gap_and_is_not_created_again(lake, replica):
    shutil.rmtree(Path(lake.url, "rates"))
    assert_stopped(replica, LogGapError, "'rates' lacks a file")
    assert not Path(lake.url, "rates").exists()


@pytest.mark.parametrize(
    ("columns", "message"),
    [({"rate": ["1"]}, "'rate' has the type VARCHAR, but DOUBLE"), ({}, "'rate' is missing")],
)
def test_changed_column_stops_capture(lake, replica, columns, message):
    lake.write(pa.table({"id": [1], "zone": ["a"], **columns}), mode="overwrite", schema_mode="overwrite")
    assert_stopped(replica, DataError, message)


def test_unrelated_schema_change_has_no_effect(lake, replica):
    lake.open_table().alter.add_columns([Field("note", "string")])
    lake.write(build_rates([11]).append_column("note", [["a"]]))
    lake.write(build_rates([1, 2]).append_column("note", [[1, 2]]), mode="overwrite", schema_mode="overwrite")
    lake.assert_replicated(replica)


def test_added_column_is_null_in_older_files(lake, replica):
    lake.write(build_rates([11]).append_column("note", [["a"]]), schema_mode="merge")
    replica.tables["rates"] = replica.source.describe_table(["rates"]).schema
    replica.reopen()
    replica.backfill()
    lake.assert_replicated(replica)
    assert replica.rows["rates"][(11,)]["note"] == "a"


def test_mapped_column_replaced_under_the_same_name_is_a_gap_in_its_table(lake):
    lake.create(build_rates(range(3)), properties={"delta.columnMapping.mode": "name"})
    with lake.follow() as replica:
        (metadata,) = lake.read_actions(0, "metaData")
        schema = json.loads(metadata["schemaString"])
        schema["fields"][1]["metadata"]["delta.columnMapping.physicalName"] = "col-new"
        lake.commit_actions([{"metaData": metadata | {"schemaString": json.dumps(schema)}}])
        assert_stopped(replica, DataError, "'rate' was replaced")
        replica.table_gaps = {}
        replica.reopen()
        replica.catch_up()
        assert (list(replica.table_gaps), replica.checkpoint.position.generation) == (["rates"], 1)


def test_truncated_data_file_is_a_data_error(lake, replica):
    lake.write(build_rates([11]))
    path = Path(lake.url, "rates", lake.read_actions(2, "add")[0]["path"])
    path.write_bytes(path.read_bytes()[:100])
    assert_stopped(replica, DataError, "cannot be decoded")


def test_unknown_reader_feature_stops_capture(lake, replica):
    features = {"readerFeatures": ["futureFeature"], "writerFeatures": ["futureFeature"]}
    lake.commit_actions([{"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}])
    assert_stopped(replica, DataError, "futureFeature")


@pytest.mark.parametrize("is_recreated", [False, True])
def test_table_that_is_captured_again_never_goes_back_in_one_generation(lake, is_recreated):
    lake.create(build_rates([1]), "fuel")
    lake.create(build_rates([1]))
    lake.write(build_rates([2]))
    with lake.follow(["fuel", "rates"]) as replica:
        table = replica.tables.pop("rates")
        for _ in range(2):
            replica.reopen()
            replica.catch_up()
        if is_recreated:
            shutil.rmtree(Path(lake.url, "rates"))
            lake.create(build_rates([3]))
        replica.tables["rates"] = table
        replica.reopen()
        if is_recreated:
            assert_stopped(replica, LogGapError, "deleted and recreated")
        else:
            lake.assert_replicated(replica)


def read_table_gaps(replica):
    replica.table_gaps = {}
    replica.reopen()
    replica.catch_up()
    return list(replica.table_gaps)


def test_hole_from_an_interrupted_log_cleanup_is_a_gap(lake, replica):
    for key in (11, 12):
        lake.write(build_rates([key]))
    remove_commits(lake, [2])
    assert (read_table_gaps(replica), replica.checkpoint.position.text) == (["rates"], "3")


def test_commits_are_not_interpreted_without_the_files_that_preceded_them(lake, replica):
    lake.commit_actions([{"add": file} for file in lake.read_actions(1, "add")])
    lake.write(build_rates([11]))
    remove_commits(lake, range(2))
    assert read_table_gaps(replica) == ["rates"]


@pytest.mark.parametrize("zone", [{"region": "EU"}, 1])
def test_newly_captured_column_with_another_type_in_removed_files_is_a_gap_in_its_table(lake, zone):
    lake.create(build_rates(range(3)))
    replica = lake.create_replica()
    replica.tables["rates"] = replica.tables["rates"].select_columns(())
    with replica:
        replica.backfill()
        lake.write(pa.table({"id": [1], "zone": [zone]}), mode="overwrite", schema_mode="overwrite")
        replica.tables["rates"] = replica.source.describe_table(["rates"]).schema
        assert read_table_gaps(replica) == ["rates"]


def test_file_whose_column_has_another_type_gives_error_cells(lake):
    lake.create_from_actions("long", stored=pa.array([{"region": "EU"}, None]))
    source = lake.create_source()
    with Replica(source, [describe_with_errors(source, "rates").select_columns(["value"])]) as replica:
        replica.backfill()
        rows = [list(row.values()) for row in replica.rows["rates"].values()]
        assert [CellError.WRONG_TYPE in row[2:] for row in rows] == [True, False]


@pytest.mark.parametrize("linked_path", ["", "rates"])
@pytest.mark.parametrize("is_copy", [False, True])
def test_changed_symbolic_link_is_followed(tmp_path, linked_path, is_copy):
    first, second, lake = (Lake(tmp_path / name) for name in ("first", "second", "link"))
    first.create(build_rates([1]))
    lake.declared_tables = first.declared_tables
    link = Path(lake.url, linked_path)
    link.parent.mkdir(exist_ok=True)
    link.symlink_to(Path(first.url, linked_path))
    with lake.follow() as replica:
        if is_copy:
            shutil.copytree(first.url, second.url)
        else:
            second.create(build_rates([2]))
        second.write(build_rates([3]))
        link.unlink()
        link.symlink_to(Path(second.url, linked_path))
        with pytest.raises(TransientError, match=r"is now in .*second"):
            replica.session.fetch_head()
        replica.reopen()
        if is_copy:
            second.assert_replicated(replica)
        else:
            assert_stopped(replica, LogGapError, "deleted and recreated")
