"""A metadata store that loses the pipeline."""

import pytest

from crossfeed.config.loader import load_config
from crossfeed.model.errors import CONFIG_ERROR_EXIT_CODE, ConfigError
from crossfeed.monitoring.report import STATUS_KEY, decode_status
from crossfeed.storage.history import NUMBERS_PER_ERA, PREPARED_KEY
from crossfeed.storage.object_store import MARKER_NAME
from crossfeed.storage.pipeline_storage import list_pipeline_ids, open_pipeline_objects, open_storage
from crossfeed.storage.records import PIPELINE_KEY
from tests.cli.support import execute_sql
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"ids": "SELECT id FROM east.orders"}


def test_nodes_store_no_records_and_exit_once_another_pipeline_exists(cluster):
    def has_noticed_loss(node):
        assert not cluster.metadata.get_prefix("")
        return "is not in the metadata store" in node.log_path.read_text()

    def has_compactor():
        entry = cluster.metadata.get(STATUS_KEY)
        return entry and any(node.role == "compactor" for node in decode_status(entry.value).nodes)

    cluster.start_all_roles(VIEWS)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    wait_until(has_compactor)  # A node that is still starting would exit at once.
    keys = {*cluster.metadata.get_prefix(""), PREPARED_KEY}  # That one exists only during a commit.
    cluster.metadata.commit_transaction({}, dict.fromkeys(keys))
    wait_until(lambda: all(map(has_noticed_loss, (cluster.coordinator, cluster.nodes[-1]))))
    config = load_config(cluster.coordinator.data_directory / "crossfeed.toml")
    with pytest.raises(ConfigError, match="has the objects of pipeline"):
        open_storage(config)
    assert not cluster.metadata.get_prefix("")
    [pipeline_id] = list_pipeline_ids(config.storage)
    open_pipeline_objects(config.storage, pipeline_id).delete([MARKER_NAME])
    open_storage(config)
    wait_until(lambda: {node.get_exit_code() for node in cluster.nodes} == {CONFIG_ERROR_EXIT_CODE})
    assert list(cluster.metadata.get_prefix("")) == [PIPELINE_KEY]


def test_cluster_goes_on_after_all_of_etcd_is_lost(cluster):
    url, query = cluster.sources["east"], "SELECT version, generation FROM crossfeed.positions"
    cluster.start_all_roles(VIEWS)
    for order_id in (3, 4):  # The second loss follows a restore.
        cluster.wait_for_rows("ids", [(index,) for index in range(1, order_id)])
        assert "Nothing to restore" in cluster.run_command("restore", VIEWS, "--yes").stdout
        [(version, generation)] = execute_sql(cluster.gateway.url, query)
        for node in cluster.nodes:
            node.kill()
        cluster.metadata.commit_transaction({}, dict.fromkeys(cluster.metadata.get_prefix("")))
        execute_sql(url, f"INSERT INTO orders VALUES ({order_id}, 0)")
        result = cluster.run_command("restore", VIEWS, "--yes")
        assert f"view ids: {VIEWS['ids']}" in result.stdout and "Restored" in result.stdout, result
        for node in cluster.nodes:
            node.launch()
        cluster.wait_for_rows("ids", [(index,) for index in range(1, order_id + 1)])
        [(new_version, new_generation)] = execute_sql(cluster.gateway.url, query)
        assert version < new_version < NUMBERS_PER_ERA and new_generation == generation
