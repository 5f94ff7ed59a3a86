"""Planned views, run by the engine, have the names, types and rows that DuckDB gives their SQL."""

import itertools

import duckdb
import pytest

from crossfeed.model.changes import Changes
from crossfeed.model.schema import TableDescription
from crossfeed.model.types import get_carried_type
from tests.engine.local_cluster import LocalCluster
from tests.engine.reference import ReferenceDatabase
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

TABLE_VALUES = {
    build_table(
        "db.a",
        'id BIGINT; x INTEGER; s VARCHAR; j JSON; l INTEGER[]; st STRUCT(p INTEGER, "Q r" VARCHAR);'
        "ts TIMESTAMP WITH TIME ZONE; a0 INTEGER",
    ).schema: """(1, 5, '1', '{"k": {"B": [1]}}', [1, NULL], (1, 'NULL'), '2020-01-01 23:00:00+00', 7),
        (2, 0, 'aB', NULL, [], NULL, NULL, 1), (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""",
    build_table("db.b", "id INTEGER; x INTEGER; Kind VARCHAR").schema: "(1, 1, 'number'), (4, 5, NULL)",
    build_table("main.b", "id INTEGER; y DOUBLE").schema: "(1, 0.5), (2, 'nan')",
    build_table("other.b", "id INTEGER; z DATE").schema: "(1, '2020-02-02')",
}

VIEWS = {
    "star merges USING columns": "SELECT * EXCLUDE (x) FROM db.a LEFT JOIN db.b USING (id)",
    "qualified star keeps USING columns": "SELECT b.* FROM db.a LEFT JOIN db.b USING (id)",
    "qualified exclude": "SELECT * EXCLUDE (b.x, b.id) FROM db.a JOIN db.b ON a.id = b.id",
    "replace and rename": "SELECT * REPLACE (x + id AS x) RENAME (kind AS sort) FROM db.b",
    "natural join": "SELECT * FROM db.b NATURAL LEFT JOIN other.b o",
    "duplicate names in a subquery": "SELECT x, x_1, id_1 FROM (FROM db.a JOIN db.b ON a.x = b.x)",
    "aliased join": "SELECT j.p, j.kind FROM (db.a JOIN db.b USING (id)) j(p)",
    "column aliases": "WITH w(p, q) AS (FROM db.b) SELECT r, q, kind FROM w v(r)",
    "nested WITH shadows": "WITH w AS (FROM db.a) FROM (WITH w AS (SELECT id + 1 AS id FROM w) FROM w)",
    "tables with one name": "SELECT db.b.kind, other.b.z FROM db.b JOIN other.b ON db.b.id = other.b.id",
    "source named like a DuckDB schema": "SELECT b.y FROM main.b",
    "condition sees tables before a comma": "SELECT s, kind, z FROM db.a, db.b LEFT JOIN other.b o "
    "ON o.id = a.id WHERE a.x = b.x",
    "case of names": 'SELECT A.ID, "KIND", a.x AS "Say ""x""", A.X + 1 FROM DB.A JOIN db.b USING (Id)',
    "unnamed column of a subquery": 'SELECT "(x + 1)" FROM (SELECT x + 1 FROM db.a)',
    "column precedes lateral alias": "SELECT x + 1 AS x, x * 2 AS y, y + alias.x AS z FROM db.a WHERE y > 0",
    "lateral literal adapts its type": "SELECT 1 AS one, one + 1::TINYINT AS two FROM db.a",
    "subquery literal keeps its type": "SELECT one + 1::TINYINT FROM (SELECT 1 AS one FROM db.a)",
    "NULL column of a subquery": "SELECT n + 1, coalesce(n, s) FROM (SELECT NULL AS n, s FROM db.a)",
    "padded expressions": "SELECT a.id, one, k FROM db.a LEFT JOIN "
    "(SELECT id + 1 AS id, 1 AS one, coalesce(kind, 'none') AS k FROM db.b) USING (id)",
    "anti-join pattern": "SELECT a.id FROM db.a LEFT JOIN db.b USING (id) WHERE b.id IS NULL",
    "constant conditions": "SELECT a.id, kind FROM db.a LEFT JOIN db.b ON a.id = b.id AND false WHERE 1",
    "JSON": "SELECT j, j->'k'->>'B', j.k.B, (j).k FROM db.a",
    "struct": 'SELECT st, a.st.p, st."Q r", to_json(struct_pack(x, s)) FROM db.a',
    "lambda named like an argument": "SELECT list_transform(l, lambda a0: a0 + x), "
    "[x + a0 FOR x IN l] FROM db.a",
    "method call": "SELECT a.s.upper().reverse() FROM db.a",
    "text that resembles a placeholder": "SELECT s || 'operand_0 a0 '' --' FROM db.a",
    "time zone": "SELECT ts::DATE, ts AT TIME ZONE 'Asia/Tokyo', age(ts, ts), year(ts) FROM db.a",
    "collation in a filter": "SELECT s COLLATE nocase AS t FROM db.a WHERE t = 'ab'",
    "collation in a second equality": "SELECT a.s FROM db.a JOIN db.a c ON a.id = c.id "
    "AND a.s COLLATE nocase = upper(c.s)",
    "types with no flat form": "SELECT x::HUGEINT * 2, to_days(x), [s], ts::TIMESTAMP_NS FROM db.a",
}

