"""Random changes of access path, restarts and log gaps in a running pipeline, under random writes.

Three sources read one PostgreSQL database, which gives the expected rows whenever the writes pause. A partial
mirror never recovers a row that it has missed, so that check also finds faults in earlier versions.
"""

import json
import os
from contextlib import contextmanager
from random import Random

import psycopg
import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.background import run_repeatedly
from tests.system.rebuild.support import Shop, drop_slot
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

_NOTE = "repeat(md5(random()::text), CASE WHEN random() < 0.3 THEN 100 ELSE 1 END)"  # Some are out of line.
_DIGIT = "nullif(floor(random() * 10)::int, 9)"
_VALUES = {
    "parent_id": "CASE WHEN random() < 0.9 THEN floor(random() * 600) END",
    "code": _DIGIT,
    "n": _DIGIT,
    "note": _NOTE,
}
_ROW_COUNTS = {"orders": 600, "customers": 600, "shipments": 600, "rates": 10}
_VIEWS = {
    "freight": """SELECT o.id, o.note, s.id AS shipment_id, s.note AS label, r.note AS contract,
            r.n * s.n AS cost
        FROM shop.orders o LEFT JOIN depot.shipments s ON s.parent_id = o.id
        LEFT JOIN tariff.rates r ON r.id = o.code WHERE o.n < 3""",
    "held": """SELECT s.id, o.n, c.note FROM depot.shipments s JOIN shop.orders o ON o.id = s.parent_id
        LEFT JOIN shop.customers c ON c.id = o.parent_id AND c.n > 2 WHERE s.code < 2""",
    "owners": """SELECT c.id, o.id AS order_id, o.note FROM shop.customers c
        LEFT JOIN shop.orders o ON o.parent_id = c.id AND o.code > 3 WHERE c.code = 1""",
}
_SETTINGS = [
    'access = "lookup"',
    'access = "lookup"\nmax_mirror_bytes = 1',
    'access = "prefilter"',
    'access = "mirror"',
    "max_log_delay = 60\nmax_mirror_bytes = 1",
]


class RandomShop(Shop):
    def __init__(self, url, directory, random):
        super().__init__(url, directory)
        self._random = random
        self._settings = {
            "shop": random.choice(_SETTINGS[:3]),
            "depot": random.choice(_SETTINGS[:3]),
            "tariff": "",
        }
        self.views = dict(random.sample(list(_VIEWS.items()), 2))
        for table in _ROW_COUNTS:
            self.execute(
                f"""CREATE TABLE {table} (id bigint PRIMARY KEY, parent_id int, code int, n int, note text)
                    WITH (autovacuum_enabled = false);
                ALTER TABLE {table} ALTER note SET STORAGE EXTERNAL;
                CREATE INDEX ON {table} (parent_id); {_format_insert(table, 0.8)}; ANALYZE {table}"""
            )
        # The planner partitions a large table instead of replicating it.
        for table in ["orders", *random.sample(["customers", "shipments"], random.randrange(3))]:
            self.execute(f"UPDATE pg_class SET reltuples = 1e8 WHERE relname = '{table}'")

    def write_config(self):
        text = '[storage]\nurl = "data"\n'
        for name, settings in self._settings.items():
            text += f'[sources.{name}]\ntype = "postgres"\nurls = ["{self.url}"]\n{settings}\n'
        text += "".join(f"[views.{name}]\nsql = {json.dumps(sql)}\n" for name, sql in self.views.items())
        self.pipeline.config_path.write_text(text)

    def execute(self, sql):
        return super().execute(sql.replace("depot.", "").replace("tariff.", ""))

    def change_access(self):
        self._settings[self._random.choice(["shop", "depot"])] = self._random.choice(_SETTINGS)
        self.set_views(**self.views)

    def change_views(self):
        self.set_views(**dict(self._random.sample(list(_VIEWS.items()), 2)))

    def kill_process(self):
        role = self._random.choice(["capture", "worker", "coordinator"])
        self._random.choice(
            self.pipeline.wait_for(lambda: self.pipeline.get_role_processes().get(role))
        ).kill()

    def drop_slots(self):
        with self.pipeline.pause_role("capture"):
            drop_slot(self.url)

    def replace_table(self):
        table = self._random.choice(list(_ROW_COUNTS))
        self.execute(f"TRUNCATE {table}; {_format_insert(table, 0.8)}")


def _format_insert(table, share):
    return f"""INSERT INTO {table} SELECT i, {", ".join(_VALUES.values())}
        FROM generate_series(0, {_ROW_COUNTS[table] - 1}) i WHERE random() < {share} ON CONFLICT DO NOTHING"""


def _format_write(random):
    [table] = random.choices(list(_ROW_COUNTS), [10, 4, 10, 1])
    key, other_key = (random.randrange(_ROW_COUNTS[table]) for _ in range(2))
    assignments = ", ".join(
        f"{name} = {_VALUES[name]}" for name in random.sample(list(_VALUES), random.randint(1, 2))
    )
    is_free = f"NOT EXISTS (SELECT FROM {table} WHERE id = {other_key})"
    statements = {
        f"UPDATE {table} SET {assignments} WHERE id BETWEEN {key} AND {key + 3}": 6,
        f"UPDATE {table} SET id = {other_key} WHERE id = {key} AND {is_free}": 3,
        f"DELETE FROM {table} WHERE id = {key}": 2,
        _format_insert(table, 5 / _ROW_COUNTS[table]): 1,
    }
    return random.choices(list(statements), statements.values())[0]


@contextmanager
def _write_continuously(url, random):
    with (
        psycopg.connect(url, autocommit=True) as connection,
        run_repeatedly(lambda: connection.execute(_format_write(random)), 0.02),
    ):
        yield


@pytest.mark.parametrize("seed", range(int(os.environ.get("CROSSFEED_TEST_SEED_COUNT", "1"))))
def test_views_equal_their_queries(seed, tmp_path):
    random = Random(seed)
    with PostgresServer(tmp_path / "postgres") as server:
        shop = RandomShop(server.url, tmp_path, random)
        events = [
            shop.change_access,
            shop.change_views,
            shop.kill_process,
            shop.drop_slots,
            shop.replace_table,
        ]
        shop.write_config()

        def wait_for_new_versions():
            def read_versions():
                return dict(shop.pipeline.query("SELECT view_name, version FROM crossfeed.positions") or ())

            first = shop.pipeline.wait_for(read_versions)
            for name in shop.views:
                shop.pipeline.wait_for(
                    lambda name=name: read_versions().get(name, 0) > first.get(name, 0) + 5
                )

        with shop.pipeline:
            for name in shop.views:
                with _write_continuously(shop.url, Random(random.random())):
                    wait_until(lambda name=name: shop.read_rows(name), timeout=180)
            for run_event in random.sample([shop.change_access, *events], 5):
                with _write_continuously(shop.url, Random(random.random())):
                    wait_for_new_versions()
                    run_event()
                    print(
                        run_event.__name__,
                        shop.pipeline.config_path.read_text().partition("[views")[0],
                        *shop.views,
                    )
                    wait_for_new_versions()
                shop.wait_until_exact()
