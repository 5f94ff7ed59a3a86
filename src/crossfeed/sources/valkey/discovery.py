"""The key patterns that `crossfeed init` offers, with columns inferred from a sample."""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

from crossfeed.sources.context import ShardContext
from crossfeed.sources.discovery import (
    MAX_COLUMN_COUNT,
    DiscoveredTable,
    create_name,
)
from crossfeed.sources.valkey.topology import connect_to_primaries

_SCAN_CALL_COUNT = 10
_SCAN_SIZE = 1000
_KEYS_PER_PATTERN = 20
_MAX_VALUE_SIZE = 64
_VALKEY_TYPE_PATTERNS = {
    "BIGINT": re.compile(rb"0|-?[1-9]\d{0,17}"),
    "DOUBLE": re.compile(rb"-?(0|[1-9]\d{0,14})(\.\d+)?"),
}


def discover_tables(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    with connect_to_primaries(context) as clients:
        client = max(clients, key=lambda item: item.execute("DBSIZE"))
        cursor, keys = b"0", set()
        for _ in range(_SCAN_CALL_COUNT):
            cursor, page = client.execute("SCAN", cursor, "COUNT", _SCAN_SIZE)
            keys.update(page)
            if cursor == b"0":
                break
        names: list[str] = []
        for literals, matching_keys in _group_keys(sorted(keys)):
            sample = matching_keys[:: -(-len(matching_keys) // _KEYS_PER_PATTERN)]
            key_types = set(client.execute_pipeline([("TYPE", key) for key in sample])) - {b"none"}
            declaration = _declare_key_columns(literals, matching_keys)
            columns = declaration["columns"]
            if key_types == {b"string"}:
                values = client.execute_pipeline([("GETRANGE", key, 0, _MAX_VALUE_SIZE) for key in sample])
                columns["value"], declaration["value_column"] = _infer_valkey_type(values), "value"
            elif key_types == {b"hash"}:
                requests = [("HRANDFIELD", key, MAX_COLUMN_COUNT, "WITHVALUES") for key in sample]
                columns |= _infer_hash_fields(client.execute_pipeline(requests), list(columns))
            else:
                continue
            names.append(create_name("_".join(filter(None, literals)), names))
            yield DiscoveredTable((names[-1],), declaration)


def _group_keys(keys: Sequence[bytes]) -> list[tuple[tuple[str | None, ...], list[bytes]]]:
    """Group `keys` by their colon-separated segments, largest group first. None is a variable segment."""
    groups = defaultdict(list)
    for key in keys:
        segments = [
            segment.decode() if re.fullmatch(rb"[A-Za-z_.-]+|v\d", segment) else None
            for segment in key.split(b":")
        ]
        if None not in segments:
            segments[-1] = None
        if any(segments):
            groups[tuple(segments)].append(key)
    return sorted(groups.items(), key=lambda item: -len(item[1]))


def _declare_key_columns(literals: Sequence[str | None], keys: Sequence[bytes]) -> dict[str, Any]:
    columns: dict[str, str] = {}
    segments = []
    for index, literal in enumerate(literals):
        if literal is None:
            name = create_name("id", list(columns))
            sql_type = _infer_valkey_type([key.split(b":")[index] for key in keys])
            columns[name] = "VARCHAR" if sql_type == "DOUBLE" else sql_type
        segments.append(literal or f"{{{name}}}")
    return {"key_pattern": ":".join(segments), "columns": columns}


def _infer_hash_fields(replies: Sequence[list[bytes]], key_names: Sequence[str]) -> dict[str, str]:
    values_by_name = defaultdict(list)
    for reply in replies:
        for name, value in zip(reply[::2], reply[1::2], strict=True):
            if re.fullmatch(rb"[A-Za-z_][\w.-]*", name):
                values_by_name[name.decode()].append(value)
    # SQL ignores letter case, and a column has its field's name.
    names = {name.lower(): name for name in values_by_name if name.lower() not in key_names}
    return {
        name: _infer_valkey_type(values_by_name[name]) for name in sorted(names.values())[:MAX_COLUMN_COUNT]
    }


def _infer_valkey_type(values: Sequence[bytes]) -> str:
    for sql_type, pattern in _VALKEY_TYPE_PATTERNS.items():
        if all(map(pattern.fullmatch, values)):
            return sql_type
    # A value may be cut inside a character, so an invalid sequence at the cut does not count.
    texts = [
        value.decode(errors="replace")[: -1 if len(value) > _MAX_VALUE_SIZE else None] for value in values
    ]
    return "BLOB" if any("\N{REPLACEMENT CHARACTER}" in text for text in texts) else "VARCHAR"
