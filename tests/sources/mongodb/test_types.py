import datetime
import decimal
import math
import uuid

import bson
import numpy as np
import pyarrow as pa
import pytest
from bson import Binary, Code, DatetimeMS, Decimal128, Int64, MaxKey, MinKey, ObjectId, Regex, Timestamp
from bson.raw_bson import RawBSONDocument
from hypothesis import given, settings
from hypothesis import strategies as st

from crossfeed.model.cell_errors import CellError
from crossfeed.model.errors import DataError
from crossfeed.model.predicates import Comparison
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.error_cells import find_rows_with_errors
from crossfeed.sources.mongodb.columns import convert_column, convert_keys
from crossfeed.sources.mongodb.raw_bson import RawValues
from crossfeed.sources.mongodb.scalars import ConversionError, convert_key, convert_scalar
from tests.sources.checksum_checks import count_selected_rows
from tests.sources.mongodb.helpers import build_replica, build_source, get_rows, get_url
from tests.sources.predicates import with_predicate
from tests.sources.replica import Replica

pytestmark = [pytest.mark.integration, pytest.mark.slow]

OBJECT_ID = ObjectId("0123456789abcdef01234567")
UUID = uuid.UUID("00112233-4455-6677-8899-aabbccddeeff")
MOMENT = datetime.datetime(1969, 7, 20, 20, 17, 40, 123000)

CONVERSIONS = [
    ("BIGINT", 7, 7),
    ("BIGINT", Int64(-(2**63)), -(2**63)),
    ("BIGINT", 3.0, 3),
    ("BIGINT", 2.0**62, 2**62),
    ("BIGINT", Decimal128("4.00"), 4),
    ("BIGINT", None, None),
    ("UBIGINT", Decimal128(str(2**64 - 1)), 2**64 - 1),
    ("TINYINT", Int64(-128), -128),
    ("DOUBLE", -math.inf, -math.inf),
    ("DOUBLE", Int64(2**60), 2.0**60),
    ("DOUBLE", Decimal128("0.1"), 0.1),
    ("DECIMAL(12,2)", 19.99, decimal.Decimal("19.99")),
    ("DECIMAL(12,2)", -5, decimal.Decimal("-5")),
    ("DECIMAL(12,2)", Decimal128("-1.500"), decimal.Decimal("-1.5")),
    ("DECIMAL(38,4)", Decimal128("9" * 34), decimal.Decimal("9" * 34)),
    ("BOOLEAN", False, False),
    ("VARCHAR", "Zürich 東京 \0 🚚", "Zürich 東京 \0 🚚"),
    ("VARCHAR", "", ""),
    ("VARCHAR", "$order_id", "$order_id"),
    ("VARCHAR", OBJECT_ID, str(OBJECT_ID)),
    ("VARCHAR", Int64(12), "12"),
    ("TIMESTAMP", MOMENT, MOMENT),
    ("TIMESTAMPTZ", MOMENT, MOMENT.replace(tzinfo=datetime.UTC)),
    ("DATE", datetime.datetime(1950, 1, 2), datetime.date(1950, 1, 2)),
    ("BLOB", b"\0\xff", b"\0\xff"),
    ("BLOB", Binary(b"old", 2), b"old"),
    ("UUID", Binary.from_uuid(UUID), str(UUID)),
    ("JSON", {"b": [1, "é", None], "a": OBJECT_ID}, f'{{"b":[1,"é",null],"a":{{"$oid":"{OBJECT_ID}"}}}}'),
    ("JSON", math.nan, '{"$numberDouble":"NaN"}'),
    ("JSON", {}, "{}"),
]

LOSSY_VALUES = [
    ("BIGINT", 1.5, "1.5"),
    ("BIGINT", True, "true"),
    ("BIGINT", "012", '"012"'),
    ("BIGINT", 2.0**63, "9.223372036854776e+18"),
    ("BIGINT", [1], "[1]"),
    ("UTINYINT", -1, "-1"),
    ("DOUBLE", Decimal128("1E400"), "1E+400"),
    ("DECIMAL(4,2)", Decimal128("0.125"), "0.125"),
    ("DECIMAL(4,2)", 100, "100"),
    ("DECIMAL(4,2)", math.nan, "NaN"),
    ("DATE", MOMENT, "$date"),
    ("TIMESTAMP", DatetimeMS(2**62), "$date"),
    ("UUID", Binary(UUID.bytes, 3), '"03"'),
    ("VARCHAR", {"a": 1}, '{"a":1}'),
]


