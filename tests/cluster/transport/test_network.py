import asyncio
import re
import subprocess

import pyarrow as pa
import pytest

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.runtime.node import ignore_message, wait_for_event
from crossfeed.cluster.transport import network
from crossfeed.cluster.transport.messages import (
    CompactorHello,
    Done,
    FragmentDone,
    GatewayReport,
    StepDone,
    ViewReport,
)
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import SECRET_VARIABLE, ClusterConfig, Config, MetadataConfig, StorageConfig
from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, DataError, TransientError
from crossfeed.storage.group_record import NO_STORED_VIEW
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import ViewRecord
from crossfeed.testbed.proxy import Proxy

pytestmark = pytest.mark.system

LOOPBACK = Address("127.0.0.1", 0)
SECRET = "0123456789abcdef"


async def reply_with_payload_size(connection, message, payload):
    if not payload:
        raise DataError("the payload is empty")
    return StepDone((), len(payload))


async def send_payload(server, client, size):
    address = await server.listen(LOOPBACK, None, reply_with_payload_size)
    connection = await client.connect(address, ignore_message)
    return (await connection.request(CompactorHello(), StepDone, [pa.py_buffer(bytes(size))])).next_row_id


def create_network(secret=SECRET, pipeline_id="pipeline", **settings):
    return Network(ClusterConfig(secret=secret, **settings), pipeline_id)


def create_certificate(directory, name):
    certificate, key = directory / f"{name}.crt", directory / f"{name}.key"
    options = ["-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", "-keyout", key, "-out", certificate]
    subprocess.run(["openssl", "req", "-x509", *options], check=True, capture_output=True)
    return {"tls_certificate_file": certificate, "tls_key_file": key, "tls_ca_file": certificate}


def test_large_payload_arrives_whole():
    assert asyncio.run(send_payload(create_network(), create_network(), 50_000_000)) == 50_000_000


def test_request_to_a_node_of_another_role_may_be_retried():
    async def request_fragment():
        address = await create_network().listen(LOOPBACK, None, ignore_message)
        connection = await create_network().connect(address, ignore_message)
        await connection.request(CompactorHello(), FragmentDone)

    with pytest.raises(TransientError, match="does not handle CompactorHello"):
        asyncio.run(request_fragment())


def test_handler_error_keeps_its_type():
    with pytest.raises(DataError, match="the payload is empty"):
        asyncio.run(send_payload(create_network(), create_network(), 0))


@pytest.mark.parametrize("difference", [{"secret": "fedcba9876543210"}, {"pipeline_id": "another"}])
def test_node_of_another_cluster_is_refused(difference):
    with pytest.raises(TransientError, match="another cluster secret"):
        asyncio.run(send_payload(create_network(), create_network(**difference), 1))


@pytest.mark.parametrize(
    ("nonce_prefix", "release"), [(b"cf 9.12 ", "9.12"), (b"", "0.3 or earlier")], ids=["later", "earlier"]
)
def test_nodes_of_different_releases_refuse_each_other(monkeypatch, caplog, nonce_prefix, release):
    nonces = iter([network._create_nonce(), nonce_prefix.ljust(32, b"x")])
    monkeypatch.setattr(network, "_create_nonce", lambda: next(nonces))
    with pytest.raises(TransientError, match=f"runs Crossfeed .*{release}"):
        asyncio.run(send_payload(create_network(), create_network(), 1))
    assert re.search(f"refused a connection: .*{release}", caplog.text)


def test_patch_releases_can_be_mixed(monkeypatch):
    nonce = network._create_nonce()
    monkeypatch.setattr(network, "__version__", f"{network.__version__.rpartition('.')[0]}.99")
    network._check_release(network._create_nonce(), nonce, "the peer")
    monkeypatch.setattr(network, "__version__", "0.99.0")
    with pytest.raises(network.IncompatibleReleaseError):
        network._check_release(network._create_nonce(), nonce, "the peer")


def test_tls_accepts_only_the_cluster_authority(tmp_path):
    trusted, other = create_certificate(tmp_path, "trusted"), create_certificate(tmp_path, "other")
    assert asyncio.run(send_payload(create_network(**trusted), create_network(**trusted), 10**6)) == 10**6
    for settings in (other | {"tls_ca_file": trusted["tls_ca_file"]}, {}):
        with pytest.raises(TransientError):
            asyncio.run(send_payload(create_network(**trusted), create_network(**settings), 1))


