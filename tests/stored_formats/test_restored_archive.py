"""A backup of the metadata from before an upgrade, restored after it."""

import shutil

import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.history import NUMBERS_PER_ERA
from crossfeed.storage.pipeline_storage import open_storage
from tests.stored_formats.archive import append_rows, extract_archive, read_tables, wait_until_exact
from tests.system.rebuild.support import ObservedPipeline


@pytest.mark.parametrize("name", ["format-1", "format-2"])
def test_views_are_loaded_again_without_the_backups_objects(tmp_path, name):
    extract_archive(name, tmp_path)
    extract_archive(name, tmp_path / "backup")
    old_paths = [path for path in tmp_path.glob("data/*/views/**/*") if path.is_file()]
    append_rows(tmp_path, "orders", 500, 600)
    with ObservedPipeline(tmp_path / "crossfeed.toml") as pipeline:
        wait_until_exact(pipeline, read_tables(tmp_path))
        assert open_storage(load_config(pipeline.config_path)).era == 0
        assert pipeline.stop() == 0
        for path in [*old_paths, *tmp_path.glob("data/metadata.sqlite3*")]:
            path.unlink(missing_ok=True)  # Compaction replaces the objects sooner or later.
        for path in tmp_path.glob("backup/data/metadata.sqlite3*"):
            shutil.copy(path, tmp_path / "data")
        pipeline.start()
        wait_until_exact(pipeline, read_tables(tmp_path))
        assert pipeline.query("SELECT min(version) FROM crossfeed.positions") > [(NUMBERS_PER_ERA,)]
