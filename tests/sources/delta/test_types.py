import json
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from crossfeed.model.cell_errors import CellError, get_error_column_name
from crossfeed.model.errors import DataError
from crossfeed.model.predicates import Comparison
from tests.sources.predicates import with_predicate
from tests.sources.replica import Replica, describe_with_errors

FLAT_VALUES = {
    "BOOLEAN": pa.scalar(True),
    "TINYINT": pa.scalar(-128, pa.int8()),
    "SMALLINT": pa.scalar(32767, pa.int16()),
    "INTEGER": pa.scalar(-(2**31), pa.int32()),
    "BIGINT": pa.scalar(2**63 - 1),
    "FLOAT": pa.scalar(0.1, pa.float32()),
    "DOUBLE": pa.scalar(0.1 + 0.2),
    "DECIMAL(38,10)": pa.scalar(Decimal("1234567890123456789012345678.0000000001"), pa.decimal128(38, 10)),
    "DECIMAL(5,2)": pa.scalar(Decimal("0.05"), pa.decimal128(5, 2)),
    "VARCHAR": pa.scalar("貨物 '\"\\ 🚚"),
    "DATE": pa.scalar(date(1, 1, 1)),
    "TIMESTAMP": pa.scalar(datetime(9999, 12, 31, 23, 59, 59, 999999)),
    "TIMESTAMP WITH TIME ZONE": pa.scalar(datetime(1969, 7, 20, 20, 17, 40, 1, UTC)),
}
OTHER_VALUES = [
    ("BLOB", pa.scalar(b"\x00\xff"), b"\x00\xff"),
    ("DOUBLE", pa.scalar(float("nan")), float("nan")),
    ("DOUBLE", pa.scalar(float("-inf")), float("-inf")),
    ("VARCHAR[]", pa.scalar(["a,b", None, "NULL"]), "['a,b', NULL, 'NULL']"),
    ("MAP(VARCHAR, BIGINT)", pa.scalar([("k", 1)], pa.map_(pa.string(), pa.int64())), "{k=1}"),
    (
        "STRUCT(seen TIMESTAMP WITH TIME ZONE, stops STRUCT(n BIGINT)[])",
        pa.scalar({"seen": datetime(2020, 1, 1, tzinfo=UTC), "stops": [{"n": 1}]}),
        "{'seen': '2020-01-01 00:00:00+00', 'stops': [{'n': 1}]}",
    ),
]
FLAT_CASES = [(sql_type, scalar, scalar.as_py()) for sql_type, scalar in FLAT_VALUES.items()]


def check_round_trip(lake, cases, **options):
    """Send each value, and a NULL, by backfill, an appended file and a change data file."""

    def build_rows(first_key):
        columns = {f"v{i}": pa.array([s, None], s.type) for i, (_, s, _) in enumerate(cases)}
        return pa.table({"id": [first_key, first_key + 1], **columns})

    lake.create(build_rows(0), **options)
    with lake.follow() as replica:
        assert [column.type for column in replica.tables["rates"].columns[1:]] == [case[0] for case in cases]
        lake.write(build_rows(2))
        lake.write(build_rows(4))
        lake.open_table().update({"id": "id + 2"}, predicate="id >= 4")
        replica.catch_up()
    rows = {key: list(row.values())[1:] for (key,), row in replica.rows["rates"].items()}
    assert sorted(rows) == [0, 1, 2, 3, 6, 7]
    for key in (0, 2, 6):
        assert [str(value) for value in rows[key]] == [str(case[2]) for case in cases]
        assert rows[key + 1] == [None] * len(cases)


@pytest.mark.parametrize("mapping_mode", ["none", "name"])
def test_backfill_and_feed_decode_identically(lake, mapping_mode):
    check_round_trip(lake, FLAT_CASES + OTHER_VALUES, properties={"delta.columnMapping.mode": mapping_mode})


def test_columns_are_found_by_field_id(lake):
    check_round_trip(lake, FLAT_CASES, properties={"delta.columnMapping.mode": "id"})


def test_partition_values_decode_like_stored_values(lake):
    check_round_trip(lake, FLAT_CASES, partition_by=[f"v{i}" for i in range(len(FLAT_CASES))])


def test_int96_timestamp_outside_the_nanosecond_range(lake):
    value = datetime(9999, 12, 31, tzinfo=UTC)
    rows = pa.table({"id": [1], "valid_to": [value]})
    lake.create(rows)
    (path,) = Path(lake.url, "rates").glob("*.parquet")
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    with lake.follow() as replica:
        assert replica.rows["rates"][(1,)]["valid_to"] == value


@pytest.mark.parametrize(
    ("delta_type", "options", "expected"),
    [
        ("byte", {"stored": pa.array([200, 1], pa.uint8())}, [(None, CellError.OUT_OF_RANGE), (1, None)]),
        (
            "string",
            {"stored": pa.array([b"a", b"\xff"]).view(pa.string())},
            [("a", None), (None, CellError.INVALID_UTF8)],
        ),
        (
            "decimal(38,28)",
            {"stored": pa.array([Decimal("5155525310426098.055685211"), 1], pa.decimal128(25, 9))},
            [(None, CellError.OUT_OF_RANGE), (1, None)],
        ),
        ("long", {"partition": "__HIVE_DEFAULT_PARTITION__"}, [(None, CellError.INVALID_TEXT)] * 2),
    ],
)
def test_value_that_does_not_fit_is_an_error_cell(lake, delta_type, options, expected):
    lake.create_from_actions(delta_type, **options)
    source = lake.create_source()
    with Replica(source, [describe_with_errors(source, "rates")]) as replica:
        replica.backfill()
        error_name = get_error_column_name("value")
        assert [(row["value"], row[error_name]) for row in replica.rows["rates"].values()] == expected
        errors = replica.read_pages(with_predicate(replica.tables["rates"], Comparison("value", "IS ERROR")))
        assert errors[error_name].to_pylist() == [cause for _, cause in expected if cause]
        lake.get_commit_path(1).write_text(json.dumps({"remove": lake.read_actions(0, "add")[0]}))
        replica.catch_up()
        assert replica.rows["rates"] == {}
    lake.get_commit_path(1).unlink()
    with pytest.raises(DataError, match="column 'value'"), lake.follow():
        pass
