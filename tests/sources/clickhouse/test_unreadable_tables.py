"""A table whose queries fail holds only its own views."""

import pytest

from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.mark.parametrize(
    "mutation", ["UPDATE rate = toInt64(zone) WHERE id = 1", "DELETE WHERE id IN (SELECT id FROM fuel)"]
)
def test_pending_mutation_is_an_error_of_its_table_alone(database, mutation):
    for name in ("rates", "fuel"):
        database.create_rates(3, name=name)
    with database.follow(["rates", "fuel"]) as replica:
        database.execute("SYSTEM STOP MERGES rates")
        database.client.command(f"ALTER TABLE rates {mutation} SETTINGS mutations_sync = 0")
        database.execute("INSERT INTO fuel VALUES (7, 7, NULL)")
        replica.source.check_prerequisites(list(replica.tables.values()))
        replica.reopen()
        batch = replica.session.read_log(1)
        assert batch.checkpoint and batch.changes["fuel"].rows["id"].to_pylist() == [7]
        assert list(batch.table_errors) == ["rates"]
        assert "unfinished mutations mutation_" in batch.table_errors["rates"]
        database.execute("KILL MUTATION WHERE database = currentDatabase()")
        wait_until(lambda: not replica.session.read_log(1).table_errors)
        replica.reopen()
        database.assert_replicated(replica)
