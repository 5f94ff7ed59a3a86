"""Stored hashes and slots are compared only with ones that were computed from the same inputs."""

import msgspec
import pytest

from crossfeed.model.errors import DataError
from crossfeed.model.positions import Checkpoint
from crossfeed.sources.clickhouse.state import decode_state

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("scenario", ["restart", "token_without_fingerprints", "duplicate_key"])
def test_update_is_reported_although_other_columns_had_its_hash(database, scenario):
    database.execute(
        "CREATE TABLE rates (id Int8, a Bool, b Bool, c Bool) ENGINE MergeTree ORDER BY id",
        "INSERT INTO rates VALUES (1, true, false, false), (2, true, false, false)",
    )
    with database.create_replica() as replica:
        table = replica.tables["rates"]
        replica.tables["rates"] = table.select_columns(["a", "b"])
        replica.reopen()
        replica.backfill()
        database.execute("ALTER TABLE rates UPDATE b = true WHERE id = 1", "DELETE FROM rates WHERE id = 2")
        replica.tables["rates"] = table.select_columns(["b", "c"])
        if scenario == "token_without_fingerprints":
            digests = msgspec.msgpack.decode(replica.checkpoint.resume_token)["digests"]
            token = msgspec.msgpack.encode({"digests": digests, "format_version": 1})
            replica.checkpoint = Checkpoint(replica.checkpoint.position, token)
        elif scenario == "duplicate_key":
            database.execute("INSERT INTO rates (id) VALUES (3), (3)")
            replica.reopen()
            with pytest.raises(DataError, match="2 rows"):
                replica.catch_up()
            batch = replica.session.read_log(60)
            replica.checkpoint = batch.checkpoint
            database.execute("DELETE FROM rates WHERE id = 3")
        replica.reopen()
        database.assert_replicated(replica)
        replica.reopen()
        assert not replica.session.read_log(60).changes


def test_update_is_reported_although_other_nullability_had_its_hash(database):
    database.execute(
        "CREATE TABLE rates (id Int8, a Nullable(Int8), b Int8) ENGINE MergeTree ORDER BY id",
        "INSERT INTO rates VALUES (1, NULL, 1)",
    )
    with database.follow() as replica:
        database.execute(
            "DROP TABLE rates",
            "CREATE TABLE rates (id Int8, a Int8, b Nullable(Int8)) ENGINE MergeTree ORDER BY id",
            "INSERT INTO rates VALUES (1, 1, NULL)",
        )
        database.assert_replicated(replica)


def test_slots_follow_the_order_of_the_primary_key(database):
    database.create_rates(200)
    database.declared_tables["rates"] = {"primary_key": ["id", "rate"]}
    with database.follow() as replica:
        database.declared_tables["rates"] = {"primary_key": ["rate", "id"]}
        with database.follow() as expected:
            replica.source, replica.tables = expected.source, expected.tables
            replica.reopen()
            replica.catch_up()
            entries, expected_entries = (
                decode_state(item.state)["rates"].entries.sort_by("id") for item in (replica, expected)
            )
            assert entries == expected_entries
