-- Runs once after initdb, in single-user mode, where an empty line after a semicolon ends a transaction.

UPDATE pg_database SET datistemplate = false;

DROP DATABASE template0;

DROP DATABASE template1;

-- In pg_catalog, its operators apply under every search_path.
CREATE EXTENSION citext SCHEMA pg_catalog;
ALTER SCHEMA public OWNER TO CURRENT_USER;
CREATE SCHEMA crossfeed;
GRANT USAGE ON SCHEMA crossfeed TO PUBLIC;
REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC;

-- Connections are pooled, so no function may leave state behind. PostgreSQL marks every function with a side
-- effect as volatile. Functions that read a table by name are revoked too, since they would find it empty.
DO $$ BEGIN EXECUTE (
    SELECT format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', string_agg(oid::regprocedure::text, ', '))
    FROM pg_proc
    WHERE proname ~ '_to_xml' OR provolatile = 'v' AND proname NOT IN (
        'array_sample', 'array_shuffle', 'clock_timestamp', 'gen_random_uuid', 'pg_advisory_unlock_all',
        'pg_database_size', 'pg_get_sequence_data', 'pg_indexes_size',
        'pg_is_in_recovery', 'pg_is_wal_replay_paused', 'pg_jit_available',
        'pg_partition_ancestors', 'pg_partition_tree', 'pg_relation_size', 'pg_sequence_last_value', 'pg_sleep',
        'pg_sleep_for', 'pg_sleep_until', 'pg_table_size', 'pg_total_relation_size', 'random', 'random_normal',
        'timeofday', 'uuidv4', 'uuidv7'
    )
); END $$;

-- These functions concern the client's session, which is in the gateway. The built-in ones make way for them.
ALTER FUNCTION set_config RENAME TO backend_set_config;
ALTER FUNCTION pg_backend_pid RENAME TO backend_pid;
ALTER FUNCTION version RENAME TO backend_version;
CREATE FUNCTION pg_catalog.pg_backend_pid() RETURNS integer STABLE
    RETURN current_setting('crossfeed.backend_pid')::integer;
CREATE FUNCTION pg_catalog.version() RETURNS text STABLE
    RETURN regexp_replace(backend_version(), '^\S+ \S+', '\& (Crossfeed)');

-- The gateway carries out a request that arrives as a message with one of these SQLSTATEs.
CREATE FUNCTION pg_catalog.set_config(name text, value text, is_local boolean) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO SQLSTATE 'CF001' USING MESSAGE = json_build_array(coalesce(name, ''), value, is_local IS TRUE);
    RETURN value;
END $$;
CREATE FUNCTION crossfeed.wait_for(
    source text, "position" text = NULL, shard bigint = NULL, view_name text = NULL
) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO SQLSTATE 'CF002' USING MESSAGE = json_build_array(source, "position", shard, view_name);
    RETURN true;
END $$;
CREATE FUNCTION crossfeed.wait_for(source text, "position" pg_lsn, shard bigint = NULL, view_name text = NULL)
    RETURNS boolean RETURN crossfeed.wait_for(source, "position"::text, shard, view_name);
CREATE FUNCTION crossfeed.wait_for(source text, "position" numeric, shard bigint = NULL, view_name text = NULL)
    RETURNS boolean RETURN crossfeed.wait_for(source, "position"::text, shard, view_name);

-- The sessions and their statistics are the gateway's too. system_views.py supplies the rows in a setting.
SET allow_system_table_mods = on;
CREATE FUNCTION information_schema.get_system_rows(name text) RETURNS json STABLE
    RETURN nullif(current_setting('crossfeed.system_rows', true), '')::json -> name;
