import json
import math
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from deltalake import WriterProperties

from crossfeed.model.changes import Operation
from crossfeed.sources import warehouse
from tests.sources.delta.lake import build_rates
from tests.sources.replica import Replica

pytestmark = pytest.mark.slow

LAYOUTS = {
    "plain": {},
    "partitioned": {"partition_by": ["zone"]},
    "column_mapping": {"properties": {"delta.columnMapping.mode": "name"}, "partition_by": ["zone"]},
}


def merge_rates(lake, rows):
    merger = lake.open_table().merge(rows, "t.id = s.id", source_alias="s", target_alias="t")
    merger.when_matched_update_all().when_not_matched_insert_all().when_not_matched_by_source_delete(
        "t.id < 12"
    ).execute()


@pytest.mark.parametrize(
    ("layout", "reads_every_version"),
    [("plain", True), ("partitioned", True), ("partitioned", False), ("column_mapping", True)],
)
def test_every_operation_is_replicated(lake, layout, reads_every_version):
    lake.create(build_rates(range(50)), **LAYOUTS[layout])
    operations = [
        lambda: lake.write(build_rates(range(50, 60))),
        lambda: lake.open_table().update({"rate": "rate + 1"}, predicate="id % 4 = 0"),
        lambda: lake.open_table().update({"id": "id + 1000"}, predicate="id = 7"),
        lambda: lake.open_table().update({"zone": "'south'"}, predicate="id = 9"),
        lambda: lake.open_table().delete("id % 5 = 0"),
        lambda: merge_rates(lake, build_rates(range(55, 70), 3.0)),
        lambda: lake.open_table().optimize.compact(),
        lambda: lake.open_table().delete("zone IS NULL"),
        lambda: lake.write(build_rates([300, 303], 4.0), mode="overwrite", predicate="zone = 'north'"),
        lambda: lake.open_table().restore(2),
        lambda: lake.write(build_rates(range(40, 80)), mode="overwrite"),
        lambda: lake.open_table().delete(),
        lambda: lake.write(build_rates(range(3))),
    ]
    with lake.follow() as replica:
        lake.assert_replicated(replica)
        for operation in operations:
            operation()
            if reads_every_version:
                replica.reopen()
                lake.assert_replicated(replica)
        lake.assert_replicated(replica)


def read_operations(replica):
    changes = replica.session.read_log(0).changes.get("rates")
    return (
        [] if changes is None else list(zip(changes.operations, changes.rows["id"].to_pylist(), strict=True))
    )


def test_rewrite_of_equal_rows_emits_only_the_difference(lake):
    lake.create(build_rates(range(10)))
    with lake.follow() as replica:
        lake.open_table().update({"rate": "rate"})
        assert read_operations(replica) == []
        lake.write(build_rates(range(1, 11)), mode="overwrite")
        assert read_operations(replica) == [(Operation.DELETE, 0), (Operation.UPSERT, 10)]
        lake.open_table().update({"id": "99"}, predicate="id = 5")
        assert read_operations(replica) == [(Operation.DELETE, 5), (Operation.UPSERT, 99)]


def test_file_that_one_commit_removes_twice_counts_once(lake):
    lake.create(build_rates(range(5)))
    with lake.follow() as replica:
        lake.write(build_rates(range(1, 6)), mode="overwrite")
        [removal], path = lake.read_actions(1, "remove"), lake.get_commit_path(1)
        path.write_text(f"{path.read_text().rstrip()}\n{json.dumps({'remove': removal})}")
        lake.assert_replicated(replica)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("operation", ["append", "update"])
def test_commit_that_a_writer_repeats_has_no_effect(lake, operation, is_restarted):
    lake.create(build_rates(range(5)))
    with lake.follow() as replica:
        if operation == "append":
            lake.write(build_rates([7]))
        else:
            lake.open_table().update({"id": "7"}, predicate="id = 1")
        lake.assert_replicated(replica)
        lake.get_commit_path(2).write_bytes(lake.get_commit_path(1).read_bytes())
        lake.open_table().delete("id = 7")
        if is_restarted:
            replica.reopen()
        lake.assert_replicated(replica)


def test_update_of_uncaptured_column_emits_nothing(lake):
    lake.create(build_rates(range(10)))
    source = lake.create_source()
    with Replica(source, [source.describe_table(["rates"]).schema.select_columns(["zone"])]) as replica:
        replica.backfill()
        lake.open_table().update({"rate": "7"})
        assert read_operations(replica) == []


