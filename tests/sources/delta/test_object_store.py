import pytest

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.testbed.limits import WAREHOUSE_LIMITS
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import MinioServer
from tests.sources.delta.lake import Lake, build_rates

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with MinioServer(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def lake(server, tmp_path):
    lake = Lake.on_server(server, tmp_path.name)
    lake.create(build_rates(range(20)), partition_by=["zone"])
    return lake


@pytest.mark.parametrize("mode", ["reset", "blackhole"])
def test_network_failure_is_transient_and_capture_resumes(server, lake, mode):
    with Proxy(server.port) as proxy:
        lake.storage_options |= {"endpoint": proxy.rewrite_url(server.endpoint), "read_timeout": "2s"}
        with lake.follow() as replica:
            lake.open_table().update({"rate": "2"}, predicate="id < 5")
            proxy.cut(mode)
            with pytest.raises(TransientError):
                replica.read_batch()
            proxy.restore()
            replica.reopen()
            lake.assert_replicated(replica)


def test_long_log_is_replayed_within_a_concurrency_limit(server, lake):
    for key in range(20, 50):
        lake.write(build_rates([key]))
    with Proxy(server.port, protocol="s3") as proxy:
        proxy.set_limits(WAREHOUSE_LIMITS)
        lake.storage_options |= {"endpoint": proxy.rewrite_url(server.endpoint)}
        with lake.follow(chunk_row_count=100) as replica:
            assert len(replica.rows["rates"]) == 50


def test_wrong_secret_is_reported_without_its_value(lake):
    lake.storage_options |= {"secret_access_key": "wrong-secret"}
    with pytest.raises(ConfigError, match="denied") as raised:
        lake.create_replica()
    assert "wrong-secret" not in str(raised.value)


def test_missing_bucket_and_table(lake):
    with pytest.raises(ConfigError, match="'fuel' does not exist"):
        lake.create_replica(["fuel"])
    lake.url = "s3://missing-bucket/lake"
    with pytest.raises(ConfigError, match="does not exist"):
        lake.create_replica()


@pytest.mark.parametrize("options", [{"timeout": "soon"}, {"allow_http": "false"}])
def test_invalid_option_is_not_retried(lake, options):
    lake.storage_options |= options
    with pytest.raises(ConfigError, match="storage_options is invalid"):
        lake.create_replica()


def test_credentials_in_the_url_are_refused_without_being_shown(lake):
    lake.url = lake.url.replace("s3://", "s3://user:url-secret@")
    with pytest.raises(ConfigError, match="storage_options") as raised:
        lake.create_replica()
    assert "url-secret" not in str(raised.value)