CREATE OR REPLACE VIEW pg_catalog.pg_locks AS SELECT * FROM json_populate_recordset(NULL::pg_locks, '[]');
CREATE OR REPLACE VIEW pg_catalog.pg_stat_activity AS
    SELECT (SELECT oid FROM pg_database) AS datid, datname, pid, leader_pid,
        (SELECT oid FROM pg_roles WHERE rolname = usename) AS usesysid, usename, application_name, client_addr,
        client_hostname, client_port, backend_start, xact_start, query_start, state_change, wait_event_type,
        wait_event, state, backend_xid, backend_xmin, query_id, query, backend_type
    FROM json_populate_recordset(NULL::pg_stat_activity, information_schema.get_system_rows('sessions'));
CREATE VIEW pg_catalog.pg_stat_statements AS
    SELECT (SELECT oid FROM pg_roles WHERE rolname = usename) AS userid, (SELECT oid FROM pg_database) AS dbid,
        true AS toplevel, *
    FROM json_to_recordset(information_schema.get_system_rows('shapes')) AS shapes (
        usename name, queryid bigint, query text, calls bigint, total_exec_time float8, max_exec_time float8,
        mean_exec_time float8, rows bigint, total_cpu_time float8, failed_calls bigint, cached_calls bigint,
        maintained_calls bigint, rollup_calls bigint
    );
CREATE VIEW crossfeed.definitions AS SELECT * FROM json_to_recordset(information_schema.get_system_rows('definitions'))
    AS definitions (view_name text, kind text, dialect text, owner text, definition text, reads text[]);
GRANT SELECT ON pg_stat_statements, crossfeed.definitions TO PUBLIC;
CREATE FUNCTION pg_catalog.pg_stat_statements_reset() RETURNS timestamptz LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO SQLSTATE 'CF004' USING MESSAGE = '[]';
    RETURN clock_timestamp();
END $$;
CREATE FUNCTION information_schema.signal_session(process_id integer, terminates boolean)
    RETURNS boolean STRICT LANGUAGE plpgsql AS $$
DECLARE
    session json := (
        SELECT value FROM json_array_elements(information_schema.get_system_rows('sessions'))
        WHERE value ->> 'pid' = process_id::text
    );
BEGIN
    IF session IS NULL THEN
        RETURN false;
    ELSIF session ->> 'state' IS NULL THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied to signal session %s', process_id),
            HINT = 'another user''s session needs is_admin = true';
    END IF;
    RAISE INFO SQLSTATE 'CF003' USING MESSAGE = json_build_array(process_id, terminates);
    RETURN true;
END $$;
ALTER FUNCTION pg_cancel_backend RENAME TO backend_cancel;
ALTER FUNCTION pg_terminate_backend RENAME TO backend_terminate;
ALTER FUNCTION pg_blocking_pids RENAME TO backend_blocking_pids;
CREATE FUNCTION pg_catalog.pg_cancel_backend(integer) RETURNS boolean
    RETURN information_schema.signal_session($1, false);
CREATE FUNCTION pg_catalog.pg_terminate_backend(pid integer, timeout bigint = 0) RETURNS boolean
    RETURN information_schema.signal_session(pid, true);
CREATE FUNCTION pg_catalog.pg_blocking_pids(integer) RETURNS integer[] STRICT RETURN '{}'::integer[];

-- The start of the client's transaction. clock.py substitutes these for the built-in functions.
CREATE FUNCTION information_schema.now() RETURNS timestamptz STABLE
    RETURN current_setting('crossfeed.transaction_time')::timestamptz;
CREATE FUNCTION information_schema.transaction_timestamp() RETURNS timestamptz STABLE RETURN information_schema.now();
CREATE FUNCTION information_schema.current_timestamp() RETURNS timestamptz STABLE RETURN information_schema.now();
CREATE FUNCTION information_schema.localtimestamp() RETURNS timestamp STABLE RETURN information_schema.now();
CREATE FUNCTION information_schema.current_date() RETURNS date STABLE RETURN information_schema.now();
CREATE FUNCTION information_schema.current_time() RETURNS timetz STABLE RETURN information_schema.now();
CREATE FUNCTION information_schema.localtime() RETURNS time STABLE RETURN information_schema.now();
CREATE OR REPLACE FUNCTION pg_catalog.age(timestamp) RETURNS interval STABLE STRICT
    RETURN age(information_schema.current_date()::timestamp, $1);
