"""Transactions, limits and the lock-down of a gateway over query nodes."""

import asyncio
import math
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from crossfeed.cluster.runtime.node import ignore_message
from crossfeed.cluster.transport.messages import FragmentDone, RunFragment
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.errors import TransientError
from crossfeed.serving.planning.plan import PLACEHOLDER_PREFIX, QueryPlan, QueryStep, ScanRequest
from crossfeed.serving.scan_requests import Call
from crossfeed.serving.sharding import client
from crossfeed.serving.sharding.fragments import encode_plan
from tests.serving.gateway import FREIGHT_SQL, apply_delta, build_keys, build_status, fetch_count
from tests.serving.shards import ShardedGateway
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

USERS = {"mo": {"password": "first"}, "intern": {"password": "other", "views": ["freight"]}}
# Takes about 30 CPU-minutes, so a fragment that is not stopped outlasts the timeout of `wait_until`.
SLOW_FRAGMENT_SQL = "SELECT sum(levenshtein(repeat(i::VARCHAR, 60), repeat('x', 900))) FROM numbers"


@pytest.fixture
def sharded(tmp_path):
    with ShardedGateway(tmp_path, 3, users=USERS, max_gathered_bytes="20MB", dialect="duckdb") as gateway:
        gateway.load_view("freight", FREIGHT_SQL)
        gateway.load_view("salaries", "SELECT 100 AS salary")
        yield gateway


@pytest.fixture
def connection(sharded):
    with sharded.connect(user="mo", password="first") as connection:
        yield connection


def delete_orders(sharded, version, order_ids, is_served=True):
    status = build_status(version=version)
    for index, node in enumerate(sharded.nodes):
        own_ids = [item for item in order_ids if sharded.shard_indexes["freight"][item] == index]
        apply_delta(node.database, status, build_keys(own_ids), [])
        node.snapshots.hold_latest_version("freight")
    if is_served:
        sharded.database.set_status(status)


def test_transaction_reads_its_version_on_shards_that_have_moved_on(sharded, connection):
    with connection.transaction():
        connection.execute("FROM crossfeed.positions")
        delete_orders(sharded, 2, range(100))
        assert fetch_count(connection) == 1000
    delete_orders(sharded, 3, range(100, 200), is_served=False)
    assert fetch_count(connection) == 900


def test_transaction_whose_version_is_lost_fails_instead_of_reading_a_newer_one(sharded, connection):
    with pytest.raises(psycopg.errors.SerializationFailure, match="shard 0 of 3"), connection.transaction():
        connection.execute("FROM salaries")
        delete_orders(sharded, 2, range(100))
        sharded.nodes[0].snapshots.release_expired(math.inf)
        fetch_count(connection)
    assert fetch_count(connection) == 900


def test_shard_without_the_view_is_an_error_and_not_a_partial_answer(sharded, connection, monkeypatch):
    monkeypatch.setattr(client, "UNAVAILABLE_TIMEOUT", 0.1)
    sharded.nodes[1].database.remove_view("freight")
    with pytest.raises(psycopg.errors.CannotConnectNow, match='serve shard 1 of 3 of view "freight"'):
        fetch_count(connection)


def test_cancel_and_timeout_stop_the_fragments(sharded, connection):
    sharded.load_view("numbers", "FROM range(2000000) t(i)")

    def is_running():
        return any(node.running_count for node in sharded.nodes)

    with ThreadPoolExecutor() as pool, pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
        query = pool.submit(connection.execute, SLOW_FRAGMENT_SQL)
        wait_until(is_running)
        connection.cancel_safe()
        query.result()
    wait_until(lambda: not is_running())
    with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
        connection.execute(f"SET LOCAL statement_timeout = 500; {SLOW_FRAGMENT_SQL}")
    wait_until(lambda: not is_running())
    assert fetch_count(connection) == 1000


def test_result_of_many_chunks_is_complete_and_a_larger_one_is_refused(sharded, connection):
    sharded.load_view("wide", "SELECT i, repeat('x', 100) || i AS text FROM range(300000) t(i)")
    with connection.transaction(), connection.cursor("rows") as cursor:
        first_rows = cursor.execute("FROM wide WHERE i % 3 = 0").fetchmany(10)
        assert fetch_count(connection) == 1000
        assert sorted(row[0] for row in first_rows + cursor.fetchall()) == list(range(0, 300000, 3))
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="more than 20000000 bytes"):
        connection.execute("FROM wide")
    assert connection.execute("SELECT count(text) FROM wide WHERE i >= %s", [5]).fetchone() == (299995,)