def test_backfill_and_log_decode_identically(database):
    columns = {f"c{index}": sql_type for index, (sql_type, _, _) in enumerate(CONVERSIONS)}
    document = {name: value for name, (_, value, _) in zip(columns, CONVERSIONS, strict=True)}
    expected = tuple(value for _, _, value in CONVERSIONS)
    database.shipments.insert_many([{"_id": "backfill"} | document, {"_id": "update"}, {"_id": "missing"}])
    with build_replica(get_url(database), columns) as replica:
        replica.backfill()
        database.shipments.insert_one({"_id": "insert"} | document)
        database.shipments.update_one({"_id": "update"}, {"$set": document})
        replica.catch_up()
        assert get_rows(replica) == {
            "backfill": expected,
            "insert": expected,
            "update": expected,
            "missing": (None,) * len(columns),
        }


@pytest.mark.parametrize(
    "sql_type",
    ["BIGINT", "UTINYINT", "DOUBLE", "DECIMAL(4,2)", "DATE", "TIMESTAMP", "UUID", "VARCHAR", "BOOLEAN"],
)
@pytest.mark.parametrize("path", ["box.kg", "boxes.0.kg"])
def test_server_selects_every_error_cell_and_omits_valid_values(database, sql_type, path):
    values = [value for _, value, _ in CONVERSIONS + LOSSY_VALUES]
    values += ["12", "12\n", "-0", "-1", "256", "9" * 19, 0.1 + 0.2, 1e-300, [], [None], MinKey(), "??"]
    documents = [{"box": {"kg": value}, "boxes": [{"kg": value}]} for value in values]
    documents += [{"box": [{"kg": 1}], "boxes": [[{"kg": 1}]]}, {}]
    database.shipments.insert_many(
        RawBSONDocument(bson.encode({"_id": key} | document).replace(b"??", b"\xff\xfe"))
        for key, document in enumerate(documents)
    )
    source = build_source(get_url(database), {"kg": {"path": path, "type": sql_type}})
    table = source.describe_table(["shipments"]).schema.add_error_columns(["kg"])
    with Replica(source, [table]) as replica:
        replica.catch_up()
        rows = replica.read_pages(table)
        selected = replica.read_pages(with_predicate(table, Comparison("kg", "IS ERROR")))
    assert find_rows_with_errors(selected).sum() == find_rows_with_errors(rows).sum() > 0
    if (sql_type, path) != ("DATE", "boxes.0.kg"):  # An expression cannot index an array.
        assert len(selected["kg"].drop_null()) < len(rows["kg"].drop_null())


@pytest.mark.parametrize(("sql_type", "value", "value_text"), LOSSY_VALUES)
def test_lossy_value_stops_log_and_backfill(database, sql_type, value, value_text):
    with build_replica(get_url(database), {"weight": {"path": "box.kg", "type": sql_type}}) as replica:
        replica.backfill()
        database.shipments.insert_one({"_id": "s1", "box": {"kg": value}})
        with pytest.raises(DataError) as log_error:
            replica.catch_up()
        replica.checkpoint = None
        replica.reopen()
        with pytest.raises(DataError) as backfill_error:
            replica.backfill()
    assert str(log_error.value) == str(backfill_error.value)
    for part in ("'shipments'", '_id "s1"', "'box.kg'", value_text, sql_type, "Correct the document"):
        assert part in str(log_error.value)


CELLS = [
    ("BIGINT", "3", 3),
    ("DOUBLE", Int64(2**53 + 1), 2.0**53),
    ("DOUBLE", "1e-1", 0.1),
    ("DECIMAL(4,2)", "+1.500", decimal.Decimal("1.5")),
    ("TIMESTAMPTZ", "1969-07-20T22:17:40.123+02:00", MOMENT.replace(tzinfo=datetime.UTC)),
    ("BIGINT", "12 kg", CellError.INVALID_TEXT),
    ("BIGINT", 1.5, CellError.INEXACT),
    ("BIGINT", math.inf, CellError.INFINITE),
    ("BIGINT", [1], CellError.ARRAY),
    ("TINYINT", "300", CellError.OUT_OF_RANGE),
    ("DECIMAL(4,2)", math.nan, CellError.NOT_A_NUMBER),
    ("DATE", "2023-02-29", CellError.INVALID_TEXT),
    ("VARCHAR", {"a": 1}, CellError.OBJECT),
    ("BOOLEAN", 1, CellError.WRONG_TYPE),
]


