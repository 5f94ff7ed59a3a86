-- The system catalog that clients see: the crossfeed schema, pg_catalog and information_schema.
--
-- Whatever depends on the session comes from four DuckDB variables, each holding JSON, that reader.py sets
-- before a query: `settings`, `relations`, `status` and `egress`. They contain only what the user may read.
-- Views appear as ordinary tables (relkind 'r') without keys, indexes or defaults. Catalogs of objects that
-- cannot exist here are empty tables with the columns that clients select.

-- The crossfeed schema ----------------------------------------------------------------------------------

CREATE MACRO get_view_statuses() AS from_json(coalesce(getvariable('status'), '[]'), '[{
    "name": "VARCHAR", "version": "BIGINT", "message": "VARCHAR", "is_published": "BOOLEAN", "now": "DOUBLE",
    "lagging_before": "DOUBLE",
    "shards": [{
        "source": "VARCHAR", "shard": "INTEGER", "generation": "BIGINT", "position": "VARCHAR",
        "complete_at": "DOUBLE", "status": "VARCHAR", "message": "VARCHAR"
    }]
}]');

CREATE MACRO get_shard_status(v, s) AS
    if(s['status'] = 'fresh' AND s['complete_at'] < v['lagging_before'], 'lagging', s['status']);

CREATE VIEW crossfeed.shards AS
SELECT v.name AS view_name, v.version, s.source, s.shard, s.generation, s.position,
    greatest(v.now - s.complete_at, 0) AS lag_seconds, postgres_catalog.get_shard_status(v, s) AS status,
    to_timestamp(s.complete_at) AS complete_at, nullif(s.message, '') AS message
FROM (SELECT v, unnest(v.shards) AS s FROM (SELECT unnest(postgres_catalog.get_view_statuses()) AS v))
WHERE v.is_published;

CREATE VIEW crossfeed.positions AS SELECT * EXCLUDE (complete_at, message) FROM crossfeed.shards;

CREATE VIEW crossfeed.views AS
SELECT v.name AS view_name, if(v.is_published, v.version, NULL) AS version,
    CASE WHEN NOT v.is_published THEN 'backfilling' WHEN 'stale' IN statuses THEN 'stale'
        WHEN 'lagging' IN statuses THEN 'lagging' ELSE 'fresh' END AS status,
    if(v.is_published, list_max([greatest(v.now - s.complete_at, 0) FOR s IN v.shards]), NULL) AS lag_seconds,
    coalesce(nullif(v.message, ''), [s.source || ': ' || s.message FOR s IN v.shards IF s.message <> ''][1])
        AS message
FROM (SELECT v, [postgres_catalog.get_shard_status(v, s) FOR s IN v.shards] AS statuses
    FROM (SELECT unnest(postgres_catalog.get_view_statuses()) AS v));

CREATE VIEW crossfeed.errors AS
SELECT v.name AS view_name, nullif(e.table, '') AS table_name, nullif(e.key, '') AS key,
    e.column AS column_name, e.cause, e IN v.errors.blocking.examples AS is_blocking