@pytest.mark.parametrize(("prefix", "fragment_count"), [("EXPLAIN", 0), ("EXPLAIN ANALYZE", 1)])
def test_explain_shows_the_fragments(sharded, connection, prefix, fragment_count):
    first_line = connection.execute(
        f"{prefix} SELECT avg(amount) FROM freight WHERE order_id > 5"
    ).fetchone()[0]
    assert "from every shard" in first_line and '"order_id" > 5' in first_line
    assert len(sharded.nodes[0].fragments) == fragment_count


def test_view_without_access_reaches_no_query_node(sharded):
    with (
        sharded.connect(user="intern", password="other") as connection,
        pytest.raises(psycopg.errors.InsufficientPrivilege),
    ):
        connection.execute("FROM freight WHERE amount > (SELECT max(salary) FROM salaries)")
    assert not any(node.fragments for node in sharded.nodes)


def test_query_node_needs_the_secret_and_checks_each_fragment(sharded):
    node = sharded.nodes[0]
    snapshot_id = node.database.get_latest_views()["freight"].status.snapshot_id

    def build_plan(sql, view_name="freight", value="true"):
        step = QueryStep(f"{PLACEHOLDER_PREFIX}0", ScanRequest(view_name, (), (Call(value),)), ("scan", 0))
        return QueryPlan([step], sql or f"FROM {step.placeholder}", False, False)

    async def fetch_error_state(network, plan):
        connection = await network.connect(node.address, ignore_message)
        reply = await connection.request(
            RunFragment("freight", snapshot_id, encode_plan(plan), "UTC"), FragmentDone
        )
        connection.close()
        return reply.error and reply.error[0]

    file_sql = f"FROM read_blob('{node.database.cache_directory}/views.duckdb')"
    for plan, state in [
        (build_plan(""), None),
        (build_plan("FROM salaries"), "42P01"),
        (build_plan("", view_name="salaries"), "42P01"),
        (build_plan("", value="(SELECT max(salary) FROM salaries)"), "42P01"),
        (build_plan("DELETE FROM freight"), "25006"),
        (build_plan(file_sql), "42501"),
        (build_plan("", value=f"EXISTS ({file_sql})"), "42501"),
    ]:
        assert asyncio.run(fetch_error_state(sharded.network, plan)) == state
    with pytest.raises(TransientError, match="cannot connect"):
        asyncio.run(
            fetch_error_state(Network(ClusterConfig(secret="fedcba9876543210"), "pipeline"), build_plan(""))
        )


def test_split_is_not_reused_for_a_view_with_other_columns(sharded, connection):
    sql = "SELECT sum(salary) FROM salaries WHERE salary > %s"
    assert [connection.execute(sql, [minimum]).fetchone() for minimum in (0, 100)] == [(100,), (None,)]
    sharded.load_view("salaries", "SELECT 0.25::DOUBLE AS salary", version=2)
    assert connection.execute(sql, [0]).fetchone() == (0.25,)


def test_only_shard_returns_final_groups(tmp_path):
    sql = "SELECT i % 2, count(DISTINCT i), percentile_disc(0.5) WITHIN GROUP (ORDER BY i)"
    with ShardedGateway(tmp_path, 1) as gateway, gateway.connect() as connection:
        gateway.load_view("numbers", "FROM range(1000) t(i)")
        assert sorted(connection.execute(f"{sql} FROM numbers GROUP BY 1")) == [(0, 500, 498), (1, 500, 499)]
        assert gateway.count_gathered_rows() == 2
        top_sql = "SELECT i / 2, sum(i) FROM numbers GROUP BY 1 ORDER BY 2 DESC LIMIT 2"
        assert connection.execute(top_sql).fetchall() == [(499, 1997), (498, 1993)]
        assert gateway.count_gathered_rows() == 2


def test_fragment_is_not_repeated_after_two_of_its_nodes_were_lost(sharded, connection):
    class ClosingServer:
        async def run_fragment(self, gateway_connection, *_):
            gateway_connection.close()

    node = sharded.nodes[0]
    requests, node.requests = node.requests, ClosingServer()
    node.fragments.clear()
    try:
        with pytest.raises(psycopg.errors.CannotConnectNow):
            fetch_count(connection)
    finally:
        node.requests = requests
    assert len(node.fragments) == 2


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.ProgramLimitExceeded, reason="each shard sends all of its groups"
)
def test_top_groups_are_found_without_gathering_all_groups(tmp_path):
    with ShardedGateway(tmp_path, 3, max_gathered_bytes="1MB") as gateway, gateway.connect() as connection:
        gateway.load_view("numbers", "SELECT i, i // 2 AS pair FROM range(400000) t(i)")
        sql = "SELECT pair, sum(i) FROM numbers GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
        assert connection.execute(sql).fetchall() == [(199_999, 799_997)]
