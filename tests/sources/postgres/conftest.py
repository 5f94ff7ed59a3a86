import itertools

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.sources.postgres.database import Database

_database_numbers = itertools.count()


@pytest.fixture(scope="session")
def server(tmp_path_factory):
    with PostgresServer(tmp_path_factory.mktemp("postgres")) as server:
        yield server


@pytest.fixture
def create_database(server):
    databases = []

    def create(options=""):
        name = f"test_{next(_database_numbers)}"
        with Database(server.url) as administrator:
            administrator.execute(f"CREATE DATABASE {name} {options}")
        databases.append(Database(server.url.removesuffix("postgres") + name))
        return databases[-1]

    yield create
    for database in databases:
        database.source.drop()
        database.connection.close()


@pytest.fixture
def database(create_database):
    return create_database()


@pytest.fixture
def orders(database):
    """`database`, with 100 rows in the table `orders`."""
    database.create_orders()
    return database
