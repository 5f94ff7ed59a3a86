"""SQL that cannot be maintained is refused with the names of the view and the construct."""

import pytest

from crossfeed.model.errors import ConfigError
from tests.planner.catalog import build_table, plan_sql

TWO_TABLES = "SELECT tier FROM crm.tiers t {} warehouse.rates r {}"
EQUALITY = "ON t.customer_id = r.carrier_id"

REFUSALS = [
    ("SELECT approx_quantile(rate, 0.5) FROM warehouse.rates", "function approx_quantile()"),
    ("SELECT geomean(rate) FROM warehouse.rates", "geomean() is a macro"),
    ("SELECT max(rate, 2) FROM warehouse.rates", "max() with 2 arguments"),
    ("SELECT tier FROM crm.tiers GROUP BY ROLLUP (tier, 'a' || 'b', true)", "ROLLUP"),
    ("SELECT k FROM (SELECT 1 AS k FROM crm.tiers) GROUP BY ROLLUP (k)", "a constant or repeated key"),
    ("FROM crm.tiers t, LATERAL (SELECT DISTINCT 1 FROM erp.orders WHERE status = t.tier)", "LATERAL"),
    ("SELECT count(*) FROM crm.tiers GROUP BY tier COLLATE nocase", "COLLATE"),
    ("SELECT customer_id FROM crm.tiers GROUP BY tier", "must appear in the GROUP BY"),
    ("FROM crm.tiers QUALIFY fill(customer_id) OVER (ORDER BY tier) = 1", "window function fill()"),
    ("SELECT 1 FROM crm.tiers GROUP BY ALL", "GROUP BY ALL with only constants"),
    ("SELECT DISTINCT {x: rate::DOUBLE} FROM warehouse.rates", "grouping by the type STRUCT(x DOUBLE)"),
    ("SELECT DISTINCT ON (tier) * REPLACE (lower(tier) AS tier) FROM crm.tiers", "DISTINCT ON with REPLACE"),
    ("SELECT DISTINCT ON (tier) b.* FROM crm.tiers a LEFT JOIN crm.tiers b USING (tier)", "table.* over"),
    (
        "SELECT (SELECT DISTINCT status FROM erp.orders WHERE status = t.tier) FROM crm.tiers t",
        "SELECT DISTINCT in a correlated scalar subquery",
    ),
    ("SELECT row_number(ORDER BY tier) OVER () FROM crm.tiers", "window function row_number()"),
    ("SELECT list(tier) FROM (FROM crm.tiers ORDER BY tier)", "ORDER BY"),
    ("WITH t AS (FROM crm.tiers LIMIT 1) FROM t", "LIMIT"),
    ("FROM crm.tiers UNION BY NAME FROM crm.tiers", "UNION BY NAME"),
    ("WITH RECURSIVE r AS (FROM crm.tiers UNION FROM r) FROM r", "WITH RECURSIVE"),
    ("FROM crm.tiers WHERE customer_id > ALL (SELECT order_id FROM erp.orders)", "ANY or ALL"),
    (
        "SELECT (SELECT count(t.customer_id) FROM erp.orders o WHERE o.customer_id = t.customer_id "
        "AND o.order_id > t.customer_id) FROM crm.tiers t GROUP BY customer_id",
        "an aggregate of only the enclosing query's columns",
    ),
    ("SELECT (SELECT max(status || tier) FROM erp.orders) FROM crm.tiers", "enclosing query"),
    (
        "FROM crm.tiers WHERE EXISTS (FROM erp.orders a JOIN erp.orders b ON a.order_id = b.order_id "
        "AND b.status = tier RIGHT JOIN tms.shipments s ON s.order_id = a.order_id WHERE city = tier)",
        "enclosing query",
    ),
    (TWO_TABLES.format("LEFT JOIN", f"{EQUALITY} AND EXISTS (FROM erp.orders)"), "subquery in ON"),
    (
        "FROM crm.tiers t FULL JOIN LATERAL (SELECT 1 FROM erp.orders WHERE status = t.tier) ON true",
        "LATERAL",
    ),
    (TWO_TABLES.format("SEMI JOIN", EQUALITY), "SEMI JOIN"),
    (TWO_TABLES.format("ANTI JOIN", EQUALITY), "ANTI JOIN"),
    (TWO_TABLES.format("ASOF JOIN", "ON t.tier >= r.rate::TEXT"), "ASOF JOIN"),
    (TWO_TABLES.format("POSITIONAL JOIN", ""), "POSITIONAL JOIN"),
    (TWO_TABLES.format("CROSS JOIN", ""), "cross join"),
    (TWO_TABLES.format(",", ""), "no equality (the join of r)"),
    (TWO_TABLES.format("JOIN", "ON t.customer_id < r.carrier_id"), "no equality (the join of r)"),
    (TWO_TABLES.format("LEFT JOIN", f"{EQUALITY} OR r.rate > 0"), "no equality (the join of r)"),
    (TWO_TABLES.format("LEFT JOIN", "ON r.carrier_id = 1"), "no equality"),
    (TWO_TABLES.format("JOIN", "ON t.customer_id IS NOT DISTINCT FROM r.carrier_id"), "IS NOT DISTINCT FROM"),
    ("SELECT a.order_id FROM erp.billing.invoices a JOIN erp.billing.invoices b USING (tags)", "lists"),
    ("SELECT 1 FROM erp.orders a JOIN erp.orders b ON a.created_at::TIMETZ = b.created_at::TIMETZ", "TIMETZ"),
    ("SELECT city FROM tms.shipments JOIN crm.tiers ON city COLLATE nocase = tier", "collated"),
    ("SELECT * FROM (SELECT tier COLLATE nocase AS tier FROM crm.tiers)", "COLLATE"),
    ("FROM range(3)", "reads no source table"),
    ("FROM crm.tiers, range(1000001)", "more than 1,000,000 rows"),
    ("FROM read_csv('orders.csv')", "table function"),
    ("FROM 'orders.csv'", "not a view or a common table expression"),
    ("FROM crm.tiers, (VALUES (1.2345::numeric))", "VALUES"),
    ("FROM crm.tiers, (VALUES (now()))", "now()"),
    ("FROM crm.tiers, (VALUES (current_date))", "current_date"),
    ("SELECT unnest(tags), unnest(tags[2:]) FROM erp.billing.invoices", "more than one"),
    ("SELECT regexp_split_to_table(tier, ',') FROM crm.tiers", "UNNEST"),
    ("FROM crm.tiers USING SAMPLE 5", "USING SAMPLE"),
    ("FROM crm.tiers AT (VERSION => 1)", "time travel"),
    ("SELECT COLUMNS('t.*') FROM crm.tiers", "COLUMNS"),
    ("SELECT $1 FROM crm.tiers", "parameter"),
    ("SELECT random() FROM crm.tiers", "random()"),
    ("SELECT list_transform([1], lambda x: uuid()) FROM crm.tiers", "uuid()"),
    ("FROM erp.orders WHERE created_at > NOW()", "now() beside another source named 'clock'"),
    ("SELECT age(created_at) FROM erp.orders", "age()"),
    ("SELECT opens AT TIME ZONE 'Europe/Oslo' FROM erp.sites", "depends on the current date"),
    ("SELECT current_setting('threads') FROM crm.tiers", "current_setting()"),
    ("SELECT getenv('HOME') FROM crm.tiers", "getenv()"),
    ("SELECT tier::VARIANT AS v FROM crm.tiers", 'the type VARIANT of the column "v"'),
    ("SELECT [tier::JSON] AS v FROM crm.tiers", 'the type JSON[] of the column "v"'),
    ("SELECT variant_typeof(v) FROM (SELECT DISTINCT rate::VARIANT AS v FROM warehouse.rates)", "VARIANT"),
    ("SELECT max([tier::JSON, NULL])[1] FROM crm.tiers", "the type JSON[]"),
    ("FROM crm.tiers ORDER BY tier LIMIT 5%", "other than a number of rows"),
    ("FROM crm.tiers ORDER BY tier OFFSET 5", "OFFSET without LIMIT"),
    ("SELECT DISTINCT tier FROM crm.tiers ORDER BY tier LIMIT 5", "ORDER BY"),
    ("SELECT (SELECT max() FROM erp.orders) FROM crm.tiers", "max() has no argument"),
    ("SELECT rowid FROM crm.tiers", "rowid"),
    ("SELECT t FROM crm.tiers t", "Whole-row references"),
    ("SELECT tier, customer_id AS TIER FROM crm.tiers", 'duplicate output column name "tier"'),
    ("SELECT teir FROM crm.tiers", 'Referenced column "teir" not found'),
    ("SELECT order_id FROM erp.orders o JOIN tms.shipments s ON o.order_id = s.order_id", "Ambiguous"),
    ("SELECT __crossfeed_key FROM erp.sites", 'Referenced column "__crossfeed_key" not found'),
    ("SELECT outline FROM erp.sites", "the type polygon has no DuckDB equivalent"),
    ("SELECT * FROM erp.sites", 'the column "outline" of erp.sites cannot be read'),
    ("FROM erp.missing", "the table erp.missing does not exist"),
    ("FROM orders", "SOURCE.orders"),
    ("FROM report", "cycle: report -> report"),
    ("SELEC 1", "syntax error"),
    ("-- only a comment", "must be one SELECT statement, but has 0"),
    ("FROM crm.tiers; FROM crm.tiers", "must be one SELECT statement, but has 2"),
    ("DROP TABLE crm.tiers", "a statement other than a plain SELECT"),
]


