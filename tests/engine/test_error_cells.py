"""A value that does not fit blocks a view only if the view's rows depend on it, and only until it changes."""

from dataclasses import replace
from random import Random

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from crossfeed.engine.mirrors.partial_mirror import PartialAccess
from crossfeed.engine.relations.relation import Slice
from crossfeed.model.access import AccessEstimate
from crossfeed.model.cell_errors import CellError, get_error_column_name
from crossfeed.model.changes import Changes
from crossfeed.model.row_errors import NO_ERRORS, RowError
from crossfeed.model.schema import RAW_KEY_COLUMN
from crossfeed.planner.access import add_reductions
from tests.engine.local_cluster import LocalCluster, list_tuples
from tests.engine.random_operators import OperatorGenerator
from tests.engine.random_view import RandomView
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

TABLES = [
    msgspec.structs.replace(
        build_table(f"db.{name}", "id BIGINT; ref BIGINT; x BIGINT; y BIGINT", row_count),
        fallible_columns=frozenset(["id", "ref", "x", "y"]),
    )
    for name, row_count in {"orders": 10**9, "shipments": 10**8, "rates": 100}.items()
]
SHIPPED = "FROM db.orders o LEFT JOIN db.shipments s ON s.ref = o.id"
RATED = "FROM db.orders o JOIN db.rates r ON r.id = o.ref"
RANGED = "SELECT o.id FROM db.orders o {} JOIN db.shipments s ON o.x BETWEEN s.x AND s.ref"
# Every table has the row (1, 1, 1, 1). Each case has a view, the cell with the error, and whether it blocks.
CASES = {
    "output": ("SELECT x FROM db.orders", "orders.x", True),
    "filter": ("SELECT id FROM db.orders WHERE x > 5", "orders.x", True),
    "test for NULL": ("SELECT id FROM db.orders WHERE x IS NOT NULL", "orders.x", True),
    "output of an excluded row": ("SELECT x FROM db.orders WHERE y > 5", "orders.x", False),
    "filter of an excluded row": ("SELECT id FROM db.orders WHERE x > 5 AND y > 5", "orders.x", False),
    "output of a match": (f"SELECT s.x {SHIPPED}", "shipments.x", True),
    "match of an excluded row": (f"SELECT s.x {SHIPPED} WHERE o.y > 5", "shipments.x", False),
    "join condition": (f"SELECT s.id {SHIPPED} AND s.x > o.x", "shipments.x", True),
    "condition of an excluded row": (
        f"SELECT s.id {SHIPPED} AND s.x > 5 WHERE o.y > 5",
        "shipments.x",
        False,
    ),
    "unknown padding": (f"SELECT o.id {SHIPPED} AND s.x > 5 WHERE s.id IS NULL", "shipments.x", True),
    "known padding": (f"SELECT s.x {SHIPPED} WHERE s.id IS NULL", "shipments.x", False),
    "right key": (f"SELECT s.id {SHIPPED}", "shipments.ref", True),
    "right key of an excluded row": (f"SELECT s.id {SHIPPED} AND s.y > 5", "shipments.ref", False),
    "left key": (f"SELECT o.id {RATED} WHERE r.x > o.x", "orders.ref", True),
    "left key of an excluded row": (f"SELECT o.id {RATED} WHERE o.y > 5", "orders.ref", False),
    "primary key": ("SELECT id FROM db.orders", "orders.id", True),
    "unread primary key": ("SELECT x FROM db.orders", "orders.id", False),
    "primary key of an excluded row": ("SELECT id FROM db.orders WHERE y > 5", "orders.id", False),
    "left primary key": (f"SELECT s.x {SHIPPED}", "orders.id", True),
    "right primary key": (
        "SELECT s.x FROM db.shipments s JOIN db.orders o ON o.id = s.ref",
        "orders.id",
        True,
    ),
    "padding primary key": (
        "SELECT o.x FROM db.shipments s LEFT JOIN db.orders o ON o.id = s.ref",
        "orders.id",
        True,
    ),
    "unread primary key of a match": (f"SELECT s.x {SHIPPED}", "shipments.id", False),
    "primary key of a dimension": (f"SELECT r.x {RATED}", "rates.id", True),
    "primary key as a group key": ("SELECT sum(x) AS s FROM db.orders GROUP BY id", "orders.id", True),
    "value in a range": (RANGED.format(""), "orders.x", True),
    "excluded value in a range": (RANGED.format("LEFT") + " WHERE o.y > 5", "orders.x", False),
    "bound of an excluded range": (RANGED.format("") + " WHERE s.y > 5", "shipments.x", False),
    "dimension": (f"SELECT r.x {RATED}", "rates.x", True),
    "dimension filter": (f"SELECT o.id {RATED} WHERE r.x > 5", "rates.x", True),
    "unreferenced dimension": (f"SELECT r.x {RATED} WHERE r.x > 5 AND o.y > 5", "rates.x", False),
    "row that a dimension hides": (f"SELECT o.x {RATED} WHERE r.y > o.y", "orders.x", False),
    "argument of a sum": ("SELECT sum(x) AS s FROM db.orders GROUP BY y", "orders.x", True),
    "argument of a maximum": ("SELECT max(x) AS m FROM db.orders", "orders.x", True),
    "group key": ("SELECT DISTINCT x FROM db.orders", "orders.x", True),
    "row that no group has": ("SELECT sum(x) AS s FROM db.orders WHERE y > 5", "orders.x", False),
    "sort key": ("SELECT DISTINCT ON (y) id FROM db.orders ORDER BY y, x", "orders.x", True),
    "output of a first row": ("SELECT DISTINCT ON (y) x FROM db.orders ORDER BY y, id", "orders.x", True),
    "branch of a union": ("SELECT y FROM db.orders UNION ALL SELECT x FROM db.rates", "rates.x", True),
    "unnested list": ("SELECT unnest(range(x)) AS i FROM db.orders", "orders.x", True),
    "column beside a list": ("SELECT x, unnest(range(y)) AS i FROM db.orders", "orders.x", True),
    "column beside an empty list": ("SELECT x, unnest(range(y - 1)) AS i FROM db.orders", "orders.x", False),
    "branch that is taken": ("SELECT CASE WHEN y = 1 THEN x END AS c FROM db.orders", "orders.x", True),
    "branch that is not taken": ("SELECT CASE WHEN y > 5 THEN x END AS c FROM db.orders", "orders.x", False),
    "unused default": ("SELECT id FROM db.orders WHERE coalesce(y, x) = 1", "orders.x", False),
    "first operand of coalesce": ("SELECT coalesce(x, y) AS c FROM db.orders", "orders.x", True),
    "operand of TRY": ("SELECT coalesce(TRY(x + 1), y) AS c FROM db.orders", "orders.x", True),
    "unused branch of a dimension": (f"SELECT if(o.y > 5, r.x, o.x) AS c {RATED}", "rates.x", False),
    "argument that FILTER excludes": ("SELECT sum(x) FILTER (y > 5) AS s FROM db.orders", "orders.x", False),
    **{
        f"{name} for {'an' if is_needed else 'no'} outer row": (
            f"SELECT {subquery.format(f'db.shipments s WHERE s.ref = o.id + {int(not is_needed)}')} AS c "
            "FROM db.orders o",
            "shipments.x",
            is_needed,
        )
        for name, subquery in {
            "correlated sum": "(SELECT sum(x) FROM {})",
            "correlated maximum": "(SELECT max(x) FROM {})",
            "correlated distinct count": "(SELECT count(DISTINCT x) FROM {})",
            "correlated value": "(SELECT x FROM {})",
            "correlated condition": "EXISTS (FROM {} AND x > 0)",
            "correlated HAVING": "EXISTS (SELECT y FROM {} GROUP BY y HAVING sum(x) > 0)",
        }.items()
        for is_needed in (False, True)
    },
    "correlation key": (
        "SELECT (SELECT sum(x) FROM db.shipments s WHERE s.ref = o.id + 1) AS c FROM db.orders o",
        "shipments.ref",
        True,
    ),
    "subquery": ("SELECT id FROM db.orders WHERE y NOT IN (SELECT x FROM db.rates)", "rates.x", True),
}


