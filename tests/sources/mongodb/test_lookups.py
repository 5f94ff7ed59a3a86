"""Lookups, pages, profiles and predicates. The conformance suite has the cases with concurrent writes."""

import math
import uuid
from contextlib import closing
from datetime import datetime

import pyarrow as pa
import pymongo
import pytest
from bson import Binary, Decimal128, Int64, MaxKey, MinKey, ObjectId, Timestamp

from crossfeed.model.errors import DataError, TransientError
from crossfeed.model.positions import Position
from crossfeed.model.predicates import Comparison
from crossfeed.sources.session import SessionRequest
from crossfeed.testbed.servers import MongoServer
from tests.sources.checksum_checks import count_selected_rows
from tests.sources.mongodb.helpers import build_replica, build_source, get_url
from tests.sources.predicates import assert_predicates_keep_passing_rows, with_predicate
from tests.sources.replica import Replica
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

OBJECT_ID = ObjectId("65a000000000000000000001")
UUID = uuid.UUID("12345678-1234-5678-1234-567812345678")
CASE_INSENSITIVE = {"locale": "en", "strength": 2}
TEXTS = [
    *["a", "A", "B", "", "é", "東京", "a\0b", "$x", "7", "007", str(OBJECT_ID), str(UUID), "null", "{"],
    *[OBJECT_ID, Binary.from_uuid(UUID), 7, Int64(2**63 - 1), -3.0, 0.1, 1e22, 1.5e-9, math.nan, -math.inf],
    *[Decimal128("0.10"), Decimal128("1E+400")],
]
VALUES = {
    "BIGINT": [0, 7, Int64(7), 7.0, Decimal128("7.00"), -7, -8.0, 2**53 + 1, float(2**53), -(2**63)],
    "UBIGINT": [1, 2**63 - 1, float(2**63), Decimal128(str(2**63 + 1)), Decimal128(str(2**64 - 1))],
    "DOUBLE": [
        0.1,
        Decimal128("0.1"),
        0.3,
        Decimal128("0.3"),
        2,
        2.0,
        1e23,
        math.inf,
        math.nan,
        Decimal128("NaN"),
    ],
    "DECIMAL(38,2)": [19.99, Decimal128("19.990"), 0.1, Decimal128("0.1"), 20, float(2**115), -1.5],
    "VARCHAR": TEXTS,
    "BOOLEAN": [True, False],
    "UUID": [
        Binary.from_uuid(UUID),
        Binary.from_uuid(uuid.UUID(int=2**127)),
        Binary.from_uuid(uuid.UUID(int=1)),
    ],
    "DATE": [datetime(1969, 12, 31), datetime(2024, 2, 29)],
    "TIMESTAMP": [datetime(1969, 12, 31, 23, 59, 59, 999_000), datetime(2024, 2, 29, 0, 0, 0, 1000)],
    "TIMESTAMPTZ": [datetime(1900, 1, 1), datetime(2024, 2, 29, 12)],
}
SPELLINGS = {
    "BIGINT": ["7", "9", str(2**60)],
    "DOUBLE": ["1e-1"],
    "DECIMAL(38,2)": ["019.990"],
    "BOOLEAN": ["true"],
    "UUID": [str(UUID)],
    "DATE": ["2024-02-29"],
    "TIMESTAMPTZ": ["2024-02-29T13:00+01:00"],
}
FURTHER_CONSTANTS = {
    "DATE": ["infinity", "-infinity"],
    "TIMESTAMP": ["2024-02-29 00:00:00.0015", "1969-12-31 23:59:59.9995", "infinity"],
}


@pytest.fixture
def open_replica():
    replicas = []

    def open_replica(database, columns, **options):
        source = build_source(get_url(database), columns, **options)
        replicas.append(Replica(source, [source.describe_table(["shipments"]).schema], 1000).__enter__())
        replicas[-1].backfill()
        return replicas[-1], replicas[-1].tables["shipments"]

    yield open_replica
    for replica in replicas:
        replica.session.close()


def list_keys(rows):
    return list(zip(rows["_id"].to_pylist(), rows["__crossfeed_id_type"].to_pylist(), strict=True))