CREATE OR REPLACE FUNCTION pg_catalog.age(timestamptz) RETURNS interval STABLE STRICT
    RETURN age(information_schema.current_date()::timestamptz, $1);

-- Whether text has a word such as `now`, also behind the escapes of JSON and the quotes of an array or a row.
CREATE FUNCTION information_schema.has_clock_word(value text) RETURNS boolean IMMUTABLE STRICT RETURN (
    SELECT concat_ws(' ', value, decoded, translate(value || ' ' || decoded, '"\', ''))
        ~* '(^|[^a-z])(now|today|tomorrow|yesterday)([^a-z]|$)'
    FROM unistr(regexp_replace(regexp_replace(replace(value, '\\', '"'),
        '\\([bfnrt]|u0000)', ' ', 'g'), '\\(?!u00[0-7][[:xdigit:]])', '"', 'g')) decoded
);

-- documents.py passes inputs through these. `keys` limits the check to those fields of a JSON object or of an array's objects.
CREATE FUNCTION information_schema.check_clock_words(document anycompatible, keys text[] = NULL)
    RETURNS anycompatible STABLE LANGUAGE plpgsql AS $$
DECLARE
    content text := document::text;
BEGIN
    IF pg_typeof(document) = 'bytea'::regtype THEN
        content := convert_from(content::bytea, 'UTF8');
    ELSIF pg_typeof(document) = 'xml'::regtype THEN
        SELECT string_agg(value, ' ') INTO content
        FROM xmltable('//node() | //@*' PASSING document COLUMNS value text PATH 'string(.)');
    ELSIF keys IS NOT NULL AND information_schema.has_clock_word(content) THEN
        content := CASE json_typeof(content::json) WHEN 'array' THEN content ELSE '[' || content || ']' END;
        SELECT string_agg(field.value::text, ' ') INTO content
        FROM json_array_elements(content::json) item, json_each(item.value) field WHERE field.key = ANY (keys);
    END IF;
    IF information_schema.has_clock_word(content) THEN
        RAISE feature_not_supported USING HINT = 'use now() or current_date',
            MESSAGE = 'this use of computed text such as ''now'' or ''today'' as a date or a time is not supported';
    END IF;
    RETURN document;
END $$;
CREATE DOMAIN information_schema.checked_text AS text CHECK (information_schema.check_clock_words(VALUE) = VALUE);

-- computed_casts.py passes text through this type before its cast to a date or a time.
CREATE TYPE information_schema.clock_text AS (value text);
CREATE FUNCTION information_schema.replace_clock_words(value text) RETURNS information_schema.clock_text STABLE STRICT
    RETURN ROW(information_schema.check_clock_words(regexp_replace(regexp_replace(regexp_replace(regexp_replace(value,
        '\mnow\M', to_char(information_schema.now(), 'YYYY-MM-DD HH24:MI:SS.USOF'), 'gi'),
        '\myesterday\M', (information_schema.current_date() - 1)::text, 'gi'),
        '\mtoday\M', information_schema.current_date()::text, 'gi'),
        '\mtomorrow\M', (information_schema.current_date() + 1)::text, 'gi')))::information_schema.clock_text;
CREATE FUNCTION information_schema.get_clock_text(information_schema.clock_text) RETURNS text IMMUTABLE STRICT
    RETURN ($1).value;
CREATE CAST (text AS information_schema.clock_text) WITH FUNCTION information_schema.replace_clock_words;
CREATE CAST (information_schema.clock_text AS text) WITH FUNCTION information_schema.get_clock_text;

UPDATE pg_database SET datname = 'crossfeed';

