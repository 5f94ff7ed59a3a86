"""Lookup of tables and columns in the system tables."""

import itertools
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from clickhouse_connect.driver.binding import format_str

from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.model.names import match_name
from crossfeed.model.schema import TableSchema
from crossfeed.sources.clickhouse.client import SERVER_ID, Client, quote_name
from crossfeed.sources.clickhouse.types import TypeMapping, map_type
from crossfeed.sources.identity import SourceIdentity
from crossfeed.sources.warehouse import check_column_types

# Other engines do not read one snapshot, or, like Kafka, consume the rows that they return.
_SUPPORTED_ENGINE_PATTERN = re.compile(r"\w*MergeTree|Memory|Log|TinyLog|StripeLog")
# FINAL returns this engine's unmatched cancel rows. Its sign column follows any replication arguments.
_SIGN_COLUMN_PATTERN = re.compile(
    r"\w*VersionedCollapsingMergeTree\((?:'(?:[^'\\]|\\.)*', )*(`(?:[^`\\]|\\.)*`|\w+)"
)
_MERGING_ENGINE_PATTERN = re.compile(r"(?!(Replicated|Shared)?MergeTree$)\w+MergeTree")
_UUID_PATTERN = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_KEEPER_PATH_PATTERN = re.compile(r"Replicated\w*\('((?:[^'\\]|\\.)*)'")
_REPLICAS_HINT = "List one replica of each shard, and run on each: GRANT SELECT ON system.replicas TO USER"
_KEEPER_HINT = (
    "List one replica of each shard. If the servers use different Keepers, check that those answer, and run "
    "on each server: GRANT SELECT ON system.zookeeper TO USER"
)
_LISTED_NAME_COUNT = 20


@dataclass(frozen=True)
class CatalogTable:
    """`row_source` is the SQL text `table WHERE condition`. `label` names the table in messages."""

    label: str
    row_source: str
    columns: dict[str, TypeMapping]
    unsupported_columns: dict[str, str]
    type_names: dict[str, str]
    engine: str
    sorting_key: str

    @property
    def is_merge_tree(self) -> bool:
        return self.engine.endswith("MergeTree")

    @property
    def is_memory(self) -> bool:
        return self.engine == "Memory"

    def allows_pruning(self, column_name: str) -> bool:
        """Return whether the server may skip rows by a condition on the column. `filters` has the reasons."""
        if "toString(" in self.columns[column_name].template:
            return False
        # All versions of a row have one value of a column that is itself an element of the sorting key.
        key_names = itertools.takewhile(str.isidentifier, self.sorting_key.split(", "))
        return not _MERGING_ENGINE_PATTERN.fullmatch(self.engine) or column_name in key_names

    def check_columns(self, table: TableSchema, error_type: type[CrossfeedError]) -> None:
        """Raise `error_type` unless every column of `table` exists with its type."""
        check_column_types(self.label, table, {n: c.sql_type for n, c in self.columns.items()}, error_type)


def fetch_server_identity(client: Client) -> str:
    """Return the `SourceIdentity.database_id` of the server that answers."""
    [row] = _fetch_rows(client, f"SELECT {SERVER_ID} AS server_id")
    return row["server_id"]


def fetch_table_identity(client: Client, name: str) -> SourceIdentity:
    """Return the locations of the table with the canonical `name`.

    Servers from one disk image have one UUID, so a location also has the host and the directories. A
    Keeper path without a UUID can exist in several Keeper ensembles, so it does not identify a table alone.
    """
    database, table = format_name(name)
    locations, possible_locations = set(), {}
    for row in _fetch_rows(
        client,
        f"SELECT concat('table ', database, '.', name, ' of ', {SERVER_ID}, ' on ', hostName(), ' in ', "
        "toString(data_paths)) AS location, engine_full, toString(uuid) AS table_uuid FROM system.tables "
        f"WHERE database = {database} AND name = {table}",
    ):
        locations.add(row["location"])
        if match := _KEEPER_PATH_PATTERN.match(row["engine_full"]):
            template = match[1].replace("{uuid}", row["table_uuid"])
            path = _fetch_keeper_path(client, name, template)
            possible_locations[f"Keeper path template {template}"] = "" if path else _REPLICAS_HINT
            if path and _UUID_PATTERN.search(path):
                locations.add(f"replicated table {path}")
            elif path:
                locations |= (keeper_locations := _fetch_keeper_locations(client, path))
                possible_locations[f"Keeper path {path}"] = "" if keeper_locations else _KEEPER_HINT
    return SourceIdentity(frozenset(locations), possible_locations=possible_locations)


def _fetch_keeper_path(client: Client, name: str, template: str) -> str | None:
    """Return `template`, the path of the table `name`, without macros. None if the user may not read them."""
    database, table = format_name(name)
    query = f"SELECT zookeeper_path FROM system.replicas WHERE database = {database} AND table = {table}"
    with suppress(ConfigError):
        for row in _fetch_rows(client, query):
            return row["zookeeper_path"]

    def fetch_macro(match: re.Match[str]) -> str:
        return _fetch_rows(client, f"SELECT getMacro({format_str(match[1])}) AS value")[0]["value"]

    with suppress(CrossfeedError):  # Older servers need no grant for this.
        return re.sub(r"\{(.*?)\}", fetch_macro, template)
    return None


