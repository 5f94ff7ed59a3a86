"""Listening and connecting, with mutual authentication by the cluster secret and optional TLS.

Each side proves the secret by an HMAC of both nonces and its side, so no proof is reusable. A proof allows
offline guesses of the secret, so the server, to which anyone can connect, sends its own only after it has
verified the client's.

A nonce begins with its sender's release. Messages, and the plans in them, can change with each minor release,
so the two sides refuse each other unless they differ only in the patch number.
"""

import asyncio
import hmac
import logging
import os
import re
import secrets
import socket
import ssl

from crossfeed import __version__
from crossfeed.cluster.transport.connection import Connection, Handler
from crossfeed.config.pipeline import SECRET_VARIABLE, ClusterConfig
from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, TransientError

MAX_HANDSHAKE_TIMEOUT = 20.0

_NONCE_SIZE = _PROOF_SIZE = 32
_RELEASE_PATTERN = re.compile(rb"cf (\d+\.\d+) ")
_MISMATCH_MESSAGE = "the peer has another cluster secret or belongs to another pipeline"
_CONNECTIONS_PER_TIMEOUT_SECOND = 150
_STREAM_BUFFER_SIZE = 8 << 20
_logger = logging.getLogger(__name__)


class IncompatibleReleaseError(TransientError):
    """The peer runs another minor release. It may be about to be upgraded."""


def _create_nonce() -> bytes:
    prefix = f"cf {'.'.join(__version__.split('.')[:2])} ".encode()
    return prefix + secrets.token_bytes(_NONCE_SIZE - len(prefix))


def _check_release(own_nonce: bytes, peer_nonce: bytes, peer_name: str) -> None:
    own, peer = (
        match[1].decode() if (match := _RELEASE_PATTERN.match(nonce)) else "0.3 or earlier"
        for nonce in (own_nonce, peer_nonce)
    )
    if own != peer:
        raise IncompatibleReleaseError(
            f"{peer_name} runs Crossfeed {peer}, and this node runs {own}",
            "Stop all nodes, and start them with one release. Only patch releases can be mixed.",
        )


def describe_bind_error(address: Address, error: OSError) -> ConfigError:
    cause = os.strerror(error.errno) if error.errno and error.errno > 0 else str(error)
    return ConfigError(f"cannot listen on {address}: {cause}", "Choose another address with --listen.")