def check_lookups(replica, table, name):
    """Look up each value of column `name` alone, and then all of them."""
    rows = replica.read_pages(table)
    values = rows[name].drop_null().unique()
    replica.session.look_up_rows(table, pa.table({name: values[:1]}), replica.checkpoint.position)
    replica.catch_up()  # The column has a bound from here on.
    for value in values:
        found = replica.session.look_up_rows(table, pa.table({name: [value]}), replica.checkpoint.position)
        expected = rows.filter(pa.compute.is_in(rows[name], pa.array([value])))
        assert set(list_keys(expected)) <= set(list_keys(found)), value
        assert found.num_rows <= expected.num_rows + 2, value
    found = replica.session.look_up_rows(table, pa.table({name: values}), replica.checkpoint.position)
    assert sorted(list_keys(found)) == sorted(list_keys(rows.filter(rows[name].is_valid())))


def insert_values(database, values, collation=None):
    database.shipments.drop()
    database.create_collection("shipments", collation=collation)
    database.shipments.insert_many([{}, {"a": 1}, *({"a": {"b": value}} for value in [None, *values])])


@pytest.mark.parametrize("sql_type", VALUES)
def test_lookup_finds_every_bson_form_of_a_key(database, open_replica, sql_type):
    insert_values(database, VALUES[sql_type] + SPELLINGS.get(sql_type, []), CASE_INSENSITIVE)
    database.shipments.create_index("a.b")
    columns = {"value": {"path": "a.b", "type": sql_type}}
    check_lookups(*open_replica(database, columns, max_keys_per_query=3), "value")


def test_lookup_finds_every_type_of_id(database, open_replica):
    others = [None, True, MinKey(), MaxKey(), Timestamp(1, 2), b"\0", datetime(2024, 1, 1), Binary(b"x", 128)]
    others += [{"a": 1.0, "b": [OBJECT_ID, float(2**63)]}, {"$ref": "c", "$id": 1}]
    database.shipments.insert_many({"_id": key} for key in TEXTS + others)
    replica, table = open_replica(database, {}, max_keys_per_query=3)
    check_lookups(replica, table, "_id")
    operators = [
        '{"$ne":1}',
        '{"$regularExpression":{"pattern":"(","options":""}}',
        '{"a\\u0000":1}',
        '{"$oid":1}',
    ]
    found = replica.session.look_up_rows(table, pa.table({"_id": operators}), replica.checkpoint.position)
    assert found.num_rows == 0


@pytest.mark.parametrize("sql_type", ["BIGINT", "VARCHAR"])
def test_keys_above_the_maximum_at_the_position_are_not_sent(database, open_replica, sql_type):
    encode = int if sql_type == "BIGINT" else lambda number: ObjectId(f"a{number:023x}")
    insert_values(database, map(encode, [1, 5]))
    database.shipments.create_index("a.b")
    replica, table = open_replica(database, {"value": {"path": "a.b", "type": sql_type}})

    def count_rows_and_queries(number, position):
        keys = pa.table({"value": [str(encode(number))]}).cast(pa.schema([table.arrow_schema.field("value")]))
        with replica.source.context.meter.attribute_to("lookup") as counts:
            row_count = replica.session.look_up_rows(table, keys, position).num_rows
        return row_count, counts["query_count"]

    count_rows_and_queries(1, replica.checkpoint.position)
    positions = {}
    for old, new in [(5, 9), (9, 6), (6, 8), (8, 7)]:
        database.shipments.update_one({"a.b": encode(old)}, {"$set": {"a.b": encode(new)}})
        replica.catch_up()
        positions[new] = replica.checkpoint.position
    assert [count_rows_and_queries(number, positions[number])[0] for number in (6, 7, 8, 9)] == [1] * 4
    database.shipments.insert_one({"a": {"b": encode(10)}})
    replica.catch_up()
    assert count_rows_and_queries(10, positions[7]) == (0, 0)
    assert count_rows_and_queries(10, replica.checkpoint.position) == (1, 1)


@pytest.mark.parametrize("last_document", [{"a": {"b": 7.5}}, {"a": [{"b": 9}]}])
def test_index_that_ends_in_no_value_of_the_column_gives_no_bound(database, open_replica, last_document):
    insert_values(database, [5])
    database.shipments.insert_one(dict(last_document))
    source = build_source(get_url(database), {"value": {"path": "a.b", "type": "BIGINT"}})
    table = source.describe_table(["shipments"]).schema
    with closing(source.open_session(SessionRequest([table]))) as session:
        for _ in range(3):
            database.shipments.insert_one({"a": {"b": 1}})
            position = wait_until(lambda: session.read_log(0.1).checkpoint).position
            assert session.look_up_rows(table, pa.table({"value": [5]}), position).num_rows == 1


