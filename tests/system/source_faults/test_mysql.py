"""A pipeline on MySQL, from `init` through DDL and a purged log to `verify`."""

import subprocess
import sys
import time

import pytest

from tests.sources.mysql.database import Database, build_server
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEW = """
[views.totals]
sql = '''SELECT o.id, o.amount, c.rate FROM erp.orders o JOIN erp.currencies c ON c.code = o.currency
         WHERE o.status = 'PAID' '''
"""
QUERY = """SELECT o.id, o.amount, c.rate FROM orders o JOIN currencies c ON c.code = o.currency
           WHERE o.status = 'PAID' """


COLLATION_QUERIES = {
    "ignoring": "SELECT a.id, b.id AS other FROM {0}names a JOIN {0}names b ON a.plain = b.plain",
    "accented": "SELECT a.id, b.id AS other FROM {0}names a JOIN {0}names b ON a.accented = b.accented",
    "ordered": "SELECT a.id, b.id AS other FROM {0}names a JOIN {0}names b ON a.plain < b.plain",
    "mixed": "SELECT a.id, b.id AS other FROM {0}names a JOIN {0}names b ON a.exact = b.plain",
    "grouped": "SELECT min(id) AS id, count(*) AS other FROM {0}names WHERE exact LIKE '%e%' GROUP BY exact",
}
NAMES = [
    "O'Brien",
    "O\u2019Brien",
    "o'brien",
    '"e"',
    "\u201ce\u201d",
    "e",
    "É",
    "e ",
    "e\u0301",
    "ß",
    "ss",
    "s",
    "\u017f",
    "r",
    "\ua75b",
    "æ",
    "ae",
    "😀",
    "😁",
]


def test_text_compares_as_in_mysql(tmp_path):
    with build_server("8.4", tmp_path / "server") as server:
        database = Database(server)
        database.execute(
            "CREATE TABLE names (id int PRIMARY KEY, plain text, accented text COLLATE utf8mb4_0900_as_ci, "
            "exact text COLLATE utf8mb4_0900_bin)"
        )
        for key, name in enumerate(NAMES):
            database.query("INSERT INTO names VALUES (%s, %s, %s, %s)", [key, name, name, name])
        views = "".join(
            f'views.{name}.sql = "{sql.format("erp.")}"\n' for name, sql in COLLATION_QUERIES.items()
        )
        path = tmp_path / "crossfeed.toml"
        path.write_text(
            f'storage.url = "data"\nsources.erp = {{ type = "mysql", urls = ["{database.url}"] }}\n{views}'
        )
        with ObservedPipeline(path, worker_count=1) as pipeline:
            for name, sql in COLLATION_QUERIES.items():
                rows = pipeline.wait_for(lambda name=name: pipeline.query(f"SELECT * FROM {name}"))
                assert sorted(rows) == sorted(database.query(sql.format(""))), name


def test_view_stays_exact(tmp_path):
    with build_server("8.4", tmp_path / "server") as server:
        database = Database(server)
        database.execute(
            "CREATE TABLE orders (id int PRIMARY KEY, amount int, currency char(3), status enum('new', "
            "'paid'))",
            "CREATE TABLE currencies (code varchar(3) PRIMARY KEY, rate decimal(8,4))",
            "INSERT INTO currencies VALUES ('EUR', 1.1), ('usd', 1)",
            "INSERT INTO orders VALUES (1, 10, 'eur', 'paid'), (2, 20, 'USD', 'new'), (3, 30, 'ÉUR', 'paid')",
        )
        path = tmp_path / "crossfeed.toml"
        subprocess.run(
            [sys.executable, "-m", "crossfeed", "init", f"erp={database.url}", "--output", path], check=True
        )
        path.write_text(path.read_text() + VIEW)
        with ObservedPipeline(path, worker_count=1) as pipeline:

            def wait_until_exact():
                expected = database.query(f"{QUERY} ORDER BY 1")
                pipeline.wait_for(lambda: pipeline.query("SELECT * FROM totals ORDER BY id") == expected)

            wait_until_exact()
            database.execute("ALTER TABLE orders ADD note text FIRST", "UPDATE orders SET status = 'paid'")
            position = "{}:{}".format(*database.query("SHOW BINARY LOG STATUS")[0])
            pipeline.query("SELECT crossfeed.wait_for('erp', %s)", position)
            assert len(pipeline.query("SELECT * FROM totals")) == 3
            database.execute("ALTER TABLE orders MODIFY note int", "UPDATE orders SET amount = amount + 1")
            wait_until_exact()
            database.execute(
                "ALTER TABLE orders MODIFY amount bigint", "UPDATE orders SET amount = 1 << 40 LIMIT 1"
            )
            wait_until_exact()
            pipeline.stop()
            database.execute("DELETE FROM orders WHERE id = 2", "FLUSH BINARY LOGS")
            while len(files := database.query("SHOW BINARY LOGS")) > 1:
                database.execute(f"PURGE BINARY LOGS TO '{files[-1][0]}'")
                time.sleep(0.2)
            pipeline.start()
            wait_until_exact()
            assert pipeline.read_generations("totals", "erp") == [2]
            pipeline.run_command("check")
            pipeline.run_command("verify")
