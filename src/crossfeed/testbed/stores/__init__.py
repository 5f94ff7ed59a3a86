"""The source application's side of each store: bulk loads, and transactions whose position is known."""

from crossfeed.testbed.stores.base import StoreWriter
from crossfeed.testbed.stores.delta import RatesWriter
from crossfeed.testbed.stores.mongo import ShipmentsWriter
from crossfeed.testbed.stores.postgres import OrdersWriter
from crossfeed.testbed.stores.valkey import TiersWriter

STORE_WRITERS: dict[str, type[StoreWriter]] = {
    "orders": OrdersWriter,
    "shipments": ShipmentsWriter,
    "tiers": TiersWriter,
    "rates": RatesWriter,
}
