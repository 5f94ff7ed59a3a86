import itertools

import pymongo
import pytest

from crossfeed.testbed.servers import MongoServer

_database_numbers = itertools.count()


@pytest.fixture(scope="package")
def mongo_server(tmp_path_factory):
    # A transaction must fit in a small fraction of the cache, and one test commits 80 MB.
    with MongoServer(tmp_path_factory.mktemp("mongodb"), {"wiredTigerCacheSizeGB": 4}) as server:
        yield server


@pytest.fixture
def database(mongo_server):
    """A new database with the empty collection `shipments`."""
    with pymongo.MongoClient(mongo_server.url) as client:
        database = client[f"db{next(_database_numbers)}"]
        database.create_collection("shipments")
        yield database
