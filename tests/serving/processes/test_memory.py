"""Real gateways whose queries or transactions need more than `memory_limit`."""

import contextlib

import psycopg
import pytest

from tests.serving.processes.test_readers import find_reader, run_shop
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    with run_shop(tmp_path_factory.mktemp("shop"), 'memory_limit = "512MB"\ndialect = "duckdb"') as shop:
        yield shop


@pytest.mark.parametrize(
    "expression",
    [
        "strlen(repeat('x', 3000000) || i)",
        "strlen(list_reduce(range(i, i + 20)::VARCHAR[], lambda text, item: text || text))",
        "strlen(list_reduce(range(i, i + 32)::VARCHAR[], lambda text, item: text || text))",
        "strlen(printf('%' || (3000000 + i) || 'd', i))",
        "strlen(repeat('x', 3000000 + i))" + " + i" * 100,
    ],
    ids=["operator", "list_reduce", "one_value", "computed_format", "deep_query"],
)
def test_concatenation_beyond_the_memory_limit_is_refused(shop, expression):
    """One vector of each has 6 GB or more. Another session of the same reader runs a query meanwhile."""

    def connect_to_same_reader():
        other = stack.enter_context(shop.pipeline.connect())
        return other if find_reader(shop, other) == reader else None

    with contextlib.ExitStack() as stack:
        reader = find_reader(shop, connection := stack.enter_context(shop.pipeline.connect()))
        other = wait_until(connect_to_same_reader)
        other.pgconn.send_query(b"SELECT pg_sleep(2), count(*) FROM accounts")
        with pytest.raises(psycopg.errors.OutOfMemory):
            connection.execute(f"SELECT sum({expression}) FROM range(2000) t(i)")
        assert other.pgconn.get_result().status == psycopg.pq.ExecStatus.TUPLES_OK
        assert other.pgconn.get_result() is None
        assert connection.execute("SELECT count(random()) > 0 FROM accounts").fetchone() == (True,)