def _fetch_keeper_locations(client: Client, path: str) -> set[str]:
    """Return nothing without the grant or without Keeper, whose outage must not stop capture."""
    query = (
        "SELECT value, toUnixTimestamp(ctime) AS created_at FROM system.zookeeper "
        f"WHERE path = {format_str(path)} AND name = 'table_shared_id' SETTINGS insert_keeper_max_retries = 0"
    )
    try:
        nodes = _fetch_rows(client, query)
    except CrossfeedError:
        return set()
    return {f"replicated table {path} with id {node['value']} of time {node['created_at']}" for node in nodes}


def resolve_table(client: Client, name_parts: Sequence[str]) -> tuple[str, int]:
    """Return the canonical name and estimated row count of a table.

    The name is `table` in the URL's database, and `database.table` elsewhere or if it contains a dot.
    """
    if len(name_parts) > 2:
        raise ConfigError(
            f"{client.label}: the table name {'.'.join(name_parts)!r} has too many parts",
            "Write SOURCE.TABLE or SOURCE.DATABASE.TABLE.",
        )
    condition = "database = currentDatabase()"
    if len(name_parts) == 2:
        condition = f"lowerUTF8(database) = lowerUTF8({format_str(name_parts[0])})"
    rows = _fetch_rows(
        client,
        "SELECT database, name, database = currentDatabase() AS is_default, total_rows "
        f"FROM system.tables WHERE {condition} ORDER BY name",
    )
    database = match_name(name_parts[0], {row["database"] for row in rows})
    tables = {row["name"]: row for row in rows if len(name_parts) == 1 or row["database"] == database}
    name = match_name(name_parts[-1], tables)
    if name is None:
        raise ConfigError(
            f"{client.label}: table {'.'.join(name_parts)!r} does not exist, or the user may not read it",
            "Check the database in urls and the user's SELECT grant. The visible tables are: "
            f"{', '.join(list(tables)[:_LISTED_NAME_COUNT]) or 'none'}.",
        )
    row = tables[name]
    canonical_name = name if row["is_default"] and "." not in name else f"{row['database']}.{name}"
    return canonical_name, row["total_rows"] or 0


def fetch_catalog_table(client: Client, name: str) -> CatalogTable:
    """Return the current definition of the table with the canonical `name`."""
    label = f"{client.label}: table {name!r}"
    parts = name.split(".", 1)
    database, table = format_name(name)
    rows = _fetch_rows(
        client,
        "SELECT c.name AS name, c.type AS type, t.engine AS engine, t.engine_full AS engine_full, "
        "t.sorting_key AS sorting_key "
        f"FROM (SELECT name, type, position FROM system.columns WHERE database = {database} "
        f"AND table = {table} AND default_kind != 'EPHEMERAL') AS c CROSS JOIN "
        "(SELECT engine, engine_full, sorting_key FROM system.tables "
        f"WHERE database = {database} AND name = {table}) "
        f"AS t WHERE {client.server_condition} ORDER BY position",
    )
    if not rows:
        raise ConfigError(f"{label} does not exist", "Create the table again, and capture continues.")
    if not _SUPPORTED_ENGINE_PATTERN.fullmatch(engine := rows[0]["engine"]):
        raise ConfigError(
            f"{label} has the engine {engine}, which cannot be captured",
            "Use the MergeTree table that stores the rows. For a Distributed table, list each shard in urls.",
        )
    columns, unsupported_columns = {}, {}
    for row in rows:
        if mapping := map_type(row["type"]):
            columns[row["name"]] = mapping
        else:
            unsupported_columns[row["name"]] = f"the ClickHouse type {row['type']} is not supported"
    sign = _SIGN_COLUMN_PATTERN.match(rows[0]["engine_full"])
    row_source = f"{'.'.join(map(quote_name, parts))} WHERE {client.server_condition}"
    row_source += f" AND identity({sign[1]} > 0)" if sign else ""
    type_names = {row["name"]: row["type"] for row in rows}
    return CatalogTable(
        label, row_source, columns, unsupported_columns, type_names, engine, rows[0]["sorting_key"]
    )


def describe_pending_mutations(client: Client, name: str) -> str:
    """Return a hint that names the table's unfinished mutations, or "" if the server shows none."""
    database, table = format_name(name)
    query = (
        f"SELECT mutation_id FROM system.mutations WHERE database = {database} AND table = {table} "
        f"AND NOT is_done ORDER BY create_time LIMIT {_LISTED_NAME_COUNT}"
    )
    advice = "Capture applies those while it reads. Let them finish, or run KILL MUTATION."
    try:
        ids = ", ".join(row["mutation_id"] for row in _fetch_rows(client, query))
    except ConfigError:  # The grant is optional.
        return f"Look for unfinished mutations of the table in system.mutations. {advice}"
    return ids and f"The table has the unfinished mutations {ids}. {advice}"


def format_name(name: str) -> tuple[str, str]:
    """Return SQL expressions for the database and the table of the canonical `name`."""
    parts = name.split(".", 1)
    return format_str(parts[0]) if len(parts) == 2 else "currentDatabase()", format_str(parts[-1])


def _fetch_rows(client: Client, query: str) -> list[dict[str, Any]]:
    """Names and enum labels are arbitrary bytes, so invalid UTF-8 is replaced."""
    return [
        {
            name: value.decode(errors="replace") if isinstance(value, bytes) else value
            for name, value in row.items()
        }
        for row in client.fetch_table(query).to_pylist()
    ]
