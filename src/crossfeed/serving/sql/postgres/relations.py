"""Declares views to PostgreSQL as empty tables."""

import itertools
import zlib
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import cache
from typing import NamedTuple

from crossfeed.model.names import truncate_identifier
from crossfeed.model.private_database import open_private_database
from crossfeed.model.schema import Column
from crossfeed.model.types import SourceType, quote_identifier, quote_literal
from crossfeed.planner.source_types.ascii_case import ASCII_TEXT
from crossfeed.serving.wire.pg_types import TYPES_BY_OID, describe_column

VARCHAR_TYPE = SourceType("other", "character varying")
"""Declares a source's column as `varchar`, for the analysis of a view's definition."""
ASCII_VARCHAR_TYPE = SourceType("other", 'character varying COLLATE "C"')
"""The same, for a column of the type `ASCII_TEXT`."""

_SOURCE_TYPE_NAMES = {"citext": "citext", "char": "bpchar", "numeric": "numeric"}
_SYSTEM_COLUMN_NAMES = {"cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"}
_FIRST_ENUM_OID, _FIRST_TABLE_OID = 2**30, 3 * 2**29
MAX_TABLE_COLUMN_COUNT = 1600
# Restored from a dump, such a view fails when it is read. Otherwise it would silently have no rows.
_SAVED_QUERY_CONDITION = "'the text of this saved query is in crossfeed.definitions'::text::boolean"
# Only pg_upgrade can choose the OID of a new type. Nothing refers to this one yet but its own catalog rows.
_CHANGE_OID_SQL = """
    WITH old AS (SELECT oid, typarray FROM pg_type WHERE oid = {name}::regtype),
    labels AS (UPDATE pg_enum SET enumtypid = {oid} FROM old WHERE enumtypid = old.oid),
    element AS (UPDATE pg_type t SET oid = {oid}, typarray = {oid} + 1 FROM old WHERE t.oid = old.oid),
    arrays AS (UPDATE pg_type t SET oid = {oid} + 1, typelem = {oid} FROM old WHERE t.oid = old.typarray)
    UPDATE pg_depend SET objid = {oid} + (objid = old.typarray)::int,
        refobjid = CASE WHEN refobjid = old.oid THEN {oid} ELSE refobjid END
    FROM old WHERE classid = 'pg_type'::regclass AND objid IN (old.oid, old.typarray)
"""
_CHANGE_TABLE_OID_SQL = """
    WITH old AS (SELECT {name}::regclass::oid AS oid),
    class AS (UPDATE pg_class c SET oid = {oid} FROM old WHERE c.oid = old.oid),
    columns AS (UPDATE pg_attribute SET attrelid = {oid} FROM old WHERE attrelid = old.oid),
    row_type AS (UPDATE pg_type SET typrelid = {oid} FROM old WHERE typrelid = old.oid),
    dependents AS (UPDATE pg_depend SET refobjid = {oid} FROM old WHERE refobjid = old.oid)
    UPDATE pg_depend SET objid = {oid} FROM old WHERE objid = old.oid;
    SELECT {oid}
"""


class Relation(NamedTuple):
    """A view, or a table of the `crossfeed` schema. A column's `attnum` is its index plus 1."""

    schema: str
    name: str
    columns: tuple[Column, ...]

    @property
    def sql_name(self) -> str:
        """The qualified name, in PostgreSQL and in DuckDB."""
        return f"{self.schema}.{quote_identifier(self.name)}"

    @property
    def enums(self) -> list[SourceType]:
        types = [column.source_type for column in self.columns]
        return [source_type for source_type in types if source_type and source_type.kind == "enum"]


class SavedRelation(Relation):
    """A saved query. Only the catalog shows it, since a query has it replaced before its analysis."""


class Definition(NamedTuple):
    """A relation or an enum. `create_sql` returns its OID. So does `change_oid_sql`, after a commit."""

    name: str
    create_sql: str
    drop_sql: str
    relation: Relation | None = None
    change_oid_sql: str = ""


def build_definitions(relations: Collection[Relation]) -> Iterator[Definition]:
    """Yield the enums that `relations` use, and then the relations, which every role may read."""
    enum_names = assign_enum_names(relations)
    for (enum, name), oid in zip(
        enum_names.items(), _assign_oids(enum_names.values(), _FIRST_ENUM_OID), strict=True
    ):
        statements = [
            f"CREATE TYPE {name} AS ENUM ({', '.join(map(quote_literal, enum.labels))})",
            _CHANGE_OID_SQL.format(name=quote_literal(name), oid=oid),
            f"SELECT {oid}",
        ]
        yield Definition(name, "; ".join(statements), f"DROP TYPE {name}")
    table_oids = _assign_oids((relation.sql_name for relation in relations), _FIRST_TABLE_OID)
    for relation, oid in zip(relations, table_oids, strict=True):
        name, is_table = relation.sql_name, _get_relation_kind(relation) == "TABLE"
        statements = [
            *_list_create_statements(relation, enum_names),
            f"GRANT SELECT ON {name} TO PUBLIC",
            f"SELECT {quote_literal(name)}::regclass::oid",
        ]
        drop_sql = f"DROP {_get_relation_kind(relation)} {name}"
        oid_sql = _CHANGE_TABLE_OID_SQL.format(name=quote_literal(name), oid=oid) if is_table else ""
        yield Definition(name, "; ".join(statements), drop_sql, relation, oid_sql)


