"""Every chain of three inner or left joins, and random longer ones, compared with DuckDB after each step.

The tables consist of many small, independent groups of rows. A step changes random rows of all tables, so
each view meets most combinations of simultaneous changes, with sibling rows that match and that do not.
"""

import itertools
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.model.changes import Changes, Operation
from tests.engine.reference import ReferenceDatabase
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

GROUP_COUNT, GROUP_SIZE = 60, 3
CHAINS = list(itertools.product(["JOIN", "LEFT JOIN"], repeat=3))
CONDITIONS = ["", "", "AND {0}.v = {1}.v", "AND {0}.v <= {1}.v", "AND {0}.v + {1}.v <> 1", "AND {0}.v > 0"]
FILTERS = ["true", "true", "{0}.v IS DISTINCT FROM {1}.v", "{0}.id IS NULL OR {1}.v = 1", "{0}.v + {1}.v < 2"]


def build_sql(kinds, random):
    sql = "db.t0 a0"
    for right, kind in enumerate(kinds, start=1):
        table = f"db.t{random.choice([right, right, right, 0])} a{right}"
        key = random.choice(
            ["{0}.ref = {1}.ref", "{0}.ref = {1}.ref", "{0}.ref = {1}.id", "{0}.id = {1}.ref"]
        )
        key = key.format(f"a{right}", f"a{random.choice([0, random.randrange(right)])}")
        condition = random.choice(CONDITIONS).format(f"a{right}", f"a{random.choice([right - 1, 0])}")
        sql += f" {kind} {table} ON {key} {condition}"
    aliases = [f"a{index}" for index in range(len(kinds) + 1)]
    filters = " AND ".join(f"({random.choice(FILTERS).format(*random.sample(aliases, 2))})" for _ in range(2))
    return (
        f"SELECT {', '.join(f'{a}.id AS {a}_id, {a}.v AS {a}_v' for a in aliases)} FROM {sql} WHERE {filters}"
    )


def change_rows(rows, schema, random, probability):
    """Update, insert or delete random entries of `rows`, which are by key. Return the changes."""
    changed, operations = [], []
    for key in range(GROUP_COUNT * GROUP_SIZE):
        if random.random() < probability:
            ref = key - key % GROUP_SIZE + random.choice([0, 0, 1])
            changed.append({"id": key, "ref": ref, "v": random.choice([0, 0, 1, 1, None])})
            is_deleted = random.random() < 0.3
            operations.append(Operation.DELETE if is_deleted else Operation.UPSERT)
            rows[key] = None if is_deleted else changed[-1]
    return Changes(pa.Table.from_pylist(changed, schema), np.array(operations, np.uint8))


def check_view(sql, row_counts, random):
    print(sql)
    tables = [build_table(f"db.t{i}", "id BIGINT; ref BIGINT; v BIGINT", n) for i, n in enumerate(row_counts)]
    plan, schema = plan_sql(sql, tables), tables[0].schema.arrow_schema
    cluster, reference = RestartableCluster(plan, random.randint(1, 2), random), ReferenceDatabase()
    rows = {mirror.name: {} for mirror in plan.mirrors}
    for probability in (1, 0.3, 0.3, 0.1):
        changes = {}
        for mirror in plan.mirrors:
            part = change_rows(rows[mirror.name], schema, random, probability)
            changes[mirror.name, 0] = part.select_columns(mirror.table.arrow_schema.names)
            table = pa.Table.from_pylist(list(filter(None, rows[mirror.name].values())), schema)
            reference.store_table(mirror.table, table)
        cluster.apply(changes)
        reference.create_view("result", sql)
        reference.assert_view_equals("result", cluster)


@pytest.mark.parametrize("has_conditions", list(itertools.product([False, True], repeat=3)), ids=str)
@pytest.mark.parametrize("kinds", CHAINS, ids="-".join)
def test_chain_in_one_stage_stays_exact(kinds, has_conditions):
    """Every join has several matches for a key, and a condition reads the input before it."""
    joins = " ".join(
        f"{kind} db.t{right} a{right} ON a{right}.ref = a0.ref"
        + f" AND a{right}.v <= a{right - 1}.v" * has_condition
        for right, (kind, has_condition) in enumerate(zip(kinds, has_conditions, strict=True), start=1)
    )
    sql = f"SELECT a0.id, a1.id AS b, a2.id AS c, a3.id AS d, a3.v FROM db.t0 a0 {joins}"
    check_view(sql, [1000] * 4, Random(sql))


@pytest.mark.parametrize("seed", range(60))
def test_random_chain_stays_exact(seed):
    random = Random(seed)
    kinds = random.choices(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"], [4, 6, 1, 1], k=3)
    sql = build_sql([*kinds, "LEFT JOIN"][: random.randint(3, 4)], random)
    check_view(sql, random.choice([[1000] * 5, random.choices([10, 1000, 10**6, 10**8], k=5)]), random)


@pytest.mark.parametrize("seed", range(60, 66))
def test_result_does_not_depend_on_the_batch_size(seed, monkeypatch):
    monkeypatch.setattr("crossfeed.engine.relations.relation._MAX_BATCH_PAIR_COUNT", 400)
    monkeypatch.setattr("tests.engine.local_cluster.DEFAULT_STEP_MEMORY_BYTES", 20_000)  # About 50 tuples.
    monkeypatch.setattr("crossfeed.engine.joins.delta_join._MAX_UNFILTERED_FAN_OUT", 0)
    test_random_chain_stays_exact(seed)
