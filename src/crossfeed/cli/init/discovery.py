"""The tables of a source, and the declarations that they need in the configuration.

A schemaless store is sampled, so its declarations are guesses. Capture verifies each value against them.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from typing import Any

from crossfeed.model.errors import ConfigError
from crossfeed.sources.base import ShardContext

MAX_TABLE_COUNT = 50
MAX_COLUMN_COUNT = 100

_DOCUMENT_SAMPLE_SIZE = 200
_MAX_PATH_DEPTH = 3
_MAX_RECORD_FIELD_COUNT = 12
_MONGO_FIELD_PATTERN = re.compile(r"[^\W\d][\w -]*")
_SCAN_CALL_COUNT = 10
_SCAN_SIZE = 1000
_KEYS_PER_PATTERN = 20
_MAX_VALUE_SIZE = 64
_VALKEY_TYPE_PATTERNS = {
    "BIGINT": re.compile(rb"0|-?[1-9]\d{0,17}"),
    "DOUBLE": re.compile(rb"-?(0|[1-9]\d{0,14})(\.\d+)?"),
}
_POSTGRES_TABLES_QUERY = """
SELECT nspname, relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p') AND NOT relispartition AND nspname !~ '^pg_' AND nspname <> 'information_schema'
ORDER BY nspname <> 'public', 1, 2 LIMIT %s
"""


@dataclass(frozen=True)
class DiscoveredTable:
    """`name_parts` follow the source's name in view SQL. `declaration` is the table's section, if any."""

    name_parts: tuple[str, ...]
    declaration: dict[str, Any] | None = None
    warnings: tuple[str, ...] = ()


def discover_tables(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    """Yield the shard's tables lazily, so that the caller's limit also limits the sampling."""
    return _DISCOVERERS[context.config.type](context)


def _discover_postgres(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    from crossfeed.sources.postgres.client.connection import ConnectionPool

    with closing(ConnectionPool(context)) as pool, pool.acquire() as connection:
        rows = connection.query(_POSTGRES_TABLES_QUERY, [MAX_TABLE_COUNT + 1])
    for schema, table in rows:
        yield DiscoveredTable((table,) if schema == "public" else (schema, table))


def _discover_mongodb(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    from crossfeed.sources.mongodb.client import Client, Cursor

    with Client(context) as client:
        command = {"listCollections": 1, "nameOnly": True, "filter": {"type": "collection"}}
        names = [
            batch.get_python(index)["name"]
            for batch in client.read_batches(command)
            for index in range(len(batch))
        ]
        for name in sorted(name for name in names if not name.startswith("system.")):
            size = _DOCUMENT_SAMPLE_SIZE
            sample = {
                "aggregate": name,
                "pipeline": [{"$sample": {"size": size}}],
                "cursor": {"batchSize": size},
            }
            # One reply, which the server limits to 16 MB.
            with Cursor(client, sample) as cursor:
                batch = cursor.fetch_batch().documents
            columns: dict[str, Any] = {}
            for path, sql_type in _infer_fields([batch.get_python(index) for index in range(len(batch))], ()):
                column_name, dotted_path = _create_name("_".join(path), ["_id", *columns]), ".".join(path)
                is_renamed = column_name != dotted_path
                columns[column_name] = {"path": dotted_path, "type": sql_type} if is_renamed else sql_type
            yield DiscoveredTable((name,), {"columns": dict(list(columns.items())[:MAX_COLUMN_COUNT])})


def _infer_fields(
    documents: Sequence[dict[str, Any]], parent: tuple[str, ...]
) -> Iterator[tuple[tuple[str, ...], str]]:
    values_by_name = defaultdict(list)
    for document in documents:
        for name, value in document.items():
            if value is not None and _MONGO_FIELD_PATTERN.fullmatch(name) and (parent or name != "_id"):
                values_by_name[name].append(value)
    # The most frequent fields come first, so that the column limit omits rare ones.
    for name, values in sorted(values_by_name.items(), key=lambda item: -len(item[1]))[:MAX_COLUMN_COUNT]:
        path = (*parent, name)
        if len(path) < _MAX_PATH_DEPTH and _has_fixed_fields(values):
            yield from _infer_fields(values, path)
        else:
            yield path, _infer_mongo_type(values)


def _has_fixed_fields(values: Sequence[Any]) -> bool:
    """Return whether `values` are records. In a map, the names are data, such as ids, and few repeat."""
    if not all(isinstance(value, dict) for value in values):
        return False
    names = {name for value in values for name in value}
    shapes = {re.sub(r"[0-9a-f]*\d[0-9a-f]*", "0", name) for name in names}
    if len(names) <= _MAX_RECORD_FIELD_COUNT:
        return any(map(_MONGO_FIELD_PATTERN.fullmatch, names))
    return 4 * len(shapes) > len(names) and 4 * max(map(len, values)) > len(names)


def _infer_mongo_type(values: Sequence[Any]) -> str:
    from bson import Decimal128

    from crossfeed.sources.mongodb.scalars import ConversionError, convert_scalar

    # A double that happens to be integral in the sample is no evidence for an integer column.
    if any(isinstance(value, Decimal128) for value in values):
        number_type = "DECIMAL(38,9)"
    else:
        number_type = "DOUBLE" if any(isinstance(value, float) for value in values) else "BIGINT"
    # Nor is a string of digits, such as a postal code.
    has_strings = any(isinstance(value, str) for value in values)
    sql_types = ("BOOLEAN", number_type, "TIMESTAMPTZ", "UUID", "VARCHAR", "BLOB")
    for sql_type in ("VARCHAR",) if has_strings else sql_types:
        try:
            for value in values:
                convert_scalar(value, "TIMESTAMP" if sql_type == "TIMESTAMPTZ" else sql_type)
        except ConversionError:
            continue
        return sql_type
    return "JSON"


def _discover_valkey(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    from crossfeed.sources.valkey.topology import connect_to_primaries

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
            names.append(_create_name("_".join(filter(None, literals)), names))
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
            name = _create_name("id", list(columns))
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


def _discover_delta(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    from crossfeed.sources.delta.directory import TableDirectory
    from crossfeed.sources.delta.replay import NoLogError, load_snapshot

    if "://" in context.url and re.search("[@?]", context.url):
        raise ConfigError(
            f"{context.label}: the URL contains credentials or options",
            "Write s3://BUCKET/PREFIX, and set the AWS_* environment variables.",
        )
    parent = TableDirectory(context, "*")
    with parent.translate_errors():
        names = parent.list_siblings()
    if "_delta_log" in names:
        raise ConfigError(f"{context.label}: {context.url} is itself a table", "Use its parent directory.")
    for name in names:
        directory = TableDirectory(context, name)
        with directory.translate_errors():
            try:
                snapshot = load_snapshot(directory)
            except NoLogError:
                continue
        declaration = _guess_primary_key(name, list(snapshot.columns))
        yield DiscoveredTable((name,), declaration, tuple(snapshot.describe_zoneless_columns()))


def _discover_clickhouse(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    from crossfeed.sources.clickhouse.client import Client

    with closing(Client(context)) as client:
        rows = client.fetch_table(
            "SELECT table, name, is_in_sorting_key FROM system.columns WHERE database = currentDatabase() "
            "ORDER BY table, position"
        ).to_pylist()
    for table in dict.fromkeys(row["table"] for row in rows):
        columns = {row["name"].decode(): row["is_in_sorting_key"] for row in rows if row["table"] == table}
        sorting_key = [name for name, is_in_key in columns.items() if is_in_key]
        name = table.decode()
        yield DiscoveredTable(
            (name,), {"primary_key": sorting_key} if sorting_key else _guess_primary_key(name, list(columns))
        )


def _guess_primary_key(table_name: str, column_names: Sequence[str]) -> dict[str, Any]:
    preferred_names = ("id", f"{table_name.lower().removesuffix('s')}_id")
    key = max(column_names, key=lambda name: (name.lower() in preferred_names, name.lower().endswith("_id")))
    return {"primary_key": [key]}


def _create_name(text: str, used_names: Sequence[str]) -> str:
    """Return an identifier for `text` that differs from `used_names` in more than letter case."""
    base = name = re.sub(r"\W", "_", text)
    lowercase_names = {used.lower() for used in used_names}
    suffix = 1
    while name.lower() in lowercase_names:
        suffix += 1
        name = f"{base}_{suffix}"
    return name


_DISCOVERERS: dict[str, Callable[[ShardContext[Any]], Iterator[DiscoveredTable]]] = {
    "postgres": _discover_postgres,
    "mongodb": _discover_mongodb,
    "valkey": _discover_valkey,
    "delta": _discover_delta,
    "clickhouse": _discover_clickhouse,
}
