"""The first groups of many are PostgreSQL's, whichever candidates a search starts with."""

import random

import pytest

from crossfeed.serving.execution import group_search
from crossfeed.serving.scan import candidates
from tests.serving.gateway import Gateway, load_view
from tests.serving.shards import ShardedGateway
from tests.serving.sql.dialect.reference import ReferenceDatabase, Verdict, compare_query

pytestmark = [pytest.mark.integration, pytest.mark.slow]

QUERY_COUNT = 50
ROWS_SQL = """
    SELECT i AS id, nullif(floor(pow(3000, hash(i, {seed}) % 9973 / 9973))::INTEGER, 7) AS customer,
        ['new', 'paid', 'Åre', '', NULL][(hash(i, 1) % 5)::INTEGER + 1] AS status,
        'city ' || floor(pow(90, hash(i, 2, {seed}) % 997 / 997)) AS city,
        TIMESTAMPTZ '2024-01-01' + to_minutes(i * 3) AS created_at, i % 3 = 0 AS is_express,
        (hash(i, 3, {seed}) % 100000 * 0.01)::DECIMAL(12,2) AS amount,
        if(hash(i, 4) % 3 = 0, hash(i, 5) % 40 * 0.25, NULL)::DECIMAL(6,2) AS rate,
        (hash(i, 6, {seed}) % 1000)::BIGINT - 400 AS balance, (hash(i, 7) % 4096)::INTEGER / 8 - 3 AS weight,
        (hash(i, 8) % 64 / 4)::REAL AS height, if(i % 5000 = 1, 'NaN'::DOUBLE, i % 100) AS reading
    FROM range(40000) t(i)
"""
KEYS = [
    *("status", "city", "is_express", "rate", "created_at::date", "date_trunc('month', created_at)"),
    *("upper(city)", "balance / 10", "height"),
]
NUMBERS = ["amount", "rate", "balance", "weight", "height", "amount * rate", "reading", "balance::int"]
CALLS = [
    *("count(*)", "count({number})", "sum({number})", "sum({number})", "avg({number})", "min({number})"),
    *("max({number})", "max({key})", "min({key})", "count(DISTINCT customer)", "count(DISTINCT {key})"),
    *("percentile_cont(0.5) WITHIN GROUP (ORDER BY ({number})::float8)", "stddev_samp(weight)"),
    "percentile_disc(0.25) WITHIN GROUP (ORDER BY {number})",
]
CONDITIONS = ["true", "true", "status <> 'new'", "created_at >= '2024-03-01'", "rate > 9", "balance < -398"]
DIRECTIONS = ["DESC NULLS LAST", "DESC NULLS LAST", "DESC", "ASC", "ASC NULLS FIRST"]


def generate_query(generator):
    pick = generator.choice
    keys = ["customer", *generator.sample(KEYS, pick([0, 1, 1, 2]))]
    generator.shuffle(keys)
    calls = [
        pick(CALLS).format(number=pick(NUMBERS), key=pick(["city", "status", "created_at", "rate"]))
        + pick(["", "", "", f" FILTER (WHERE {pick(CONDITIONS[2:])})"])
        for _ in range(pick([1, 2]))
    ]
    order = [f"{index + 1} {pick(DIRECTIONS)}" for index in range(len(keys))]
    if not calls[0].startswith("stddev"):  # Its ties depend on rounding.
        order.insert(pick([0, 0, 0, 0, 1]), f"{len(keys) + 1} {pick(DIRECTIONS)}")
    return (
        f"SELECT {', '.join(keys + calls)} FROM orders WHERE {pick(CONDITIONS)} GROUP BY {', '.join(keys)} "
        f"ORDER BY {', '.join(order)} LIMIT {pick([1, 5, 20])} OFFSET {pick([0, 0, 3])}"
    )


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    with (
        ReferenceDatabase(tmp_path_factory.mktemp("reference")) as database,
        database.connect() as connection,
    ):
        connection.execute("SET TimeZone = 'UTC'")
        for seed in range(2):
            database.load_view(f"orders{seed}", ROWS_SQL.format(seed=seed))
        yield connection


@pytest.fixture
def outcomes(monkeypatch):
    """Whether each search has proven its result. The limits are those that suit this view's size."""

    def search_groups(*arguments):
        results.append(bool(result := original(*arguments)))
        return result

    results, original = [], group_search.GroupSearch._search_groups
    monkeypatch.setattr(group_search.GroupSearch, "_search_groups", search_groups)
    monkeypatch.setattr(group_search, "MIN_LOCAL_GROUP_COUNT", 10)
    monkeypatch.setattr(group_search, "MIN_GATHERED_GROUP_COUNT", 10)
    monkeypatch.setattr(candidates, "SKETCH_BIT_COUNTS", (6, 10, 14))
    monkeypatch.setattr(candidates, "_FIRST_BLOCK_COUNT", 2)
    return results