FROM (SELECT v, unnest(list_distinct(v.errors.blocking.examples || v.errors.cells.examples)) AS e
    FROM (SELECT unnest(from_json(coalesce(getvariable('status'), '[]'), '[{"name": "VARCHAR", "errors": {
        "blocking": {"examples": [{"table": "VARCHAR", "key": "VARCHAR", "column": "VARCHAR", "cause": "VARCHAR"}]},
        "cells": {"examples": [{"table": "VARCHAR", "key": "VARCHAR", "column": "VARCHAR", "cause": "VARCHAR"}]}
    }}]')) AS v));

CREATE VIEW crossfeed.egress AS SELECT unnest(from_json(coalesce(getvariable('egress'), '[]'), '[{
    "source": "VARCHAR", "shard": "INTEGER", "cause": "VARCHAR", "queries": "BIGINT",
    "source_bytes": "BIGINT", "forwarded_bytes": "BIGINT", "cost": "DOUBLE", "source_cost": "DOUBLE"
}]'), recursive := true);

-- Returns its arguments. reader.py does the waiting.
CREATE MACRO crossfeed.wait_for(source, "position" := NULL, shard := NULL, view_name := NULL) AS {
    source: source::VARCHAR, "position": "position"::VARCHAR, shard: shard::INTEGER, view_name: view_name::VARCHAR
};

-- Types and session functions ---------------------------------------------------------------------------

CREATE TYPE name AS VARCHAR;
CREATE TYPE jsonb AS JSON;
CREATE TYPE regclass AS BIGINT;
CREATE TYPE regnamespace AS BIGINT;
CREATE TYPE regproc AS BIGINT;
CREATE TYPE regtype AS BIGINT;

CREATE MACRO get_settings() AS from_json(coalesce(getvariable('settings'), '{}'), '"MAP(VARCHAR, VARCHAR)"');
CREATE MACRO current_setting(name, missing_ok := false) AS CASE
    WHEN missing_ok OR map_contains(get_settings(), lower(name)) THEN get_settings()[lower(name)]
    ELSE error('unrecognized configuration parameter "' || name || '"') END;
CREATE MACRO set_config(name, value, is_local) AS
    CASE WHEN name = 'jit' THEN value::VARCHAR ELSE error('set_config is not supported; use SET') END;
CREATE MACRO "current_user"() AS get_settings()['session_authorization'];
CREATE MACRO "session_user"() AS get_settings()['session_authorization'];
CREATE MACRO "current_role"() AS get_settings()['session_authorization'];
CREATE MACRO pg_backend_pid() AS get_settings()['backend_pid']::INTEGER;
CREATE MACRO current_database() AS 'crossfeed';
CREATE MACRO "current_catalog"() AS 'crossfeed';
CREATE MACRO "current_schema"() AS 'public';
CREATE MACRO current_schemas(include_implicit) AS if(include_implicit, ['pg_catalog', 'public'], ['public']);
CREATE MACRO version() AS 'PostgreSQL ' || get_settings()['server_version'] || ' on DuckDB, 64-bit';
CREATE MACRO pg_is_in_recovery() AS false;
CREATE MACRO pg_advisory_unlock_all() AS NULL;
CREATE MACRO pg_sleep(seconds) AS sleep_ms((seconds::DOUBLE * 1000)::BIGINT);
CREATE MACRO pg_encoding_to_char(encoding) AS 'UTF8';
CREATE MACRO quote_ident(name) AS
    if(regexp_full_match(name, '[a-z_][a-z0-9_]*'), name, '"' || replace(name, '"', '""') || '"');
CREATE MACRO array_upper(list, dimension) AS nullif(len(list), 0);
CREATE MACRO array_lower(list, dimension) AS if(len(list) > 0, 1, NULL);

-- pg_catalog --------------------------------------------------------------------------------------------

CREATE MACRO get_relations() AS from_json(coalesce(getvariable('relations'), '[]'), '[{
    "oid": "BIGINT", "schema": "VARCHAR", "name": "VARCHAR",
    "attributes": [{"name": "VARCHAR", "number": "SMALLINT", "type": "BIGINT", "modifier": "INTEGER"}]
}]');
CREATE MACRO to_regnamespace(name) AS
    MAP {'pg_catalog': 11, 'public': 2200, 'information_schema': 13000, 'crossfeed': 13001}[name]::BIGINT;
CREATE MACRO to_regproc(name) AS NULL::BIGINT;
CREATE MACRO to_regclass(relation_name) AS coalesce(
    try_cast(trim(relation_name) AS BIGINT),
    [r.oid FOR r IN get_relations() IF replace(relation_name, '"', '') IN (r.name, r.schema || '.' || r.name)][1],
    MAP {'pg_type': 1247, 'pg_class': 1259, 'pg_namespace': 2615}[replace(relation_name, 'pg_catalog.', '')]
);