@pytest.mark.parametrize(("sql_type", "value", "result"), CELLS)
def test_value_of_another_type_is_the_same_cell_on_every_path(database, sql_type, value, result):
    is_error = isinstance(result, CellError)
    expected = (None, result) if is_error else (result, None)
    database.shipments.insert_many([{"_id": "scan", "x": value}, {"_id": "update"}])
    source = build_source(get_url(database), {"x": sql_type, "y": "BIGINT"})
    table = source.describe_table(["shipments"]).schema.add_error_columns(["x"])
    with Replica(source, [table]) as replica:
        replica.backfill()
        database.shipments.insert_one({"_id": "insert", "x": value})
        database.shipments.update_one({"_id": "update"}, {"$set": {"x": value}})
        database.shipments.update_many({}, {"$set": {"y": 1}})
        replica.catch_up()
        assert [row[::2] for row in get_rows(replica).values()] == [expected] * 3
        keys = pa.table({"y": [1]})
        rows = replica.session.look_up_rows(table, keys, replica.checkpoint.position)
        assert [tuple(row.values())[2::2] for row in rows.to_pylist()] == [expected] * 3

        database.shipments.update_many({}, {"$unset": {"x": 1}})
        replica.catch_up()
        assert set(get_rows(replica).values()) == {(None, 1, None)}
        assert count_selected_rows(replica.session.create_checksums(table, replica.checkpoint), rows) == (
            3,
            3,
        )


def test_path_through_array_is_not_null(database):
    database.shipments.insert_one({"_id": 1})
    with build_replica(get_url(database)) as replica:
        replica.backfill()
        database.shipments.update_one({"_id": 1}, {"$set": {"dest": [{"city": "Oslo"}]}})
        with pytest.raises(DataError, match=r"'dest\.city' is inside an array"):
            replica.catch_up()


def test_correcting_the_document_resumes_the_log(database):
    with build_replica(get_url(database)) as replica:
        replica.backfill()
        database.shipments.insert_one({"_id": 1, "order_id": "seven"})
        with pytest.raises(DataError):
            replica.catch_up()
        database.shipments.insert_many({"_id": key} for key in range(2, 15_000))  # More than one reply.
        database.shipments.update_one({"_id": 1}, {"$set": {"order_id": 7}})
        replica.reopen()
        assert not replica.read_batch(0), "a checkpoint at which the value does not fit"
        replica.catch_up()
        assert get_rows(replica)["1"] == (7, None)


def test_columns_can_read_the_key_and_share_a_path(database):
    columns = {
        "_id": "VARCHAR",
        "region": {"path": "_id.region", "type": "VARCHAR"},
        "number": {"path": "n", "type": "BIGINT"},
        "text": {"path": "n", "type": "VARCHAR"},
    }
    database.shipments.insert_one({"_id": {"region": "eu", "k": 1}, "n": 1})
    with build_replica(get_url(database), columns) as replica:
        replica.backfill()
        database.shipments.insert_one({"_id": {"region": "us"}, "n": 5})
        database.shipments.update_many({}, {"$inc": {"n": 1}})
        replica.catch_up()
        assert get_rows(replica) == {
            '{"region":"eu","k":1}': ("eu", 2, "2"),
            '{"region":"us"}': ("us", 6, "6"),
        }


def test_table_with_only_the_key(database):
    database.shipments.insert_many([{"_id": 1}, {"_id": 2}])
    with build_replica(get_url(database), {}) as replica:
        replica.backfill()
        database.shipments.insert_one({"_id": 3, "a": 1})
        database.shipments.update_many({}, {"$set": {"a": 2}})
        database.shipments.delete_one({"_id": 1})
        replica.catch_up()
        assert get_rows(replica) == {"2": (), "3": ()}


def locate_values(documents):
    reply = RawValues.from_document(bson.encode({"batch": documents}))
    return reply.find_fields(["batch"])[0].list_documents().find_fields(["v"])[0]


