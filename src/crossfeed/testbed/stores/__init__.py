"""The source application's side of each store: bulk loads, and transactions whose position is known."""

import pkgutil

from crossfeed.testbed.stores.base import CommitReader, StoreWriter

# Imported on use, since some drivers are optional. The keys are a URL's scheme, or else a table's name.
_WRITER_CLASSES = {
    "mysql": "mysql:MySqlOrdersWriter",
    "sqlite": "iceberg:IcebergRatesWriter",
    "orders": "postgres:OrdersWriter",
    "shipments": "mongo:ShipmentsWriter",
    "tiers": "valkey:TiersWriter",
    "rates": "delta:RatesWriter",
}


def create_writer(table_name: str, url: str) -> StoreWriter:
    name = _WRITER_CLASSES.get(url.partition("://")[0], _WRITER_CLASSES[table_name])
    return pkgutil.resolve_name(f"{__name__}.{name}")(url)


def create_commit_reader(orders_url: str) -> CommitReader:
    name = "mysql:BinlogCommitReader" if orders_url.startswith("mysql:") else "postgres:WalCommitReader"
    return pkgutil.resolve_name(f"{__name__}.{name}")(orders_url)
