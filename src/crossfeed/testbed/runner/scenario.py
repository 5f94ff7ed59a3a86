"""The description of a run. Each deployment extends it with its own layout and faults."""

from typing import Annotated, Literal

import msgspec

from crossfeed.testbed.environment import FREIGHT_VIEW_NAME, OrderStore, RateStore
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.mixes import MIXES, MixName

EXTRA_VIEWS = {
    "order_tiers": "SELECT o.order_id, o.amount, t.tier "
    "FROM erp.orders o JOIN crm.tiers t ON t.customer_id = o.customer_id",
    "shipment_rates": "SELECT s._id AS shipment_id, s.city, r.rate "
    "FROM tms.shipments s LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id",
    "unshipped_orders": "SELECT o.order_id, o.amount "
    "FROM erp.orders o LEFT JOIN tms.shipments s ON s.order_id = o.order_id WHERE s._id IS NULL",
}
"""The views that the option `--extra-views` adds."""
LAYERED_VIEWS = {
    "tier_totals": "SELECT tier, city, count(*) AS order_count, sum(amount) AS amount "
    "FROM freight GROUP BY ALL",
    "totals": "SELECT sum(order_count) AS order_count, sum(amount) AS amount FROM tier_totals",
}
"""The views that the option `--group` adds."""

Count = Annotated[int, msgspec.Meta(ge=1)]
Duration = Annotated[float, msgspec.Meta(gt=0)]

_QUERY_INTERVAL_SECONDS = 15.0


class QueryPhase(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """From `start_seconds` after the start of the load, all analysts together send `queries_per_second`."""

    start_seconds: float
    mix: MixName
    queries_per_second: Annotated[float, msgspec.Meta(gt=0)]


class Scenario(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The data, the load, the views, the clients and the checks.

    Attributes:
        duration_seconds: How long the load runs. Without it, the deployment ends the load.
        load_during_backfill: Whether a further run of the load, which is not measured, covers the backfill.
        view_sql: The SQL of the view `freight`. By default that of `mix`, whose columns the analysts need.
        extra_views: Further views, as SQL by name. They are checked too.
        group_name: The group of all views, whose positions must then be equal.
        later_phases: What the analysts send after `mix`, of which each sends a query every 15 s.
        checks: `versions` checks samples and one reader's positions, and disturbs a measurement least.
            `history` reads every gateway, and adds the promises about time and recovery. `clients` also
            checks the analysts' answers, `wait_for` and the sources' traffic. See `checks/checker.py`.
        sample_count: With `checks = "versions"`, how many versions are sampled under load.
        sample_interval_seconds: With the other checks, the time between each gateway's samples. The last
            version is always sampled.
        checked_answer_count: How many answers of each family of queries are checked.
        catch_up_timeout_seconds: How long to wait after the load until its last commit is served.
        report_period_seconds: The report has the lag of each period of this length.
    """

    size: FreightSize
    load: LoadRates
    duration_seconds: Duration | None = None
    load_during_backfill: bool = False
    seed: int = 1
    order_store: OrderStore = "postgres"
    rate_store: RateStore = "delta"
    view_sql: str = ""
    extra_views: dict[str, str] = {}
    group_name: str | None = None
    analyst_count: int = 0
    analyst_start_seconds: float = 0.0
    mix: MixName = "basic"
    later_phases: list[QueryPhase] = []
    checks: Literal["versions", "history", "clients"] = "versions"
    sample_count: int = 2
    sample_interval_seconds: Duration = 60
    checked_answer_count: int = 5
    backfill_timeout_seconds: float = 3600
    catch_up_timeout_seconds: float = 300
    report_period_seconds: Count | None = None

    def list_query_phases(self) -> list[QueryPhase]:
        if not self.analyst_count:
            return []
        first = QueryPhase(self.analyst_start_seconds, self.mix, self.analyst_count / _QUERY_INTERVAL_SECONDS)
        return [first, *self.later_phases]

    @property
    def views(self) -> dict[str, str]:
        return {FREIGHT_VIEW_NAME: self.view_sql or MIXES[self.mix].view_sql} | self.extra_views
