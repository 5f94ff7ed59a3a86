"""Hot keys: the balance of the ranges, and exact results while rows are spread and gathered."""

from collections import Counter
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.columnar.hashing import hash_columns
from crossfeed.engine.distribution.hot_keys import MAX_COPIED_ROW_COUNT
from crossfeed.engine.distribution.partitioning import find_spreadable_relations
from crossfeed.engine.mirrors.partial_mirror import PartialAccess
from crossfeed.engine.relations.relation import Slice
from crossfeed.model.access import AccessEstimate
from crossfeed.model.changes import Changes, Operation
from crossfeed.planner.access import add_reductions
from tests.engine.local_cluster import LocalCluster
from tests.engine.random_view import RandomView
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

TABLES = (
    build_table("db.orders", "id BIGINT; customer_id BIGINT; site_id BIGINT", 2 * 10**9),
    build_table("db.customers", "customer_id BIGINT; tier BIGINT", 10**8),
    build_table("db.profiles", "customer_id BIGINT; score BIGINT", 10**8),
    build_table("db.accounts", "customer_id BIGINT; site_id BIGINT", 10**8, key_length=2),
    build_table("db.visits", "visit_id BIGINT; customer_id BIGINT", 10**9),
)
JOINS = [
    "db.orders JOIN db.customers",
    "db.orders LEFT JOIN db.customers",
    "db.customers LEFT JOIN db.orders",
]
RANDOM_VIEW_JOINS = [
    "JOIN db.t1 b ON b.n = a.n JOIN db.t2 c ON c.n = a.n AND c.d <> b.d",
    "LEFT JOIN db.t1 b ON b.n = a.n LEFT JOIN db.t2 c ON c.k = b.n",
    "LEFT JOIN db.t1 b ON b.f = a.f AND b.d > a.d LEFT JOIN db.t2 c ON c.name = b.name AND c.k = a.k",
]
WORKER_COUNT = 8


def create_cluster(sql):
    return LocalCluster(plan_sql(sql, TABLES), WORKER_COUNT, hot_key_row_count=100)


def apply_rows(cluster, operation=Operation.UPSERT, **columns_by_table):
    """Commit the changes, and then the moves that they cause. Return the results of the first step."""
    changes = {
        (mirror.name, 0): Changes.from_rows(pa.table(columns, mirror.table.arrow_schema), operation)
        for mirror in cluster.plan.mirrors
        if (columns := columns_by_table.get(mirror.table.name))
    }
    results = cluster.apply(changes)
    cluster.apply({})
    return results


def compute_imbalance(cluster):
    counts = [
        np.count_nonzero(item.relations["db_orders_by_customer_id"].states) for item in cluster.dataflows
    ]
    return max(counts) / np.mean(counts)


def count_rows(cluster):
    return Counter(tuple(row.values()) for row in cluster.read_view().to_pylist())


@pytest.mark.parametrize("joins", RANDOM_VIEW_JOINS, ids=["inner", "left", "two-stages"])
@pytest.mark.parametrize("seed", range(4))
def test_view_is_exact_while_keys_become_hot_and_cold(seed, joins):
    random, spread_names = Random(seed), set()
    sql = f"SELECT a.id, a.raw, b.u, c.span FROM db.t0 a {joins}"
    while len(find_spreadable_relations((view := RandomView(random, sql=sql)).plan)) < 3:
        pass
    cluster = RestartableCluster(view.plan, 3, random)
    for step in range(15):
        changes = view.change_tables(is_first_step=step < 2)
        if random.random() < 0.2:
            cluster.run_step(changes)
            cluster.roll_back()
        cluster.apply(changes)
        view.assert_exact(cluster)
        if random.random() < 0.15:
            cluster.restart_workers(random.randint(1, 5))
        spread_names |= {name for name, keys in cluster.hot_keys.items() if keys.before}
    assert spread_names


