"""The fair mix: filters, groups and aggregates on ten columns, in the shares of published BI workloads."""

from random import Random

from crossfeed.testbed.mixes.base import JOINS_SQL, Query, QueryMix, draw_choice


class FairMix(QueryMix):
    view_sql = f"""
SELECT o.order_id, o.customer_id, o.status, o.created_at, o.amount,
       s._id AS shipment_id, s.carrier_id, s.city, t.tier, r.rate{JOINS_SQL}"""
    family_shares = {"sums": 0.72, "maxima": 0.12, "distinct counts": 0.12, "medians": 0.04}
    filters = [
        "tier = '{tier}'",
        "status = '{status}'",
        "status IN ('{status}', '{other_status}')",
        "amount >= {amount}",
        "carrier_id < {carrier_id}",
        "city LIKE '{city}%'",
        "amount * rate > {amount}",
    ]
    categories = ["tier", "status", "carrier_id", "city"]
    periods = ["CAST(created_at AS DATE)", "date_trunc('month', created_at)"]
    aggregates = {
        "sums": ["count(*)", "sum(amount)", "sum(rate)", "avg(amount)", "sum(amount * rate)"],
        "maxima": ["max(amount)", "max(created_at)", "min(rate)"],
        "distinct counts": ["count(DISTINCT customer_id)", "count(DISTINCT carrier_id)"],
        "medians": ["percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(amount AS DOUBLE PRECISION))"],
    }

    def _generate_shape(self, random: Random) -> Query:
        return self._generate_aggregation(random, draw_choice(random, self.family_shares))

    def _generate_aggregation(self, random: Random, family: str) -> Query:
        keys = random.sample(
            [*self.categories, *self.periods, "customer_id"], random.choice([0, 1, 1, 1, 2, 2])
        )
        aggregates = list(dict.fromkeys(random.choices(self.aggregates[family], k=2)))
        outputs = [f"{value} AS c{index}" for index, value in enumerate(keys + aggregates)]
        sql = (
            f"SELECT {', '.join(outputs)} FROM freight WHERE {self._generate_condition(random, self.filters)}"
        )
        positions = ", ".join(str(index + 1) for index in range(len(keys)))
        if keys:
            sql += f" GROUP BY {positions}"
        if len(keys) == 2 or "customer_id" in keys:
            sql += f" ORDER BY {len(keys) + 1} DESC NULLS LAST, {positions} LIMIT 100"
        return Query(family, sql)
