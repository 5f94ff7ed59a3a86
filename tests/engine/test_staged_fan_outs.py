"""Staged fan-outs in random views, while the other tables change, against DuckDB after every step."""

from random import Random

import pytest
from msgspec.structs import replace

from crossfeed.engine.dimensions import find_dimension_groups
from crossfeed.model.fan_outs import FanOut
from tests.engine.random_view import RandomView

STEP_COUNT = 16


def create_view_with_dimensions(random):
    """Return a view in which each table has a source of its own, with the table's name."""
    while True:
        view = RandomView(random)
        mirrors = [replace(m, table=replace(m.table, source=m.table.name)) for m in view.plan.mirrors]
        view.plan = replace(view.plan, mirrors=tuple(mirrors))
        if groups := find_dimension_groups(view.plan):
            return view, groups


@pytest.mark.parametrize("seed", range(40))
def test_every_step_shows_one_snapshot_of_the_held_tables(seed):
    random = Random(seed)
    view, groups = create_view_with_dimensions(random)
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
