"""Neither a view nor its verification reaches a known fault of DuckDB."""

from types import SimpleNamespace

import pyarrow as pa
import pytest

from crossfeed.model.private_database import open_private_database
from crossfeed.verification.database import open_scratch_database
from crossfeed.verification.join_check import compare_with_join
from tests.duckdb_faults import FAULTY_CONDITIONS
from tests.planner.catalog import build_table, create_describer, plan_sql
from tests.planner.test_results import run_view

pytestmark = pytest.mark.parametrize("condition", FAULTY_CONDITIONS.values(), ids=FAULTY_CONDITIONS)


def test_view_selects_the_right_rows(condition):
    table = build_table("db.items", f"id INTEGER; x {condition.type}")
    sql = f"SELECT id FROM db.items WHERE {condition.sql}"
    cluster, _ = run_view(sql, {table.schema: condition.format_rows()})
    assert sorted(cluster.read_view().column(0).to_pylist()) == condition.expected_ids


def test_verification_expects_the_right_rows(tmp_path, condition):
    table = build_table("db.items", f"id INTEGER; x {condition.type}")
    sql = f"SELECT id FROM db.items WHERE {condition.sql}"
    rows = open_private_database().sql(f"FROM (VALUES {condition.format_rows()}) t(id, x)").to_arrow_table()
    version = SimpleNamespace(
        read_view_rows=lambda: [pa.table({"id": condition.expected_ids})],
        read_mirror_rows=lambda mirror, shard: [rows],
    )
    plan = plan_sql(sql, [table])
    definition = SimpleNamespace(
        name="report", plan=plan, planned_columns={}, list_read_mirrors=lambda: plan.mirrors
    )
    with open_scratch_database(tmp_path) as database:
        assert not compare_with_join(
            database, definition, version, {"report": sql}, create_describer([table])
        )
