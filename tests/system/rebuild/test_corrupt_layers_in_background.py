"""Corrupt layers that only the exporter or a compactor reads. The view itself keeps advancing."""

import pytest
from deltalake import DeltaTable

from tests.system.rebuild.test_corrupt_layers import corrupt_layers, create_notes
from tests.system.rebuild.test_lost_objects import shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

__all__ = ["shop"]


def test_view_is_rebuilt_when_the_exporter_meets_a_corrupt_layer(shop, tmp_path):
    create_notes(shop)
    table_path = str(tmp_path / "export")
    with shop.pipeline as pipeline:
        shop.wait_until_exact()
        with pipeline.pause_role("compactor"):
            build = corrupt_layers(shop, tmp_path)
            with pipeline.config_path.open("a") as file:
                file.write(f'[views.notes.export]\nurl = "{table_path}"\n')
            assert pipeline.reload()
            pipeline.wait_for(lambda: max(pipeline.list_builds("notes")) > build)
        pipeline.wait_for(
            lambda: DeltaTable.is_deltatable(table_path) and DeltaTable(table_path).count() == 5000
        )


def test_view_is_rebuilt_when_a_merge_meets_a_corrupt_layer(shop, tmp_path):
    def is_replaced_after_update():
        shop.execute("UPDATE archive SET note = md5(note)")
        return max(pipeline.list_builds("notes")) > build

    create_notes(shop)
    with shop.pipeline as pipeline:
        shop.wait_until_exact()
        build = corrupt_layers(shop, tmp_path)
        pipeline.wait_for(is_replaced_after_update)
        shop.wait_until_exact()
