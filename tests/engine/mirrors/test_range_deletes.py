"""Range deletes between random changes of one step, against DuckDB."""

from dataclasses import replace
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.columnar.zone_map import ZONE_SLOT_COUNT
from crossfeed.engine.mirrors.resolve import MirrorResolver
from crossfeed.model.cell_errors import CellError, get_error_column_name
from crossfeed.model.changes import Changes, RangeDelete, concatenate_changes, decode_changes, encode_changes
from crossfeed.model.predicates import Comparison
from crossfeed.model.schema import RAW_KEY_COLUMN, Column, TableDescription, TableSchema
from crossfeed.planner.planner import plan_view
from tests.engine.local_cluster import LocalCluster
from tests.engine.random_tables import COLUMNS, RandomTable
from tests.engine.random_view import RandomView

pytestmark = pytest.mark.slow


class PartitionedTable(RandomTable):
    def apply_random_changes(self, change_count):
        batches = [super().apply_random_changes(change_count)]
        for _ in range(self._random.randrange(3)):
            batches += [self._delete_random_range(), super().apply_random_changes(change_count // 2)]
        return {
            shard: concatenate_changes([batch[shard] for batch in batches if shard in batch])
            for shard in set().union(*batches)
        }

    def _delete_random_range(self):
        shard, name = self._random.randrange(len(self.shards)), self._random.choice(self.schema.primary_key)
        value = self._random.choice(COLUMNS[name][1])
        self.shards[shard] = {key: row for key, row in self.shards[shard].items() if row[name] != value}
        range_delete = RangeDelete(0, ((Comparison(name, "IN", (str(value),)),),))
        empty = Changes.from_rows(self.schema.arrow_schema.empty_table())
        return {shard: decode_changes(encode_changes(replace(empty, range_deletes=(range_delete,))))}


@pytest.mark.parametrize("seed", range(25))
def test_view_is_exact_after_range_deletes(seed):
    view = RandomView(Random(seed), table_class=PartitionedTable)
    cluster = view.create_cluster(view.plan)
    for step in range(6):
        cluster.apply(view.change_tables(is_first_step=step == 0))
        view.assert_exact(cluster)


@pytest.mark.parametrize(
    ("sql_type", "dtype"),
    [("BIGINT", "int64"), ("SMALLINT", "int16"), ("DATE", "datetime64[D]"), ("TIMESTAMP", "datetime64[us]")],
)
def test_range_delete_reads_only_the_zones_of_its_rows(sql_type, dtype, monkeypatch):
    table = TableSchema("db", "orders", (Column("id", "BIGINT"), Column("day", sql_type)), ("id", "day"))
    plan = plan_view("view", {"view": "SELECT id FROM db.orders"}, lambda *_: TableDescription(table, 10**8))
    cluster, channel = LocalCluster(plan, 2), (plan.mirrors[0].name, 0)
    ids = np.arange(20_000)
    days = ids // 500 - 20
    rows = pa.table([ids, days.astype(dtype)], schema=table.arrow_schema)
    cluster.apply({channel: Changes.from_rows(rows)})
    read_counts, read_column = [], MirrorResolver.read_column

    def count_reads(resolver, name, slots):
        read_counts.append(len(slots))
        return read_column(resolver, name, slots)

    def compare_day(operator, *values):
        return Comparison("day", operator, tuple(map(str, np.array(values).astype(dtype))))

    monkeypatch.setattr(MirrorResolver, "read_column", count_reads)
    # Each predicate runs twice, since a scan narrows the bounds that a rollback must still satisfy.
    for predicate, is_deleted in 2 * [
        (((compare_day(">=", -1),), (compare_day("<", 1),)), (days >= -1) & (days < 1)),
        (((compare_day("<=", -20), compare_day(">", 18)),), (days <= -20) | (days > 18)),
        (((compare_day("IN", 7, 8),),), np.isin(days, [7, 8])),
        (((compare_day(">", 100),),), days > 100),
    ]:
        read_counts.clear()
        changes = replace(Changes.from_rows(rows[:0]), range_deletes=(RangeDelete(0, predicate),))
        cluster.run_step({channel: changes})
        assert sorted(cluster.read_view()["id"].to_pylist()) == ids[~is_deleted].tolist()
        assert max(read_counts, default=0) <= is_deleted.sum() + 2 * ZONE_SLOT_COUNT
        cluster.roll_back()


def test_timestamp_past_the_range_of_its_type_is_in_the_last_partition():
    table = TableSchema("db", "orders", (Column("id", "BIGINT"), Column("day", "TIMESTAMP")), ("id", "day"))
    description = TableDescription(table, 10**8, fallible_columns=frozenset(["day"]))
    plan = plan_view("view", {"view": "SELECT id FROM db.orders"}, lambda *_: description)
    cluster, [mirror] = LocalCluster(plan, 2), plan.mirrors
    row = {"id": 1, get_error_column_name("day"): CellError.OUT_OF_RANGE, RAW_KEY_COLUMN.name: "late"}
    rows = pa.Table.from_pylist([row], mirror.table.arrow_schema)
    cluster.apply({(mirror.name, 0): Changes.from_rows(rows)})
    for operator, expected_count in (("<", 1), (">=", 0)):
        range_delete = RangeDelete(0, ((Comparison("day", operator, ("2030-01-01",)),),))
        cluster.apply({(mirror.name, 0): replace(Changes.from_rows(rows[:0]), range_deletes=(range_delete,))})
        assert len(cluster.read_view()) == expected_count
