"""A filtered user's answers and errors equal those of a view that has only the user's rows."""

import contextlib

import psycopg
import pytest
from msgspec.structs import replace

from crossfeed.config.gateway import UserConfig
from crossfeed.model.schema import Column
from crossfeed.model.types import SourceType
from crossfeed.serving.administration.egress import EgressRow, encode_egress_variable
from crossfeed.serving.maintained import results
from crossfeed.serving.sessions.status import select_readable
from crossfeed.serving.store.view_state import ViewState
from crossfeed.serving.wire.startup import Authenticator, Login
from tests.serving.gateway import (
    DUCKDB_OPTIONS,
    Gateway,
    build_status,
    compute_view_rows,
    load_view,
    replace_view,
)
from tests.serving.shards import ShardedGateway

pytestmark = [pytest.mark.integration, pytest.mark.slow]

SALES_SQL = """
    SELECT i AS id, ['EMEA', 'APAC', NULL][i % 3 + 1] AS region, (i * 1.25)::DECIMAL(12,2) AS amount,
        if(i % 3 = 0, (i % 50)::VARCHAR, 'secret' || i % 50) AS code, if(i % 3 = 0, 1 + i % 7, 0) AS divisor,
        if(i % 3 = 0, i, 9000000000000000000) AS large, TIMESTAMPTZ '2024-01-01' + to_hours(i % 48) AS sold_at
    FROM range(120000) t(i)
"""
FILTERS = {
    "emea": "region = 'EMEA'",
    "computed": "id % 3 = 0 AND upper(region || code) LIKE 'EMEA%'",
    "failing": "code::INTEGER >= 0",
    "parsed": "code = 3 OR region = 'EMEA'",
}
INVALID_FILTERS = {
    "missing": "country = 'PT'",
    "unstable": "random() < 2",
    "session": "current_setting('app.region', true) = region",
    "subquery": "id IN (SELECT 1)",
    "aggregate": "max(id) > 0",
    "number": "id",
    "syntax": "region = ",
    "literal": "id IS NULL OR id = 'secret'",
}
OTHER_FILTERS = {
    "apac": "region = 'APAC'",
    "daily": "sold_at::DATE = DATE '2024-01-01'",
    "negated": "NOT code",
    "conjunct": "code AND id >= 0",
}
QUERIES = [
    "SELECT count(*), sum(amount), min(region), max(code), max(large) FROM {}",
    "SELECT region, count(DISTINCT code) FROM {} GROUP BY 1 ORDER BY 1",
    "SELECT * FROM {} WHERE id = 4",
    "SELECT * FROM {} WHERE id = 5",
    "SELECT * FROM {} WHERE id = 6",
    "SELECT * FROM {} WHERE id = 7",
    "SELECT id FROM {} ORDER BY large DESC LIMIT 3",
    "SELECT DISTINCT region FROM {}",
    "SELECT count(*) FROM {} WHERE code::int > 10",
    "SELECT id FROM {} WHERE code::int > 10 AND id = 4",
    "SELECT sum(code::int), sum(id / divisor)::bigint, max(large * 2) FROM {}",
    "SELECT id FROM {} WHERE 100 / divisor > 1 AND large + large > 0 ORDER BY code::int, id LIMIT 5",
    "SELECT code::int, count(*) FROM {} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
    "SELECT count(*) FROM {0} a JOIN {0} b ON b.id = a.code::int WHERE b.id < 9",
    "SELECT count(*) FROM everything WHERE id IN (SELECT code::int FROM {})",
    "SELECT count(*), count(s.id) FROM everything e LEFT JOIN {} s ON s.id = e.id AND s.code::int > 5",
    "SELECT count(*) FROM {} WHERE (code || id)::bigint > 0",
    "WITH t AS (SELECT * FROM {}) SELECT max(code) FROM t UNION ALL SELECT min(code) FROM t ORDER BY 1",
]


@pytest.fixture(scope="module", params=[0, 1, 3], ids=["local", "one_shard", "shards"])
def gateway(request, tmp_path_factory):
    users = {
        name: UserConfig(password="x", views=["everything", "expected"], row_filters={"sales": text})
        for name, text in (FILTERS | INVALID_FILTERS | OTHER_FILTERS).items()
    } | {"owner": UserConfig(password="x")}
    directory, shard_count = tmp_path_factory.mktemp("cache"), request.param
    gateway = (
        ShardedGateway(directory, shard_count, users=users)
        if shard_count
        else Gateway(directory, users=users)
    )
    views = {
        "sales": SALES_SQL,
        "expected": f"FROM ({SALES_SQL}) WHERE region = 'EMEA'",
        "everything": "SELECT i AS id FROM range(100) t(i)",
        "unlisted": "SELECT 1 AS id",
    }
    with gateway:
        for name, sql in views.items():
            gateway.load_view(name, sql) if shard_count else load_view(gateway.database, name, sql)
        yield gateway


