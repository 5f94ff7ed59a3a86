"""Limits on the memory that DuckDB does not count."""

import duckdb
import psycopg
import pytest

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError
from crossfeed.serving.node_state import NodeField
from crossfeed.serving.watchdog import MemoryGrowthLimit
from tests.serving.gateway import FREIGHT_SQL, Gateway, fetch_count, load_view
from tests.serving.shards import ShardedGateway

pytestmark = [pytest.mark.integration, pytest.mark.slow]

_LONG_TEXT = "lpad(order_id::text, 1000, 'a')"
_REPLACEMENT = f"'{'b' * 700}'"


@pytest.fixture(scope="module", params=[False, True], ids=["unsharded", "sharded"])
def small_gateway(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("gateway")
    if request.param:
        with ShardedGateway(directory, 2, memory_limit="512MB") as gateway:
            gateway.load_view("freight", FREIGHT_SQL)
            yield gateway
    else:
        with Gateway(directory, memory_limit="512MB") as gateway:
            load_view(gateway.database, "freight", FREIGHT_SQL)
            yield gateway


@pytest.mark.parametrize(
    ("dialect", "expression"),
    [
        ("duckdb", "repeat('x', 600000000)"),
        ("duckdb", "repeat('x', 700000 + order_id)"),
        ("duckdb", "system.main.repeat(tier, 300000 + order_id)"),
        ("duckdb", "tier.repeat(300000 + order_id)"),
        ("duckdb", "lpad(order_id::text, 700000, 'x')"),
        ("duckdb", "range(order_id, 90000)"),
        ("duckdb", "generate_series(90000, order_id, -1)"),
        ("duckdb", "list_resize([order_id], 90000)"),
        ("duckdb", "printf('%700000d', order_id)"),
        ("duckdb", "printf('%d%% %-.*d', 1, 700000, order_id)"),
        ("duckdb", "format('{{}} {:>700000}', order_id)"),
        ("duckdb", "format('{} {:{}}', 1, 2, 700000 + order_id)"),
        ("duckdb", "bitstring(bin(order_id), 5000000)"),
        *(
            (dialect, expression)
            for dialect in ("duckdb", "postgres")
            for expression in (
                f"replace({_LONG_TEXT}, 'a', {_REPLACEMENT})",
                f"regexp_replace({_LONG_TEXT}, 'a', {_REPLACEMENT}, 'g')",
            )
        ),
    ],
)
def test_value_beyond_the_memory_limit_is_refused(small_gateway, dialect, expression):
    with small_gateway.connect(options=f"-c crossfeed.dialect={dialect}") as connection:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="limited to 256 MiB"):
            connection.execute(f"SELECT sum(length({expression})) FROM freight")
        assert fetch_count(connection) == 1000


def test_checked_calls_have_the_rows_of_duckdb(small_gateway):
    nested = "tier"
    for index in range(12):
        nested = f"replace({nested}, '{'goldsr'[index % 6]}{index // 6 or ''}', 'x{index}y')"
    expressions = [
        nested,
        "replace(repeat('a', if(order_id = 1, 9000000, 1)) || 'b', 'b', repeat('c', 1000))",
        "repeat(tier, '2') || repeat('{', -1) || lpad(tier, (order_id % 9)::INT, '''')",
        "(repeat(NULL, 2), repeat(tier, NULL), replace(tier, '', 'ab'), replace(tier, NULL, 'ab'))",
        "(repeat([order_id], 2), repeat('a'::BLOB, 2), repeat([[1, 2]::INT[2]], order_id % 3))",
        "(list_resize([{'a': tier}], 2), list_resize([1], 3, order_id), list_resize(NULL, 1))",
        "(range(order_id % 3), range(1, 3, 0), range(5, order_id % 3, -2), generate_series(1, NULL))",
        "range(day, day + 2, INTERVAL 1 DAY)",
        "[repeat(tier, n) FOR n IN range(order_id % 4)]",
        "replace(json_object('a', tier)->'a', 'o', '00')",
        "json_object('aa', tier)->>repeat('a', 2)",
        "{'aa': tier}[repeat('a', 2)]",
        "replace(tier COLLATE NOCASE, 'l', 'LL') = 'GOLLD'",
        r"regexp_replace(tier, '(l)', '\1\1', 'g') || regexp_replace(tier, 'o{1}', tier, 'gi')",
        "strftime(day, repeat('%d', 2))",
        "printf('%d %*d %.*f 999999999 %%999999999d', 999999999, order_id % 9, 999999999, 2, amount)",
        "printf('%20000s', tier) || printf('%*s', NULL, tier)",
        "format('{{:999999999}} {:*>{}} {:.{}f}', 999999999, order_id % 20, amount::DOUBLE, 1)",
        "(bitstring('1', (order_id % 9 + 1)::INT), bitstring('1'::BIT, 3), bitstring(NULL::BIT, 2))",
        "repeat(tier, (SELECT count(*) FROM freight f WHERE f.order_id = freight.order_id))",
        "repeat('x', row_number() OVER (ORDER BY order_id))",
        "repeat(unnest([tier, 'x']), 2)",
        "unnest(range(order_id % 3))",
        "TRY(repeat('x', tier::INT))",
        "(SELECT repeat(tier, 2))",
        "freight.tier.replace('o', 'oo').repeat(2)",
    ]
    queries = [
        *(f"SELECT {expression} FROM freight" for expression in expressions),
        "SELECT repeat(tier, 2) || repeat('*', count(*)) FROM freight GROUP BY repeat(freight.tier, 2)",
        "SELECT repeat(tier, 2) FROM freight GROUP BY ROLLUP (tier) ORDER BY repeat(tier, 2)",
        "SELECT DISTINCT repeat(tier, 2), count(*) FROM freight GROUP BY ALL",
        "SELECT b FROM (SELECT tier || 'x' AS a, repeat(a, 2) AS b FROM freight)",
        "SELECT tier FROM (SELECT repeat(COLUMNS('tier'), 2) FROM freight)",
        "SELECT t FROM (SELECT repeat(tier, 2) FROM freight) t",
        "SELECT t FROM unnest(range(3)) t",
        "SELECT value FROM (UNPIVOT freight ON replace(tier, 'o', 'oo'), printf('%20000d', order_id))",
        "SELECT n FROM freight, range(len(range(order_id % 3))) t(n)",
        "SELECT count(*) FROM freight a JOIN freight b ON repeat(a.tier, 2) = repeat(b.tier, 2)",
        "SELECT string_agg(tier, repeat('-', 2) ORDER BY order_id) FROM freight",
    ]
    with (
        small_gateway.connect(options="-c crossfeed.dialect=duckdb") as connection,
        duckdb.connect() as oracle,
    ):
        oracle.execute(f"CREATE TABLE freight AS {FREIGHT_SQL}")
        for query in queries:
            sql = f"SELECT md5(value::VARCHAR), typeof(value) FROM ({query}) t(value) ORDER BY 1"
            assert connection.execute(sql).fetchall() == oracle.execute(sql).fetchall(), query