class Network:
    """A node's access to the other nodes of the pipeline `pipeline_id`."""

    def __init__(self, config: ClusterConfig, pipeline_id: str) -> None:
        secret = config.read_secret()
        self._silence_timeout = config.silence_timeout_seconds
        self._has_secret = bool(secret)
        self._is_trusted = config.trusted_network
        self._key = f"{pipeline_id}:{secret}".encode()
        self._server_tls = self._create_tls_context(config, ssl.PROTOCOL_TLS_SERVER)
        self._client_tls = self._create_tls_context(config, ssl.PROTOCOL_TLS_CLIENT)
        self._accepted_count = 0
        self._servers: list[asyncio.Server] = []

    async def listen(self, address: Address, advertised_host: str | None, handler: Handler) -> Address:
        """Accept connections from now on, and return the address at which other nodes reach this one."""
        self._check_protection(address)

        async def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            peer_name = str(Address(*writer.get_extra_info("peername")[:2]))
            try:
                async with asyncio.timeout(MAX_HANDSHAKE_TIMEOUT):
                    await self._authenticate_as_server(reader, writer, peer_name)
            except IncompatibleReleaseError as error:
                _logger.warning("refused a connection: %s", error)
                writer.close()  # The peer needs the proof to report the same.
            except (OSError, EOFError) as error:
                _logger.warning("refused a connection from %s: %r", peer_name, error)
                writer.transport.abort()
            else:
                self._accepted_count += 1
                await Connection(reader, writer, handler, peer_name, self._get_silence_timeout).closed.wait()
                self._accepted_count -= 1

        try:
            server = await asyncio.start_server(
                accept_connection, *address, ssl=self._server_tls, limit=_STREAM_BUFFER_SIZE, backlog=2048
            )
        except OSError as error:
            raise describe_bind_error(address, error) from None
        self._servers.append(server)
        default_host = socket.gethostname() if address.host in ("0.0.0.0", "::") else address.host
        return Address(advertised_host or default_host, server.sockets[0].getsockname()[1])

    async def connect(
        self, address: Address, handler: Handler, handshake_timeout: float | None = None
    ) -> Connection:
        self._check_protection(address)
        writer = None
        try:
            async with asyncio.timeout(self._silence_timeout):
                reader, writer = await asyncio.open_connection(
                    *address, ssl=self._client_tls, limit=_STREAM_BUFFER_SIZE
                )
            async with asyncio.timeout(handshake_timeout or self._silence_timeout):
                await self._authenticate_as_client(reader, writer, str(address))
        except BaseException as error:
            if writer:
                writer.transport.abort()
            if isinstance(error, OSError | EOFError):
                raise TransientError(f"cannot connect to {address}: {str(error) or 'timeout'}") from error
            raise
        return Connection(reader, writer, handler, str(address), self._get_silence_timeout)

    def _get_silence_timeout(self) -> float:
        return max(self._silence_timeout, self._accepted_count // _CONNECTIONS_PER_TIMEOUT_SECOND)

    def _check_protection(self, address: Address) -> None:
        if not self._has_secret and not address.is_loopback:
            raise ConfigError(
                f"{address} is not a loopback address, and no cluster secret is set",
                f"Set cluster.secret, or the environment variable {SECRET_VARIABLE}, on every node.",
            )
        if not (self._client_tls or self._is_trusted or address.is_loopback):
            raise ConfigError(
                f"{address} is not a loopback address, and the traffic between nodes would not be encrypted",
                "Set the TLS files in [cluster], or cluster.trusted_network = true, on every node.",
            )

    async def _authenticate_as_server(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, peer_name: str
    ) -> None:
        writer.write(server_nonce := _create_nonce())
        nonces = await reader.readexactly(_NONCE_SIZE) + server_nonce
        await self._verify_proof(reader, b"client" + nonces)
        writer.write(self._compute_proof(b"server" + nonces))
        _check_release(server_nonce, nonces[:_NONCE_SIZE], peer_name)

    async def _authenticate_as_client(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, peer_name: str
    ) -> None:
        writer.write(client_nonce := _create_nonce())
        nonces = client_nonce + await reader.readexactly(_NONCE_SIZE)
        writer.write(self._compute_proof(b"client" + nonces))
        try:
            await self._verify_proof(reader, b"server" + nonces)
        except (EOFError, ConnectionResetError):
            raise PermissionError(f"authentication was not answered; probably {_MISMATCH_MESSAGE}") from None
        _check_release(client_nonce, nonces[_NONCE_SIZE:], peer_name)

    def _compute_proof(self, message: bytes) -> bytes:
        return hmac.digest(self._key, message, "sha256")

    async def _verify_proof(self, reader: asyncio.StreamReader, message: bytes) -> None:
        if not hmac.compare_digest(await reader.readexactly(_PROOF_SIZE), self._compute_proof(message)):
            raise PermissionError(_MISMATCH_MESSAGE)

    @staticmethod
    def _create_tls_context(config: ClusterConfig, protocol: int) -> ssl.SSLContext | None:
        if config.tls_certificate_file is None:
            return None
        context = ssl.SSLContext(protocol)
        # Nodes are interchangeable, so any certificate of the cluster's authority is accepted.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.load_cert_chain(config.tls_certificate_file, config.tls_key_file)
            context.load_verify_locations(config.tls_ca_file)
        except OSError as error:
            raise ConfigError(f"cannot load the TLS files in [cluster]: {error}") from None
        return context
