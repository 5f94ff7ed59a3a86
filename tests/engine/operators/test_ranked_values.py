"""`min` and `max` over each group's distinct values, against DuckDB."""

from random import Random

import numpy as np
import pytest

from crossfeed.planner.clauses import derived
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.operators.test_operators import SEED_COUNT, check_through_faults
from tests.engine.random_view import RandomView

VIEWS = [
    "SELECT name, min(d) AS low, max(d) AS high, count(DISTINCT d) n, sum(d) total FROM db.t0 GROUP BY ALL",
    "SELECT max(a.d) FILTER (b.n > 0) high, min(b.n > 1) low FROM db.t0 a LEFT JOIN db.t1 b ON a.k = b.k",
    "SELECT d, max(d) AS same, min(1) AS one FROM db.t0 GROUP BY ROLLUP (d, name)",
    "SELECT id FROM db.t0 JOIN (SELECT k, max(d) AS high FROM db.t1 GROUP BY k) USING (k) WHERE d < high",
]


@pytest.mark.parametrize("sql", VIEWS)
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_view_is_exact_through_rollbacks_and_resizes(seed, sql, monkeypatch):
    monkeypatch.setattr(derived, "MIN_RANKED_VALUE_ROW_COUNT", 0)
    random = Random(f"{seed} {sql}")
    check_through_faults(RandomView(random, sql=sql, extra_value_count=3), random, 8)


def create_tables(row_count):
    return LiteralTables(
        a=("id BIGINT; k BIGINT; v INTEGER", row_count, "SELECT range, range % 2, range % 9 FROM range(2000)")
    )


@pytest.mark.parametrize(("row_count", "stores_rows"), [(10**8, False), (2000, True)])
def test_large_input_is_not_stored(row_count, stores_rows):
    sql, tables = "SELECT k, min(v) AS low, max(v) AS high FROM db.a GROUP BY k", create_tables(row_count)
    cluster = tables.load_view(sql)
    tables.database.execute("UPDATE db.a SET v = 4 WHERE v IN (0, 8) AND id > 0")
    tables.upsert_tables(cluster)
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)
    stored_count = sum(np.count_nonzero(item.states) for item in cluster.dataflows[0].relations.values())
    assert (stored_count > 2500) == stores_rows


def test_failure_of_the_argument_blocks_the_view_until_it_is_corrected():
    sql, tables = "SELECT k, max(v * 200000000) AS high FROM db.a GROUP BY k", create_tables(10**8)
    cluster = tables.load_view(sql)
    for value in (20, 9):
        tables.database.execute(f"UPDATE db.a SET v = {value} WHERE id = 7")
        tables.upsert_tables(cluster)
        assert bool(cluster.errors.blocking.count) == (value == 20)
    assert count_view_rows(cluster) == tables.compute_expected_rows(sql)
