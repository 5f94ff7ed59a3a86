"""Paths that the cost model chooses on PostgreSQL. The tests share one pipeline, and run in order."""

import json
import re

import pytest

from crossfeed.cli.explain import format_view_plans
from crossfeed.config.loader import load_config
from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import INVALID_TEXT_SQL, Shop, create_sql_ascii_database, drop_slot

pytestmark = [pytest.mark.system, pytest.mark.slow]

_CREATE_TABLES_SQL = """
CREATE TABLE items (id text PRIMARY KEY, code int, price numeric(10, 2));
CREATE INDEX items_code ON items (code);
INSERT INTO items SELECT i, i, i FROM generate_series(1, 60000) i;
CREATE TABLE parts (LIKE items INCLUDING ALL);
INSERT INTO parts TABLE items;
CREATE TABLE picks (id int PRIMARY KEY, code int, note text);
INSERT INTO picks SELECT i, i, 'none' FROM generate_series(1, 20000) i;
ANALYZE
"""
# Every pick has a match, so the cast, which would fail, is never evaluated.
PRICED_SQL = """SELECT p.id, coalesce(i.price, CAST(p.note AS numeric(10, 2))) AS price
    FROM shop.picks p LEFT JOIN shop.{} i USING (code) WHERE p.id <= 2000"""


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(create_sql_ascii_database(server), directory)
        shop.execute(_CREATE_TABLES_SQL)
        shop.views = {name: PRICED_SQL.format(name) for name in ("items", "parts")}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            yield shop


def read_states(shop, view_name):
    return shop.pipeline.read_views().records[shop.pipeline.list_builds(view_name)[-1]].partial_mirrors


def change_picks(shop):
    """Reference 2,000 other codes, all below 59,000."""
    shop.execute("UPDATE picks SET code = (code + 1999) % 58000 + 1 WHERE id <= 2000")
    shop.wait_until_exact()


def set_access(shop, access):
    shop.write_config()
    path = shop.pipeline.config_path
    path.write_text(path.read_text().replace("urls =", f"access = {json.dumps(access)}\nurls ="))
    assert shop.pipeline.reload()


def test_few_referenced_rows_are_looked_up(shop):
    assert {name: state.path for name, state in read_states(shop, "items").items()} == {
        "shop_items": "lookup"
    }
    record = shop.pipeline.read_views().records[shop.pipeline.list_builds("items")[-1]]
    assert record.mirror_sizes["shop_items"].row_count == 2000


def test_table_that_the_role_cannot_profile_is_mirrored(shop, tmp_path):
    shop.execute(
        "CREATE ROLE reader LOGIN REPLICATION; GRANT SELECT ON items, picks TO reader;"
        "REVOKE EXECUTE ON FUNCTION pg_column_size FROM PUBLIC"
    )
    other = Shop(re.sub("//[^@/]*@", "//reader@", shop.url), tmp_path)
    other.views = {"items": shop.views["items"]}
    other.write_config()
    assert "access shop.items: mirror" in format_view_plans(load_config(other.pipeline.config_path), None)


def test_repair_pads_no_row(shop):
    generation = shop.pipeline.read_capture("shop").first_generation
    drop_slot(shop.url)
    shop.execute("UPDATE items SET price = 0 WHERE code = 1; UPDATE parts SET price = 0 WHERE code = 1")
    shop.wait_until_exact()
    assert shop.pipeline.read_capture("shop").first_generation > generation


def test_dropped_index_ends_the_lookups(shop):
    shop.execute("DROP INDEX items_code")
    shop.pipeline.kill_role("coordinator")  # Its successor profiles the table at once.
    shop.pipeline.wait_for(lambda: not read_states(shop, "items"))
    change_picks(shop)


def test_costly_lookups_end_in_a_scan_that_a_bad_row_only_delays(shop):
    with shop.pipeline.pause_role("capture"):  # The log must not have the value.
        shop.execute(f"UPDATE parts SET id = {INVALID_TEXT_SQL} WHERE code = 59999")
        drop_slot(shop.url)
    shop.pipeline.wait_for(
        lambda: change_picks(shop) or "pauses its scan" in shop.pipeline.log_path.read_text()
    )
    change_picks(shop)
    assert read_states(shop, "parts")["shop_parts"].next_path == "mirror"
    shop.execute("UPDATE parts SET id = 59999 WHERE code = 59999")
    shop.pipeline.wait_for(lambda: change_picks(shop) or not read_states(shop, "parts"))
    shop.execute("UPDATE picks SET code = 30 * id - 1 WHERE id <= 2000")
    shop.wait_until_exact()


def test_mirror_that_needed_no_history_becomes_full(shop):
    shop.execute("CREATE TABLE offers (LIKE items INCLUDING ALL); INSERT INTO offers TABLE items LIMIT 5000")
    shop.set_views(cheap="SELECT id, price FROM shop.offers WHERE price < 100")
    shop.wait_until_exact()
    set_access(shop, "prefilter")
    shop.pipeline.wait_for(
        lambda: [state.path for state in read_states(shop, "cheap").values()] == ["prefilter"]
    )
    set_access(shop, "mirror")
    shop.pipeline.wait_for(lambda: not read_states(shop, "cheap"))
    shop.wait_until_exact()


def test_explain_shows_the_current_path_of_a_stopped_pipeline(shop):
    set_access(shop, "prefilter")
    shop.pipeline.wait_for(
        lambda: [state.path for state in read_states(shop, "cheap").values()] == ["prefilter"]
    )
    shop.pipeline.stop()
    shop.views |= {"all_parts": "SELECT * FROM shop.parts", "parts": PRICED_SQL.format("parts")}
    shop.write_config()
    config = load_config(shop.pipeline.config_path)
    assert 'access shop.offers: prefilter (access = "prefilter")' in format_view_plans(config, "cheap")
    assert "access shop.parts: mirror (another view reads" in format_view_plans(config, "parts")
