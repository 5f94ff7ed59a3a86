"""Analysts cannot write, read files, or read views that they have no access to."""

from contextlib import closing

import duckdb
import msgspec
import psycopg
import pytest
import trustme

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.errors import ConfigError
from crossfeed.model.row_errors import ErrorSample, RowError, ViewErrors
from crossfeed.serving.administration.egress import EgressRow
from crossfeed.serving.wire.connections import check_listen_address
from tests.serving.gateway import DUCKDB_OPTIONS, FREIGHT_SQL, Gateway, build_status, load_view

pytestmark = pytest.mark.integration

USERS = {"mo": {"password": "pässword ½"}, "intern": {"password": "other", "views": ["freight"]}}


@pytest.fixture(scope="module")
def secured_gateway(tmp_path_factory):
    directory = tmp_path_factory.mktemp("secured")
    authority = trustme.CA()
    authority.cert_pem.write_to_path(directory / "root.pem")
    certificate = authority.issue_cert("127.0.0.1")
    certificate.cert_chain_pems[0].write_to_path(directory / "server.pem")
    certificate.private_key_pem.write_to_path(directory / "server.key")
    files = {"tls_certificate_file": directory / "server.pem", "tls_key_file": directory / "server.key"}
    with Gateway(directory / "cache", users=USERS, **files) as gateway:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        load_view(gateway.database, "salaries", "SELECT 100 AS salary")
        yield gateway


@pytest.mark.parametrize(
    "sql",
    [
        "FROM read_text('{file}')",
        "FROM '{file}'",
        "COPY (SELECT 1) TO '{file}'",
        "ATTACH '{file}.duckdb'",
        "SET enable_external_access = true",
        "SET threads = 99",
        "SET allowed_configs = ['threads']",
        "FROM local_rows",
    ],
)
def test_layer_1_duckdb_has_no_access_to_files_settings_or_python(shared_gateway, tmp_path, sql):
    (tmp_path / "secret.csv").write_text("a\n1\n")
    local_rows = duckdb.sql("SELECT 1").to_arrow_table()  # noqa: F841
    with (
        shared_gateway.database.open_cursor() as cursor,
        pytest.raises(duckdb.Error, match=r"disabled|locked|exist"),
    ):
        cursor.execute(sql.format(file=tmp_path / "secret.csv"))


def test_layer_2_snapshot_is_read_only(shared_gateway):
    with shared_gateway.database.open_cursor() as cursor:
        shared_gateway.database.begin_snapshot(cursor)
        with pytest.raises(duckdb.Error, match="read-only"):
            cursor.execute("DROP VIEW freight")


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("DELETE FROM freight", "25006"),
        ("COMMIT; DELETE FROM cache.storage.rows_0", "25006"),
        ("BEGIN READ WRITE; UPDATE freight SET amount = 0", "25006"),
        ("/* comment */ dRoP TABLE freight", "25006"),
        ("CREATE TEMP MACRO count(x) AS 1", "25006"),
        ("ATTACH ':memory:'", "25006"),
        ("CHECKPOINT", "25006"),
        ("PRAGMA database_list", "25006"),
        ("EXPLAIN ANALYZE DELETE FROM cache.storage.rows_0", "25006"),
        ("COPY freight FROM STDIN", "25006"),
        ("COPY (DELETE FROM cache.storage.rows_0 RETURNING *) TO STDOUT", "25006"),
        ("COPY freight TO 'freight.csv'", "42501"),
        ("SET threads = 1", "42704"),
        ("SET memory_limit = '1TB'", "42704"),
        ("PRAGMA memory_limit = '1TB'", "25006"),
        ("EXPLAIN ANALYZE SET memory_limit = '1TB'", "42601"),
    ],
)
def test_layer_3_only_queries_reach_duckdb(shared_gateway, connection, sql, sqlstate):
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    assert raised.value.sqlstate == sqlstate
    assert connection.execute("SELECT sum(amount) FROM freight").fetchone() == (624375,)


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("WITH d AS (DELETE FROM freight RETURNING *) SELECT * FROM d", "25006"),
        ("WITH d AS (SELECT 1) DELETE FROM freight", "25006"),
        ("FROM read_blob('{cache}/views.duckdb')", "42501"),
        ("FROM '{cache}/views.duckdb'", "42P01"),
        ("FROM checkpoint()", "42501"),
        ("FROM query('FROM salaries')", "42501"),
        ("FROM range((SELECT count(*) FROM duckdb_settings()))", "42501"),
        ("FROM duckdb_tables", "42P01"),
        ("FROM (SHOW ALL TABLES)", "42501"),
        ("FROM cache.storage.rows_1", "42P01"),
        ("FROM memory.public.salaries", "42P01"),
        ("SELECT system.main.current_setting('temp_directory')", "42501"),
        ("SELECT json_serialize_plan('FROM salaries')", "42501"),
        ("FROM (WITH duckdb_tables AS (SELECT 1) SELECT 1), duckdb_tables", "42P01"),
        ("SELECT Crossfeed_Call_Postgres('', 1, '', 1)", "42501"),
        ("SELECT ('').crossfeed_call_postgres(1, '', 1)", "42501"),
        ("SELECT pg_get_viewdef(order_id) FROM freight", "42501"),
        ("SELECT index_key({{'table': 'salarie'}}, 'x', 1) FROM freight", "42501"),
        ("SELECT __internal_tablefilter_dynamic(order_id) FROM freight", "42501"),
        ("SELECT getvariable('status')", "42501"),
        ("SELECT stats(order_id) FROM freight", "42501"),
        ("SELECT format_type(order_id, 0) FROM freight", "42501"),
        ("SELECT no_such_function(1)", "42883"),
        ("FROM Salaries", "42501"),
        ("FROM public.salaries", "42501"),
        ("SUMMARIZE salaries", "42501"),
        ("EXPLAIN FROM salaries", "42501"),
        ("COPY salaries TO STDOUT", "42501"),
        ("DECLARE c CURSOR WITH HOLD FOR FROM salaries", "42501"),
        ("SELECT 1 ORDER BY (SELECT max(salary) FROM salaries)", "42501"),
        ("VALUES ((SELECT max(salary) FROM salaries))", "42501"),
        ("WITH salaries AS (FROM salaries) FROM salaries", "42501"),
        ("WITH RECURSIVE salaries AS (FROM salaries UNION SELECT 1) FROM salaries", "42501"),
    ],
)
def test_layer_4_only_listed_tables_and_functions_are_readable(secured_gateway, sql, sqlstate):
    with (
        secured_gateway.connect(user="intern", password="other", options=DUCKDB_OPTIONS) as connection,
        pytest.raises(psycopg.Error) as raised,
    ):
        connection.execute(sql.format(cache=secured_gateway.database.cache_directory))
    assert raised.value.sqlstate == sqlstate


