"""Random views with windows and as-of lookups, and tables whose changes are few and collide on few keys."""

import numpy as np

from crossfeed.model.changes import Changes, Operation
from tests.engine.literal_tables import LiteralTables

COLUMNS = {
    "k": ("INTEGER", ["0", "0", "0", "1", "2"]),
    "n": ("BIGINT", [*map(str, range(-20, 20))]),
    "tiny": ("UTINYINT", ["5", "6", "7", "200"]),
    "d": ("DECIMAL(6,2)", [f"{number / 4}" for number in range(-10, 10)]),
    "wide": ("DECIMAL(30,1)", ["-1", "0", "0.5", "123456789012345678901234", "-123456789012345678901234"]),
    "f": ("DOUBLE", ["0.25", "-1.5", "3", "1024", "0"]),
    "day": ("DATE", [f"DATE '2024-01-20' + {number}" for number in range(0, 70, 3)]),
    "moment": (
        "TIMESTAMP WITH TIME ZONE",
        [f"TIMESTAMPTZ '2024-01-30' + INTERVAL {number} HOUR" for number in range(0, 900, 17)],
    ),
    "name": ("VARCHAR", ["''", "'a'", "'é'", *(f"'{'long ' * 5}{letter}'" for letter in "abc")]),
    "tags": ("INTEGER[]", ["[]", "[1]", "[10]", "[2, NULL]"]),
}
_VALUES = ["n", "d", "f", "name", "day", "tags"]
_RANGE_OFFSETS = {
    "n": ["0", "1", "7"],
    "d": ["0.5", "2"],
    "day": ["INTERVAL 3 DAY", "INTERVAL 1 MONTH", "INTERVAL 30 HOUR"],
    "moment": ["INTERVAL 17 HOUR", "INTERVAL 1 MONTH"],
}


class ChangingTables(LiteralTables):
    def __init__(self, random, row_count=60):
        self._random, self._row_count = random, row_count
        definitions = "; ".join(["id BIGINT", *(f"{name} {item[0]}" for name, item in COLUMNS.items())])
        estimates = [random.choice([100, 10**9]) for _ in "ab"]
        super().__init__(
            **{
                name: (definitions, estimate, self._format_rows(range(row_count)))
                for name, estimate in zip("ab", estimates, strict=True)
            }
        )

    def change_tables(self, plan):
        changes = {}
        for mirror in (item for item in plan.mirrors if item.table.source == "db"):
            table = f"db.{mirror.table.name}"
            ids = self._random.sample(range(self._row_count), self._random.choice([0, 1, 1, 2, 3, 20]))
            if not ids:
                continue
            self.database.execute(f"DELETE FROM {table} WHERE id IN {ids}")
            self.database.execute(f"INSERT INTO {table} {self._format_rows(ids)}")
            rows = self.read_rows(mirror)
            rows = rows.filter(np.isin(rows["id"], ids))
            is_deleted = np.array([self._random.random() < 0.3 for _ in ids])
            self.database.execute(
                f"DELETE FROM {table} WHERE id IN {[-1, *rows['id'].filter(is_deleted).to_pylist()]}"
            )
            operations = np.where(is_deleted, Operation.DELETE, Operation.UPSERT).astype(np.uint8)
            changes[mirror.name, 0] = Changes(rows, operations)
        return changes

    def _format_rows(self, ids):
        random = self._random

        def format_row(row_id):
            values = (
                f"CAST({random.choice(values) if random.random() > 0.1 else 'NULL'} AS {sql_type})"
                for sql_type, values in COLUMNS.values()
            )
            return f"({row_id}, {', '.join(values)})"

        return f"VALUES {', '.join(map(format_row, ids))}"


def generate_window_view(random, has_ties):
    """Unless it `has_ties`, the result does not depend on how rows that tie are ordered."""
    partitions = [
        random.choice(["", "PARTITION BY k", "PARTITION BY k", "PARTITION BY name, k"]) for _ in "ab"
    ]
    orders = [_generate_order(random) for _ in "ab"]
    calls = [
        _generate_call(random, partitions[index], orders[index], has_ties)
        for index in random.choices([0, 1], [4, 1], k=random.randint(1, 4))
    ]
    return f"SELECT id, {', '.join(f'{call} AS w{index}' for index, call in enumerate(calls))} FROM db.a"


def generate_as_of_view(random, has_ties):
    time, operator = (
        random.choice(["n", "d", "wide", "f", "day", "moment"]),
        random.choice(["<", "<=", ">", ">="]),
    )
    other = random.choice([time, time, {"n": "d", "day": "moment", "d": "tiny"}.get(time, time)])
    keys = random.choice(["", "b.k = a.k AND ", "b.k = a.k AND ", "a.name = b.name AND b.k = a.k + 1 AND "])
    condition = f"{keys}b.{time} {operator} a.{other}"
    direction = "DESC" if operator.startswith("<") else "ASC"
    order, kind = f"b.{time} {direction}{', b.id' * (not has_ties)}", random.choice(["", "LEFT"])
    if random.random() < 0.35:
        right = "db.b" if has_ties else f"(SELECT DISTINCT ON ({time}) * FROM db.b ORDER BY {time}, id)"
        return f"SELECT a.id, b.id AS x FROM db.a ASOF {kind} JOIN {right} b ON {condition}"
    pair = f"{keys}(b.{time} {operator[0]} a.{other} OR (a.{other} = b.{time} AND b.f {operator} a.f))"
    value = random.choice(
        [
            f"(SELECT b.id FROM db.b WHERE {condition} ORDER BY {order} LIMIT 1)",
            f"(SELECT {random.choice(['min', 'max'])}(b.{time}) FROM db.b WHERE {condition})",
            f"EXISTS (FROM db.b WHERE {random.choice([condition, pair])} AND b.tiny < 7)",
            f"(SELECT [sum(b.d), count(*), max(b.n)] FROM db.b WHERE {random.choice([condition, pair])})",
            f"(SELECT avg(b.f) FILTER (b.n > 0) FROM db.b WHERE {condition})",
        ]
    )
    return f"SELECT a.id, {value} AS x FROM db.a"


