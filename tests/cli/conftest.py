import itertools

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql

_database_numbers = itertools.count()


@pytest.fixture(scope="module")
def postgres_server(tmp_path_factory):
    with PostgresServer(tmp_path_factory.mktemp("postgres")) as server:
        yield server
        server.discard()  # A clean shutdown would sync the files of every test's database.


@pytest.fixture
def create_database(postgres_server):
    """A function that returns the URL of a new database with the tables `orders` and `notes`."""

    def create_database():
        name = f"test_{next(_database_numbers)}"
        execute_sql(postgres_server.url, f"CREATE DATABASE {name}")
        url = postgres_server.url.removesuffix("postgres") + name
        execute_sql(
            url,
            "CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE TABLE notes (body text);"
            "INSERT INTO orders VALUES (1, 10), (2, 20)",
        )
        return url

    return create_database
