import datetime
import math
import random
import struct
import uuid
from contextlib import closing
from decimal import Decimal

import pyarrow as pa
import pytest
from bson import Binary, Decimal128, Int64, MaxKey, ObjectId, Regex

from crossfeed.model.errors import DataError
from crossfeed.sources.session import SessionRequest
from tests.sources.checksum_checks import (
    assert_distinct_values_hash_differently,
    assert_nothing_is_fetched,
    count_selected_rows,
    read_table,
    wait_for_checkpoint,
)
from tests.sources.mongodb.helpers import build_source, get_url
from tests.sources.mongodb.test_types import CONVERSIONS, MOMENT, OBJECT_ID, UUID

pytestmark = pytest.mark.integration

JSON_VALUES = [
    2,
    2.0,
    -0.0,
    "2",
    "",
    [],
    {},
    [[], []],
    [[[]]],
    {"a": None},
    {"": True},
    [True],
    [
        Int64(2**40),
        0.1 + 0.2,
        Decimal128("1.50"),
        MOMENT,
        datetime.datetime(2020, 1, 1),
        b"x",
        Binary(b"x", 5),
    ],
]


def skip_without_binary_conversion(database):
    if database.client.server_info()["versionArray"] < [8]:
        pytest.skip("before MongoDB 8.0, documents with binary values are always fetched")


def load_collection(database, columns, documents):
    database.shipments.insert_many(documents)
    source = build_source(get_url(database), columns)
    table = source.describe_table(["shipments"]).schema
    return source, table, read_table(source, table)


def test_every_type_matches_and_distinct_values_do_not(database):
    skip_without_binary_conversion(database)
    cases = [(sql_type, value) for sql_type, value, _ in CONVERSIONS] + [("JSON", v) for v in JSON_VALUES]
    cases += [("DOUBLE", value) for value in (0.0, -0.0, math.nan, 5, Decimal128("5.5"))]
    cases += [("VARCHAR", Binary.from_uuid(UUID)), ("VARCHAR", Decimal128("1.50")), ("DECIMAL(38,18)", 1.25)]
    # The server cannot format these, so they are always fetched.
    cases.remove(("DECIMAL(38,4)", Decimal128("9" * 34)))
    cases.remove(("BLOB", Binary(b"old", 2)))
    names = {sql_type: f"c{index}" for index, (sql_type, _) in enumerate(cases)}
    source, table, rows = load_collection(
        database,
        {name: sql_type for sql_type, name in names.items()},
        [{names[sql_type]: value} for sql_type, value in cases],
    )
    assert_nothing_is_fetched(source, table, rows)
    assert_distinct_values_hash_differently(source, table, rows)


def test_doubles_are_hashed_exactly(database):
    generator = random.Random(1)
    powers = [2.0**exponent for exponent in range(-1074, 1024)]
    numbers = [math.nextafter(power, limit) for power in powers for limit in (0, power, math.inf)]
    numbers += [*struct.unpack("2000d", generator.randbytes(16_000)), 1.7976931348623157e308]
    source, table, rows = load_collection(database, {"x": "DOUBLE"}, [{"x": number} for number in numbers])
    assert_nothing_is_fetched(source, table, rows)


def test_paths_and_mixed_keys_match(database):
    skip_without_binary_conversion(database)
    keys = [1, "1", 2.0, OBJECT_ID, str(OBJECT_ID), Binary.from_uuid(UUID), {"a": 1, "b": "x"}, MOMENT, None]
    values = [
        [{"hub": "a"}],
        {"0": {"hub": "b"}},
        [],
        [5],
        "text",
        None,
        [{"hub": None}],
        {},
        [{}, {"hub": "c"}],
    ]
    columns = {"hub": {"path": "legs.0.hub", "type": "VARCHAR"}, "a": {"path": "_id.a", "type": "INTEGER"}}
    documents = [{"_id": key, "legs": value} for key, value in zip(keys, values, strict=True)]
    assert_nothing_is_fetched(*load_collection(database, columns, documents))