def generate_band_view(random, has_ties):
    left, right, offsets = random.choice(
        [
            ("n", random.choice(["n", "d", "wide"]), ["0", "1", "-2", "0.75", "9"]),
            ("day", "day", ["0", "3", "INTERVAL 1 MONTH"]),
            ("moment", random.choice(["moment", "day"]), ["INTERVAL 17 HOUR", "INTERVAL 4 DAY"]),
        ]
    )
    x, y = random.sample([f"a.{left}", f"b.{right}"], 2)
    lower, upper = random.choices(offsets, k=2)
    band = random.choice(
        [f"{x} BETWEEN {y} - ({lower}) AND {y} + {upper}", f"{x} > {y} AND {y} + {upper} >= {x}"]
    )
    condition = f"{random.choice(['', 'a.k = b.k AND '])}{band} AND b.tiny < 9"
    kind = random.choice(["", "LEFT", "FULL"])
    return random.choice(
        [
            f"SELECT a.id, b.id AS x FROM db.a {kind} JOIN db.b ON {condition}",
            f"SELECT a.id, (SELECT sum(b.d) FROM db.b WHERE {condition}) AS x FROM db.a",
        ]
    )


def generate_range_view(random, has_ties):
    names = random.choice([["n", "d", "wide", "tiny", "k"], ["n", "k", "id"], ["day", "moment"]])
    value_table, range_table = random.sample("ab", 2)
    offset = "INTERVAL 2 DAY" if "day" in names else random.choice(["1", "0.3", "7"])
    value, low, high = f"{value_table}.{random.choice(names)}", *random.sample(names, 2)
    low, high = f"{range_table}.{low}", f"{range_table}.{high}"
    condition = random.choice(
        [
            f"{value} BETWEEN {low} AND {high}",
            f"{value} > {low} - {offset} AND {high} + {offset} >= {value} AND a.k <> b.k",
            f"{low} <= {value} AND {value} < coalesce({high}, {low}) AND b.tiny < 9",
        ]
    )
    kind = random.choice(["", "LEFT", "FULL"])
    return random.choice(
        [
            f"SELECT a.id, b.id AS x FROM db.a {kind} JOIN db.b ON {condition}",
            f"SELECT a.id, b.id AS x, d.n FROM db.a JOIN db.b c ON c.id = a.n {kind} JOIN db.b "
            f"ON {condition} JOIN db.a d ON d.id = b.k",
            f"SELECT a.id, (SELECT sum(b.d) FROM db.b WHERE {condition}) AS x FROM db.a",
            f"SELECT a.id FROM db.a WHERE EXISTS (FROM db.b WHERE {condition})",
        ]
    )


def _generate_order(random):
    names = random.sample(list(COLUMNS), random.choice([1, 1, 1, 2]))
    return [(name, random.choice(["", "DESC", "NULLS FIRST", "DESC NULLS FIRST"])) for name in names]


def _generate_call(random, partition, order, has_ties):
    value, nulls = random.choice(_VALUES), random.choice(["", "", " IGNORE NULLS"])
    by_peers = [
        *(
            "rank()",
            "dense_rank()",
            "percent_rank()",
            "cume_dist()",
            "count(*)",
            "sum(d)",
            "sum(f)",
            "avg(f)",
        ),
        *(f"min({value})", f"max({value})", "count(DISTINCT name)", "sum(n) FILTER (d > 0)", "median(n)"),
    ]
    by_position = [
        *(
            "row_number()",
            "ntile(4)",
            f"lag({value}{nulls})",
            f"lead({value}, 3{nulls})",
            "lag(n, k, d::INT)",
        ),
        *(f"first_value({value}{nulls})", f"last_value({value}{nulls})", f"nth_value({value}, 2{nulls})"),
    ]
    if has_ties:
        by_position += [f"list({value})", "string_agg(name, '-')", "arg_max(name, n)", "stddev(d)"]
    call, unit = (
        random.choice(by_peers + by_position),
        random.choice(["", "", "ROWS", "ROWS", "RANGE", "GROUPS"]),
    )
    if not has_ties and (call in by_position or unit == "ROWS"):
        order = [*order, ("id", "")]
    offsets = ["0", "1", "3"] if unit != "RANGE" else _RANGE_OFFSETS.get(order[0][0], []) * (len(order) == 1)
    start, end = (
        random.choice([f"UNBOUNDED {side}", "CURRENT ROW", *(f"{offset} {side}" for offset in offsets)])
        for side in ("PRECEDING", "FOLLOWING")
    )
    if offsets and random.random() < 0.15:
        start, end = "UNBOUNDED PRECEDING", f"{offsets[1]} PRECEDING"
    exclusion = random.choice(["", "", "", "", "EXCLUDE CURRENT ROW", "EXCLUDE GROUP" * (unit != "ROWS")])
    frame = f"{unit} BETWEEN {start} AND {end} {exclusion}" if unit and call[-2:] != "()" else ""
    return f"{call} OVER ({partition} ORDER BY {', '.join(map(' '.join, order))} {frame})"