def set_errors(changes, name, is_error):
    rows, error_name = changes.rows, get_error_column_name(name)
    codes = pa.array(np.full(len(rows), CellError.WRONG_TYPE, np.uint8), mask=~is_error)
    columns = {name: pc.if_else(is_error, None, rows[name]), error_name: codes}
    return replace(changes, rows=pa.table({n: columns.get(n, rows[n]) for n in rows.column_names}))


def build_inputs(plan, error_cell=""):
    inputs = {}
    for mirror in plan.mirrors:
        rows = pa.table({column.name: [1] for column in mirror.table.value_columns})
        changes = Changes.from_rows(rows).conform_to(mirror.table)
        table_name, _, name = error_cell.partition(".")
        has_error = table_name == mirror.table.name
        if has_error and name == "id":
            rows = rows.append_column(RAW_KEY_COLUMN.name, pa.array(["id = 1"], pa.large_string()))
            changes = Changes.from_rows(rows).conform_to(mirror.table)
        inputs[mirror.name, 0] = set_errors(changes, name, np.array([True])) if has_error else changes
    return inputs


@pytest.mark.parametrize("path", ["mirror", "prefilter", "lookup"])
@pytest.mark.parametrize(("sql", "cell", "is_blocking"), CASES.values(), ids=CASES)
def test_error_blocks_only_a_view_that_needs_its_cell(sql, cell, is_blocking, path):
    def run_version(inputs):
        def look_up_rows(lookups):
            rows = inputs[lookups.mirror_name, 0].rows
            return [
                (0, rows.join(keys, keys.column_names, join_type="left semi")) for _, keys in lookups.keys
            ]

        # A row does not replace one that has another key.
        inputs = {channel: replace(item, truncate=cell.endswith(".id")) for channel, item in inputs.items()}
        for step_inputs in (inputs, {}):  # The second step evicts the rows that are not needed.
            cluster.run_step(step_inputs, True, accesses, look_up_rows)
        cluster.commit()
        cluster.restart_workers(3)
        return cluster.read_view()

    plan, _ = add_reductions(plan_sql(sql, TABLES), lambda _: AccessEstimate())
    accesses = {
        mirror.name: PartialAccess(path == "lookup" and bool(mirror.semijoin), evicted=Slice(0, 1))
        for mirror in plan.mirrors
        if path != "mirror"
    }
    cluster = RestartableCluster(plan, 2, Random(0))
    expected = run_version(build_inputs(plan))
    rows = run_version(build_inputs(plan, cell))
    table_name, column = cell.split(".")
    error = RowError(f"db.{table_name}", column, CellError.WRONG_TYPE.describe_cause("BIGINT"), "id = 1")
    assert cluster.errors.blocking.examples == (error,) * is_blocking
    assert is_blocking or rows == expected
    assert path != "mirror" or cluster.errors.cells.examples == (error,)
    assert run_version(build_inputs(plan)) == expected and cluster.errors == NO_ERRORS


