"""Files and row groups that lookups and predicates skip, and pages across rewrites."""

import math
import random
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest
from deltalake import WriterProperties

from crossfeed.model.errors import TransientError
from crossfeed.model.predicates import Comparison
from tests.sources.delta.lake import build_rates
from tests.sources.predicates import assert_predicates_keep_passing_rows, with_predicate
from tests.sources.replica import Replica, describe_with_errors

pytestmark = pytest.mark.slow

VALUES = {
    "integer": pa.array([-5, 0, 2**53 + 1, 2**63 - 1]),
    "text": pa.array(["a", "B", "é/=%", "x" * 100 + "😀", "x" * 100 + "a"]),
    "date": pa.array([date(1969, 12, 31), date(2024, 2, 29)]),
    "timestamp": pa.array(
        [datetime(1969, 12, 31, 1, 2, 3, 999_999, UTC), datetime(2024, 1, 1, 0, 0, 0, 1500, UTC)]
    ),
    "double": pa.array([0.5, math.nan, -1.0]),
    "decimal": pa.array([Decimal("1234567890123456789.01"), Decimal("0.10")]),
}


@pytest.mark.parametrize("layout", ["replayed", "committed", "partitioned"])
@pytest.mark.parametrize("type_name", VALUES)
def test_statistics_exclude_no_needed_row(lake, type_name, layout):
    """Each value has a file. Its statistics come from a checkpoint, from a commit, or from its partition."""
    values = pa.concat_arrays([pa.nulls(1, VALUES[type_name].type), VALUES[type_name]])
    rows = pa.table({"id": range(len(values)), "value": values})
    lake.create(rows[:1], partition_by=["value"] if layout == "partitioned" else None)
    with lake.follow(chunk_row_count=100) as replica:
        for index in range(1, rows.num_rows):
            lake.write(rows.slice(index, 1))
        if layout == "replayed":
            lake.open_table().create_checkpoint()
            replica.reopen()
        replica.catch_up()
        table = replica.tables["rates"]
        rows = rows.cast(table.arrow_schema)
        assert_predicates_keep_passing_rows(table, rows, "value", replica.read_pages)
        for index in range(1, rows.num_rows):
            keys = rows.select(["value"]).slice(index, 1)
            assert replica.session.look_up_rows(table, keys, replica.checkpoint.position)[
                "id"
            ].to_pylist() == [index]


def test_lookup_and_predicate_read_only_their_row_groups(lake):
    generator = random.Random(1)
    rows = pa.table({"id": range(400_000), "rate": [generator.random() for _ in range(400_000)]})
    lake.create(rows[:200_000], writer_properties=WriterProperties(max_row_group_size=10_000))
    lake.write(rows[200_000:])
    with lake.create_replica(chunk_row_count=250_000) as replica:
        replica.catch_up()
        table, meter = replica.tables["rates"], replica.source.context.meter
        with meter.attribute_to("backfill") as scan:
            assert replica.read_pages(table).num_rows == 400_000
        filtered = with_predicate(table, Comparison("id", "<", ("5000",)))
        with meter.attribute_to("lookup") as pruned:
            assert replica.read_pages(filtered).num_rows == 5000
            found = replica.session.look_up_rows(
                table, pa.table({"id": [77_777]}), replica.checkpoint.position
            )
        assert found.to_pylist() == rows.slice(77_777, 1).to_pylist()
        assert pruned["source_byte_count"] < scan["source_byte_count"] / 10
        profile = replica.source.profile_table(filtered)
        assert profile.selectivity == pytest.approx(0.5, abs=0.1)
        assert profile.row_size == pytest.approx(scan["source_byte_count"] / 400_000, rel=0.3)


def test_pages_survive_a_rewrite_of_every_file(lake):
    lake.create(build_rates(range(12)), partition_by=["zone"])
    with lake.follow() as replica:
        table = with_predicate(replica.tables["rates"], Comparison("zone", "IS NOT NULL"))
        first = replica.session.read_page(table, b"", replica.checkpoint.position)
        lake.open_table().update({"zone": "'moved'", "rate": "2"})
        lake.open_table().delete("id = 3")
        replica.catch_up()
        last = replica.session.read_page(table, first.next_token, replica.checkpoint.position)
        assert last.next_token is None
        assert set(last.rows["rate"].to_pylist()) == {2}
        assert {*first.rows["id"].to_pylist(), *last.rows["id"].to_pylist()} == set(range(12)) - {3}


def test_lookup_of_a_vacuumed_version_names_the_retention(lake):
    properties = {"delta.deletedFileRetentionDuration": "interval 2 hours"}
    lake.create(build_rates(range(3)), properties=properties, partition_by=["zone"])
    with lake.follow() as replica:
        table, position = replica.tables["rates"], replica.checkpoint.position
        profile = replica.source.profile_table(table)
        assert (profile.history_seconds, profile.indexed_columns) == (7200, {"zone"})
        lake.open_table().update({"rate": "2"})
        lake.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False)
        with pytest.raises(TransientError, match="deletedFileRetentionDuration"):
            replica.session.look_up_rows(table, pa.table({"id": [1]}), position)


@pytest.mark.parametrize("comparison", [Comparison("name", "IS NULL"), Comparison("name", "IN", ("z",))])
def test_statistics_exclude_no_error_cell(lake, comparison):
    lake.create(pa.table({"id": [1, 2, 3], "name": pa.array([b"a", b"b\xfc", b"c"]).view(pa.string())}))
    source = lake.create_source()
    with Replica(source, [with_predicate(describe_with_errors(source, "rates"), comparison)]) as replica:
        replica.backfill()
        assert 2 in [row["id"] for row in replica.rows["rates"].values()]