def check_queries(reference, connection, queries):
    comparisons = [compare_query(reference, connection, sql) for sql in queries]
    checked = [item for item in comparisons if "infinite or NaN" not in item.detail]  # That is refused.
    assert [str(item) for item in checked if item.verdict is not Verdict.EQUAL] == []


def open_gateway(directory, shard_count):
    return ShardedGateway(directory, shard_count) if shard_count else Gateway(directory)


def load_orders(gateway, reference, seed):
    sql = ROWS_SQL.format(seed=seed)
    reference.execute(f"CREATE OR REPLACE VIEW orders AS SELECT * FROM orders{seed}")
    if isinstance(gateway, ShardedGateway):
        gateway.load_view("orders", sql, seed + 1)
    else:
        load_view(gateway.database, "orders", sql, seed + 1)


@pytest.mark.parametrize("shard_count", [0, 4])
def test_first_groups_are_those_of_postgres(reference, tmp_path, monkeypatch, outcomes, shard_count):
    hints = {}  # A new table would have no hints. These are then those of other rows.
    monkeypatch.setattr(group_search, "_get_hint", lambda _, key: hints.get(key, group_search._Hint()))
    monkeypatch.setattr(group_search, "_put_hint", lambda _, key, hint: hints.update({key: hint}))
    queries = [generate_query(random.Random(f"{shard_count} {index}")) for index in range(QUERY_COUNT)]
    with open_gateway(tmp_path, shard_count) as gateway, gateway.connect() as connection:
        for seed in range(2):
            load_orders(gateway, reference, seed)
            check_queries(reference, connection, queries)
    assert sum(outcomes) > len(queries) / 2


def test_few_groups_are_gathered(reference, tmp_path, outcomes):
    with ShardedGateway(tmp_path, 4, max_gathered_bytes=100_000) as gateway, gateway.connect() as connection:
        load_orders(gateway, reference, 0)
        for call, key in [
            *((call, "is_express") for call in ("sum(amount)", "count(*)")),
            *(
                (call, "created_at::date")
                for call in ("avg(amount)", "min(rate)", "count(DISTINCT customer)")
            ),
        ]:
            sql = (
                f"SELECT status, customer, {key}, {call} FROM orders GROUP BY 1, 2, 3 "
                "ORDER BY 4 DESC NULLS LAST, 1, 2, 3 LIMIT 10"
            )
            assert compare_query(reference, connection, sql).verdict is Verdict.EQUAL
    assert outcomes == [True] * 5


@pytest.mark.parametrize("shard_count", [0, 4])
def test_quantiles_of_large_groups_are_bounded_by_counts(
    reference, tmp_path, monkeypatch, outcomes, shard_count
):
    monkeypatch.setattr(candidates, "MAX_ROWS_PER_GROUP", 0)
    cases = [
        ("0.5", "amount", "", "DESC"),
        ("0.5", "rate", "", "DESC"),
        ("0.9", "weight", "FILTER (WHERE is_express)", "DESC NULLS LAST"),
        ("0.25", "balance", "", "ASC"),
        ("0", "rate", "", "ASC"),
        ("1", "amount", "", "DESC"),
    ]
    with open_gateway(tmp_path, shard_count) as gateway, gateway.connect() as connection:
        load_orders(gateway, reference, 0)
        for (fraction, value, clause, direction), key in zip(
            cases, ["status", "is_express"] * 3, strict=True
        ):
            sql = (
                f"SELECT customer / 40, {key}, percentile_cont({fraction}) WITHIN GROUP "
                f"(ORDER BY {value}::float8) {clause} "
                f"FROM orders GROUP BY 1, 2 ORDER BY 3 {direction}, 1, 2 LIMIT 12"
            )
            assert compare_query(reference, connection, sql).verdict is Verdict.EQUAL
            assert outcomes == [False, True], sql
            outcomes.clear()


def test_all_gathered_groups_are_ranked(reference, tmp_path, monkeypatch):
    monkeypatch.setattr(group_search, "MIN_GATHERED_GROUP_COUNT", 10**9)
    monkeypatch.setattr("crossfeed.serving.sessions.sharded_query._MIN_RANKED_ROW_COUNT", 0)
    with ShardedGateway(tmp_path, 3) as gateway, gateway.connect() as connection:
        load_orders(gateway, reference, 0)
        check_queries(reference, connection, [generate_query(random.Random(index)) for index in range(30)])


def test_error_in_a_trailing_group_is_reported(reference, tmp_path, outcomes):
    sql = (
        "SELECT customer, count(*), sum(1 / (customer - 2900)) FROM orders GROUP BY 1 ORDER BY 2 DESC LIMIT 3"
    )
    with Gateway(tmp_path) as gateway, gateway.connect() as connection:
        load_orders(gateway, reference, 0)
        [(customer,)] = reference.execute("SELECT max(customer) FROM orders")
        assert (
            compare_query(reference, connection, sql.replace("2900", str(customer))).verdict
            is Verdict.BOTH_FAILED
        )