@pytest.mark.parametrize("kind", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize("worker_counts", [(1, 4), (4, 1)])
def test_error_in_a_partition_key_beside_a_primary_key_blocks_with_any_worker_count(kind, worker_counts):
    """The join of `r` has keys from two inputs, and only the one that is not its primary key places it."""

    def write_rows(mirrors, is_error):
        for mirror in mirrors:
            rows = pa.table({column.name: range(20) for column in mirror.table.value_columns})
            changes = Changes.from_rows(rows).conform_to(mirror.table)
            changes = set_errors(changes, "ref", is_error) if mirror == rates else changes
            cluster.apply({(mirror.name, 0): changes})

    tables = [*TABLES[:2], msgspec.structs.replace(TABLES[2], estimated_row_count=10**8)]
    joins = f"{kind} db.shipments s ON s.ref = o.id {kind} db.rates r ON r.id = s.x AND r.ref = o.id"
    plan = plan_sql(f"SELECT o.id, r.y FROM db.orders o {joins}", tables)
    [rates] = (mirror for mirror in plan.mirrors if mirror.table.name == "rates")
    cluster = RestartableCluster(plan, worker_counts[0], Random(0))
    write_rows(plan.mirrors, np.arange(20) == 1)
    assert cluster.errors.blocking.count
    cluster.restart_workers(worker_counts[1])
    write_rows([rates], np.zeros(20, np.bool_))
    assert cluster.errors == NO_ERRORS
    assert sorted(list_tuples(cluster.read_view(), ["id", "y"])) == [(key, key) for key in range(20)]


def test_column_that_opts_in_to_null_is_listed_and_blocks_nothing():
    schema = msgspec.structs.replace(TABLES[0].schema, null_on_error=("x",))
    plan = plan_sql("SELECT id, x FROM db.orders", [msgspec.structs.replace(TABLES[0], schema=schema)])
    cluster = LocalCluster(plan, 2)
    cluster.apply(build_inputs(plan, "orders.x"))
    assert (cluster.errors.blocking.count, cluster.errors.cells.count) == (0, 1)
    assert list_tuples(cluster.read_view(), ["id", "x"]) == [(1, None)]


@pytest.mark.parametrize("seed", range(35))
def test_view_is_blocked_or_has_the_rows_that_the_correct_values_give(seed):
    def read_table(mirror, shard):
        return Changes.from_rows(view.read_rows(mirror, shard))

    random = Random(seed)
    sql = OperatorGenerator(random).generate_views(1) if seed >= 30 else None
    view = RandomView(random, condition_probability=0.4, sql=sql)
    mirrors = tuple(
        msgspec.structs.replace(item, table=item.table.add_error_columns(item.table.arrow_schema.names))
        for item in view.plan.mirrors
    )
    cluster = RestartableCluster(msgspec.structs.replace(view.plan, mirrors=mirrors), 2, random)
    tables = {mirror.name: mirror.table for mirror in mirrors}
    cells = [(m, c.name) for m in mirrors for c in m.table.value_columns if c.name not in m.table.primary_key]
    for step in range(5):
        changes = view.change_tables(is_first_step=step < 2)
        cluster.apply({channel: part.conform_to(tables[channel[0]]) for channel, part in changes.items()})
        chosen = random.sample(cells, min(2, len(cells)))
        for mirror, name in chosen:
            rows = read_table(mirror, 0)
            is_error = np.array([random.random() < 0.2 for _ in range(len(rows))], np.bool_)
            cluster.apply({(mirror.name, 0): set_errors(rows, name, is_error)})
            if not cluster.errors.blocking.count:
                view.assert_exact(cluster)
        cluster.apply({(mirror.name, 0): read_table(mirror, 0) for mirror, _ in chosen})
        assert cluster.errors == NO_ERRORS
        view.assert_exact(cluster)


def test_error_in_a_key_from_two_tables_leaves_row_keys_unique():
    def build_changes(mirror):
        rows = {"id": [1, 1], "ref": [1, 2]} if mirror.table.name == "items" else {"id": [1], "ref": [1]}
        return Changes.from_rows(
            pa.table(rows).select([c.name for c in mirror.table.value_columns])
        ).conform_to(mirror.table)

    items = build_table("db.items", "id BIGINT; ref BIGINT", 100, key_length=2)
    sql = """SELECT o.id, i.ref FROM db.orders o LEFT JOIN db.shipments s ON s.id = o.id
        LEFT JOIN db.items i ON i.id = o.id AND i.ref = s.ref"""
    plan = plan_sql(sql, [*TABLES, items])
    cluster = RestartableCluster(plan, 1, Random(0))  # It asserts that no two rows have one key.
    inputs = {(mirror.name, 0): build_changes(mirror) for mirror in plan.mirrors}
    cluster.apply(
        inputs | {("db_shipments", 0): set_errors(inputs["db_shipments", 0], "ref", np.array([True]))}
    )
    assert cluster.errors.blocking.count
    cluster.apply(inputs)
    assert cluster.errors == NO_ERRORS and list_tuples(cluster.read_view(), ["id", "ref"]) == [(1, 1)]
