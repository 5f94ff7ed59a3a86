"""The mapping between a collection's fields and a table's columns."""

import copy
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from crossfeed.config.sources import MongoConfig
from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import Column, TableSchema
from crossfeed.sources.context import ShardContext
from crossfeed.sources.mongodb.candidates import has_candidates
from crossfeed.sources.mongodb.filters import QueryField, build_filter
from crossfeed.sources.mongodb.raw_bson import is_array_index
from crossfeed.sources.mongodb.scalars import is_supported_type

KEY_COLUMNS = (Column("_id", "VARCHAR"), Column("__crossfeed_id_type", "UTINYINT"))
SHARD_KEY_COLUMN = Column("__crossfeed_shard_key", "VARCHAR")
"""In the primary key of a sharded cluster's tables, because `_id` is unique only within one shard."""

# A JSONPath subscript, as in `items[0]`, would name a field that never exists.
# Each element nests the change stream's pipeline further, and the server limits that.
_MAX_PATH_LENGTH = 32
_FIELD_NAME_PATTERN = re.compile(r"(?!\$|.*\[(\d+|\*)\]$)[^\0]+")


@dataclass
class PathNode:
    """A field that is a column's value, or an ancestor of one. `path` is dotted, and empty for the root."""

    path: str
    columns: list[Column] = field(default_factory=list)
    children: dict[str, "PathNode"] = field(default_factory=dict)

    def list_descendants(self) -> Iterator["PathNode"]:
        for child in self.children.values():
            yield child
            yield from child.list_descendants()


@dataclass(frozen=True)
class ShardKey:
    """How a sharded cluster distributes a collection. The defaults describe an unsharded collection.

    Attributes:
        paths: The fields that identify a document together with `_id`.
        document_key_paths: The fields that a change event's `documentKey` may have besides `_id`.
    """

    collection_uuid: bytes | None = None
    paths: tuple[str, ...] = ()
    document_key_paths: tuple[str, ...] = ()


class CollectionLayout:
    """The fields that `table` reads.

    Attributes:
        nodes: Every node below `root`. Change events refer to a node by its index here.
        json_paths: The paths of JSON columns, which can change without being assigned.
        shard_key: None in a replica set.
        collation: The collection's default collation, if it has one.
        projection: A `find` projection that keeps what the columns need.
        query_fields: The columns that a query can compare, by name.
        filter: Keeps at least the documents that pass `table.predicate`, in a command with `query_options`.
    """

    def __init__(
        self,
        context: ShardContext[MongoConfig],
        table: TableSchema,
        shard_key: ShardKey | None,
        collation: dict[str, Any] | None = None,
    ) -> None:
        self.table = table
        self.label = f"{context.label}, collection {table.name!r}"
        self.shard_key = shard_key
        self.collation = collation
        self.shard_key_paths = shard_key.paths if shard_key else ()
        if self.shard_key_paths and SHARD_KEY_COLUMN not in table.columns:
            raise ConfigError(
                f"{self.label} is sharded, but was in a replica set when its views were built",
                "Rename the source in the configuration, so that it is loaded again.",
            )
        self.root = PathNode("")
        declared = context.config.tables[table.name].columns
        for column in table.value_columns:
            if column.name not in table.primary_key:
                node = self.root
                for name in (declared[column.name].path or column.name).split("."):
                    path = f"{node.path}.{name}" if node.path else name
                    node = node.children.setdefault(name, PathNode(path))
                node.columns.append(column)
        self.nodes = list(self.root.list_descendants())
        self.json_paths = [node.path for node in self.nodes if any(c.type == "JSON" for c in node.columns)]
        paths = ["_id", *self.shard_key_paths]
        paths += [path for child in self.root.children.values() for path in _list_projected_paths(child)]
        self.projection = _build_projection(paths)
        self.query_fields = {"_id": QueryField(KEY_COLUMNS[0], "_id", is_id=True)} | {
            column.name: QueryField(column, node.path)
            for node in self.nodes
            for column in node.columns
            if has_candidates(column.type)
        }
        self.filter = build_filter(table.predicate, self.query_fields, has_collation=bool(collation))
        # The filter must stay right if the collection is replaced by one that has a collation.
        self.query_options = {"collation": {"locale": "simple"}} if self.filter and not collation else {}

    def remove_filter(self) -> "CollectionLayout":
        """Return a layout that reads every document."""
        layout = copy.copy(self)
        layout.filter, layout.query_options = {}, {}
        return layout

    def select_key(self) -> "CollectionLayout":
        """Return a layout that reads only the primary key, of every document."""
        layout = self.remove_filter()
        layout.table, layout.root, layout.nodes = self.table.select_columns(()), PathNode(""), []
        layout.projection = _build_projection(["_id", *self.shard_key_paths])
        return layout


def _build_projection(paths: list[str]) -> dict[str, int]:
    """The server refuses a projection that has both a path and its ancestor."""
    return {path: 1 for path in paths if not any(path.startswith(f"{other}.") for other in paths)}


def _list_projected_paths(node: PathNode) -> Iterator[str]:
    # A projection cannot select an array element by index, so it keeps the whole array.
    if node.columns or any(map(is_array_index, node.children)):
        yield node.path
    else:
        for child in node.children.values():
            yield from _list_projected_paths(child)


def build_schema(context: ShardContext[MongoConfig], name: str, is_sharded: bool) -> TableSchema:
    """Return the schema of the declared table `name`. Raises `ConfigError` for an invalid column."""
    section = f"[sources.{context.source_name}.tables.{name}]"
    columns = {column.name: column for column in (*KEY_COLUMNS, *[SHARD_KEY_COLUMN] * is_sharded)}
    primary_key = tuple(columns)
    for column_name, declared in context.config.tables[name].columns.items():
        path = declared.path or column_name
        if (column_name, path, declared.type) == ("_id", "_id", "VARCHAR"):
            continue
        if other := columns.get(column_name.lower()):
            raise ConfigError(
                f"{section}: column {column_name!r} conflicts with the {other.type} column {other.name!r}",
                f'Rename it, for example: other_name = {{ path = "{path}", type = "{declared.type}" }}',
            )
        if not is_supported_type(declared.type):
            raise ConfigError(
                f"{section}: column {column_name!r} has the unsupported type {declared.type}",
                "Use an integer type of up to 64 bits, DOUBLE, DECIMAL, BOOLEAN, VARCHAR, TIMESTAMP, "
                "TIMESTAMPTZ, DATE, BLOB or UUID, or JSON for arrays and embedded documents.",
            )
        if not all(_FIELD_NAME_PATTERN.fullmatch(part) for part in path.split(".")):
            raise ConfigError(
                f"{section}: column {column_name!r} has the invalid path {path!r}",
                'Separate field names and array indexes with dots, with no leading $, as in "items.0.sku".',
            )
        if path.count(".") >= _MAX_PATH_LENGTH:
            raise ConfigError(
                f"{section}: the path of column {column_name!r} has more than {_MAX_PATH_LENGTH} elements",
                "Declare an enclosing field as JSON, and extract the value in the view.",
            )
        columns[column_name.lower()] = Column(column_name, declared.type)
    return TableSchema(context.source_name, name, tuple(columns.values()), primary_key)
