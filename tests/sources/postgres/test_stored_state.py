"""Connector state that an earlier release has stored."""

import msgspec
import pytest

pytestmark = pytest.mark.integration


def test_partition_that_was_stored_as_empty_is_repaired_and_not_trusted(database):
    database.execute("""
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE parts_0 PARTITION OF parts FOR VALUES FROM (0) TO (10);
        CREATE TABLE parts_1 PARTITION OF parts FOR VALUES FROM (10) TO (20);
        INSERT INTO parts VALUES (1), (11)""")
    with database.replicate("parts") as replica:
        state = msgspec.msgpack.decode(replica.state[-1])
        state["format_version"] = 1
        state["schema"]["empty_partitions"] = [database.fetch_value("SELECT 'parts_1'::regclass::oid")]
        replica.state, replica.table_gaps = [msgspec.msgpack.encode(state)], {}
        replica.reopen()
        replica.catch_up()
        assert list(replica.table_gaps) == ["parts"]
        replica.table_gaps = None
        replica.reopen()
        database.execute("TRUNCATE parts_0")
        database.assert_replicated(replica)
