"""The engine and `crossfeed verify` choose the same of the rows that tie in an order."""

import numpy as np
import pytest
from msgspec.structs import replace

from crossfeed.model.changes import Changes
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.local_cluster import LocalCluster
from tests.engine.reference import assert_verification_passes
from tests.engine.test_error_cells import set_errors
from tests.planner.catalog import create_describer, plan_sql

COLUMNS = "id BIGINT; k BIGINT; rank BIGINT; v BIGINT; text VARCHAR"
ROWS = "SELECT range, range % 3, range % 2, range * 7 % 31, 'x' FROM range(30)"
FIRST = "QUALIFY row_number() OVER (PARTITION BY k ORDER BY rank) = 1"
VIEWS = {
    "distinct-on": "SELECT DISTINCT ON (k) k, v FROM db.t ORDER BY k, rank",
    "limit": "SELECT v FROM db.t ORDER BY rank LIMIT 4 OFFSET 1",
    "numbers": "SELECT v, row_number() OVER (PARTITION BY k) AS n FROM db.t QUALIFY n <= 3",
    "unused-columns": f"SELECT v FROM (FROM db.t {FIRST})",
    "computed": f"SELECT w FROM (SELECT k, rank, -v AS w, text::INT AS bad FROM db.t) {FIRST}",
    "union": f"SELECT v FROM (FROM db.t UNION ALL FROM db.u) {FIRST}",
    "join": f"SELECT t.v, u.v AS w FROM db.t LEFT JOIN db.u USING (k, rank) {FIRST}",
    "groups": "SELECT v % 10 AS g FROM db.t GROUP BY 1 ORDER BY count(*) LIMIT 3",
    "float-groups": "SELECT v / 2 AS g FROM db.t GROUP BY 1 ORDER BY count(*) LIMIT 3",
    "correlated": "SELECT id, (SELECT v FROM db.u WHERE u.k = t.k ORDER BY rank LIMIT 1) AS v FROM db.t",
}


@pytest.mark.parametrize("sql", VIEWS.values(), ids=VIEWS)
def test_choice_among_ties_depends_only_on_the_rows(sql, tmp_path):
    def read_rows(mirror, shard=0):
        return tables.read_rows(mirror)

    tables = LiteralTables(t=(COLUMNS, 30, ROWS), u=(COLUMNS, 30, ROWS))
    cluster = tables.load_view(sql)
    other = LocalCluster(cluster.plan, 3)
    other.apply({(item.name, 0): Changes.from_rows(read_rows(item)[::-1]) for item in other.plan.mirrors})
    assert count_view_rows(other) == count_view_rows(cluster)
    describe_table = create_describer(tables.descriptions)
    assert_verification_passes(other, {"report": sql}, describe_table, read_rows, tmp_path)


def test_tie_breaker_reads_no_further_column():
    [mirror] = plan_sql(VIEWS["unused-columns"], LiteralTables(t=(COLUMNS, 30, ROWS)).descriptions).mirrors
    assert mirror.table.arrow_schema.names == ["id", "k", "rank", "v"]


@pytest.mark.xfail(
    strict=True, reason="the engine ranks a row with an error cell last, and verify reads it as NULL"
)
def test_verification_agrees_about_tied_rows_with_error_cells(tmp_path):
    tables = LiteralTables(t=(COLUMNS, 30, ROWS))
    descriptions = [replace(tables.descriptions[0], fallible_columns=frozenset(["v"]))]
    sql = f"SELECT id, v FROM db.t {FIRST}"
    cluster = LocalCluster(plan_sql(sql, descriptions), 1)
    [mirror] = cluster.plan.mirrors
    rows = tables.database.sql("SELECT id, k, rank, v FROM db.t").to_arrow_table()
    changes = set_errors(Changes.from_rows(rows).conform_to(mirror.table), "v", np.arange(30) >= 6)
    cluster.apply({(mirror.name, 0): changes})
    assert len(count_view_rows(cluster)) == 3
    assert_verification_passes(
        cluster, {"report": sql}, create_describer(descriptions), lambda *_: changes.rows, tmp_path
    )
