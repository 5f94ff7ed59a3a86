"""DDL, values that do not fit, failing expressions and other servers. The tests share one pipeline."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop, drop_slot

pytestmark = [pytest.mark.system, pytest.mark.slow]

CUSTOMERS_SQL = "SELECT id, name FROM shop.customers"
_CREATE_CUSTOMERS_SQL = """
CREATE TABLE customers (id int PRIMARY KEY, name text);
INSERT INTO customers SELECT i, 'customer ' || i FROM generate_series(0, 9) i
"""
_table_numbers = itertools.count()


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        shop.execute(_CREATE_CUSTOMERS_SQL)
        shop.views = {"customers": CUSTOMERS_SQL}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            yield shop


@pytest.fixture
def table(shop):
    """The name of a new table."""
    name = f"sales_{next(_table_numbers)}"
    shop.execute(
        f"CREATE TABLE {name} (id int PRIMARY KEY, customer_id int, amount numeric(10, 2), code text);"
        f"INSERT INTO {name} SELECT i, i % 10, i, i FROM generate_series(1, 2000) i"
    )
    return name


def add_sales_view(shop, table, columns="s.amount"):
    sql = f"SELECT s.id, c.name, {columns} FROM shop.{table} s JOIN shop.customers c ON c.id = s.customer_id"
    shop.set_views(customers=CUSTOMERS_SQL, **{table: sql})


def read_record(shop, view_name):
    return shop.pipeline.read_views().records[shop.pipeline.list_builds(view_name)[-1]]


def assert_customers_advance(shop):
    shop.execute("UPDATE customers SET name = name || '.' WHERE id = 3")
    shop.wait_until_exact("customers")


def test_rewrite_by_ddl_is_repaired_in_place(shop, table):
    add_sales_view(shop, table)
    shop.wait_until_exact()
    builds, [generation] = shop.pipeline.list_builds(table), shop.pipeline.read_generations(table, "shop")
    shop.execute(f"ALTER TABLE {table} ALTER amount TYPE numeric(10, 2) USING amount + (id % 100 = 0)::int")
    shop.wait_until_exact()
    assert shop.pipeline.read_generations(table, "shop") == [generation]
    assert shop.pipeline.list_builds(table) == builds
    assert list(read_record(shop, table).repair_tables.values()) == [{table}]


def test_column_with_another_type_repairs_only_its_table(shop, table):
    add_sales_view(shop, table)
    shop.set_views(
        **shop.views, codes=f"SELECT code FROM shop.{table}", amounts=f"SELECT amount FROM shop.{table}"
    )
    shop.wait_until_exact()
    [generation], repair_counts = (
        shop.pipeline.read_generations(table, "shop"),
        read_record(shop, "customers").repair_counts,
    )
    shop.execute(
        f"UPDATE {table} SET amount = 0 WHERE id = 20; UPDATE customers SET name = 'renamed' WHERE id = 1;"
        f"ALTER TABLE {table} ALTER amount TYPE numeric(14, 3) USING amount / 1000;"
        f"DELETE FROM {table} WHERE id < 10; UPDATE {table} SET customer_id = 1 WHERE id > 1990"
    )
    shop.wait_until_exact()
    assert_customers_advance(shop)
    assert shop.pipeline.read_generations(table, "shop") == [generation]
    assert read_record(shop, "customers").repair_counts == repair_counts
    assert not read_record(shop, "codes").repair_counts
    assert list(read_record(shop, table).repair_tables.values()) == [{table}]


def test_one_comparison_repairs_views_of_other_columns(shop, table):
    views = {name: f"SELECT id, {name} FROM shop.{table}" for name in ("customer_id", "amount", "code")}
    shop.set_views(customers=CUSTOMERS_SQL, **views)
    shop.wait_until_exact()
    [generation] = shop.pipeline.read_generations("code", "shop")
    shop.execute(f"""
        CREATE TABLE replacement (LIKE {table} INCLUDING ALL);
        INSERT INTO replacement
        SELECT id + 5 * (id > 1995)::int, customer_id, amount + (id = 7)::int, nullif(code, '9') FROM {table};
        DROP TABLE {table}; ALTER TABLE replacement RENAME TO {table}""")
    shop.wait_until_exact()
    assert shop.pipeline.log_path.read_text().count(f"comparing shop.{table} with") == 1
    assert shop.pipeline.read_generations("code", "shop") == [generation]


def test_dropped_column_stops_only_its_view_until_it_returns(shop, table):
    add_sales_view(shop, table)
    shop.wait_until_exact()
    rows = shop.read_rows(table)
    shop.execute(f"ALTER TABLE {table} RENAME amount TO total; DELETE FROM {table} WHERE id < 10")
    shop.pipeline.wait_for_status(table, "stale", "cannot be rebuilt")
    assert_customers_advance(shop)
    assert shop.read_rows(table) == rows
    shop.execute(f"ALTER TABLE {table} RENAME total TO amount")
    shop.wait_until_exact()


def test_key_that_does_not_fit_stops_only_the_views_that_need_its_row(shop, table):
    shop.execute(f"ALTER TABLE {table} ALTER id TYPE numeric(10); UPDATE {table} SET id = 'NaN' WHERE id = 7")
    add_sales_view(shop, table)
    shop.set_views(**shop.views, codes=f"SELECT code FROM shop.{table}")
    shop.pipeline.wait_for_status(table, "backfilling", "with id = 'NaN'")
    shop.wait_until_exact("codes")
    # This mirror is joined from an origin build and a scan, by its key.
    shop.set_views(**shop.views, amounts=f"SELECT code, amount FROM shop.{table}")
    shop.wait_until_exact("amounts")
    shop.execute(f"UPDATE {table} SET id = 7 WHERE id = 'NaN'")
    shop.wait_until_exact()
    shop.execute(f"UPDATE {table} SET id = 'NaN', code = 'bad' WHERE id = 8")
    shop.pipeline.wait_for_status(table, "stale", "with id = 'NaN'")
    shop.wait_until_exact("codes")
    shop.execute(f"DELETE FROM {table} WHERE id = 'NaN'")
    shop.wait_until_exact()
    assert not any(read_record(shop, name).repair_counts for name in (table, "codes", "amounts"))


def test_expression_recovers_when_its_row_is_corrected(shop, table):
    shop.execute(f"UPDATE {table} SET code = 'first' WHERE id = 7")
    add_sales_view(shop, table, "CAST(s.code AS INTEGER) AS code")
    shop.pipeline.wait_for_status(table, "backfilling", "first")
    shop.execute(f"UPDATE {table} SET code = '1' WHERE id = 7")
    shop.wait_until_exact()

    shop.execute(f"UPDATE {table} SET code = 'second' WHERE id = 9")
    shop.pipeline.wait_for_status(table, "stale", "second")
    shop.execute(f"UPDATE {table} SET code = '2' WHERE id = 9")
    shop.wait_until_exact()


def test_correction_that_is_far_on_in_the_log_is_reached_without_a_repair(shop, table):
    shop.execute(f"ALTER TABLE {table} ADD body text")
    add_sales_view(shop, table, "CAST(s.code AS INTEGER) AS code, length(s.body) AS size")
    shop.wait_until_exact()
    shop.execute(f"UPDATE {table} SET code = 'bad' WHERE id = 9")
    for index in range(32):
        shop.execute(f"UPDATE {table} SET body = repeat('x', 10000000 + {index}) WHERE id = 1")
    shop.execute(f"UPDATE {table} SET body = NULL, code = '2' WHERE id IN (1, 9)")
    shop.wait_until_exact()
    [build] = shop.pipeline.list_builds(table)
    assert not shop.pipeline.read_views().records[build].repair_counts


def test_keys_of_rows_with_unlogged_values_change_during_copy_and_repair(shop, table):
    """The log omits an unchanged TOAST value, so a key change reads the row at the old key."""
    shop.execute(
        f"ALTER TABLE {table} ALTER code SET STORAGE EXTERNAL;"
        f"UPDATE {table} SET code = repeat(md5(code), 100) WHERE id <= 200"
    )
    add_sales_view(shop, table, "md5(s.code) AS digest")
    shop.wait_until_exact()
    [generation], has_ended = shop.pipeline.read_generations(table, "shop"), threading.Event()

    def change_keys():
        for index in itertools.count():
            shop.execute(f"UPDATE {table} SET id = id + 10000 WHERE id % 10000 = {index % 200 + 1}")
            if has_ended.is_set():
                return

    with ThreadPoolExecutor(1) as executor:
        changes = executor.submit(change_keys)
        try:
            shop.set_views(
                **shop.views,
                copied=f"SELECT id, code FROM shop.{table}",
                extended=f"SELECT id, code, amount FROM shop.{table}",
            )
            for view_name in ("copied", "extended"):
                assert shop.pipeline.wait_for(lambda name=view_name: shop.read_rows(name)).total() == 2000
            drop_slot(shop.url)
            shop.pipeline.wait_for(lambda: shop.pipeline.read_generations(table, "shop") == [generation + 1])
        finally:
            has_ended.set()
    changes.result()
    shop.wait_until_exact()


def test_views_at_different_positions_are_repaired(shop, table):
    add_sales_view(shop, table, "CAST(s.code AS INTEGER) AS code")
    shop.set_views(**shop.views, codes=f"SELECT id, code FROM shop.{table}")
    shop.wait_until_exact()
    shop.execute(f"UPDATE {table} SET code = 'bad' WHERE id = 9; DELETE FROM {table} WHERE id < 5")
    shop.pipeline.wait_for_status(table, "stale", "bad")
    shop.execute(f"UPDATE {table} SET code = '0' WHERE id > 1900")
    shop.wait_until_exact("codes")
    with shop.pipeline.pause_role("capture"):
        drop_slot(shop.url)
        shop.execute(f"UPDATE {table} SET code = id WHERE id = 9 OR id > 1950")
    shop.wait_until_exact()


def test_view_that_has_stopped_is_the_origin_build_of_its_correction(shop, table):
    add_sales_view(shop, table, "CAST(s.code AS INTEGER) AS code")
    shop.wait_until_exact()
    shop.execute(f"UPDATE {table} SET code = 'bad' WHERE id = 9; DELETE FROM {table} WHERE id < 5")
    shop.pipeline.wait_for_status(table, "stale", "bad")
    add_sales_view(shop, table, "s.code, s.amount")
    shop.wait_until_exact()


def test_unrelated_database_is_not_repaired_from(shop, tmp_path):
    shop.set_views(customers=CUSTOMERS_SQL)
    shop.pipeline.wait_for(lambda: len(shop.pipeline.read_views().catalog.definitions) == 1)
    shop.wait_until_exact()
    rows, [generation] = shop.read_rows("customers"), shop.pipeline.read_generations("customers", "shop")
    original_url = shop.url
    with PostgresServer(tmp_path / "postgres") as server:
        shop.source_url = server.url
        shop.set_views(**shop.views)
        shop.pipeline.wait_for_status("customers", "stale", "repair cannot start")
        assert shop.read_rows("customers") == rows

        shop.source_url = original_url
        shop.set_views(**shop.views)
        assert_customers_advance(shop)
        assert shop.pipeline.read_generations("customers", "shop") == [generation]

        # A restored dump has the tables, and lower offsets.
        shop.url = shop.source_url = server.url
        shop.execute(f"{_CREATE_CUSTOMERS_SQL}; DELETE FROM customers WHERE id = 5")
        shop.set_views(**shop.views)
        shop.wait_until_exact()
        assert shop.pipeline.read_generations("customers", "shop") == [generation + 1]
        assert_customers_advance(shop)