def connect(gateway, user_name, options=""):
    return gateway.connect(user=user_name, password="x", options=options)


@pytest.mark.parametrize("options", ["", DUCKDB_OPTIONS])
@pytest.mark.parametrize("user_name", FILTERS)
def test_hidden_rows_change_no_answer_and_cause_no_error(gateway, user_name, options):
    with connect(gateway, user_name, options) as connection, connect(gateway, "owner", options) as owner:
        for sql in QUERIES:
            with contextlib.suppress(psycopg.DataError):  # This fills the caches with unfiltered results.
                owner.execute(sql.format("sales"))
            expected = owner.execute(sql.format("expected")).fetchall()
            assert connection.execute(sql.format("sales")).fetchall() == expected, sql


def test_users_with_different_filters_share_no_result(gateway):
    for user_name, expected in [("emea", [("EMEA",)]), ("apac", [("APAC",)])] * 2:
        with connect(gateway, user_name) as connection:
            assert connection.execute("SELECT DISTINCT region FROM sales").fetchall() == expected
            with connection.transaction(), connection.cursor("rows") as cursor:
                assert set(cursor.execute("SELECT region FROM sales").fetchall()) == set(expected)
            with connection.cursor().copy("COPY sales (region) TO STDOUT") as copy:
                assert set(copy.rows()) == set(expected)


def test_maintained_results_and_rollups_have_no_hidden_rows(gateway, monkeypatch):
    monkeypatch.setattr(results, "MIN_ROW_COUNT", 1)
    sql = "SELECT count(*) + {} FROM sales WHERE divisor < {} GROUP BY region ORDER BY region"
    with connect(gateway, "emea") as connection, connect(gateway, "owner") as owner:
        for number in range(8):  # Another literal in the select list avoids the result cache.
            query = sql.format(number, 20 + number // 4)
            assert owner.execute(query).fetchall() == [(40000 + number,)] * 3
            assert connection.execute(query).fetchall() == [(40000 + number,)]
        usage_sql = "SELECT coalesce(sum(maintained_calls + rollup_calls), 0) > 0 FROM pg_stat_statements"
        assert [item.execute(usage_sql).fetchone() for item in (owner, connection)] == [(True,), (False,)]


@pytest.mark.parametrize(("user_name", "expected"), [("negated", "0"), ("conjunct", "1")])
def test_text_column_as_a_condition_quotes_no_hidden_row(gateway, user_name, expected):
    with connect(gateway, user_name) as connection:
        assert connection.execute("SELECT DISTINCT code FROM sales").fetchall() == [(expected,)]


def test_session_time_zone_does_not_move_a_filter(gateway):
    with connect(gateway, "daily", "-c TimeZone=Asia/Tokyo") as connection:
        sql = "SELECT min(id % 48), max(id % 48) FROM sales"
        assert connection.execute(sql).fetchall() == [(0, 23)]


@pytest.mark.parametrize("user_name", INVALID_FILTERS)
def test_filter_that_does_not_bind_denies_access(gateway, user_name):
    with connect(gateway, user_name) as connection:
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="row filter is invalid"):
            connection.execute("SELECT count(*) FROM sales")
        assert connection.execute("SELECT count(*) FROM everything").fetchall() == [(100,)]


@pytest.mark.parametrize("options", ["", DUCKDB_OPTIONS])
@pytest.mark.parametrize("sql", ["EXPLAIN TABLE sales", "EXPLAIN ANALYZE TABLE sales", "TABLE unlisted"])
def test_plans_and_unlisted_views_are_denied(gateway, sql, options):
    with connect(gateway, "emea", options) as connection, pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(sql)


@pytest.mark.parametrize("row_filters", [{}, {"sales": "id > 0"}])
def test_row_filter_hides_backfill_and_egress_counts(row_filters):
    login = Login("mo", frozenset(["sales"]), {}, row_filters=row_filters)
    status = replace(build_status("sales", 1), message="40%, 40,000 rows read, about 5 min left")
    views = select_readable({"sales": ViewState(status, None)}, login)
    rows = [EgressRow(status.shards[0].source, 0, "log", 1, 2, 3, 0.0, 0.0)]
    assert ("40,000" in views["sales"].status.message) == (not row_filters)
    assert (encode_egress_variable(rows, views, login) == "[]") == bool(row_filters)


