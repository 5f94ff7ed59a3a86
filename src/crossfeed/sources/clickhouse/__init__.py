"""The ClickHouse connector, which finds changes by comparing checksums."""

from crossfeed.sources.extras import check_extra

check_extra("clickhouse", "clickhouse-connect")
