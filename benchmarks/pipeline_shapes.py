"""PostgreSQL tables and views that are unlike the freight view, their load, and their from-scratch join."""

import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psycopg

from crossfeed.testbed.oracle import CHECKSUM_SQL, read_sample
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import get_executable

POSTGRES_SETTINGS = {"shared_buffers": "2GB", "max_wal_size": "4GB"}
ORDER_COLUMNS = """(random() ^ 3 * 1e6)::int8 AS customer_id, 'shipped' AS status,
    (random() * 1e4)::numeric(12,2) AS amount, 'EUR' AS currency, round(random() * 5e5) / 1e3 AS weight_kg,
    (random() * 200)::int AS item_count, random() < 0.5 AS is_express, to_timestamp(n / 10.0) AS created_at,
    current_date + (random() * 999)::int AS due_date, left(md5(n::text), 16) AS reference,
    repeat(md5(n::text), 2) AS note"""
WIDE_COLUMNS = ", ".join(
    f"(random() * 1e6)::int AS count{i}, random() AS ratio{i}, left(md5(random()::text), 12) AS label{i}, "
    f"(random() * 1e4)::numeric(12,2) AS price{i}"
    for i in range(10)
)
_AMOUNT = "(random() * 1e4)::numeric(12,2) AS amount"
_CLIENT_COUNT = 4


@dataclass(frozen=True)
class Table:
    """`columns` and `key` are expressions of the row's number `n`. `{rows}` is the shape's size.

    The primary key is named `id`. Every table has a column `amount`, which the load updates.
    """

    row_share: float
    change_weight: int
    columns: str
    key: str = "n::int8"


@dataclass(frozen=True)
class Shape:
    """A transaction's rows are updates, apart from `insert_share` and `delete_share` of them."""

    tables: dict[str, Table]
    views: list[str]
    row_count: int = 2_000_000
    changes_per_second: int = 40_000
    backlog_change_count: int = 2_000_000
    transaction_row_count: int = 100
    insert_share: float = 0
    delete_share: float = 0


def _build_foreign_key(row_share: float) -> str:
    return f"(1 + random() * {{rows}} * {row_share})::int8"


_ORDERS = {
    "orders": Table(1, 1, ORDER_COLUMNS.replace("1e6", "{rows} / 10")),
    "customers": Table(0.1, 0, f"'tier ' || n % 4 AS tier, {_AMOUNT}"),
}
_JOIN = "FROM erp.orders o LEFT JOIN erp.customers c ON c.id = o.customer_id"
_ORDERS_VIEW = f"SELECT o.id, o.status, o.amount, o.created_at, c.tier {_JOIN}"

