"""Dashboards and notebooks of finance, sales and dispatch, as BI tools and analysts write them.

Written independently of the serving code. Do not tune for it.
"""

from datetime import timedelta
from random import Random

from crossfeed.testbed.mixes.base import Query, QueryMix, draw_choice
from crossfeed.testbed.mixes.rich import RichMix

_FILTERS = [
    "status <> '{status}'",
    "tier IN ('{tier}', 'platinum')",
    "(tier = '{tier}' OR tier IS NULL)",
    "currency IN ('USD', 'BRL')",
    "carrier_id = {carrier_id}",
    "city IN ('Zürich', 'São Paulo', '{city}')",
    "is_express = FALSE",
    "amount BETWEEN {digits} AND {amount} + 2000",
    "item_count >= {carrier_id}",
    "shipment_id IS NOT NULL",
]
_DIMENSIONS = ["status", "tier", "currency", "carrier_id", "city", "is_express"]
_MEASURES = ["count(*)", "sum(amount)", "sum(amount)", "sum(cost)", "sum(item_count)", "sum(amount - cost)"]
_FAMILY_SHARES = {
    **{"tiles": 0.24, "trends": 0.22, "breakdowns": 0.22, "filter values": 0.08, "drill-downs": 0.12},
    **{"comparisons": 0.06, "customer analyses": 0.06},
}
_TEMPLATES = {
    "tiles": [
        'SELECT {measure} AS "value" FROM {rows} HAVING count(1) > 0',
        "SELECT count(*) AS row_count, sum(amount) / 1000 AS revenue_thousands, "
        "coalesce(sum(cost), 0) AS cost, avg(weight_kg) AS weight_kg FROM {rows}",
        "SELECT 100.0 * count(*) FILTER (WHERE status = 'delivered') / nullif(count(*), 0) AS delivered, "
        "sum(CASE WHEN is_express THEN 1 ELSE 0 END) AS express FROM {rows}",
        "SELECT count(DISTINCT customer_id) AS active_customers FROM {rows} AND status <> 'returned'",
    ],
    "trends": [
        "SELECT date_trunc('{unit}', created_at) AS \"__timestamp\", {measure} AS metric FROM {rows} "
        "GROUP BY date_trunc('{unit}', created_at) ORDER BY 1 LIMIT 50000",
        "SELECT floor(extract(epoch FROM created_at) / 86400) * 86400 AS epoch_seconds, {first}, "
        "{measure} AS metric FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 10000",
        "SELECT CAST(extract(year FROM created_at) AS integer) AS order_year, "
        "CAST(extract(quarter FROM created_at) AS integer) AS order_quarter, "
        "sum(amount * CASE currency WHEN 'USD' THEN 0.92 WHEN 'BRL' THEN 0.17 ELSE 1 END) AS revenue_eur "
        "FROM {rows} GROUP BY 1, 2",
        "SELECT order_day, metric, avg(metric) OVER (ORDER BY order_day ROWS 6 PRECEDING) AS weekly_average "
        "FROM (SELECT CAST(created_at AS date) AS order_day, {measure} AS metric "
        "FROM {rows} GROUP BY 1) days",
        "SELECT date_trunc('{unit}', created_at) AS period, avg(amount) AS order_value, "
        "count(shipment_id) AS shipped, count(*) - count(shipment_id) AS waiting FROM {rows} GROUP BY 1",
    ],
    "breakdowns": [
        'SELECT "freight"."{first}" AS "{first}", {measure} AS metric FROM {rows} '
        'GROUP BY "freight"."{first}" ORDER BY metric DESC NULLS LAST, "freight"."{first}" LIMIT 15',
        "SELECT {first}, sum(amount) FILTER (WHERE currency = 'EUR') AS eur, "
        "sum(amount) FILTER (WHERE currency = 'USD') AS usd, "
        "sum(amount) FILTER (WHERE currency = 'BRL') AS brl FROM {rows} GROUP BY 1",
        "SELECT tier, status, grouping(tier, status) AS depth, {measure} AS metric FROM {rows} "
        "GROUP BY ROLLUP (tier, status)",
        "SELECT CASE WHEN amount < 500 THEN 'small' WHEN amount < 5000 THEN 'medium' ELSE 'large' END "
        "AS band, {first}, count(*) AS row_count, avg(item_count) AS items FROM {rows} GROUP BY 1, 2",
        "SELECT {first}, {second}, min(amount) AS lowest, max(amount) AS highest, sum(weight_kg) AS kg "
        "FROM {rows} GROUP BY 1, 2 HAVING count(*) > 5 ORDER BY count(*) DESC, 1, 2 LIMIT 200",
        "SELECT coalesce(tier, 'none') AS customer_tier, count(DISTINCT carrier_id) AS carriers, "
        "stddev_samp(weight_kg) AS weight_deviation FROM {rows} GROUP BY 1",
    ],
    "filter values": [
        "SELECT {first} FROM freight WHERE {first} IS NOT NULL GROUP BY 1 ORDER BY 1 LIMIT 500",
        "SELECT city, count(*) AS row_count FROM {rows} AND city ILIKE '%ty {{carrier_id}}%' "
        "GROUP BY city ORDER BY 2 DESC, 1 LIMIT 20",
        "SELECT min(created_at) AS earliest, max(created_at) AS latest FROM freight",
    ],
    "drill-downs": [
        "SELECT order_id, shipment_id, created_at, customer_id, status, amount, city, cost FROM {rows} "
        "ORDER BY amount DESC, order_id, shipment_id LIMIT 100",
        "SELECT order_id, shipment_id, reference, due_date, note FROM {rows} "
        "AND customer_id = {{customer_id}} ORDER BY due_date, order_id, shipment_id LIMIT 2000",
        "SELECT * FROM freight WHERE order_id IN ({{order_id}}, {{order_id}} + 7, {{customer_id}})",
        "SELECT order_id, shipment_id, carrier_id, DATE '{today}' - due_date AS days_late FROM {rows} "
        "AND due_date < DATE '{today}' AND status IN ('paid', 'ready', 'packed') "
        "ORDER BY 4 DESC, 1, 2 LIMIT 50",
    ],
    "comparisons": [
        "SELECT {first}, sum(CASE WHEN created_at >= '{month_ago}' THEN amount END) AS latest, "
        "sum(CASE WHEN created_at < '{month_ago}' THEN amount END) AS previous "
        "FROM freight WHERE created_at >= TIMESTAMPTZ '{month_ago}' - INTERVAL '30 days' GROUP BY 1",
        "SELECT f.{first}, date_trunc('week', f.created_at) AS period, sum(f.amount) AS revenue "
        "FROM (SELECT * FROM {rows}) f JOIN (SELECT {first} AS leader FROM {rows} GROUP BY 1 "
        "ORDER BY sum(amount) DESC, 1 LIMIT 5) leaders ON f.{first} = leader GROUP BY 1, 2",
        "SELECT name, target, revenue FROM (VALUES ('basic', 10000), ('silver', 20000), ('gold', 40000)) "
        "AS targets (name, target) LEFT JOIN (SELECT tier, sum(amount) AS revenue FROM {rows} GROUP BY 1) "
        "actuals ON tier = name",
    ],
    "customer analyses": [
        "SELECT customer_id, count(DISTINCT order_id) AS orders, sum(amount) AS revenue, "
        "max(created_at) AS last_order FROM {rows} GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 25",
        "WITH customers AS (SELECT customer_id, min(created_at) AS first_order, sum(amount) AS revenue "
        "FROM {rows} GROUP BY 1) SELECT date_trunc('{unit}', first_order) AS cohort, count(*) AS customers, "
        "avg(revenue) AS revenue FROM customers GROUP BY 1",
        "SELECT decile, sum(revenue) AS revenue FROM (SELECT sum(amount) AS revenue, "
        "ntile(10) OVER (ORDER BY sum(amount), customer_id) AS decile FROM {rows} "
        "GROUP BY customer_id) ranked GROUP BY 1",
    ],
}


class DashboardsMix(QueryMix):
    view_sql = RichMix.view_sql

    def _generate_shape(self, random: Random) -> Query:
        family = draw_choice(random, _FAMILY_SHARES)
        first, second = random.sample(_DIMENSIONS, 2)
        today = self._size.get_order_time(self._size.orders).date()
        sql = random.choice(_TEMPLATES[family]).format(
            rows=f"freight WHERE {self._generate_condition(random, _FILTERS)}",
            first=first,
            second=second,
            measure=random.choice(_MEASURES),
            unit=random.choice(["day", "day", "week", "month"]),
            today=today,
            month_ago=today - timedelta(30),
        )
        return Query(family, sql)
