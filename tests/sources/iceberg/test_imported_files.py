"""Files that Iceberg has not written: they have no field ids, and their paths may be reused."""

import json
import os

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.table.name_mapping import create_mapping_from_schema
from pyiceberg.typedef import Record

from crossfeed.model.errors import LogGapError
from crossfeed.model.predicates import Comparison
from tests.sources.iceberg.warehouse import build_items, write_rows

MAPPING_PROPERTY = "schema.name-mapping.default"


def set_mapping(table, omitted_name=None):
    fields = json.loads(create_mapping_from_schema(table.schema()).model_dump_json())
    mapping = json.dumps([field for field in fields if field["names"] != [omitted_name]])
    with table.transaction() as transaction:
        transaction.set_properties({MAPPING_PROPERTY: mapping})


def import_file(table, path, rows):
    pq.write_table(rows, path)
    table.add_files([str(path)])


def list_rows(replica, name):
    return {key[0]: row[name] for key, row in replica.rows["items"].items()}


def assert_repaired(replica, cause, name, expected):
    replica.table_gaps = {}
    replica.catch_up()
    assert cause in replica.table_gaps["items"]
    replica.backfill()
    assert list_rows(replica, name) == expected


@pytest.mark.parametrize("keys", [[1, 2], [3, 4], [1, 2, 3]])
@pytest.mark.parametrize("is_added_again", [True, False])
def test_rewritten_file_is_a_gap(warehouse, tmp_path, keys, is_added_again):
    table, path = warehouse.create_table(), tmp_path / "export.parquet"
    import_file(table, path, build_items([1, 2], 10))
    with warehouse.open_replica() as replica:
        replica.backfill()
        pq.write_table(build_items(keys, 20), path)
        os.utime(path, (path.stat().st_mtime + 1,) * 2)  # The file system's clock may be coarse.
        with table.transaction() as transaction:
            transaction.delete("true")
            if is_added_again:
                transaction.add_files([str(path)], check_duplicate_files=False)
        assert_repaired(
            replica, "export.parquet", "amount", dict.fromkeys(keys, 20) if is_added_again else {}
        )


@pytest.mark.parametrize("is_rewritten", [True, False])
def test_new_manifest_does_not_hide_a_rewritten_file(warehouse, tmp_path, is_rewritten):
    table, paths = warehouse.create_table(), [tmp_path / f"{key}.parquet" for key in (1, 2)]
    for key, path in enumerate(paths, 1):
        pq.write_table(build_items([key], 10), path)
    table.add_files(list(map(str, paths)))
    with warehouse.open_replica() as replica:
        replica.backfill()
        if is_rewritten:
            pq.write_table(build_items([1], 20), paths[0])
            os.utime(paths[0], (paths[0].stat().st_mtime + 1,) * 2)
        table.delete("id = 2")
        if is_rewritten:
            assert_repaired(replica, "1.parquet", "amount", {1: 20})
        else:
            replica.catch_up()
            assert list_rows(replica, "amount") == {1: 10}


def test_import_and_removal_of_a_file_are_no_gap(warehouse, tmp_path):
    table = warehouse.create_table()
    table.append(build_items([1]))
    with warehouse.open_replica() as replica:
        replica.backfill()
        import_file(table, tmp_path / "export.parquet", build_items([2], 10))
        replica.catch_up()
        assert list_rows(replica, "amount") == {1: 0, 2: 10}
        table.delete("true")
        table.update_schema().add_column("added", table.schema().find_type("id")).commit()
        replica.catch_up()
        assert list_rows(replica, "amount") == {}


def test_changed_name_mapping_is_a_gap(warehouse, tmp_path):
    table = warehouse.create_table()
    import_file(table, tmp_path / "imported.parquet", build_items([1], 10))
    with warehouse.open_replica() as replica:
        replica.backfill()
        for omitted_name, amount in (("amount", None), (None, 10)):
            set_mapping(table, omitted_name)
            assert_repaired(replica, MAPPING_PROPERTY, "amount", {1: amount})


