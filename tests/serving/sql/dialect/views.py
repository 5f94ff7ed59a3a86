"""The views that the differential tests read, as DuckDB queries."""


def _pick_value(values, seed):
    """Return SQL that picks one of `values` for row `i`, independently of the picks with other seeds."""
    return f"[{', '.join(values)}][(md5_number_lower(i || '/{seed}') % {len(values)} + 1)::INTEGER]"


def _draw_integer(limit, seed):
    return f"(md5_number_lower(i || '/{seed}') % {limit})::INTEGER"


def _quote_values(values):
    return ["'" + value.replace("'", "''") + "'" for value in values] + ["NULL"]


def _build_typed_view(replaced_values):
    outputs = [
        f"{_pick_value(_quote_values(replaced_values.get(name, values)), name)}::{sql_type} AS {name}"
        for name, (sql_type, values) in TYPED_COLUMNS.items()
    ]
    return f"SELECT i::INTEGER AS id, {', '.join(outputs)} FROM range(48) t(i)"


# A column of every type that the gateway sends, with few distinct values, so that joins and groups match.
TYPED_COLUMNS = {
    "b": ("BOOLEAN", ["true", "false"]),
    "i1": ("TINYINT", ["-128", "0", "1", "127"]),
    "i2": ("SMALLINT", ["-7", "0", "1", "2", "150"]),
    "i4": ("INTEGER", ["-9", "-1", "0", "2", "3", "7", "1000", "40000"]),
    "u4": ("UINTEGER", ["0", "3", "4294967295"]),
    "i8": ("BIGINT", ["-5", "0", "1", "3", "10000", "99999999", "3000000000"]),
    "u8": ("UBIGINT", ["0", "7", "18446744073709551615"]),
    "n0": ("DECIMAL(9,0)", ["-3", "0", "2", "10000"]),
    "n2": ("DECIMAL(12,2)", ["-2.50", "-0.01", "0", "0.50", "2.01", "3", "46", "9999.99", "123456.78"]),
    "n4": ("DECIMAL(4,4)", ["-0.5", "0.0001", "0.125", "0.9999"]),
    "n9": ("DECIMAL(38,9)", ["-1.5", "0.000000001", "3", "123456789.987654321"]),
    "f4": ("FLOAT", ["-2.5", "0", "0.25", "1.5", "1024"]),
    "f8": ("DOUBLE", ["-3.5", "0", "0.125", "0.5", "2.5", "3", "1048576"]),
    "t": (
        "VARCHAR",
        ["", " ", "a", "A", "ab", "a_b", "a%b", "a,b,,c", " pad ", "Straße", "ÅÉ", "it's", "\\", "12"],
    ),
    "t2": ("VARCHAR", ["", "a", "b", ",", "B", "é", "NULL", "x\ny"]),
    "d": (
        "DATE",
        ["1969-12-31", "2000-01-01", "2021-01-03", "2024-01-31", "2024-02-29", "2024-03-10", "2024-11-03"],
    ),
    "tm": ("TIME", ["00:00:00", "00:00:02.5", "12:30:00", "23:59:59.999999"]),
    "ts": (
        "TIMESTAMP",
        [
            "1969-12-31 23:59:59.5",
            "2024-01-31 12:00",
            "2024-03-10 02:30",
            "2024-11-03 01:30",
            "2024-12-30 23:59:59.999999",
        ],
    ),
    "tz": (
        "TIMESTAMPTZ",
        [
            "1999-12-31 23:59:59.25+00",
            "2024-03-09 07:30+00",
            "2024-03-31 01:00+00",
            "2024-11-02 05:30+00",
            "2024-11-03 05:30+00",
            "2024-11-03 06:30+00",
        ],
    ),
    "iv": (
        "INTERVAL",
        ["0 seconds", "1 month", "-3 days", "25 hours", "1 year 2 days 00:00:00.5", "90 minutes"],
    ),
    "u": (
        "UUID",
        [
            "00000000-0000-0000-0000-000000000001",
            "7fffffff-0000-0000-0000-000000000000",
            "ffffffff-ffff-ffff-ffff-ffffffffffff",
        ],
    ),
    "bin": ("BLOB", ["", "\\x00\\xFF", "abc"]),
    "j": (
        "JSON",
        [
            '{"a": 19.90, "b": {"c":  [1, 2]}}',
            '{"a": "x", "b": null}',
            '{"a": 1, "a": 2}',
            '[1, "two"]',
            "null",
            '"text"',
        ],
    ),
    "ia": ("INTEGER[]", ["[]", "[1]", "[3, NULL, 2]", "[2, 2]"]),
    "ta": ("VARCHAR[]", ["[]", "[a]", '[a, "b c", "", NULL, "NULL", "x,y"]']),
}
# These replace the values of TYPED_COLUMNS in the view `variants`.
_VARIANT_VALUES = {
    "n0": ["-1", "0", "1", "3"],
    "n2": ["-1", "0", "0.5", "1", "1.5", "3"],
    "n4": ["0", "0.5"],
    "n9": ["-1", "0", "0.5", "1.5", "3"],
    "f4": ["-0.0", "0", "0.25", "-2"],
    "f8": ["-0.0", "0", "0.5", "-2"],
    "iv": [
        *("1 month", "30 days", "720 hours", "1 day", "24 hours", "2 days -24 hours"),
        *("0 seconds", "1 month -30 days", "-1 month", "-29 days -24 hours"),
    ],
}
_STATUSES = ["'new'", "'paid'", "'shipped'", "'delivered'", "'delivered'", "'cancelled'"]
_CITIES = ["Oslo", "Lisbon", "São Paulo", "New York", "Gießen", "oslo"]
_NOTES = [
    "Fragile: handle with care",
    "call before 9am",
    "50% prepaid",
    "gate_b",
    "  Leave at DOOR ",
    "",
    "ref #4711",
]
_ATTRIBUTES = [
    '{"channel": "web", "priority": 1, "price": 19.90, "box": {"size": "L"}, "codes": [1, 2]}',
    '{"channel": "phone", "priority": 3, "insured": true, "box": {"size": "S"}, "codes": []}',
    '{"channel": null, "priority": 2, "price": 5}',
]

