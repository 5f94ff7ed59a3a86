"""The queries that a source and its sessions send beside the replication stream."""

import re
import threading
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import chain, islice, repeat
from typing import Any, cast

import hiredis

from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.valkey.connection import TIMEOUT_SECONDS, Connection, Request
from crossfeed.sources.valkey.packed_values import pack_fields
from crossfeed.sources.valkey.scan_script import ScanPage, build_scan_request, decode_scan_reply
from crossfeed.sources.valkey.slot_imports import compute_slot
from crossfeed.sources.valkey.table_copy import UNKNOWN, Value
from crossfeed.sources.valkey.table_layout import TableLayout
from crossfeed.sources.valkey.urls import Login

# A module can open any key. These implement data types of their own, and write no other hash or string.
_DATA_TYPE_MODULE_PREFIXES = (b"JSON.", b"BF.", b"CF.", b"CMS.", b"TOPK.", b"TDIGEST.", b"TS.")
_VECTOR_SET_COMMANDS = (b"VADD", b"VREM", b"VSETATTR")
_REPLICATION_INFO_REQUEST = ("INFO", "replication")
# A cluster node refuses a transaction over several slots, but not a script that declares no keys.
_KEY_SCRIPT = """
local replies, index = {}, 1
while index <= #ARGV do
  local reply = redis.pcall(unpack(ARGV, index + 1, index + ARGV[index]))
  if type(reply) == 'table' and reply.err and string.find(reply.err, 'non local key', 1, true) then
    reply = redis.error_reply('WRONGTYPE the key is not on this node')
  end
  replies[#replies + 1], index = reply, index + ARGV[index] + 1
end
return replies
"""


@dataclass(frozen=True)
class KeyRead:
    """The result of one read-only transaction.

    Attributes:
        values: Per table, the value of each requested key.
        info: `INFO replication` inside the transaction. Its offset excludes the deletes that the
            transaction itself causes by reading expired keys.
        later_info: `INFO replication` after the transaction.
    """

    values: dict[TableLayout, dict[bytes, Value]]
    info: dict[str, str]
    later_info: dict[str, str]


