"""A gateway that needs users does not become open to everybody when the last one is removed."""

import socket
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from crossfeed.config.gateway import GatewayConfig
from crossfeed.serving.errors import FatalSqlError
from crossfeed.serving.wire.protocol import ClientSocket
from crossfeed.serving.wire.startup import Authenticator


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