@pytest.mark.parametrize("join", JOINS)
@pytest.mark.parametrize("hot_key", [0, None])
def test_key_that_becomes_hot_by_updates_is_spread(join, hot_key):
    cluster, keys = create_cluster(f"SELECT id, tier FROM {join} USING (customer_id)"), range(4000)
    apply_rows(cluster, orders=[keys, keys], customers=[keys, keys])
    assert not cluster.hot_keys
    apply_rows(cluster, orders=[range(2000), [hot_key] * 2000])
    assert compute_imbalance(cluster) < 1.2
    assert cluster.read_view()["tier"].to_pylist().count(0) == (2000 if hot_key == 0 else join == JOINS[2])


def test_customer_is_padded_once_when_all_its_spread_orders_are_deleted():
    cluster = create_cluster(f"SELECT id, tier FROM {JOINS[2]} USING (customer_id)")
    apply_rows(cluster, orders=[range(500), [7] * 500], customers=[[7], [1]])
    assert cluster.hot_keys
    apply_rows(cluster, Operation.DELETE, orders=[range(500), [7] * 500])
    assert count_rows(cluster) == {(None, 1): 1}
    assert not cluster.hot_keys


def test_update_of_a_hot_key_is_rewritten_by_all_ranges():
    cluster = create_cluster(f"SELECT tier FROM {JOINS[1]} USING (customer_id)")
    apply_rows(cluster, orders=[range(1000), [7] * 1000], customers=[[7], [1]])
    results = apply_rows(cluster, customers=[[7], [2]])
    assert max(result.deltas["view"].inserted.num_rows for result in results) < 1500 / WORKER_COUNT
    assert count_rows(cluster) == {(2,): 1000}


def test_looked_up_row_of_a_hot_key_is_evicted_only_when_no_range_needs_it():
    def change_orders(order_ids, operation, evicted=None):
        rows = pa.table([order_ids, [7] * len(order_ids)], plan.mirrors[-1].table.arrow_schema)
        changes = {("db_orders", 0): Changes.from_rows(rows, operation)}
        accesses = {"db_customers": PartialAccess(True, evicted=evicted)}
        cluster.run_step(changes, True, accesses, lambda lookups: [(0, customers) for _ in lookups.keys])
        cluster.commit()

    plan = plan_sql(f"SELECT tier FROM {JOINS[1]} USING (customer_id)", TABLES)
    plan, _ = add_reductions(plan, lambda _: AccessEstimate())
    cluster = LocalCluster(plan, WORKER_COUNT, hot_key_row_count=20)
    customers = pa.table({"customer_id": [7], "tier": [1]})
    for kept_id in range(3):
        change_orders(range(200), Operation.UPSERT)
        change_orders([kept_id], Operation.UPSERT)
        change_orders([key for key in range(200) if key != kept_id], Operation.DELETE, Slice(0, 1))
        assert cluster.hot_keys and count_rows(cluster) == {(1,): 1}
    for _ in range(2):
        change_orders(range(200), Operation.DELETE, Slice(0, 1))
    assert not any(dataflow.relations["db_customers"].states.any() for dataflow in cluster.dataflows)


def test_key_with_many_rows_on_both_sides_is_not_spread():
    cluster = create_cluster(
        "SELECT id FROM db.orders JOIN db.visits USING (customer_id) WHERE id < -visit_id"
    )
    columns = [range(MAX_COPIED_ROW_COUNT + 1), [7] * (MAX_COPIED_ROW_COUNT + 1)]
    apply_rows(cluster, orders=columns, visits=columns)
    assert not cluster.hot_keys


def test_key_with_the_hash_of_a_hot_key_is_not_padded():
    first_hash, second_hash = hash_columns([pa.array([1, 2])]).view(np.int64).reshape(2, 1)
    site_id = int((first_hash - second_hash)[0])
    assert len(set(hash_columns([pa.array([1, 2]), pa.array([0, site_id])]))) == 1
    cluster = create_cluster(
        "SELECT customer_id, id >= 0 FROM db.accounts LEFT JOIN db.orders USING (customer_id, site_id)"
    )
    apply_rows(cluster, orders=[range(500), [1] * 500, [0] * 500], accounts=[[1, 2], [0, site_id]])
    assert cluster.hot_keys
    apply_rows(cluster, orders=[[500], [2], [site_id]])
    assert count_rows(cluster) == {(1, True): 500, (2, True): 1}
