"""The manual's SQL and Python examples, on a running pipeline."""

import re
import subprocess
import sys
import tomllib

import duckdb
import psycopg
import pytest

from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.oracle import read_sample
from crossfeed.testbed.pipeline import Pipeline
from tests.docs.manual import PAGES, ROOT, list_blocks
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

# The SQL on a source's page is that store's own. tests/system/team runs the definitions, which need a user.
SQL_PAGES = [page for page in PAGES if page.parent.name != "sources" and page.name != "defining-views.md"]
SQL_BLOCKS = list_blocks("sql", SQL_PAGES)
SOURCE_TABLE_PATTERN = re.compile(r"(FROM|JOIN) (erp|tms|crm|warehouse)\.")
QUERIES = [block for block in SQL_BLOCKS if not SOURCE_TABLE_PATTERN.search(block.values[0])]
# Each view is named after its file and line.
VIEWS = {block.id: block.values[0] for block in SQL_BLOCKS if block not in QUERIES} | {
    f"{block.id} {name}": view["sql"]
    for block in list_blocks("toml")
    for name, view in tomllib.loads(block.values[0]).get("views", {}).items()
    if "SELECT" in view.get("sql", "")
}


@pytest.fixture(scope="module")
def environment():
    with FreightEnvironment(extra_views=VIEWS) as environment:
        environment.write_config('[views.freight.export]\nurl = "lake/freight"')
        # For the oracle: DuckDB itself may evaluate a join key's cast before the condition that protects it.
        environment.views |= {name: re.sub(r"\bCAST", "TRY_CAST", sql) for name, sql in VIEWS.items()}
        yield environment


@pytest.fixture(scope="module")
def pipeline(environment):
    with Pipeline(environment.config_path) as pipeline:
        pipeline.wait_until_served("freight")
        yield pipeline


@pytest.mark.parametrize("view_name", VIEWS)
def test_view_equals_its_join(environment, pipeline, view_name):
    pipeline.wait_until_served(view_name)
    with pipeline.connect() as connection, environment.open_oracle() as oracle:
        oracle.check_sample(read_sample(connection, view_name))


@pytest.mark.parametrize("block", QUERIES)
def test_query_returns_rows(pipeline, block):
    with pipeline.connect() as connection:
        connection.execute("SET statement_timeout = '60s'")
        # The manual's LSN is ahead of the test's servers.
        for statement in duckdb.extract_statements(re.sub("'0/[0-9A-F]+'", "'0/1'", block)):
            cursor = connection.execute(statement.query)
            assert cursor.description is None or cursor.fetchall(), statement.query


@pytest.mark.parametrize("block", list_blocks("sql", [ROOT / "docs/reference/sources/postgres.md"]))
def test_postgres_accepts_the_statements(environment, block):
    with psycopg.connect(environment.dataset.urls["erp"][0]) as connection:
        assert connection.execute(block).statusmessage


@pytest.mark.parametrize("block", list_blocks("python", [ROOT / "docs/guides/delta-export.md"]))
def test_python_example_reads_the_export(environment, pipeline, block):
    wait_until((environment.directory / "lake/freight/_delta_log/_last_checkpoint").exists)
    result = subprocess.run(
        [sys.executable, "-c", block], cwd=environment.directory, capture_output=True, text=True
    )
    assert "'source': 'erp'" in result.stdout and "gold" in result.stdout, result.stderr
