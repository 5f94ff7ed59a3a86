import itertools

import psycopg
import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.sources.postgres.database import Database

_database_numbers = itertools.count()
# Feature not supported, invalid datetime format, syntax error, undefined object, undefined function.
_MISSING_FEATURE_SQLSTATES = {"0A000", "22007", "42601", "42704", "42883"}


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call():
    """With `--server postgres=VERSION`, skip a test whose own SQL that server lacks.

    The connector raises no driver errors, so its failures are never skipped.
    """
    try:
        return (yield)
    except psycopg.Error as error:
        if PostgresServer.version and error.sqlstate in _MISSING_FEATURE_SQLSTATES:
            pytest.skip(error.diag.message_primary)
        raise


pytest_runtest_setup = pytest_runtest_call


@pytest.fixture(scope="session")
def server(tmp_path_factory):
    with PostgresServer(tmp_path_factory.mktemp("postgres")) as server:
        yield server
        server.discard()  # A clean shutdown would sync the files of every test's database.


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
