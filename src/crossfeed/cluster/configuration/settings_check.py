"""Compares the settings in the file of `crossfeed apply` with those that the running nodes use.

The command stores a public key, the coordinator relays it to all nodes, and stores their reports. A report
has no value, but a fingerprint of each, keyed by an X25519 exchange with the command. Both private keys are
used once and never stored, so a reader of the metadata store cannot test a guess of a password.
"""

import asyncio
import hmac
import json
import time
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from typing import Any

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import ReportSettings, SettingsReport
from crossfeed.config.pipeline import Config
from crossfeed.config.settings import USERS_PREFIX, list_settings, needs_restart
from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import ABSENT, MetadataStore

SETTINGS_CHECK_KEY = "settings-check"
_SOURCES_PREFIX = "sources."
_POLL_INTERVAL = 0.25
_UNREAD_TIMEOUT = 1.0
_FINGERPRINT_SIZE = 8
_MAX_LISTED_NODE_COUNT = 3


class _Exchange(msgspec.Struct, frozen=True):
    public_key: bytes
    reports: tuple[SettingsReport, ...] | None = None


def _compute_fingerprints(
    settings: Mapping[str, Any], private_key: X25519PrivateKey, peer_key: bytes
) -> dict[str, bytes]:
    shared_key = private_key.exchange(X25519PublicKey.from_public_bytes(peer_key))
    texts = {key: json.dumps([key, value], default=str) for key, value in settings.items()}
    return {
        key: hmac.digest(shared_key, text.encode(), "sha256")[:_FINGERPRINT_SIZE]
        for key, text in texts.items()
    }


def build_settings_report(watcher: ConfigWatcher, request: ReportSettings) -> SettingsReport:
    """Adopt what can change in the node's file, and describe the result. Blocks."""
    watcher.reload_secrets()
    restart_keys, file_error = watcher.compare_with_file()
    private_key, settings = X25519PrivateKey.generate(), list_settings(watcher.file_config, False)
    used = {key: value for key, value in settings.items() if watcher.uses_setting(key)}
    return SettingsReport(
        watcher.node_name,
        private_key.public_key().public_bytes_raw(),
        _compute_fingerprints(used, private_key, request.public_key),
        watcher.uses_setting(USERS_PREFIX),
        watcher.uses_setting(_SOURCES_PREFIX),
        restart_keys,
        file_error,
    )


async def relay_settings_requests(
    metadata: MetadataStore, watcher: ConfigWatcher, connections: Collection[Connection]
) -> None:
    """Run in the active coordinator. A node that loses its connection is left out."""
    while True:
        await asyncio.sleep(_POLL_INTERVAL)
        with suppress(TransientError):
            entry = await asyncio.to_thread(metadata.get, SETTINGS_CHECK_KEY)
            if not entry or (exchange := msgspec.msgpack.decode(entry.value, type=_Exchange)).reports:
                continue
            request = ReportSettings(exchange.public_key)
            own_report = await asyncio.to_thread(build_settings_report, watcher, request)
            replies = await asyncio.gather(
                *(item.request(request, SettingsReport) for item in connections), return_exceptions=True
            )
            reports = (own_report, *(item for item in replies if isinstance(item, SettingsReport)))
            value = msgspec.msgpack.encode(replace(exchange, reports=reports))
            await asyncio.to_thread(metadata.compare_and_swap, SETTINGS_CHECK_KEY, entry.revision, value)


def fetch_differences(config: Config, metadata: MetadataStore, timeout_seconds: float) -> list[str]:
    """Return a line for each setting in which `config` and the running nodes differ."""
    private_key, deadline = X25519PrivateKey.generate(), time.monotonic() + timeout_seconds
    request = _Exchange(private_key.public_key().public_bytes_raw())
    first_seen_at: dict[int, float] = {}
    while time.monotonic() < deadline:
        with suppress(TransientError):
            entry = metadata.get(SETTINGS_CHECK_KEY)
            exchange = msgspec.msgpack.decode(entry.value, type=_Exchange) if entry else None
            revision = entry.revision if entry else ABSENT
            if exchange and exchange.reports and exchange.public_key == request.public_key:
                metadata.commit_transaction({SETTINGS_CHECK_KEY: revision}, {SETTINGS_CHECK_KEY: None})
                return _describe_differences(config, private_key, exchange.reports)
            # Concurrent commands that replaced each other's request would never get an answer.
            seen_at = first_seen_at.setdefault(revision, time.monotonic())
            if exchange is None or (exchange.reports and time.monotonic() - seen_at > _UNREAD_TIMEOUT):
                metadata.compare_and_swap(SETTINGS_CHECK_KEY, revision, msgspec.msgpack.encode(request))
        time.sleep(_POLL_INTERVAL / 2)
    raise TransientError(
        f"the nodes have not reported their users, URLs and other settings within {timeout_seconds:g} s",
        "The definitions are applied. Run `crossfeed apply` again once a coordinator is running.",
    )


def _describe_differences(
    config: Config, private_key: X25519PrivateKey, reports: Sequence[SettingsReport]
) -> list[str]:
    """Nodes may differ in what needs a restart, such as `gateway.threads`, so one match is enough there."""
    settings = list_settings(config, False)
    node_names: dict[str, set[str]] = defaultdict(set)
    matched_keys, file_errors = set(), set()
    for report in reports:
        expected, actual = (
            _compute_fingerprints(settings, private_key, report.public_key),
            report.fingerprints,
        )
        keys = expected.keys() & actual.keys()
        keys |= {key for key in expected | actual if report.has_users and key.startswith(USERS_PREFIX)}
        keys |= {key for key in expected if report.needs_all_sources and key.startswith(_SOURCES_PREFIX)}
        for key in keys:
            if expected.get(key) == actual.get(key):
                matched_keys.add(key)
            else:
                node_names[key].add(report.node_name)
                if report.file_error and not needs_restart(key):
                    file_errors.add(report.file_error)
    node_names = {k: names for k, names in node_names.items() if not (needs_restart(k) and k in matched_keys)}
    for report in reports:
        for key in report.restart_keys:
            node_names.setdefault(key, set()).add(report.node_name)
    return [
        *(_describe_difference(key, sorted(names)) for key, names in sorted(node_names.items())),
        *(f"A node cannot load its file: {error}" for error in sorted(file_errors)),
    ]


def _describe_difference(key: str, node_names: Sequence[str]) -> str:
    nodes = ", ".join(node_names[:_MAX_LISTED_NODE_COUNT])
    if len(node_names) > _MAX_LISTED_NODE_COUNT:
        nodes += f" and {len(node_names) - _MAX_LISTED_NODE_COUNT} more"
    cause = "needs a restart of" if needs_restart(key) else "differs from the file or the environment of"
    return f"{key} {cause} {nodes}"
