import pytest

from tests.sources.mysql.database import Database, build_server


@pytest.fixture(scope="module", params=["8.4", "mariadb"])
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