CREATE TABLE pg_type AS
SELECT *, 11::BIGINT AS typnamespace, 10::BIGINT AS typowner, typlen IN (1, 2, 4, 8) AS typbyval, 'b' AS typtype,
    false AS typispreferred, true AS typisdefined, ',' AS typdelim, 0::BIGINT AS typrelid,
    if(typelem = 0, typname || 'in', 'array_in') AS typinput, if(typelem = 0, typname || 'recv', 'array_recv') AS typreceive,
    'i' AS typalign, 'p' AS typstorage, false AS typnotnull, 0::BIGINT AS typbasetype, -1 AS typtypmod,
    0 AS typndims, 0::BIGINT AS typcollation, NULL::VARCHAR AS typdefault, NULL::VARCHAR[] AS typacl
FROM builtin_types;

CREATE MACRO to_regtype(type_name) AS
    (SELECT t.oid FROM postgres_catalog.pg_type t WHERE lower(type_name) IN (t.typname, t.sql_name));
CREATE MACRO format_type(type_oid, modifier) AS (
    SELECT CASE WHEN modifier >= 4
        THEN replace(t.sql_name, 'numeric', format('numeric({},{})', (modifier - 4) >> 16, (modifier - 4) & 65535))
        ELSE t.sql_name END
    FROM (SELECT oid AS type_id, sql_name FROM postgres_catalog.pg_type) t WHERE t.type_id = type_oid
);

CREATE TABLE pg_namespace AS
SELECT to_regnamespace(nspname) AS oid, nspname, 10::BIGINT AS nspowner, NULL::VARCHAR[] AS nspacl
FROM unnest(['pg_catalog', 'public', 'information_schema', 'crossfeed']) t(nspname);

CREATE VIEW pg_class AS
SELECT r.oid, r.name AS relname, to_regnamespace(r.schema) AS relnamespace, 0::BIGINT AS reltype,
    0::BIGINT AS reloftype, 10::BIGINT AS relowner, 0::BIGINT AS relam, 0::BIGINT AS relfilenode,
    0::BIGINT AS reltablespace, 0 AS relpages, (-1)::REAL AS reltuples, 0::BIGINT AS reltoastrelid,
    false AS relhasindex, false AS relisshared, 'p' AS relpersistence, if(r.schema = 'public', 'r', 'v') AS relkind,
    len(r.attributes)::SMALLINT AS relnatts, 0::SMALLINT AS relchecks, false AS relhasrules,
    false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity,
    true AS relispopulated, 'd' AS relreplident, false AS relispartition, NULL::VARCHAR[] AS relacl,
    NULL::VARCHAR[] AS reloptions, NULL::VARCHAR AS relpartbound
FROM (SELECT unnest(get_relations()) AS r);

CREATE VIEW pg_attribute AS
SELECT r.oid AS attrelid, a.name AS attname, a.type AS atttypid, t.typlen::SMALLINT AS attlen, a.number AS attnum,
    a.modifier AS atttypmod, (t.typelem <> 0)::SMALLINT AS attndims, t.typbyval AS attbyval, 'i' AS attalign,
    'p' AS attstorage, '' AS attcompression, false AS attnotnull, false AS atthasdef, '' AS attidentity,
    '' AS attgenerated, false AS attisdropped, true AS attislocal, 0::SMALLINT AS attinhcount,
    (-1)::SMALLINT AS attstattarget, 0::BIGINT AS attcollation, NULL::VARCHAR[] AS attacl,
    NULL::VARCHAR[] AS attoptions, NULL::VARCHAR[] AS attfdwoptions
FROM (SELECT r, unnest(r.attributes) AS a FROM (SELECT unnest(get_relations()) AS r))
JOIN pg_type t ON t.oid = a.type;

CREATE VIEW pg_tables AS
SELECT 'public' AS schemaname, relname AS tablename, 'crossfeed' AS tableowner, NULL::VARCHAR AS "tablespace",
    false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_class WHERE relkind = 'r';

CREATE VIEW pg_views AS
SELECT 'crossfeed' AS schemaname, relname AS viewname, 'crossfeed' AS viewowner, NULL::VARCHAR AS definition
FROM pg_class WHERE relkind = 'v';

