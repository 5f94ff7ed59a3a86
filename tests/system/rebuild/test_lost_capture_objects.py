"""Objects of capture, other than the log's segments, that the object store has lost."""

import pytest
import valkey

from tests.cli.support import write_config
from tests.sources.valkey.support import build_server
from tests.system.rebuild.support import ObservedPipeline
from tests.system.rebuild.test_lost_objects import shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

__all__ = ["shop"]

VALKEY_SETTINGS = """
[storage]
url = "data"
[sources.crm]
type = "valkey"
urls = ["{url}"]
tables.tiers = {{ key_pattern = "tier:{{id}}", columns = {{ id = "BIGINT", points = "BIGINT" }} }}
"""


def test_build_with_a_lost_backfill_chunk_is_replaced(shop, tmp_path):
    pipeline = shop.pipeline
    shop.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1), (2)")
    with pipeline:
        shop.wait_until_exact()
        with pipeline.pause_role("worker"):
            shop.set_views(**shop.views, notes="SELECT id FROM shop.notes")
            [name] = pipeline.wait_for(
                lambda: [
                    name
                    for backfill in pipeline.read_capture("shop").backfills
                    if backfill.table.name == "notes"
                    for name in backfill.list_chunk_names()
                ]
            )
            next(tmp_path.glob(f"data/*/{name}")).unlink()
        shop.wait_until_exact()


def test_lost_connector_state_starts_a_new_log(tmp_path):
    with build_server(tmp_path / "valkey") as server, valkey.Valkey("127.0.0.1", server.port) as client:
        client.hset("tier:1", "points", 1)
        views, settings = {"points": "SELECT points FROM crm.tiers"}, VALKEY_SETTINGS.format(url=server.url)
        pipeline = ObservedPipeline(write_config(tmp_path, {}, views, settings), worker_count=1)
        with pipeline:
            pipeline.wait_for_status("points", "fresh")
        state = pipeline.read_capture("crm").state
        next(tmp_path.glob(f"data/*/{state.get_name(state.first_sequence)}")).write_bytes(b"corrupt")
        client.hset("tier:1", "points", 2)
        with pipeline:
            pipeline.wait_for(lambda: pipeline.query("SELECT points FROM points") == [(2,)])
