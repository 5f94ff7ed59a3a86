"""The engine and `crossfeed verify` choose the same of the rows that tie in an order."""

from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from crossfeed.model.changes import Changes
from crossfeed.model.errors import DataError
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.local_cluster import LocalCluster
from tests.engine.reference import assert_verification_passes
from tests.engine.test_error_cells import set_errors
from tests.planner.catalog import create_describer, plan_sql

pytestmark = pytest.mark.slow

COLUMNS = "id BIGINT; k BIGINT; rank BIGINT; v BIGINT; text VARCHAR"
ROWS = "SELECT range, range % 3, range % 2, range * 7 % 31, 'x' FROM range(30)"
FIRST = "QUALIFY row_number() OVER (PARTITION BY k ORDER BY rank) = 1"
VIEWS = {
    "distinct-on": "SELECT DISTINCT ON (k) k, v FROM db.t ORDER BY k, rank",
    "limit": "SELECT v FROM db.t ORDER BY rank LIMIT 4 OFFSET 1",
    "numbers": "SELECT v, row_number() OVER (PARTITION BY k) AS n FROM db.t QUALIFY n <= 3",
    "unused-columns": f"SELECT v FROM (FROM db.t {FIRST})",
    "computed": f"SELECT w FROM (SELECT k, rank, -v AS w, text::INT AS bad FROM db.t) {FIRST}",
    "failure": f"SELECT v FROM (SELECT *, coalesce((v * 20)::TINYINT, 0) AS bad FROM db.t) {FIRST}",
    "union": f"SELECT v FROM (FROM db.t UNION ALL FROM db.u) {FIRST}",
    "join": f"SELECT t.v, u.v AS w FROM db.t LEFT JOIN db.u USING (k, rank) {FIRST}",
    "unnest": f"SELECT l, e FROM (SELECT k, rank, [v, 1] AS l FROM db.t), unnest(l) u(e) {FIRST}",
    "padded-unnest": f"""SELECT v, e FROM db.t FULL JOIN (
        SELECT id * 2 AS id, l, e FROM (SELECT id, [v, 1] AS l FROM db.u), unnest(l) u(e)
    ) USING (id) {FIRST}""",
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


@pytest.mark.parametrize("sql", [VIEWS["unused-columns"], f"SELECT e FROM db.t, unnest([v]) u(e) {FIRST}"])
def test_tie_breaker_reads_no_further_column(sql):
    [mirror] = plan_sql(sql, LiteralTables(t=(COLUMNS, 30, ROWS)).descriptions).mirrors
    assert mirror.table.arrow_schema.names == ["id", "k", "rank", "v"]


LOWER_VIEWS = {
    "distinct-on": "SELECT DISTINCT ON (k) id, v, text FROM db.t ORDER BY k, rank",
    "limit": "SELECT id, v, text FROM db.t ORDER BY rank LIMIT 4",
    "lag": "SELECT lag(id) OVER (ORDER BY rank) * id AS id, v, text FROM db.t",
    "as-of": "SELECT u.id, u.v, u.text FROM db.t ASOF JOIN db.u ON t.k = u.k AND t.rank >= u.rank",
    "union": f"SELECT id, v, text FROM (FROM db.t UNION ALL FROM db.u) {FIRST}",
    "two-levels": "SELECT id, v, text FROM numbered ORDER BY n LIMIT 2",
}


@pytest.mark.parametrize("sql", LOWER_VIEWS.values(), ids=LOWER_VIEWS)
def test_reader_of_a_view_gets_its_choice_among_ties(sql, tmp_path):
    def read_rows(mirror, shard=0):
        return tables.read_rows(mirror)

    def compute_rows(view_sql):
        cluster = LocalCluster(plan_sql(view_sql, tables.descriptions, **views), 2)
        cluster.apply({(item.name, 0): Changes.from_rows(read_rows(item)) for item in cluster.plan.mirrors})
        return cluster, sorted(str(row[0]) for row in count_view_rows(cluster).elements())

    tables = LiteralTables(t=(COLUMNS, 30, ROWS), u=(COLUMNS, 30, ROWS))
    views = {"lower": sql, "numbered": "SELECT *, row_number() OVER (PARTITION BY k) AS n FROM db.t"}
    cluster, actual = compute_rows(reader_sql := "SELECT id FROM lower")
    assert actual == compute_rows(sql)[1]
    describe_table = create_describer(tables.descriptions)
    assert_verification_passes(cluster, views | {"report": reader_sql}, describe_table, read_rows, tmp_path)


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


GUARDED = "CASE WHEN rank < 0 THEN v END AS v"
VIEWS_WITH_ERRORS = {
    "losers": f"SELECT id, v FROM db.t {FIRST}",
    "winners": f"SELECT id, {GUARDED} FROM db.t WHERE id >= 6 {FIRST}",
    "numbers": f"SELECT id, {GUARDED}, row_number() OVER (PARTITION BY k) AS n FROM db.t QUALIFY n <= 5",
    "alias": "SELECT v, row_number() OVER (PARTITION BY k) AS n, n + 1 AS m FROM db.t QUALIFY n <= 2",
    "offset": f"SELECT id, {GUARDED} FROM db.t ORDER BY rank LIMIT 4 OFFSET 2",
    "distinct-on": "SELECT DISTINCT ON (k) id, coalesce(v, 0) AS v FROM db.t",
    "union": f"""SELECT id, v FROM (
        SELECT id, k, rank, coalesce(v, 0) AS v FROM db.t UNION ALL SELECT -id, k, rank, v FROM db.t
    ) {FIRST}""",
    "nested": f"SELECT id, v FROM (FROM db.t {FIRST}) ORDER BY rank LIMIT 2",
    "correlated": "SELECT id, (SELECT v FROM db.t u WHERE u.k = t.k ORDER BY rank LIMIT 1) AS v FROM db.t",
    "groups": f"SELECT v FROM (FROM db.t {FIRST}) GROUP BY v ORDER BY count(*) LIMIT 2",
}


def load_view_with_errors(sql, worker_count, directory):
    """Return the cluster, and a function that verifies it. From `id` 6 on, `v` is an error cell."""
    tables = LiteralTables(t=(COLUMNS, 30, ROWS))
    descriptions = [replace(tables.descriptions[0], fallible_columns=frozenset(["v"]))]
    cluster = LocalCluster(plan_sql(sql, descriptions), worker_count)
    [mirror] = cluster.plan.mirrors
    rows = tables.database.sql("FROM db.t").to_arrow_table().select(mirror.table.value_names)
    changes = set_errors(Changes.from_rows(rows).conform_to(mirror.table), "v", np.arange(30) >= 6)
    cluster.apply({(mirror.name, 0): changes})
    assert count_view_rows(cluster)
    return cluster, lambda: assert_verification_passes(
        cluster, {"report": sql}, create_describer(descriptions), lambda *_: changes.rows, directory
    )


@pytest.mark.parametrize("sql", VIEWS_WITH_ERRORS.values(), ids=VIEWS_WITH_ERRORS)
def test_verification_accepts_the_choice_among_tied_rows_with_errors(sql, tmp_path):
    _, verify_view = load_view_with_errors(sql, 3, tmp_path)
    verify_view()


def test_verification_rejects_a_stored_choice_that_violates_the_order(tmp_path):
    sql = VIEWS_WITH_ERRORS["losers"]
    cluster, verify_view = load_view_with_errors(sql, 1, tmp_path)
    reversed_cluster, _ = load_view_with_errors(sql.replace("BY rank", "BY rank DESC"), 1, tmp_path)
    cluster.stored, cluster.dataflows = reversed_cluster.stored, reversed_cluster.dataflows
    with pytest.raises(AssertionError, match="in the view but not in the join', row_count=3"):
        verify_view()


ERROR_BRANCH = "SELECT id, k, rank, coalesce(v, 0) AS v FROM db.t WHERE id >= 6"
ERROR_UNION = f"SELECT id, {GUARDED} FROM ({ERROR_BRANCH} UNION ALL {ERROR_BRANCH}) {FIRST}"


@pytest.mark.xfail(strict=True, raises=DataError, reason="the union stores NULL where verify computes 0")
def test_verification_accepts_a_winner_with_an_error_that_a_union_has_stored(tmp_path):
    _, verify_view = load_view_with_errors(ERROR_UNION, 1, tmp_path)
    verify_view()


def test_winner_that_an_error_cell_makes_unidentifiable_is_not_a_difference(tmp_path):
    _, verify_view = load_view_with_errors(ERROR_UNION, 1, tmp_path)
    with pytest.raises(DataError, match="which tied rows"):
        verify_view()


def verify_winners_with_failures(directory):
    tables = LiteralTables(t=(COLUMNS, 30, ROWS))
    sql = f"""SELECT id FROM (
        SELECT id, k, rank, coalesce(bad, 0) AS unused FROM (SELECT *, (id + 200)::TINYINT AS bad FROM db.t)
    ) {FIRST}"""
    verify_literal_view(tables, tables.load_view(sql), sql, directory)


@pytest.mark.xfail(strict=True, raises=DataError, reason="the stage stores NULL where verify computes 0")
def test_verification_accepts_a_winner_with_a_failure_in_a_subquery(tmp_path):
    verify_winners_with_failures(tmp_path)


def test_winner_that_a_failure_makes_unidentifiable_is_not_a_difference(tmp_path):
    with pytest.raises(DataError, match="which tied rows"):
        verify_winners_with_failures(tmp_path)


def test_unidentifiable_winner_without_errors_is_a_difference(tmp_path):
    tables, sql = LiteralTables(t=(COLUMNS, 30, ROWS)), VIEWS["distinct-on"]
    cluster = tables.load_view(sql)
    tables.database.execute("UPDATE db.t SET v = v + 100")
    with pytest.raises(AssertionError, match="in the view but not in the join', row_count=3"):
        verify_literal_view(tables, cluster, sql, tmp_path)


def verify_literal_view(tables, cluster, sql, directory):
    describe_table = create_describer(tables.descriptions)
    assert_verification_passes(
        cluster, {"report": sql}, describe_table, lambda mirror, _: tables.read_rows(mirror), directory
    )


def test_verification_tells_a_loser_with_an_error_from_an_equal_winner_with_null(tmp_path):
    rows = "SELECT id, v FROM db.t UNION ALL SELECT id, NULL FROM db.t"
    _, verify_view = load_view_with_errors(f"FROM ({rows}) ORDER BY id < 0 LIMIT 20", 1, tmp_path)
    verify_view()


TWO_WINDOWS = """SELECT row_number() OVER (PARTITION BY k ORDER BY rank) AS a,
    row_number() OVER (ORDER BY rank) AS b
    FROM (SELECT k, rank FROM db.t UNION ALL SELECT k, rank FROM db.u)"""


def test_pairing_of_equal_rows_by_two_windows_is_not_a_difference(tmp_path):
    tables = LiteralTables(t=(COLUMNS, 30, ROWS), u=(COLUMNS, 30, ROWS))
    with suppress(DataError):  # DuckDB may also choose the engine's pairs.
        verify_literal_view(tables, tables.load_view(TWO_WINDOWS, 3), TWO_WINDOWS, tmp_path)


def test_wrong_row_of_two_windows_over_distinct_rows_is_a_difference(tmp_path):
    tables = LiteralTables(t=(COLUMNS, 30, ROWS), u=(COLUMNS, 30, ROWS))
    tables.database.execute("UPDATE db.t SET k = id; UPDATE db.u SET k = -1 - id")
    cluster = tables.load_view(TWO_WINDOWS, 3)
    verify_literal_view(tables, cluster, TWO_WINDOWS, tmp_path)
    tables.database.execute("DELETE FROM db.t WHERE id = 0")
    with pytest.raises(AssertionError, match="in the view but not in the join"):
        verify_literal_view(tables, cluster, TWO_WINDOWS, tmp_path)


def test_tied_right_rows_of_an_as_of_join_with_error_cells_are_not_a_difference(tmp_path):
    sql = "SELECT a.id, b.v FROM db.t a ASOF JOIN db.t b ON a.k = b.k AND a.rank >= b.rank"
    with pytest.raises(DataError, match="which tied rows"):
        load_view_with_errors(sql, 2, tmp_path)[1]()
