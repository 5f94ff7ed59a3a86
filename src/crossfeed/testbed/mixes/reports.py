"""Freight reports and BI tools' queries, written independently of the other mixes."""

from random import Random

from crossfeed.testbed.mixes.base import Query, QueryMix
from crossfeed.testbed.mixes.rich import RichMix

_FILTERS = [
    "status NOT IN ('{status}', '{other_status}')",
    "coalesce(tier, 'basic') = '{tier}'",
    "carrier_id IN (0, {carrier_id})",
    "city = '{city}'",
    "weight_kg BETWEEN {digits} AND 2500",
    "(is_express OR amount > {amount})",
    "currency = 'EUR'",
]
_DIMENSIONS = ["status", "tier", "currency", "carrier_id", "city", "is_express"]
_MEASURES = ["count(*)", "sum(amount * (1 - discount))", "sum(cost)", "sum(item_count)", "count(shipment_id)"]
_TEMPLATES = {
    "scorecards": [
        "SELECT {measure} AS total, avg(amount) AS order_value, max(created_at) AS latest FROM {rows}",
        "SELECT count(DISTINCT order_id) AS orders, count(DISTINCT customer_id) AS customers FROM {rows}",
        "SELECT sum(cost) / nullif(sum(weight_kg), 0) AS cost_per_kg FROM {rows} AND rate IS NOT NULL",
    ],
    "charts": [
        "SELECT CAST(date_trunc('{unit}', created_at) AS date) AS period, {first}, {measure} AS total "
        "FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 10000",
        "SELECT CAST(extract(isodow FROM created_at) AS integer) AS weekday, "
        "CAST(extract(hour FROM created_at) AS integer) AS hour_of_day, {measure} AS total "
        "FROM {rows} GROUP BY 1, 2",
        "SELECT floor(weight_kg / 250) * 250 AS weight_band, {measure} AS total FROM {rows} GROUP BY 1",
        'SELECT "_".* FROM (SELECT {first}, {second}, {measure} AS total FROM (SELECT * FROM {rows}) "rows" '
        'GROUP BY {first}, {second}) "_" WHERE NOT "_".total IS NULL LIMIT 1000001',
    ],
    "filter values": [
        "SELECT DISTINCT {first} FROM {rows} ORDER BY 1 LIMIT 1000",
        "SELECT min(due_date) AS earliest, max(due_date) AS latest, max(weight_kg) AS heaviest FROM {rows}",
    ],
    "work lists": [
        "SELECT order_id, reference, due_date, amount, tier FROM {rows} AND shipment_id IS NULL "
        "ORDER BY due_date, order_id LIMIT 50 OFFSET 50",
        "SELECT order_id, shipment_id, reference, status, city FROM {rows} "
        "AND lower(reference) LIKE 'po-{{digits}}%' ORDER BY order_id, shipment_id LIMIT 25",
        "SELECT order_id, count(*) AS shipments FROM {rows} AND shipment_id IS NOT NULL GROUP BY 1 "
        "HAVING min(carrier_id) <> max(carrier_id) ORDER BY 2 DESC, 1 LIMIT 100",
    ],
    "analyses": [
        "SELECT carrier_id, avg(CASE WHEN status = 'returned' THEN 1.0 ELSE 0 END) AS return_rate, "
        "percentile_cont(0.9) WITHIN GROUP (ORDER BY item_weight_kg) AS heavy_item_kg "
        "FROM {rows} AND carrier_id IS NOT NULL GROUP BY 1 HAVING count(*) >= 20",
        "SELECT period, total, total - lag(total) OVER (ORDER BY period) AS growth FROM "
        "(SELECT CAST(date_trunc('{unit}', created_at) AS date) AS period, {measure} AS total "
        "FROM {rows} GROUP BY 1) periods",
        "SELECT customer_id, tier, sum(amount * discount) AS rebate, sum(amount) AS revenue FROM {rows} "
        "GROUP BY 1, 2 ORDER BY revenue DESC, 1 LIMIT 20",
        "WITH busiest AS (SELECT city FROM {rows} AND city IS NOT NULL GROUP BY 1 "
        "ORDER BY count(*) DESC, 1 LIMIT 5) SELECT city, CAST(created_at AS date) AS period, "
        "{measure} AS total FROM {rows} AND city IN (SELECT city FROM busiest) GROUP BY 1, 2",
    ],
}
_SHAPES = [Query(family, sql) for family, templates in _TEMPLATES.items() for sql in templates]


class ReportsMix(QueryMix):
    view_sql = RichMix.view_sql

    def _generate_shape(self, random: Random) -> Query:
        family, template, _ = random.choice(_SHAPES)
        first, second = random.sample(_DIMENSIONS, 2)
        sql = template.format(
            rows=f"freight WHERE {self._generate_condition(random, _FILTERS)}",
            first=first,
            second=second,
            measure=random.choice(_MEASURES),
            unit=random.choice(["day", "week", "month", "quarter"]),
        )
        return Query(family, sql)
