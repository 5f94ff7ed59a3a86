"""Random queries that repeat a shape with other literals, as dashboards and applications do."""

import random
import re

# Each kind has literals of several classes and spellings, of which some are invalid or out of range.
_LITERALS = {
    "int": [*("0", "1", "3", "007", "46", "1999", "2147483647", "2147483648", "9223372036854775808"), "-1"],
    "number": ["0", "2", "0.5", "2.01", "2.010", "02.5", "1999.995", "1e2", ".5", "3.", "'46'", "0x0", "1_0"],
    "text": ["'gold'", "'paid'", "'Oslo'", "''", "'it''s'", "'a'", "'%o%'", "'{0}'", "E'a'", "'now'", "'\\'"],
    "date": ["'2024-01-31'", "'2024-02-29'", "'2023-02-29'", "'2024-1-5'", "'infinity'", "'0044-03-15 BC'"],
    "time": [
        *("'2024-03-10'", "'2024-03-10 02:30'", "'2024-11-03 01:30:00'", "'2024-11-03T05:30:00Z'"),
        *("'2024-03-09 07:30+00'", "'2024-11-03 01:30-04'", "'2024-12-30 23:59:59.999999'"),
        *("'2024-01-31 12:00:00+05:30'", "'2024-01-31 24:00'", "'2024-01-31 12:61'", "'1800-01-01'"),
    ],
}
_VIEWS = {
    "freight": {
        "conditions": [
            *("order_id = {int}", "order_id IN ({int}, {int}, {number})", "order_id < {int} + {int}"),
            *("amount BETWEEN {number} AND {number} * 100", "amount * rate > {number}", "weight >= {number}"),
            *("{number} BETWEEN quantity AND amount", "tier = {text}", "status NOT IN ({text}, {text})"),
            *("city LIKE {text}", "created_at >= {time}", "shipped_at < {time}", "due_date <= {date}"),
            *("created_at::date = {date}", "created_at < DATE {date}", "due_date IN ({date}, {date})"),
            *("({int} > 2 OR order_id / {int} > 5)", "(false AND 1 / {int} = 1)", "customer_id = {int}"),
            "amount > (SELECT avg(amount) FROM freight WHERE tier = {text} OR quantity > {int})",
            "customer_id IN (SELECT customer_id FROM customers WHERE credit_limit > {number})",
            "created_at > now() - interval '1 day' * {int}",
        ],
        "outputs": [
            *("order_id", "amount", "created_at", "shipped_at", "due_date", "tier", "weight", "is_express"),
            *("note", "quantity", "rate", "discount", "tracking_id", "amount::numeric(9,{digit})"),
        ],
        "keys": ["tier", "city", "date_trunc('month', created_at)", "quantity % {digit}", "due_date"],
        "aggregates": [
            *("count(*)", "sum(amount)", "round(avg(amount), {digit})", "max(created_at)", "min(rate)"),
            *("count(DISTINCT customer_id)", "sum(CASE WHEN is_express THEN amount ELSE 0 END)"),
            *("avg(weight)", "sum(quantity) FILTER (WHERE tier = {text})", "sum(weight * weight)"),
        ],
        "key": "order_id",
    },
    "typed": {
        "conditions": [
            *("id = {int}", "id < {int}", "i2 = {number}", "i8 >= {int}", "u8 > {int}", "n2 = {number}"),
            *("n4 < {number}", "n9 IN ({number}, {number})", "f8 <> {number}", "t = {text}", "t2 > {text}"),
            *("d >= {date}", "ts <= {time}", "tz = {time}", "tz IN ({time}, {time})", "ts > DATE {date}"),
        ],
        "outputs": [
            *("b", "i1", "i2", "i4", "u4", "i8", "u8", "n0", "n2", "n4", "n9", "f4", "f8", "t", "t2"),
            *("d", "tm", "ts", "tz"),
        ],
        "keys": ["b", "i2", "n2", "t", "d", "tz"],
        "aggregates": ["count(n2)", "sum(i8)", "avg(n4)", "max(ts)", "min(n9)", "sum(u8)"],
        "key": "id",
    },
}


class ShapeGenerator:
    def __init__(self, seed):
        self._random = random.Random(seed)

    def generate_queries(self, count):
        """Return queries of one form. The literals of its outputs change only now and then."""
        template, digits = self._generate_template(), self._random.choices("123", [8, 1, 1], k=count)
        return [
            re.sub(r"\{([a-z]+)\}", self._choose_literal, template.replace("{digit}", digit))
            for digit in digits
        ]

    def _choose_literal(self, match):
        """Prefer the first spellings, so that shapes recur."""
        literals = _LITERALS[match[1]]
        return self._random.choice(literals[: self._random.choice([2, 5, 5, len(literals)])])

    def _generate_template(self):
        choose, sample = self._random.choice, self._random.sample
        name = choose(list(_VIEWS))
        view = _VIEWS[name]
        condition = choose([" AND ", " AND ", " OR "]).join(sample(view["conditions"], choose([1, 1, 2, 3])))
        rows = choose([name, name, f"(SELECT * FROM {name} WHERE {choose(view['conditions'])}) s"])
        rows += f" WHERE {condition}"
        outputs, aggregates = (", ".join(sample(view[kind], 3)) for kind in ("outputs", "aggregates"))
        key = choose(view["keys"])
        return choose(
            [
                f"SELECT {outputs} FROM {rows}",
                f"SELECT {outputs} FROM {name} WHERE {view['key']} = {{int}}",
                f"SELECT {view['key']}, {outputs} FROM {rows} ORDER BY 3 DESC, 1 LIMIT 5 OFFSET {{digit}}",
                f"SELECT {aggregates} FROM {rows}",
                f"SELECT {key}, {aggregates} FROM {rows} GROUP BY 1 HAVING count(*) > {{digit}} ORDER BY 1",
                f"SELECT {key}, {aggregates} FROM {rows} GROUP BY {key}",
                f"SELECT DISTINCT {key} FROM {rows} ORDER BY 1 DESC LIMIT {{digit}}",
                "SELECT {number}, {text}",
            ]
        )
