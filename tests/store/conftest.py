import pytest

from crossfeed.model.private_database import open_private_database
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.store.buffers import BufferPool


@pytest.fixture(scope="module")
def context():
    return ScanContext(open_private_database().cursor, 3, 0, 2**30)


@pytest.fixture
def pool(tmp_path):
    return BufferPool(tmp_path / "buffers", 2**30)
