"""Layers that are corrupted while the workers hold their rows."""

import pytest

from tests.system.rebuild.test_lost_objects import shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

__all__ = ["shop"]


def create_notes(shop):
    shop.execute("CREATE TABLE archive (id int PRIMARY KEY, note text)")
    shop.execute("INSERT INTO archive SELECT n, md5(n::text) FROM generate_series(1, 5000) n")
    shop.views["notes"] = "SELECT id, note FROM shop.archive"
    shop.write_config()


def corrupt_layers(shop, directory):
    """Return the build whose layers now hold zeros."""
    [build] = shop.pipeline.list_builds("notes")
    for path in list(directory.glob(f"data/*/views/builds/{build}/*")):
        if "manifest" not in path.name:
            path.write_bytes(bytes(path.stat().st_size))
    return build


@pytest.mark.parametrize("reader", ["capture", "gateway"])
def test_view_is_rebuilt_when_another_role_meets_a_corrupt_layer(shop, tmp_path, reader):
    create_notes(shop)
    with shop.pipeline as pipeline:
        shop.wait_until_exact()
        corrupt_layers(shop, tmp_path)
        if reader == "gateway":
            pipeline.kill_role("gateway")
            shop.execute("DELETE FROM archive WHERE id = 1")
        else:
            shop.execute("ALTER TABLE archive ALTER note TYPE text USING upper(note)")
        shop.execute("INSERT INTO orders VALUES (2)")
        shop.wait_until_exact("ids", "notes")
