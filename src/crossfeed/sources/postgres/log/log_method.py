"""The choice between streaming and polling the log while capture is up to date."""

from crossfeed.config.sources import PostgresConfig

# For one change (journal/decisions/postgres/log-reading.md).
_SAVED_GB = 190e-9
_EXTRA_SERVER_SECONDS = 5e-6
_COST_PER_SERVER_SECOND = 0.10 / 3600


def choose_log_method(config: PostgresConfig) -> tuple[str, str]:
    """Return "stream" or "poll", and the reason."""
    if config.capture_is_local:
        return "stream", "capture is in the source's network"
    if not config.catch_up_parallelism:
        return "stream", "catch_up_parallelism is 0"
    if not config.egress_cost_per_gb:
        return "stream", "egress is free"
    saving, cost = _SAVED_GB * config.egress_cost_per_gb, _EXTRA_SERVER_SECONDS * _COST_PER_SERVER_SECOND
    return (
        "poll" if saving > cost else "stream",
        f"per billion changes, polling saves ${saving * 1e9:,.2f} of egress for ${cost * 1e9:.2f} of CPU",
    )
