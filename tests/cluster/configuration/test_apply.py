"""The definitions of a cluster's views change only by `crossfeed apply` or SIGHUP."""

import pytest

from crossfeed.testbed.pipeline import Pipeline
from tests.cli.support import execute_sql, fetch_view_rows, run_command, write_config
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

OLD_VIEWS = {"amounts": "SELECT id, amount FROM east.orders"}
NEW_VIEWS = {
    "amounts": "SELECT id, amount + 1 AS amount FROM east.orders",
    "ids": "SELECT id FROM east.orders",
}


def test_standby_with_an_older_file_changes_no_view(cluster):
    cluster.start_all_roles(OLD_VIEWS)
    cluster.wait_for_rows("amounts", [(1, 10), (2, 20)])
    standby = cluster.start_node("coordinator", OLD_VIEWS, "--workers", "1")
    assert "Add view ids" in cluster.run_command("apply", NEW_VIEWS, "--dry-run").stdout
    assert cluster.read_catalog().applied.revision == 1
    result = cluster.run_command("apply", NEW_VIEWS)
    assert "Change view amounts\nAdd view ids\nRevision 2 is applied" in result.stdout
    cluster.wait_for_rows("amounts", [(1, 11), (2, 21)])
    cluster.wait_for_rows("ids", [(1,), (2,)])
    wait_until(lambda: len(cluster.read_catalog().definitions) == 2)
    expected = cluster.read_catalog()

    cluster.reload_node(standby)
    cluster.coordinator.kill()
    execute_sql(cluster.sources["east"], "DELETE FROM orders WHERE id = 1")
    cluster.wait_for_rows("amounts", [(2, 21)])
    cluster.wait_for_rows("ids", [(2,)])
    assert cluster.read_catalog() == expected

    cluster.write_file(standby, {"ids": "SELECT absent FROM east.orders"})
    cluster.reload_node(standby)
    assert "absent" in cluster.read_problem().message
    assert cluster.read_catalog() == expected
    cluster.write_file(standby, {"ids": "SELECT -id AS id FROM east.orders"})
    cluster.reload_node(standby)
    cluster.wait_for_rows("ids", [(-2,)])
    assert (cluster.read_catalog().applied.revision, cluster.read_problem()) == (3, None)


def test_new_source_waits_for_its_url_and_survives_a_standby_without_it(cluster, create_database):
    cluster.start_all_roles(OLD_VIEWS)
    cluster.wait_for_rows("amounts", [(1, 10), (2, 20)])
    cluster.start_node("coordinator", OLD_VIEWS, "--workers", "1")
    cluster.sources["west"] = create_database()
    views = OLD_VIEWS | {"ids": "SELECT id FROM west.orders"}
    result = cluster.run_command("apply", views, "--timeout", "1")
    assert (result.returncode, "The coordinator keeps trying" in result.stdout) == (1, True)
    assert "no URL for shard 0 of the postgres source 'west'" in wait_until(cluster.read_problem).message

    cluster.start_node("capture", views, "--source", "west")
    cluster.write_file(cluster.coordinator, OLD_VIEWS)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    cluster.coordinator.kill()
    execute_sql(cluster.sources["west"], "DELETE FROM orders WHERE id = 1")
    cluster.wait_for_rows("ids", [(2,)])


def test_request_that_the_coordinator_refuses_is_reported_and_not_retried(cluster, create_database):
    cluster.start_node("coordinator", OLD_VIEWS)
    wait_until(lambda: cluster.read_catalog().applied)
    cluster.sources["east"] = create_database()
    execute_sql(cluster.sources["east"], "CREATE TABLE staging (id int PRIMARY KEY)")
    result = cluster.run_command("apply", {"ids": "SELECT id FROM east.staging"})
    assert (result.returncode, "the coordinator refused the file" in result.stdout) == (2, True)
    assert list(cluster.metadata.get_prefix("definitions/")) == ["definitions/problem"]
    assert "staging" in cluster.read_problem().message
    assert "Revision 2 is applied" in cluster.run_command("apply", NEW_VIEWS).stdout


def test_apply_to_crossfeed_run_starts_the_capture_of_a_new_source(tmp_path, create_database):
    sources = {"east": create_database()}
    config_path = write_config(tmp_path, sources, OLD_VIEWS)
    assert "has never run" in run_command("apply", config_path).stdout
    with Pipeline(config_path, worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "amounts")
        write_config(tmp_path, sources | {"west": create_database()}, {"ids": "SELECT id FROM west.orders"})
        assert "Revision 2 is applied" in run_command("apply", config_path).stdout
        assert fetch_view_rows(pipeline, "ids") == [(1,), (2,)]
