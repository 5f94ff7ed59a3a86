"""Seeded random queries whose answers depend on how PostgreSQL pads, orders, rounds and skips values."""

import random
import re

# `code` is char(4), and `wide` is char(6).
CODES_SQL = """
    SELECT i AS id, ['A', 'AB', 'ABCD', '12', '', 'é B', NULL][i % 7 + 1] AS code,
        ['AB', 'ABCDEB', NULL][i % 3 + 1] AS wide
    FROM range(21) t(i)
"""
# The ends of several months, and both changes of daylight saving time.
MOMENTS_SQL = """
    SELECT i AS id, i % 3 AS part,
        CASE i WHEN 0 THEN NULL WHEN 1 THEN TIMESTAMP 'infinity' WHEN 2 THEN TIMESTAMP '-infinity' ELSE
            ['2024-01-28', '2024-02-27', '2024-03-08', '2024-03-28', '2024-11-01'][i % 5 + 1]::TIMESTAMP
            + to_minutes(i // 5 * 25) END AS ts,
        (ts || if(isfinite(ts), '+00', ''))::TIMESTAMPTZ AS tz, ts::DATE AS d,
        TIME '00:00' + to_minutes(i * 7) AS tm
    FROM range(1300) t(i)
"""
SALES_SQL = "SELECT i AS id, i % 71 AS customer, i * 7919 % 400009 AS sold FROM range(400000) t(i)"

