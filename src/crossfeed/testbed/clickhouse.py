"""The ClickHouse engine (chdb, from the `dev` extra) behind a minimal HTTP interface.

chdb has no listener. This one accepts a statement as the body of a POST request, settings and `database`
as URL parameters, and one user's password. It has no access control, progress headers or compression.
"""

import base64
import re
import sys
from collections.abc import Sequence
from contextlib import closing
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, quote, urlsplit

from crossfeed.testbed.servers.base import Server
from crossfeed.testbed.servers.ports import LOOPBACK_HOST

_USER = "testbed"
_PASSWORD = "testbed/secret"
_TRANSPORT_PARAMETERS = {"client_protocol_version", "query_id", "session_id", "wait_end_of_query"}


class ClickHouseServer(Server):
    """`settings` are query settings that apply before those of each request, as a user's profile does."""

    @property
    def url(self) -> str:
        return f"http://{_USER}:{quote(_PASSWORD, safe='')}@{LOOPBACK_HOST}:{self.port}/default"

    def _build_command(self) -> Sequence[str | Path]:
        settings = [f"{name}={value}" for name, value in self.settings.items()]
        return [sys.executable, "-P", "-m", __name__, str(self.port), *settings]

    def _probe_readiness(self) -> bool:
        return self._probe_http_path("/ping")


class _RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    data_path: str
    profile_settings: list[tuple[str, str]]

    def do_GET(self) -> None:
        self._send_reply(HTTPStatus.OK, b"Ok.\n")

    def do_POST(self) -> None:
        statement = self.rfile.read(int(self.headers["Content-Length"])).decode()
        if (
            self.headers["Authorization"]
            != "Basic " + base64.b64encode(f"{_USER}:{_PASSWORD}".encode()).decode()
        ):
            self._send_reply(HTTPStatus.FORBIDDEN, b"Code: 516. DB::Exception: Authentication failed.")
            return
        try:
            self._send_reply(HTTPStatus.OK, self._execute_statement(statement))
        except chdb.ChdbError as error:
            self._send_reply(HTTPStatus.INTERNAL_SERVER_ERROR, str(error).encode())

    def _execute_statement(self, statement: str) -> bytes:
        with closing(chdb.connect(self.data_path)) as connection:
            for name, value in [*self.profile_settings, *parse_qsl(urlsplit(self.path).query)]:
                if name == "database":
                    connection.query(f"USE {quote_name(value)}")
                elif name not in _TRANSPORT_PARAMETERS:
                    connection.query(f"SET {quote_name(name)} = {format_str(value)}")
            return connection.query(statement, "TabSeparated").bytes()

    def _send_reply(self, status: HTTPStatus, body: bytes) -> None:
        self.send_response_only(status)
        if status != HTTPStatus.OK and (match := re.search(rb"Code: (\d+)", body)):
            self.send_header("X-ClickHouse-Exception-Code", match[1].decode())
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


if __name__ == "__main__":
    # Only the server's process loads the engine, which takes 300 MB.
    import chdb
    from clickhouse_connect.driver.binding import format_str

    from crossfeed.sources.clickhouse.client import quote_name

    _RequestHandler.data_path = str(Path.cwd())
    _RequestHandler.profile_settings = parse_qsl("&".join(sys.argv[2:]))
    # The engine runs for as long as one connection is open.
    with closing(chdb.connect(_RequestHandler.data_path)):
        ThreadingHTTPServer((LOOPBACK_HOST, int(sys.argv[1])), _RequestHandler).serve_forever()
