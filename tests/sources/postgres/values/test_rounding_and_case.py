"""Text beside a number is not rounded, and text keeps its collation and its type between views."""

from collections import Counter

import pytest

from crossfeed.model.changes import Changes
from crossfeed.model.dialects import PostgresSql
from crossfeed.model.errors import ConfigError
from crossfeed.planner.planner import plan_view
from tests.engine.literal_tables import count_view_rows
from tests.engine.local_cluster import LocalCluster
from tests.engine.reference import assert_verification_passes
from tests.planner.catalog import plan_sql
from tests.sources.checksum_checks import read_table

pytestmark = [pytest.mark.integration, pytest.mark.slow]

SCHEMA = """
CREATE TABLE items (
    id int PRIMARY KEY, price numeric(5,2), quote text, city varchar COLLATE "C", name text,
    code char(3), note varchar
);
INSERT INTO items VALUES (1, 1.01, '1.005', 'ÉVORA', 'ÉVORA', 'a', 'a '),
    (2, 2.5, '2.500', 'évora', 'Oslo', 'b', 'c'), (3, 0, '1e9', 'Oslo', NULL, NULL, NULL)
"""
# The SQL of a view, that of PostgreSQL if it differs, and that of the view `lower` if it reads one.
VIEWS = [
    ("SELECT id, price = quote, price NOT IN (quote, 7) FROM erp.items", "quote::numeric", None),
    ("SELECT a.id, b.id AS b FROM erp.items a JOIN erp.items b ON a.price = b.quote", "quote::numeric", None),
    ("""SELECT lower(name COLLATE "C") = 'évora', name COLLATE "C" ILIKE 'é%' FROM erp.items""", None, None),
    ("SELECT lower(city), upper(city || 'é'), city NOT ILIKE 'é%' FROM erp.items", None, None),
    (PostgresSql("SELECT lower(city), city ILIKE 'é%' AS x, city ~ '^.v' AS y FROM erp.items"), None, None),
    (
        "SELECT lower(max(city)), length(string_agg(DISTINCT city, '')) FROM erp.items",
        None,
        None,
    ),
    ("SELECT lower(x) FROM (SELECT city AS x FROM erp.items UNION SELECT name FROM erp.items) t", None, None),
    ("SELECT lower(x) FROM lower", None, PostgresSql("SELECT city || '.' AS x FROM erp.items")),
    (
        PostgresSql("SELECT lower(x) FROM lower"),
        None,
        "SELECT coalesce(city, '') AS x FROM erp.items GROUP BY 1",
    ),
    (
        "SELECT code = x FROM lower",
        None,
        PostgresSql("SELECT code, (note || '')::varchar AS x FROM erp.items"),
    ),
    ("SELECT code = x FROM lower", None, PostgresSql("SELECT code, note::text AS x FROM erp.items")),
    ("SELECT lower(string_agg(city, ',' ORDER BY id)) FROM erp.items", None, None),
    ("SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY id::numeric) FROM erp.items", None, None),
    (
        "SELECT lag(x, 1, 0.5) OVER (ORDER BY id)::text FROM (SELECT id, id::numeric AS x FROM erp.items) t",
        None,
        None,
    ),
    (
        PostgresSql(r"""SELECT city ~* '^o' AS a, city SIMILAR TO '_v%' AS b, city ~ '^\w+$' AS c,
            regexp_replace(city || ' x', '\s+', '_', 'g'), city ~ '[\s.]|\W' AS e,
            city !~* 'VO\S' AS d FROM erp.items"""),
        None,
        None,
    ),
]


def test_view_has_the_rows_of_postgres(create_database, tmp_path):
    database = create_database("LOCALE 'C.UTF-8' TEMPLATE template0")
    database.execute(SCHEMA)
    table = database.source.describe_table(["items"])
    rows, differences = read_table(database.source, table.schema), {}
    for index, (sql, quote_sql, lower_sql) in enumerate(VIEWS):
        view_sql = ({"lower": lower_sql} if lower_sql else {}) | {"report": sql}
        cluster = LocalCluster(plan_view("report", view_sql, lambda *_: table), 1)
        [mirror] = cluster.plan.mirrors
        changes = Changes.from_rows(rows.select(mirror.table.value_names)).conform_to(mirror.table)
        cluster.apply({(mirror.name, 0): changes})
        query = f"WITH lower AS ({lower_sql or 'SELECT'}) {sql.replace('quote', quote_sql or 'quote')}"
        if (actual := count_view_rows(cluster)) != Counter(database.execute(query.replace("erp.", ""))):
            differences[sql, lower_sql] = actual
        (directory := tmp_path / str(index)).mkdir()
        assert_verification_passes(
            cluster, view_sql, lambda *_: table, lambda *_, c=changes: c.rows, directory
        )
    assert not differences


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("main.age(created_at)", "time-dependent"),
        ("system.main.age(created_at)", "time-dependent"),
        ("""from_json(reference, '{"price": "DECIMAL"}')""", "without a precision"),
        ("""json_transform(reference, '["numeric[]"]')""", "without a precision"),
        ("""regexp_matches(status COLLATE "C", 'é', 'i')""", "ignores case"),
    ],
)
def test_expression_without_an_exact_result_is_refused(expression, message):
    with pytest.raises(ConfigError, match=message):
        plan_sql(f"SELECT {expression} AS value FROM erp.orders")


def test_float_in_a_json_structure_has_8_bytes():
    plan = plan_sql(
        """SELECT from_json(reference, '{"decimal": "FLOAT", "float": "real"}') AS x FROM erp.orders"""
    )
    assert plan.columns[0].type == 'STRUCT("decimal" DOUBLE, "float" FLOAT)'
