"""URLs, credentials, and the errors of `describe_table` and `check_prerequisites`."""

import subprocess

import pytest

from crossfeed.installation.binaries import get_executable
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.testbed.servers.ports import PortReservation
from tests.sources.valkey.support import (
    TABLES,
    assert_converges,
    build_server,
    build_server_with_renamed_command,
    build_source,
    connect,
    run_commands,
    start_replica,
)

pytestmark = pytest.mark.integration

DOCUMENTED_GRANTS = (
    "+psync +replconf +info +select +dbsize +scan +type +multi +exec +hget +hmget +hlen +mget +eval_ro "
    "+command|info"
)


def check_source(url, tables=TABLES):
    source = build_source(url, tables)
    source.check_prerequisites([source.describe_table([name]).schema for name in tables])


def test_check_changes_nothing(server, client):
    run_commands(client, "HSET tier:1 tier a; HSET tier:2 tier a; SET tier:count 2; SET other a")
    info = client.info()
    check_source(server.url)
    unchanged = ["sync_full", "sync_partial_err", "repl_backlog_active", "rdb_changes_since_last_save"]
    assert [client.info()[name] for name in unchanged] == [info[name] for name in unchanged]


def test_table_is_described_in_any_letter_case(server, client):
    run_commands(client, "HSET tier:1 tier a; HSET tier:2 tier a; SET other a")
    description = build_source(server.url.replace("valkey://", "redis://")).describe_table(["TIERS"])
    assert (description.schema.name, description.schema.primary_key) == ("tiers", ("customer_id",))
    assert description.estimated_row_count == 2


def test_undeclared_table_is_rejected(server):
    with pytest.raises(ConfigError, match=r"(?s)Declared tables: tiers, notes.*sources\.crm\.tables\.rates"):
        build_source(server.url).describe_table(["rates"])


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"key_pattern": "tier:*"}, "no {column} placeholder"),
        ({"key_pattern": "tier:{id}"}, "{id} is not in columns"),
        ({"key_pattern": "tier:{customer_id"}, "expected '}'"),
        ({"key_pattern": "tier:{customer_id:05d}"}, "text after the column name"),
        ({"key_pattern": "{tier}{customer_id}"}, "no text separates"),
        ({"key_pattern": "{tier}:{tier}"}, "occurs twice"),
        ({"value_column": "tier"}, "its non-key columns are"),
    ],
)
def test_invalid_declaration_is_rejected(server, settings, message):
    with pytest.raises(ConfigError, match=message):
        check_source(server.url, {"tiers": TABLES["tiers"] | settings})


def test_missing_value_column_is_rejected(server, client):
    run_commands(client, "SET tier:1 gold")
    with pytest.raises(ConfigError, match=r"(?s)have type string.*Set value_column"):
        check_source(server.url)


@pytest.mark.parametrize(
    ("url", "message"),
    [
        ("http://:secret@127.0.0.1:{port}", "not a Valkey URL"),
        ("valkey://:secret/secret@127.0.0.1:{port}", "invalid port"),
        ("valkey://:secret@127.0.0.1:{port}/first", "invalid port or database"),
        ("valkey://127.0.0.1:{port}?password=secret", "unsupported query parameter"),
        ("valkey://:secret@127.0.0.1:{port}", "has no password configured"),
        ("valkey://nobody:secret@127.0.0.1:{port}", "rejected the password of user 'nobody'"),
        ("valkey://127.0.0.1:{port}/99", "has no database 99"),
        ("valkey://127.0.0.1:{port},127.0.0.1:{port}", "not in cluster mode"),
        ("valkey://:secret@127.0.0.1:{port}?sentinel_service=main", "rejected SENTINEL MASTER main"),
    ],
)
def test_url_error_does_not_reveal_the_password(server, url, message):
    with pytest.raises(ConfigError, match=message) as error:
        check_source(url.format(port=server.port))
    assert "secret" not in str(error.value)


def test_unreachable_server_is_named(server):
    server.kill()
    with pytest.raises(TransientError, match=f"127.0.0.1:{server.port}.* is unreachable"):
        check_source(server.url)


def test_connection_limit_is_named(server, client):
    run_commands(client, "CONFIG SET maxclients 1")
    with pytest.raises(TransientError, match="max number of clients"):
        check_source(server.url)


def test_password_is_required_and_percent_decoded(server, client):
    run_commands(client, "HSET tier:1 tier a; CONFIG SET requirepass p@ss/word")
    with pytest.raises(ConfigError, match="requires a password"):
        check_source(server.url)
    with pytest.raises(ConfigError, match="rejected the password"):
        check_source(server.url.replace("//", "//:wrong@"))
    with start_replica(server.url.replace("//", "//:p%40ss%2Fword@")) as replica:
        assert list(replica.rows["tiers"]) == [(1,)]


def test_documented_grants_suffice(server, client):
    run_commands(client, f"ACL SETUSER reader on >secret {DOCUMENTED_GRANTS} %R~tier:* %R~note:*")
    run_commands(client, "SELECT 1; HSET tier:1 tier a; SET note:1 a; SET private a")
    url = f"valkey://reader:secret@127.0.0.1:{server.port}/1"
    check_source(url)
    with start_replica(url) as replica:
        run_commands(client, "SETBIT note:1 1 0; HDEL tier:1 tier")
        assert_converges(replica, client)


@pytest.mark.parametrize(
    "rule", ["-psync", "-replconf", "-hget", "-hmget", "-scan", "-eval_ro", "-command", "resetkeys"]
)
def test_missing_grant_is_rejected_with_the_fix(server, client, rule):
    run_commands(client, f"ACL SETUSER reader on >secret {DOCUMENTED_GRANTS} ~* {rule}")
    url = server.url.replace("//", "//reader:secret@")
    with pytest.raises(ConfigError, match="NOPERM") as error:
        check_source(url)
    run_commands(client, error.value.hint.removeprefix("Run: "))
    check_source(url)


def test_disabled_psync_is_rejected(tmp_path):
    with (
        build_server_with_renamed_command(tmp_path, "PSYNC", "") as server,
        pytest.raises(ConfigError, match="Enable PSYNC"),
    ):
        check_source(server.url)


def test_tls_verifies_the_server_and_presents_a_client_certificate(tmp_path):
    certificate, key, tls = tmp_path / "certificate.pem", tmp_path / "key.pem", PortReservation()
    options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    openssl = get_executable("valkey-server").with_name("openssl")
    command = [openssl, *options.split(), "-keyout", key, "-out", certificate]
    subprocess.run(command, check=True, capture_output=True)
    settings = {"tls-cert-file": certificate, "tls-key-file": key, "tls-ca-cert-file": certificate}
    with build_server(tmp_path, settings | {"tls-port": tls.port}) as server, connect(server) as client:
        url = f"valkeys://127.0.0.1:{tls.port}"
        with pytest.raises(ConfigError, match="untrusted TLS certificate"):
            check_source(url)
        url += f"?ssl_ca_certs={certificate}&ssl_certfile={certificate}&ssl_keyfile={key}"
        with start_replica(url) as replica:
            client.set("note:1", bytes(200_000))
            assert_converges(replica, client)
