"""Seeded random queries of the view `typed`. Each has one right answer, whatever the plan.

`{kind}` in a production stands for any expression of that kind, and `{kind!c}` for a constant.
"""

import random
import re

COLUMNS = {
    "bool": ["b"],
    "int": ["i1", "i2", "i4", "id"],
    "bigint": ["u4", "i8"],
    "numeric": ["n0", "n2", "n2", "n4", "n9", "u8"],
    "float": ["f8"],
    "real": ["f4"],
    "text": ["t", "t", "t2"],
    "date": ["d"],
    "time": ["tm"],
    "timestamp": ["ts"],
    "timestamptz": ["tz"],
    "interval": ["iv"],
    "uuid": ["u"],
    "bytea": ["bin"],
    "json": ["j"],
    "ints": ["ia"],
    "texts": ["ta"],
}
CONSTANTS = {
    "bool": ["true", "false", "NULL::bool"],
    "int": ["0", "1", "2", "3", "(-2)", "10", "NULL::int"],
    "bigint": ["7::bigint", "5000000000"],
    "numeric": ["0.0", "1.5", "(-0.125)", "100.00", "3::numeric", "1e3", "NULL::numeric"],
    "float": ["0.5::float8", "(-2)::float8", "8::float8"],
    "real": ["0.25::real"],
    "text": ["''::text", "'a'::text", "','::text", "'é'::text", "'B'::text", "' '::text", "NULL::text"],
    "date": ["date '2024-02-29'", "date '2000-01-01'"],
    "time": ["time '12:30'"],
    "timestamp": ["timestamp '2024-11-03 01:30'", "timestamp '2024-01-31'"],
    "timestamptz": ["timestamptz '2024-11-03 01:30'", "timestamptz '2024-03-09 07:30+00'"],
    "interval": ["interval '1 day'", "interval '-1 month'", "interval '36 hours'", "interval '0.25 seconds'"],
    "uuid": ["'80000000-0000-0000-0000-000000000000'::uuid"],
    "bytea": ["'abc'::bytea"],
    "json": ["""'{"a": [1.0]}'::json"""],
    "ints": ["ARRAY[1, 2]", "'{}'::int[]", "ARRAY[2, NULL]"],
    "texts": ["ARRAY['a']", "ARRAY['', 'NULL']"],
    "small": ["0", "1", "2", "3", "(-1)"],
    "compare": ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"],
    "like": ["'a%'", "'%b'", "'_'", r"'%\_%'", r"'a\%b'", "'%É'", "''", r"'\\'", "'%SS%'", "'x_y'"],
    "regex": [
        "'^a'",
        "'b$'",
        r"'\d+'",
        "'[A-Z]'",
        "'a|ab'",
        "'x.y'",
        r"'\s'",
        "'a*'",
        r"'^\w+$'",
        "'(a)(,)?'",
    ],
    "datefield": [
        "year",
        "quarter",
        "month",
        "week",
        "day",
        "dow",
        "isodow",
        "doy",
        "isoyear",
        "epoch",
        "decade",
    ],
    "timefield": ["hour", "minute", "second", "milliseconds", "microseconds", "epoch"],
    "unit": [
        "'year'",
        "'quarter'",
        "'month'",
        "'week'",
        "'day'",
        "'hour'",
        "'minute'",
        "'second'",
        "'century'",
    ],
    "zone": ["'UTC'", "'America/New_York'", "'Asia/Kathmandu'", "'UTC+1'", "'CET'", "'Europe/Berlin'"],
    "format": [
        "'YYYY-MM-DD'",
        "'HH24:MI:SS.MS'",
        "'Mon DD, YY'",
        "'Day'",
        "'IYYY-IW'",
        "'FMMonth Q'",
        "'HH12 AM'",
    ],
}
_MOMENTS = ["date", "timestamp", "timestamptz"]
PRODUCTIONS = {
    "bool": [
        *(f"{{{kind}}} {{compare!c}} {{{kind}}}" for kind in COLUMNS if kind != "json"),
        *(f"{{{kind}}} {{compare!c}} {{numeric}}" for kind in ("int", "bigint", "numeric", "float")),
        *(f"{{{left}}} {{compare!c}} {{{right}}}" for left in _MOMENTS for right in _MOMENTS if left < right),
        "{bool} AND {bool}", "{bool} OR {bool}", "NOT {bool}", "{bool} IS NOT TRUE", "{numeric} IS NULL",
        "{int} BETWEEN {int} AND {bigint}", "{numeric} IN ({numeric!c}, {int!c})",
        "{text} NOT IN ({text}, {text!c})",
        "{text} LIKE {like!c}", "{text} NOT ILIKE {like!c}", "{text} ~ {regex!c}", "{text} ~* {regex!c}",
        "{text} SIMILAR TO {like!c}", "starts_with({text}, {text})", "{int} = ANY ({ints})",
        "{int} < ALL ({ints})",
        "{text} <> ALL ({texts})", "{ints} @> {ints}", "{texts} && {texts}", "{real} < {float}",
    ],
    "int": [
        "{int} + {int}", "{int} - {int}", "{int} * {int}", "{int} / nullif({int}, 0)",
        "{int} % nullif({int}, 0)",
        "- {int}", "abs({int})", "{int} & {int}", "{numeric}::int", "{float}::int", "{bool}::int",
        "length({text})",
        "strpos({text}, {text})", "octet_length({bytea})", "{date} - {date}", "cardinality({ints})",
        "array_length({texts}, 1)", "({ints})[{int}]", "ascii({text})",
    ],
    "bigint": [
        "{bigint} + {int}", "{int} - {bigint}", "{bigint} * {int}", "{bigint} / nullif({int}, 0)",
        "{bigint} % nullif({bigint}, 0)", "{numeric}::bigint", "{int}::bigint",
    ],
    "numeric": [
        "{numeric} + {numeric}", "{numeric} - {int}", "{numeric} * {numeric}", "{bigint} * {numeric}",
        "{numeric} / nullif({numeric}, 0)", "{numeric} / nullif({int}, 0)", "{int} / 7.0",
        "{numeric} % nullif({numeric}, 0)",
        "round({numeric} / nullif({numeric}, 0), {small!c})", "floor({numeric} / nullif({int}, 0))",
        "round({numeric}, {small!c})", "trunc({numeric}, {small!c})", "round({numeric})", "ceil({numeric})",
        "floor({numeric})", "abs({numeric})", "- {numeric}", "sign({numeric})", "{numeric}::numeric(24,2)",
        "{float}::numeric", "{float}::numeric(20,1)", "{bigint}::numeric",
        *(f"extract({{datefield!c}} FROM {{{kind}}})" for kind in _MOMENTS),
        *(f"extract({{timefield!c}} FROM {{{kind}}})" for kind in ("time", "interval", *_MOMENTS[1:])),
    ],
    "float": [
        "{float} + {real}", "{float} * {int}", "{float} - {float}", "{float} / 4", "round({float})",
        "floor({float})",
        "abs({float})", "{int}::float8", "round({numeric})::float8", "date_part('hour', {timestamptz})",
    ],
    "real": ["{real} + {real}", "{real} * {real}", "- {real}"],
    "text": [
        "{text} || {text}", "{text} || {int}", "lower({text})", "upper({text})", "initcap({text})",
        "trim({text})",
        "rtrim({text}, {text})", "left({text}, {int})", "right({text}, {int})", "substr({text}, {int})",
        "substr({text}, {int}, abs({int}))", "replace({text}, {text}, {text})",
        "split_part({text}, {text}, 2)",
        "lpad({text}, {small!c} + 2, {text})", "reverse({text})", "md5({text})",
        "translate({text}, {text}, {text})",
        "concat({text}, {numeric}, {bool})", "concat_ws({text}, {date}, {text}, {int})",
        "format('%s', {real})",
        "regexp_replace({text}, {regex!c}, 'x')", "regexp_replace({text}, {regex!c}, '', 'g')",
        "substring({text} FROM {regex!c})", "{text}::varchar(2)::text", "encode({bytea}, 'hex')",
        "{json} ->> 'a'", "{json} ->> 1", "{json} #>> ARRAY['b', 'c']", "json_typeof({json})",
        "({texts})[{int}]", "array_to_string({ints}, {text})",
        *(f"to_char({{{kind}}}, {{format!c}})" for kind in _MOMENTS),
        *(f"{{{kind}}}::text" for kind in COLUMNS),
    ],
    "date": ["{date} + {int}", "{date} - {int}", "{timestamp}::date", "{timestamptz}::date"],
    "time": ["{time} + {interval}", "{timestamp}::time", "{timestamptz}::time"],
    "timestamp": [
        "{timestamp} + {interval}", "{date} - {interval}", "{date} + {time}",
        "date_trunc({unit!c}, {timestamp})",
        "{timestamptz} AT TIME ZONE {zone!c}", "{timestamptz}::timestamp", "{date}::timestamp",
        "date_bin('7 hours', {timestamp}, {timestamp!c})",
    ],
    "timestamptz": [
        "{timestamptz} + {interval}", "{timestamptz} - {interval}", "date_trunc({unit!c}, {timestamptz})",
        "date_trunc({unit!c}, {date})", "date_trunc({unit!c}, {timestamptz}, {zone!c})",
        "{timestamp} AT TIME ZONE {zone!c}", "{timestamp}::timestamptz",
    ],
    "interval": [
        "{interval} + {interval}", "- {interval}", "{interval} * {small!c}", "{interval} / 7",
        "{interval} * 0.5",
        "{timestamp} - {timestamp}", "{timestamptz} - {timestamp}", "{time} - {time}",
        "age({timestamp}, {date})",
    ],
    "uuid": ["md5({text})::uuid"],
    "bytea": ["{bytea} || {bytea}"],
    "json": ["{json} -> 'b'", "{json} -> 0", "to_json({text})"],
    "ints": ["ARRAY[{int}, 1]", "{ints} || {ints}"],
    "texts": ["string_to_array({text}, ',')", "ARRAY[{text}, {text}]"],
}  # fmt: skip
_GENERIC_PRODUCTIONS = ["CASE WHEN {bool} THEN {T} ELSE {T} END", "coalesce({T}, {T})"]
# Equal values of the other kinds can differ in text (1.0 and 1.00, -0 and 0, 1 day and 24 hours), and it is
# unspecified which of them a group or a maximum returns.
_KEY_KINDS = [
    "bool",
    "int",
    "bigint",
    "text",
    "date",
    "time",
    "timestamp",
    "timestamptz",
    "uuid",
    "bytea",
    "ints",
]
_AGGREGATES = [
    "count(*)", "count({text})", "sum({int})", "sum({bigint})", "sum({numeric})", "sum({numeric})",
    "avg({int})",
    "avg({bigint})", "avg({numeric})", "avg({numeric})", "sum(abs({float}))", "avg(abs({float}))",
    "sum({interval})",
    "avg({interval})", "bool_and({bool})", "bool_or({bool})", "stddev({int})", "var_pop({numeric})",
    *(f"{name}({{{kind}}})" for name in ("min", "max") for kind in ("int", "text", "date", "timestamptz")),
]  # fmt: skip
_GROUP_AGGREGATES = [
    *(f"count(DISTINCT {{{kind}}})" for kind in ("numeric", "text", "interval", "float", "texts")),
    "sum(DISTINCT {int})", "round(max({numeric}), 6)", "round(avg({numeric}), {small!c})",
    "sum({numeric}) / nullif(sum({numeric}), 0)", "100.0 * count({bool}) / nullif(count(*), 0)",
    "string_agg({text}, ',' ORDER BY a.id, 1)", "array_agg(DISTINCT {int})",
    "percentile_cont(0.3) WITHIN GROUP (ORDER BY {int})",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY {text} DESC)",
    "percentile_disc(0.7) WITHIN GROUP (ORDER BY {date})", "mode() WITHIN GROUP (ORDER BY {int})",
]  # fmt: skip
ORDERS = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
_FRAMES = [
    "",
    " ROWS 2 PRECEDING",
    " ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
    " GROUPS 1 PRECEDING EXCLUDE CURRENT ROW",
]


