"""What all mixes share: how often queries repeat, their time ranges, and the lookups."""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from datetime import timedelta
from random import Random
from typing import NamedTuple, TypeVar

from crossfeed.testbed.freight.tables import ORDER_STATUSES, TIER_NAMES, FreightSize

JOINS_SQL = """
FROM erp.orders o
LEFT JOIN tms.shipments s ON s.order_id = o.order_id
LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id
LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id
"""
_DASHBOARD_QUERY_COUNT = 500
# By the number of latest days that a query reads. None stands for all rows.
_RANGE_SHARES = {7: 0.3, 30: 0.25, 90: 0.2, 365: 0.15, None: 0.1}

_Choice = TypeVar("_Choice")


class Query(NamedTuple):
    family: str
    sql: str
    parameters: Mapping[str, int] | None = None


def draw_choice(random: Random, shares: Mapping[_Choice, float]) -> _Choice:
    return random.choices(list(shares), list(shares.values()))[0]


class QueryMix(ABC):
    """Queries of the view `freight`, each with one right answer.

    A *shape* is a query with placeholders for its literals. `seed` determines the dashboards, which all
    analysts share.
    """

    view_sql: str
    origin_shares = {"repeat": 0.5, "new literals": 0.25, "new shape": 0.125, "lookup": 0.125}

    def __init__(self, size: FreightSize, seed: int) -> None:
        self._size = size
        random = Random(f"dashboards/{seed}")
        shapes = [self._generate_shape(random) for _ in range(_DASHBOARD_QUERY_COUNT)]
        self._dashboards = [(shape, self._fill_literals(shape, random)) for shape in shapes]

    def generate_query(self, random: Random) -> Query:
        origin, (shape, query) = draw_choice(random, self.origin_shares), random.choice(self._dashboards)
        if origin == "new shape":
            shape = self._generate_new_shape(random)
        elif origin == "lookup":
            latest_orders = (
                "customer_id = {customer_id} ORDER BY created_at DESC, order_id, shipment_id LIMIT 100"
            )
            shape = Query(
                "lookups",
                f"SELECT * FROM freight WHERE {random.choice([latest_orders, 'order_id = {order_id}'])}",
            )
        return query if origin == "repeat" else self._fill_literals(shape, random)

    @abstractmethod
    def _generate_shape(self, random: Random) -> Query: ...

    def _generate_new_shape(self, random: Random) -> Query:
        return self._generate_shape(random)

    def _generate_condition(self, random: Random, filters: list[str], day_count: int | None = None) -> str:
        """Return a range of time and up to two of `filters`."""
        conditions = random.sample(filters, random.randrange(3))
        if day_count := day_count or draw_choice(random, _RANGE_SHARES):
            start = self._size.get_order_time(self._size.orders) - timedelta(day_count)
            conditions.insert(0, f"created_at >= '{start:%Y-%m-%d}'")
        return " AND ".join(conditions) or "true"

    def _fill_literals(self, shape: Query, random: Random) -> Query:
        status, other_status = random.sample(ORDER_STATUSES, 2)
        sql = shape.sql.format(
            amount=random.randrange(5000),
            carrier_id=random.randrange(1, 50),
            city=f"City {random.randrange(50)}",
            customer_id=random.randrange(self._size.tiers),
            digits=random.randrange(100, 1000),
            order_id=self._size.get_order_id(random.randrange(self._size.orders)),
            other_status=other_status,
            status=status,
            tier=random.choice(TIER_NAMES),
        )
        return Query(shape.family, sql)