CREATE TABLE pg_database AS
SELECT 16000::BIGINT AS oid, 'crossfeed' AS datname, 10::BIGINT AS datdba, 6 AS "encoding", 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 0::BIGINT AS dattablespace, 'C' AS datcollate,
    'C' AS datctype, NULL::VARCHAR AS daticulocale, NULL::VARCHAR AS daticurules, NULL::VARCHAR[] AS datacl;

CREATE TABLE pg_roles AS
SELECT 10::BIGINT AS oid, 'crossfeed' AS rolname, false AS rolsuper, true AS rolinherit, false AS rolcreaterole,
    false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
    NULL::TIMESTAMPTZ AS rolvaliduntil, false AS rolbypassrls;

CREATE VIEW pg_settings AS
SELECT s.key AS name, s.value AS setting, NULL::VARCHAR AS unit, NULL::VARCHAR AS short_desc
FROM (SELECT unnest(map_entries(get_settings())) AS s);

CREATE MACRO pg_get_keywords() AS TABLE
SELECT keyword_name AS word, if(keyword_category = 'reserved', 'R', 'U') AS catcode FROM duckdb_keywords();
CREATE MACRO pg_partition_ancestors(relation) AS NULL::BIGINT;

CREATE TABLE pg_am (oid BIGINT, amname TEXT, amtype TEXT);
CREATE TABLE pg_attrdef (oid BIGINT, adrelid BIGINT, adnum SMALLINT, adbin TEXT);
CREATE TABLE pg_auth_members (oid BIGINT, roleid BIGINT, member BIGINT, grantor BIGINT, admin_option BOOL);
CREATE TABLE pg_collation (oid BIGINT, collname TEXT, collnamespace BIGINT);
CREATE TABLE pg_constraint (
    oid BIGINT, conname TEXT, connamespace BIGINT, contype TEXT, condeferrable BOOL, condeferred BOOL,
    convalidated BOOL, conrelid BIGINT, contypid BIGINT, conindid BIGINT, conparentid BIGINT, confrelid BIGINT,
    confupdtype TEXT, confdeltype TEXT, confmatchtype TEXT, conislocal BOOL, connoinherit BOOL,
    coninhcount SMALLINT, conkey SMALLINT[], confkey SMALLINT[], conbin TEXT
);
CREATE TABLE pg_depend (
    classid BIGINT, objid BIGINT, objsubid INT, refclassid BIGINT, refobjid BIGINT, refobjsubid INT, deptype TEXT
);
CREATE TABLE pg_description (objoid BIGINT, classoid BIGINT, objsubid INT, description TEXT);
CREATE TABLE pg_enum (oid BIGINT, enumtypid BIGINT, enumsortorder REAL, enumlabel TEXT);
CREATE TABLE pg_extension (oid BIGINT, extname TEXT, extnamespace BIGINT, extversion TEXT);
CREATE TABLE pg_foreign_table (ftrelid BIGINT, ftserver BIGINT, ftoptions TEXT[]);
CREATE TABLE pg_index (
    indexrelid BIGINT, indrelid BIGINT, indnatts SMALLINT, indnkeyatts SMALLINT, indisunique BOOL,
    indnullsnotdistinct BOOL, indisprimary BOOL, indisexclusion BOOL, indisclustered BOOL, indisvalid BOOL,
    indisreplident BOOL, indkey SMALLINT[], indcollation BIGINT[], indclass BIGINT[], indoption SMALLINT[],
    indexprs TEXT, indpred TEXT
);
CREATE TABLE pg_indexes (schemaname TEXT, tablename TEXT, indexname TEXT, "tablespace" TEXT, indexdef TEXT);
CREATE TABLE pg_inherits (inhrelid BIGINT, inhparent BIGINT, inhseqno INT, inhdetachpending BOOL);
CREATE TABLE pg_matviews (schemaname TEXT, matviewname TEXT, matviewowner TEXT, definition TEXT);
CREATE TABLE pg_opclass (oid BIGINT, opcmethod BIGINT, opcname TEXT, opcnamespace BIGINT, opcdefault BOOL);
CREATE TABLE pg_policy (
    oid BIGINT, polname TEXT, polrelid BIGINT, polcmd TEXT, polpermissive BOOL, polroles BIGINT[], polqual TEXT,
    polwithcheck TEXT
);
CREATE TABLE pg_proc (
    oid BIGINT, proname TEXT, pronamespace BIGINT, proowner BIGINT, prolang BIGINT, prokind TEXT, proretset BOOL,
    pronargs SMALLINT, prorettype BIGINT, proargtypes BIGINT[], proallargtypes BIGINT[], proargmodes TEXT[],
    proargnames TEXT[], prosrc TEXT
);
CREATE TABLE pg_publication (oid BIGINT, pubname TEXT, puballtables BOOL);
CREATE TABLE pg_publication_namespace (oid BIGINT, pnpubid BIGINT, pnnspid BIGINT);
CREATE TABLE pg_publication_rel (oid BIGINT, prpubid BIGINT, prrelid BIGINT, prqual TEXT, prattrs SMALLINT[]);
CREATE TABLE pg_range (rngtypid BIGINT, rngsubtype BIGINT, rngmultitypid BIGINT);
CREATE TABLE pg_rewrite (oid BIGINT, rulename TEXT, ev_class BIGINT, ev_type TEXT, ev_enabled TEXT);
CREATE TABLE pg_sequence (
    seqrelid BIGINT, seqtypid BIGINT, seqstart BIGINT, seqincrement BIGINT, seqmax BIGINT, seqmin BIGINT,
    seqcache BIGINT, seqcycle BOOL
);
CREATE TABLE pg_stat_user_tables (relid BIGINT, schemaname TEXT, relname TEXT, n_live_tup BIGINT);
CREATE TABLE pg_statistic_ext (
    oid BIGINT, stxrelid BIGINT, stxname TEXT, stxnamespace BIGINT, stxstattarget INT, stxkind TEXT[]
);
CREATE TABLE pg_tablespace (oid BIGINT, spcname TEXT, spcowner BIGINT);
CREATE TABLE pg_trigger (oid BIGINT, tgrelid BIGINT, tgname TEXT, tgenabled TEXT, tgisinternal BOOL);

