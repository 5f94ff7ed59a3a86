"""A view with two dimensions and awkward values, random changes to it, and random expressions over it."""

from crossfeed.model.plan import Expression, InputColumn
from crossfeed.model.stored_view import Dimension, StoredView
from crossfeed.serving.scan_requests import Call
from tests.serving.store.reference import build_binary, build_relation

TIMESTAMP_TZ = "TIMESTAMP WITH TIME ZONE"
# By name: the type, and its values as a function of a hash h.
FACT_COLUMNS = {
    "created_at": (TIMESTAMP_TZ, "to_timestamp(1730000000 + h % 2000000)"),
    "seen_at": ("TIMESTAMP", "make_timestamp(h % 4000 * 900000000 - 1800000000000 - h % 2)"),
    "due_on": ("DATE", "DATE '2024-10-20' + (h % 30)::INTEGER"),
    "customer": ("BIGINT", "h % 40"),
    "carrier": ("SMALLINT", "h % 5"),
    "zone": ("VARCHAR", "['north', 'South', '', '7'][1 + h % 4]"),
    "amount": ("DECIMAL(12,2)", "(h % 200000 - 50000) * 0.01"),
    "tiny": ("TINYINT", "h % 256 - 128"),
    "large": ("BIGINT", "[9223372036854775807, -9223372036854775807, 9000000000000000000, 1][1 + h % 4]"),
    "wide": ("DECIMAL(38,4)", "if(h % 3000 = 0, 1e30::DECIMAL(38,4), h % 1000 * 0.25)"),
    "weight": ("DOUBLE", "if(h % 10 = 0, concat('-0')::DOUBLE, (h % 41 - 20) / 4)"),
    "ratio": ("DOUBLE", "['nan', 'inf', '-inf', '0.5', '2'][1 + h % 5]::DOUBLE"),
    "single": ("FLOAT", "(h % 9 - 4) / 8"),
    "is_paid": ("BOOLEAN", "h % 2 = 0"),
}
TIER_COLUMNS = {
    "customer": ("INTEGER", "h % 45"),
    "tier": ("VARCHAR", "['gold', 'silver', '3'][1 + h % 3]"),
    "since": ("DATE", "DATE '2024-10-25' + (h % 9)::INTEGER"),
}
RATE_COLUMNS = {
    "carrier": ("BIGINT", "h % 5"),
    "zone": FACT_COLUMNS["zone"],
    "rate": ("DECIMAL(8,4)", "h % 30000 * 0.0001"),
}
COLUMNS = {"fact": FACT_COLUMNS, "tiers": TIER_COLUMNS, "rates": RATE_COLUMNS}
NUMBERS = [
    InputColumn(0, name) for name in ("customer", "carrier", "amount", "amount", "tiny", "large", "wide")
]
NUMBERS += [*(InputColumn(0, name) for name in ("weight", "ratio", "single")), InputColumn(2, "rate")]
TIMES = [*(InputColumn(0, name) for name in ("created_at", "seen_at", "due_on")), InputColumn(1, "since")]
TEXTS = [InputColumn(0, "zone"), InputColumn(1, "tier")]
NUMBER_CONSTANTS = ["0", "1", "3", "-2", "17", "2.5", "100.005", "'3'", "0.5::DOUBLE", "NULL", "300::HUGEINT"]
TIME_CONSTANTS = [
    "'2024-11-03'",
    "DATE '2024-11-01'",
    "TIMESTAMP '2024-11-03 01:30'",
    "TIMESTAMPTZ '2024-11-03 05:30Z'",
    "TIMESTAMP '1969-12-31 23:45'",
    "'infinity'",
]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]


