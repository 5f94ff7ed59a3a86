"""A backup of the metadata from before an upgrade, restored after it."""

import shutil

import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.history import NUMBERS_PER_ERA, list_history_copies
from crossfeed.storage.pipeline_storage import open_storage
from tests.stored_formats.archive import append_rows, extract_archive, read_tables, wait_until_exact
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.mark.parametrize(
    ("name", "is_reloaded"), [("format-1", True), ("format-2", True), ("format-1", False)]
)
def test_views_go_on_without_the_backups_objects(tmp_path, name, is_reloaded):
    """With `is_reloaded` the last copy of the records is corrupt."""
    extract_archive(name, tmp_path)
    extract_archive(name, tmp_path / "backup")
    old_paths = [path for path in tmp_path.glob("data/*/views/**/*") if path.is_file()]
    append_rows(tmp_path, "orders", 500, 600)
    with ObservedPipeline(tmp_path / "crossfeed.toml") as pipeline:
        wait_until_exact(pipeline, read_tables(tmp_path))
        storage = open_storage(load_config(pipeline.config_path))
        assert storage.era == 0
        [(version,)] = pipeline.query("SELECT min(version) FROM crossfeed.positions")
        assert pipeline.stop() == 0
        if is_reloaded:
            storage.objects.put(list_history_copies(storage.objects)[-1][1], b"corrupt")
        for path in [*(old_paths if is_reloaded else ()), *tmp_path.glob("data/metadata.sqlite3*")]:
            path.unlink(missing_ok=True)  # Compaction replaces the objects sooner or later.
        for path in tmp_path.glob("backup/data/metadata.sqlite3*"):
            shutil.copy(path, tmp_path / "data")
        pipeline.start()
        wait_until_exact(pipeline, read_tables(tmp_path))
        [(new_version,)] = pipeline.query("SELECT min(version) FROM crossfeed.positions")
        assert new_version >= version and (new_version > NUMBERS_PER_ERA) == is_reloaded
