"""Exports of a running pipeline under load, checked against the oracle."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from crossfeed.cli.check import check_pipeline
from crossfeed.cli.status import fetch_status
from crossfeed.config.loader import load_config
from crossfeed.storage.export_record import read_export_records
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.record import parse_position
from tests.export.readers import READERS, count_text_rows, open_table
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

TIERS_SQL = "SELECT o.status, t.tier{} FROM crm.tiers t JOIN erp.orders o USING (customer_id)"
EXPORT_SECTIONS = """
[views.freight.export]
url = "s3://crossfeed/freight/"
interval_seconds = 0.5
retention_seconds = 15
[views.freight.export.options]
endpoint = "{endpoint}"
region = "{region}"
access_key_id = "{access_key_id}"
secret_access_key = "${{EXPORT_SECRET}}"

[views.tiers.export]
url = "lake/tiers"
interval_seconds = 0.5
retention_seconds = 15

[views.refused.export]
url = "."
"""


@pytest.fixture
def environment(minio, monkeypatch):
    monkeypatch.setenv("EXPORT_SECRET", minio.options["secret_access_key"])
    views = {"tiers": TIERS_SQL.format(""), "refused": "FROM crm.tiers"}
    with FreightEnvironment(extra_views=views) as environment:
        environment.write_config()
        yield environment


def read_operations(export):
    """Return the operation of each retained version, by version.

    Garbage collection can delete a commit between the client's listing and its read. The next listing lacks
    that commit, so it is an error if the same commit is missing twice.
    """
    missing_names = set()
    while True:
        try:
            return {entry["version"]: entry["operation"] for entry in open_table(export).history()}
        except FileNotFoundError as error:
            match = re.search(r"\d{20}\.json", str(error))
            if not match or match[0] in missing_names:
                raise
            missing_names.add(match[0])


def read_sample(export, read_rows):
    """Return the positions and rows of the latest version."""
    while True:
        commit = next(open_table(export).history(1))
        try:
            rows = read_rows(export, commit["version"])
            break
        except Exception:
            # On a loaded machine, a read can outlast the retention.
            if commit["version"] in read_operations(export):
                raise
    shards = json.loads(commit["userMetadata"])["positions"]
    return {(s["source"], s["shard"]): parse_position(s["source"], s["position"]) for s in shards}, rows


def test_tables_match_the_oracle_through_a_crash_an_edit_and_garbage_collection(environment, minio):
    def reload_config(sections):
        environment.write_config(sections.format(**minio.options))
        assert pipeline.reload()
        return load_config(environment.config_path)

    def get_head(name):
        record = read_export_records(storage.metadata, config).get(name)
        return record and record.complete_at and record.head

    def sample_table(name):
        for read_rows in READERS:
            pipeline.wait_for(lambda old=get_head(name): get_head(name) != old)  # noqa: B008
            samples[name].append(read_sample(config.exports[name], read_rows))

    def sample_tables():
        with ThreadPoolExecutor() as executor:
            list(executor.map(sample_table, samples))

    def is_maintained(name):
        operations = read_operations(config.exports[name])
        return 0 not in operations and "OPTIMIZE" in operations.values()

    samples = {"freight": [], "tiers": []}
    with ObservedPipeline(environment.config_path) as pipeline, environment.create_load():
        pipeline.wait_until_served("freight")
        assert "exporter" not in pipeline.get_role_processes()
        config = reload_config(EXPORT_SECTIONS)
        storage = open_storage(config)
        sample_tables()
        pipeline.kill_role("exporter")
        old_build = get_head("tiers").build
        environment.views["tiers"] = TIERS_SQL.format(", o.due_date")
        reload_config(EXPORT_SECTIONS)
        for _ in range(20):
            sample_tables()
            if samples["tiers"][-1][1].num_columns == 3 and all(map(is_maintained, samples)):
                break
        else:
            pytest.fail(pipeline.log_path.read_text())
        assert get_head("tiers").build > old_build

        errors = {item.view_name: item.error for item in fetch_status(storage).exports if item.error}
        assert list(errors) == ["refused"] and "that this pipeline did not write" in errors["refused"]
        assert [result.subject for result in check_pipeline(config) if result.errors] == ["export of refused"]
        reload_config("")
        pipeline.wait_for(lambda: "exporter" not in pipeline.get_role_processes())
    assert minio.options["secret_access_key"] not in pipeline.log_path.read_text()

    environment.views["old_tiers"] = TIERS_SQL.format("")
    with environment.open_oracle() as oracle:
        for name, table_samples in samples.items():
            previous = {}
            for positions, rows in table_samples:
                view_name = "old_tiers" if rows.num_columns == 2 else name
                assert count_text_rows(rows) == oracle.compute_rows(view_name, positions)
                assert all(positions[key] >= value for key, value in previous.items())
                previous = positions
