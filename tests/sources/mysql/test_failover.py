"""A promoted replica continues the log by GTIDs if it has every captured transaction."""

import pytest

from crossfeed.model.errors import LogGapError, TransientError
from tests.sources.mysql.database import GTID_SETTINGS, Database, build_server

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture(params=["8.4", "mariadb"])
def databases(request, tmp_path):
    is_mariadb = request.param == "mariadb"
    settings = {"log_slave_updates": "ON"} if is_mariadb else GTID_SETTINGS
    servers = [build_server(request.param, tmp_path / str(n), settings | {"server_id": n}) for n in (1, 2)]
    try:
        for server in servers:
            server.start()
        with servers[1].connect() as connection:
            connection.query("FLUSH BINARY LOGS")  # The two servers' positions differ.
            connection.query(
                f"CHANGE MASTER TO master_host = '{servers[0].host}', master_port = {servers[0].port}, "
                "master_user = 'root', master_use_gtid = slave_pos"
                if is_mariadb
                else f"CHANGE REPLICATION SOURCE TO source_host = '{servers[0].host}', "
                f"source_port = {servers[0].port}, source_user = 'root', source_auto_position = 1"
            )
            connection.query("START REPLICA")
        yield Database(servers[0], "app"), Database(servers[1], "app")
    finally:
        for server in servers:
            server.discard()


def wait_for_standby(primary, standby):
    if primary.is_mariadb:
        standby.query("SELECT master_gtid_wait(%s)", primary.query("SELECT @@gtid_binlog_pos")[0])
    else:
        standby.query("SELECT wait_for_executed_gtid_set(%s)", primary.query("SELECT @@gtid_executed")[0])


def test_failover_continues_only_if_nothing_captured_is_lost(databases):
    primary, standby = databases
    primary.execute("CREATE TABLE items (id int PRIMARY KEY, amount int)", "INSERT INTO items VALUES (1, 1)")
    with primary.open_replica("items") as replica:
        replica.backfill()
        primary.execute(
            "INSERT INTO items VALUES (2, 2)", "TRUNCATE items", "INSERT INTO items VALUES (3, 3)"
        )
        primary.assert_matches(replica)
        wait_for_standby(primary, standby)
        for generation, database in enumerate([standby, primary], 2):  # Nothing is new on either.
            replica.source = database.source
            replica.reopen()
            database.assert_matches(replica)
            assert replica.checkpoint.position.generation == generation
        earlier_checkpoint = replica.checkpoint
        primary.execute("ALTER TABLE items ADD added int FIRST", "UPDATE items SET amount = 4")
        wait_for_standby(primary, standby)
        standby.execute("STOP REPLICA", "SET GLOBAL read_only = ON")
        primary.execute("INSERT INTO items VALUES (0, 9, 9)")
        primary.assert_matches(replica)

        replica.source = standby.source
        with pytest.raises(TransientError, match="read-only replica"):
            replica.reopen()
        standby.execute(
            "SET GLOBAL read_only = OFF", *(f"INSERT INTO items (id) VALUES ({n})" for n in (5, 6))
        )
        with pytest.raises(LogGapError):
            replica.reopen()

        replica.checkpoint, replica.rows["items"] = earlier_checkpoint, {(3,): {"id": 3, "amount": 3}}
        replica.reopen()
        standby.assert_matches(replica)
        standby.execute("DELETE FROM items WHERE id = 5")
        replica.reopen()
        standby.assert_matches(replica)
        assert replica.checkpoint.position.generation == 4


def test_failover_after_a_rolling_schema_change_is_a_gap_in_the_first_checkpoint(databases):
    primary, standby = databases
    primary.execute("CREATE TABLE rates (unread int, id int PRIMARY KEY)")
    with primary.open_replica("rates", columns=["id"]) as replica:
        replica.backfill()
        wait_for_standby(primary, standby)
        standby.execute("SET sql_log_bin = 0", "ALTER TABLE rates MODIFY id int FIRST", "SET sql_log_bin = 1")
        standby.execute("INSERT INTO rates (unread, id) VALUES (1, 2)")
        replica.source = standby.source
        replica.reopen()
        with pytest.raises(LogGapError, match="sql_log_bin"):
            replica.read_until(lambda: True)
