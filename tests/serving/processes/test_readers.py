"""A real gateway with three reader processes, each of which has one of a test's three connections."""

import contextlib
import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from crossfeed.testbed.servers import PostgresServer
from crossfeed.testbed.servers.process import is_process_alive
from tests.pausing import pause_processes
from tests.system.rebuild.support import Shop
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

READER_COUNT, ACCOUNT_COUNT = 3, 30_000
ENDLESS_SQL = "SELECT max(a.id + b.id + c.id + random()) FROM accounts a, accounts b, accounts c"
TOTALS_SQL = "SELECT count(*), sum(balance), max(step) FROM accounts"


@contextlib.contextmanager
def run_shop(directory, settings):
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        shop.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, step int);
            INSERT INTO accounts SELECT i, 0, 0 FROM generate_series(1, {ACCOUNT_COUNT}) i
        """)
        shop.views = {"accounts": "SELECT * FROM shop.accounts"}
        shop.write_config()
        with shop.pipeline.config_path.open("a") as file:
            file.write(f"[gateway]\nprocess_count = {READER_COUNT}\nthreads = 1\n{settings}")
        with shop.pipeline:
            shop.wait_until_exact()
            yield shop


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    with run_shop(tmp_path_factory.mktemp("shop"), "max_connections = 20\nqueue_timeout_seconds = 3") as shop:
        yield shop


def list_readers(shop, role="gateway"):
    processes = shop.pipeline.get_role_processes()[role]
    return [item for item in processes if is_process_alive(item) and item.name() == "crossfeed-query"]


def find_reader(shop, connection):
    """Return the process that has the other end of `connection`."""
    [own] = [item for item in psutil.Process().net_connections() if item.fd == connection.fileno()]
    [reader] = [
        reader
        for reader in list_readers(shop)
        if any(item.raddr == own.laddr for item in reader.net_connections())
    ]
    return reader


@pytest.fixture
def connections(shop):
    def connect_to_new_reader():
        connection = stack.enter_context(contextlib.closing(shop.pipeline.connect()))
        if by_reader.setdefault(find_reader(shop, connection), connection) is not connection:
            connection.close()
        return len(by_reader) == READER_COUNT

    by_reader = {}
    with contextlib.ExitStack() as stack:
        wait_until(connect_to_new_reader)
        yield list(by_reader.values())


@contextlib.contextmanager
def transfer_continuously(shop):
    """Each transaction changes a tenth of the rows, and keeps their sum."""

    def run_transfers():
        while not is_stopped.is_set():
            shop.execute("""
                UPDATE accounts SET balance = balance + next * sign(id % 20 - 9.5), step = next
                FROM (SELECT max(step) + 1 AS next FROM accounts) steps WHERE id % 10 = next % 10
            """)
            is_stopped.wait(0.05)

    is_stopped = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_transfers)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


def read_step(connection):
    count, total, step = connection.execute(TOTALS_SQL).fetchone()
    assert (count, total) == (ACCOUNT_COUNT, 0)
    return step


def wait_for_steps(connection, count):
    last_step = read_step(connection) + count
    wait_until(lambda: read_step(connection) >= last_step)


def test_reads_never_go_back_across_readers(shop, connections):
    steps = [0]
    with transfer_continuously(shop):
        for connection in itertools.cycle(connections):
            steps.append(read_step(connection))
            assert steps[-1] >= steps[-2]
            if len(set(steps)) > 20:
                break


def test_paused_reader_delays_no_other_and_keeps_its_snapshot(shop, connections):
    holder, other, _ = connections
    with transfer_continuously(shop):
        with holder.transaction():
            rows = sorted(holder.execute("SELECT * FROM accounts"))
            with pause_processes(find_reader(shop, holder)):
                wait_for_steps(other, 40)
            assert sorted(holder.execute("SELECT * FROM accounts WHERE id > 0")) == rows
        with pause_processes(find_reader(shop, holder)):
            wait_for_steps(other, 10)
            step = read_step(other)
            holder.pgconn.send_query(TOTALS_SQL.encode())
        assert int(holder.pgconn.get_result().get_value(0, 2)) >= step


def test_killed_reader_fails_only_its_own_sessions(shop, connections):
    victim, other, _ = connections
    writer = shop.pipeline.get_role_processes()["gateway"][0]
    with transfer_continuously(shop), other.transaction():
        step, reader = read_step(other), find_reader(shop, victim)
        victim.pgconn.send_query(ENDLESS_SQL.encode())
        reader.send_signal(signal.SIGKILL)
        assert victim.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        wait_until(lambda: reader not in (readers := list_readers(shop)) and len(readers) == READER_COUNT)
        with shop.pipeline.connect() as successor:
            wait_for_steps(successor, 10)
        assert other.execute("SELECT max(step) FROM accounts WHERE id > 0").fetchone() == (step,)
    assert shop.pipeline.get_role_processes()["gateway"][0] == writer


def test_cancel_request_reaches_each_reader(connections):
    for connection in connections:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(connection.execute, ENDLESS_SQL)
            wait_until(lambda: connection.cancel_safe() or future.done())  # noqa: B023
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)


def test_table_has_one_oid_in_all_readers(shop, connections):
    connections[0].execute("SELECT count(*) FROM accounts")
    shop.execute("CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY)")
    original = shop.pipeline.config_path.read_text()
    for name in ("first", "second"):  # Only one reader declares the first.
        shop.pipeline.config_path.write_text(f'{original}\n[views.{name}]\nsql = "SELECT * FROM shop.items"')
        assert shop.pipeline.reload()
        sql = f"SELECT to_regclass('{name}')::oid"
        wait_until(lambda: connections[0].execute(sql).fetchone()[0])  # noqa: B023
    assert len({connection.execute(sql).fetchone() for connection in connections}) == 1


def test_connection_limit_spans_the_readers(shop, connections):
    with contextlib.ExitStack() as stack:
        for _ in range(20 - READER_COUNT):
            stack.enter_context(shop.pipeline.connect())
        with pytest.raises(psycopg.OperationalError, match="already has 20 connections"):
            shop.pipeline.connect()


def test_users_limit_spans_the_readers_and_the_excess_is_refused(shop, connections):
    with contextlib.ExitStack() as stack:
        for _ in range(12):
            busy = stack.enter_context(contextlib.closing(shop.pipeline.connect()))
            busy.execute("SET crossfeed.dialect = 'duckdb'")
            busy.pgconn.send_query(b"SELECT pg_sleep(200), count(*) FROM accounts")

        def is_refused():
            try:
                connections[0].execute("SELECT count(random()) FROM accounts")
            except psycopg.errors.InsufficientResources as error:
                return "overloaded" in str(error)

        wait_until(is_refused)
        assert connections[1].execute("SELECT count(*) FROM crossfeed.positions").fetchone()[0]


@pytest.mark.parametrize("signals_process_group", [False, True])
def test_sigterm_lets_a_running_statement_end(shop, connections, signals_process_group):
    busy, idle, _ = connections
    writer = shop.pipeline.get_role_processes()["gateway"][0]
    children = [*writer.children(), *list_readers(shop)] if signals_process_group else []
    busy.pgconn.send_query(b"SELECT pg_sleep(3), 7")
    for process in [*children, writer]:
        process.terminate()
    assert busy.pgconn.get_result().get_value(0, 1) == b"7"
    with pytest.raises(psycopg.errors.AdminShutdown):
        idle.execute("SELECT 1")
    wait_until(lambda: not is_process_alive(writer))
    shop.wait_until_exact()


def test_readers_end_with_the_writer(shop):
    readers = list_readers(shop)
    readers[0].suspend()
    shop.pipeline.get_role_processes()["gateway"][0].kill()
    wait_until(lambda: not any(map(is_process_alive, readers)))
    shop.wait_until_exact()


@pytest.fixture(scope="module")
def sharded_shop(tmp_path_factory):
    with run_shop(tmp_path_factory.mktemp("sharded"), "shard_count = 1") as shop:
        yield shop


def test_query_node_answers_after_its_readers_are_killed(sharded_shop):
    with (shop := sharded_shop).pipeline.connect() as connection:
        writer = shop.pipeline.get_role_processes()["query"][0]
        with transfer_continuously(shop), connection.transaction():
            rows = sorted(connection.execute("SELECT * FROM accounts"))
            for reader in (readers := list_readers(shop, "query")):
                reader.kill()
            wait_until(lambda: not any(map(psutil.Process.is_running, readers)))
            with shop.pipeline.connect() as other:
                wait_for_steps(other, 20)
            assert sorted(connection.execute("SELECT * FROM accounts WHERE id > 0")) == rows
        assert shop.pipeline.get_role_processes()["query"][0] == writer


@pytest.mark.parametrize(
    ("output", "is_paused"),
    [("sum(length({}))", False), ("sum(1 + length({}))", True), ("repeat({}, 20)", False)],
    ids=["killed", "paused", "killed_after_rows"],
)
def test_query_of_a_lost_reader_is_repeated(sharded_shop, output, is_paused):
    def find_busy_reader():
        """Return one that has used 0.7 s of CPU for the query."""
        return next(
            (item for item, seconds in start_times.items() if item.cpu_times().user > seconds + 0.7), None
        )

    shop, sql = sharded_shop, f"SELECT {output.format('md5(repeat(id::text, 9000))')} FROM accounts"
    wait_until(lambda: len(list_readers(shop, "query")) == READER_COUNT)
    with (
        shop.pipeline.connect() as connection,
        ThreadPoolExecutor(1) as executor,
        contextlib.ExitStack() as stack,
    ):
        start_times = {reader: reader.cpu_times().user for reader in list_readers(shop, "query")}
        future = executor.submit(connection.execute, sql)
        reader = wait_until(find_busy_reader)
        if is_paused:
            stack.enter_context(pause_processes(reader))
        else:
            reader.kill()
        rows = future.result().fetchall()
        assert is_process_alive(reader) == is_paused
    assert len(set(rows)) == len(rows) == ACCOUNT_COUNT or rows == [((32 + is_paused) * ACCOUNT_COUNT,)]
