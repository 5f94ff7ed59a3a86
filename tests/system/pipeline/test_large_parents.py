"""Rows of a view that share the first column of their key."""

import psycopg
import pytest

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import write_config
from tests.waiting import wait_until

pytestmark = pytest.mark.system

CHILD_COUNT = 400_000
VIEW_SQL = "SELECT p.name, c.id FROM erp.parents p {} JOIN erp.children c ON c.parent_id = p.id"


def test_parent_with_many_children_is_updated_and_deleted(tmp_path):
    views = {f"{kind}_join": VIEW_SQL.format(kind) for kind in ("inner", "left")}
    with PostgresServer(tmp_path / "postgres") as server, psycopg.connect(server.url, autocommit=True) as erp:
        erp.execute("CREATE TABLE parents (id int PRIMARY KEY, name text)")
        erp.execute("CREATE TABLE children (id int PRIMARY KEY, parent_id int)")
        with Pipeline(write_config(tmp_path, {"erp": server.url}, views)) as pipeline:
            for name in views:
                pipeline.wait_until_served(name)

            def check_change(statement, expected):
                erp.execute(statement)
                queries = [f"SELECT name, count(*) FROM {name} GROUP BY 1" for name in views]
                with pipeline.connect() as connection:
                    wait_until(lambda: all(connection.execute(sql).fetchall() == expected for sql in queries))

            erp.execute(f"INSERT INTO children SELECT i, 1 FROM generate_series(1, {CHILD_COUNT}) i")
            check_change("INSERT INTO parents VALUES (1, 'old')", [("old", CHILD_COUNT)])
            check_change("UPDATE parents SET name = 'new'", [("new", CHILD_COUNT)])
            check_change("DELETE FROM parents", [])
