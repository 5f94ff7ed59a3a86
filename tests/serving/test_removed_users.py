"""A gateway that needs users does not become open to everybody when the last one is removed."""

import socket
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from crossfeed.config.gateway import GatewayConfig
from crossfeed.serving.errors import FatalSqlError
from crossfeed.serving.sessions.server import SessionServer
from crossfeed.serving.wire.protocol import ClientSocket
from crossfeed.serving.wire.startup import Authenticator
from tests.serving.gateway import Gateway


def test_nobody_logs_in_after_the_last_user_is_removed():
    authenticator = Authenticator(
        GatewayConfig(users={"ann": {"password": "secret"}}), allows_anonymous=False
    )
    authenticator.set_users({})
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        url = f"postgresql://crossfeed:guess@127.0.0.1:{listener.getsockname()[1]}/crossfeed"
        executor.submit(psycopg.connect, url)
        with listener.accept()[0] as client, pytest.raises(FatalSqlError, match="password authentication"):
            authenticator.accept_client(ClientSocket(client))


@pytest.mark.integration
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no analyzer is ever removed")
def test_postgres_of_a_replaced_views_list_is_stopped(tmp_path, monkeypatch):
    def create_server(*arguments):
        servers.append(SessionServer(*arguments))
        return servers[0]

    servers = []
    monkeypatch.setattr("tests.serving.gateway.SessionServer", create_server)
    with Gateway(tmp_path, users={"ann": {"password": "x"}}) as gateway:
        for name in ("orders", "rates"):
            servers[0].set_users(GatewayConfig(users={"ann": {"password": "x", "views": [name]}}).users)
            with gateway.connect(user="ann", password="x") as connection:
                connection.execute("SELECT count(*) FROM pg_class")
        assert len(gateway.context.analyzers.list_servers()) == 2
