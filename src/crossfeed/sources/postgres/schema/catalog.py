"""The catalog rows that describe a set of tables, read in one statement that locks none of them."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from crossfeed.model.schema import Column, TableSchema
from crossfeed.model.types import CaseMapping, SourceType
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.names import (
    TABLE_OID_COLUMN,
    get_object_name,
    parse_table_name,
    quote_column_name,
)
from crossfeed.sources.postgres.client.transactions import Snapshot
from crossfeed.sources.postgres.values.types import (
    FIRST_USER_OID,
    CatalogType,
    ColumnType,
    discard_padding,
    find_base_type,
    is_decimal_type,
    resolve_as_text,
    resolve_source_type,
    resolve_type,
)

_UPPERCASE_SAMPLE = "I\u03a3"
_CASE_MAPPINGS: dict[str, CaseMapping] = {"\u03a3": "ascii", "\u03c3": "simple", "\u03c2": "full"}
# Columns that only some server versions have are read through to_jsonb.
_CATALOG_QUERY = """
WITH RECURSIVE roots AS (
    SELECT requested.name, c.oid,
        ARRAY[t.xmin, n.xmin]::text[]::int8[] AS name_xmins,
        ARRAY[t.xmax, n.xmax]::text[]::int8[] AS name_xmaxes,
        relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid) AS has_children
    FROM unnest(%(names)s::text[], %(schemas)s::name[], %(tables)s::name[])
        AS requested(name, nspname, relname)
    JOIN pg_namespace n USING (nspname)
    JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = requested.relname
    JOIN pg_type t ON t.oid = c.reltype
), tree AS (
    SELECT oid AS root, oid, '0'::xid AS xmin, '0'::xid AS xmax, 0::oid AS parent FROM roots
    UNION ALL
    SELECT root, inhrelid, i.xmin, i.xmax, inhparent
    FROM tree JOIN pg_inherits i ON inhparent = tree.oid AND NOT inhdetachpending
), memberships AS (
    SELECT prrelid, json_build_object(
        'oid', r.oid::int8, 'xmax', r.xmax::text::int8,
        'is_filtered', coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NOT NULL
    ) AS membership
    FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = %(publication)s
), attributes AS (
    SELECT a.xmin, a.xmax, attrelid, CASE WHEN attnum > 0 THEN attname ELSE %(table_oid)s END AS attname,
        attnum, atttypid, atttypmod, attndims, attgenerated, attcollation
    FROM roots JOIN pg_attribute a ON attrelid = roots.oid AND NOT attisdropped
        AND (attnum > 0 OR has_children AND attname = 'tableoid')
), subtypes AS (
    SELECT unnest(ARRAY[rngtypid, rngmultitypid]) AS range_oid, rngsubtype FROM pg_range
    WHERE rngsubtype >= %(first_user_oid)s::oid
), type_oids AS (
    SELECT atttypid AS oid FROM attributes
    UNION
    SELECT unnest((
        SELECT CASE WHEN typtype = 'd' THEN typbasetype ELSE typelem END
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
            || ARRAY(SELECT rngsubtype FROM subtypes WHERE range_oid = t.oid)
        FROM pg_type t WHERE t.oid = o.oid))
    FROM type_oids o WHERE o.oid <> 0
), document AS MATERIALIZED (SELECT json_build_object(
    'tables', (SELECT coalesce(json_object_agg(name, json_build_object(
        'columns', (SELECT coalesce(json_object_agg(attname, json_build_object(
            'number', attnum, 'type_oid', atttypid::int8, 'type_modifier', atttypmod,
            'type_name', format_type(atttypid, atttypmod), 'dimension_count', attndims,
            'generated', attgenerated, 'xmin', a.xmin::text::int8, 'xmax', a.xmax::text::int8,
            'declared_type', coalesce(%(declared)s::jsonb -> name ->> attname::text, ''),
            'collation', coalesce((
                SELECT concat_ws(' ',
                    coalesce(c ->> 'colllocale', c ->> 'colliculocale', c ->> 'collcollate'),
                    c ->> 'collicurules')
                FROM pg_collation, to_jsonb(pg_collation) AS c
                WHERE oid = attcollation AND NOT collisdeterministic), ''),
            'icu_version', coalesce((SELECT pg_collation_actual_version(oid) FROM pg_collation
                WHERE oid = attcollation AND NOT collisdeterministic), ''),
            'default_oid', (SELECT oid::int8 FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
        ) ORDER BY attnum), '{}') FROM attributes a WHERE attrelid = roots.oid),
        'relations', (SELECT json_agg(json_build_object(
            'oid', c.oid::int8, 'name', c.oid::regclass::text, 'kind', relkind,
            'persistence', relpersistence, 'replica_identity', relreplident,
            'file_node', relfilenode::int8, 'toast_oid', reltoastrelid::int8,
            'link_xmin', tree.xmin::text::int8, 'link_xmax', tree.xmax::text::int8,
            'has_subclass', relhassubclass, 'xmin', c.xmin::text::int8, 'xmax', c.xmax::text::int8,
            'has_truncated_file', EXISTS (
                SELECT FROM pg_index JOIN pg_class i ON i.oid = indexrelid
                WHERE indrelid = c.oid AND i.relfilenode::int8 = c.relfilenode::int8 + 1),
            'has_virtual_column', EXISTS (
                SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped),
            'generated_columns', ARRAY(
                SELECT attname FROM pg_attribute
                WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped ORDER BY attnum),
            'parent_oid', tree.parent::int8, 'bound', coalesce(pg_get_expr(relpartbound, 0), ''),
            'membership', (SELECT membership FROM memberships WHERE prrelid = c.oid),
            'partition_key', ARRAY(
                SELECT CASE WHEN opcdefault AND attcollation = partcollation[position]
                    THEN attname ELSE '' END
                FROM pg_partitioned_table CROSS JOIN generate_series(0, partnatts - 1) AS position
                LEFT JOIN pg_attribute ON attrelid = partrelid AND attnum = partattrs[position]
                JOIN pg_opclass o ON o.oid = partclass[position]
                WHERE relkind = 'p' AND partrelid = c.oid ORDER BY position),
            'indexes', (SELECT coalesce(json_agg(json_build_object(
                'is_primary', indisprimary, 'is_identity', indisreplident,
                'oid', coalesce((SELECT oid FROM pg_constraint WHERE conrelid = indrelid
                    AND conindid = indexrelid AND contype IN ('p', 'u')), indexrelid)::int8,
                'columns', ARRAY(SELECT attname FROM generate_series(0, indnkeyatts - 1) AS position
                    JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[position] ORDER BY position)
            ) ORDER BY indexrelid), '[]') FROM pg_index WHERE indrelid = c.oid
                AND (indisprimary OR indisreplident) AND indimmediate AND indisvalid)
        ) ORDER BY c.oid <> root, c.oid) FROM tree JOIN pg_class c USING (oid) WHERE root = roots.oid),
        'name_xmaxes', name_xmaxes, 'name_xmins', name_xmins,
        'membership', (SELECT membership FROM memberships WHERE prrelid = roots.oid)
    ) ORDER BY name), '{}') FROM roots),
    'types', (SELECT coalesce(json_object_agg(oid, json_build_object(
        'oid', oid::int8, 'name', typname, 'kind', typtype, 'base_oid', typbasetype::int8,
        'base_modifier', typtypmod, 'qualified_name', format_type(oid, -1),
        'element_oid', CASE WHEN typreceive = 'array_recv'::regproc THEN typelem::int8 ELSE 0 END,
        'has_binary_format', typsend::oid <> 0,
        'subtype_oid', coalesce((SELECT rngsubtype::int8 FROM subtypes WHERE range_oid = t.oid), 0),
        'member_oids', (SELECT coalesce(json_object_agg(attnum, atttypid::int8 ORDER BY attnum), '{}')
                        FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0),
        'enum_xmaxes', ARRAY(SELECT e.xmax::text::int8 FROM pg_enum e WHERE enumtypid = t.oid ORDER BY e.oid),
        'enum_xmins', (SELECT coalesce(json_object_agg(e.oid, e.xmin::text::int8 ORDER BY e.oid), '{}')
                       FROM pg_enum e WHERE enumtypid = t.oid),
        'enum_labels', (SELECT coalesce(json_object_agg(e.oid, enumlabel ORDER BY enumsortorder), '{}')
                        FROM pg_enum e WHERE enumtypid = t.oid)
    ) ORDER BY oid), '{}') FROM pg_type t WHERE oid = ANY(ARRAY(SELECT oid FROM type_oids))),
    'lowercase_sample', CASE WHEN getdatabaseencoding() = 'UTF8'
        THEN lower(convert_from(%(sample)s, 'UTF8') COLLATE "default") END,
    'has_c_locale', (SELECT datcollate IN ('C', 'POSIX') FROM pg_database WHERE datname = current_database()),
    'publication', (SELECT json_build_object(
        'xmin', p.xmin::text::int8, 'xmax', p.xmax::text::int8, 'is_owned', pg_has_role(pubowner, 'USAGE'),
        'comment', coalesce(obj_description(p.oid, 'pg_publication'), ''),
        'has_required_options', pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot
            AND NOT puballtables
            AND (coalesce(to_jsonb(p) ->> 'pubgencols', 's') = 's' OR pg_has_role(pubowner, 'USAGE'))
    ) FROM pg_publication p WHERE pubname = %(publication)s)
)::text AS text)
SELECT pg_current_snapshot()::text, CASE WHEN sha256(convert_to(text, 'UTF8')) <> %(digest)s THEN text END,
    CASE WHEN pg_is_in_recovery() THEN 0 ELSE pg_current_wal_flush_lsn() - '0/0' END
FROM document
"""


class CatalogColumn(msgspec.Struct, frozen=True):
    """A row of `pg_attribute`. `xmin` wrote the row, and `xmax` has tried to replace it.

    `declared_type` is the column's type in the configuration, or empty. `collation` is the ICU locale and
    the rules of a nondeterministic collation, or empty. `icu_version` is that collation's actual version.
    """

    number: int
    type_oid: int
    type_modifier: int
    type_name: str
    dimension_count: int
    generated: str
    xmin: int
    xmax: int
    default_oid: int | None
    declared_type: str
    collation: str = ""
    icu_version: str = ""


class CatalogIndex(msgspec.Struct, frozen=True):
    """A primary key or replica identity index that is valid and not deferrable.

    `oid` is that of its constraint if it has one, because REINDEX CONCURRENTLY replaces the index.
    """

    is_primary: bool
    is_identity: bool
    columns: tuple[str, ...]
    oid: int = 0


class Membership(msgspec.Struct, frozen=True):
    """A row of `pg_publication_rel`."""

    oid: int
    xmax: int
    is_filtered: bool


class CatalogRelation(msgspec.Struct, frozen=True):
    """A row of `pg_class`, with the xids of the `pg_inherits` row that links it to its parent.

    `bound` is a partition's `FOR VALUES` clause or `DEFAULT`. `partition_key` has a partitioned table's key
    columns, with an empty name for an expression, or for a column with its own operator class or collation.
    `membership` is the relation's own. The tables of an inheritance tree are published one by one.
    `has_subclass` stays set after the last child has left, until the table is analyzed. Setting and clearing
    it both change `xmin`, which is 0 if an earlier release stored the row. Until that is visible,
    they show in `xmax`.

    `has_truncated_file` is set if an index has the next file node. File nodes come from the OID counter, and
    TRUNCATE gives consecutive ones to a table without a TOAST table and to its first index. Between those
    two, every other rewrite creates the row type of a transient table.
    """

    oid: int
    name: str
    kind: str
    persistence: str
    replica_identity: str
    file_node: int
    toast_oid: int
    link_xmin: int
    link_xmax: int
    indexes: tuple[CatalogIndex, ...]
    parent_oid: int = 0
    bound: str = ""
    partition_key: tuple[str, ...] = ()
    membership: Membership | None = None
    has_subclass: bool = False
    has_virtual_column: bool = False
    xmin: int = 0
    generated_columns: tuple[str, ...] = ()
    has_truncated_file: bool = False
    xmax: int = 0

    @property
    def is_publishable(self) -> bool:
        """Whether the server would allow updates and deletes while the relation is published."""
        return not self.has_virtual_column if self.replica_identity == "f" else bool(self.identity_key)

    @property
    def primary_key(self) -> tuple[str, ...]:
        return next((index.columns for index in self.indexes if index.is_primary), ())

    @property
    def identity_key(self) -> tuple[str, ...]:
        """The columns of the index by which the log identifies rows, if it uses one."""
        if self.replica_identity == "i":
            return next((index.columns for index in self.indexes if index.is_identity), ())
        return self.primary_key if self.replica_identity == "d" else ()


class CatalogPublication(msgspec.Struct, frozen=True):
    """If it `is_owned`, `has_required_options` omits the one that `publish_generated_columns` sets."""

    xmin: int
    xmax: int
    is_owned: bool
    has_required_options: bool
    comment: str


class PublishedFilter(msgspec.Struct, frozen=True):
    """What the publication selects of a table, which has been in it since its membership `first_oid`.

    `column_numbers` has the columns that the names stood for. The server's filter follows a renamed column.
    """

    first_oid: int
    columns: tuple[str, ...] = ()
    condition: str = "true"
    column_numbers: dict[str, int] = {}


class CatalogTable(msgspec.Struct, frozen=True):
    """A table. `relations` are the table itself followed by its partitions or children at every level.

    `name_xmins` and `name_xmaxes` are from the rows of its row type and its schema, one of which any change
    of its name updates. Its row in `pg_class` is also updated by harmless DDL.
    """

    columns: dict[str, CatalogColumn]
    relations: tuple[CatalogRelation, ...]
    membership: Membership | None
    name_xmins: tuple[int, ...] = ()
    name_xmaxes: tuple[int, ...] = ()

    @property
    def root(self) -> CatalogRelation:
        return self.relations[0]

    @property
    def leaves(self) -> list[CatalogRelation]:
        """The relations that store rows."""
        return [relation for relation in self.relations if relation.kind != "p"]

    @property
    def children(self) -> list[CatalogRelation]:
        """The tables that inherit from this one, directly or not."""
        return list({item.oid: item for item in self.relations[1:]}.values()) if self.root.kind == "r" else []

    @property
    def is_filterable(self) -> bool:
        """Whether `filter_publication` applies to the table, unless it is part of another captured one."""
        has_generated_column = any(column.generated for column in self.columns.values())
        return self.root.kind == "r" and not self.children and not has_generated_column

    @property
    def filtered_descendants(self) -> list[CatalogRelation]:
        """The partitions or children whose own filter in the publication hides changes from this table."""
        return [item for item in self.relations[1:] if item.membership and item.membership.is_filtered]

    @property
    def key(self) -> tuple[str, ...]:
        """The columns that identify a row across `relations`."""
        return (*self.local_key, TABLE_OID_COLUMN) if self.local_key and self.children else self.local_key

    @property
    def local_key(self) -> tuple[str, ...]:
        """The primary key, unless the log identifies rows by an index that does not contain it."""
        primary_key, identity_key = self.root.primary_key, self.root.identity_key
        if identity_key and not (primary_key and set(primary_key) <= set(identity_key)):
            return identity_key
        return primary_key

    def get_key_index_oids(self, relation: CatalogRelation) -> set[int]:
        """Return the indexes that keep `local_key` unique in `relation`."""
        return {index.oid for index in relation.indexes if set(index.columns) == set(self.local_key)}

    def can_identify_rows(self, relation: CatalogRelation) -> bool:
        """Return whether `relation` has the key or, in a keyless table, logs its old rows in full."""
        return bool(self.get_key_index_oids(relation)) if self.local_key else relation.replica_identity == "f"

    def list_generating_leaves(self, column_name: str) -> list[CatalogRelation]:
        """Return the leaves that generate a column which the root does not, as versions before 16 allow."""
        is_plain = not self.columns[column_name].generated
        return [leaf for leaf in self.leaves if is_plain and column_name in leaf.generated_columns]

    def list_path_to_root(self, oid: int) -> list[CatalogRelation]:
        """Return the relation `oid`, followed by its known ancestors."""
        relation = next(item for item in self.relations if item.oid == oid)
        return [relation, *(self.list_path_to_root(relation.parent_oid) if relation.parent_oid else ())]


class Catalog(msgspec.Struct, frozen=True):
    """The tables that exist among those requested, by canonical name, and the pipeline's publication.

    `lowercase_sample` is the result of `lower` for `_UPPERCASE_SAMPLE`, if the database's encoding has it.
    """

    tables: dict[str, CatalogTable] = {}
    types: dict[int, CatalogType] = {}
    publication: CatalogPublication | None = None
    lowercase_sample: str | None = None
    has_c_locale: bool = False

    def get_filter(self, table_name: str) -> PublishedFilter:
        """Return what `publication_filters` has recorded. `first_oid` is 0 if the table is not published."""
        if not (self.publication and (membership := self.tables[table_name].membership)):
            return PublishedFilter(0)
        try:
            return msgspec.json.decode(self.publication.comment, type=dict[int, PublishedFilter])[
                membership.oid
            ]
        except (msgspec.DecodeError, KeyError):
            return PublishedFilter(membership.oid)

    def resolve_column_type(self, column: CatalogColumn) -> ColumnType:
        if column.dimension_count > 1:
            return resolve_as_text(column.type_oid, self.types)
        resolved = resolve_type(column.type_oid, column.type_modifier, self.types)
        if resolved.wire_format == "numeric" and is_decimal_type(column.declared_type):
            return ColumnType(column.declared_type, "numeric")
        # A `collated` source type does not record that comparisons ignore trailing spaces.
        return discard_padding(resolved) if column.collation else resolved

    def resolve_column_types(self, table_name: str) -> dict[str, ColumnType]:
        columns = self.tables[table_name].columns
        return {name: self.resolve_column_type(column) for name, column in columns.items()}

    def format_key(self, table: TableSchema) -> str:
        """Return the key's columns as SQL operands. A domain over an enum has no operators of its own."""
        enums = self.find_key_enums(table)
        return ", ".join(
            quote_column_name(name) + (f"::{enums[name].qualified_name}" if name in enums else "")
            for name in table.primary_key
        )

    def find_key_enums(self, table: TableSchema) -> dict[str, CatalogType]:
        """Return the enum of each key column whose type is a domain over one."""
        oids = {name: self.tables[table.name].columns[name].type_oid for name in table.primary_key}
        base_types = {name: find_base_type(oid, self.types) for name, oid in oids.items()}
        return {
            name: item for name, item in base_types.items() if item.kind == "e" and item.oid != oids[name]
        }

    def describe_column(self, table_name: str, name: str) -> Column:
        column = self.tables[table_name].columns[name]
        column_type = self.resolve_column_type(column)
        sample = self.lowercase_sample or ("i\u03a3" if self.has_c_locale else "i\u03c3")
        citext = SourceType("citext", case_mapping=_CASE_MAPPINGS[sample[1]], is_turkic=sample[0] != "i")
        source_type = resolve_source_type(
            column.type_oid, column.type_modifier, column_type, self.types, citext
        )
        if column.collation and (source_type is None or source_type.kind == "char"):
            source_type = SourceType("collated", column.collation, icu_version=column.icu_version)
        return Column(name, column_type.sql_type, source_type)


@dataclass(frozen=True)
class CatalogReading:
    """The `catalog` as of `snapshot`. The log had reached `flush_lsn` when the reading ended."""

    catalog: Catalog
    snapshot: Snapshot
    digest: bytes
    flush_lsn: int


def fetch_catalog(
    connection: Connection, table_names: Sequence[str], previous: CatalogReading | None = None
) -> CatalogReading:
    """Read the catalog. The server does not send it again if it equals `previous`."""
    identifiers = [parse_table_name(name) for name in table_names]
    parameters = {
        "names": list(table_names),
        "schemas": [schema for schema, _ in identifiers],
        "tables": [table for _, table in identifiers],
        "publication": get_object_name(connection.context),
        "declared": msgspec.json.encode(
            {name: table.columns for name, table in connection.context.config.tables.items()}
        ).decode(),
        "table_oid": TABLE_OID_COLUMN,
        "first_user_oid": FIRST_USER_OID,
        "sample": _UPPERCASE_SAMPLE.encode(),
        "digest": previous.digest if previous else b"",
    }
    [(snapshot_text, document, flush_lsn)] = connection.query(_CATALOG_QUERY, parameters)
    snapshot = Snapshot.parse(snapshot_text)
    if previous and document is None:
        return CatalogReading(previous.catalog, snapshot, previous.digest, int(flush_lsn))
    digest = hashlib.sha256(document.encode()).digest()
    return CatalogReading(msgspec.json.decode(document, type=Catalog), snapshot, digest, int(flush_lsn))