def test_query_that_is_too_deep_to_rewrite_keeps_its_session(small_gateway):
    expression = "repeat('x', 2)" + " || 'x'" * 100
    with small_gateway.connect(options="-c crossfeed.dialect=duckdb") as connection:
        with pytest.raises(psycopg.errors.StatementTooComplex):
            connection.execute(f"SELECT json_extract('1', {expression})")
        assert connection.execute(f"SELECT {expression}").fetchone() == ("x" * 102,)


def test_checked_calls_keep_their_column_names(small_gateway):
    sql = "SELECT *, repeat(tier, 2), range(order_id)[1] FROM freight LIMIT 1"
    with (
        small_gateway.connect(options="-c crossfeed.dialect=duckdb") as connection,
        duckdb.connect() as oracle,
    ):
        oracle.execute(f"CREATE TABLE freight AS {FREIGHT_SQL}")
        assert [column.name for column in connection.execute(sql).description] == oracle.sql(sql).columns


def test_only_queries_during_which_the_process_outgrew_its_limit_are_canceled(small_gateway):
    limit, earlier, later, idle = (
        MemoryGrowthLimit(small_gateway.database),
        *(Cancellation() for _ in range(3)),
    )
    earlier.admitted_at = 1.0
    limit.check_queries([earlier, later, idle], 2 * 2**30)
    later.admitted_at = 2.0
    limit.check_queries([earlier, later, idle], 9 * 2**28)
    earlier.raise_if_canceled()
    limit.check_queries([earlier, later, idle], 11 * 2**28)
    later.raise_if_canceled()
    idle.raise_if_canceled()
    with pytest.raises(SqlError, match="grew by more than 512 MiB"):
        earlier.raise_if_canceled()


def _is_canceled(cancellation):
    try:
        cancellation.raise_if_canceled()
    except SqlError:
        return True
    return False


@pytest.mark.parametrize(("second_start_mib", "expected"), [(2300, [True, False]), (2010, [False, True])])
def test_growth_cancels_one_query_unless_it_continues(small_gateway, second_start_mib, expected):
    limit, queries = MemoryGrowthLimit(small_gateway.database), [Cancellation(), Cancellation()]
    for index, process_mib in enumerate((2000, second_start_mib)):
        queries[index].admitted_at = float(index)
        limit.check_queries(queries, process_mib << 20)
    for process_mib in (3400, 3500):
        limit.check_queries(queries, process_mib << 20)
        assert list(map(_is_canceled, queries)) == expected
    limit.check_queries(queries, 3700 << 20)
    assert all(map(_is_canceled, queries))


def test_query_fails_as_soon_as_its_growth_takes_the_node_past_its_limit(tmp_path):
    with Gateway(tmp_path, memory_limit="8GiB") as gateway:
        limit, query = MemoryGrowthLimit(gateway.database), Cancellation()
        query.admitted_at, gateway.database.node_state.values[NodeField.WRITER_BYTES] = 1.0, 7 * 2**30
        for reader_mib in (100, 1000):
            limit.check_queries([query], reader_mib << 20)
        assert not _is_canceled(query)
        limit.check_queries([query], 1050 << 20)
        assert _is_canceled(query)
