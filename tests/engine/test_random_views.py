"""The planner and the engine together, on random views and random changes, against DuckDB."""

from random import Random

import pytest

from crossfeed.planner.explain import format_plan
from crossfeed.planner.planner import plan_view
from tests.engine.local_cluster import LocalCluster
from tests.engine.random_sql import FALLIBLE_CAST, ViewGenerator
from tests.engine.random_tables import RandomTable
from tests.engine.reference import ReferenceDatabase

STEP_COUNT = 6


@pytest.mark.parametrize("seed", range(100))
def test_view_equals_query_from_scratch(seed):
    random = Random(seed)
    tables = {name: RandomTable(name, random) for name in ("t0", "t1", "t2")}
    generator = ViewGenerator(list(tables), random)
    view_name, _ = generator.generate_view(random.choice([1, 2, 2, 3, 3, 3, 4, 4, 5]))
    plan = plan_view(view_name, generator.view_sql, lambda _, parts: tables[parts[0]].description)
    print(generator.view_sql, format_plan(plan), sep="\n")
    cluster = LocalCluster(plan, worker_count=random.randint(1, 4), min_patched_row_count=1)
    reference = ReferenceDatabase()
    for table in tables.values():
        reference.store_table(table.schema, table.read_rows())
    for name, sql in generator.view_sql.items():
        # DuckDB's optimizer may move a cast above its guard, which the plan must not do.
        reference.create_view(name, sql.replace(FALLIBLE_CAST, "TRY_CAST"))

    for step in range(STEP_COUNT):
        changes = {}
        for mirror in plan.mirrors:
            table = tables[mirror.table.name]
            change_count = random.choice([0, 1, 2, 6, 15] if step else [0, 15, 15, 15, 15, 30])
            for shard, shard_changes in table.apply_random_changes(change_count).items():
                changes[mirror.name, shard] = shard_changes.select_columns(mirror.table.arrow_schema.names)
            reference.store_table(table.schema, table.read_rows())
        cluster.apply(changes)
        reference.assert_view_equals(view_name, cluster)
