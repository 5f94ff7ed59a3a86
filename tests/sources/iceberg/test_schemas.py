"""Types, schema evolution, and what is refused."""

import datetime
import json
import uuid
from contextlib import suppress
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg import types
from pyiceberg.schema import Schema

from crossfeed.model.errors import ConfigError, DataError, LogGapError
from tests.sources.iceberg.warehouse import build_items, write_rows
from tests.sources.replica import describe_with_errors

KEY = uuid.UUID(int=5)
VALUES = {
    "flag": (pa.bool_(), True),
    "small": (pa.int32(), -3),
    "ratio": (pa.float32(), 0.5),
    "price": (pa.decimal128(12, 2), Decimal("-1.50")),
    "day": (pa.date32(), datetime.date(1969, 1, 2)),
    "clock": (pa.time64("us"), datetime.time(1, 2, 3, 4)),
    "local": (pa.timestamp("us"), datetime.datetime(2020, 1, 2, 3)),
    "instant": (pa.timestamp("us", "UTC"), datetime.datetime(2020, 1, 2, tzinfo=datetime.UTC)),
    "text": (pa.string(), "é"),
    "data": (pa.binary(), b"\xff"),
    "fixed": (pa.binary(2), b"\0\1"),
}


def scan_rows(warehouse):
    with warehouse.open_replica() as replica:
        replica.backfill()
        names = replica.tables["items"].value_names
        return {key[0]: {name: row[name] for name in names[1:]} for key, row in replica.rows["items"].items()}


def test_stored_and_partition_values_have_their_types(warehouse):
    schema = pa.schema({"id": pa.int64(), **{name: item[0] for name, item in VALUES.items()}})
    table, row = warehouse.create_table(schema), {name: item[1] for name, item in VALUES.items()}
    table.append(pa.Table.from_pylist([{"id": 1, **row}, {"id": 2}], schema))
    with table.update_spec() as update:
        for name in ("price", "day", "instant"):
            update.add_identity(name)
    partition = [row["price"], -364, int(row["instant"].timestamp()) * 10**6]
    warehouse.commit_files(table, [write_rows(table, pa.table({"id": [3]}), partition=partition)])
    nulls = dict.fromkeys(row)
    assert scan_rows(warehouse) == {
        1: row,
        2: nulls,
        3: nulls | {n: row[n] for n in ("price", "day", "instant")},
    }


def test_identifier_fields_are_the_default_key(warehouse):
    schema = Schema(types.NestedField(1, "code", types.UUIDType(), required=True), identifier_field_ids=[1])
    table = warehouse.create_table(schema)
    table.append(pa.Table.from_pylist([{"code": KEY.bytes}], table.schema().as_arrow()))
    warehouse.source = warehouse.create_source(tables={})
    assert scan_rows(warehouse) == {str(KEY): {}}


def test_nested_fields_are_matched_by_id(warehouse):
    point = pa.struct({"x": pa.int32(), "y": pa.int32()})
    schema = pa.schema({"id": pa.int64(), "points": pa.list_(point), "named": pa.map_(pa.string(), point)})
    table = warehouse.create_table(schema)
    rows = [{"id": 1, "points": [{"x": 1, "y": 2}, None], "named": [("a", {"x": 3})]}, {"id": 2}]
    # The library's own writer turns a NULL list of structs into an empty one.
    warehouse.commit_files(table, [write_rows(table, pa.Table.from_pylist(rows, schema))])
    table.update_schema().delete_column(("points", "x")).rename_column(("named", "value", "x"), "z").commit()
    table.update_schema().add_column(("points", "x"), types.LongType()).commit()
    assert scan_rows(warehouse) == {
        1: {"points": "[{'y': 2, 'x': NULL}, NULL]", "named": "{a={'z': 3, 'y': NULL}}"},
        2: {"points": None, "named": None},
    }


