"""A directory of Delta tables for tests."""

import json
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake

from crossfeed.config.sources import DeltaConfig
from crossfeed.sources.registry import create_source
from tests.sources.replica import Replica

FEED_PROPERTY = "delta.enableChangeDataFeed"


def build_rates(ids, rate=1.0):
    """Return rows with a column to partition by, some of whose values need escaping or are NULL."""
    ids = list(ids)
    zones = [None if key is None else ["north", "a b%2F/é=", None][key % 3] for key in ids]
    return pa.table(
        {
            "id": pa.array(ids, pa.int64()),
            "rate": pa.array([rate] * len(ids), pa.float64()),
            "zone": pa.array(zones, pa.string()),
        }
    )


class Lake:
    def __init__(self, url, storage_options=None):
        self.url = str(url)
        self.storage_options = storage_options or {}
        self.declared_tables = {}

    @staticmethod
    def on_server(minio, prefix):
        options = {key: value for key, value in minio.options.items() if key != "client_options"}
        return Lake(f"{minio.url}/{prefix}", options | {"allow_http": "true"})

    def create(self, rows, name="rates", primary_key=("id",), properties=None, **options):
        self.declared_tables[name] = {"primary_key": list(primary_key)}
        self.write(
            rows, name, "error", configuration={FEED_PROPERTY: "true", **(properties or {})}, **options
        )

    def append_file(self, rows, name):
        """Append `rows` without the library, which would refuse invalid values."""
        version = self.open_table(name).version() + 1
        path = Path(self.url, name, f"{version}.parquet")
        pq.write_table(rows, path, write_statistics=False)
        file = {"path": path.name, "partitionValues": {}, "size": path.stat().st_size}
        action = {"add": file | {"modificationTime": 1, "dataChange": True}}
        (commit_path := path.with_suffix(".json")).write_text(json.dumps(action))
        commit_path.rename(self.get_commit_path(version, name))

    def create_from_actions(self, delta_type, stored=None, partition=None, features=(), properties=None):
        """Write the rows 1 and 2 without the library. The column `value` is `stored`, or is a `partition`."""
        self.declared_tables["rates"] = {"primary_key": ["id"]}
        self.get_commit_path(0).parent.mkdir(parents=True)
        path = Path(self.url, "rates", "data.parquet")
        pq.write_table(pa.table({"id": [1, 2]} | ({} if stored is None else {"value": stored})), path)
        types = {"id": "long", "value": delta_type}
        fields = [{"name": name, "type": types[name], "nullable": True, "metadata": {}} for name in types]
        partition_values = {} if partition is None else {"value": partition}
        protocol = {"minReaderVersion": 3, "readerFeatures": features}
        protocol |= {"minWriterVersion": 7, "writerFeatures": [*features, "changeDataFeed"]}
        metadata = {
            "id": "id",
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
            "partitionColumns": list(partition_values),
            "configuration": {FEED_PROPERTY: "true", **(properties or {})},
        }
        file = {"path": path.name, "partitionValues": partition_values, "size": path.stat().st_size}
        file |= {"modificationTime": 1, "dataChange": True}
        actions = [{"protocol": protocol}, {"metaData": metadata}, {"add": file}]
        self.get_commit_path(0).write_text("\n".join(map(json.dumps, actions)))

    def write(self, rows, name="rates", mode="append", **options):
        write_deltalake(
            f"{self.url}/{name}", rows, mode=mode, storage_options=self.storage_options, **options
        )

    def open_table(self, name="rates"):
        return DeltaTable(f"{self.url}/{name}", storage_options=self.storage_options)

    def get_commit_path(self, version, name="rates"):
        return Path(self.url, name, "_delta_log", f"{version:020}.json")

    def read_actions(self, version, kind):
        actions = map(json.loads, self.get_commit_path(version).read_text().splitlines())
        return [action[kind] for action in actions if kind in action]

    def commit_actions(self, actions):
        """Write the next commit directly, for what other writers do and the deltalake library cannot."""
        path = self.get_commit_path(self.open_table().version() + 1)
        path.write_text("\n".join(map(json.dumps, actions)))

    def create_source(self):
        config = DeltaConfig(
            type="delta", urls=[self.url], tables=self.declared_tables, storage_options=self.storage_options
        )
        return create_source("warehouse", 0, config, "0" * 12)

    def create_replica(self, names=("rates",), chunk_row_count=4):
        source = self.create_source()
        tables = [source.describe_table([name]).schema for name in names]
        source.check_prerequisites(tables)
        return Replica(source, tables, chunk_row_count)

    @contextmanager
    def follow(self, names=("rates",), chunk_row_count=4):
        with self.create_replica(names, chunk_row_count) as replica:
            replica.backfill()
            yield replica

    def assert_replicated(self, replica):
        """Catch up, then compare each table and its version with what the deltalake library reads."""
        replica.catch_up()
        for name, table in replica.tables.items():
            delta_table = self.open_table(name)
            rows = pa.table(delta_table.scan()).select(table.arrow_schema.names).to_pylist()
            assert len(replica.rows[name]) == len(rows)
            assert replica.rows[name] == {tuple(row[key] for key in table.primary_key): row for row in rows}
            assert replica.checkpoint.position.format_for_tables([name]) == str(delta_table.version())