CREATE MACRO pg_table_is_visible(relation) AS
    list_contains([r.oid FOR r IN get_relations() IF r.schema = 'public'], relation);
CREATE MACRO pg_get_userbyid(role_id) AS 'crossfeed';
CREATE MACRO has_table_privilege(relation, privilege) AS lower(privilege) LIKE '%select%',
    (role_name, relation, privilege) AS lower(privilege) LIKE '%select%';
CREATE MACRO has_any_column_privilege(relation, privilege) AS lower(privilege) LIKE '%select%',
    (role_name, relation, privilege) AS lower(privilege) LIKE '%select%';
CREATE MACRO pg_relation_is_publishable(relation) AS false;
CREATE MACRO pg_table_size(relation) AS NULL::BIGINT;
CREATE MACRO pg_relation_size(relation) AS NULL::BIGINT;
CREATE MACRO pg_total_relation_size(relation) AS NULL::BIGINT;
CREATE MACRO obj_description(object, catalog_name := NULL) AS NULL::VARCHAR;
CREATE MACRO col_description(relation, column_number) AS NULL::VARCHAR;
CREATE MACRO pg_get_constraintdef(object, pretty := false) AS NULL::VARCHAR;
CREATE MACRO pg_get_expr(expression, relation, pretty := false) AS NULL::VARCHAR;
CREATE MACRO pg_get_function_arguments(object) AS NULL::VARCHAR;
CREATE MACRO pg_get_function_result(object) AS NULL::VARCHAR;
CREATE MACRO pg_get_indexdef(object, column_number := 0, pretty := false) AS NULL::VARCHAR;
CREATE MACRO pg_get_partkeydef(relation) AS NULL::VARCHAR;
CREATE MACRO pg_get_ruledef(object, pretty := false) AS NULL::VARCHAR;
CREATE MACRO pg_get_serial_sequence(table_name, column_name) AS NULL::VARCHAR;
CREATE MACRO pg_get_statisticsobjdef_columns(object) AS NULL::VARCHAR;
CREATE MACRO pg_get_viewdef(object, pretty := false) AS NULL::VARCHAR;

