"""Selection of the connector for a configured source."""

import pkgutil

from crossfeed.config.definitions import check_url_is_known
from crossfeed.config.sources import SourceConfig
from crossfeed.sources.base import Source
from crossfeed.sources.context import ShardContext
from crossfeed.sources.metering import EgressMeter
from crossfeed.sources.rate_limit import get_rate_limiter

# Imported on use, so that a process loads only the drivers that it needs.
_CONNECTOR_CLASSES = {
    "postgres": "crossfeed.sources.postgres.source:PostgresSource",
    "mysql": "crossfeed.sources.mysql.source:MySqlSource",
    "mongodb": "crossfeed.sources.mongodb.source:MongoSource",
    "valkey": "crossfeed.sources.valkey.source:ValkeySource",
    "delta": "crossfeed.sources.delta.source:DeltaSource",
    "iceberg": "crossfeed.sources.iceberg.source:IcebergSource",
    "clickhouse": "crossfeed.sources.clickhouse.source:ClickHouseSource",
    "clock": "crossfeed.sources.clock:ClockSource",
}


def create_source(
    source_name: str,
    shard: int,
    config: SourceConfig,
    pipeline_id: str,
    meter: EgressMeter | None = None,
    budget_share: float = 1.0,
) -> Source:
    """Return the connector for `config.urls[shard]`. It uses at most `budget_share` of the query budget."""
    check_url_is_known(source_name, config, shard)
    context = ShardContext(
        source_name,
        shard,
        config,
        pipeline_id,
        get_rate_limiter(pipeline_id, source_name, shard, config.max_queries_per_second, budget_share),
        meter or EgressMeter(),
    )
    return pkgutil.resolve_name(_CONNECTOR_CLASSES[config.type])(context)