def test_listening_off_loopback_needs_tls(monkeypatch):
    monkeypatch.delattr(asyncio, "start_server")  # Without the check, the test must fail before it binds.
    with pytest.raises(ConfigError, match="would not be encrypted"):
        asyncio.run(create_network().listen(Address("0.0.0.0", 0), None, ignore_message))


def test_connecting_off_loopback_needs_tls(monkeypatch):
    monkeypatch.delattr(asyncio, "open_connection")
    with pytest.raises(ConfigError, match="would not be encrypted"):
        asyncio.run(create_network().connect(Address("192.0.2.1", 1), ignore_message))


def test_storage_with_plaintext_etcd_off_loopback_is_not_opened(monkeypatch, tmp_path):
    monkeypatch.delattr("crossfeed.storage.pipeline_storage.EtcdMetadataStore")
    config = Config.model_construct(
        storage=StorageConfig(url=str(tmp_path), local_directory=tmp_path),
        metadata=MetadataConfig(urls=["etcd://host:2379"]),
    )
    with pytest.raises(ConfigError, match="trusted_network"):
        open_storage(config)


def test_etcd_off_loopback_needs_tls_and_a_login():
    login = {"user": "crossfeed", "password": "secret"}
    for url, settings in (("etcd://host:2379", login), ("etcds://host:2379", {})):
        with pytest.raises(ConfigError, match="trusted_network"):
            MetadataConfig(urls=["etcd://localhost:2379", url], **settings).check_protection()
    MetadataConfig(urls=["etcds://host:2379"], **login).check_protection()
    MetadataConfig(urls=["etcd://127.0.0.1:2379", "etcd://[::1]:2379"]).check_protection()


def test_listening_off_loopback_needs_a_secret(monkeypatch):
    monkeypatch.delenv(SECRET_VARIABLE, raising=False)
    monkeypatch.delattr(asyncio, "start_server")
    with pytest.raises(ConfigError, match="no cluster secret"):
        asyncio.run(create_network(secret=None).listen(Address("0.0.0.0", 0), None, ignore_message))


@pytest.mark.parametrize("secret", ["x", "0123456789abcde", "x" * 64, "abcdefgh" + " " * 8])
def test_weak_secret_is_refused_from_the_file_and_from_the_environment(monkeypatch, secret):
    with pytest.raises(ConfigError, match=r"cluster\.secret is too weak"):
        create_network(secret)
    monkeypatch.setenv(SECRET_VARIABLE, secret)
    with pytest.raises(ConfigError, match=f"{SECRET_VARIABLE} is too weak"):
        create_network(secret=None)


def test_node_with_another_secret_receives_only_a_nonce():
    async def count_received_bytes():
        address = await create_network().listen(LOOPBACK, None, ignore_message)
        with Proxy(address.port) as proxy:
            with pytest.raises(TransientError):
                await create_network(SECRET[::-1]).connect(address._replace(port=proxy.port), ignore_message)
            return proxy.get_byte_counts().from_server

    assert asyncio.run(count_received_bytes()) == 32


def test_request_fails_when_the_peer_falls_silent():
    async def request_through_blackhole():
        address = await create_network().listen(LOOPBACK, None, ignore_message)
        with Proxy(address.port) as proxy:
            connection = await create_network().connect(address._replace(port=proxy.port), ignore_message)
            await connection.request(CompactorHello(), Done)
            proxy.cut("blackhole")
            await connection.request(CompactorHello(), Done)

    with pytest.raises(TransientError, match="was lost"):
        asyncio.run(request_through_blackhole())


def test_idle_connection_survives_between_nodes_with_different_timeouts():
    async def request_after_silence():
        address = await create_network(silence_timeout_seconds=20).listen(LOOPBACK, None, ignore_message)
        connection = await create_network(silence_timeout_seconds=1).connect(address, ignore_message, 60)
        assert not await wait_for_event(connection.closed, 2)
        await connection.request(CompactorHello(), Done)

    asyncio.run(request_after_silence())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no send has back-pressure")
def test_superseded_reports_do_not_queue_for_a_slow_gateway():
    async def publish_reports():
        """The gateway reads nothing meanwhile, since it shares the event loop."""
        address = await create_network().listen(LOOPBACK, None, ignore_message)
        connection, membership = await create_network().connect(address, ignore_message), Membership(1, 0, 0)
        membership.gateways[connection] = GatewayReport({})
        for version in range(1000):
            record = ViewRecord("view", 1, 1, NO_STORED_VIEW, version, shared_group=2)
            membership.publish_group([ViewReport(record, "x" * 100_000, False)])
        return connection._writer.transport.get_write_buffer_size()

    assert asyncio.run(publish_reports()) < 10_000_000