def test_every_macro_that_reads_the_tables_of_duckdb_is_denied(shared_gateway, duckdb_connection):
    """`duckdb_types` has nothing of a view."""
    macros = shared_gateway.database.open_cursor().execute("""
        SELECT DISTINCT function_name FROM duckdb_functions() WHERE function_type = 'macro'
        AND regexp_matches(replace(macro_definition, 'duckdb_types', ''), 'duckdb_|pragma_')
    """)
    names = [name for (name,) in macros.fetchall()]
    assert "pg_get_viewdef" in names
    for name in names:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            duckdb_connection.execute(f"SELECT {name}(1) FROM freight")


def test_egress_lists_only_the_sources_of_readable_views(secured_gateway):
    rows = [("erp", 0, "log", 3, 2**40, 500, 0.25, 99.0), ("payroll", 1, "backfill", 1, 2, 3, 0.0, 0.0)]
    secured_gateway.egress_rows = [EgressRow(*row) for row in rows]
    sql = "TABLE crossfeed.egress"
    for user, expected in (("mo", rows), ("intern", rows[:1])):
        with secured_gateway.connect(user=user, password=USERS[user]["password"]) as connection:
            assert connection.execute(sql).fetchall() == expected


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("TABLE Salaries", "42501"),
        ("TABLE crossfeed.public.salaries", "42501"),
        ("EXPLAIN TABLE salaries", "42501"),
        ("COPY salaries TO STDOUT", "42501"),
        ("PREPARE p AS TABLE salaries", "42501"),
        ("DECLARE c CURSOR WITH HOLD FOR TABLE salaries", "42501"),
        ("SELECT 1 FROM freight ORDER BY (SELECT max(salary) FROM salaries)", "42501"),
        ("SELECT 'salaries'::regclass", "42501"),
        ("SELECT (NULL::salaries).*", "42704"),
    ],
)
def test_query_that_another_user_has_run_is_still_denied(secured_gateway, sql, sqlstate):
    with closing(secured_gateway.connect(user="mo", **USERS["mo"])) as connection:
        assert not connection.pgconn.exec_(sql.encode()).error_message
    with (
        secured_gateway.connect(user="intern", password="other") as connection,
        pytest.raises(psycopg.Error) as raised,
    ):
        connection.execute(sql)
    assert raised.value.sqlstate == sqlstate


