"""What `INFO replication` shows of a server's replicas and of its own primary."""

import math
import re
import time
from collections import Counter
from collections.abc import Mapping
from contextlib import ExitStack, closing, suppress

from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, CrossfeedError, TransientError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.valkey.client import Client

# Capture announces the port 0.
_REPLICA_LAG_PATTERN = re.compile(r",port=[1-9]\d*,state=online,offset=\d+,lag=(\d+)")
_REPLICA_OFFSET_PATTERN = re.compile(r"^ip=(.+),port=([1-9]\d*),state=\w+,offset=(\d+)", re.MULTILINE)
_CURRENT_CONSUMER_PATTERN = re.compile(r",port=0,state=online,offset=\d+,lag=[01]\b")
_SETTINGS_LIFETIME_SECONDS = 1.0
_DEFAULT_MAX_LAG_SECONDS = 10  # Of min-replicas-max-lag.
_UPSTREAM_TIMEOUT_SECONDS = 2.0
_UPSTREAM_RETRY_SECONDS = 20.0
_MAX_CHAIN_LENGTH = 8
# A primary sends a PING every `repl-ping-replica-period`, which is 10 seconds by default.
_MAX_SILENT_SECONDS = 11


def count_replicas(info: Mapping[str, str], max_lag_seconds: int) -> int:
    """Return the real replicas that have acknowledged the stream within `max_lag_seconds`."""
    return sum(int(lag) <= max_lag_seconds for lag in _REPLICA_LAG_PATTERN.findall("\n".join(info.values())))


def parse_replica_offsets(info: Mapping[str, str]) -> dict[Address, int]:
    """Return the offset that each connected real replica has acknowledged.

    Behind NAT or a proxy, several can have one address. Those are numbered, from the furthest one.
    """
    matches = _REPLICA_OFFSET_PATTERN.findall("\n".join(info.values()))
    offsets, counts = {}, Counter[tuple[str, str]]()
    for host, port, offset in sorted(matches, key=lambda match: -int(match[2])):
        counts[host, port] += 1
        suffix = f" ({counts[host, port]})" if counts[host, port] > 1 else ""
        offsets[Address(host + suffix, int(port))] = int(offset)
    return offsets


def _has_previous_log(info: Mapping[str, str]) -> bool:
    """Return whether the server's log continues one with another replication ID."""
    return bool(info["master_replid2"].strip("0"))


def has_write_quorum(info: Mapping[str, str]) -> bool:
    """Return whether the server is a primary with a positive `min-replicas-to-write`."""
    return info["role"] == "master" and "min_slaves_good_slaves" in info


class WriteQuorum:
    """Keeps capture from standing in for a replica under `min-replicas-to-write`.

    The server counts every consumer of its stream, until `rdb_channel` has made that exempt. So capture
    consumes it only while the real replicas suffice. The primary refuses writes at other times, so there is
    nothing to capture then but expiry. The other primaries of a cluster still accept writes, so there only
    the node's own stream is suspended.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._settings = (0, _DEFAULT_MAX_LAG_SECONDS)
        self._is_declared = False
        self._expires_at = 0.0

    def is_met(self, info: Mapping[str, str]) -> bool:
        """Return whether the server with this `info` has as many real replicas as it needs."""
        if not has_write_quorum(info):
            return True
        if time.monotonic() >= self._expires_at:
            self._refresh_settings()
        return self._count_good_replicas(info) >= self._settings[0]

    def check_replicas(self, info: Mapping[str, str]) -> None:
        """Raise `TransientError` if a server outside a cluster needs more replicas than it has."""
        if not self.is_met(info) and not self._client.is_cluster_node:
            raise TransientError(
                f"{self._client.connection.label} has {self._count_good_replicas(info)} current replicas "
                f"and min-replicas-to-write {self._settings[0]}. Capture stays disconnected, because it "
                "would count as a replica.",
                "Restore the replicas, or lower min-replicas-to-write.",
            )

    def _count_good_replicas(self, info: Mapping[str, str]) -> int:
        """The server's own count applies the actual `min-replicas-max-lag`, but is up to a second old."""
        replica_count = count_replicas(info, self._settings[1])
        if not self._is_declared:
            return replica_count
        consumer_count = len(_CURRENT_CONSUMER_PATTERN.findall("\n".join(info.values())))
        return min(replica_count, max(int(info["min_slaves_good_slaves"]) - consumer_count, 0))

    def _refresh_settings(self) -> None:
        names = (b"min-replicas-to-write", b"min-replicas-max-lag")
        try:
            reply = self._client.execute("CONFIG", "GET", *names)
        except ConfigError as error:
            # INFO shows only that min-replicas-to-write is positive.
            if (replica_count := self._client.context.config.min_replicas_to_write) is None:
                raise ConfigError(
                    f"{self._client.connection.label} has min-replicas-to-write, for which it would count "
                    "capture as a replica, and refuses CONFIG GET of that setting.",
                    f"Grant the user +config|get, or declare the value as min_replicas_to_write in "
                    f"[sources.{self._client.context.source_name}].",
                ) from error
            self._settings, self._is_declared = (replica_count, _DEFAULT_MAX_LAG_SECONDS), True
            self._expires_at = math.inf  # Each denied command would add to the server's ACL log.
            return
        settings = dict(zip(reply[::2], reply[1::2], strict=True))
        self._settings = int(settings[names[0]]), int(settings[names[1]])
        self._expires_at = time.monotonic() + _SETTINGS_LIFETIME_SECONDS


