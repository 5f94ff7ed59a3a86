"""A gateway over query nodes gives the names, types and rows that one without them gives."""

import random
import re

import psycopg
import pytest

from tests.serving.gateway import Gateway, load_view
from tests.serving.planned_queries import QUERY_LINES, TYPED_VALUES, VIEWS, generate_query
from tests.serving.shards import ShardedGateway

pytestmark = [pytest.mark.integration, pytest.mark.slow]

FLOAT_OIDS = (700, 701)


@pytest.fixture(scope="module")
def sharded(tmp_path_factory):
    with ShardedGateway(tmp_path_factory.mktemp("sharded"), 4, dialect="duckdb") as gateway:
        for name, sql in VIEWS.items():
            gateway.load_view(name, sql)
        yield gateway


@pytest.fixture(scope="module")
def check_query(sharded, tmp_path_factory):
    """A function that compares a query's outcomes, and returns whether it succeeded."""
    options = "-c TimeZone=America/New_York"
    with (
        Gateway(tmp_path_factory.mktemp("whole"), dialect="duckdb") as whole,
        whole.connect(options=options) as reference,
        sharded.connect(options=options) as connection,
    ):
        for name, sql in VIEWS.items():
            load_view(whole.database, name, sql)

        def check_query(sql):
            expected, actual = fetch_outcome(reference, sql), fetch_outcome(connection, sql)
            if isinstance(expected, psycopg.Error):
                assert type(actual) is type(expected), sql
                return False
            assert not isinstance(actual, psycopg.Error), sql
            assert actual[:2] == expected[:2], sql
            assert actual[2] == pytest.approx(expected[2], rel=1e-9, abs=1e-9, nan_ok=True), sql
            return True

        yield check_query


def fetch_outcome(connection, sql):
    """Return the error, or the description, the rows' texts and, to allow for rounding, their floats."""
    try:
        result = connection.execute(sql).pgresult
    except psycopg.DatabaseError as error:
        assert not connection.broken, sql
        return error
    fields = range(result.nfields)
    rows = [
        [
            float(value)
            if (value := result.get_value(row, field)) and result.ftype(field) in FLOAT_OIDS
            else value
            for field in fields
        ]
        for row in range(result.ntuples)
    ]
    if not re.search(r"ORDER BY ([^()]|\([^()]*\))*$", sql):
        rows.sort(
            key=lambda row: [f"{value:.6g}" if isinstance(value, float) else repr(value) for value in row]
        )
    description = [(result.fname(field), result.ftype(field), result.fmod(field)) for field in fields]
    floats = [value for row in rows for value in row if isinstance(value, float)]
    return description, [[value for value in row if not isinstance(value, float)] for row in rows], floats


@pytest.mark.parametrize("line", QUERY_LINES)
def test_query_shape(sharded, check_query, line):
    max_row_count, sql = re.fullmatch(r"(\d*) ?(.*)", line).groups()
    for node in sharded.nodes:
        node.fragments.clear()
    is_valid = QUERY_LINES.index(line) < QUERY_LINES.index("SELECT sum(city::INTEGER) FROM freight")
    assert check_query(sql) == is_valid
    if max_row_count:
        assert sharded.count_gathered_rows() <= int(max_row_count)


@pytest.mark.parametrize("index", range(len(TYPED_VALUES)), ids=list(TYPED_VALUES))
def test_column_type(check_query, index):
    for template in (
        "SELECT id, {0} FROM typed ORDER BY {0} DESC, id LIMIT 50",
        "SELECT {0}, count(*) FROM typed GROUP BY 1",
        "SELECT min({0}), max([{0}]), count(DISTINCT {0}), arg_max({0}, id) FROM typed",
        "SELECT id FROM typed WHERE {0} IN (SELECT {0} FROM typed WHERE id < 3 AND id <> 1)",
    ):
        assert check_query(template.format(f"c{index}"))
    for function in ("sum", "avg", "approx_count_distinct"):
        check_query(f"SELECT id % 2, {function}(c{index}) FROM typed GROUP BY 1")


@pytest.mark.parametrize("seed", range(150))
def test_random_query(check_query, seed):
    assert check_query(generate_query(random.Random(seed)))


def test_query_that_would_change_its_meaning_is_refused(sharded):
    sql = "FROM freight WHERE EXISTS (FROM (SELECT 1 AS rate) freight WHERE public.freight.rate = 2)"
    with sharded.connect() as connection, pytest.raises(psycopg.errors.FeatureNotSupported, match="alias"):
        connection.execute(sql)


@pytest.mark.parametrize(
    "shape",
    [
        "SELECT tier AS t, count(*), avg(amount) FROM freight f {} GROUP BY ROLLUP (t)",
        "SELECT order_id, tier AS t, -amount AS amount FROM freight f {} ORDER BY amount LIMIT 5 OFFSET 2",
        "SELECT tier AS t, median(rate), max(day) < current_date FROM freight f {} GROUP BY ALL",
        "SELECT DISTINCT tier AS t, day < current_date FROM freight f {}",
    ],
)
def test_queries_that_differ_only_in_their_condition(check_query, shape):
    assert check_query(shape.format(""))
    for condition in (
        *("amount > 100", "amount > 100.5 OR f.city IS NULL", "false", "order_id % 2", "t = 'gold'"),
        *("day < current_date", "day > now()", "city COLLATE nocase = 'OSLO'", "random() < 2", "#1 < 9"),
        *("COLUMNS('.*_id') < 9", "details.weight = 1", "order_id IN (SELECT credit FROM customers)"),
    ):
        assert check_query(shape.format(f"WHERE {condition}"))
