"""The collections that `crossfeed init` offers, with columns inferred from a sample."""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

from bson import Decimal128

from crossfeed.sources.context import ShardContext
from crossfeed.sources.discovery import (
    MAX_COLUMN_COUNT,
    DiscoveredTable,
    create_name,
)
from crossfeed.sources.mongodb.client import Client, Cursor
from crossfeed.sources.mongodb.scalars import ConversionError, convert_scalar

_DOCUMENT_SAMPLE_SIZE = 200
_MAX_PATH_DEPTH = 3
_MAX_RECORD_FIELD_COUNT = 12
_MONGO_FIELD_PATTERN = re.compile(r"[^\W\d][\w -]*")


def discover_tables(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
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
                column_name, dotted_path = create_name("_".join(path), ["_id", *columns]), ".".join(path)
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