-- information_schema ------------------------------------------------------------------------------------

CREATE MACRO postgres_information_schema._pg_expandarray(list) AS
    unnest(list_transform(list, lambda x, n: {x: x, n: n}));

CREATE VIEW postgres_information_schema.schemata AS
SELECT 'crossfeed' AS catalog_name, nspname AS schema_name, 'crossfeed' AS schema_owner
FROM postgres_catalog.pg_namespace;

CREATE VIEW postgres_information_schema.tables AS
SELECT 'crossfeed' AS table_catalog, nspname AS table_schema, relname AS table_name,
    if(relkind = 'r', 'BASE TABLE', 'VIEW') AS table_type, 'NO' AS is_insertable_into, 'NO' AS is_typed
FROM postgres_catalog.pg_class JOIN postgres_catalog.pg_namespace n ON n.oid = relnamespace;

CREATE VIEW postgres_information_schema.views AS
SELECT table_catalog, table_schema, table_name, NULL::VARCHAR AS view_definition, 'NO' AS is_updatable
FROM postgres_information_schema.tables WHERE table_type = 'VIEW';

CREATE VIEW postgres_information_schema.columns AS
SELECT 'crossfeed' AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
    attnum::INTEGER AS ordinal_position, NULL::VARCHAR AS column_default, 'YES' AS is_nullable,
    if(typelem = 0, sql_name, 'ARRAY') AS data_type, NULL::INTEGER AS character_maximum_length,
    NULL::INTEGER AS character_octet_length,
    CASE WHEN atttypmod >= 4 THEN (atttypmod - 4) >> 16
        ELSE MAP {'int2': 16, 'int4': 32, 'int8': 64, 'float4': 24, 'float8': 53}[typname] END AS numeric_precision,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN atttypmod >= 4 THEN (atttypmod - 4) & 65535 WHEN typname IN ('int2', 'int4', 'int8') THEN 0 END
        AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN 6 END AS datetime_precision,
    NULL::VARCHAR AS collation_name, NULL::VARCHAR AS domain_name, 'crossfeed' AS udt_catalog,
    'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity, NULL::VARCHAR AS identity_generation,
    'NEVER' AS is_generated, NULL::VARCHAR AS generation_expression, 'NO' AS is_updatable
FROM postgres_catalog.pg_attribute
JOIN postgres_catalog.pg_class c ON c.oid = attrelid
JOIN postgres_catalog.pg_namespace n ON n.oid = relnamespace
JOIN postgres_catalog.pg_type t ON t.oid = atttypid;

CREATE TABLE postgres_information_schema.character_sets AS SELECT 'UTF8' AS character_set_name;
CREATE TABLE postgres_information_schema.table_constraints (
    constraint_catalog TEXT, constraint_schema TEXT, constraint_name TEXT, table_catalog TEXT, table_schema TEXT,
    table_name TEXT, constraint_type TEXT
);
CREATE TABLE postgres_information_schema.key_column_usage (
    constraint_catalog TEXT, constraint_schema TEXT, constraint_name TEXT, table_catalog TEXT, table_schema TEXT,
    table_name TEXT, column_name TEXT, ordinal_position INT, position_in_unique_constraint INT
);
CREATE TABLE postgres_information_schema.constraint_column_usage (
    table_catalog TEXT, table_schema TEXT, table_name TEXT, column_name TEXT, constraint_catalog TEXT,
    constraint_schema TEXT, constraint_name TEXT
);
CREATE TABLE postgres_information_schema.referential_constraints (
    constraint_catalog TEXT, constraint_schema TEXT, constraint_name TEXT, unique_constraint_catalog TEXT,
    unique_constraint_schema TEXT, unique_constraint_name TEXT, update_rule TEXT, delete_rule TEXT
);
CREATE TABLE postgres_information_schema.routines (
    specific_schema TEXT, specific_name TEXT, routine_catalog TEXT, routine_schema TEXT, routine_name TEXT,
    routine_type TEXT, data_type TEXT
);
