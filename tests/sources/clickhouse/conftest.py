import itertools

import pytest

from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.clickhouse.database import Database

_database_numbers = itertools.count()


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with ClickHouseServer(tmp_path_factory.mktemp("clickhouse")) as server:
        yield server


@pytest.fixture
def database(server):
    name = f"test_{next(_database_numbers)}"
    Database(server.url).execute(f"CREATE DATABASE {name}")
    return Database(server.url.removesuffix("default") + name)
