"""Views and queries, in DuckDB's dialect, for the tests of the scan planner."""

from pathlib import Path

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