class LogProgress:
    """The offsets of a replica that may be late, from `first_offset` on.

    A replica that catches up over a slow link looks like a current one whose primary has lost the missing
    commands: both advance, and stay behind. Only `replica_catch_up_seconds` can decide between them.

    Attributes:
        advancing_seconds: The time from the first increase of the offset to the last one.
    """

    def __init__(self, first_offset: int) -> None:
        self.first_offset = self._last_offset = first_offset
        self._first_advanced_at = math.inf
        self.advancing_seconds = 0.0

    def record_offset(self, offset: int) -> None:
        if offset > self._last_offset:
            self._first_advanced_at = min(self._first_advanced_at, time.monotonic())
            self.advancing_seconds = time.monotonic() - self._first_advanced_at
        self._last_offset = offset


class Upstream:
    """Finds the head of the log for a server that may be a replica, whose own offset can be late.

    `primary_info` is the latest `INFO replication` of the server's primary, if it has one that has answered.
    """

    def __init__(self, context: ShardContext, client: Client, resources: ExitStack) -> None:
        self._context = context
        self._client = self._top = client
        self._resources = resources
        self._next_attempt_at = 0.0
        self._first_info = self._connect_upstream(client.fetch_info("replication"))
        self.has_reached_primary = self._first_info["role"] == "master"
        self.primary_info = self._first_info if self.has_reached_primary and self._top is not client else None

    def compute_inherited_offset(
        self, replication_id: str | None, head_offsets: dict[str, int], log_progress: dict[str, LogProgress]
    ) -> float:
        """Return an upper bound of how much of the earlier log `replication_id` the primary has kept.

        It is 0 if the replica is known to have all of that. `head_offsets` keeps the primary's first offset
        under each replication ID, because a replica that is always late never reaches the current one.
        """
        info = self._first_info
        if self._top is self._client and self.has_reached_primary:
            return 0
        offset = int(info["master_repl_offset"])
        if not self.has_reached_primary:
            progress = log_progress.setdefault(info["master_replid"], LogProgress(offset))
            progress.record_offset(offset)
            catch_up_seconds = self._context.config.replica_catch_up_seconds or math.inf
            return progress.first_offset if progress.advancing_seconds >= catch_up_seconds else math.inf
        if not _has_previous_log(info):  # The primary's log began empty.
            return 0
        if info["master_replid2"] == replication_id:
            return int(info["second_repl_offset"]) - 1
        return head_offsets.setdefault(info["master_replid"], offset)

    def _connect_upstream(self, info: Mapping[str, str]) -> Mapping[str, str]:
        """Go upstream from the server with `info`. Return the `info` of the furthest one that answers."""
        if info["role"] == "master" or time.monotonic() < self._next_attempt_at:
            return info
        # A replica's primary may be in another network, or lack the user.
        with suppress(CrossfeedError):
            for _ in range(_MAX_CHAIN_LENGTH):
                if info["role"] == "master":
                    break
                address, login = (
                    Address(info["master_host"], int(info["master_port"])),
                    self._top.connection.login,
                )
                with ExitStack() as on_error:
                    parent = Client(self._context, address, login, _UPSTREAM_TIMEOUT_SECONDS)
                    parent_info = on_error.enter_context(closing(parent)).fetch_info("replication")
                    if parent_info["master_replid"] != info["master_replid"]:
                        break
                    self._resources.enter_context(on_error.pop_all())
                self._top, info = parent, parent_info
        self._next_attempt_at = time.monotonic() + _UPSTREAM_RETRY_SECONDS
        return info

    def fetch_head_offset(self, info: Mapping[str, str]) -> int:
        """Return the offset of the furthest reachable server upstream of the one that has this `info`."""
        label = self._top.connection.label
        top_info = info if self._top is self._client else self._top.fetch_info("replication")
        if top_info["master_replid"] != info["master_replid"]:
            raise TransientError(f"{label} has changed its replication ID, as in a failover.")
        top_info = self._connect_upstream(top_info)
        subject = "the replica's primary to answer, without which the replica's own lag is unknown"
        self.has_reached_primary = top_info["role"] == "master"
        if self.has_reached_primary and self._top is not self._client:
            self.primary_info = top_info
        self._context.waits.set_wait("upstream", None if self.has_reached_primary else subject)
        is_silent = not 0 <= int(top_info.get("master_last_io_seconds_ago", 0)) <= _MAX_SILENT_SECONDS
        if is_silent:
            raise TransientError(
                f"{label} is a replica that has not heard from its primary for {_MAX_SILENT_SECONDS} s.",
                "Check its link, and that repl-ping-replica-period is at most 10.",
            )
        return int(top_info["master_repl_offset"])
