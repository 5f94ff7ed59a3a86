"""A gateway over query nodes gives the names, types and rows that one DuckDB gives on the whole table."""

import random
import re
from pathlib import Path

import psycopg
import pytest

from tests.serving.gateway import Gateway, load_view
from tests.serving.shards import ShardedGateway

TYPED_VALUES = {
    "BOOLEAN": ["true", "false"],
    "TINYINT": ["-128", "127", "3"],
    "UBIGINT": ["0", "18446744073709551615"],
    "HUGEINT": ["-1701411834604692317316873037158841057", "12"],
    "UHUGEINT": ["340282366920938463463374607431768211455", "12"],
    "DECIMAL(4,1)": ["-999.9", "0.1"],
    "DECIMAL(38,10)": ["1234567890123456789012345.0123456789", "-0.0000000001"],
    "FLOAT": ["0.5", "-3.25", "inf"],
    "DOUBLE": ["nan", "-inf", "0.1", "1e-300"],
    "VARCHAR": ["", "NULL", "it''s \"é\" [a, b]", "\\"],
    "BLOB": ["", "\\x00\\xFF"],
    "DATE": ["0044-03-15 (BC)", "2024-02-29", "infinity"],
    "TIME": ["00:00:00", "24:00:00", "12:00:00.000001"],
    "TIMETZ": ["12:00:00+05:30", "01:00:00-08"],
    "TIMESTAMP": ["1969-12-31 23:59:59.999999", "2262-04-12"],
    "TIMESTAMP_NS": ["2024-01-01 00:00:00.123456789", "1970-01-01"],
    "TIMESTAMPTZ": ["2024-11-03 05:30:00+00", "2024-11-03 06:30:00+00", "1800-01-01 00:00:00+00"],
    "INTERVAL": ["-9000000 hours", "1 year 2 days 00:00:00.5"],
    "UUID": ["00000000-0000-0000-0000-000000000001", "ffffffff-ffff-ffff-ffff-ffffffffffff"],
    "JSON": ['{"a":  [1, null]}', "null", '"text"'],
    "ENUM('z', 'a')": ["z", "a"],
    "BIT": ["0101", "1"],
    "VARCHAR[]": ["[]", '[NULL, "NULL", "a,b", " ", ""]'],
    "DOUBLE[2]": ["[0.1, nan]", "[NULL, 1e300]"],
    "TIMESTAMPTZ[]": ['["1800-01-01 00:00:00+00"]', '["2024-11-03 06:30:00+00"]'],
    'STRUCT(a BLOB, "b c" INTEGER[])': ['{a: x, "b c": [1]}', '{a: NULL, "b c": NULL}'],
    "MAP(VARCHAR, DATE)": ["{}", "{k=2024-01-01}"],
}
TYPED_COLUMNS = [
    f"""['{"', '".join(values)}', NULL][i % {len(values) + 1} + 1]::{sql_type} AS c{index}"""
    for index, (sql_type, values) in enumerate(TYPED_VALUES.items())
]
VIEWS = {
    "freight": """
        SELECT i AS order_id, (i * 7 % 50)::INTEGER AS customer_id, (i * 1.25)::DECIMAL(12,2) AS amount,
            ['gold', 'silver', 'bronze', NULL][i % 4 + 1] AS tier,
            ['Oslo', 'oslo', 'Lisbon', 'Åre', NULL][i // 7 % 5 + 1] AS city,
            if(i % 11 = 0, NULL, i % 97 / 8) AS rate, i % 3 = 0 AS is_express,
            DATE '2024-01-01' + (i % 365)::INTEGER AS day,
            TIMESTAMPTZ '2024-01-01 00:00:00+00' + to_hours(i * 2) AS created_at,
            range(i % 3) AS tags, {weight: i % 9, label: 'label ' || i % 5} AS details
        FROM range(3000) t(i)
    """,
    "customers": """
        SELECT i - 2 AS customer_id, 'name ' || i AS name, ['gold', 'tin', NULL][i % 3 + 1] AS tier,
            i * 3 AS credit
        FROM range(40) t(i)
    """,
    'Odd "name': """SELECT 'a''b' AS "user", i AS "select x" FROM range(9) t(i)""",
    "typed": f"SELECT i AS id, {', '.join(TYPED_COLUMNS)} FROM range(60) t(i)",
}
QUERY_LINES = [
    line
    for line in Path(__file__).with_name("sharded_queries.sql").read_text().splitlines()
    if line and not line.startswith("--")
]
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


def generate_query(generator):
    pick = generator.choice
    number = lambda: pick(["amount", "rate", "f.customer_id", "order_id % 13", "amount * 2 - order_id"])  # noqa: E731
    conditions = [
        *(
            "is_express",
            "f.tier <> 'gold'",
            "city IS NULL",
            "true",
            f"{number()} > {generator.randrange(40)}",
        ),
        *("f.customer_id IN (SELECT credit FROM customers)", "amount > (SELECT avg(amount) FROM freight)"),
        "EXISTS (FROM customers x WHERE x.credit = f.order_id)",
    ]
    table = pick(["freight", "freight", "recent", f"(FROM freight f WHERE {pick(conditions)})"])
    keys = ["f.tier", "city", "lower(city)", "month(created_at)", "is_express", "rate > 3", "tags"]
    join = pick(["", "", "", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
    if join:
        join += (
            f" customers c ON c.customer_id = f.customer_id AND {pick(['true', 'is_express', 'credit > 30'])}"
        )
        keys += ["c.tier", "credit % 4"]
        conditions += ["credit < 60", "name IS NULL", "credit < order_id"]
    where = f" {pick(['AND', 'AND', 'OR'])} ".join(generator.sample(conditions, 2))
    source = f"FROM {table} f {join} WHERE {where}"
    prefix = "WITH recent AS (FROM freight WHERE order_id > 2000) SELECT"
    keys = ", ".join(generator.sample(keys, generator.randint(1, 2)))
    aggregates = ", ".join(
        pick(
            ["sum({})", "avg({})", "min({})", "count({})", "count(*)", "count(DISTINCT {})", "var_pop({})"]
        ).format(number())
        + pick(["", "", f" FILTER ({pick(conditions[:5])})"])
        for _ in range(generator.randint(1, 3))
    )
    return pick(
        [
            f"{prefix} {aggregates} {source}",
            f"{prefix} {keys}, {aggregates} {source} GROUP BY {pick(['ALL', keys, f'CUBE ({keys})'])}",
            f"{prefix} {keys}, {aggregates} {source} GROUP BY ALL "
            f"HAVING count(*) > {generator.randrange(20)} ORDER BY {keys} LIMIT 4",
            f"{prefix} DISTINCT {keys} {source}",
            f"{prefix} {keys}, {number()} {source} ORDER BY ALL LIMIT 9 OFFSET {generator.randrange(3)}",
        ]
    )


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