def test_lookup_by_array_element_and_by_several_columns(database, open_replica):
    database.shipments.insert_many({"legs": [{"hub": n % 10}], "n": n // 10, "tag": b"x"} for n in range(100))
    columns = {"hub": {"path": "legs.0.hub", "type": "BIGINT"}, "n": "BIGINT", "tag": "BLOB"}
    replica, table = open_replica(database, columns, max_keys_per_query=2)
    check_lookups(replica, table, "hub")
    keys = pa.table({"hub": [1, 2], "n": [3, 4], "tag": [b"x", b"x"]})
    found = replica.session.look_up_rows(table, keys, replica.checkpoint.position)
    assert found.select(keys.column_names).to_pylist() == keys.to_pylist()
    assert replica.session.look_up_rows(table, keys[:0], replica.checkpoint.position).num_rows == 0


@pytest.mark.parametrize("collation", [None, CASE_INSENSITIVE])
def test_pages_cover_ids_of_every_type_once(database, collation):
    database.shipments.drop()
    keys = [MinKey(), MaxKey(), None, {"a": 1}, *range(9), *"aBcDeFgH", *(ObjectId() for _ in range(9))]
    database.create_collection("shipments", collation=collation).insert_many({"_id": key} for key in keys)
    with build_replica(get_url(database), chunk_row_count=2) as replica:
        replica.backfill()
        assert sorted(list_keys(replica.read_pages(replica.tables["shipments"]))) == sorted(
            replica.rows["shipments"]
        )


@pytest.mark.parametrize(
    ("sql_type", "collation"), [*((name, None) for name in VALUES), ("VARCHAR", CASE_INSENSITIVE)]
)
def test_predicate_keeps_every_row_that_passes_in_duckdb(database, open_replica, sql_type, collation):
    insert_values(database, VALUES[sql_type], collation)
    replica, table = open_replica(database, {"value": {"path": "a.b", "type": sql_type}})
    rows = replica.read_pages(table)
    assert_predicates_keep_passing_rows(
        table, rows, "value", replica.read_pages, FURTHER_CONSTANTS.get(sql_type, [])
    )


def test_predicate_on_id_keeps_ids_of_every_type(database, open_replica):
    database.shipments.insert_many({"_id": key} for key in [None, "m", "z", 5, OBJECT_ID, {"a": 1}, True])
    replica, table = open_replica(database, {})
    rows = replica.read_pages(table)
    assert_predicates_keep_passing_rows(table, rows, "_id", replica.read_pages)


def test_predicate_reaches_the_change_stream_and_the_checksums(database):
    database.shipments.drop()
    database.create_collection("shipments", collation=CASE_INSENSITIVE)
    database.create_collection("others")
    replica = build_replica(get_url(database), table_names=("shipments", "others"))
    clauses = [Comparison("order_id", "IN", ("0",), modulus=10), Comparison("city", "NOT IN", ("a",))]
    table = replica.tables["shipments"] = with_predicate(replica.tables["shipments"], *clauses)
    documents = [{"_id": key, "order_id": key, "dest": {"city": "Aa"[key % 20 == 0]}} for key in range(200)]
    with replica, database.client.start_session() as session:
        replica.backfill()
        database.others.insert_many(documents)
        database.shipments.insert_one(documents[10])
        session.with_transaction(lambda _: database.shipments.insert_many(documents[11:], session=session))
        replica.catch_up()
    assert len(replica.rows["others"]) == 200
    rows = pa.Table.from_pylist(list(replica.rows["shipments"].values()), table.arrow_schema)
    assert rows["order_id"].to_pylist() == list(range(10, 200, 20))
    with replica.source.open_table_reader(
        with_predicate(table, Comparison("order_id", "IN", ("10",), 20))
    ) as reader:
        assert count_selected_rows(reader, rows) == (0, 0)
        assert count_selected_rows(reader, rows[:0]) == (0, 10)


@pytest.mark.parametrize("document", [{"a": {"b": "12 kg"}}, {"a": {"b": [1]}}, {"a": [{"b": 1}]}])
def test_predicate_does_not_hide_a_value_of_another_type(database, document):
    database.shipments.insert_one(document)
    with build_replica(get_url(database), {"value": {"path": "a.b", "type": "BIGINT"}}) as replica:
        replica.catch_up()
        with pytest.raises(DataError, match="column 'value'"):
            replica.read_pages(with_predicate(replica.tables["shipments"], Comparison("value", ">", ("5",))))


def test_profile_lists_only_indexes_that_answer_every_lookup(database):
    names = ["plain", "first", "second", "hashed", "sparse", "partial", "hidden", "geo", "collated_number"]
    columns = dict.fromkeys(names, "BIGINT") | {"collated": "VARCHAR", "binary": "BLOB", "text": "VARCHAR"}
    create_index = database.shipments.create_index
    for keys in [
        "plain",
        ["first", "second"],
        [("hashed", "hashed")],
        ["geo", ("at", "2dsphere")],
        "binary",
        "text",
    ]:
        create_index(keys)
    create_index("sparse", sparse=True)
    create_index("partial", partialFilterExpression={"plain": 1})
    create_index("hidden", hidden=True)
    create_index("collated", collation=CASE_INSENSITIVE)
    create_index("collated_number", collation=CASE_INSENSITIVE)
    database.shipments.insert_many({"plain": number, "other": "x" * 500} for number in range(1000))
    source = build_source(get_url(database), columns)
    table = with_predicate(source.describe_table(["shipments"]).schema, Comparison("plain", "<", ("100",)))
    profile = source.profile_table(table)
    assert profile.indexed_columns == {"_id", "plain", "first", "hashed", "sparse", "collated_number", "text"}
    assert profile.selectivity == pytest.approx(0.1, abs=0.01)
    assert 1 < profile.row_size < 30
    assert (profile.history_seconds, profile.has_partial_updates) == (300, True)


def test_lookup_without_history_names_the_setting(tmp_path):
    parameters = {"minSnapshotHistoryWindowInSeconds": 1}
    with (
        MongoServer(tmp_path, parameters=parameters) as server,
        pymongo.MongoClient(server.url) as client,
    ):
        client.db.shipments.insert_one({"order_id": 1})
        with build_replica(server.url) as replica:
            replica.backfill()
            table, position, keys = (
                replica.tables["shipments"],
                replica.checkpoint.position,
                pa.table({"order_id": [1]}),
            )
            assert replica.source.profile_table(table).history_seconds == 1
            with pytest.raises(TransientError, match="generation"):
                replica.session.look_up_rows(table, keys, Position(0, position.offset))
            with pytest.raises(TransientError, match="minSnapshotHistoryWindowInSeconds"):
                replica.read_until(
                    lambda: (
                        replica.session.fetch_head()
                        and not replica.session.look_up_rows(table, keys, position)
                    )
                )
            assert replica.session.retain_history(position.log_offset) > position.log_offset


def test_lookup_waits_until_the_log_has_the_changes_of_an_added_collection(database):
    with build_replica(get_url(database)) as replica:
        replica.backfill()
    database.events.insert_one({"_id": "in no log"})
    extended = build_replica(get_url(database), {"n": "BIGINT"}, ["shipments", "events"])
    extended.checkpoint, table, keys = (
        replica.checkpoint,
        extended.tables["events"],
        pa.table({"_id": ["in no log"]}),
    )
    with extended:
        with pytest.raises(TransientError, match="precedes the capture"):
            extended.session.look_up_rows(table, keys, replica.checkpoint.position)
        extended.catch_up()
        assert extended.session.look_up_rows(table, keys, extended.checkpoint.position).num_rows == 1


def test_overload_is_retried_and_a_hidden_history_setting_has_its_default(tmp_path):
    def fail_command(name, **failure):
        client.admin.command(
            "configureFailPoint", "failCommand", mode={"times": 3}, data={"failCommands": [name], **failure}
        )

    parameters = {"enableTestCommands": 1, "minSnapshotHistoryWindowInSeconds": 77}
    with MongoServer(tmp_path, parameters=parameters) as server, pymongo.MongoClient(server.url) as client:
        client.db.shipments.insert_one({})
        source = build_source(server.url)
        table = source.describe_table(["shipments"]).schema
        with source.context.meter.attribute_to("log") as usual:
            source.profile_table(table)
        fail_command("getParameter", errorCode=462, errorLabels=["SystemOverloadedError", "RetryableError"])
        with source.context.meter.attribute_to("log") as throttled:
            assert source.profile_table(table).history_seconds == 77
        assert throttled["query_count"] == usual["query_count"] + 3
        fail_command("getParameter", errorCode=13)
        assert source.profile_table(table).history_seconds == 300


def test_predicate_does_not_replace_the_condition_on_decimal_keys(database, open_replica):
    insert_values(database, range(100))
    replica, table = open_replica(database, {"value": {"path": "a.b", "type": "DECIMAL(9,2)"}})
    keys = pa.table({"value": ["7"]}).cast(pa.schema([table.arrow_schema.field("value")]))
    table = with_predicate(table, Comparison("value", ">", ("1",)))
    assert replica.session.look_up_rows(table, keys, replica.checkpoint.position).num_rows == 1
