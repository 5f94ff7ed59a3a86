"""The restrictions of managed services, imitated on local servers."""

import itertools
import socket
import threading
import urllib.request
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import BaseRequestHandler, ThreadingTCPServer

import pytest

from crossfeed.config.sources import ClickHouseConfig
from crossfeed.model.errors import ConfigError
from crossfeed.sources.postgres.client.connection import ConnectionPool
from crossfeed.sources.registry import create_source
from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.servers import PostgresServer
from tests.sources.postgres.database import Database, create_postgres_source
from tests.sources.valkey import support as valkey

pytestmark = pytest.mark.integration


def test_head_is_reached_although_the_server_returns_a_later_lsn(tmp_path):
    with PostgresServer(tmp_path) as server, Database(server.url) as database:
        database.execute("""
            CREATE TABLE items (id int PRIMARY KEY);
            ALTER FUNCTION pg_logical_emit_message(boolean, text, text, boolean) RENAME TO emit_text;
            ALTER FUNCTION pg_logical_emit_message(boolean, text, bytea, boolean) RENAME TO emit_bytes;
            CREATE FUNCTION pg_catalog.pg_logical_emit_message(boolean, text, text) RETURNS pg_lsn
                LANGUAGE sql AS 'SELECT pg_catalog.emit_text($1, $2, $3) + 1e9';
            SET synchronous_commit = off""")
        with database.replicate("items") as replica:
            for key in range(5):
                database.execute("INSERT INTO items VALUES (%s)", [key])
                database.assert_replicated(replica)


def test_rds_gets_fixes_that_need_no_superuser_and_early_keepalives(tmp_path):
    with PostgresServer(tmp_path, {"wal_level": "replica"}) as server, Database(server.url) as database:
        database.execute("CREATE ROLE rds_replication; CREATE ROLE reader LOGIN")
        source = create_postgres_source(server.url.replace("//postgres@", "//reader@"))
        with pytest.raises(ConfigError) as error:
            source.check_prerequisites([])
        assert error.value.hint.splitlines() == [
            "Set rds.logical_replication to 1 in the parameter group, and restart the server.",
            'Run: GRANT rds_replication TO "reader";',
        ]
        with (
            closing(ConnectionPool(source.context)) as pool,
            pool.acquire() as connection,
            socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate,
        ):
            assert duplicate.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) < 20


def test_psync_can_have_another_name(tmp_path):
    """A relay renames it, since a stock server treats a renamed PSYNC as SYNC."""

    def forward_bytes(source, target, replacements=()):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                for old, new in replacements:
                    data = data.replace(old, new)
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    class Relay(BaseRequestHandler):
        def handle(self):
            with socket.create_connection((server.host, server.port)) as upstream:
                threading.Thread(target=forward_bytes, args=(upstream, self.request), daemon=True).start()
                forward_bytes(
                    self.request, upstream, [(b"\nPSYNC\r", b"\nOTHER\r"), (b"\nT7SYN\r", b"\nPSYNC\r")]
                )

    with valkey.build_server(tmp_path) as server, ThreadingTCPServer(("127.0.0.1", 0), Relay) as relay:
        relay.daemon_threads = True
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        url = f"valkey://127.0.0.1:{relay.server_address[1]}"
        with pytest.raises(ConfigError, match="psync_command"):
            valkey.build_source(url).check_prerequisites([])
        with valkey.connect(server) as client, valkey.start_replica(f"{url}?psync_command=T7SYN") as replica:
            client.hset("tier:1", "tier", "gold")
            valkey.assert_converges(replica, client)
        relay.shutdown()


def test_load_balancer_over_clickhouse_replicas_is_refused_unless_it_follows_the_tag(tmp_path):
    class Balancer(BaseHTTPRequestHandler):
        def do_POST(self):
            port = first.port if self.headers["X-ClickHouse-Replica-Tag"] else next(ports)
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            request = urllib.request.Request(f"http://127.0.0.1:{port}{self.path}", body, dict(self.headers))
            with urllib.request.urlopen(request) as reply:
                self.send_response(reply.status)
                self.end_headers()
                self.wfile.write(reply.read())

    def check_url(url):
        create_source(
            "warehouse", 0, ClickHouseConfig(type="clickhouse", urls=[url]), "0" * 12
        ).check_log_access()

    with (
        ClickHouseServer(tmp_path / "first") as first,
        ClickHouseServer(tmp_path / "second") as second,
        ThreadingHTTPServer(("127.0.0.1", 0), Balancer) as balancer,
    ):
        ports = itertools.cycle([first.port, second.port])
        threading.Thread(target=balancer.serve_forever, daemon=True).start()
        url = first.url.replace(str(first.port), str(balancer.server_port))
        with pytest.raises(ConfigError, match="2 servers in turn"):
            check_url(url)
        check_url(f"{url}?replica_tag=crossfeed")
        balancer.shutdown()
