"""Timestamp partition values, whose zone the log need not record."""

from datetime import UTC, datetime

import msgspec
import pyarrow as pa
import pytest

from crossfeed.cli.check import check_pipeline
from crossfeed.cli.init.writer import write_starting_config
from crossfeed.config.loader import load_config
from crossfeed.model.cell_errors import CellError, get_error_column_name
from crossfeed.model.errors import ConfigError
from crossfeed.model.predicates import Comparison
from crossfeed.sources.delta.session import _decode_token
from tests.sources.predicates import with_predicate
from tests.sources.replica import Replica, describe_with_errors
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

NOON = "2020-06-01 12:00:00"
CONFIG = """
storage.url = "data"
views.times.sql = "SELECT id, value FROM warehouse.rates"
[sources.warehouse]
type = "delta"
urls = ["{url}"]
[sources.warehouse.tables.{section}]
primary_key = ["id"]
{setting}
"""


def create_replica(lake, time_zone):
    lake.declared_tables["rates"]["partition_time_zone"] = time_zone
    source = lake.create_source()
    return Replica(source, [describe_with_errors(source, "rates")])


def list_cells(rows):
    return [row[get_error_column_name("value")] or row["value"] for row in rows]


@pytest.mark.parametrize(
    ("delta_type", "text", "time_zone", "expected"),
    [
        ("timestamp", NOON, None, CellError.NO_TIME_ZONE),
        ("timestamp", "2020-06-01", None, CellError.NO_TIME_ZONE),
        ("timestamp", "2020-6-1 12:00:00", None, CellError.INVALID_TEXT),
        ("timestamp", NOON, "Asia/Tokyo", "2020-06-01T03:00Z"),
        ("timestamp", f"{NOON}.5", "UTC", "2020-06-01T12:00:00.5Z"),
        ("timestamp", "2050-06-01 12:00:00", "Europe/Berlin", "2050-06-01T10:00Z"),
        ("timestamp", "2020-03-29 02:30:00", "Europe/Berlin", CellError.AMBIGUOUS_TIME),
        ("timestamp", "2020-03-29 03:00:00", "Europe/Berlin", "2020-03-29T01:00Z"),
        ("timestamp", "2020-10-25 02:00:00", "Europe/Berlin", CellError.AMBIGUOUS_TIME),
        ("timestamp", "2020-10-25 03:00:00", "Europe/Berlin", "2020-10-25T02:00Z"),
        ("timestamp", "2020-06-01T12:00:00.123456Z", None, "2020-06-01T12:00:00.123456Z"),
        ("timestamp", "2020-06-01T12:00:00+02:00", "Asia/Tokyo", "2020-06-01T10:00Z"),
        ("timestamp_ntz", NOON, None, NOON),
        ("timestamp_ntz", NOON, "Asia/Tokyo", NOON),
        ("timestamp_nanos", NOON, None, CellError.NO_TIME_ZONE),
        ("timestamp_nanos", NOON, "Asia/Tokyo", "2020-06-01 03:00:00"),
        ("timestamp_nanos", f"{NOON}+09:00", None, "2020-06-01 03:00:00"),
    ],
)
def test_every_read_has_the_same_instant_or_error(lake, delta_type, text, time_zone, expected):
    if isinstance(expected, str) and delta_type != "timestamp_nanos":  # That type is carried as text.
        expected = datetime.fromisoformat(expected)
    lake.create_from_actions(delta_type, partition=text)
    with create_replica(lake, time_zone) as replica:
        replica.backfill()
        table = replica.tables["rates"]
        assert list_cells(replica.rows["rates"].values()) == [expected] * 2
        with replica.source.open_table_reader(table) as parts:
            assert list_cells(pa.concat_tables(parts).to_pylist()) == [expected] * 2
        if isinstance(expected, CellError):
            filtered = with_predicate(table, Comparison("value", "<", ("1999-01-01 00:00:00",)))
        else:
            filtered = with_predicate(table, Comparison("value", "IN", (str(expected),)))
            keys = pa.table({"value": pa.array([expected], table.arrow_schema.field("value").type)})
            assert replica.session.look_up_rows(table, keys, replica.checkpoint.position).num_rows == 2
        assert list_cells(replica.read_pages(filtered).to_pylist()) == [expected] * 2


