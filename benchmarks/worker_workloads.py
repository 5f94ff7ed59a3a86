"""The tables, views and changes that `workers.py` runs."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.schema import Column, TableDescription, TableSchema

# A row is a function of its number `n` and its version `v`. Columns that use only `n` are never updated.
_MACROS = """
CREATE SCHEMA db;
CREATE MACRO uniform(seed, salt, count) AS (hash(hash(seed) // 2 + salt) % count::UBIGINT)::BIGINT;
CREATE MACRO zipf(seed, salt, count) AS floor(pow(count, uniform(seed, salt, 1e9) / 1e9))::BIGINT;
CREATE MACRO pick(seed, salt, words) AS words[1 + uniform(seed, salt, len(words))];
CREATE MACRO uuid_text(n) AS md5(n::VARCHAR)::UUID::VARCHAR;
"""


@dataclass(frozen=True)
class Table:
    """`columns` is a select list that starts with the primary key. `{rows}` is the workload's size."""

    row_share: float
    change_share: float
    columns: str
    key_length: int = 1
    has_error_columns: bool = False


_TIER = "pick(v, 1, ['basic', 'silver', 'gold', 'platinum']) AS tier"
_AMOUNT = "(uniform(v, 3, 1e6) / 100)::DECIMAL(12,2) AS amount"
_ORDERS = "n AS order_id, if(uniform(n, 1, 10) < 3, 0, zipf(n, 2, {rows} / 10)) AS customer_id, " + _AMOUNT
_TIERS = Table(0.1, 0, f"n AS customer_id, {_TIER}")
_LARGE_TIERS = Table(0.5, 0, _TIERS.columns)  # Too large to replicate if there are over 4 million orders.
_WIDE_COLUMNS = ", ".join(
    f"""uniform(n, {i}, 1e6) AS count{i}, uniform(n, 10 + {i}, 1e6) / 7 AS ratio{i},
    DATE '2025-01-01' + uniform(n, 20 + {i}, 900)::INT AS day{i}, 'label ' || zipf(n, {i}, 500) AS label{i}"""
    for i in range(10)
)

DEFINITIONS: dict[str, tuple[str, dict[str, Table]]] = {
    "freight": (
        """SELECT o.order_id, o.amount, s._id, s.city, t.tier, r.rate FROM db.orders o
        LEFT JOIN db.shipments s USING (order_id) LEFT JOIN db.tiers t USING (customer_id)
        LEFT JOIN db.rates r USING (carrier_id)""",
        {
            "orders": Table(1, 0.8, _ORDERS),
            "shipments": Table(
                0.3,
                0.2,
                """printf('%08x5f3a9c07e1%06x', 1700000000 + n // 100, n % 16777216) AS _id,
                n * 10 // 3 + uniform(n, 1, 6) AS order_id, zipf(n, 2, 2000) AS carrier_id,
                'City ' || zipf(v, 3, 500) AS city""",
            ),
            "tiers": _TIERS,
            "rates": Table(0.0002, 0, "n AS carrier_id, (uniform(v, 1, 1e4) / 100)::DECIMAL(12,2) AS rate"),
        },
    ),
    "all-columns": (
        """SELECT o.*, s.shipment_id, s.carrier_id, s.lane_id, s.status AS shipment_status, t.tier,
        t.discount, r.rate FROM db.orders o LEFT JOIN db.shipments s USING (order_id)
        LEFT JOIN db.tiers t USING (customer_id) LEFT JOIN db.rates r USING (carrier_id, lane_id)""",
        {
            "orders": Table(
                1,
                0.75,
                """n AS order_id, if(uniform(n, 1, 6) = 0, 0, zipf(n, 2, {rows} / 30)) AS customer_id,
                pick(v, 3, ['new', 'paid', 'ready', 'packed', 'shipped', 'returned', 'delivered']) AS status,
                uniform(v, 4, 1e6) AS amount, uniform(n, 5, 5e4) AS weight,
                1700000000000 + 10 * n AS created_at""",
            ),
            "shipments": Table(
                0.3,
                0.25,
                """n AS shipment_id, n * 10 // 3 + uniform(n, 1, 6) AS order_id,
                uniform(n, 2, 40) AS carrier_id, uniform(n, 3, 500) AS lane_id,
                pick(v, 4, ['held', 'moved', 'loaded', 'arrived']) AS status""",
            ),
            "tiers": Table(1 / 30, 0.0001, f"n AS customer_id, {_TIER}, uniform(v, 2, 2000) AS discount"),
            "rates": Table(
                1 / 300, 0.00002, "n // 500 AS carrier_id, n % 500 AS lane_id, uniform(v, 1, 1e4) AS rate", 2
            ),
        },
    ),
    "chain": (
        """SELECT l.line_id, l.quantity, i.total, a.balance FROM db.lines l
        JOIN db.invoices i USING (invoice_id) JOIN db.accounts a USING (account_id)""",
        {
            "lines": Table(
                1,
                0.6,
                "n AS line_id, uniform(n, 1, {rows} * 0.7) AS invoice_id, uniform(v, 2, 99) AS quantity",
            ),
            "invoices": Table(
                0.7,
                0.3,
                "n AS invoice_id, uniform(n, 3, {rows} / 2) AS account_id, uniform(v, 4, 1e6) AS total",
            ),
            "accounts": Table(0.5, 0.1, "n AS account_id, uniform(v, 5, 1e8) AS balance"),
        },
    ),
    "hot-key": (
        "SELECT o.*, t.tier FROM db.orders o LEFT JOIN db.tiers t USING (customer_id)",
        {"orders": Table(1, 1, _ORDERS), "tiers": _LARGE_TIERS},
    ),
    "hot-key-right": (
        "SELECT o.*, t.tier FROM db.tiers t LEFT JOIN db.orders o USING (customer_id)",
        {"orders": Table(1, 1, _ORDERS), "tiers": _TIERS},
    ),
    "null-key": (
        "SELECT o.*, t.tier FROM db.orders o LEFT JOIN db.tiers t USING (customer_id)",
        {"orders": Table(1, 1, _ORDERS.replace("< 3, 0,", "< 3, NULL,")), "tiers": _LARGE_TIERS},
    ),
    "wide": (
        "SELECT o.*, t.tier FROM db.orders o LEFT JOIN db.tiers t USING (customer_id)",
        {
            "orders": Table(1, 1, f"{_ORDERS}, {_WIDE_COLUMNS}, repeat('Call first. ', 15) || v AS note"),
            "tiers": _TIERS,
        },
    ),
    "text-keys": (
        """SELECT o.*, s.shipment_id, s.city, t.tier FROM db.orders o
        LEFT JOIN db.shipments s USING (order_id) LEFT JOIN db.tiers t USING (email)""",
        {
            "orders": Table(
                1,
                0.8,
                """uuid_text(n) AS order_id, 'buyer' || zipf(n, 1, {rows} / 10) || '@example.com' AS email,
                uniform(v, 2, 1e6) AS amount""",
            ),
            "shipments": Table(
                0.3,
                0.2,
                """uuid_text(-n) AS shipment_id, uuid_text(uniform(n, 1, {rows})) AS order_id,
                'City ' || zipf(v, 2, 500) AS city""",
            ),
            "tiers": Table(0.1, 0, f"'buyer' || n || '@example.com' AS email, {_TIER}"),
        },
    ),
    "computed": (
        """SELECT o.order_id, round(o.amount * 1.19, 2) AS gross,
        upper(t.tier) || '-' || o.customer_id AS tag,
        CASE WHEN o.amount > 5000 THEN 'large' ELSE 'small' END AS size
        FROM db.orders o LEFT JOIN db.tiers t ON t.customer_id = o.customer_id AND o.amount > 100
        WHERE o.amount > 10""",
        {"orders": Table(1, 1, _ORDERS), "tiers": _TIERS},
    ),
}
OPERATOR_VIEWS = {
    "sum": "SELECT customer_id, count(*), sum(amount), count(amount) FROM db.orders GROUP BY ALL",
    "float-sum": "SELECT customer_id, sum(floor(amount)::DOUBLE / 4) AS total FROM db.orders GROUP BY ALL",
    "min-max": "SELECT customer_id, min(amount), max(id) FROM db.orders GROUP BY ALL",
    "count-distinct": "SELECT customer_id, count(DISTINCT amount) FROM db.orders GROUP BY ALL",
    "first-rows": "FROM db.orders QUALIFY row_number() OVER (PARTITION BY customer_id ORDER BY id DESC) <= 3",
    "scalar-subquery": """SELECT id, amount,
        (SELECT sum(s.amount) FROM db.shipments s WHERE s.order_id = o.id) AS cost FROM db.orders o""",
    "not-exists": "FROM db.orders o WHERE NOT EXISTS (FROM db.shipments s WHERE s.order_id = o.id)",
    "not-in": "FROM db.orders WHERE id NOT IN (SELECT order_id FROM db.shipments)",
    "full-join": """SELECT o.id, o.amount, s.amount AS cost
        FROM db.orders o FULL JOIN db.shipments s ON s.order_id = o.id""",
    "union": "SELECT id, amount FROM db.orders UNION ALL SELECT order_id, amount FROM db.shipments",
    "unnest": "SELECT id, unnest([amount, amount + 1, amount + 2]) AS price FROM db.orders",
    "lag": "SELECT id, amount - lag(amount) OVER (PARTITION BY customer_id ORDER BY id) AS x FROM db.orders",
    "running-total": "SELECT id, sum(amount) OVER (PARTITION BY id // 10 ORDER BY id) AS x FROM db.orders",
    "rank": "SELECT id, rank() OVER (PARTITION BY id // 10 ORDER BY amount) AS x FROM db.orders",
    "moving-sum": """SELECT id, sum(amount) OVER (PARTITION BY customer_id ORDER BY id ROWS 6 PRECEDING) AS x
        FROM db.orders""",
    "as-of": """SELECT o.id, o.amount, s.amount AS cost FROM db.orders o
        ASOF LEFT JOIN db.shipments s ON s.id % 3 = o.customer_id % 3 AND 4 * s.id <= o.id""",
    "band-join": """SELECT o.id, o.amount, s.amount AS cost FROM db.orders o
        JOIN db.shipments s ON s.order_id BETWEEN o.id - 1 AND o.id + 1""",
    "range-join": """SELECT o.id, o.amount, s.amount AS cost FROM db.orders o
        JOIN db.shipments s ON o.id BETWEEN s.order_id - 1 AND coalesce(s.order_id, s.id) + 1""",
    "string-agg": "SELECT id // 10 AS k, string_agg(amount, ',' ORDER BY id) AS x FROM db.orders GROUP BY 1",
    "median": "SELECT id // 10 AS k, median(amount) AS x FROM db.orders GROUP BY 1",
    "large-median": "SELECT customer_id, median(amount) AS x FROM db.orders GROUP BY 1",
    "stddev": "SELECT customer_id, stddev(amount)::REAL AS x FROM db.orders GROUP BY 1",
    "rollup": "SELECT customer_id % 9 AS k, customer_id, sum(amount) FROM db.orders GROUP BY ROLLUP (1, 2)",
    "except": "SELECT id FROM db.orders EXCEPT SELECT order_id FROM db.shipments",
}
_OPERATOR_TABLES = {
    "orders": Table(1, 0.8, _ORDERS.replace("order_id", "id")),
    "shipments": Table(0.3, 0.2, f"n AS id, n * 10 // 3 + uniform(n, 1, 6) AS order_id, {_AMOUNT}"),
}
_ONLY_ORDERS = {"orders": replace(_OPERATOR_TABLES["orders"], change_share=1)}
DEFINITIONS |= {
    name: (sql, _OPERATOR_TABLES if "shipments" in sql else _ONLY_ORDERS)
    for name, sql in OPERATOR_VIEWS.items()
}
_FREIGHT_SQL, _FREIGHT_TABLES = DEFINITIONS["freight"]
DEFINITIONS["freight-error-columns"] = (
    _FREIGHT_SQL,
    {name: replace(table, has_error_columns=True) for name, table in _FREIGHT_TABLES.items()},
)


class Workload:
    """Generates the workload `name`, whose first table has `row_count` rows.

    Changes are 30% inserts, 65% updates and 5% deletes, mostly of recent rows. With `is_uniform` they are all
    updates, and every row is equally likely.
    """

    def __init__(self, name: str, row_count: int, is_uniform: bool) -> None:
        self.view_sql, tables = DEFINITIONS[name]
        self.tables = {key: table for key, table in tables.items() if f"db.{key}" in self.view_sql}
        self.connection = duckdb.connect(config={"arrow_large_buffer_size": True, "threads": 6})
        self.connection.execute(_MACROS)
        self._row_count = row_count
        self._is_uniform = is_uniform
        self._random = np.random.default_rng(1)
        self._versions: dict[str, np.ndarray] = {}

    def describe_table(self, name: str) -> TableDescription:
        relation = self._render_rows(name, np.arange(1), np.arange(1))
        columns = tuple(map(Column, relation.columns, map(str, relation.types)))
        primary_key = tuple(relation.columns[: self.tables[name].key_length])
        fallible = frozenset(relation.columns if self.tables[name].has_error_columns else ())
        schema = TableSchema("db", name, columns, primary_key)
        return TableDescription(schema, self._count_rows(name), fallible_columns=fallible)

    def read_chunks(self, name: str, chunk_size: int) -> Iterator[Changes]:
        rows = self._read_initial_rows(name).to_arrow_table()
        row_count = 1 + rows.num_rows * chunk_size // rows.nbytes
        for start in range(0, rows.num_rows, row_count):
            yield Changes.from_rows(rows.slice(start, row_count))

    def read_changes(self, name: str, total_count: int) -> tuple[Changes, np.ndarray]:
        """Return the table's share of `total_count` changes, and the ascending index of each among those."""
        count, row_count = int(total_count * self.tables[name].change_share), self._count_rows(name)
        if self._is_uniform:
            numbers, is_delete = self._random.integers(row_count, size=count), np.zeros(count, np.bool_)
        else:
            draws = self._random.random(count)
            distances = self._random.exponential(row_count / 20, count).astype(np.int64) * (draws >= 0.3)
            numbers = np.maximum(row_count - 1 + np.cumsum(draws < 0.3) - distances, 0)
            is_delete = draws >= 0.95
        versions = row_count + np.arange(count)
        self._versions[name] = np.concatenate([np.arange(row_count), np.full(count, -1)])
        self._versions[name][numbers] = np.where(is_delete, -1, versions)
        rows = self._render_rows(name, numbers, versions).to_arrow_table()
        indexes = np.sort(self._random.integers(total_count, size=count))
        return _build_changes(rows, is_delete), indexes

    def compute_expected_view(self) -> duckdb.DuckDBPyRelation:
        """Return the from-scratch join of the tables after all changes."""
        for name in self.tables:
            self._read_final_rows(name).create(f"db.{name}")
        return self.connection.sql(self.view_sql)

    def _count_rows(self, name: str) -> int:
        return max(1, round(self._row_count * self.tables[name].row_share))

    def _render_rows(self, name: str, numbers: np.ndarray, versions: np.ndarray) -> duckdb.DuckDBPyRelation:
        table = pa.table({"n": numbers, "v": versions})
        # DuckDB scans one batch with one thread.
        relation = self.connection.from_arrow(pa.Table.from_batches(table.to_batches(100_000), table.schema))
        return relation.project(self.tables[name].columns.format(rows=self._row_count))

    def _read_initial_rows(self, name: str) -> duckdb.DuckDBPyRelation:
        numbers = np.arange(self._count_rows(name))
        return self._render_rows(name, numbers, numbers)

    def _read_final_rows(self, name: str) -> duckdb.DuckDBPyRelation:
        numbers = np.flatnonzero(self._versions[name] >= 0)
        return self._render_rows(name, numbers, self._versions[name][numbers])


class CsvWorkload(Workload):
    """Reads the rows from `directory` instead, so that another system can be given the same ones.

    Each table has `NAME.load.csv` and `NAME.changes.csv`. Their first columns are `op` (D for a delete, B for
    a before-image, which is ignored, and anything else for a new row) and `sequence`, which counts from 1.
    """

    def __init__(self, name: str, row_count: int, directory: Path) -> None:
        super().__init__(name, row_count, is_uniform=False)
        self._directory = directory

    def read_changes(self, name: str, total_count: int) -> tuple[Changes, np.ndarray]:
        log = self._read_file(name, "changes").to_arrow_table()
        changes = _build_changes(log.drop_columns(["op", "sequence"]), log["op"].to_numpy() == "D")
        return changes, log["sequence"].to_numpy() - 1

    def _read_file(self, name: str, phase: str) -> duckdb.DuckDBPyRelation:
        return self.connection.read_csv(self._directory / f"{name}.{phase}.csv").filter("op <> 'B'")

    def _read_initial_rows(self, name: str) -> duckdb.DuckDBPyRelation:
        return self._read_file(name, "load").project("* EXCLUDE (op, sequence)")

    def _read_final_rows(self, name: str) -> duckdb.DuckDBPyRelation:
        key = ", ".join(self.describe_table(name).schema.primary_key)
        log = self._read_file(name, "load").union(self._read_file(name, "changes"))
        is_last = f"row_number() OVER (PARTITION BY {key} ORDER BY sequence DESC) = 1"
        return log.query("log", f"SELECT * EXCLUDE (op, sequence) FROM log QUALIFY {is_last} AND op <> 'D'")


def _build_changes(rows: pa.Table, is_delete: np.ndarray) -> Changes:
    return Changes(rows, np.where(is_delete, Operation.DELETE, Operation.UPSERT).astype(np.uint8))
