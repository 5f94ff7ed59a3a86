"""`FILTER` applies to an aggregate whose argument reads no column."""

from collections import Counter

import pytest

from tests.engine.literal_tables import LiteralTables, count_view_rows

CALLS = [
    *("any_value('late')", "any_value(one)", "median(1)", "mad(one)", "quantile_cont(1.5, 0.25)"),
    *("percentile_disc(0.5) WITHIN GROUP (ORDER BY one)", "var_pop(1)", "stddev(one)", "covar_pop(1, 2)"),
    *("mode(1)", "first(1)", "list(one)", "string_agg('a', '-')", "regr_count(1, 2)"),
]


@pytest.mark.parametrize("is_window", [False, True])
def test_rows_that_fail_the_filter_are_not_aggregated(is_window):
    tables = LiteralTables(t=("id BIGINT; k BIGINT", 6, "SELECT range, range // 2 FROM range(6)"))
    calls = (call for call in CALLS if not (is_window and call.startswith(("first", "percentile"))))
    suffix = "FILTER (WHERE id > 2)" + " OVER (PARTITION BY k)" * is_window
    items = ", ".join(f"({call} {suffix})::VARCHAR AS c{index}" for index, call in enumerate(calls))
    sql = f"SELECT k, {items} FROM (SELECT *, 1 AS one FROM db.t) {'' if is_window else 'GROUP BY k'}"
    assert count_view_rows(tables.load_view(sql)) == Counter(tables.database.sql(sql).fetchall())
