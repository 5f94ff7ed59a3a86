"""Tables as other writers leave them. The deltalake library reads them all, and gives the expected rows."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from crossfeed.model.errors import CrossfeedError, DataError
from tests.sources.delta.lake import build_rates


@pytest.mark.parametrize(
    "options",
    [
        {"delta_type": "long", "partition": 3},
        {"delta_type": "decimal(20,2)", "partition": 1.25},
        {"delta_type": "boolean", "partition": True},
        {"delta_type": "binary", "partition": "\x01é\\x41"},
        {"delta_type": "void"},
        {"delta_type": "decimal( 5 , 2 )"},
        {"delta_type": "interval day to second", "stored": pa.array([1, -2])},
        {"delta_type": "interval year to month", "stored": pa.array([1, -2], pa.int32())},
        {"delta_type": "timestamp", "stored": pa.array([1999, -1999], pa.timestamp("ns", "UTC"))},
        {"delta_type": "long", "features": ["timestampWithoutTimezone"]},
        {"delta_type": "long", "properties": {"number": 3, "flag": True}},
    ],
    ids=lambda options: "-".join([options["delta_type"], *list(options)[1:]]),
)
def test_unusual_column_or_metadata(lake, options):
    lake.create_from_actions(**options)
    with lake.follow() as replica:
        assert replica.tables["rates"].arrow_schema.names == ["id", "value"]
        lake.assert_replicated(replica)


def test_nanosecond_timestamp_keeps_its_digits(lake):
    stored = pa.array([1, None], pa.timestamp("ns", "UTC"))
    lake.create_from_actions("timestamp_nanos", stored, features=["timestampNanos", "timestampNtz"])
    with lake.follow() as replica:
        assert replica.rows["rates"][(1,)]["value"] == "1970-01-01 00:00:00.000000001"


def test_nested_fields_are_found_by_id(lake):
    rows = pa.table({"id": [1], "value": [{"stops": [{"number": 7}]}]})
    lake.create(rows, properties={"delta.columnMapping.mode": "id"})
    (path,) = Path(lake.url).rglob("*.parquet")
    stored = pq.read_table(path)
    renamed = stored[1].combine_chunks().view(pa.struct([stored[1].type[0].with_name("renamed")]))
    pq.write_table(stored.set_column(1, stored.field(1).with_type(renamed.type), renamed), path)
    with lake.follow() as replica:
        assert replica.rows["rates"][(1,)]["value"] == "{'stops': [{'number': 7}]}"


def add_file(lake, path, uri):
    pq.write_table(build_rates([7]), path)
    action = {"path": uri, "partitionValues": {}, "modificationTime": 1, "dataChange": True}
    lake.commit_actions([{"add": action | {"size": str(path.stat().st_size)}}])


@pytest.mark.parametrize("format_uri", [Path.as_uri, str, lambda path: f"./{path.name}"])
def test_file_is_named_by_any_form_of_path(lake, format_uri):
    lake.create(build_rates([1]))
    with lake.follow() as replica:
        path = Path(lake.url, "rates", "added.parquet")
        add_file(lake, path, format_uri(path))
        lake.assert_replicated(replica)


def test_file_outside_the_source_is_refused(lake, tmp_path):
    lake.create(build_rates([1]))
    add_file(lake, tmp_path / "other.parquet", f"{Path(lake.url).as_uri()}/../other.parquet")
    with pytest.raises(DataError, match="is outside"), lake.follow():
        pass


@pytest.mark.xfail(strict=True, raises=CrossfeedError, reason="every metaData action needs a schemaString")
def test_first_version_without_a_schema_is_skipped(lake):
    """Delta Live Tables creates its tables like this."""
    lake.create_from_actions("long", pa.array([5, 6]))
    actions = [json.loads(line) for line in lake.get_commit_path(0).read_text().splitlines()]
    lake.get_commit_path(1).write_text("\n".join(map(json.dumps, actions)))
    del actions[1]["metaData"]["schemaString"]
    lake.get_commit_path(0).write_text("\n".join(map(json.dumps, actions[:2])))
    with lake.follow() as replica:
        lake.assert_replicated(replica)
