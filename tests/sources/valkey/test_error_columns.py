"""A table that one build reads with error columns, and a build from format 1 without."""

import pytest

from crossfeed.model.errors import DataError
from tests.sources.valkey.support import build_replica, run_commands

pytestmark = pytest.mark.integration


def test_chunk_without_error_column_does_not_turn_a_bad_value_into_null(server, client):
    run_commands(client, "HSET tier:1 points many")
    replica = build_replica(server.url)
    table = replica.tables["tiers"]
    replica.tables = {"tiers": table.add_error_columns(["points"])}
    with replica:
        replica.catch_up()
        [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
        with pytest.raises(DataError, match="points"):
            replica.session.read_chunk(table, descriptor)
