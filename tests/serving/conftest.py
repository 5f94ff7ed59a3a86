import pytest

from crossfeed.model.private_database import open_private_database
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.store.buffers import BufferPool
from tests.serving.gateway import DUCKDB_OPTIONS, FREIGHT_SQL, Gateway, load_view


@pytest.fixture
def gateway(tmp_path):
    """A gateway that a test may change, with the view `freight`."""
    with Gateway(tmp_path / "cache") as gateway:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        yield gateway


@pytest.fixture
def duckdb_gateway(tmp_path):
    """Like `gateway`, in DuckDB's dialect."""
    with Gateway(tmp_path / "cache", dialect="duckdb") as gateway:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        yield gateway


@pytest.fixture(scope="module")
def shared_gateway(tmp_path_factory):
    """A gateway for tests that only read, with the view `freight`."""
    with Gateway(tmp_path_factory.mktemp("cache")) as gateway:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        yield gateway


@pytest.fixture
def connection(shared_gateway):
    with shared_gateway.connect() as connection:
        yield connection


@pytest.fixture
def duckdb_connection(shared_gateway):
    with shared_gateway.connect(options=DUCKDB_OPTIONS) as connection:
        yield connection


@pytest.fixture(scope="module")
def context():
    return ScanContext(open_private_database().cursor, 3, 0, 2**30)


@pytest.fixture
def pool(tmp_path):
    return BufferPool(tmp_path / "buffers", 2**30)
