"""Real dbt on the example project. dbt has an environment of its own, since its pins conflict with mypy's."""

import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

ROOT = Path(__file__).parents[3]
DBT_PROGRAM = ROOT / ".venv/dbt/bin/dbt"
REVENUE_SQL = "SELECT region, revenue FROM regional_revenue ORDER BY 1"
EXPECTED_SQL = """
    SELECT region, sum(amount) FROM orders JOIN customers c ON c.id = customer_id WHERE amount > {}
    GROUP BY 1 ORDER BY 1
"""

pytestmark = [
    pytest.mark.system,
    pytest.mark.slow,
    pytest.mark.skipif(not DBT_PROGRAM.exists(), reason="needs `make .venv/dbt/bin/dbt`"),
]


def run_dbt(shop, project_directory, *arguments, exit_code=0):
    environment = os.environ | {
        "PYTHONPATH": str(ROOT / "src"),
        "DO_NOT_TRACK": "1",
        "DBT_SEND_ANONYMOUS_USAGE_STATS": "false",
        "CROSSFEED_PORT": str(shop.pipeline.port),
        "ENGINEER_PASSWORD": "x",
    }
    result = subprocess.run(
        [DBT_PROGRAM, *arguments], cwd=project_directory, env=environment, capture_output=True, text=True
    )
    assert result.returncode == exit_code, result.stdout + result.stderr
    return result.stdout


def test_project_is_built_repeated_and_edited(shop, tmp_path):
    project = shutil.copytree(ROOT / "examples/dbt", tmp_path / "project")
    assert "PASS=9 WARN=0 ERROR=0" in run_dbt(shop, project, "build")
    shop.execute("UPDATE orders SET amount = 99999 WHERE id = 2")
    with shop.connect("analyst") as analyst:
        analyst.execute("SELECT crossfeed.wait_for('shop')")
        old_rows, new_rows = (shop.execute(EXPECTED_SQL.format(amount)) for amount in (0, 50))
        assert analyst.execute(REVENUE_SQL).fetchall() == old_rows
        assert analyst.execute("SELECT region FROM best_region").fetchall() == [("AMER",)]

        next_build = shop.pipeline.read_views().catalog.next_build
        run_dbt(shop, project, "build")
        assert shop.pipeline.read_views().catalog.next_build == next_build

        model_path = project / "models/staging/stg_orders.sql"
        model_path.write_text(model_path.read_text().replace("amount > 0", "amount > 50"))
        with ThreadPoolExecutor(1) as executor:
            run = executor.submit(run_dbt, shop, project, "run")
            while not run.done():
                assert analyst.execute(REVENUE_SQL).fetchall() in (old_rows, new_rows)
                analyst.execute("SELECT pg_sleep(0.05)")
            run.result()
        assert analyst.execute(REVENUE_SQL).fetchall() == new_rows

    run_dbt(shop, project, "docs", "generate")
    nodes = json.loads((project / "target/catalog.json").read_text())["nodes"]
    assert list(nodes["model.shop.best_region"]["columns"]) == ["region", "attainment"]
    assert "PASS=3" in run_dbt(shop, project, "run", "--full-refresh", "--select", "fct_orders+")


def test_seed_is_refused_instead_of_cut_to_the_length_of_its_type(shop, tmp_path):
    seeds = {
        "long_varchar": ("varchar(3)", "USA1"),
        "long_varying": ("CHARACTER VARYING (3)", "USA1"),
        "long_char": ("char", "US"),
        "long_element": ("varchar(3)[]", '"{USA,""US,A""}"'),
        "short_bits": ("bit(3)", "1"),
        "exact_bits": ("bit(3)", "001"),
        "exact_varchar": ("varchar(3)", "ÜSA"),
        "exact_unbounded": ("varchar", "USA1"),
        "exact_element": ("varchar(3)[]", '"{USA,NULL}"'),
    }
    project = shutil.copytree(ROOT / "examples/dbt", tmp_path / "project")
    for name, (_, value) in seeds.items():
        (project / f"seeds/{name}.csv").write_text(f"code\n{value}\n")
    entries = [{"name": name, "config": {"column_types": {"code": seeds[name][0]}}} for name in seeds]
    (project / "seeds/lengths.yml").write_text(json.dumps({"version": 2, "seeds": entries}))
    output = run_dbt(shop, project, "seed", "--select", *seeds, exit_code=1)
    assert "PASS=4 WARN=0 ERROR=5" in output and "value too long for type varchar(3)" in output
    with shop.connect("analyst") as analyst:
        assert analyst.execute("TABLE exact_varchar").fetchall() == [("ÜSA",)]


def test_seed_of_whole_numbers_with_a_fraction_is_loaded(shop, tmp_path):
    project = shutil.copytree(ROOT / "examples/dbt", tmp_path / "project")
    (project / "seeds/plans.csv").write_text("price,rate\n10.00,1.50\n-25.0,2.00\n,\n")
    run_dbt(shop, project, "seed", "--select", "plans")
    with shop.connect("analyst") as analyst:
        assert analyst.execute("TABLE plans ORDER BY 1").fetchall() == [(-25, 2), (10, 1.5), (None, None)]


@pytest.mark.xfail(strict=True, raises=psycopg.NotSupportedError, reason="a pattern finds the source tables")
def test_view_model_of_a_table_in_another_schema_can_be_read(shop, tmp_path):
    shop.execute("CREATE SCHEMA billing; CREATE TABLE billing.invoices (id int PRIMARY KEY)")
    project = shutil.copytree(ROOT / "examples/dbt", tmp_path / "project")
    (project / "models/invoices.sql").write_text(
        "{{ config(materialized='view') }} SELECT id FROM shop.billing.invoices"
    )
    run_dbt(shop, project, "run", "--select", "invoices")
    with shop.connect("analyst") as analyst:
        assert analyst.execute("TABLE invoices").fetchall() == []