VIEWS = {
    "freight": f"""
        SELECT i AS order_id, {_draw_integer(120, 1)} AS customer_id,
            {_pick_value(_STATUSES, 2)} AS status,
            (({_draw_integer(200000, 3)} + 1) * 0.01)::DECIMAL(12,2) AS amount,
            ({_draw_integer(9, 4)} + 1)::SMALLINT AS quantity,
            ({_draw_integer(4, 5)} * 0.05)::DECIMAL(3,2) AS discount,
            TIMESTAMPTZ '2023-10-01 00:00:00+00' + to_seconds(i * 19997) AS created_at,
            if(i % 5 = 0, NULL, created_at::TIMESTAMP + to_minutes({_draw_integer(9000, 6)})) AS shipped_at,
            created_at::DATE + {_draw_integer(9, 7)} AS due_date,
            {_pick_value(_quote_values(_CITIES), 8)} AS city,
            {_pick_value(_quote_values(["gold", "silver", "bronze"]), 9)} AS tier,
            {_draw_integer(12, 10)}::BIGINT AS carrier_id,
            if(i % 11 = 0, NULL, (carrier_id * 0.1375 + 0.5)::DECIMAL(8,4)) AS rate,
            {_draw_integer(4000, 11)} / 8 AS weight, i % 3 = 0 AS is_express,
            {_pick_value(_quote_values(_NOTES), 12)} AS note,
            md5(i::VARCHAR)::UUID AS tracking_id,
            ['cold', 'bulk', 'hazmat'][:{_draw_integer(4, 13)}] AS tags,
            {_pick_value(_quote_values(_ATTRIBUTES), 14)}::JSON AS attributes
        FROM range(2000) t(i)
    """,
    "customers": f"""
        SELECT i::INTEGER + 10 AS customer_id,
            {_pick_value(["'ada'", "'Grace'", "'Émile'"], 1)}
                || ' ' || {_pick_value(["'O''Neil'", "'Kim'", "'van Dyk'"], 2)} AS name,
            'user' || i || {_pick_value(["'@example.com'", "'@Mail.example.org'"], 3)} AS email,
            {_pick_value(_quote_values(["NO", "PT", "BR", "US"]), 4)} AS country,
            DATE '2020-01-01' + {_draw_integer(1400, 5)} AS signup_date,
            ({_draw_integer(20, 6)} * 500)::DECIMAL(10,0) AS credit_limit,
            if(i < 3, NULL, i // 3 + 9)::INTEGER AS referrer_id
        FROM range(130) t(i)
    """,
    "typed": _build_typed_view({}),
    "variants": _build_typed_view(_VARIANT_VALUES),
}
