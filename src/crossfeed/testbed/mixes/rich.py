"""The rich mix: 20 columns, of which three are computed, and the query forms of ad hoc analysis."""

import re
from random import Random

from crossfeed.testbed.mixes.base import JOINS_SQL, Query, draw_choice
from crossfeed.testbed.mixes.fair import FairMix

# <rows> is a condition with any range of time, and <week> one with the latest seven days.
_FORMS = {
    "CTEs": [
        """WITH totals AS (SELECT customer_id, sum(<money>) AS total FROM freight WHERE <rows> GROUP BY 1)
        SELECT CASE WHEN total > 20000 THEN 'large' WHEN total > 5000 THEN 'medium' ELSE 'small' END AS size,
        count(*), sum(total) FROM totals GROUP BY 1""",
        """WITH selected AS (SELECT * FROM freight WHERE <rows>),
        periods AS (SELECT <period> AS period, <category> AS category, count(*) AS order_count
        FROM selected GROUP BY 1, 2)
        SELECT category, avg(order_count), max(order_count) FROM periods GROUP BY 1""",
        """WITH latest AS (SELECT <category> AS category, sum(amount) AS total
        FROM freight WHERE <week> GROUP BY 1),
        baseline AS (SELECT <category> AS category, sum(amount) AS total FROM freight WHERE <rows> GROUP BY 1)
        SELECT category, latest.total / nullif(baseline.total, 0)
        FROM latest JOIN baseline USING (category)""",
    ],
    "windows": [
        """SELECT <category>, sum(<money>), sum(<money>) / nullif(sum(sum(<money>)) OVER (), 0),
        rank() OVER (ORDER BY count(*) DESC) FROM freight WHERE <rows> GROUP BY 1""",
        """SELECT <period>, sum(sum(<money>)) OVER w, count(*) - lag(count(*)) OVER w
        FROM freight WHERE <rows> GROUP BY 1 WINDOW w AS (ORDER BY <period>)""",
        """SELECT * FROM (SELECT <category> AS category, customer_id, sum(amount) AS total,
        row_number() OVER (PARTITION BY <category> ORDER BY sum(amount) DESC, customer_id) AS ordinal
        FROM freight WHERE <week> GROUP BY 1, 2) ranked WHERE ordinal <= 3""",
    ],
    "subqueries": [
        """SELECT <category>, count(*) FROM freight
        WHERE <rows> AND <money> > (SELECT avg(<money>) FROM freight WHERE <rows>) GROUP BY 1""",
        """SELECT <category>, sum(<money>) FROM freight WHERE <rows> AND customer_id IN (
        SELECT customer_id FROM freight WHERE <week>
        AND amount > (SELECT max(amount) - 20 FROM freight WHERE <week>)) GROUP BY 1""",
        """SELECT order_count, count(*) FROM (SELECT customer_id, count(*) AS order_count
        FROM freight WHERE <rows> GROUP BY 1) customers GROUP BY 1 ORDER BY 1 LIMIT 50""",
    ],
    "text searches": [
        "SELECT <category>, count(*) FROM freight WHERE <rows> AND note ILIKE '%PASS {digits}%' GROUP BY 1",
        """SELECT order_id, reference, amount FROM freight WHERE <rows> AND reference LIKE 'PO-{digits}%'
        ORDER BY order_id LIMIT 50""",
        "SELECT count(*), sum(<money>) FROM freight WHERE <rows> AND lower(city) LIKE '%y {carrier_id}%'",
    ],
    "percentiles": [
        """SELECT <category>, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight_kg),
        percentile_cont(0.95) WITHIN GROUP (ORDER BY weight_kg) FROM freight WHERE <rows> GROUP BY 1""",
        """SELECT <period>, percentile_disc(0.9) WITHIN GROUP (ORDER BY <money>)
        FROM freight WHERE <rows> GROUP BY 1""",
    ],
    "extracts": [
        "SELECT * FROM freight WHERE <rows> ORDER BY created_at DESC, order_id, shipment_id LIMIT 5000",
        "SELECT order_id, created_at, tier, amount, cost FROM freight WHERE <week> AND item_count < 10",
    ],
    "self-joins": [
        """SELECT a.tier, count(*), sum(b.amount) FROM (SELECT * FROM freight WHERE <week>) a
        JOIN (SELECT * FROM freight WHERE <week>) b ON a.customer_id = b.customer_id
        AND a.due_date = b.due_date AND a.item_count = b.item_count AND a.order_id < b.order_id GROUP BY 1""",
    ],
}


class RichMix(FairMix):
    view_sql = f"""
SELECT o.order_id, o.customer_id, o.status, o.created_at, o.amount, o.currency, o.weight_kg, o.item_count,
       o.is_express, o.due_date, o.reference, o.note, s._id AS shipment_id, s.carrier_id, s.city, t.tier,
       r.rate, o.amount * r.rate AS cost, o.weight_kg / (o.item_count + 1) AS item_weight_kg,
       CASE t.tier WHEN 'platinum' THEN 0.10 WHEN 'gold' THEN 0.05 ELSE 0 END AS discount{JOINS_SQL}"""
    family_shares = {
        **{"sums": 0.40, "maxima": 0.06, "distinct counts": 0.08, "CTEs": 0.10, "windows": 0.10},
        **{
            "subqueries": 0.08,
            "text searches": 0.07,
            "percentiles": 0.05,
            "extracts": 0.04,
            "self-joins": 0.02,
        },
    }
    filters = [*FairMix.filters, "is_express", "currency = 'EUR'", "weight_kg > {amount}", "discount > 0"]
    categories = [*FairMix.categories, "currency", "is_express"]
    periods = [
        *FairMix.periods,
        "date_trunc('week', created_at AT TIME ZONE 'America/Sao_Paulo')",
        "extract(hour FROM created_at)",
        "extract(isodow FROM due_date)",
    ]
    aggregates = FairMix.aggregates | {
        "sums": [
            *("count(*)", "sum(amount)", "avg(amount)", "sum(cost)", "sum(amount * (1 - discount))"),
            *("avg(item_weight_kg)", "sum(weight_kg * item_count)", "count(*) FILTER (WHERE is_express)"),
            "sum(CASE WHEN status = 'returned' THEN amount ELSE 0 END)",
        ]
    }

    def _generate_shape(self, random: Random) -> Query:
        family = draw_choice(random, self.family_shares)
        if family not in _FORMS:
            return self._generate_aggregation(random, family)
        parts = {
            "rows": self._generate_condition(random, self.filters),
            "week": self._generate_condition(random, self.filters, day_count=7),
            "category": random.choice(self.categories),
            "period": random.choice(self.periods),
            "money": random.choice(["amount", "cost"]),
        }
        form = " ".join(random.choice(_FORMS[family]).split())
        return Query(family, re.sub(r"<(\w+)>", lambda match: parts[match[1]], form))