@pytest.mark.parametrize(("sql", "expected_text"), REFUSALS)
def test_refusal_names_the_view_and_the_construct(sql, expected_text):
    with pytest.raises(ConfigError) as error:
        plan_sql(sql)
    assert error.value.message.startswith('view "report": ')
    assert expected_text in str(error.value)


def test_refusal_names_the_inner_view():
    with pytest.raises(ConfigError, match='view "report": view "inner_view": LIMIT'):
        plan_sql("FROM inner_view", inner_view="FROM crm.tiers LIMIT 1")


def test_cycle_through_other_views_is_refused():
    with pytest.raises(ConfigError, match="cycle: a -> b -> a"):
        plan_sql("FROM a", a="FROM b", b="FROM a")


def test_columns_that_differ_only_in_case_block_only_their_own_use():
    tables = [build_table("db.t", "id BIGINT; total INTEGER; Total INTEGER", 1)]
    assert [column.name for column in plan_sql("SELECT id FROM db.t", tables).columns] == ["id"]
    with pytest.raises(ConfigError, match="differ only in case"):
        plan_sql("SELECT total FROM db.t", tables)


@pytest.mark.parametrize(
    ("sql", "expected_text"),
    [
        pytest.param(f"SELECT '{'x' * 100_000}' FROM crm.tiers", "the limit is 100,000", id="length"),
        pytest.param(f"SELECT customer_id{' + 1' * 200} FROM crm.tiers", "nested more than", id="operators"),
        pytest.param(f"SELECT customer_id{' + 1' * 900} FROM crm.tiers", "nested more than", id="recursion"),
        pytest.param(f"{'FROM (' * 100}FROM crm.tiers{')' * 100}", "nested more than", id="subqueries"),
        pytest.param(
            f"SELECT 1 AS c0, {', '.join(f'c{i} + c{i} AS c{i + 1}' for i in range(60))} FROM crm.tiers",
            "are substituted",
            id="doubling aliases",
        ),
        pytest.param(
            f"SELECT {'nullif(' * 40}tier{', tier)' * 40} FROM crm.tiers",
            "are substituted",
            id="doubling macros",
        ),
        pytest.param(
            f"{'SELECT tier || tier AS tier FROM (' * 40}FROM crm.tiers{')' * 40}",
            "are substituted",
            id="doubling subqueries",
        ),
    ],
)
def test_sql_past_a_limit_is_refused(sql, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        plan_sql(sql)


def test_doubling_views_are_refused():
    views = {f"v{i}": f"SELECT a.* FROM v{i + 1} a JOIN v{i + 1} b USING (tier)" for i in range(30)}
    with pytest.raises(ConfigError, match="more than 256 tables, views and subqueries"):
        plan_sql("FROM v0", v30="FROM crm.tiers", **views)
