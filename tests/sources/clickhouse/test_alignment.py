"""Whether the states of several tables in one poll have coexisted."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from crossfeed.model.errors import ConfigError
from crossfeed.sources.clickhouse.alignment import AlignmentQuery
from crossfeed.sources.clickhouse.client import Client
from crossfeed.sources.clickhouse.diff import TableDiff
from crossfeed.sources.log_batch import list_pair_keys

pytestmark = [pytest.mark.integration, pytest.mark.slow]

# `old_parts_lifetime` has a server's default. That of the embedded engine is 0.
MERGE_TREE = (
    "MergeTree PARTITION BY id ORDER BY id "
    "SETTINGS enable_block_number_column = 1, enable_block_offset_column = 1, old_parts_lifetime = 480"
)
PAIR_KEYS = list_pair_keys(["rates", "zones"])
INSERT = "INSERT INTO {name} (id) VALUES (1)"
RELOAD = ["TRUNCATE TABLE {name}", "INSERT INTO {name} SELECT * FROM constant"]


@contextmanager
def write_during_interval(database, monkeypatch, statements, skipped_kinds=()):
    """Run `statements` after the snapshots of each `AlignmentQuery`, which calls a URL for that.

    They also follow the second markers of `skipped_kinds`.
    A statement that waits for the query's lock ends after the query, and before the next one.
    """
    build_branch, writers = AlignmentQuery._build_marker_branch, []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if writers[-1].ident is None:
                writers[-1].start()
                writers[-1].join(1 if RELOAD[0].format(name="zones") in statements else None)
            self.do_HEAD()

        def do_HEAD(self):
            self.send_response_only(200)
            self.end_headers()

    def build_branch_after_call(query, moment, kind):
        branch = build_branch(query, moment, kind)
        if moment == "before" and writers and writers[-1].ident:
            writers[-1].join()
        if moment == "before" or kind in skipped_kinds or (writers and writers[-1].ident is None):
            return branch
        writers.append(threading.Thread(target=database.execute, args=statements))
        call = f"SELECT (SELECT count(x) FROM url('http://127.0.0.1:{server.server_port}', TSV, 'x String'))"
        return f"{query._build_branch(None, call)} UNION ALL {branch}"

    with HTTPServer(("127.0.0.1", 0), Handler) as server, monkeypatch.context() as patch:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        patch.setattr(AlignmentQuery, "_build_marker_branch", build_branch_after_call)
        patch.setattr("crossfeed.sources.clickhouse.session._MAX_ALIGNMENT_ATTEMPT_COUNT", 2)
        try:
            yield
        finally:
            server.shutdown()
    writers[-1].join()


@pytest.mark.parametrize(
    ("write_count", "engines"),
    [
        (1, [MERGE_TREE]),
        (2, [MERGE_TREE]),
        (100, [MERGE_TREE]),
        (100, ["Memory", MERGE_TREE]),
        (100, ["Log"]),
    ],
)
def test_poll_has_table_states_that_coexisted(database, monkeypatch, write_count, engines):
    """Each key is inserted into `rates` and then into `zones`, before a query that reads `zones`."""
    keys, spool_result = list(range(1, write_count + 1)), Client.spool_result

    def read_after_write(client, query):
        if keys and "FROM `zones`" in query:
            key = keys.pop()
            database.execute(*(f"INSERT INTO {name} (id) VALUES ({key})" for name in ("rates", "zones")))
        return spool_result(client, query)

    database.create_joined_tables(*engines)
    with database.follow(["rates", "zones"]) as replica:
        with monkeypatch.context() as patch:
            patch.setattr(Client, "spool_result", read_after_write)
            replica.read_until(lambda: len(replica.rows["zones"]) > 1)
        assert replica.rows["zones"].keys() == replica.rows["rates"].keys()
        replica.reopen()
        database.assert_replicated(replica)


@pytest.mark.parametrize(
    "engines", [[MERGE_TREE], ["Log"], ["TinyLog", "StripeLog"], [MERGE_TREE, "Memory"], ["Memory", "Log"]]
)
def test_poll_has_states_that_coexisted_although_a_table_changes_back(database, monkeypatch, engines):
    """`rates` has the key 1 only while `zones` has it."""

    def read_between_writes(diff):
        names = ["zones", "rates"] if diff._table.name == "rates" else []
        database.execute(*(INSERT.format(name=name) for name in names))
        yield from read_changes(diff)
        database.execute(*(sql.format(name=name) for name in reversed(names) for sql in RELOAD))

    read_changes = TableDiff.read_changes
    database.create_joined_tables(*engines)
    with database.follow(["rates", "zones"]) as replica:
        monkeypatch.setattr(TableDiff, "read_changes", read_between_writes)
        replica.catch_up()
        assert replica.rows["rates"].keys() <= replica.rows["zones"].keys()


@pytest.mark.parametrize(
    ("engine", "statements"),
    [
        (MERGE_TREE, []),
        ("Log", []),
        (MERGE_TREE, [INSERT, "ALTER TABLE zones DROP PARTITION 1"]),
        (MERGE_TREE, [INSERT, "ALTER TABLE zones DETACH PARTITION 1"]),
        (MERGE_TREE, [INSERT, "ALTER TABLE zones MOVE PARTITION 1 TO TABLE archive"]),
        (MERGE_TREE, [INSERT, "DELETE FROM zones WHERE id = 1"]),
        (MERGE_TREE, [f"UPDATE zones SET rate = {rate} WHERE true" for rate in (1, 0)]),
        (MERGE_TREE, [f"ALTER TABLE zones UPDATE rate = {rate} WHERE true" for rate in (1, 0)]),
        (
            MERGE_TREE,
            ["SYSTEM STOP MERGES zones"]
            + [f"ALTER TABLE zones UPDATE rate = {r} WHERE true SETTINGS mutations_sync = 0" for r in (1, 0)],
        ),
        (MERGE_TREE, ["EXCHANGE TABLES zones AND constant"]),
        *((engine, [INSERT, *RELOAD]) for engine in ("Log", "TinyLog", "StripeLog")),
    ],
)
def test_change_back_between_snapshots_is_an_error_of_only_that_pair(
    database, monkeypatch, engine, statements
):
    """`rates` is a Memory table, so `zones` must be constant."""
    database.create_joined_tables("Memory", engine)
    database.create_rates(1, name="fuel")
    database.execute("CREATE TABLE archive AS zones")
    with database.follow(["fuel", "rates", "zones"]) as replica:
        database.execute("INSERT INTO rates (id) VALUES (1)")
        with write_during_interval(database, monkeypatch, [sql.format(name="zones") for sql in statements]):
            error_keys = replica.session.read_log(1).table_errors.keys()
        assert error_keys & PAIR_KEYS == (PAIR_KEYS if statements else set())
        assert error_keys <= PAIR_KEYS | (list_pair_keys(["fuel", "zones"]) if "Log" in engine else set())
        assert not replica.session.read_log(1).table_errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the server has no snapshot of two tables")
def test_tables_whose_writes_never_pause_hold_no_view(database, monkeypatch):
    database.create_joined_tables(MERGE_TREE)
    statements = [f"UPDATE {name} SET rate = rate + 1 WHERE true" for name in ("rates", "zones")]
    with database.follow(["rates", "zones"]) as replica:
        database.execute(*statements)
        with write_during_interval(database, monkeypatch, statements):
            error_keys = replica.session.read_log(1).table_errors.keys()
        assert not error_keys


@pytest.mark.parametrize(
    ("engines", "statement"),
    [
        ([MERGE_TREE], "UPDATE rates SET rate = rate + 1 WHERE true"),
        *(
            (engines, "INSERT INTO rates (id) SELECT max(id) + 1 FROM rates")
            for engines in (["Log", MERGE_TREE], ["StripeLog", "TinyLog"], ["Memory", "Log"])
        ),
    ],
)
def test_one_table_whose_writes_never_pause_holds_no_view(database, monkeypatch, engines, statement):
    database.create_joined_tables(*engines)
    with database.follow(["constant", "rates", "zones"]) as replica:
        database.execute(statement)
        with write_during_interval(database, monkeypatch, [statement]):
            assert not replica.session.read_log(1).table_errors


def test_inserts_during_the_search_of_inactive_parts_hold_no_view(database, monkeypatch):
    database.create_joined_tables(MERGE_TREE)
    statements = [f"INSERT INTO {name} (id) SELECT max(id) + 1 FROM {name}" for name in ("rates", "zones")]
    with database.follow(["rates", "zones"]) as replica:
        database.execute(*statements)
        with write_during_interval(database, monkeypatch, statements, ["active parts"]):
            assert not replica.session.read_log(1).table_errors


def test_two_memory_tables_are_an_error_of_only_their_pair(database):
    database.create_joined_tables("Memory")
    with database.create_replica(["constant", "rates", "zones"]) as replica:
        for _ in range(2):
            errors = replica.session.read_log(1).table_errors
            assert errors.keys() == PAIR_KEYS
            assert all("two Memory tables" in message for message in errors.values())
    [warning] = database.create_source().list_warnings()
    assert "rates, zones: two Memory tables" in warning


def test_missing_grant_holds_only_joins(database, monkeypatch):
    """The embedded engine has no access control."""
    spool_result = Client.spool_result

    def deny_system_parts(client, query):
        if "system.parts" in query:
            raise ConfigError("Not enough privileges")
        return spool_result(client, query)

    database.create_joined_tables(MERGE_TREE)
    with database.follow(["rates", "zones"]) as replica:
        database.execute(INSERT.format(name="rates"))
        with monkeypatch.context() as patch:
            patch.setattr(Client, "spool_result", deny_system_parts)
            batch = replica.session.read_log(1)
            assert "GRANT SELECT ON system.parts" in replica.source.list_warnings()[0]
        assert (list(batch.changes), batch.table_errors.keys()) == (["rates"], PAIR_KEYS)
        assert all("GRANT SELECT ON system.parts" in message for message in batch.table_errors.values())
        assert not replica.session.read_log(1).table_errors


def test_idle_poll_reads_each_table_once(database):
    database.create_joined_tables(MERGE_TREE)
    with database.follow(["rates", "zones"]) as replica:
        with replica.source.context.meter.attribute_to("repair") as totals:
            replica.session.read_log(1)
        assert totals["query_count"] == 4
