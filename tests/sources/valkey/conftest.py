import pytest

from tests.sources.valkey.support import build_server, connect


@pytest.fixture
def server(tmp_path):
    with build_server(tmp_path / "primary") as server:
        yield server


@pytest.fixture
def client(server):
    with connect(server, single_connection_client=True) as client:
        yield client