def assign_enum_names(relations: Collection[Relation]) -> dict[SourceType, str]:
    """Return a qualified type name for each enum: its source's, with a number if that is taken."""
    taken = {relation.name for relation in relations} | {pg_type.name for pg_type in TYPES_BY_OID.values()}
    names = {}
    enums = {enum for relation in relations for enum in relation.enums}
    for enum in sorted(enums, key=lambda enum: (enum.name, enum.labels)):
        stem = enum.name.rpartition(".")[2].strip('"') or "enum"
        candidates = itertools.chain([stem], (f"{stem[:12]}_{number}" for number in itertools.count(2)))
        taken.add(name := next(name for name in candidates if name not in taken))
        names[enum] = f"public.{quote_identifier(name)}"
    return names


def _assign_oids(names: Iterable[str], first_oid: int) -> list[int]:
    """Return an even OID for each name, which leaves the next one to an enum's array type.

    Clients keep OIDs in prepared statements, and use them on other connections, whose readers have other
    servers. So these follow from the names alone.
    """
    oids: dict[int, None] = {}
    for name in names:
        candidates = itertools.count(first_oid + 2 * (zlib.crc32(name.encode()) >> 4), 2)
        oids[next(oid for oid in candidates if oid not in oids)] = None
    return list(oids)


def _get_relation_kind(relation: Relation) -> str:
    return "TABLE" if relation.schema == "public" and not isinstance(relation, SavedRelation) else "VIEW"


def _list_create_statements(relation: Relation, enum_names: Mapping[SourceType, str]) -> Iterator[str]:
    # Of the names that truncate alike, none keeps the common part, which each full name would then refer to.
    counts = Counter(truncate_identifier(column.name) for column in relation.columns)
    names = [
        column.name
        if counts[truncate_identifier(column.name)] == 1
        else truncate_identifier(column.name, f"_{number}")
        for number, column in enumerate(relation.columns, 1)
    ]
    types = [
        (name, _get_declared_type(column, enum_names))
        for name, column in zip(names, relation.columns, strict=True)
    ]
    if _get_relation_kind(relation) == "VIEW":
        outputs = [f"NULL::{type_name} AS {quote_identifier(name)}" for name, type_name in types]
        condition = _SAVED_QUERY_CONDITION if isinstance(relation, SavedRelation) else "false"
        yield f"CREATE VIEW {relation.sql_name} AS SELECT {', '.join(outputs)} WHERE {condition}"
        return
    # A column can have the name of a system column once the table has lost those.
    aliases = {name: f"renamed {name}" for name in names if name in _SYSTEM_COLUMN_NAMES}
    columns = [f"{quote_identifier(aliases.get(name, name))} {type_name}" for name, type_name in types]
    yield f"CREATE TABLE {relation.sql_name} ({', '.join(columns)})"
    table_oid = f"{quote_literal(relation.sql_name)}::regclass"
    yield f"DELETE FROM pg_attribute WHERE attrelid = {table_oid} AND attnum < 0"
    for name, alias in aliases.items():
        yield f"ALTER TABLE {relation.sql_name} RENAME {quote_identifier(alias)} TO {name}"


def _get_declared_type(column: Column, enum_names: Mapping[SourceType, str]) -> str:
    if source_type := column.source_type:
        if source_type in (VARCHAR_TYPE, ASCII_VARCHAR_TYPE):
            return source_type.name
        if source_type == ASCII_TEXT:
            return 'text COLLATE "C"'
        if source_type.length:
            return f"character({source_type.length})"
        return enum_names.get(source_type) or _SOURCE_TYPE_NAMES.get(source_type.kind, "text")
    return _convert_duckdb_type(column.type)


_open_type_database = cache(open_private_database)  # Opening one takes 35 ms.


@cache
def _convert_duckdb_type(duckdb_type: str) -> str:
    with _open_type_database().cursor() as connection:
        _, pg_type, modifier = describe_column("", connection.sqltype(duckdb_type))
    if modifier < 0:
        return pg_type.sql_name
    return pg_type.sql_name.replace("numeric", "numeric({},{})".format(*divmod(modifier - 4, 2**16)))
