"""A promoted replica continues the log by GTIDs if its log begins with the captured transactions."""

import pytest

from crossfeed.model.errors import LogGapError, TransientError
from tests.sources.mysql.database import read_events, start_replication, wait_for_standby

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture(params=["8.4", "mariadb"])
def databases(request, tmp_path):
    with start_replication(request.param, request.param, tmp_path) as databases:
        yield databases


def fail_over(replica, database):
    replica.source = database.source
    replica.reopen()
    database.assert_matches(replica)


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


def test_transaction_of_the_replica_is_a_gap_if_it_precedes_a_captured_one(databases):
    primary, standby = databases
    primary.execute("CREATE TABLE items (id int PRIMARY KEY, amount int)", "INSERT INTO items VALUES (1, 1)")
    with primary.open_replica("items") as replica:
        replica.backfill()
        earlier_checkpoint = replica.checkpoint
        wait_for_standby(primary, standby)
        standby.execute("INSERT INTO items VALUES (2, 2)")
        primary.execute("UPDATE items SET amount = 3")
        primary.assert_matches(replica)
        wait_for_standby(primary, standby)
        with pytest.raises(LogGapError, match="does not begin with exactly"):
            fail_over(replica, standby)
        standby.execute("FLUSH BINARY LOGS", "INSERT INTO items VALUES (4, 4)")
        with pytest.raises(LogGapError, match="does not begin with exactly"):
            fail_over(replica, standby)

        replica.checkpoint, replica.rows["items"] = earlier_checkpoint, {(1,): {"id": 1, "amount": 1}}
        fail_over(replica, standby)
        replica.source = primary.source  # It lacks the replica's transactions.
        with pytest.raises(LogGapError):
            replica.reopen()


def test_failover_continues_at_the_start_of_a_file_and_without_the_captured_files(databases):
    primary, standby = databases
    primary.execute("CREATE TABLE items (id int PRIMARY KEY)")
    if primary.is_mariadb:
        primary.execute("SET gtid_domain_id = 7")
    primary.execute("INSERT INTO items VALUES (1)")
    with primary.open_replica("items") as replica:
        replica.backfill()
        wait_for_standby(primary, standby)
        standby.execute("FLUSH BINARY LOGS", "INSERT INTO items VALUES (2)")
        standby.purge_earlier_files()
        fail_over(replica, standby)


def test_transaction_that_an_empty_one_hides_is_a_gap(tmp_path):
    with start_replication("8.4", "8.4", tmp_path) as (primary, standby):
        primary.execute("CREATE TABLE items (id int PRIMARY KEY)")
        wait_for_standby(primary, standby)
        with primary.open_replica("items") as earlier:
            earlier.backfill()
            [(server_uuid,)] = standby.execute("INSERT INTO items VALUES (1)", "SELECT @@server_uuid")
            primary.execute(
                f"SET gtid_next = '{server_uuid}:1'", "BEGIN", "COMMIT", "SET gtid_next = AUTOMATIC"
            )
            with primary.open_replica("items") as later:
                later.backfill()
                for replica in (earlier, later):
                    primary.assert_matches(replica)
                    with pytest.raises(LogGapError, match="own earlier transactions"):
                        fail_over(replica, standby)


def test_cascade_that_a_replica_of_an_older_primary_omits_is_a_gap(tmp_path):
    with start_replication("8.4", "9", tmp_path) as (primary, standby):
        primary.execute(
            "CREATE TABLE parents (id int PRIMARY KEY)",
            "CREATE TABLE items (id int PRIMARY KEY, p int, FOREIGN KEY (p) REFERENCES parents (id) "
            "ON DELETE CASCADE ON UPDATE CASCADE)",
            "INSERT INTO parents VALUES (1), (2), (3), (4)",
        )
        wait_for_standby(primary, standby)
        assert "primary precedes MySQL 9.6" in standby.source.list_warnings()[0]
        with standby.open_replica("parents", "items") as replica:
            replica.backfill()
            primary.execute("INSERT INTO items VALUES (1, 1), (2, 2), (3, 3), (4, 4)")
            wait_for_standby(primary, standby)
            standby.execute("DELETE FROM parents WHERE id = 1")
            standby.assert_matches(replica)
            for statements in (
                ["DELETE FROM parents WHERE id = 2"],
                ["UPDATE parents SET id = 5 WHERE id = 3"],
                ["XA START 'a'", "DELETE FROM parents WHERE id = 4", "XA END 'a'", "XA PREPARE 'a'"],
                ["XA COMMIT 'a'"],
            ):
                primary.execute(*statements)
                wait_for_standby(primary, standby)
                assert set(read_events(replica)[0]) == {"items"}


@pytest.mark.parametrize("flavor", ["8.4", "mariadb"])
def test_switchover_and_its_reversal_are_noticed_without_log_slave_updates(flavor, tmp_path):
    with start_replication(flavor, flavor, tmp_path, logs_updates=False) as (primary, standby):
        primary.execute("CREATE TABLE items (id int PRIMARY KEY)")
        with primary.open_replica("items") as replica:
            replica.backfill()
            wait_for_standby(primary, standby)
            standby.execute("STOP REPLICA", "RESET REPLICA ALL", "INSERT INTO items VALUES (1)")
            primary.replicate_from(standby, start="current_pos")
            wait_for_standby(standby, primary)
            primary.execute("STOP REPLICA", "RESET REPLICA ALL", "INSERT INTO items VALUES (2)")
            earlier_checkpoint = replica.checkpoint
            assert set(read_events(replica)[0]) == {"items"}
            replica.checkpoint = earlier_checkpoint
            replica.reopen()
            assert "without logging them" in read_events(replica)[0]["items"]
            replica.reopen()
            replica.backfill()
            primary.execute("INSERT INTO items VALUES (3)")
            primary.assert_matches(replica)

            primary.execute("SET GLOBAL read_only = ON")
            primary.assert_matches(replica)
            replica.source.context.config.urls[0] = standby.url  # The open connections stay.
            with pytest.raises(TransientError, match="another server"):
                replica.session.fetch_head()
