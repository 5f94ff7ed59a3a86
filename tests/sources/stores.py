"""One table, `items (id, amount, note)`, in each store, with a common way to commit transactions.

`commit` takes `(amount, note)` by id, or None to delete the row.
"""

import contextlib
import itertools

import pyarrow as pa
import pymongo
from pyiceberg.manifest import DataFileContent

from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.servers import MinioServer, MongoServer, PostgresServer
from tests.sources.clickhouse import database as clickhouse
from tests.sources.delta.lake import Lake
from tests.sources.iceberg import warehouse as iceberg
from tests.sources.mongodb import helpers as mongodb
from tests.sources.mysql import database as mysql
from tests.sources.postgres import database as postgres
from tests.sources.valkey import support as valkey

COLUMNS = {"id": "BIGINT", "amount": "BIGINT", "note": "VARCHAR"}


class PostgresStore:
    def __init__(self, resources, directory):
        server = resources.enter_context(PostgresServer(directory))
        self._database = resources.enter_context(postgres.Database(server.url))
        self._database.execute("CREATE TABLE items (id bigint PRIMARY KEY, amount bigint, note text)")
        self.source = self._database.source

    def commit(self, writes):
        with self._database.connection.transaction():
            for key, row in writes.items():
                if row is None:
                    self._database.execute("DELETE FROM items WHERE id = %s", [key])
                else:
                    self._database.execute(
                        "INSERT INTO items VALUES (%s, %s, %s) "
                        "ON CONFLICT (id) DO UPDATE SET amount = excluded.amount, note = excluded.note",
                        [key, *row],
                    )


class MySqlStore:
    flavor, settings = "8.4", None

    def __init__(self, resources, directory):
        server = mysql.build_server(self.flavor, directory, self.settings)
        resources.callback(server.discard)
        server.start()
        self._database = mysql.Database(server)
        self._database.execute("CREATE TABLE items (id bigint PRIMARY KEY, amount bigint, note text)")
        self.source = self._database.create_source(compare_text_by_bytes=True)

    def commit(self, writes):
        self._database.execute("BEGIN")
        for key, row in writes.items():
            if row is None:
                self._database.query("DELETE FROM items WHERE id = %s", [key])
            else:
                self._database.query("REPLACE INTO items VALUES (%s, %s, %s)", [key, *row])
        self._database.execute("COMMIT")


class NewestMySqlStore(MySqlStore):
    flavor, settings = "9", mysql.GTID_SETTINGS


class MariaDbStore(MySqlStore):
    flavor = "mariadb"


class MongoStore:
    def __init__(self, resources, directory):
        server = resources.enter_context(MongoServer(directory))
        self._client = resources.enter_context(pymongo.MongoClient(server.url))
        self._items = self._client.tms.create_collection("items")
        self.source = mongodb.build_source(mongodb.get_url(self._client.tms), COLUMNS, ["items"])

    def commit(self, writes):
        requests = [
            pymongo.UpdateOne({"_id": key}, {"$set": dict(zip(COLUMNS, (key, *row), strict=True))}, True)
            if row
            else pymongo.DeleteOne({"_id": key})
            for key, row in writes.items()
        ]
        with self._client.start_session() as session:
            session.with_transaction(lambda session: self._items.bulk_write(requests, session=session))


class ValkeyStore:
    def __init__(self, resources, directory):
        server = resources.enter_context(valkey.build_server(directory))
        self._client = resources.enter_context(valkey.connect(server))
        tables = {"items": {"key_pattern": "item:{id}", "columns": COLUMNS}}
        self.source = valkey.build_source(server.url, tables)

    def commit(self, writes):
        transaction = self._client.pipeline()
        for key, row in writes.items():
            transaction.delete(f"item:{key}")
            if row:
                amount, note = row
                transaction.hset(
                    f"item:{key}", mapping={"amount": amount} | ({} if note is None else {"note": note})
                )
        transaction.execute()


class DeltaStore:
    _SCHEMA = pa.schema({"id": pa.int64(), "amount": pa.int64(), "note": pa.string()})

    def __init__(self, resources, directory):
        self._lake = self.create_lake(resources, directory)
        self._lake.create(self._SCHEMA.empty_table(), "items")
        self._table = self._lake.open_table("items")
        self.source = self._lake.create_source()

    def create_lake(self, resources, directory):
        return Lake(directory)

    def commit(self, writes):
        rows = [(key, *(row or (None, None))) for key, row in writes.items()]
        merger = self._table.merge(
            pa.table(list(zip(*rows, strict=True)), self._SCHEMA.names).cast(self._SCHEMA),
            "s.id = t.id",
            "s",
            "t",
        )
        merger.when_matched_delete("s.amount IS NULL").when_matched_update_all()
        merger.when_not_matched_insert_all("s.amount IS NOT NULL").execute()


class S3DeltaStore(DeltaStore):
    def create_lake(self, resources, directory):
        return Lake.on_server(resources.enter_context(MinioServer(directory)), "lake")


class IcebergStore:
    """A commit is an equality delete and a data file, as Flink writes them. Every 15th is a compaction."""

    def __init__(self, resources, directory):
        self._warehouse = iceberg.Warehouse(directory)
        self._table, self._rows, self._paths = self._warehouse.create_table(), {}, []
        self.source = self._warehouse.source

    def commit(self, writes):
        self._rows |= writes
        files, removed_paths = [], []
        if len(self._paths) >= 30:
            writes, removed_paths, self._paths = self._rows, self._paths, []
        else:
            keys = pa.table({"id": list(writes)})
            files.append(iceberg.write_rows(self._table, keys, DataFileContent.EQUALITY_DELETES))
        rows = [dict(zip(COLUMNS, (key, *row), strict=True)) for key, row in writes.items() if row]
        files.append(iceberg.write_rows(self._table, pa.Table.from_pylist(rows, iceberg.SCHEMA)))
        self._paths += [file.file_path for file in files]
        self._warehouse.commit_files(self._table, files, removed_paths)


class ClickHouseStore:
    def __init__(self, resources, directory):
        self._database = clickhouse.Database(resources.enter_context(ClickHouseServer(directory)).url)
        self._database.declared_tables = {"items": {"primary_key": ["id"]}}
        self._database.execute(
            "CREATE TABLE items (id Int64, amount Int64, note Nullable(String), version UInt64, is_deleted "
            "UInt8) ENGINE ReplacingMergeTree(version, is_deleted) ORDER BY id"
        )
        self._versions = itertools.count()
        self.source = self._database.create_source()

    def commit(self, writes):
        version = next(self._versions)
        rows = [(key, *(row or (0, None)), version, row is None) for key, row in writes.items()]
        self._database.client.command(f"INSERT INTO items VALUES {', '.join(['%s'] * len(rows))}", rows)


STORES = {
    "postgres": PostgresStore,
    "mysql": MySqlStore,
    "mysql-newest": NewestMySqlStore,
    "mariadb": MariaDbStore,
    "mongodb": MongoStore,
    "valkey": ValkeyStore,
    "delta": DeltaStore,
    "iceberg": IcebergStore,
    "clickhouse": ClickHouseStore,
}


@contextlib.contextmanager
def start_store(store_type, directory):
    """Yield the store, with the schema of its table as `table`."""
    with contextlib.ExitStack() as resources:
        store = (STORES | {"delta-s3": S3DeltaStore})[store_type](resources, directory)
        store.table = store.source.describe_table(["ITEMS"]).schema.select_columns(COLUMNS)
        yield store
