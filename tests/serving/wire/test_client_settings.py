"""What drivers and tools send when they connect, reset a connection or dump a table."""

import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest

from crossfeed.installation.binaries import get_executable

pytestmark = pytest.mark.integration

SEQUELIZE_DIRECTORY = Path(__file__).with_name("sequelize")


@pytest.mark.skipif(
    not (shutil.which("node") and (SEQUELIZE_DIRECTORY / "node_modules").exists()),
    reason=f"needs Node.js, and `npm install` in {SEQUELIZE_DIRECTORY}",
)
def test_sequelize(shared_gateway):
    command = ["node", SEQUELIZE_DIRECTORY / "client.js", shared_gateway.url]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--data-only", "--table=freight"], "\n2\t2.50\t\\N\t2024-01-03\n"),
        (
            ["--inserts", "--table=freight"],
            "INSERT INTO public.freight VALUES (2, 2.50, NULL, '2024-01-03');",
        ),
        (
            ["--schema=public"],
            "CREATE TABLE public.freight (\n    order_id bigint,\n    amount numeric(12,2),",
        ),
    ],
)
def test_pg_dump(shared_gateway, options, expected):
    program = Path(get_executable("psql")).with_name("pg_dump")
    result = subprocess.run([program, *options, shared_gateway.url], capture_output=True, text=True)
    assert result.returncode == 0 and not result.stderr, result.stderr
    assert expected in result.stdout


@pytest.mark.parametrize(
    ("statement", "name", "expected"),
    [
        ("SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE", "timezone", "Etc/GMT-0"),
        ("SET TIME ZONE INTERVAL '-08:00' HOUR TO MINUTE", "timezone", "Etc/GMT+8"),
        ("SET TIME ZONE '<+03>-03'", "timezone", "Etc/GMT-3"),
        ("SET intervalstyle = iso_8601", "intervalstyle", "iso_8601"),
        ("SET SESSION AUTHORIZATION DEFAULT", "session_authorization", "crossfeed"),
        ("SET LOCAL SESSION AUTHORIZATION crossfeed", "session_authorization", "crossfeed"),
        ("RESET SESSION AUTHORIZATION", "session_authorization", "crossfeed"),
        ("SET ROLE crossfeed", "role", "crossfeed"),
        ("SET ROLE crossfeed; RESET ROLE", "role", "none"),
        ("SET ROLE NONE; DISCARD TEMPORARY", "role", "none"),
        ("SET enable_seqscan = off", "enable_seqscan", "off"),
        ("SET enable_seqscan = off; RESET enable_seqscan", "enable_seqscan", "on"),
        ("SET idle_session_timeout = '1h'", "idle_session_timeout", "1h"),
        ("SET XML OPTION CONTENT", "xmloption", "content"),
    ],
)
def test_setting_that_changes_no_answer_is_accepted(connection, statement, name, expected):
    connection.execute(statement)
    [(value,)] = connection.execute(f"SHOW {name}").fetchall()
    assert value.replace("+0", "-0") == expected


@pytest.mark.parametrize(
    ("statement", "state"),
    [
        ("SET ROLE crossfeed_owner", "42501"),
        ("SET SESSION AUTHORIZATION other", "42501"),
        ("SET transform_null_equals = on", "22023"),
        ("SET array_nulls = on; SET array_nulls = off", "22023"),
        ("SET intervalstyle = sql_standard", "22023"),
        ("SET shared_buffers = 1", "42704"),
        ("EXPLAIN (FORMAT JSON) TABLE freight", "0A000"),
        ("BEGIN; LOCK freight", "25006"),
        ("BEGIN; LOCK missing IN ACCESS SHARE MODE", "42P01"),
    ],
)
def test_statement_is_refused(connection, statement, state):
    with pytest.raises(psycopg.Error) as error:
        connection.execute(statement)
    assert error.value.sqlstate == state


@pytest.mark.parametrize("options", ["VERBOSE", "ANALYZE VERBOSE", "(ANALYZE off, COSTS, FORMAT TEXT)"])
def test_explain_accepts_options(connection, options):
    plan = str(connection.execute(f"EXPLAIN {options} SELECT sum(amount) FROM freight").fetchall())
    assert "aggregated" in plan and ("Total Time" in plan) == options.startswith("ANALYZE")


def test_locks_are_empty(connection):
    assert connection.execute("SELECT * FROM pg_locks JOIN pg_stat_activity USING (pid)").fetchall() == []


def test_interval_style_applies_or_fails(connection):
    def fetch_text(sql):
        return connection.execute(sql).pgresult.get_value(0, 0)

    assert fetch_text("SELECT interval '1 day'") == b"1 day"
    connection.execute("SET intervalstyle = iso_8601")
    assert fetch_text("SELECT interval '1 day'") == b"P1D"
    assert fetch_text("SELECT min(day + interval '1 day') FROM freight") == b"2024-01-02 00:00:00"
    for template in [
        "{}",
        "ARRAY[{}]",
        "({})::text",
        "concat({})",
        "to_json({})",
        "tier || {}",
        "ROW({}, 1)",
    ]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(
                f"SELECT {template.format('make_interval(days => order_id::int)')} FROM freight"
            )
