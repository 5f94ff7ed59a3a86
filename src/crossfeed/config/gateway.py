"""The `[gateway]` section."""

from crossfeed.config.base import Section


class GatewayConfig(Section):
    """Settings of the PostgreSQL endpoint."""
