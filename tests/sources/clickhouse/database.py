"""A ClickHouse database for tests."""

from contextlib import contextmanager

import clickhouse_connect

from crossfeed.config.sources import ClickHouseConfig
from crossfeed.sources.registry import create_source
from tests.sources.replica import Replica


class Database:
    def __init__(self, url):
        self.url = url
        self.client = clickhouse_connect.get_client(dsn=url, autogenerate_session_id=False)
        self.declared_tables = {"rates": {"primary_key": ["id"]}}

    def execute(self, *statements):
        for statement in statements:
            self.client.command(statement, settings={"mutations_sync": 1})

    def create_rates(self, row_count, engine="MergeTree", name="rates", settings="index_granularity = 8192"):
        self.declared_tables[name] = {"primary_key": ["id"]}
        self.execute(
            f"CREATE TABLE {name} (id Int64, rate Int64, zone Nullable(String)) ENGINE {engine} ORDER BY id "
            f"SETTINGS {settings}",
            f"INSERT INTO {name} SELECT number, 0, if(number % 3, 'north', NULL) FROM numbers({row_count})",
        )

    def create_joined_tables(self, rates_engine, zones_engine=None):
        """Create `constant`, `rates` and `zones`, each with the key 0."""
        self.create_rates(1, name="constant")
        for name, engine in (("rates", rates_engine), ("zones", zones_engine or rates_engine)):
            self.declared_tables[name] = {"primary_key": ["id"]}
            self.execute(f"CREATE TABLE {name} ENGINE {engine} AS SELECT * FROM constant")

    def create_source(self, poll_interval_seconds=0.001):
        config = ClickHouseConfig(
            type="clickhouse",
            urls=[self.url],
            tables=self.declared_tables,
            poll_interval_seconds=poll_interval_seconds,
        )
        return create_source("warehouse", 0, config, "0" * 12)

    def create_replica(self, names=("rates",), chunk_row_count=250_000, **options):
        source = self.create_source(**options)
        tables = [source.describe_table(name.split(".")).schema for name in names]
        source.check_prerequisites(tables)
        return Replica(source, tables, chunk_row_count)

    @contextmanager
    def follow(self, names=("rates",), **options):
        with self.create_replica(names, **options) as replica:
            replica.backfill()
            yield replica

    def assert_replicated(self, replica):
        """Catch up, then compare each table with what the driver reads in the Native format."""
        replica.catch_up()
        for name, table in replica.tables.items():
            query = f"SELECT {', '.join(table.arrow_schema.names)} FROM {name} SETTINGS final = 1"
            rows = list(self.client.query(query).named_results())
            assert len(replica.rows[name]) == len(rows)
            assert replica.rows[name] == {tuple(row[key] for key in table.primary_key): row for row in rows}
