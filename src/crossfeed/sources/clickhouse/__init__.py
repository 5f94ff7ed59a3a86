"""The ClickHouse connector, which finds changes by comparing checksums."""
