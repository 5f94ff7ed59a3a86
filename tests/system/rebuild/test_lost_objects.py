"""Registered objects that the object store has lost."""

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import run_command
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.fixture
def shop(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        shop.views = {"ids": "SELECT id FROM shop.orders"}
        shop.write_config()
        yield shop


def test_lost_segment_is_repaired_and_an_empty_store_is_refused(shop, tmp_path):
    pipeline = shop.pipeline
    with pipeline:
        shop.wait_until_exact()
        with pipeline.pause_role("worker"):
            log = pipeline.read_capture("shop").log
            shop.execute("INSERT INTO orders VALUES (2)")
            pipeline.wait_for(lambda: pipeline.read_capture("shop").log.next_sequence > log.next_sequence)
            [path] = tmp_path.glob(f"data/*/{log.get_name(log.next_sequence)}")
            path.unlink()
        shop.wait_until_exact()
    directory = next(tmp_path.glob("data/*/captures")).parent
    directory.rename(tmp_path / "unmounted")
    result = run_command("run", pipeline.config_path, "--listen", "127.0.0.1:0")
    assert (result.returncode, "lacks the objects" in result.stdout) == (2, True)


@pytest.mark.parametrize("loses_manifests", [True, False])
def test_view_with_lost_objects_is_rebuilt_while_others_advance(shop, tmp_path, loses_manifests):
    pipeline = shop.pipeline
    shop.execute("CREATE TABLE archive AS SELECT n, md5(n::text) AS note FROM generate_series(1, 5000) n")
    shop.execute("ALTER TABLE archive ADD PRIMARY KEY (n)")
    shop.views["notes"] = "SELECT n, note FROM shop.archive"
    shop.write_config()
    with pipeline:
        shop.wait_until_exact()
    [build] = pipeline.list_builds("notes")
    for path in list(tmp_path.glob(f"data/*/views/builds/{build}/*")):
        if ("manifest" in path.name) == loses_manifests:
            path.unlink()
    shop.execute("INSERT INTO orders VALUES (2); DELETE FROM archive WHERE n = 7")
    with pipeline:
        shop.wait_until_exact("ids", "notes")
