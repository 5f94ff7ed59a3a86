import pytest

from crossfeed.model.predicates import Comparison
from crossfeed.sources.clickhouse.catalog import fetch_catalog_table
from crossfeed.sources.clickhouse.client import Client
from crossfeed.sources.clickhouse.queries import SLOT, TableQueries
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
