"""The recovery of a pipeline with every type of source, query nodes and an export."""

import shutil

import pytest

from crossfeed.cli.status import fetch_status
from crossfeed.config.loader import load_config
from crossfeed.storage.export_record import read_export_records
from crossfeed.storage.history import GENERATIONS_PER_ERA, NUMBERS_PER_ERA, list_history_copies
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.environment import FreightEnvironment
from tests.cli.support import list_replication_objects, run_command
from tests.system.pipeline.checks import SampleLog
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.mark.parametrize("loss", ["lost file", "outdated file and corrupt copy"])
def test_views_and_the_export_go_on_after_the_metadata_file_is_restored(tmp_path, loss):
    def get_exported_version():
        record = read_export_records(open_storage(config).metadata, config).get("freight")
        return record.head.view_version if record and record.head and not record.error else 0

    def run_until_exported():
        last_version = samples.read_view("freight").version
        pipeline.wait_for(lambda: get_exported_version() > last_version)

    def read_generations():
        return pipeline.query("SELECT source, shard, generation FROM crossfeed.positions ORDER BY 1, 2")

    with FreightEnvironment() as environment:
        environment.write_config('[views.freight.export]\nurl = "lake"\ninterval_seconds = 0.5')
        config, [url] = load_config(environment.config_path), environment.dataset.urls["erp"]
        pipeline = ObservedPipeline(environment.config_path, query_node_count=2)
        samples, metadata_path = SampleLog(environment, pipeline), config.local_directory / "metadata.sqlite3"
        with pipeline:
            with environment.create_load():
                run_until_exported()
                assert pipeline.stop() == 0
                for path in config.local_directory.glob("metadata.sqlite3*"):
                    shutil.copy(path, tmp_path)
                pipeline.start()
                run_until_exported()
                run_until_exported()
                replication_objects = list_replication_objects(url)
                generations, objects = read_generations(), open_storage(config).objects
                pipeline.kill()
                log_size = len(pipeline.log_path.read_text())
                for path in config.local_directory.glob("metadata.sqlite3*"):
                    path.unlink()
                if loss == "lost file":
                    result = run_command("restore", environment.config_path, "--yes")
                    assert "view freight: SELECT" in result.stdout and "Restored" in result.stdout, result
                else:
                    metadata_path.write_bytes((tmp_path / metadata_path.name).read_bytes())
                if is_reloaded := "corrupt" in loss:
                    objects.put(list_history_copies(objects)[-1][1], b"corrupt")
                pipeline.start()
                assert (samples.read_view("freight").version > NUMBERS_PER_ERA) == is_reloaded
                if is_reloaded:
                    assert min(generation for *_, generation in read_generations()) >= GENERATIONS_PER_ERA
                run_until_exported()
                if not is_reloaded:
                    assert read_generations() == generations
                    causes = {
                        item.cause
                        for source in fetch_status(open_storage(config)).sources
                        for item in source.egress
                        if item.source_byte_count
                    }
                    assert causes.isdisjoint({"backfill", "repair"})
                    assert "exported all" not in pipeline.log_path.read_text()[log_size:]
            samples.check_all()
        assert list_replication_objects(url) == replication_objects
        assert ("the definitions are the backup's" in pipeline.log_path.read_text()) == is_reloaded
