"""The coordinator's read-only HTTP endpoint."""

import base64
import hmac
import logging
import socket
import socketserver
import threading
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from importlib.resources import files
from typing import Any
from urllib.parse import urlsplit

import msgspec
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from crossfeed.config.monitoring import MonitoringConfig
from crossfeed.model.addresses import Address, parse_address
from crossfeed.model.errors import ConfigError
from crossfeed.monitoring.metrics import format_metrics
from crossfeed.monitoring.monitor import Monitor
from crossfeed.monitoring.page import render_page

_DEFAULT_ADDRESS = Address("127.0.0.1", 9433)
_TEXT = "text/plain; charset=utf-8"
_ASSET_TYPES = {"/page.css": "text/css", "/page.js": "text/javascript"}
_SECURITY_POLICY = (
    "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:"
)
_DETAILS_HINT = (
    "For details, run `crossfeed status`, connect to localhost, or set monitoring.allow_remote_details."
)
_LOGIN_HINT = "For details, run `crossfeed status`, or log in as a gateway user who may read every view."
_logger = logging.getLogger(__name__)


class MonitoringServer(socketserver.ThreadingTCPServer):
    """Construction binds the address."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 64
    monitor: Monitor

    def __init__(self, address: Address) -> None:
        self.address_family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
        super().__init__(address, _RequestHandler)
        self.address = Address(*self.socket.getsockname()[:2])

    def start_serving(self, monitor: Monitor) -> str:
        """Serve in a thread, and return the page's URL."""
        self.monitor = monitor
        threading.Thread(target=self.serve_forever, daemon=True).start()
        host = socket.gethostname() if self.address.host in ("0.0.0.0", "::") else self.address.host
        url = f"http://{Address(host, self.address.port)}/"
        _logger.info("status page: %s", url)
        return url

    def handle_error(self, request: Any, client_address: Any) -> None:
        _logger.exception("internal error in the monitoring endpoint")


def bind_server(config: MonitoringConfig, previous_url: str | None = None) -> MonitoringServer:
    """Without `config.listen`, a restarted coordinator keeps the port of `previous_url`."""
    if config.listen is None:
        for port in filter(None, (urlsplit(previous_url or "").port, _DEFAULT_ADDRESS.port)):
            with suppress(OSError):
                return MonitoringServer(Address(_DEFAULT_ADDRESS.host, port))
        return MonitoringServer(Address(_DEFAULT_ADDRESS.host, 0))
    address = parse_address(config.listen)
    try:
        return MonitoringServer(address)
    except OSError as error:
        raise ConfigError(
            f"cannot listen on {address}: {error.strerror}", "Choose another address in monitoring.listen."
        ) from None


class _RequestHandler(BaseHTTPRequestHandler):
    server: MonitoringServer
    timeout = 10

    def handle(self) -> None:
        try:
            super().handle()
        except ConnectionError as error:
            _logger.debug("a monitoring client disconnected: %s", error)

    def log_message(self, format: str, *args: Any) -> None:
        _logger.debug(format, *args)

    def do_GET(self) -> None:
        status, content_type, body = self._create_response(self.path.partition("?")[0])
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Security-Policy", _SECURITY_POLICY)
        self.send_header("X-Content-Type-Options", "nosniff")
        if status == HTTPStatus.UNAUTHORIZED:
            self.send_header("WWW-Authenticate", 'Basic realm="Crossfeed", charset="UTF-8"')
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_HEAD = do_GET

    def _create_response(self, path: str) -> tuple[HTTPStatus, str, bytes]:
        monitor = self.server.monitor
        status = monitor.status
        if self.server.address.is_loopback and not self._has_loopback_host():
            # Otherwise a web site could read the page by resolving its own name to 127.0.0.1.
            return HTTPStatus.FORBIDDEN, _TEXT, b"The Host header must be localhost or a loopback address.\n"
        match path:
            case "/" | "/status.json" if not self._may_read_details():
                return HTTPStatus.FORBIDDEN, _TEXT, f"{_DETAILS_HINT}\n".encode()
            case "/" | "/status.json" if not self._has_login():
                return HTTPStatus.UNAUTHORIZED, _TEXT, f"{_LOGIN_HINT}\n".encode()
            case "/" | "/status.json" | "/metrics" | "/health/fresh" if not monitor.has_recent_sample:
                return _create_health_response(["the coordinator has taken no recent sample"])
            case "/":
                page = render_page(monitor.config, status, monitor.history, monitor.definitions)
                return HTTPStatus.OK, "text/html; charset=utf-8", page.encode()
            case "/page.css" | "/page.js":
                return HTTPStatus.OK, _ASSET_TYPES[path], (files(__package__) / path[1:]).read_bytes()
            case "/status.json":
                return HTTPStatus.OK, "application/json", msgspec.json.encode(status)
            case "/metrics":
                return HTTPStatus.OK, CONTENT_TYPE_PLAIN_0_0_4, format_metrics(status)
            case "/health/live":
                return _create_health_response([] if monitor.is_live else ["the event loop is blocked"])
            case "/health/active" if monitor.may_have_successor:
                return _create_health_response(["another coordinator may have taken over"])
            case "/health/active":
                return _create_health_response([] if status.is_running else ["this coordinator is a standby"])
            case "/health/fresh":
                if (problems := status.list_problems()) and not self._may_read_details():
                    problems = [f"not every view is fresh. {_DETAILS_HINT}"]
                elif problems and not self._has_login():
                    problems = [f"not every view is fresh. {_LOGIN_HINT}"]
                return _create_health_response(problems)
        return HTTPStatus.NOT_FOUND, _TEXT, b"Use /, /status.json, /metrics or /health/{live,active,fresh}.\n"

    def _may_read_details(self) -> bool:
        """Causes quote keys and values of the sources, and the endpoint has no TLS."""
        is_local = Address(self.client_address[0].removeprefix("::ffff:"), 0).is_loopback
        return (
            is_local and self._has_loopback_host()
        ) or self.server.monitor.config.monitoring.allow_remote_details

    def _has_login(self) -> bool:
        """Return whether the gateways would show this client the causes. Without users, they show anyone."""
        users, header = self.server.monitor.config.gateway.users, self.headers.get("Authorization", "")
        logins = (
            f"{name}:{user.password.get_secret_value()}".encode()
            for name, user in users.items()
            if user.readable_views is None
        )
        return not users or any(
            hmac.compare_digest(header.encode(), b"Basic " + base64.b64encode(login)) for login in logins
        )

    def _has_loopback_host(self) -> bool:
        header = self.headers.get("Host", "localhost").lower()
        host = header[1:].partition("]")[0] if header.startswith("[") else header.partition(":")[0]
        return Address(host, 0).is_loopback


def _create_health_response(problems: list[str]) -> tuple[HTTPStatus, str, bytes]:
    status = HTTPStatus.SERVICE_UNAVAILABLE if problems else HTTPStatus.OK
    return status, _TEXT, ("\n".join(problems or ["ok"]) + "\n").encode()
