import contextlib
import random
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pymongo
import pytest
import valkey

from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import MongoServer, PostgresServer, ValkeyServer
from crossfeed.testbed.servers.ports import PortReservation

pytestmark = pytest.mark.integration

TIMEOUT_SECONDS = 60
SILENCE_SECONDS = 0.3
INDEFINITE_DELAY_SECONDS = 3600


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        yield listener


@pytest.fixture
def proxy(listener):
    with Proxy(listener.getsockname()[1]) as proxy:
        yield proxy


@pytest.fixture
def sockets(proxy, listener):
    with connect_client(proxy) as client, accept_connection(listener) as server:
        client.sendall(b"?")
        assert server.recv(1) == b"?"
        yield client, server


def connect_client(proxy):
    return socket.create_connection(("127.0.0.1", proxy.port), TIMEOUT_SECONDS)


def accept_connection(listener):
    server, _ = listener.accept()
    server.settimeout(TIMEOUT_SECONDS)
    return server


def send_and_half_close(sender, data):
    sender.sendall(data)
    sender.shutdown(socket.SHUT_WR)


def read_until_end(receiver):
    with receiver.makefile("rb") as reader:
        return reader.read()


def assert_nothing_received(receiver):
    receiver.settimeout(SILENCE_SECONDS)
    with pytest.raises(TimeoutError):
        receiver.recv(1)
    receiver.settimeout(TIMEOUT_SECONDS)


def test_half_close_loses_no_bytes_and_counts_are_exact(proxy, sockets):
    client, server = sockets
    request, response = random.Random(1).randbytes(20_000_001), random.Random(2).randbytes(30_000_002)
    with ThreadPoolExecutor() as executor:
        executor.submit(send_and_half_close, client, request)
        assert read_until_end(server) == request
        executor.submit(send_and_half_close, server, response)
        assert read_until_end(client) == response
    assert proxy.get_byte_counts() == (1 + len(request), len(response))


def test_delay_is_not_shorter_than_requested_and_close_does_not_overtake_data(proxy, sockets):
    client, server = sockets
    proxy.set_delay(0.5)
    start_time = time.monotonic()
    server.sendall(b"last")
    server.close()
    assert read_until_end(client) == b"last"
    assert time.monotonic() - start_time >= 0.5


def test_bandwidth_delays_the_bytes_that_follow(proxy, sockets):
    client, server = sockets
    proxy.set_bandwidth(2)
    start_time = time.monotonic()
    server.sendall(b"1")
    assert client.recv(1) == b"1"
    send_and_half_close(server, b"2")
    assert client.recv(1) == b"2"
    assert time.monotonic() - start_time >= 0.5


def test_changing_delay_and_blackhole_never_reorders_bytes(proxy, sockets):
    client, server = sockets
    generator = random.Random(3)
    chunks = [generator.randbytes(generator.choice([1, 100, 300_000])) for _ in range(300)]
    with ThreadPoolExecutor() as executor:
        received = executor.submit(read_until_end, client)
        for chunk in chunks:
            proxy.set_delay(generator.choice([0, 0.001, 0.05]))
            server.sendall(chunk)
            if generator.random() < 0.2:
                proxy.cut("blackhole")
                proxy.restore()
        server.close()
        assert received.result() == b"".join(chunks)


@pytest.mark.parametrize("delay_seconds", [0, INDEFINITE_DELAY_SECONDS])
def test_sender_is_blocked_instead_of_buffered_without_limit(proxy, sockets, delay_seconds):
    client, server = sockets
    proxy.set_delay(delay_seconds)
    server.settimeout(SILENCE_SECONDS)
    sent_byte_count = 0
    with pytest.raises(TimeoutError):
        while sent_byte_count < 256 << 20:
            sent_byte_count += server.send(bytes(1 << 20))
    server.close()
    proxy.set_delay(0)
    assert len(read_until_end(client)) == sent_byte_count


def test_reset_aborts_existing_and_new_connections_until_restore(proxy, listener, sockets):
    proxy.cut()
    for endpoint in sockets:
        with pytest.raises(ConnectionResetError):
            endpoint.recv(1)
    with pytest.raises(ConnectionResetError), connect_client(proxy) as client:
        client.recv(1)
    proxy.restore()
    with connect_client(proxy) as client, accept_connection(listener) as server:
        server.sendall(b"!")
        assert client.recv(1) == b"!"


def test_blackhole_hides_data_and_close_until_restore(proxy, listener, sockets):
    client, server = sockets
    proxy.cut("blackhole")
    send_and_half_close(server, b"old")
    with connect_client(proxy) as new_client:
        send_and_half_close(new_client, b"new")
        assert_nothing_received(client)
        assert_nothing_received(new_client)
        assert proxy.get_byte_counts() == (1, 0)
        proxy.restore()
        assert read_until_end(client) == b"old"
        with accept_connection(listener) as new_server:
            assert read_until_end(new_server) == b"new"