SHAPES = {
    "chain": Shape(
        {
            "lines": Table(1, 6, f"{_build_foreign_key(0.7)} AS invoice_id, {_AMOUNT}"),
            "invoices": Table(0.7, 3, f"{_build_foreign_key(0.5)} AS account_id, {_AMOUNT}"),
            "accounts": Table(0.5, 1, _AMOUNT),
        },
        [
            """SELECT l.id, l.amount, i.amount AS total, a.amount AS balance FROM erp.lines l
            JOIN erp.invoices i ON i.id = l.invoice_id JOIN erp.accounts a ON a.id = i.account_id"""
        ],
        row_count=5_000_000,
    ),
    "wide": Shape(
        _ORDERS | {"orders": Table(1, 1, f"{_ORDERS['orders'].columns}, {WIDE_COLUMNS}")},
        [f"SELECT o.*, c.tier {_JOIN}"],
        row_count=1_000_000,
        changes_per_second=20_000,
        backlog_change_count=500_000,
    ),
    "used-first": Shape(
        _ORDERS | {"orders": Table(1, 1, f"{_ORDERS['orders'].columns}, {WIDE_COLUMNS}")}, [_ORDERS_VIEW]
    ),
    "used-last": Shape(
        _ORDERS | {"orders": Table(1, 1, f"{WIDE_COLUMNS}, {_ORDERS['orders'].columns}")}, [_ORDERS_VIEW]
    ),
    "text-keys": Shape(
        {
            "orders": Table(
                1,
                4,
                f"'buyer' || (random() ^ 3 * {{rows}} / 10)::int || '@example.com' AS email, {_AMOUNT}",
                "md5(n::text)",
            ),
            "shipments": Table(
                0.3, 1, f"md5({_build_foreign_key(1)}::text) AS order_id, {_AMOUNT}", "md5('s' || n)"
            ),
            "customers": Table(0.1, 0, _ORDERS["customers"].columns, "'buyer' || n || '@example.com'"),
        },
        [
            """SELECT o.*, s.id AS shipment_id, s.amount AS cost, c.tier FROM erp.orders o
            LEFT JOIN erp.shipments s ON s.order_id = o.id LEFT JOIN erp.customers c ON c.id = o.email"""
        ],
    ),
    "one-row": Shape(
        _ORDERS,
        [_ORDERS_VIEW],
        changes_per_second=20_000,
        backlog_change_count=500_000,
        transaction_row_count=1,
    ),
    "20-views": Shape(
        _ORDERS,
        [f"SELECT o.id, o.amount, c.tier {_JOIN} WHERE o.item_count >= {10 * index}" for index in range(20)],
        row_count=200_000,
        changes_per_second=5_000,
        backlog_change_count=500_000,
    ),
    "100-views": Shape(
        _ORDERS,
        [f"SELECT o.id, o.amount, c.tier {_JOIN} WHERE o.item_count >= {2 * index}" for index in range(100)],
        row_count=100_000,
        changes_per_second=2_000,
        backlog_change_count=0,
        transaction_row_count=10,
    ),
    "tiny": Shape(
        _ORDERS,
        [_ORDERS_VIEW],
        row_count=100,
        changes_per_second=10,
        backlog_change_count=0,
        transaction_row_count=1,
    ),
}
_SKEWED_CUSTOMER = "CASE WHEN random() < 0.3 THEN 0 ELSE random() ^ 3 * {rows} / 10 END::int8 AS customer_id"
SHAPES["appends"] = Shape(
    {"orders": Table(1, 1, f"{_SKEWED_CUSTOMER}, {_AMOUNT}")},
    ["SELECT id, sum(amount) OVER (PARTITION BY customer_id ORDER BY id) AS total FROM erp.orders"],
    row_count=10_000_000,
    backlog_change_count=0,
    transaction_row_count=400,
    insert_share=1,
)
OPERATOR_SHAPE = Shape(
    {
        "orders": Table(1, 4, f"{_SKEWED_CUSTOMER}, {_AMOUNT}"),
        "shipments": Table(0.3, 1, f"{_build_foreign_key(1)} AS order_id, {_AMOUNT}"),
    },
    [],
    transaction_row_count=400,
    insert_share=0.3,
    delete_share=0.05,
)


def run_pgbench(url: str, weights: Mapping[Path, int], transaction_count: int, rate: float) -> None:
    """Run the scripts that `weights` names. A `rate` of transactions per second sets a fixed schedule."""
    options = ["-n", f"-c{_CLIENT_COUNT}", f"-j{_CLIENT_COUNT}", "-Mprepared"]
    options += [f"-t{max(1, transaction_count // _CLIENT_COUNT)}", *([f"-R{rate}"] if rate else [])]
    options += [f"-f{path}@{weight}" for path, weight in weights.items()]
    subprocess.run([get_executable("pgbench"), *options, url], check=True, stdout=subprocess.DEVNULL)


def _format_transaction(shape: Shape, name: str, row_count: int) -> str:
    """Low numbers are updated most often. Each client has its own keys, so they do not deadlock."""

    def format_condition(fraction: str, count: int) -> str:
        number = f"1 + :client_id + {_CLIENT_COUNT} * floor({fraction} * {row_count // _CLIENT_COUNT})::int"
        numbers = f"SELECT {number} AS n FROM generate_series(1, {count})"
        return f"id = ANY(ARRAY(SELECT {table.key} FROM ({numbers})))"

    table, size = shape.tables[name], shape.transaction_row_count
    insert_count, delete_count = round(size * shape.insert_share), round(size * shape.delete_share)
    condition = format_condition("random() ^ 3", size - insert_count - delete_count)
    update = f"UPDATE {name} SET amount = random() * 1e4 WHERE {condition}"
    if insert_count + delete_count == 0:
        return update
    return f"""WITH deleted AS (DELETE FROM {name} WHERE {format_condition("random()", delete_count)}),
        inserted AS (INSERT INTO {name} SELECT {table.key}, {table.columns.format(rows=shape.row_count)}
            FROM (SELECT nextval('{name}_numbers') AS n FROM generate_series(1, {insert_count}))) {update}"""


