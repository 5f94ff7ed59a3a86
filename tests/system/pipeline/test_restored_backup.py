"""The recovery of a pipeline with every type of source, query nodes and an export."""

import shutil

from crossfeed.cli.status import fetch_status
from crossfeed.config.loader import load_config
from crossfeed.storage.export_record import read_export_records
from crossfeed.storage.history import GENERATIONS_PER_ERA, NUMBERS_PER_ERA
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.freight.environment import FreightEnvironment
from tests.cli.support import list_replication_objects
from tests.system.pipeline.checks import SampleLog
from tests.system.rebuild.support import ObservedPipeline


def test_views_and_the_export_go_on_after_the_metadata_file_is_restored(tmp_path):
    def get_exported_version():
        record = read_export_records(open_storage(config).metadata, config).get("freight")
        return record.head.view_version if record and record.head and not record.error else 0

    def run_until_exported():
        last_version = samples.read_view("freight").version
        pipeline.wait_for(lambda: get_exported_version() > last_version)

    def has_export_error():
        status = fetch_status(open_storage(config))
        return any("delete everything in this one" in (item.error or "") for item in status.exports)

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
                assert pipeline.stop() == 0
                metadata_path.write_bytes((tmp_path / metadata_path.name).read_bytes())
                metadata_path.with_name("metadata.sqlite3-revision").unlink()
                pipeline.start()
                assert samples.read_view("freight").version > NUMBERS_PER_ERA
                assert min(pipeline.query("SELECT generation FROM crossfeed.positions")) >= (
                    GENERATIONS_PER_ERA,
                )
                pipeline.wait_for(has_export_error)
                shutil.rmtree(config.exports["freight"].url)
                run_until_exported()
            samples.check_all()
        assert list_replication_objects(url) == replication_objects
        assert "the definitions are the backup's" in pipeline.log_path.read_text()
