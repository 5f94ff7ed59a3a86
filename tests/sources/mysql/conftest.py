"""`MYSQL_FLAVORS="8.0 9"` runs the tests on other versions."""

import os

import pytest

from tests.sources.mysql.database import Database, build_server


@pytest.fixture(scope="module", params=os.environ.get("MYSQL_FLAVORS", "8.4 mariadb").split())
def server(request, tmp_path_factory):
    server = build_server(request.param, tmp_path_factory.mktemp("mysql"))
    server.start()
    yield server
    server.discard()


@pytest.fixture
def database(server):
    database = Database(server)
    yield database
    database.connection.close()