def test_update_from_zero_to_negative_zero_is_not_consolidated_away(lake):
    lake.create(build_rates([1], 0.0))
    with lake.follow() as replica:
        lake.write(build_rates([1], -0.0), mode="overwrite")
        replica.catch_up()
        assert math.copysign(1, replica.rows["rates"][(1,)]["rate"]) == -1


def test_columns_named_like_internal_ones_and_composite_key(lake):
    def build_rows(keys):
        return pa.table({"weight": keys, 'c0 "x".y': ["a"] * len(keys), "c0": keys, "batch": keys})

    lake.create(build_rows([1, 2]), primary_key=['c0 "x".y', "WEIGHT"])
    with lake.follow() as replica:
        lake.write(build_rows([2, -3]), mode="overwrite")
        lake.assert_replicated(replica)


def test_large_commit_spans_batches_and_restart_inside_it_loses_nothing(lake, monkeypatch):
    monkeypatch.setattr(warehouse, "BATCH_BYTE_COUNT", 50_000)
    lake.create(build_rates(range(5000)))
    with lake.follow(chunk_row_count=5000) as replica:
        lake.write(build_rates(range(2500, 30_000), 2.0), mode="overwrite")
        assert not replica.read_batch()
        assert not replica.read_batch()
        replica.reopen()
        lake.assert_replicated(replica)


def test_backfill_reads_start_version_while_table_changes(lake):
    lake.create(build_rates(range(100)), writer_properties=WriterProperties(max_row_group_size=45))
    # The files have random names. This one shares no chunk, whichever comes first.
    lake.write(build_rates(range(100, 107)))
    chunk_count = 0

    def change_table_and_restart():
        nonlocal chunk_count
        chunk_count += 1
        lake.open_table().update({"id": "id + 1000"}, predicate=f"id = {100 - chunk_count}")
        replica.reopen()
        replica.read_batch()

    with lake.create_replica(chunk_row_count=20) as replica:
        replica.backfill(change_table_and_restart)
        lake.assert_replicated(replica)
    assert chunk_count == 7


def test_empty_partitioned_table_is_backfilled(lake):
    lake.create(build_rates([]), partition_by=["zone"])
    with lake.follow() as replica:
        lake.assert_replicated(replica)
        lake.write(build_rates(range(3)))
        lake.assert_replicated(replica)


def test_every_checkpoint_equals_its_version_under_concurrent_writes(lake):
    lake.create(build_rates(range(20), 0.0))

    def write_versions():
        for _ in range(15):
            lake.open_table().update({"rate": "rate + 1"})

    with lake.follow() as replica, ThreadPoolExecutor() as executor:
        writer = executor.submit(write_versions)

        def check_version():
            version = int(replica.checkpoint.position.text)
            assert [row["rate"] for row in replica.rows["rates"].values()] == [version] * 20
            return version == 15

        replica.read_until(check_version)
        writer.result()


def test_offset_rises_when_table_set_changes(lake):
    for name in ("rates", "fuel", "new"):
        lake.create(build_rates([0]), name)
    for key in (1, 2, 3):
        lake.write(build_rates([key]), "fuel")
    with lake.follow(["rates", "fuel"]) as replica:
        position = replica.checkpoint.position
        assert (position.text, position.table_texts) == ("fuel=3,rates=0", {"rates": "0", "fuel": "3"})
        del replica.tables["fuel"]
        replica.reopen()
        lake.assert_replicated(replica)
        assert replica.checkpoint.position.text == "0"
        assert replica.checkpoint.position.offset == position.offset + 1
        replica.tables["new"] = replica.source.describe_table(["new"]).schema
        lake.write(build_rates([1]))
        replica.reopen()
        replica.backfill()
        lake.assert_replicated(replica)
        assert replica.checkpoint.position.offset == position.offset + 3


def test_idle_poll_request_count_is_independent_of_log_length(lake):
    lake.create(build_rates([0]))
    with lake.follow() as replica:
        for version in range(1, 1001):
            lake.get_commit_path(version).write_text(f'{{"commitInfo": {{"timestamp": {version}}}}}')
        lake.assert_replicated(replica)
        with replica.source.context.meter.attribute_to("log") as traffic:
            replica.read_batch(0)
        assert traffic["query_count"] == 2