@pytest.mark.parametrize(
    ("rights", "is_revoked"),
    [
        ({"row_filters": {"sales": "a"}, "is_admin": True}, False),
        ({"row_filters": {"sales": "a", "other": "b"}, "is_admin": True}, False),
        ({"views": ["sales"], "is_admin": True}, False),
        ({"row_filters": {"sales": "b"}, "is_admin": True}, True),
        ({"row_filters": {"sales": "a"}}, True),
    ],
)
def test_session_ends_when_its_user_loses_a_right(gateway, rights, is_revoked):
    config = gateway.config.model_copy(update={"users": {"mo": UserConfig(password="x", **rights)}})
    login = Login("mo", frozenset(["sales"]), {}, is_admin=True, row_filters={"sales": "a"})
    assert Authenticator(config).is_revoked(login) == is_revoked


def test_filter_never_compares_another_type_as_text(tmp_path):
    allowed = [
        *("amount::DECIMAL(38,9) < 5", "amount IS NOT NULL AND code = 'a'", "code <> 'b'"),
        *("rtrim(padded) <> 'b'", "amount IS NULL OR TRY_CAST(amount AS DOUBLE) < 5"),
        *("city = 'a'", "city IN ('a', 'c') OR host IS NULL", "lower(city) <> 'b'", "host = '10.0.0.9'"),
        *("host::VARCHAR LIKE '%.9/32'", "(data -> 'k') ->> '$' <> '2'", "data ->> 'k' = '1'"),
        *("level <> 'confidential'", "level IN ('public', 'internal') OR code > 'x'", "level::VARCHAR > 'd'"),
        *("amount < '5'", "amount <> '10.40'", "amount = 1.50", "(coalesce(amount, '0') < '5')::INTEGER = 1"),
        *("amount::DOUBLE < 0 OR amount < '5'", "code <> 'b  '", "padded <> 'b'", "name <> 'B'"),
        *(
            "city <> 'B'",
            "NOT (city = 'B')",
            "city NOT IN ('B')",
            "trim(city) <> 'B'",
            "(city = 'B') IS NOT TRUE",
        ),
        *("level <= 'internal'", "least(level, 'internal') = level", "code <> rtrim(note)"),
        *("note::numeric < 2", "note <> 1.505 AND note = 1.5"),
    ]
    denied = [
        *("city NOT LIKE 'B%'", "level NOT BETWEEN 'internal' AND 'z'", "host < '10.0.0.91'", "code <> note"),
        *("host <> '10.0.0.10/32'", "(host = '10.0.0.10/32') IS NOT TRUE", """data <> '{"k":2}'"""),
        *("level <> 'secret'", "level NOT IN ('Confidential')", "coalesce(level, 'secret') <> 'secret'"),
        *(
            "level <> 'secret'::text",
            "NOT list_contains(['secret'], level)",
            "nullif(level, 'secret') IS NOT NULL",
        ),
    ]
    source_types = {
        "amount": SourceType("numeric"),
        "code": SourceType("char", length=3),
        "padded": SourceType("char", is_padded=True),
        "name": SourceType("citext"),
        "city": SourceType("collated", "und-u-ks-level2"),
        "host": SourceType("other", "inet"),
        "level": SourceType("enum", "level", ("public", "internal", "confidential")),
    }
    columns = [Column(name, "VARCHAR", source_type) for name, source_type in source_types.items()]
    columns += [Column("data", "JSON"), Column("note", "VARCHAR")]
    _, rows = compute_view_rows(
        """FROM (VALUES ('1.5', 'a', 'a ', 'a', 'a', '10.0.0.9', 'public', '{"k": 1}', '1.5'),
            ('10.4', 'b', 'b  ', 'b', 'b', '10.0.0.10', 'confidential', '{"k": 2}', 'b '))"""
    )
    users = {
        f"user{index}": UserConfig(password="x", row_filters={"sales": text})
        for index, text in enumerate(allowed + denied)
    }
    actual = {}
    with Gateway(tmp_path, users=users) as gateway:
        replace_view(gateway.database, build_status("sales"), columns, 2, [rows])
        for name, user in users.items():
            with connect(gateway, name) as connection:
                try:
                    result = connection.execute("SELECT amount::text FROM sales").fetchall()
                except psycopg.errors.InsufficientPrivilege:
                    result = None
            actual[user.row_filters["sales"]] = result
    assert actual == {text: [("1.5",)] for text in allowed} | dict.fromkeys(denied)
