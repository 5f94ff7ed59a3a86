import pytest

from tests.serving.gateway import Gateway, load_view
from tests.serving.shards import ShardedGateway
from tests.serving.sql.dialect.reference import ReferenceDatabase
from tests.serving.sql.dialect.views import VIEWS


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    with ReferenceDatabase(tmp_path_factory.mktemp("reference")) as database:
        for name, sql in VIEWS.items():
            database.load_view(name, sql)
        yield database


@pytest.fixture(scope="module")
def unsharded_gateway(tmp_path_factory):
    with Gateway(tmp_path_factory.mktemp("cache")) as gateway:
        for name, sql in VIEWS.items():
            load_view(gateway.database, name, sql)
        yield gateway


def run_sharded_gateway(tmp_path_factory, shard_count):
    with ShardedGateway(tmp_path_factory.mktemp("cache"), shard_count) as gateway:
        for name, sql in VIEWS.items():
            gateway.load_view(name, sql)
        yield gateway


@pytest.fixture(scope="module")
def sharded_gateway(tmp_path_factory):
    yield from run_sharded_gateway(tmp_path_factory, shard_count=3)


@pytest.fixture(scope="module")
def forwarding_gateway(tmp_path_factory):
    yield from run_sharded_gateway(tmp_path_factory, shard_count=1)


@pytest.fixture(params=["unsharded_gateway", "sharded_gateway", "forwarding_gateway"])
def any_gateway(request):
    return request.getfixturevalue(request.param)
