import pytest

from crossfeed.testbed.servers import EtcdCluster, MinioServer
from tests.cli.conftest import create_database, postgres_server
from tests.cluster.nodes import NodeCluster

__all__ = ["create_database", "postgres_server"]


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as servers:
        yield servers


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with MinioServer(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def cluster(tmp_path, etcd, minio, create_database, long_etcd_timeout):
    with NodeCluster(tmp_path, etcd, minio, {"east": create_database()}) as cluster:
        yield cluster
