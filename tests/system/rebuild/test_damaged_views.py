"""`crossfeed verify --repair` on a view whose stored rows are wrong."""

import pyarrow as pa
import pytest

from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from tests.system.pipeline.checks import SampleLog
from tests.system.pipeline.damage import StoredRows, run_verify
from tests.system.rebuild.support import ObservedPipeline
from tests.system.rebuild.test_access_paths import LOOKUP_VIEWS, SIZE, read_paths

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.fixture(scope="module")
def environment():
    with FreightEnvironment(
        FreightSize(orders=40_000, shipments=6_000), shard_counts={"erp": 2}
    ) as environment:
        yield environment


def count_order_egress(environment):
    return sum(proxy.get_byte_counts().from_server for proxy in environment.proxies["erp"])


def plant_wrong_rows(pipeline, relation, column_name, value):
    """Change one row, delete another, and store a third twice."""
    pipeline.kill()
    stored = StoredRows(pipeline.config_path, relation)
    changed = stored.set_column(stored.rows[:1], column_name, [value])
    repeated = stored.set_column(stored.rows[2:3], "id0", [1 << 50])
    stored.commit_layer([stored.rows[:2]], [changed, repeated])
    pipeline.start()


def repair_view(pipeline, *findings):
    exit_code, output = run_verify(pipeline.config_path, "--repair", "--view", "freight")
    before, _, after = output.partition("Repaired.")
    assert exit_code == 0 and "No differences." in after, output
    assert all(finding in before for finding in findings), output


def test_wrong_mirror_rows_are_repaired_without_a_reload(environment, pipeline):
    load_size, log = count_order_egress(environment), SampleLog(environment, pipeline)
    expected_rows = log.read_view("freight").rows
    plant_wrong_rows(pipeline, "erp_orders", "amount", -1)
    repair_view(pipeline, "amount is -1.00 in the mirror", "but not in the mirror", "more than once")
    assert count_order_egress(environment) - load_size < load_size / 5
    assert log.read_view("freight").rows == expected_rows


def test_wrong_view_rows_are_repaired_under_load(environment, pipeline):
    log = SampleLog(environment, pipeline)
    log.read_view("freight")
    plant_wrong_rows(pipeline, "view", "amount", -1)
    with environment.create_load():
        repair_view(pipeline, "in the view but not in the join")
    log.check_all()


def test_view_that_cannot_be_loaded_is_repaired(environment, pipeline):
    pipeline.kill()
    for relation in ("view", "erp_orders"):
        stored = StoredRows(pipeline.config_path, relation)
        stored.commit_layer([stored.set_column(stored.rows[:1], "id0", [1 << 50])])
    stored = StoredRows(pipeline.config_path, "tms_shipments")
    invalid_text = pa.array([b"\xcfslo"], pa.large_binary()).view(pa.large_string())
    partition = stored.rows[PARTITION_COLUMN][0].as_py() ^ 1 << 13
    stored.commit_layer(
        [stored.set_column(stored.rows[:1], PARTITION_COLUMN, [partition])],
        [stored.set_column(stored.rows[:1], "city", invalid_text)],
    )
    # A compaction separates the partitions, and the misplaced key then counts as never inserted.
    findings = ["view deleted but never inserted", "invalid for its type"]
    exit_code, output = run_verify(pipeline.config_path, "--view", "freight")
    assert exit_code == 3 and all(finding in output for finding in [*findings, "wrong partition"]), output
    pipeline.start()
    pipeline.wait_for(lambda: "rows that it lacks" in pipeline.log_path.read_text())
    with environment.create_load():
        repair_view(pipeline, *findings, "of the relation tms_shipments")
    SampleLog(environment, pipeline).check_all()


def test_intact_view_is_rebuilt_only_by_force_and_the_request_outlasts_a_stop(environment, pipeline):
    [build] = pipeline.list_builds("freight")
    exit_code, output = run_verify(pipeline.config_path, "--repair")
    assert exit_code == 0 and "Repairing" not in output, output
    pipeline.kill()
    exit_code, output = run_verify(pipeline.config_path, "--repair", "--force", "--stall-timeout", "1")
    assert exit_code == 1 and "no coordinator is running" in output, output
    pipeline.start()
    with environment.create_load():
        pipeline.wait_for(lambda: pipeline.list_builds("freight")[-1] > build)
        pipeline.kill()
        pipeline.start()
        pipeline.wait_for(lambda: pipeline.list_builds("freight") == [build + 1])
    SampleLog(environment, pipeline).check_all()


def test_partial_mirrors_are_repaired_on_their_paths():
    settings = {"erp": {"access": "prefilter"}, "tms": {"access": "prefilter"}}
    with (
        FreightEnvironment(
            SIZE, extra_views=LOOKUP_VIEWS, source_settings=settings, has_order_id_index=True
        ) as environment,
        ObservedPipeline(environment.config_path) as pipeline,
    ):
        pipeline.wait_until_served("freight")
        plant_wrong_rows(pipeline, "erp_orders", "amount", -1)
        plant_wrong_rows(pipeline, "tms_shipments", "city", "wrong")
        with environment.create_load():
            repair_view(pipeline, "DIFFERS")
        SampleLog(environment, pipeline).check_all()
        assert read_paths(pipeline) == {"erp_orders": "prefilter", "tms_shipments": "lookup"}
