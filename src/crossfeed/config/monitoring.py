"""The `[monitoring]` section."""

from typing import Literal

from crossfeed.config.base import Section


class MonitoringConfig(Section):
    """Settings of the coordinator's HTTP endpoint, and of every node's log.

    Attributes:
        listen: `HOST:PORT`. Defaults to port 9433 on loopback, or to a free port if that one is in use.
        allow_remote_details: Shows other machines the page and the causes, which quote source values.
        currency: The unit of `egress_cost_per_gb`. It only labels costs.
    """

    listen: str | None = None
    allow_remote_details: bool = False
    currency: str = "USD"
    log_format: Literal["text", "json"] = "text"
    log_level: Literal["info", "debug"] = "info"
