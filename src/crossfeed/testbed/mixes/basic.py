"""The basic mix: four parameterized queries of the six-column view."""

from random import Random

from crossfeed.testbed.environment import FREIGHT_VIEW_SQL
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.mixes.base import Query, QueryMix

# Every query has a random parameter, so that few results can be reused.
BASIC_QUERIES = {
    "totals by tier": "SELECT tier, count(*) AS row_count, sum(amount) AS total FROM freight "
    "WHERE amount >= %(amount)s GROUP BY tier",
    "top cities of a tier": "SELECT city, sum(rate) AS total FROM freight "
    "WHERE tier = 'gold' AND order_id BETWEEN %(order_id)s AND %(order_id)s + 500000 "
    "GROUP BY city ORDER BY total DESC, city LIMIT 10",
    "page of orders": "SELECT * FROM freight WHERE order_id BETWEEN %(order_id)s AND %(order_id)s + 99",
    "one order": "SELECT * FROM freight WHERE order_id = %(order_id)s",
}


class BasicMix(QueryMix):
    view_sql = FREIGHT_VIEW_SQL

    def __init__(self, size: FreightSize, seed: int) -> None:
        self._size = size

    def generate_query(self, random: Random) -> Query:
        family, sql, _ = self._generate_shape(random)
        parameters = {"amount": random.randrange(10_000), "order_id": random.randrange(self._size.orders)}
        return Query(family, sql, parameters)

    def _generate_shape(self, random: Random) -> Query:
        return Query(*random.choice(list(BASIC_QUERIES.items())))