# `CAST(s AS INTEGER)` fails for the row that each of these removes first.
GUARDED_CASTS = {
    "by a join": "SELECT a.id FROM db.a JOIN db.b USING (id) WHERE CAST(s AS INTEGER) > 0",
    "by a subquery's filter": "FROM (SELECT CAST(s AS INTEGER) AS n FROM db.a WHERE x + 1 > 1) WHERE n > 0",
    "key, by an earlier join": "SELECT y FROM db.a JOIN db.b USING (id) "
    "JOIN main.b m ON CAST(s AS INTEGER) = m.id",
    "key, by a filter on a padded column": "SELECT y FROM (SELECT s FROM db.a LEFT JOIN db.b USING (id) "
    "WHERE kind = 'number') JOIN main.b m ON CAST(s AS INTEGER) = m.id",
    "left join condition, by a filter": "SELECT m.y FROM (FROM db.a WHERE x > 0) LEFT JOIN main.b USING (id) "
    "LEFT JOIN main.b m ON m.id = b.id AND CAST(s AS INTEGER) > 0",
    "right key, by a condition": "SELECT s FROM db.b LEFT JOIN db.a ON a.x > 0 AND CAST(s AS INTEGER) = b.id",
}

KEY_VALUES = {
    "BOOLEAN": ["true", "false"],
    "TINYINT": ["1", "-1"],
    "BIGINT": ["1", "-1", "0", "16777217", "9007199254740993"],
    "UINTEGER": ["1", "4294967295"],
    "UBIGINT": ["1", "18446744073709551615"],
    "HUGEINT": ["1", "-1", "18446744073709551615"],
    "DECIMAL(4,1)": ["1", "0.1"],
    "DECIMAL(38,3)": ["1", "0.1", "0.101"],
    "FLOAT": ["0.1", "-0.0", "nan", "16777216"],
    "DOUBLE": ["0.1", "0", "nan", "9007199254740992"],
}
TEMPORAL_KEY_VALUES = {
    "DATE": ["2020-01-01"],
    "TIMESTAMP": ["2020-01-01", "2020-01-01 00:00:00.000001"],
    "TIMESTAMP_NS": ["2020-01-01", "2020-01-01 00:00:00.000000001"],
    "TIMESTAMP WITH TIME ZONE": ["2020-01-01 00:00:00+00", "2020-01-01 00:00:00+01"],
}
KEY_PAIRS = [
    *itertools.combinations_with_replacement(KEY_VALUES.items(), 2),
    *itertools.combinations(TEMPORAL_KEY_VALUES.items(), 2),
    (("VARCHAR", ["1", "01", " 1"]), ("BIGINT", ["1"])),
    (("VARCHAR", ["0A" * 16]), ("UUID", ["0a" * 16])),
    (("VARCHAR", ["{}", "{ }"]), ("JSON", ["{}"])),
    (("VARCHAR", ["a"]), ("ENUM('a', 'b')", ["a", "b"])),
    (
        ("INTERVAL", ["1 month", "-1 day", "1 day -1 hour"]),
        ("INTERVAL", ["720 hours", "-24 hours", "23 hours"]),
    ),
]


