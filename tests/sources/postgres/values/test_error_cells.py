"""A value that does not fit is an error in its cell, on every path that reads it."""

import pyarrow as pa
import pytest

from crossfeed.model.cell_errors import CellError, get_error_column_name
from crossfeed.model.predicates import Comparison
from crossfeed.testbed.servers import PostgresServer
from tests.sources.checksum_checks import count_selected_rows
from tests.sources.postgres.history import retain_history
from tests.sources.predicates import with_predicate
from tests.system.rebuild.support import Shop

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(
    ("postgres_type", "good_value", "bad_value", "cause"),
    [
        ("numeric(12,2)", "1", "NaN", CellError.NOT_A_NUMBER),
        ("numeric[]", "{1}", "{1,-Infinity}", CellError.INFINITE),
        ("numeric[]", "{}", "{1e20}", CellError.OUT_OF_RANGE),
        ("numeric[]", "{NULL}", "{1e-19}", CellError.INEXACT),
        ("timestamptz", "epoch", "294276-01-01", CellError.OUT_OF_RANGE),
        ("interval", "1 day", "-infinity", CellError.INFINITE),
        ("int[]", "{1}", "{{1},{2}}", CellError.ARRAY),
    ],
)
def test_scans_the_log_lookups_and_checksums_return_the_error(
    database, postgres_type, good_value, bad_value, cause
):
    database.require_version(17 if postgres_type == "interval" else 14)
    database.execute(f"CREATE TABLE samples (id int PRIMARY KEY, value {postgres_type})")
    insert = "INSERT INTO samples VALUES (%s, %s), (%s, %s)"
    database.execute(insert, [1, bad_value, 2, good_value])
    description = database.source.describe_table(["samples"])
    whole = description.schema.add_error_columns(description.fallible_columns)
    table = with_predicate(whole, Comparison("value", "IS NULL"))
    expected = [{"id": key, "value": None, get_error_column_name("value"): cause} for key in (1, 3)]
    with retain_history(database, table) as replica:
        database.execute(insert, [3, bad_value, 4, good_value])
        replica.catch_up()
        assert [replica.rows["samples"][key,] for key in (1, 3)] == expected
        keys, position = pa.table({"id": pa.array([1, 2, 3, 4], pa.int32())}), replica.checkpoint.position
        assert expected[0] in replica.session.look_up_rows(table, keys, position).to_pylist()
        rows = replica.session.look_up_rows(whole, keys, position).sort_by("id")
        assert rows.to_pylist()[::2] == expected and rows["value"].null_count == 2
    database.execute("UPDATE samples SET value = NULL WHERE id IN (1, 3)")
    with database.source.open_table_reader(whole) as checksums:
        assert count_selected_rows(checksums, rows) == (4, 4)


@pytest.fixture
def shop(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        yield Shop(server.url, tmp_path)


def test_only_a_view_that_needs_the_cell_waits_and_no_repair_follows(shop):
    shop.execute(
        "CREATE TABLE orders (id int PRIMARY KEY, amount numeric(12,2)); INSERT INTO orders VALUES (1, 1)"
    )
    shop.views = {"every": "SELECT * FROM shop.orders", "odd": "SELECT * FROM shop.orders WHERE id + 1 <> 3"}
    shop.write_config()
    with shop.pipeline as pipeline:
        shop.wait_until_exact()
        shop.execute("INSERT INTO orders VALUES (2, 'NaN'), (3, 3)")
        shop.wait_until_exact("odd")
        pipeline.wait_for_status("every", "stale", "NaN")
        shop.execute("UPDATE orders SET amount = 2 WHERE id = 2")
        shop.wait_until_exact()
        assert not any(record.repair_counts for record in pipeline.read_views().records.values())
