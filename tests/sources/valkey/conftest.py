import pytest

from crossfeed.testbed.servers import ValkeyServer
from tests.sources.valkey.support import build_server, connect


@pytest.fixture(scope="module", autouse=True, params=["selected", "oldest"])
def server_version(request):
    """Runs every test again on the oldest server that the connector accepts."""
    with pytest.MonkeyPatch.context() as patch:
        if request.param == "oldest":
            patch.setattr(ValkeyServer, "program", "redis-server")
            patch.setattr(ValkeyServer, "version", "7.0.0")
        yield


@pytest.fixture
def server(request, tmp_path):
    """A server with stock settings, apart from those of an indirect parameter."""
    with build_server(tmp_path / "primary", getattr(request, "param", None)) as server:
        yield server


@pytest.fixture
def client(server):
    with connect(server, single_connection_client=True) as client:
        yield client
