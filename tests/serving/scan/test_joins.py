"""Scans that reduce each other by their join keys give the rows that plain DuckDB gives."""

import random
import re

import pytest

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.node_state import NodeState, ReaderField
from crossfeed.serving.scan import joins, rows
from crossfeed.serving.store.buffers import BufferPool
from tests.serving.execution.test_local_queries import ComparedViews
from tests.serving.work import build_queue

KEYS_SQL = """
    SELECT i AS id, k::{0} AS number, (k / 2)::DECIMAL(12,{1}) AS price, 'key ' || k AS name,
        DATE '2024-01-01' + k::INTEGER AS day, k * 1000000007 AS sparse, k / 2 AS ratio,
        (i % 7)::INTEGER AS kind
    FROM (SELECT i, if(i % 13 = 0, NULL, (hash(i + {2}) % {3})::BIGINT - 9) AS k FROM range({2}) t(i))
"""
VIEWS = {
    "small": KEYS_SQL.format("SMALLINT", 1, 40, 90),
    "medium": KEYS_SQL.format("INTEGER", 2, 400, 900),
    "large": KEYS_SQL.format("BIGINT", 2, 3000, 2500),
    "orders": "SELECT i AS id, i // 300 AS customer_id, i % 97 AS amount FROM range(300000) t(i)",
}
KEY_NAMES = ["number", "number", "price", "day", "name", "sparse", "ratio", "id"]


@pytest.fixture(scope="module")
def views(context, tmp_path_factory):
    return ComparedViews(context, BufferPool(tmp_path_factory.mktemp("store") / "buffers", 2**30), VIEWS)


def generate_join(generator):
    pick = generator.choice

    def generate_table(alias):
        name = pick(["small", "medium", "large"])
        return pick([name, name, f"(FROM {name} t WHERE {generate_filter('t')})"]) + f" {alias}"

    def generate_filter(alias):
        conditions = ["{}.kind < 3", "{}.id % 5 = 1", "{}.name LIKE '%1%'", "{}.number IS NULL", "{}.id < 30"]
        return pick([*conditions, "true", "true", "md5({0}.name || {0}.id) < '8'"]).format(alias)

    def generate_equality(alias, other_alias):
        name = pick(KEY_NAMES)
        special = [
            "coalesce({}.number, 3) = {}.number",
            "{}.id = coalesce({}.number, 5)",
            "{}.id + 1 = {}.price",
        ]
        return pick([f"{{}}.{name} = {{}}.{name}"] * 6 + special).format(alias, other_alias)

    aliases, tables = ["a"], generate_table("a")
    for alias in "bcd"[: generator.randrange(4)]:
        tables += f" {pick(['', '', '', 'LEFT', 'RIGHT', 'FULL'])} JOIN {generate_table(alias)}"
        tables += f" ON {generate_equality(alias, pick(aliases))} AND {generate_filter(pick([alias, 'a']))}"
        aliases.append(alias)
    inner = f"FROM {generate_table('x')} WHERE {generate_equality('x', pick(aliases))}"
    condition = pick(
        [
            *("true", f"EXISTS ({inner})", f"NOT EXISTS ({inner} AND {generate_filter('x')})"),
            *(f"a.kind NOT IN (SELECT x.kind {inner})", generate_equality("a", aliases[-1])),
            f"a.id IN (SELECT number FROM medium) AND a.kind > (SELECT count(*) {inner})",
        ]
    )
    ids = ", ".join(f"{alias}.id" for alias in aliases)
    outputs = pick([ids, f"{ids}, (SELECT sum(x.id) {inner})", "count(*), sum(a.kind)"])
    return f"SELECT {outputs} FROM {tables} WHERE {generate_filter(pick(aliases))} AND {condition}"


def test_random_joins_with_every_possible_reduction(views, monkeypatch):
    monkeypatch.setattr(joins, "_MIN_REDUCED_ROW_COUNT", 0)
    monkeypatch.setattr(joins, "_JOINED_ROW_COST", 10**9)
    monkeypatch.setattr(rows, "_MIN_PARALLEL_ROW_COUNT", 1)
    monkeypatch.setattr(rows, "_MAX_BATCH_ROW_COUNT", 1024)
    for seed in range(250):
        assert views.check_query(generate_join(random.Random(seed)))


@pytest.mark.parametrize(
    "sql",
    [
        "FROM small s, medium m, orders o WHERE s.id = 3 AND m.id = s.kind AND customer_id = m.id",
        "SELECT id FROM small s WHERE id = 3 AND NOT EXISTS (FROM orders o WHERE o.customer_id = s.id)",
        "SELECT b.id FROM orders a LEFT JOIN orders b USING (customer_id) WHERE a.id = 77777",
    ],
)
def test_condition_on_one_table_prunes_the_blocks_of_another(views, sql):
    assert all(int(re.match(r"at most (\d+)", line)[1]) < 5000 for line in views.check_query(sql))


def test_semi_join_after_a_range_join_keeps_nulls(views):
    condition = "l.id < r.id + 2 AND l.id > r.id - 2 AND (l.number IS NULL OR r.number IS NULL)"
    for kind in ("INNER", "SEMI", "LEFT", "ANTI", "FULL"):
        assert views.check_query(f"SELECT l.number FROM large l {kind} JOIN large r ON {condition}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a join reserves memory only for DuckDB")
def test_memory_is_reserved_before_the_keys_are_read(views, monkeypatch):
    def open_stream(*arguments):
        reserved_sizes.append(state.own[ReaderField.RESERVED_BYTES])
        return rows.RowStream(*arguments)

    monkeypatch.setattr("crossfeed.serving.work_classes.MAX_UNRESERVED_BYTES", 1000)
    monkeypatch.setattr(joins, "RowStream", open_stream)
    state, reserved_sizes = NodeState(), []
    with build_queue(state).hold_slot(Cancellation()):
        views.check_query("SELECT count(*) FROM orders a JOIN orders b ON a.id = b.id WHERE a.amount < 40")
    assert reserved_sizes[0] >= 8 * 100_000
