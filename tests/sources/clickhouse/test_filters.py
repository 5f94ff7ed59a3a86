from contextlib import closing

import pytest

from crossfeed.model.predicates import Comparison
from crossfeed.sources.clickhouse.catalog import fetch_catalog_table
from crossfeed.sources.clickhouse.client import Client
from crossfeed.sources.clickhouse.queries import SLOT, TableQueries
from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.clickhouse.database import Database
from tests.sources.predicates import assert_predicates_keep_passing_rows, with_predicate

pytestmark = [pytest.mark.integration, pytest.mark.slow]

VALUES = {
    "Int8": ["-128", "-7", "3"],
    "UInt64": ["1", "18446744073709551615"],
    "String": ["'a'", "'B'", "'é'", "'it\\'s \\\\'"],
    "Enum8('z' = 1, 'a' = 2)": ["'z'", "'a'"],
    "UUID": ["'ffffffff-0000-0000-0000-000000000001'", "'00000000-0000-0000-ffff-000000000000'"],
    "Decimal(38, 2)": ["'-0.01'", "'999999999999999999999999999999999999.99'"],
    "Date32": ["'1969-12-31'", "'2024-02-29'"],
    "DateTime64(6, 'Asia/Tokyo')": ["'1969-12-31 01:02:03.000001'", "'2024-02-29 00:00:00'"],
    "Bool": ["true", "false"],
    "Float64": ["nan", "0.1"],
}


@pytest.mark.parametrize("type_name", VALUES)
def test_condition_keeps_every_row_that_passes_in_duckdb(database, type_name):
    values = ", ".join(f"({index}, {value})" for index, value in enumerate(["NULL", *VALUES[type_name]]))
    database.execute(
        f"CREATE TABLE rates (id Int64, value Nullable({type_name})) ENGINE MergeTree ORDER BY id",
        f"INSERT INTO rates VALUES {values}",
    )
    source = database.create_source()
    table, client = source.describe_table(["rates"]).schema, Client(source.context)
    catalog_table = fetch_catalog_table(client, "rates")
    slots = client.fetch_table(TableQueries(catalog_table, table).build_chunk_query(range(1 << 16)))[SLOT]

    def read_rows(filtered):
        queries = TableQueries(catalog_table, filtered)
        return queries.decode_rows(client.fetch_table(queries.build_chunk_query(slots.to_pylist())), table)

    assert_predicates_keep_passing_rows(table, read_rows(table), "value", read_rows)
    client.close()


def test_changed_predicate_gives_only_the_rows_that_enter_or_leave(database):
    database.create_rates(1000)
    replica = database.create_replica()
    table = replica.tables["rates"]
    replica.tables["rates"] = with_predicate(table, Comparison("id", "<", ("100",)))
    assert replica.source.profile_table(replica.tables["rates"]).selectivity == pytest.approx(0.1, abs=0.01)
    with replica:
        replica.backfill()
        assert set(replica.rows["rates"]) == {(key,) for key in range(100)}
        replica.tables["rates"] = with_predicate(table, Comparison("id", ">=", ("50",)))
        replica.reopen()
        replica.catch_up()
        assert set(replica.rows["rates"]) == {(key,) for key in range(50, 1000)}


@pytest.mark.parametrize(
    ("layout", "settings"),
    [
        ("(id Int64, zone Int32) ENGINE ReplacingMergeTree PARTITION BY zone", {"compatibility": "25.8"}),
        (
            "(id Int64, zone Int32, INDEX zones zone TYPE minmax) ENGINE ReplacingMergeTree",
            {"use_skip_indexes_if_final_exact_mode": 0},
        ),
    ],
)
def test_condition_does_not_prune_the_version_that_replaces_a_row(tmp_path, layout, settings):
    with ClickHouseServer(tmp_path, settings) as server:
        database = Database(server.url)
        database.execute(
            f"CREATE TABLE rates {layout} ORDER BY id",
            "SYSTEM STOP MERGES rates",
            "INSERT INTO rates VALUES (1, 1), (2, 1)",
            "INSERT INTO rates VALUES (2, 2)",
        )
        replica = database.create_replica()
        replica.tables["rates"] = with_predicate(replica.tables["rates"], Comparison("zone", "=", ("1",)))
        with replica:
            replica.backfill()
            assert set(replica.rows["rates"]) == {(1,)}


@pytest.mark.parametrize(
    ("engine", "column", "value", "is_pruned"),
    [
        ("MergeTree", "zone", "1", True),
        ("MergeTree", "mode", "air", False),  # ClickHouse 26.1 prunes the wrong granules.
        ("ReplacingMergeTree", "id", "1", True),
    ],
)
def test_index_analysis_sees_only_the_safe_conditions(database, engine, column, value, is_pruned):
    database.execute(
        "CREATE TABLE rates (id Int64, zone Int32, mode Enum8('road' = 1, 'air' = 2), "
        f"INDEX zones zone TYPE set(9), INDEX modes mode TYPE set(9)) ENGINE {engine} ORDER BY id",
        "INSERT INTO rates SELECT number, 0, 'road' FROM numbers(100, 10)",
    )
    source = database.create_source()
    table = with_predicate(source.describe_table(["rates"]).schema, Comparison(column, "=", (value,)))
    with closing(Client(source.context)) as client:
        condition = TableQueries(fetch_catalog_table(client, "rates"), table).condition
    assert condition.startswith("identity(") != is_pruned
    estimate = database.client.query(f"EXPLAIN ESTIMATE SELECT * FROM rates WHERE {condition}")
    assert not is_pruned or not any(row["rows"] for row in estimate.named_results())
