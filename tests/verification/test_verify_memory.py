"""`verify` compares a view whose input exceeds the memory limit of its scratch database."""

from types import SimpleNamespace

import pytest

from crossfeed.model.errors import CrossfeedError
from crossfeed.verification import database
from tests.engine.literal_tables import LiteralTables
from tests.engine.operators.test_ties import verify_literal_view
from tests.planner.catalog import plan_sql


@pytest.mark.xfail(strict=True, raises=CrossfeedError, reason="the list of an exact sum does not spill")
def test_sums_of_doubles_take_bounded_memory(monkeypatch, tmp_path):
    monkeypatch.setitem(database._SETTINGS, "memory_limit", "64MB")
    tables = LiteralTables(t=("id BIGINT; v DOUBLE", 10**6, "SELECT range, range FROM range(1_000_000)"))
    sql = f"SELECT {', '.join(f'sum(v + {index}) AS s{index}' for index in range(8))} FROM db.t"
    cluster = SimpleNamespace(
        plan=plan_sql(sql, tables.descriptions),
        read_view=tables.database.sql(sql).to_arrow_table,
        read_relation_rows=None,
    )
    verify_literal_view(tables, cluster, sql, tmp_path)
