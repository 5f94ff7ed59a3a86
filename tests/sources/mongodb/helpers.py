from bson import Timestamp

from crossfeed.config.sources import MongoConfig
from crossfeed.sources.registry import create_source
from tests.sources.replica import Replica

COLUMNS = {"order_id": "BIGINT", "city": {"path": "dest.city", "type": "VARCHAR"}}
# A heartbeat waits for the next journal flush, which is every 100 ms by default.
FAST_JOURNAL = {"journalCommitInterval": 2}


def get_url(database):
    host, port = database.client.address
    return f"mongodb://{host}:{port}/{database.name}?directConnection=true"


def build_source(url, columns=COLUMNS, table_names=("shipments",), **options):
    tables = {name: {"columns": columns} for name in table_names}
    return create_source(
        "tms", 0, MongoConfig(type="mongodb", urls=[url], tables=tables, **options), "0" * 12
    )


def build_replica(url, columns=COLUMNS, table_names=("shipments",), chunk_row_count=250_000):
    source = build_source(url, columns, table_names)
    tables = [source.describe_table([name]).schema for name in table_names]
    source.check_prerequisites(tables)
    return Replica(source, tables, chunk_row_count)


def get_rows(replica, table_name="shipments"):
    """Return the declared columns' values by `_id`, which must be unique as text."""
    rows = {key[0]: tuple(row.values())[2:] for key, row in replica.rows[table_name].items()}
    assert len(rows) == len(replica.rows[table_name])
    return rows


def read_snapshot(collection, checkpoint):
    """Return the collection's documents at the position that the checkpoint's text names."""
    read_concern = {
        "level": "snapshot",
        "atClusterTime": Timestamp(*map(int, checkpoint.position.text.split("."))),
    }
    return list(collection.database.cursor_command("find", collection.name, readConcern=read_concern))