class ShapeDatabase:
    """Creates the tables of `shape` at `url`. Scripts and copies of the tables go to `directory`."""

    def __init__(self, shape: Shape, url: str, directory: Path) -> None:
        self.views = {f"view{index}": sql for index, sql in enumerate(shape.views)}
        self._shape = shape
        self._url = url
        self._directory = directory
        self._script_weights = {}
        with psycopg.connect(url, autocommit=True) as connection:
            for name, table in shape.tables.items():
                row_count = round(shape.row_count * table.row_share)
                columns = table.columns.format(rows=shape.row_count)
                connection.execute(
                    f"CREATE TABLE {name} AS SELECT {table.key} AS id, {columns} "
                    f"FROM generate_series(1, {row_count}) AS n; ALTER TABLE {name} ADD PRIMARY KEY (id)"
                )
                connection.execute(f"CREATE SEQUENCE {name}_numbers START {row_count + 1}")
                path = directory / f"{name}.sql"
                path.write_text(_format_transaction(shape, name, row_count))
                self._script_weights[path] = table.change_weight
            connection.execute("VACUUM ANALYZE")
            connection.execute("ALTER DATABASE postgres SET plan_cache_mode = force_generic_plan")

    def write_changes(self, change_count: int, changes_per_second: float = 0) -> dict[str, int]:
        """Return the number of changed rows by source. A key that a transaction draws twice counts once."""
        size, initial_count = self._shape.transaction_row_count, self._count_changes()
        view_sql = " ".join(self.views.values())
        weights = {path: weight for path, weight in self._script_weights.items() if path.stem in view_sql}
        run_pgbench(self._url, weights, change_count // size, changes_per_second / size)
        return {"erp": self._count_changes() - initial_count}

    def _count_changes(self) -> int:
        with psycopg.connect(self._url, autocommit=True) as connection:
            # A backend flushes its statistics as it exits.
            while connection.execute(
                "SELECT FROM pg_stat_activity WHERE application_name = 'pgbench'"
            ).rowcount:
                pass
            [(count,)] = connection.execute(
                "SELECT sum(n_tup_ins + n_tup_upd + n_tup_del)::int8 FROM pg_stat_user_tables"
            )
        return count

    def check_views(self, pipeline: Pipeline) -> bool:
        """Return whether `pipeline` serves the join of the tables' current rows."""
        with pipeline.connect() as connection:
            samples = [read_sample(connection, name, fetch_rows=False) for name in self.views]
        actual = {sample.view_name: (sample.row_count, sample.checksum) for sample in samples}
        return actual == self._compute_checksums()

    def _compute_checksums(self) -> dict[str, tuple[int, str]]:
        """Return each view's row count and checksum, from DuckDB's join of the tables' current rows."""
        with psycopg.connect(self._url) as source, duckdb.connect() as database:
            database.execute("CREATE SCHEMA erp")
            for name in self._shape.tables:
                [(columns,)] = source.execute(
                    "SELECT string_agg(attname || ' ' || format_type(atttypid, atttypmod), ',' "
                    "ORDER BY attnum) FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0",
                    [name],
                )
                path = self._directory / f"{name}.csv"
                options = ["-X", f"-cCOPY {name} TO STDOUT CSV", f"-o{path}"]
                subprocess.run([get_executable("psql"), *options, self._url], check=True)
                database.execute(f"CREATE TABLE erp.{name} ({columns})")
                database.execute(f"COPY erp.{name} FROM '{path}' (HEADER false)")
                path.unlink()
            return {
                name: database.sql(CHECKSUM_SQL.format(view=f"({sql})")).fetchall()[0]
                for name, sql in self.views.items()
            }
