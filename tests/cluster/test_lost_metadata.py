"""Nodes that keep running while the metadata store loses their pipeline."""

from crossfeed.config.loader import load_config
from crossfeed.model.errors import CONFIG_ERROR_EXIT_CODE
from crossfeed.monitoring.report import STATUS_KEY, decode_status
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import PIPELINE_KEY
from tests.waiting import wait_until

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
    wait_until(has_compactor)  # A node that is still starting would create the next pipeline itself.
    cluster.metadata.commit_transaction({}, dict.fromkeys(cluster.metadata.get_prefix("")))
    wait_until(lambda: all(map(has_noticed_loss, (cluster.coordinator, cluster.nodes[-1]))))
    open_storage(load_config(cluster.coordinator.data_directory / "crossfeed.toml"))
    wait_until(lambda: {node.get_exit_code() for node in cluster.nodes} == {CONFIG_ERROR_EXIT_CODE})
    assert list(cluster.metadata.get_prefix("")) == [PIPELINE_KEY]