class Client:
    """Read-only queries on one connection. Thread-safe.

    Attributes:
        valkey_version: Empty for Redis.
        refused_slots: The slots in which a cluster node has refused to read a key, which then counted as
            absent. The node may have that key, as after an aborted import.
    """

    def __init__(
        self, context: ShardContext, address: Address, login: Login, timeout: float = TIMEOUT_SECONDS
    ) -> None:
        self.context = context
        self.connection = Connection(context, address, login, timeout)
        self.refused_slots: set[int] = set()
        self._lock = threading.Lock()
        self._prefetched_requests: Sequence[Request] = ()
        # Both are optional. NO-TOUCH keeps scans out of the server's LRU and LFU statistics.
        self.connection.execute_pipeline([("CLIENT", "SETNAME", "crossfeed"), ("CLIENT", "NO-TOUCH", "ON")])
        try:
            self.is_cluster_node = self._check_server() == "cluster"
        except CrossfeedError:
            self.close()
            raise

    def close(self) -> None:
        self.connection.close()

    def execute(self, *request: bytes | str | int) -> Any:
        return self.execute_pipeline([request])[0]

    def execute_pipeline(self, requests: Sequence[Request]) -> list[Any]:
        """Return the replies to `requests`. Raises for the first error reply other than WRONGTYPE."""
        with self._lock:
            is_prefetched = requests == self._prefetched_requests
            replies = self._finish_prefetch()
            if not is_prefetched:
                replies = self.connection.execute_pipeline(requests)
        self._check_replies(requests, replies)
        return replies

    def fetch_info(self, section: str) -> dict[str, str]:
        return _parse_info(self.execute("INFO", section))

    def fetch_types(self, keys: Sequence[bytes]) -> dict[bytes, bytes]:
        """Return the type of each of `keys` that exists, unless the server redirects clients for it."""
        requests = [("TYPE", key) for key in keys]
        with self._lock:
            self._finish_prefetch()
            replies = self.connection.execute_pipeline(requests)
        self._check_replies(requests, replies, ("MOVED ", "ASK "))
        pairs = zip(keys, replies, strict=True)
        return {key: reply for key, reply in pairs if isinstance(reply, bytes) and reply != b"none"}

    def declares_keys(self, command_name: bytes) -> bool:
        """Return whether every hash or string that the command changes is known to be among its arguments."""
        (description,) = self.execute("COMMAND", "INFO", command_name)
        flags, first_key_index, key_specifications = 2, 3, 8
        if not description:
            return False
        name = command_name.upper()
        is_known = name.startswith(_DATA_TYPE_MODULE_PREFIXES) or name in _VECTOR_SET_COMMANDS
        if b"module" in description[flags] and not is_known:
            return False
        return bool(description[first_key_index] or description[key_specifications])

    def read_scan_page(self, layout: TableLayout, cursor: bytes) -> tuple[ScanPage, KeyRead]:
        """Read the page at the SCAN `cursor` atomically.

        The server reads the next page while the caller handles this one. So a page's offset may precede the
        call, but never the offset of an earlier result: any other query discards the prefetched page.
        """
        (reply,), info, later_info = self._run_transaction([build_scan_request(layout, cursor)])
        next_cursor, *_, unread_keys = reply
        if next_cursor != b"0" and not unread_keys:
            requests = self._build_transaction([build_scan_request(layout, next_cursor)])
            with self._lock:
                self._finish_prefetch()
                self.connection.start_pipeline(requests)
                self._prefetched_requests = requests
        page = decode_scan_reply(layout, reply)
        return page, KeyRead({layout: page.values}, info, later_info)

    def read_keys(self, keys: Mapping[TableLayout, Sequence[bytes]], *, checks_existence: bool) -> KeyRead:
        """Read the non-empty lists of `keys` atomically.

        A hash without any captured field reads like a missing key. `checks_existence` tells them apart at
        the cost of a second command per key. Without it their value is `UNKNOWN`.
        """
        requests: list[Request] = []
        for layout, table_keys in keys.items():
            if not layout.is_hash:
                groups = [[key] for key in table_keys] if self.is_cluster_node else [table_keys]
                requests += [("MGET", *group) for group in groups]
                continue
            if layout.fields:
                requests += zip(repeat("HMGET"), table_keys, *map(repeat, layout.fields), strict=False)
            if checks_existence or not layout.fields:
                requests += [("HLEN", key) for key in table_keys]
        if self.is_cluster_node:
            (results,), info, later_info = self._run_transaction([_build_key_script(requests)])
            self._check_replies(requests, results)
            self.refused_slots.update(
                compute_slot(cast(bytes, request[1]))
                for request, error in _list_errors(requests, results)
                if "not on this node" in error
            )
        else:
            results, info, later_info = self._run_transaction(requests)
        remaining = iter(results)
        values: dict[TableLayout, dict[bytes, Value]] = {}
        for layout, table_keys in keys.items():
            if not layout.is_hash:
                replies = islice(remaining, len(table_keys) if self.is_cluster_node else 1)
                strings = chain.from_iterable(item if isinstance(item, list) else [None] for item in replies)
                values[layout] = dict(zip(table_keys, strings, strict=True))
                continue
            rows: list = list(islice(remaining if layout.fields else repeat([]), len(table_keys)))
            if checks_existence or not layout.fields:
                packed = map(_pack_hash, rows, remaining)
            elif set(map(type, rows)) != {list} or [None] * len(layout.fields) in rows:
                packed = map(_pack_hash, rows, repeat(None))
            else:
                packed = map(pack_fields, rows)
            values[layout] = dict(zip(table_keys, packed, strict=True))
        return KeyRead(values, info, later_info)

    def _check_server(self) -> str | None:
        """Return the server's mode."""
        label, info = self.connection.label, self.fetch_info("server")
        self.valkey_version = tuple(map(int, re.findall(r"\d+", info.get("valkey_version", ""))))
        mode, version = info.get("server_mode") or info.get("redis_mode"), info.get("redis_version", "0")
        if mode == "sentinel":
            raise ConfigError(f"{label} is a Sentinel.", "Add ?sentinel_service=NAME to the URL.")
        if int(version.partition(".")[0]) < 7:
            raise ConfigError(
                f"{label} has version {version}.", "Upgrade to Valkey, or to Redis 7.0 or later."
            )
        return mode

    def _build_transaction(self, requests: Sequence[Request]) -> list[Request]:
        """ASKING gives access to the keys of a slot that the node is importing."""
        start: list[Request] = [("ASKING",), ("MULTI",)] if self.is_cluster_node else [("MULTI",)]
        return [*start, *requests, _REPLICATION_INFO_REQUEST, ("EXEC",), _REPLICATION_INFO_REQUEST]

    def _run_transaction(self, requests: Sequence[Request]) -> tuple[list, dict[str, str], dict[str, str]]:
        """Return the replies to `requests`, and `INFO replication` inside and after their transaction."""
        *_, results, later_info = self.execute_pipeline(self._build_transaction(requests))
        self._check_replies([*requests, _REPLICATION_INFO_REQUEST], results)
        return results[:-1], _parse_info(results[-1]), _parse_info(later_info)

    def _check_replies(
        self,
        requests: Sequence[Request],
        replies: Sequence[Any],
        ignored_prefixes: tuple[str, ...] = ("WRONGTYPE",),
    ) -> None:
        for request, error in _list_errors(requests, replies):
            if not error.startswith(ignored_prefixes):
                raise self.connection.translate_error_reply(request[0], error)

    def _finish_prefetch(self) -> list[Any]:
        requests, self._prefetched_requests = self._prefetched_requests, ()
        return self.connection.finish_pipeline(requests)


def _build_key_script(requests: Sequence[Request]) -> Request:
    """Return one request whose reply is those to `requests`."""
    return ("EVAL_RO", _KEY_SCRIPT, 0, *chain.from_iterable((len(request), *request) for request in requests))


def _list_errors(requests: Sequence[Request], replies: Sequence[Any]) -> list[tuple[Request, str]]:
    if hiredis.ReplyError not in map(type, replies):
        return []
    pairs = zip(requests, replies, strict=False)
    return [(request, str(reply)) for request, reply in pairs if isinstance(reply, hiredis.ReplyError)]


def _pack_hash(fields: list | hiredis.ReplyError, length: int | hiredis.ReplyError | None) -> Value:
    if isinstance(fields, hiredis.ReplyError) or isinstance(length, hiredis.ReplyError) or length == 0:
        return None
    if length is None and fields.count(None) == len(fields):
        return UNKNOWN
    return pack_fields(fields)


def _parse_info(reply: bytes) -> dict[str, str]:
    return dict(line.split(":", 1) for line in reply.decode(errors="replace").splitlines() if ":" in line)
