"""Seeded mixes of analysts' queries, for benchmarks. Each query is valid in PostgreSQL and in DuckDB."""

from typing import Literal

from crossfeed.testbed.mixes.base import Query, QueryMix
from crossfeed.testbed.mixes.basic import BasicMix
from crossfeed.testbed.mixes.dashboards import DashboardsMix
from crossfeed.testbed.mixes.fair import FairMix
from crossfeed.testbed.mixes.refreshes import RefreshesMix
from crossfeed.testbed.mixes.reports import ReportsMix
from crossfeed.testbed.mixes.rich import RichMix

MixName = Literal["basic", "fair", "rich", "reports", "dashboards", "refreshes"]
MIXES: dict[str, type[QueryMix]] = {
    "basic": BasicMix,
    "fair": FairMix,
    "rich": RichMix,
    "reports": ReportsMix,
    "dashboards": DashboardsMix,
    "refreshes": RefreshesMix,
}

__all__ = ["MIXES", "MixName", "Query", "QueryMix"]
