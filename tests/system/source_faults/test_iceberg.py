"""A pipeline on Iceberg, from `init` through a rollback, a new type and an expired snapshot to `verify`."""

import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pytest
from pyiceberg.types import LongType

from tests.sources.iceberg.warehouse import Warehouse
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]


def test_view_stays_exact(tmp_path):
    warehouse = Warehouse(tmp_path / "lake")
    table = warehouse.create_table(pa.schema({"id": pa.int64(), "amount": pa.int32()}))
    path, argument = tmp_path / "crossfeed.toml", f"lake=iceberg+{warehouse.url}?namespace=finance"

    def overwrite(*amounts):
        rows = pa.table({"id": range(len(amounts)), "amount": amounts})
        table.overwrite(rows.cast(table.schema().as_arrow()))

    overwrite(1, 2)
    first_id = table.current_snapshot().snapshot_id
    subprocess.run([sys.executable, "-m", "crossfeed", "init", argument, "--output", path], check=True)
    with ObservedPipeline(path, worker_count=1) as pipeline:

        def wait_for_amounts(*amounts):
            expected = list(enumerate(amounts))
            pipeline.wait_for(lambda: pipeline.query("SELECT * FROM lake_items ORDER BY id") == expected)

        wait_for_amounts(1, 2)
        overwrite(3)
        position = f"items={table.current_snapshot().sequence_number}"
        pipeline.query("SELECT crossfeed.wait_for('lake', %s)", position)
        assert pipeline.query("SELECT amount, position FROM lake_items, crossfeed.positions") == [
            (3, position)
        ]
        table.manage_snapshots().rollback_to_snapshot(first_id).commit()
        wait_for_amounts(1, 2)
        assert pipeline.read_generations("lake_items", "lake") == [2]
        table.update_schema().update_column("amount", LongType()).commit()
        overwrite(2**40, 5)
        wait_for_amounts(2**40, 5)
        pipeline.stop()
        Path(table.current_snapshot().manifest_list.removeprefix("file://")).rename(tmp_path / "expired")
        table.manage_snapshots().set_current_snapshot(first_id).commit()
        pipeline.start()
        wait_for_amounts(1, 2)
        pipeline.run_command("check")
        pipeline.run_command("verify")
