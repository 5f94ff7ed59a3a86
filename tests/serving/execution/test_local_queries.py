"""A query that is planned into scans of the store has the types and rows that plain DuckDB gives."""

import random
import re
from collections import Counter
from functools import partial

import duckdb
import pyarrow as pa
import pytest

from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.stored_view import StoredView
from crossfeed.model.types import get_arrow_type, quote_identifier
from crossfeed.serving.execution.local_query import LocalQuery
from crossfeed.serving.sql.functions import read_function_classes
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable
from tests.serving.gateway import compute_view_rows
from tests.serving.planned_queries import QUERY_LINES, TYPED_VALUES, VIEWS, generate_query

TIME_ZONE = "America/New_York"
EVENTS_SQL = """
    SELECT i AS id, (i * 7 % 1000)::INTEGER AS customer_id, (i % 9973 * 0.25)::DECIMAL(12,2) AS amount,
        if(i % 11 = 0, NULL, i % 97 / 8 - 3) AS weight, ['gold', 'silver', NULL][i % 3 + 1] AS tier,
        TIMESTAMPTZ '2024-10-20 00:00:00+00' + to_seconds(i * 37) AS created_at
    FROM range(60000) t(i)
"""
EXTREMES_SQL = "SELECT unnest(['inf', '-inf', '-0', '1e308', NULL])::DOUBLE AS x UNION ALL FROM range(9000)"


class ComparedViews:
    def __init__(self, context, pool, views):
        self._context, self._versions = context, {}
        self._expected, self._actual = (open_database(Optimizer.SAFE, threads=2) for _ in range(2))
        self._functions = read_function_classes(self._actual, "unused")
        for database in (self._expected, self._actual):
            database.execute(f"CREATE SCHEMA public; USE public; SET TimeZone = '{TIME_ZONE}'")
        for name, sql in views.items():
            self._expected.execute(f"CREATE TABLE {quote_identifier(name)} AS {sql}")
            self._actual.execute(f"CREATE TABLE {quote_identifier(name)} AS FROM ({sql}) LIMIT 0")
            columns, rows = compute_view_rows(sql)
            fields = [(f"c{index}", get_arrow_type(column.type)) for index, column in enumerate(columns)]
            schema = pa.schema([("id0", pa.int64()), ("id1", pa.int64()), *fields])
            rows = rows.rename_columns(schema.names).cast(schema)
            table = StoredTable(pool, StoredView.from_flat_relation("fact", 2, columns))
            table.apply_delta({"fact": RelationDelta(rows.select([0, 1]).slice(0, 0), [rows])})
            self._versions[name] = table.freeze_version()

    def check_query(self, sql):
        """Return the explanations of the scans, or None if DuckDB rejects `sql`."""
        try:
            expected = fetch_result(self._expected, sql)
        except (duckdb.Error, UnicodeDecodeError):
            return None
        query = LocalQuery(
            self._context, self._actual, self._versions, self._functions, TIME_ZONE, lambda: None
        )
        query.explains = True
        planned_sql = query.run_query(partial(query.plan_text, sql))
        query.register_tables()
        assert fetch_result(self._actual, planned_sql) == expected, sql
        query.close()
        return query.explanations


def fetch_result(database, sql):
    """Floats are rounded. The factor moves those with few digits away from a tie."""
    types = list(map(str, database.sql(sql).types))
    outputs = [
        f"replace(printf('%.8g', #{number} * pi() + 0), '-nan', 'nan')"
        if name == "DOUBLE"
        else f"#{number}::VARCHAR"
        for number, name in enumerate(types, 1)
    ]
    return types, Counter(database.execute(f"SELECT {', '.join(outputs)} FROM ({sql})").fetchall())


@pytest.fixture(scope="module")
def views(context, tmp_path_factory):
    pool = BufferPool(tmp_path_factory.mktemp("store") / "buffers", 2**30)
    return ComparedViews(context, pool, VIEWS | {"events": EVENTS_SQL, "extremes": EXTREMES_SQL})


def test_query_shapes(views):
    for line in QUERY_LINES[: QUERY_LINES.index("SELECT sum(city::INTEGER) FROM freight")]:
        assert views.check_query(re.sub(r"^\d+ ", "", line)) is not None or "crossfeed" in line, line


def test_random_queries(views):
    assert all(views.check_query(generate_query(random.Random(seed))) for seed in range(100))


@pytest.mark.parametrize("index", range(len(TYPED_VALUES)), ids=list(TYPED_VALUES))
def test_column_type(views, index):
    for template in (
        "SELECT {0}, count(*), count(DISTINCT {0}), min({0}) FILTER (id > 9) FROM typed GROUP BY 1",
        "SELECT id FROM typed WHERE {0} IN (SELECT {0} FROM typed WHERE id < 2)",
        "SELECT id FROM typed WHERE {0} NOT IN (SELECT {0} FROM typed WHERE id IN (2, 3))",
    ):
        assert views.check_query(template.format(f"c{index}"))
    for call in ("sum({})", "avg({})", "median({})", "quantile_disc({}, 0.3)", "quantile_cont({}, 0.35)"):
        views.check_query(f"SELECT id % 2, {call.format(f'c{index}')} FROM typed GROUP BY 1")


def test_computed_nan_is_greater_than_any_number(views):
    assert views.check_query("SELECT count(*) FILTER (x - x > 5) FROM extremes")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT tier, count(*), sum(amount), avg(weight), count(tier) FILTER (id > 5) FROM events GROUP BY 1",
        "SELECT date_trunc('day', created_at), count(DISTINCT tier), median(amount) FROM events GROUP BY 1",
        "SELECT hour(created_at AT TIME ZONE 'Asia/Kathmandu') AS h, max(id) FROM events GROUP BY ROLLUP (h)",
        "SELECT count(*) FROM events WHERE created_at::DATE = '2024-11-03'",
        "SELECT count(*) FROM events WHERE created_at::DATE BETWEEN DATE '2024-10-25' AND DATE '2024-10-27'",
        "SELECT count(*) FROM events WHERE customer_id NOT IN (1, NULL)",
        "SELECT count(*) FROM events WHERE amount > (SELECT avg(amount) FROM events)",
        "WITH e AS (SELECT tier, id * 2 AS x FROM events) SELECT max(sum(x)) OVER () FROM e GROUP BY tier",
        "SELECT tier, sum(amount) FROM events JOIN (SELECT max(id) % 9 AS customer_id FROM events) m "
        "USING (customer_id) GROUP BY 1",
    ],
)
def test_query_that_the_kernel_computes(views, sql):
    assert all("by the kernel" in line for line in views.check_query(sql))