def test_id_with_invalid_utf8_is_kept_as_its_bytes(database):
    def encode_document(number, **fields):
        return RawBSONDocument(bson.encode({"_id": f"??{number}"} | fields).replace(b"??", b"\xff\xfe"))

    def run_write(name, **options):
        database.command(name, "shipments", **options)

    run_write("insert", documents=[encode_document(number, items=[number]) for number in range(40)])
    with build_replica(get_url(database), {"items": "JSON"}, chunk_row_count=10) as replica:
        replica.backfill()
        run_write("update", updates=[{"q": encode_document(1), "u": {"$push": {"items": 2}}}])
        run_write("delete", deletes=[{"q": encode_document(0), "limit": 1}])
        replica.catch_up()
        assert sorted(get_rows(replica).values()) == sorted((f"[{n}]",) for n in ["1,2", *range(2, 40)])
        table = replica.tables["shipments"]
        rows = replica.read_pages(table)
        keys = rows.select(table.primary_key)[:1]
        assert replica.session.look_up_rows(table, keys, replica.checkpoint.position) == rows[:1]
        assert count_selected_rows(replica.session.create_checksums(table, None), rows) == (39, 39)


def test_invalid_utf8_is_reported_for_its_row():
    values = locate_values([{"v": "ok"}, {"v": "??"}])
    data = np.frombuffer(values.data.tobytes().replace(b"??", b"\xff\xfe"), np.uint8)
    array, invalid_indexes = convert_column(RawValues(data, values.types, values.offsets), "VARCHAR")
    assert (array.to_pylist(), invalid_indexes) == (["ok", None], {1: CellError.INVALID_UTF8})


INTEGERS = st.integers(-300, 300) | st.integers(-(2**63), 2**63 - 1)
BSON_VALUES = st.one_of(
    INTEGERS,
    INTEGERS.map(Int64),
    INTEGERS.map(DatetimeMS),
    st.integers(-(10**5), 10**5).map(lambda days: DatetimeMS(days * 86_400_000)),
    st.floats(),
    st.builds(lambda integer, scale: integer / 10**scale, INTEGERS, st.integers(0, 6)),
    st.builds(lambda integer, exponent: Decimal128(f"{integer}E{exponent}"), INTEGERS, st.integers(-20, 20)),
    st.sampled_from(["NaN", "-Infinity", "-0", "1E6000", "1E-6000", "9" * 34]).map(Decimal128),
    st.booleans(),
    st.text(max_size=5),
    st.binary(min_size=12, max_size=12).map(ObjectId),
    st.builds(Binary, st.binary(min_size=16, max_size=16), st.sampled_from([0, 2, 3, 4, 128])),
    st.sampled_from(
        [MinKey(), MaxKey(), Regex("a", "i"), Code("f"), Code("f", {"a": 1}), Timestamp(1, 2), [1]]
    ),
)
SQL_TYPES = ["TINYINT", "BIGINT", "UBIGINT", "DOUBLE", "DECIMAL(4,2)", "DECIMAL(18,0)", "DECIMAL(38,18)"]
SQL_TYPES += ["DECIMAL(38,30)", "BOOLEAN", "VARCHAR", "TIMESTAMP", "DATE", "BLOB", "UUID", "JSON"]


@settings(max_examples=300)
@given(st.lists(st.tuples(BSON_VALUES, BSON_VALUES), max_size=20))
def test_vectorized_readers_agree_with_scalar_conversion(pairs):
    values = locate_values([{"skipped": skipped, "v": value} for skipped, value in pairs])
    scalars = [values.get_python(index) for index in range(len(values))]
    assert len(scalars) == len(pairs)
    texts, key_types = convert_keys(values)
    assert list(zip(texts.to_pylist(), key_types.to_pylist(), strict=True)) == list(map(convert_key, scalars))
    for sql_type in SQL_TYPES:
        expected = []
        for scalar in scalars:
            try:
                expected.append(convert_scalar(scalar, sql_type))
            except ConversionError:
                expected.append(None)
        array, invalid_indexes = convert_column(values, sql_type)
        array.validate(full=True)
        assert list(invalid_indexes) == [index for index, value in enumerate(expected) if value is None]
        if sql_type == "DOUBLE":
            assert list(map(repr, array.to_pylist())) == list(map(repr, expected))
        else:
            assert array.equals(pa.array(expected, get_arrow_type(sql_type)))


def test_json_value_that_looks_like_a_dbref_keeps_its_fields(database):
    database.shipments.insert_one({"_id": 1, "meta": [{"note": "a", "$id": 2, "$ref": "c", "$db": None}]})
    with build_replica(get_url(database), {"meta": "JSON"}) as replica:
        replica.backfill()
        assert get_rows(replica) == {"1": ('[{"note":"a","$id":2,"$ref":"c","$db":null}]',)}
