-- The tables of the crossfeed schema, and the session functions of DuckDB's dialect.
--
-- Whatever depends on the session comes from three DuckDB variables, each holding JSON, that reader.py sets
-- before a query: `settings`, `status` and `egress`. They contain only what the user may read.

-- The crossfeed schema ----------------------------------------------------------------------------------

CREATE MACRO get_view_statuses() AS from_json(coalesce(getvariable('status'), '[]'), '[{
    "name": "VARCHAR", "version": "BIGINT", "message": "VARCHAR", "is_published": "BOOLEAN", "now": "DOUBLE",
    "lagging_before": "DOUBLE", "clock_offset": "DOUBLE", "group_name": "VARCHAR",
    "shards": [{
        "source": "VARCHAR", "shard": "INTEGER", "generation": "BIGINT", "position": "VARCHAR",
        "complete_at": "DOUBLE", "status": "VARCHAR", "message": "VARCHAR", "is_lag_known": "BOOLEAN"
    }]
}]');

CREATE MACRO get_shard_lag(v, s) AS
    if(s['is_lag_known'] AND s['complete_at'] > 0 AND v['now'] IS NOT NULL,
        greatest(v['now'] - s['complete_at'], 0), 'infinity'::DOUBLE);

CREATE MACRO get_shard_status(v, s) AS
    if(s['status'] = 'fresh' AND s['complete_at'] < coalesce(v['lagging_before'], 'infinity'::DOUBLE),
        'lagging', s['status']);

CREATE VIEW crossfeed.shards AS
SELECT v.name AS view_name, v.version, s.source, s.shard, s.generation, s.position,
    postgres_catalog.get_shard_lag(v, s) AS lag_seconds, postgres_catalog.get_shard_status(v, s) AS status,
    if(s.is_lag_known, to_timestamp(nullif(s.complete_at, 0) - v.clock_offset), NULL) AS complete_at,
    nullif(s.message, '') AS message
FROM (SELECT v, unnest(v.shards) AS s FROM (SELECT unnest(postgres_catalog.get_view_statuses()) AS v))
WHERE v.is_published;

CREATE VIEW crossfeed.positions AS SELECT * EXCLUDE (complete_at, message) FROM crossfeed.shards;

CREATE VIEW crossfeed.views AS
SELECT v.name AS view_name, if(v.is_published, v.version, NULL) AS version,
    CASE WHEN NOT v.is_published THEN 'backfilling' WHEN 'stale' IN statuses THEN 'stale'
        WHEN 'lagging' IN statuses THEN 'lagging' ELSE 'fresh' END AS status,
    if(v.is_published, list_max([postgres_catalog.get_shard_lag(v, s) FOR s IN v.shards]), NULL) AS lag_seconds,
    coalesce(nullif(v.message, ''), [s.source || ': ' || s.message FOR s IN v.shards IF s.message <> ''][1])
        AS message,
    -- A group keeps its name when the view of that name leaves it, or has yet to join it.
    coalesce(nullif(v.group_name, ''), v.name || if(v.name IN group_names, ' (alone)', '')) AS group_name
FROM (SELECT v, [postgres_catalog.get_shard_status(v, s) FOR s IN v.shards] AS statuses,
        [other.group_name FOR other IN postgres_catalog.get_view_statuses()] AS group_names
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

-- Session functions -------------------------------------------------------------------------------------

CREATE TYPE jsonb AS JSON;
CREATE MACRO get_settings() AS from_json(coalesce(getvariable('settings'), '{}'), '"MAP(VARCHAR, VARCHAR)"');
CREATE MACRO current_setting(name, missing_ok := false) AS CASE
    WHEN missing_ok OR map_contains(get_settings(), lower(name)) THEN get_settings()[lower(name)]
    ELSE error('unrecognized configuration parameter "' || name || '"') END;
CREATE MACRO "current_user"() AS get_settings()['session_authorization'];
CREATE MACRO "session_user"() AS get_settings()['session_authorization'];
CREATE MACRO "current_role"() AS get_settings()['session_authorization'];
CREATE MACRO pg_backend_pid() AS get_settings()['crossfeed.backend_pid']::INTEGER;
CREATE MACRO current_database() AS 'crossfeed';
CREATE MACRO "current_catalog"() AS 'crossfeed';
CREATE MACRO "current_schema"() AS 'public';
CREATE MACRO current_schemas(include_implicit) AS if(include_implicit, ['pg_catalog', 'public'], ['public']);
CREATE MACRO version() AS 'PostgreSQL ' || get_settings()['server_version'] || ' on DuckDB, 64-bit';
CREATE MACRO pg_sleep(seconds) AS sleep_ms((seconds::DOUBLE * 1000)::BIGINT);

-- Guards ------------------------------------------------------------------------------------------------

-- As a macro of this schema, it cannot be called with a qualifier that bypasses the check of json_depth.py.
CREATE MACRO json_contains(haystack, needle) AS memory.main.json_contains(haystack, needle);
