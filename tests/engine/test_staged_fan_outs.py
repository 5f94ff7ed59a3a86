"""Staged fan-outs in random views, while the other tables change, against DuckDB after every step."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from crossfeed.engine.dimensions import find_dimension_groups
from crossfeed.engine.partitioning import find_spreadable_relations
from crossfeed.model.fan_outs import FanOut
from crossfeed.planner.planner import plan_view
from tests.engine.random_view import RandomView
from tests.engine.rated_orders import SLICE_ROW_COUNT, VIEW_SQL, RatedOrders, describe_table

STEP_COUNT = 16
HOT_KEY_SQL = """SELECT a.id, b.u, c.name, c.d + a.d AS total FROM db.t0 a
    LEFT JOIN db.t1 b ON b.n = a.n LEFT JOIN db.t2 c ON c.k = b.k"""


def create_view_with_dimensions(random, sql):
    """Return a view in which each table has a source of its own, with the table's name."""
    while True:
        view = RandomView(random, sql=sql)
        mirrors = [replace(m, table=replace(m.table, source=m.table.name)) for m in view.plan.mirrors]
        view.plan = replace(view.plan, mirrors=tuple(mirrors))
        if (groups := find_dimension_groups(view.plan)) and (not sql or find_spreadable_relations(view.plan)):
            return view, groups


@pytest.mark.parametrize("seed", range(48))
def test_every_step_shows_one_snapshot_of_the_held_tables(seed):
    random = Random(seed)
    view, groups = create_view_with_dimensions(random, HOT_KEY_SQL if seed >= 40 else None)
    cluster, fan_out = view.create_cluster(view.plan), None
    results = cluster.apply(view.change_tables(is_first_step=True))
    for _ in range(STEP_COUNT):
        if fan_out is None:
            group = random.choice(groups)
            fan_out = FanOut(max(result.next_row_id for result in results), group.relations)
        elif random.random() < 0.1:
            fan_out = fan_out.cancel()
        reads_all_logs = fan_out.watermark == fan_out.next_watermark == 0
        changes = view.change_tables(
            skipped_names=() if reads_all_logs else group.sources,
            held_names=() if fan_out.is_ending else group.sources,
        )
        if random.random() < 0.2:
            cluster.run_step(changes, fan_out=fan_out, slice_row_count=1)
            cluster.roll_back()
        results = cluster.run_step(changes, fan_out=fan_out, slice_row_count=1)
        cluster.commit()
        if not fan_out.is_starting or random.random() < 0.8:
            # Any lower limit is valid. One above the tag also covers rows newer than the fan-out.
            limit = fan_out.next_watermark + random.randint(1, fan_out.tag)
            limits = [result.watermark_limit for result in results] + [limit] * (random.random() < 0.5)
            fan_out = fan_out.advance_watermark(limits)
        cluster.hidden_tag = fan_out.tag if fan_out else 0
        view.assert_exact(cluster)
        cluster.assert_one_value_per_reference()


def test_only_a_large_change_that_no_overlay_covers_is_rejected():
    view = RatedOrders()
    view.apply_step(orders=[(key, min(key // 99, 2), 1) for key in range(200)], rates=[(0, 1, 1), (2, 1, 1)])
    for rate, is_expected in (((0, 2, 1), True), ((1, 1, 1), True), ((0, 1, 2), False), ((2, 2, 1), False)):
        assert any(result.rejected_relation for result in view.run_step(rates=[rate])) == is_expected
        view.cluster.roll_back()


def test_each_step_is_bounded_and_exchanges_no_joined_row():
    view = RatedOrders()
    view.apply_step(orders=[(key, 0, key) for key in range(300)])
    view.cluster.exchanged_relations.clear()
    _, fan_out = view.apply_step(FanOut(view.next_row_id, view.relations), rates=[(0, 5, 1)])
    while fan_out:
        deltas, fan_out = view.apply_step(fan_out)
        assert max(map(len, deltas)) <= 3 * SLICE_ROW_COUNT
        assert (
            sorted(tuple(row.values()) for row in view.cluster.read_view().to_pylist())
            == view.compute_expected_rows()
        )
    assert view.cluster.exchanged_relations == {"warehouse_rates", *view.relations}
    assert all(
        np.count_nonzero(item.relations[view.relations[0]].states) == 1 for item in view.cluster.dataflows
    )


def test_dimension_in_the_source_of_a_partitioned_table_is_not_staged():
    plan = plan_view("view", {"view": VIEW_SQL.replace("warehouse.", "erp.")}, describe_table)
    assert find_dimension_groups(plan) == []