class ValueGenerator:
    def __init__(self, generator, time_zone):
        self.choose, self.time_zone = generator.choice, time_zone

    def build_call(self, template, *arguments, operator=""):
        return Call(template, arguments, operator, self.time_zone)

    def build_number(self, depth):
        if depth == 0:
            return self.choose(NUMBERS)
        first = self.build_number(depth - 1)
        second = self.choose([self.build_number(0), self.build_call(self.choose(NUMBER_CONSTANTS))])
        match self.choose(range(8)):
            case 0:
                condition = self.build_condition(depth - 1)
                return self.build_call("if({0}, {1}, {2})", condition, first, second, operator="IF")
            case 1:
                return self.build_call("coalesce({0}, {1})", first, second, operator="COALESCE")
            case 2:
                sql_type = self.choose(["DOUBLE", "BIGINT", "SMALLINT", "DECIMAL(20,5)", "HUGEINT"])
                return self.build_call(f"{{0}}::{sql_type}", first, operator="CAST")
            case 3:
                return self.build_call(self.choose(["abs({0})", "{0} % 7", "sign({0})"]), first)
            case 4:
                return first
        return build_binary(first, self.choose("+-*"), second, self.time_zone)

    def build_condition(self, depth):
        operator = self.choose(COMPARISONS)
        match self.choose(range(9 if depth else 7)):
            case 0 | 1:
                return build_binary(self.choose(TIMES), operator, self.choose(TIME_CONSTANTS), self.time_zone)
            case 2:
                return build_binary(
                    self.choose(NUMBER_CONSTANTS), operator, self.build_number(depth), self.time_zone
                )
            case 3 if operator in ("=", "<>"):
                members = self.build_call(self.choose(["[1, 3, 17, 300]", "[2.5, 3, -2, 100.005]"]))
                return self.build_call(
                    "list_contains({1}, {0})", self.build_number(0), members, operator="IN"
                )
            case 3:
                return build_binary(self.build_number(depth), operator, self.build_number(0), self.time_zone)
            case 4:
                template = self.choose(["{0} LIKE '%o%'", "{0}::INTEGER > 2", "coalesce({0}, 'x') < 'p'"])
                return self.choose([self.build_call(template, self.choose(TEXTS)), InputColumn(0, "is_paid")])
            case 5:
                return build_binary(
                    self.choose(TEXTS), operator, self.choose([*TEXTS, "'gold'"]), self.time_zone
                )
            case 6:
                is_null = self.build_call("{0} IS NULL", self.build_key(), operator="IS NULL")
                return self.choose([is_null, self.build_call("NOT {0}", is_null, operator="NOT")])
            case 7:
                return self.build_call("NOT {0}", self.build_condition(depth), operator="NOT")
        left, right = self.build_condition(depth - 1), self.build_condition(depth - 1)
        return build_binary(left, self.choose(["AND", "OR"]), right, self.time_zone)

    def build_key(self):
        template = self.choose(["{0}::DATE", "date_trunc('hour', {0})", "hour({0})", "strftime({0}, '%a')"])
        hourly = self.build_call(template, self.choose(TIMES), operator="HOURLY")
        concatenated = self.build_call("concat({0}, {1})", self.choose(TEXTS), self.choose([hourly, *TEXTS]))
        return self.choose([hourly, hourly, concatenated, *TEXTS, self.choose(TIMES), *NUMBERS[:3]])


def build_view(generator):
    fact, tiers, rates = (
        build_relation(name, 2, **{key: item[0] for key, item in columns.items()})
        for name, columns in COLUMNS.items()
    )
    dimensions = (
        Dimension(tiers, generator.choice(["left", "left", "inner"]), ("customer",), ("customer",)),
        Dimension(rates, "left", ("carrier", "zone"), ("carrier", "zone")),
    )
    filters = [
        Expression("a0 IS DISTINCT FROM 'silver'", (InputColumn(1, "tier"),)),
        Expression("hash(a0, a1) % 5 > 0", (InputColumn(0, "created_at"), InputColumn(2, "rate"))),
    ]
    return StoredView(fact, (), dimensions, tuple(item for item in filters if generator.random() < 0.25))


def change_relation(table, generator, name, row_count, key_range):
    seed = generator.randrange(10**9)
    values = [
        f"if(hash(i, {seed}, '{column}', 0) % {generator.choice([8, 10**9])} = 1, NULL, "
        f"list_transform([(hash(i, {seed}, '{column}') >> 8)::BIGINT], lambda h: {sql})[1])"
        for column, (_, sql) in COLUMNS[name].items()
    ]
    keys = f"SELECT DISTINCT hash(range, {seed}) % {key_range} AS i FROM range({row_count})"
    query = f"SELECT i // 3, i % 3, {', '.join(values)} FROM ({keys})"
    table.change_rows(name, f"hash(id0, id1, {seed}) % {generator.choice([2, 5, 50, 50])} = 0", query)