def test_client_of_stopped_server_does_not_hang():
    reservation = PortReservation()
    with (
        Proxy(reservation.port) as proxy,
        pytest.raises(ConnectionResetError),
        connect_client(proxy) as client,
    ):
        client.recv(1)


def test_rewritten_url_keeps_credentials_and_options():
    proxy = Proxy(5432)
    assert (
        proxy.rewrite_url("postgresql://me:p%40ss:5432@localhost:5432/db?options=5432")
        == f"postgresql://me:p%40ss:5432@127.0.0.1:{proxy.port}/db?options=5432"
    )


@contextlib.contextmanager
def expect_delayed(proxy, read_log):
    """Run `read_log` during a log-only delay. The body's queries must finish while it is blocked."""
    proxy.set_delay(INDEFINITE_DELAY_SECONDS, log_only=True)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(read_log)
        try:
            yield future
            with pytest.raises(TimeoutError):
                future.result(SILENCE_SECONDS)
        finally:
            proxy.set_delay(0)


def test_log_only_delay_holds_postgres_replication_but_not_queries(tmp_path):
    with PostgresServer(tmp_path) as server, Proxy(server.port) as proxy:
        url = proxy.rewrite_url(server.url)
        with psycopg.connect(url, replication="true", autocommit=True) as replication:
            lsn = replication.pgconn.exec_(b"IDENTIFY_SYSTEM").get_value(0, 2)
            proxy.set_delay(INDEFINITE_DELAY_SECONDS, log_only=True)
            reply = replication.pgconn.exec_(b"START_REPLICATION " + lsn)
            assert reply.status == psycopg.pq.ExecStatus.COPY_BOTH
            with (
                expect_delayed(proxy, lambda: select.select([replication], [], [], 60)[0]) as log,
                psycopg.connect(url, autocommit=True) as connection,
            ):
                connection.execute("CREATE TABLE logged ()")
                assert connection.execute("SELECT 'START_REPLICATION '").fetchone() == ("START_REPLICATION ",)
            assert log.result() == [replication]
            replication.close()


def test_log_only_delay_holds_valkey_psync_but_not_commands(tmp_path):
    with ValkeyServer(tmp_path) as server, Proxy(server.port) as proxy, connect_client(proxy) as replica:

        def read_log():
            replica.sendall(b"*3\r\n$5\r\nPSYNC\r\n$1\r\n?\r\n$2\r\n-1\r\n")
            with replica, replica.makefile("rb") as reader:
                return next(line for line in reader if line.strip())

        with expect_delayed(proxy, read_log) as log, valkey.from_url(proxy.rewrite_url(server.url)) as client:
            with pytest.raises(valkey.ResponseError):
                client.execute_command("PSYNC", "?", "invalid")
            assert client.set("PSYNC", "PSYNC")
        assert log.result().startswith(b"+FULLRESYNC")


@pytest.fixture(scope="module")
def mongo_server(tmp_path_factory):
    with MongoServer(tmp_path_factory.mktemp("mongo")) as server:
        yield server


@pytest.mark.parametrize("compressors", [[], ["zlib"], ["zstd"]])
def test_log_only_delay_holds_change_stream_but_not_queries_on_the_same_pool(mongo_server, compressors):
    with (
        Proxy(mongo_server.port) as proxy,
        pymongo.MongoClient(proxy.rewrite_url(mongo_server.url), compressors=compressors) as client,
    ):
        collection = client.db[f"events_{''.join(compressors)}"]
        with collection.watch() as stream, expect_delayed(proxy, stream.next) as log:
            collection.insert_many([{"_id": index, "text": "$changeStream"} for index in range(10)])
            assert len(list(collection.find(batch_size=2))) == 10
            reply = client.db.command(
                "aggregate", 1, pipeline=[{"$changeStream": {}}], cursor={"batchSize": 0}
            )
            assert reply["cursor"]["postBatchResumeToken"]
        assert log.result()["documentKey"] == {"_id": 0}


def test_log_only_delay_does_not_hold_events_that_are_old_enough(mongo_server):
    with (
        Proxy(mongo_server.port) as proxy,
        pymongo.MongoClient(proxy.rewrite_url(mongo_server.url)) as client,
        client.db.backlog.watch(batch_size=1) as stream,
    ):
        client.db.backlog.insert_many({"_id": index} for index in range(100))
        proxy.set_delay(2, log_only=True)
        started_at = time.monotonic()
        assert [stream.next()["documentKey"]["_id"] for _ in range(100)] == list(range(100))
        assert time.monotonic() - started_at < TIMEOUT_SECONDS