def run_view(sql, table_values):
    """Return a cluster that maintains `sql` and a reference database, both loaded with `table_values`."""
    reference, rows_by_table = ReferenceDatabase(), {}
    with duckdb.connect(config={"threads": 1}) as connection:
        for schema, values in table_values.items():
            definitions = ", ".join(f"{column.name} {column.type}" for column in schema.columns)
            connection.execute(f"CREATE OR REPLACE TABLE t ({definitions}); INSERT INTO t VALUES {values}")
            casts = ", ".join(f"{c.name}::{get_carried_type(c.type)} AS {c.name}" for c in schema.columns)
            rows = connection.sql(f"SELECT {casts} FROM t").to_arrow_table().cast(schema.arrow_schema)
            rows_by_table[schema.source, schema.name] = rows
            reference.store_table(schema, rows)
    plan = plan_sql(sql, [TableDescription(schema, 10) for schema in table_values])
    cluster = LocalCluster(plan, worker_count=3)
    cluster.apply(
        {
            (mirror.name, 0): Changes.from_rows(
                rows_by_table[mirror.table.source, mirror.table.name].select(mirror.table.arrow_schema.names)
            )
            for mirror in plan.mirrors
        }
    )
    return cluster, reference


@pytest.mark.parametrize("sql", VIEWS.values(), ids=VIEWS)
def test_view_equals_duckdb(sql):
    cluster, reference = run_view(sql, TABLE_VALUES)
    reference.create_view("report", sql)
    reference.assert_view_equals("report", cluster)
    assert cluster.read_view().num_rows > 0


@pytest.mark.parametrize("sql", GUARDED_CASTS.values(), ids=GUARDED_CASTS)
def test_guarded_cast_never_sees_the_removed_row(sql):
    cluster, reference = run_view(sql, TABLE_VALUES)
    reference.create_view("report", sql.replace("CAST", "TRY_CAST"))
    reference.assert_view_equals("report", cluster)


@pytest.mark.parametrize(
    "clause", ["WHERE CAST(s AS INTEGER) > 0", "JOIN db.b ON s = b.id", "LEFT JOIN db.b ON s = b.id"]
)
def test_unguarded_cast_stops_the_view_instead_of_dropping_the_row(clause):
    cluster, _ = run_view(f"SELECT a.id FROM db.a {clause}", TABLE_VALUES)
    [error] = cluster.errors.blocking.examples
    assert (error.table, error.key) == ("db.a", "id = 2") and "aB" in error.cause


def test_bare_null_column_is_stored_as_integer():
    cluster, _ = run_view("SELECT NULL AS n FROM db.b", TABLE_VALUES)
    assert cluster.plan.columns[0].type == "INTEGER"
    assert cluster.read_view().to_pydict() == {"n": [None, None]}


@pytest.mark.parametrize("sides", KEY_PAIRS, ids=lambda sides: f"{sides[0][0]} = {sides[1][0]}")
def test_keys_of_different_types_match_as_in_duckdb(sides):
    table_values = {
        build_table(f"db.{name}", f"id INTEGER; k {key_type}").schema: ", ".join(
            f"({index}, '{value}')" for index, value in enumerate(values)
        )
        for name, (key_type, values) in zip("ab", sides, strict=True)
    }
    sql = "SELECT a.id, b.id AS match_id FROM db.a LEFT JOIN db.b ON a.k = b.k"
    cluster, reference = run_view(sql, table_values)
    reference.create_view("report", sql)
    reference.assert_view_equals("report", cluster)