@pytest.mark.parametrize(
    "create_key",
    [
        lambda generator: ObjectId(generator.randbytes(12)),
        lambda generator: generator.randrange(-(10**9), 10**9),
        lambda generator: f"{generator.choice('aBé東')}{generator.random()}",
        lambda generator: Binary.from_uuid(uuid.UUID(bytes=generator.randbytes(16))),
    ],
)
def test_one_changed_document_fetches_one_bucket(database, create_key):
    generator = random.Random(2)
    keys = [create_key(generator) for _ in range(2000)] + [0, "", OBJECT_ID]
    if isinstance(keys[0], Binary):
        skip_without_binary_conversion(database)
    source, table, rows = load_collection(database, {"x": "BIGINT"}, [{"_id": key, "x": 1} for key in keys])
    with closing(source.open_session(SessionRequest([table], chunk_row_count=300))) as session:
        start = wait_for_checkpoint(session)
        checksums = session.create_checksums(table, start)
        assert checksums.range_count > 1
        assert count_selected_rows(checksums, rows) == (0, 0)
        database.shipments.update_one({"_id": keys[0]}, {"$inc": {"x": 1}})
        stored_count, fetched_count = count_selected_rows(session.create_checksums(table, start), rows)
        assert 1 <= stored_count == fetched_count < 50


def test_document_that_the_server_cannot_format_is_fetched(database):
    documents = [
        {"_id": MaxKey()},
        {"_id": 0.5},
        {"_id": 1, "x": Regex("a")},
        {"_id": 2, "x": {"$oid": "no"}},
    ]
    source, table, rows = load_collection(database, {"x": "JSON"}, documents)
    with source.open_table_reader(table) as checksums:
        assert count_selected_rows(checksums, rows) == (4, 4)


@pytest.mark.parametrize(
    ("sql_type", "source_value", "stored_value"),
    [
        ("BIGINT", {"kg": 5.000000000000001}, 5),
        ("BIGINT", {"kg": "05"}, 5),
        ("BIGINT", [{"kg": 5}], None),
        ("BIGINT", [], None),
        ("DECIMAL(12,2)", {"kg": 0.1 + 0.2}, Decimal("0.3")),
        ("DOUBLE", {"kg": Decimal128("1E400")}, math.inf),
        ("DATE", {"kg": MOMENT}, MOMENT.date()),
        ("VARCHAR", {"kg": b"a"}, "YQ=="),
    ],
)
def test_value_that_does_not_fit_matches_no_stored_value(database, sql_type, source_value, stored_value):
    source, table, rows = load_collection(database, {"x": {"path": "box.kg", "type": sql_type}}, [{"_id": 1}])
    database.shipments.update_one({}, {"$set": {"box": source_value}})
    rows = rows.set_column(2, "x", pa.array([stored_value], rows["x"].type))
    with source.open_table_reader(table) as checksums, pytest.raises(DataError, match=r"box\.kg"):
        count_selected_rows(checksums, rows)


def test_deep_path_stays_within_the_nesting_limit_of_a_command(database):
    value = 1.5
    names = "aaaaaaa0" * 4
    for name in reversed(names + "aaaaaa"):
        value = {name: value} if name == "a" else [value]
    columns = {"x": {"path": ".".join(names), "type": "JSON"}}
    assert_nothing_is_fetched(*load_collection(database, columns, [value]))


def test_document_with_a_very_long_array_is_fetched(database):
    """Mapping all of its elements would exceed the server's memory limit for an expression."""
    documents = [{"x": list(range(count))} for count in (1000, 1001, 800_000)]
    source, table, rows = load_collection(database, {"x": "JSON"}, documents)
    with source.open_table_reader(table) as checksums:
        assert count_selected_rows(checksums, rows) in [(2, 2), (3, 3)]  # Rows can share a bucket.