class QueryGenerator:
    group_keys = ("{key}", "{key}", "a.n2", "a.iv", "a.f8", "round({numeric}, 1)")

    def __init__(self, seed):
        self._random = random.Random(seed)
        self._choose = self._random.choice

    def generate_query(self):
        shapes = [self._generate_projection] * 3 + [self._generate_aggregation] * 3
        shapes += [
            self._generate_window,
            self._generate_join,
            self._generate_subquery,
            self._generate_set_operation,
        ]
        return self._choose([*shapes, self._generate_derived_table])()

    def _generate_expression(self, kind, depth, tables):
        if depth == 0 or self._random.random() < 0.25:
            if self._random.random() < 0.2:
                return self._choose(CONSTANTS[kind])
            return f"{self._choose(tables)}.{self._choose(COLUMNS[kind])}"
        productions = _GENERIC_PRODUCTIONS if self._random.random() < 0.15 else PRODUCTIONS[kind]
        return f"({self._expand(self._choose(productions).replace('{T}', f'{{{kind}}}'), depth - 1, tables)})"

    def _expand(self, production, depth=2, tables="a"):
        def replace_placeholder(match):
            if match[2]:
                return self._choose(CONSTANTS[match[1]])
            kind = self._choose(
                {"any": [*COLUMNS, *["numeric", "text"] * 3], "key": _KEY_KINDS}.get(match[1], [match[1]])
            )
            return self._generate_expression(kind, depth, tables)

        return re.sub(r"\{(\w+)(!c)?\}", replace_placeholder, production)

    def _choose_sortable_kind(self):
        return "{" + self._choose([*_KEY_KINDS, "float", "interval", "texts", *["numeric"] * 4]) + "}"

    def _choose_filter(self):
        return self._choose(["", " WHERE {bool}"])

    def _generate_projection(self):
        sql = f"SELECT a.id, {self._choose_sortable_kind()}, {{any}} FROM typed a{self._choose_filter()}"
        order = self._choose(["", f" ORDER BY 2{self._choose(ORDERS)}, 1 LIMIT 30"])
        return self._expand(sql + order, depth=self._choose([1, 2, 3]))

    def _generate_aggregation(self):
        aggregates = self._choose(_AGGREGATES) + self._choose(["", "", " FILTER (WHERE {bool})"])
        body = f"{aggregates}, {self._choose(_GROUP_AGGREGATES)} FROM typed a{self._choose_filter()}"
        key = self._choose(self.group_keys)
        grouping = self._choose(["1", "1", "ROLLUP (1)", "1 HAVING avg({numeric}) > {int!c}"])
        return self._expand(
            self._choose([f"SELECT {body}", *[f"SELECT {key}, {body} GROUP BY {grouping}"] * 2])
        )

    def _generate_window(self):
        order = f"ORDER BY {self._choose_sortable_kind()}{self._choose(ORDERS)}"
        partition = self._choose(["", f"PARTITION BY {self._choose_sortable_kind()} "])
        ranking = self._choose(["rank()", "dense_rank()", "percent_rank()", "cume_dist()", "count(*)"])
        positional = [
            "row_number()",
            "ntile(3)",
            "lag({any})",
            "lead({numeric}, 2, {numeric!c})",
            "nth_value({any}, 2)",
        ]
        function = self._choose(
            self._choose([_AGGREGATES, [*positional, "first_value({any})", "last_value({any})"]])
        )
        return self._expand(
            f"SELECT a.id, {ranking} OVER ({partition}{order}), "
            f"{function} OVER ({partition}{order}, a.id{self._choose(_FRAMES)}) FROM typed a",
            depth=1,
        )

    def _generate_join(self):
        kind = self._choose_sortable_kind()
        condition = (
            f"{self._expand(kind, 1, 'a')} = {self._expand(kind, 1, 'b')}{self._choose(['', ' AND {bool}'])}"
        )
        join = self._choose(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        condition += " AND a.id % 2 = b.id % 2" * (join == "FULL JOIN")  # PostgreSQL needs an equality.
        outputs = self._choose(["a.id, b.id, {any}", f"count(*), {self._choose(_AGGREGATES)}"])
        return self._expand(
            f"SELECT {outputs} FROM typed a {join} typed b ON {condition}{self._choose_filter()}", 1, "ab"
        )

    def _generate_subquery(self):
        kind = self._choose_sortable_kind()
        source = self._expand(f"FROM typed b{self._choose_filter()}", 2, self._choose(["b", "ab"]))
        values = f"(SELECT {self._expand(kind, 1, 'b')} {source})"
        expressions = [f"{kind} {operator} {values}" for operator in ("IN", "NOT IN", "> ANY", "<= ALL")]
        expressions += [
            f"EXISTS {values}",
            f"(SELECT {self._expand(self._choose(_AGGREGATES), 1, 'b')} {source})",
        ]
        return self._expand(f"SELECT a.id, {self._choose(expressions)} FROM typed a", depth=1)

    def _generate_set_operation(self):
        operator = self._choose(
            ["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"]
        )
        families = [["int", "bigint"], _MOMENTS, [self._choose(_KEY_KINDS)]]
        if operator == "UNION ALL":
            families += [["int", "numeric", "numeric", "float"]] * 3
        family = self._choose(families)
        inputs = [f"SELECT {{{self._choose(family)}}} FROM typed a{self._choose_filter()}" for _ in range(2)]
        return self._expand(f" {operator} ".join(inputs))

    def _generate_derived_table(self):
        value = self._choose(["avg({numeric})", "sum({numeric})", "sum({numeric}) / count(*)", "avg({int})"])
        outputs = self._choose(
            ["sum(v), count(DISTINCT v)", "k, v * 2, v::text", "k, rank() OVER (ORDER BY v)", "avg(v)"]
        )
        return self._expand(
            f"WITH s(k, v) AS (SELECT {{key}}, {value} FROM typed a GROUP BY 1) "
            f"SELECT {outputs} FROM s{self._choose(['', ' WHERE v > {numeric!c}'])}"
        )