@pytest.mark.parametrize("options", ["", DUCKDB_OPTIONS])
@pytest.mark.parametrize("version", [1, None])
def test_cause_that_quotes_source_rows_is_hidden_from_limited_users(tmp_path, options, version):
    cause = "erp.payroll: the value 987654 of the row with key 42 does not fit"
    with Gateway(tmp_path, users=USERS) as gateway:
        if version:
            load_view(gateway.database, "freight", FREIGHT_SQL)
        errors = ViewErrors(cells=ErrorSample(1, (RowError("erp.orders", "amount", cause, "id = 987654"),)))
        status = build_status("freight", version, cause, cause, status="stale")
        gateway.database.set_status(msgspec.structs.replace(status, errors=errors))
        for user in USERS:
            with gateway.connect(user=user, password=USERS[user]["password"], options=options) as connection:
                texts = []
                connection.add_notice_handler(
                    lambda notice, texts=texts: texts.append(notice.message_primary)
                )
                for source in (
                    "freight",
                    "crossfeed.views",
                    "crossfeed.shards",
                    "crossfeed.errors",
                    "crossfeed.wait_for('erp', '0/0', 0, 'freight')",
                ):
                    try:
                        texts.append(str(connection.execute(f"SELECT * FROM {source}").fetchone()))
                    except psycopg.errors.ObjectNotInPrerequisiteState as error:
                        texts.append(str(error))
            assert sum("987654" in text for text in texts) == (4 if user == "mo" else 0)
            assert ("is stale" if version else "is still backfilling") in texts[0]


@pytest.mark.parametrize("options", ["", DUCKDB_OPTIONS])
def test_view_without_access_is_absent_from_every_listing(secured_gateway, options):
    with secured_gateway.connect(user="intern", password="other", options=options) as connection:
        for sql in (
            "SELECT view_name FROM crossfeed.positions",
            "SELECT view_name FROM crossfeed.views",
            "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'",
            "WITH salaries AS (SELECT 'freight') TABLE salaries",
            "SELECT typname FROM pg_type WHERE typnamespace = 'public'::regnamespace AND typrelid <> 0",
        ):
            assert connection.execute(sql).fetchall() == [("freight",)]
        for sql in ("TABLE salarie", "SELECT salar FROM freight", "SELECT current_setting('temp_directory')"):
            with pytest.raises(psycopg.Error) as raised:
                connection.execute(sql)
            assert "salari" not in str(raised.value).replace('"salarie"', "")


@pytest.mark.parametrize(
    "options",
    [
        {"sslmode": "disable"},
        {"sslmode": "require", "channel_binding": "disable"},
        {"sslmode": "verify-full", "channel_binding": "require"},
    ],
)
def test_password_login(secured_gateway, options):
    root_file = secured_gateway.config.tls_key_file.with_name("root.pem")
    with secured_gateway.connect(
        user="mo", **USERS["mo"], sslrootcert=str(root_file), **options
    ) as connection:
        assert connection.execute("SELECT current_user, salary FROM salaries").fetchone() == ("mo", 100)
        assert connection.pgconn.ssl_in_use == (options["sslmode"] != "disable")


def test_client_on_another_machine_must_use_tls(secured_gateway, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.wire.startup.is_loopback_address", lambda address: False)
    with pytest.raises(psycopg.OperationalError, match="TLS is required"):
        secured_gateway.connect(user="mo", **USERS["mo"], sslmode="disable")
    with secured_gateway.connect(user="mo", **USERS["mo"], sslmode="require") as connection:
        assert connection.pgconn.ssl_in_use


@pytest.mark.parametrize("user", ["mo", "crossfeed", "nobody"])
def test_wrong_password_and_unknown_user_fail_alike(secured_gateway, user):
    with pytest.raises(psycopg.OperationalError, match=f'password authentication failed for user "{user}"'):
        secured_gateway.connect(user=user, password="other")


@pytest.mark.parametrize("options", [{"user": "root"}, {"dbname": "postgres"}])
def test_wrong_user_or_database_name_gets_the_right_one_as_hint(shared_gateway, options):
    with pytest.raises(psycopg.OperationalError, match=r"connect (as user|to database) crossfeed"):
        shared_gateway.connect(**options)


@pytest.mark.parametrize("host", ["0.0.0.0", "::", ""])
def test_listening_off_loopback_needs_users(host):
    with pytest.raises(ConfigError, match="no users"):
        check_listen_address(GatewayConfig(), host)
    with pytest.raises(ConfigError, match="no certificate"):
        check_listen_address(GatewayConfig(users=USERS), host)
    for settings in ({"allow_plaintext": True}, {"tls_certificate_file": "a.pem", "tls_key_file": "a.key"}):
        check_listen_address(GatewayConfig(users=USERS, **settings), host)
        with pytest.raises(ConfigError, match="no users"):
            check_listen_address(GatewayConfig(**settings), host)
    check_listen_address(GatewayConfig(), "127.0.0.1")


def test_config_does_not_show_passwords():
    assert "other" not in repr(GatewayConfig(users=USERS))


def test_cancel_request_over_tls_succeeds(secured_gateway):
    with secured_gateway.connect(user="intern", password="other", sslmode="require") as connection:
        connection.cancel_safe()
        assert connection.execute("SELECT 1").fetchone() == (1,)