_RULES = {
    "padding": [
        "SELECT id, <char> <match>, octet_length(<char>) FROM codes",
        "SELECT count(*) FROM codes WHERE <char> <match>",
        "SELECT id FROM (SELECT id, <code> AS c FROM codes) s WHERE c <match>",
        "WITH s AS (SELECT DISTINCT <code> AS c FROM codes) SELECT c::text, c <match> FROM s",
        "SELECT code::text, count(*) FROM codes GROUP BY code HAVING code <match>",
        "SELECT id % 5, max(<code>) <match> FROM codes GROUP BY 1",
        "SELECT id, lag(<code>) OVER (ORDER BY id) <match> FROM codes",
        "SELECT id, c <match> FROM codes, unnest(ARRAY[code, NULL]) c",
        "SELECT id, (SELECT code FROM codes WHERE id = o.id + 1) <match> FROM codes o",
        "SELECT c <match> FROM (SELECT code AS c FROM codes UNION SELECT <code> FROM codes) s",
        "SELECT id FROM (SELECT id, <char> AS c FROM codes) s WHERE c LIKE 'A%' OR c ~* '^é'",
    ],
    "code": ["code", "code", "nullif(code, 'A')", "(ARRAY[code])[1]", "CASE WHEN id > 3 THEN code END"],
    "char": [
        *("<code>", "<code>", "wide", "coalesce(code, wide, 'B')", "code::char(3)", "code::text::bpchar"),
        "CASE id % 2 WHEN 0 THEN code ELSE wide END",
    ],
    "match": [
        *("LIKE '%B'", "LIKE 'A___'", "NOT LIKE 'A_%'", "ILIKE 'ab'", "LIKE '% %'", "LIKE 'A%'", "!~* 'b$'"),
        *("~ '^[0-9]+$'", "SIMILAR TO '(A|AB) +'", "LIKE ANY (ARRAY['%B', '12__'])", "NOT ILIKE '%b  '"),
    ],
    "order": [
        "SELECT DISTINCT ON (customer) customer, id FROM <sorted> <outer_order>",
        "SELECT DISTINCT ON (customer) id, count(*) OVER (PARTITION BY customer) FROM <sorted>",
        "SELECT id FROM <sorted> ORDER BY customer LIMIT 5 OFFSET 200000",
        "SELECT id, <ordered_call> FROM <sorted> LIMIT 5 OFFSET 200000",
        *["SELECT sum(id * n) FROM (SELECT id, <ordered_call> AS n FROM <sorted>) w"] * 4,
    ],
    "sorted": ["(SELECT * FROM sales ORDER BY customer, sold <direction>) s"],
    "outer_order": ["", "ORDER BY customer", "LIMIT 9"],
    "ordered_call": [
        "<positional> OVER (PARTITION BY customer)",
        "<positional> OVER (<window_keys>)",
        "sum(id) OVER (<window_keys> ROWS 2 PRECEDING)",
    ],
    "window_keys": ["", "PARTITION BY customer", "ORDER BY customer"],
    "positional": [
        *("row_number()", "lag(id)", "lead(id, 2)", "ntile(7)", "rank()"),
        *("first_value(id)", "last_value(id)", "nth_value(id, 3)"),
    ],
    "direction": ["", "DESC"],
    "frame": [
        "SELECT id, <framed> OVER (<partition> ORDER BY <moment> <direction> RANGE <bounds>) FROM moments",
        "SELECT min(id), sum(count(*)) OVER (ORDER BY max(<moment>) RANGE <bounds>) FROM moments GROUP BY ts",
    ],
    "framed": ["count(*)", "sum(id)", "max(id)", "avg(id) FILTER (WHERE part > 0)"],
    "partition": ["", "", "PARTITION BY part", "PARTITION BY id % 2"],
    "moment": ["ts", "ts", "tz", "tz", "tz + interval '1 hour'", "d", "tm"],
    "bounds": [
        "<offset> PRECEDING",
        "BETWEEN <offset> PRECEDING AND <offset> FOLLOWING",
        "BETWEEN UNBOUNDED PRECEDING AND <offset> PRECEDING",
        "BETWEEN <offset> FOLLOWING AND UNBOUNDED FOLLOWING",
    ],
    "offset": ["'1 month'", "'1 month'", "'1 day'", "'2 days'", "'1 month 1 day 1 hour'", "'3 hours'"],
    "percentile": [
        "SELECT g, percentile_disc(<fraction>) WITHIN GROUP (ORDER BY order_id <direction>) <filter> "
        "FROM freight JOIN generate_series(25, 400, 25) g ON order_id < g GROUP BY g",
        "SELECT percentile_disc(0.<digit><digit>) WITHIN GROUP (ORDER BY order_id) FROM freight",
        "SELECT p, percentile_cont(p / 2) WITHIN GROUP (ORDER BY amount) <filter> "
        "FROM freight, (VALUES (0.<digit>), (2), (NULL)) v (p) GROUP BY p",
    ],
    "fraction": ["0.<digit><digit>", "ARRAY[0.55, 0.56, 0.<digit><digit><digit>]", "g / 400.0", "2 / 3.0"],
    "filter": ["", "", "FILTER (WHERE quantity > 2)"],
    "digit": list("0123456789"),
    "guard": [
        "SELECT id, <guarded> FROM typed",
        "SELECT count(*) FILTER (WHERE <guarded>), bool_or(<guarded>) FROM typed",
        "SELECT id FROM typed WHERE NOT (<guarded>)",
        "SELECT id FROM typed WHERE (<guarded>) IS NOT TRUE",
        "SELECT id, CASE WHEN <guarded> THEN 1 END FROM typed WHERE <guarded>",
        "SELECT <guarded>, count(*) FROM typed GROUP BY 1",
        "SELECT i4, sum(i4) <> 0 AND sum(n2) / sum(i4) > <digit> FROM typed GROUP BY 1",
    ],
    "guarded": [
        *("i4 <> 0 AND n2 / i4 > 1", "i4 = 0 OR 100 / i4 > 3", "t ~ '^[0-9]+$' AND t::int > 3"),
        *("b AND f8 > 0 AND ln(f8) > 0", "(<guarded>) OR (<guarded>)", "id > coalesce(NULL, 9, 1 / 0)"),
        "CASE WHEN <true> THEN b ELSE id = 'All'::text::int END",
        "n2 > CASE WHEN NOT (<true>) THEN 100 / 0 WHEN b THEN 0.5 ELSE 0 END",
        "b OR <true> OR id = 'All'::text::int",
        "CASE 0 WHEN 0 THEN true ELSE 1 / 0 = 1 END",
    ],
    "true": [
        *("'All'::text = 'All'", "'All' IN ('All', '')", "nullif('', '') IS NULL", "(1 > 0 AND 2 > 0)"),
        "1 IS DISTINCT FROM 2",
    ],
}


def generate_queries(rule_name, query_count):
    return [_expand_rule(rule_name, random.Random(seed)) for seed in range(query_count)]


def _expand_rule(rule_name, generator):
    return re.sub(
        r"<(\w+)>", lambda match: _expand_rule(match[1], generator), generator.choice(_RULES[rule_name])
    )
