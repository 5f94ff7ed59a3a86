"""A union of two enums with equal labels has their order only for as long as the labels stay equal."""

import pytest

from crossfeed.catalog.source_types import find_retyped_mirrors
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.model.types import SourceType
from tests.planner.catalog import plan_sql


def build_schema(name, labels):
    stage = Column("stage", "VARCHAR", SourceType("enum", f"{name}_stage", labels))
    return TableSchema("db", name, (Column("id", "BIGINT"), stage), ("id",))


@pytest.mark.parametrize("name", ["orders", "returns"])
def test_new_label_in_either_branch_needs_a_new_plan(name):
    tables = [TableDescription(build_schema(item, ("new", "paid")), 10) for item in ("orders", "returns")]
    plan = plan_sql("SELECT stage FROM db.orders UNION ALL SELECT stage FROM db.returns", tables)
    schemas = {f"db_{name}": build_schema(name, ("new", "checked", "paid"))}
    assert [mirror.table.name for mirror, _ in find_retyped_mirrors(plan, schemas)] == [name]
