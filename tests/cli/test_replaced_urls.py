"""The slot at a replaced URL is released, however long its server is down, and no other slot is."""

import shutil
import stat

import pytest

from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, list_replication_objects, run_command, write_config
from tests.rebuild.support import ObservedPipeline

WARNING = "may still hold this pipeline's replication slot"


@pytest.fixture
def old_server(tmp_path):
    with PostgresServer(tmp_path / "old") as server:
        execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (7)")
        yield server


def write_url(directory, url):
    return write_config(directory, {"east": url}, {"ids": "SELECT id FROM east.orders"})


def create_pipeline(directory, url):
    return ObservedPipeline(write_url(directory, url), worker_count=1)


def wait_for_sum(pipeline, expected_sum):
    pipeline.wait_for(lambda: pipeline.query("SELECT sum(id) FROM ids") == [(expected_sum,)])


def list_url_files(directory):
    return sorted(directory.glob("data/source-urls/*/*.captured"))


@pytest.mark.parametrize("releasing_command", ["run", "drop"])
def test_slot_is_released_once_the_old_server_is_back(
    tmp_path, create_database, old_server, releasing_command
):
    with create_pipeline(tmp_path, old_server.url) as pipeline:
        wait_for_sum(pipeline, 7)
        old_server.stop()
        path = write_url(tmp_path, create_database())
        assert pipeline.reload()
        wait_for_sum(pipeline, 3)
        pipeline.wait_for(lambda: WARNING in pipeline.log_path.read_text())
        assert WARNING in pipeline.run_command("check")
    assert [stat.S_IMODE(item.stat().st_mode) for item in list_url_files(tmp_path)] == [0o600] * 2
    if releasing_command == "run":
        with pipeline:
            pipeline.wait_for_status("ids", "fresh")
            old_server.start()
            pipeline.wait_for(lambda: len(list_url_files(tmp_path)) == 1)
    else:
        result = run_command("drop", path, "--yes")
        assert (result.returncode, WARNING in result.stdout) == (1, True)
        old_server.start()
        assert run_command("drop", path, "--yes").returncode == 0
        assert not (tmp_path / "data" / "source-urls").exists()
    assert list_replication_objects(old_server.url) == []


@pytest.mark.parametrize("has_route", [False, True])
def test_other_route_to_the_same_server_keeps_the_slot(tmp_path, old_server, has_route):
    with Proxy(old_server.port) as proxy:
        with create_pipeline(tmp_path, proxy.rewrite_url(old_server.url)) as pipeline:
            wait_for_sum(pipeline, 7)
        first_files = list_url_files(tmp_path)
        if not has_route:
            proxy.cut()
        with create_pipeline(tmp_path, old_server.url) as pipeline:
            pipeline.wait_for(lambda: not first_files[0].exists())
            execute_sql(old_server.url, "INSERT INTO orders VALUES (1)")
            wait_for_sum(pipeline, 8)
            assert pipeline.read_generations("ids", "east") == [1]


def test_copy_of_a_pipeline_keeps_the_slot_of_the_original(tmp_path, create_database, old_server):
    (original := tmp_path / "original").mkdir()
    with create_pipeline(original, old_server.url) as pipeline:
        wait_for_sum(pipeline, 7)
    shutil.copytree(original, copy := tmp_path / "copy", ignore=shutil.ignore_patterns("cache"))
    with create_pipeline(copy, create_database()) as pipeline:
        wait_for_sum(pipeline, 3)
        assert "is not known on this node" in pipeline.log_path.read_text()
    assert run_command("drop", pipeline.config_path, "--yes").returncode == 0
    assert len(list_replication_objects(old_server.url)) == 2
