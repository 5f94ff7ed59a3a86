"""The engine's staged fan-outs, applied to a gateway that keeps folding overlays into copies of the table."""

import itertools

import pyarrow as pa

from crossfeed.model.fan_outs import FanOut
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.schema import Column
from crossfeed.serving.store.compaction import Compaction
from crossfeed.serving.store.tables import TableDelta, TableLayout
from tests.engine.rated_orders import RatedOrders
from tests.serving.gateway import build_status, wait_until


def test_rows_stay_exact_when_the_table_is_copied_at_any_step(gateway):
    def get_table():
        return database.get_latest_views()["costs"].table

    def apply_step(fan_out=None, **changes):
        deltas, fan_out = view.apply_step(fan_out, **changes)
        delta = TableDelta(
            pa.concat_tables(delta.deleted for delta in deltas).drop_columns(PARTITION_COLUMN),
            [delta.inserted.drop_columns(PARTITION_COLUMN) for delta in deltas],
            [table for delta in deltas for table in delta.patches],
            view.cluster.hidden_tag,
        )
        database.apply_deltas(build_status("costs"), [delta])
        assert connection.execute("FROM costs ORDER BY id").fetchall() == view.compute_expected_rows()
        return fan_out

    view, database, values = RatedOrders(), gateway.database, itertools.count(2)
    layout = TableLayout(view.plan.columns, 1, ((2,),), has_tags=True)
    database.expose_table(build_status("costs"), database.load_table(layout, []))
    with gateway.connect() as connection:
        apply_step(orders=[(key, key % 3, 1) for key in range(90)], rates=[(0, 1, 1), (1, 1, 1)])
        for copied_step in range(4):
            apply_step(rates=[(0, view.rates[0][0], next(values))])  # Only an overlay's column changes.
            fan_out = FanOut(view.next_row_id, view.relations)
            changes = {"rates": [(0, next(values), next(values))]}
            for step in itertools.count():
                fan_out, changes = apply_step(fan_out, orders=[(step, 0, next(values))], **changes), {}
                if step == copied_step:
                    wait_until(lambda: not get_table().state.overlays[0].entries.num_rows)
                if fan_out is None:
                    break
            assert step >= 3 and get_table().state.row_count == 90


def test_copy_that_spans_the_switch_drops_the_old_rows(gateway, monkeypatch):
    def copy_rows_and_switch(*arguments):
        yield from copy_rows(*arguments)
        patch = pa.table({"tag": [-7], "sequence": [9]})
        database.apply_deltas(build_status("costs"), [TableDelta(no_keys, [], [patch], hidden_tag=0)])

    database, copy_rows = gateway.database, Compaction.copy_rows
    monkeypatch.setattr(Compaction, "copy_rows", copy_rows_and_switch)
    rows = pa.table({"key": [-1, 1, 2], "cost": [10, 11, 20], "reference": [1, 1, 2], "tag": [-7, 7, 0]})
    no_keys = rows.select(["key"])[:0]
    table = database.load_table(TableLayout((Column("cost", "BIGINT"),), 1, ((0,),), True), [rows], 7)
    database.expose_table(build_status("costs"), table)
    with gateway.connect() as connection:
        assert connection.execute("FROM costs ORDER BY cost").fetchall() == [(10,), (20,)]
        overlay_patch = pa.table({"ref0": [2], "sequence": [8], "c0": [21]})
        database.apply_deltas(build_status("costs"), [TableDelta(no_keys, [], [overlay_patch])])
        wait_until(lambda: database.get_latest_views()["costs"].table is not table)
        assert connection.execute("FROM costs ORDER BY cost").fetchall() == [(11,), (21,)]