def test_changed_name_mapping_of_a_column_in_an_equality_delete_is_a_gap(warehouse, tmp_path):
    table = warehouse.create_table()
    import_file(table, tmp_path / "imported.parquet", build_items([1], 10))
    set_mapping(table, "note")
    warehouse.commit_files(
        table, [write_rows(table, pa.table({"note": ["a"]}), DataFileContent.EQUALITY_DELETES)]
    )
    with warehouse.open_replica() as replica:
        replica.tables["items"] = replica.tables["items"].select_columns(["amount"])
        replica.reopen()
        replica.backfill()
        assert list_rows(replica, "amount") == {1: 10}
        set_mapping(table)
        assert_repaired(replica, MAPPING_PROPERTY, "amount", {})


def import_partition(warehouse, table, field_name, path, rows, **statistics):
    with table.update_spec() as update:
        update.add_identity(field_name)
    set_mapping(table)
    pq.write_table(rows, path)
    fields = {
        "file_path": str(path),
        "file_format": FileFormat.PARQUET,
        "partition": Record("eu"),
        **statistics,
    }
    fields |= {"record_count": len(rows), "file_size_in_bytes": path.stat().st_size}
    warehouse.commit_files(table, [DataFile.from_args(3, content=DataFileContent.DATA, **fields)])


@pytest.mark.parametrize(
    ("note", "statistics"),
    [
        (None, {"null_value_counts": {3: 1}}),
        ("us", {"null_value_counts": {3: 0}, "lower_bounds": {3: b"us"}, "upper_bounds": {3: b"us"}}),
    ],
)
def test_partition_value_precedes_the_name_mapping_and_its_statistics(warehouse, tmp_path, note, statistics):
    table = warehouse.create_table()
    import_partition(
        warehouse, table, "note", tmp_path / "a.parquet", build_items([1], note=note), **statistics
    )
    with warehouse.open_replica() as replica:
        predicate = ((Comparison("note", "IN", ("eu",)),),)
        replica.tables["items"] = msgspec.structs.replace(replica.tables["items"], predicate=predicate)
        replica.backfill()
        assert list_rows(replica, "note") == {1: "eu"}


@pytest.mark.parametrize(
    ("stored", "city"),
    [({"address": {"city": "Lyon"}}, "Lyon"), ({"address": {"region": "us"}}, "NULL"), ({}, "NULL")],
)
def test_member_of_a_struct_has_its_partition_value(warehouse, tmp_path, stored, city):
    address = pa.struct({"region": pa.string(), "city": pa.string()})
    table = warehouse.create_table(pa.schema({"id": pa.int64(), "address": address}))
    rows = pa.Table.from_pylist([{"id": 1, **stored}])
    import_partition(warehouse, table, "address.region", tmp_path / "a.parquet", rows)
    with warehouse.open_replica() as replica:
        replica.backfill()
        assert list_rows(replica, "address")[1].replace("'", "") == f"{{region: eu, city: {city}}}"


@pytest.mark.parametrize("is_imported", [False, True])
def test_cursor_of_release_0_4_is_a_gap_only_with_imported_files(warehouse, tmp_path, is_imported):
    table = warehouse.create_table()
    table.append(build_items([1]))
    if is_imported:
        import_file(table, tmp_path / "imported.parquet", build_items([2]))
    with warehouse.open_replica() as replica:
        replica.backfill()
        token = msgspec.msgpack.decode(replica.checkpoint.resume_token)
        cursor = token["cursors"]["items"]
        del cursor["name_mapping"]
        cursor["column_identities"] = {
            f.name: repr([(f.field_id, f.name, [f.name])]) for f in table.schema().fields
        }
        encoded = msgspec.msgpack.encode(token)
        replica.checkpoint = msgspec.structs.replace(replica.checkpoint, resume_token=encoded)
        replica.reopen()
        if is_imported:
            with pytest.raises(LogGapError, match="could miss the values of imported files"):
                replica.catch_up()
        replica.catch_up()