@pytest.mark.parametrize(
    ("time_zone", "expected"),
    [(None, CellError.NO_TIME_ZONE), ("Asia/Tokyo", datetime(2020, 6, 1, 3, tzinfo=UTC))],
)
def test_feed_uses_the_time_zone(lake, time_zone, expected):
    def remove_zones(*versions):
        for path in map(lake.get_commit_path, versions):
            path.write_text(path.read_text().replace("2020-06-01T12:00:00.000000Z", NOON))

    rows = pa.table({"id": [1, 2], "value": [datetime(2020, 6, 1, 12, tzinfo=UTC)] * 2})
    lake.create(rows[:1], partition_by=["value"])
    remove_zones(0)
    with create_replica(lake, time_zone) as replica:
        replica.backfill()
        lake.write(rows[1:])
        lake.open_table().update({"id": "3"}, predicate="id = 1")
        remove_zones(1, 2)
        replica.catch_up()
        assert sorted(row["id"] for row in replica.rows["rates"].values()) == [2, 3]
        assert list_cells(replica.rows["rates"].values()) == [expected] * 2


@pytest.mark.parametrize("is_repartitioned", [False, True])
@pytest.mark.parametrize("time_zone", [None, "Asia/Tokyo", "UTC"])
def test_rows_that_were_read_in_another_zone_are_repaired(lake, time_zone, is_repartitioned):
    lake.create_from_actions("timestamp", partition=NOON)
    with create_replica(lake, "UTC") as replica:
        replica.backfill()
        checkpoint = replica.checkpoint
        identity = _decode_token(checkpoint).cursors["rates"].column_identities["value"]
        assert identity == "value timestamp[us, tz=UTC]"  # As release 0.3.0 has stored it.
        if is_repartitioned:
            [metadata], [file] = (lake.read_actions(0, kind) for kind in ("metaData", "add"))
            actions = [{"metaData": metadata | {"partitionColumns": []}}, {"remove": file}]
            lake.get_commit_path(1).write_bytes(b"\n".join(map(msgspec.json.encode, actions)))
        replica.source, replica.table_gaps = create_replica(lake, time_zone).source, {}
        replica.reopen()
        replica.read_batch()
        assert list(replica.table_gaps) == ([] if time_zone == "UTC" else ["rates"])
        assert not replica.table_gaps or replica.checkpoint.position.offset > checkpoint.position.offset
        checkpoint, replica.table_gaps = replica.checkpoint, None
        replica.reopen()
        replica.catch_up()
        assert replica.checkpoint == checkpoint


@pytest.mark.parametrize("section", ["rates", "RATES"])
def test_view_follows_changes_of_the_setting(lake, tmp_path, section):
    def write_config(time_zone):
        setting = f'partition_time_zone = "{time_zone}"' if time_zone else ""
        pipeline.config_path.write_text(CONFIG.format(url=lake.url, section=section, setting=setting))

    def wait_for_hour(hour):
        expected = [(datetime(2020, 6, 1, hour, tzinfo=UTC),)] * 2
        pipeline.wait_for(lambda: pipeline.query("SELECT value FROM times") == expected)

    lake.create_from_actions("timestamp", partition=NOON)
    pipeline = ObservedPipeline(tmp_path / "crossfeed.toml", worker_count=1)
    write_config("UTC")
    with pipeline:
        wait_for_hour(12)
        write_config(None)
        assert pipeline.reload()
        pipeline.wait_for_status("times", "stale", "partition_time_zone")
        write_config("Asia/Tokyo")
        assert pipeline.reload()
        wait_for_hour(3)
        pipeline.wait_for_status("times", "fresh")
        pipeline.run_command("verify")


def test_init_and_check_name_the_setting(lake, tmp_path, capsys):
    def list_warnings():
        return [warning for result in check_pipeline(load_config(path)) for warning in result.warnings]

    lake.create_from_actions("timestamp", partition=NOON)
    write_starting_config([f"warehouse={lake.url}"], path := tmp_path / "crossfeed.toml")
    [warning] = list_warnings()
    assert "column 'value'" in warning and "partition_time_zone" in warning
    assert warning in path.read_text() and warning in capsys.readouterr().out
    path.write_text(CONFIG.format(url=lake.url, section="rates", setting='partition_time_zone = "UTC"'))
    assert list_warnings() == []
    path.write_text(path.read_text().replace("UTC", "Tokyo"))
    with pytest.raises(ConfigError, match="'Tokyo' is not an IANA time zone"):
        load_config(path)
