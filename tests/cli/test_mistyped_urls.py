"""A shard's URL is edited while its capture cannot query the other shard's server."""

import pytest
import valkey
from msgspec.structs import replace

from crossfeed.cluster.capture.identity import verify_identity
from crossfeed.cluster.capture.retention import abandon_log
from crossfeed.config.loader import load_config
from crossfeed.model.errors import TransientError
from crossfeed.sources.registry import create_source
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import ValkeyServer
from crossfeed.testbed.servers.ports import PortReservation
from tests.pausing import pause_processes
from tests.system.rebuild.support import ObservedPipeline

pytestmark = pytest.mark.system

CONFIG = """
[storage]
url = "./data"
[sources.crm]
type = "valkey"
urls = {urls}
[sources.crm.tables.tiers]
key_pattern = "tier:{{id}}"
columns = {{ id = "BIGINT", tier = "VARCHAR" }}
[views.ids]
sql = "SELECT id FROM crm.tiers"
"""


@pytest.fixture
def servers(tmp_path):
    settings = {"repl-diskless-sync-delay": 0}
    with ValkeyServer(tmp_path / "a", settings) as first, ValkeyServer(tmp_path / "b", settings) as second:
        for shard, server in enumerate((first, second)):
            with valkey.from_url(server.url) as client:
                client.hset(f"tier:{shard}", "tier", "gold")
                client.save()
        yield first, second


def write_urls(directory, *urls):
    (path := directory / "crossfeed.toml").write_text(CONFIG.format(urls=list(urls)))
    return path


def pause_capture(pipeline, shard):
    def has_shard(process):
        arguments = process.cmdline()
        return "--shard" in arguments and arguments[arguments.index("--shard") + 1] == str(shard)

    return pause_processes(*filter(has_shard, pipeline.get_role_processes()["capture"]))


def test_rows_of_a_restarted_server_are_not_doubled_while_its_capture_is_paused(tmp_path, servers):
    def read_ids():
        return pipeline.query("SELECT id FROM ids ORDER BY id")

    first, second = servers
    with Proxy(first.port) as proxy:
        first_url = proxy.rewrite_url(first.url)
        with ObservedPipeline(write_urls(tmp_path, first_url, second.url), worker_count=1) as pipeline:
            pipeline.wait_for(lambda: read_ids() == [(0,), (1,)])
            with pause_capture(pipeline, 0):
                first.stop()
                first.start()
                proxy.cut()
                write_urls(tmp_path, first_url, first.url)
                assert pipeline.reload()
                pipeline.wait_for(
                    lambda: read_ids() == [(0,), (0,)] or "may lead to" in pipeline.log_path.read_text()
                )
                assert read_ids() == [(0,), (1,)]
                assert pipeline.read_capture("crm", 1).checkpoint is None
            proxy.restore()
            write_urls(tmp_path, first_url, second.url)
            assert pipeline.reload()
            pipeline.wait_for_status("ids", "fresh")
            assert read_ids() == [(0,), (1,)]


def test_running_capture_compares_its_server_for_a_node_that_cannot_reach_it(tmp_path, servers):
    def try_verify_identity():
        try:
            return verify_identity(source, ["tiers"], record, metadata) == ""
        except TransientError:
            return False

    first, second = servers
    with ObservedPipeline(write_urls(tmp_path, first.url, second.url), worker_count=1) as pipeline:
        pipeline.wait_for_status("ids", "fresh")
        config, closed_port = load_config(pipeline.config_path), PortReservation()
        urls = [f"valkey://127.0.0.1:{closed_port.port}/0", second.url.removesuffix("/0")]
        source = create_source("crm", 1, config.sources["crm"].model_copy(update={"urls": urls}), "")
        metadata = open_storage(config).metadata
        with pause_capture(pipeline, 1):  # This process replaces it, as a node whose file shares no URL.
            record = OwnedRecord.acquire(
                metadata, ShardId("crm", 1).key, CaptureRecord, lambda stored: abandon_log(stored, "edited")
            )
            record.write(replace(record.value, url_digests=()))
            assert not try_verify_identity()
            pipeline.wait_for(try_verify_identity)
            assert pipeline.read_capture("crm", 0).checkpoint.position.generation == 1