def test_evolution_of_other_columns_needs_no_repair(warehouse):
    table = warehouse.create_table()
    table.append(build_items([1], 5))
    with warehouse.open_replica() as replica:
        replica.tables["items"] = replica.tables["items"].select_columns(["amount"])
        replica.reopen()
        replica.backfill()
        table.update_schema().rename_column("note", "remark").commit()
        table.update_schema().add_column("note", types.IntegerType()).commit()
        table.overwrite(
            pa.table({"id": [1], "amount": [6], "remark": ["b"], "note": pa.array([1], pa.int32())})
        )
        replica.catch_up()
        assert replica.rows["items"] == {(1,): {"id": 1, "amount": 6}}
        table.update_schema().delete_column("amount").commit()
        with pytest.raises(DataError, match="missing"):
            replica.catch_up()
        table.update_schema().add_column("amount", types.LongType()).commit()
        with pytest.raises(LogGapError, match="another column"):
            replica.catch_up()


def test_old_files_have_the_wider_type_and_the_initial_default(warehouse):
    table = warehouse.create_table(pa.schema({"id": pa.int32(), "amount": pa.int32()}))
    table.append(pa.table({"id": pa.array([1], pa.int32()), "amount": pa.array([-5], pa.int32())}))
    with table.update_schema() as update:
        update.update_column("id", types.LongType()).update_column("amount", types.LongType())
        update.add_column("note", types.StringType())
    metadata = json.loads(table.io.new_input(table.metadata_location).open().read())
    metadata["schemas"][-1]["fields"][-1]["initial-default"] = "none"
    warehouse.replace_metadata(table, metadata | {"format-version": 3, "next-row-id": 0})
    with warehouse.open_replica() as replica:
        replica.backfill()
        assert replica.rows["items"][1,]["note"] == "none"
        warehouse.commit_files(table, [write_rows(table, build_items([1], 2**40))])
        with pytest.raises(DataError, match="2 rows"):
            replica.catch_up()


def add_column_with_nanosecond_default(warehouse, table):
    metadata = json.loads(table.io.new_input(table.metadata_location).open().read())
    field = {"id": 4, "name": "seen_at", "type": "timestamp_ns", "required": False}
    metadata["schemas"][-1]["fields"].append(field | {"initial-default": "2020-01-02T03:04:05.000000006"})
    with suppress(TypeError):  # The library loads the table again after the commit.
        warehouse.replace_metadata(table, metadata | {"format-version": 3, "next-row-id": 0})


def test_default_that_the_library_rejects_is_an_error_of_its_table(warehouse):
    table = warehouse.create_table()
    with warehouse.open_replica() as replica:
        replica.backfill()
        add_column_with_nanosecond_default(warehouse, table)
        assert "timestamp_ns" in replica.session.read_log(0).table_errors["items"]


@pytest.mark.xfail(strict=True, raises=DataError, reason="PyIceberg cannot parse this default")
def test_table_with_a_nanosecond_default_is_described(warehouse):
    add_column_with_nanosecond_default(warehouse, warehouse.create_table())
    assert "seen_at" in describe_with_errors(warehouse.source, "items").value_names


def test_imported_file_is_read_by_the_name_mapping(warehouse, tmp_path):
    table = warehouse.create_table()
    pq.write_table(build_items([1], 5).select(["note", "id", "amount"]), tmp_path / "imported.parquet")
    table.add_files([str(tmp_path / "imported.parquet")])
    table.update_schema().rename_column("amount", "total").commit()
    assert scan_rows(warehouse) == {1: {"total": 5, "note": "a"}}


def test_refusals_have_a_fix(warehouse, tmp_path):
    warehouse.create_table(properties={"format-version": "1"})
    with pytest.raises(ConfigError, match="format-version"):
        warehouse.source.check_prerequisites([describe_with_errors(warehouse.source, "items")])
    with pytest.raises(ConfigError, match="primary_key"):
        warehouse.create_source(tables={}).describe_table(["items"])
    with pytest.raises(ConfigError, match="does not exist"):
        warehouse.create_source(urls=[f"sqlite:///{tmp_path}/absent.db"]).describe_table(["items"])
    assert not (tmp_path / "absent.db").exists()


def test_table_that_the_library_rejects_does_not_end_the_discovery(warehouse):
    add_column_with_nanosecond_default(warehouse, warehouse.create_table(name="events"))
    warehouse.create_table()
    assert [table.name_parts for table in warehouse.source.discover_tables()] == [("events",), ("items",)]
