"""A table that release 0.3.0 may have decoded wrongly is read again after an upgrade, and no other."""

from decimal import Decimal
from pathlib import Path

import msgspec
import pyarrow as pa
import pytest

from crossfeed.cluster.coordinator.builds.upgrades import list_wrongly_pruned_sources
from crossfeed.model.plan import Mirror
from crossfeed.model.positions import Checkpoint
from crossfeed.model.predicates import Comparison
from crossfeed.model.schema import Column, TableSchema
from tests.sources.replica import Replica, describe_with_errors

pytestmark = [pytest.mark.integration, pytest.mark.slow]

DECIMALS = pa.array([Decimal("5155525310426098.055685211"), 1], pa.decimal128(25, 9))


@pytest.mark.parametrize(
    ("delta_type", "is_file_deleted", "expected_names"),
    [
        ("decimal(38,28)", False, ["rates"]),
        ("decimal(38,22)", False, []),
        ("decimal(38,22)", True, []),
    ],
)
def test_suspect_table_has_one_gap(lake, delta_type, is_file_deleted, expected_names):
    lake.create_from_actions(delta_type, stored=DECIMALS)
    source = lake.create_source()
    with Replica(source, [describe_with_errors(source, "rates")]) as replica:
        replica.backfill()
        if is_file_deleted:
            Path(lake.url, "rates", "data.parquet").unlink()
        token = msgspec.msgpack.decode(replica.checkpoint.resume_token)
        del token["cursors"]["rates"]["has_checked_values"]
        replica.checkpoint = Checkpoint(replica.checkpoint.position, msgspec.msgpack.encode(token))
        for names in (expected_names, []):
            replica.table_gaps = {}
            replica.reopen()
            replica.catch_up()
            assert list(replica.table_gaps) == names


@pytest.mark.parametrize(("null_on_error", "expected_sources"), [(("value",), {"lake"}), ((), set())])
def test_only_a_filter_on_a_column_with_null_on_error_repairs_a_delta_source(null_on_error, expected_sources):
    columns = (Column("id", "BIGINT"), Column("value", "VARCHAR"))
    table = TableSchema("lake", "rates", columns, ("id",), null_on_error=null_on_error)
    mirror = Mirror("lake_rates", table, 1, ((Comparison("value", "IS NULL"),),))
    assert list_wrongly_pruned_sources([mirror]) == expected_sources
