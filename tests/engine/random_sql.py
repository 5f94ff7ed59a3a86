"""Random view SQL over the tables of `random_tables`.

`FALLIBLE_CAST` fails for the value 'x'. It is generated only where the SQL, read in order, has already
removed that value, so the plan must not fail either.
"""

from dataclasses import dataclass

FALLIBLE_CAST = "/* fallible */ CAST"

_TABLE_COLUMNS = {
    "id": "integer",
    "k": "integer",
    "n": "integer",
    "d": "fraction",
    "f": "fraction",
    "name": "text",
    "raw": "text",
    "u": "uuid",
    "span": "interval",
}
_EXPRESSIONS = {
    "integer": [
        "{} + 1",
        "coalesce({}, 0)",
        "{} % 2",
        "CAST({} AS HUGEINT)",
        "CASE WHEN {} IS NULL THEN 1 END",
    ],
    "fraction": ["{} * 2", "coalesce({}, 1.5)"],
    "text": ["lower({})", "coalesce({}, 'a')", "{} || ''"],
    "uuid": ["coalesce({}, '00000000-0000-0000-0000-000000000001')"],
    "interval": ["{} + INTERVAL 1 DAY"],
}
_CONDITIONS = {
    "integer": ["{} > 0", "{} <> 1", "{} IN (0, 2)", "{} + 1 < 3", "{} BETWEEN 0 AND 1", "{} % 2 = 0"],
    "fraction": ["{} < 1.2", "{} * 2 <> 3"],
    "text": ["{} <> 'a'", "{} NOT LIKE '0%'", "ascii({}) > 48"],
    "uuid": ["{} > '00000000-0000-0000-0000-000000000000'"],
    "interval": ["{} < INTERVAL 2 DAY"],
}
_CAST_GUARDS = ["{} <> 'x'", "ascii({}) < 100", "regexp_full_match({}, '[0-9]+')"]


@dataclass(frozen=True)
class Reference:
    alias: str
    name: str
    kind: str
    is_merged: bool = False

    def __str__(self):
        return f"{self.alias}.{self.name}"


@dataclass(frozen=True)
class FromClause:
    """`where` has the conditions that its comma joins need."""

    sql: str
    columns: list[Reference]
    where: tuple[str, ...] = ()


class ViewGenerator:
    """`view_sql` collects the generated views, in dependency order."""

    def __init__(self, table_names, random, condition_probability=0.2):
        self._condition_probability = condition_probability
        self.view_sql = {}
        self._table_names = table_names
        self._random = random
        self._name_count = 0

    def generate_view(self, table_count):
        """Add a view that reads `table_count` tables. Return its name and its kinds of column by name."""
        sql, kinds = self._generate_query(table_count)
        name = self._create_name("v")
        self.view_sql[name] = sql
        return name, kinds

    def _create_name(self, prefix):
        self._name_count += 1
        return f"{prefix}{self._name_count}"

    def _has_chance(self, probability):
        return self._random.random() < probability

    def _generate_query(self, table_count):
        ctes = []
        source = self._generate_joins(table_count, ctes, allow_comma=True)
        conditions = [*source.where, *self._generate_conditions(source.columns)]
        items, kinds = self._generate_select_list(source.columns)
        raw = [column for column in source.columns if column.name == "raw"]
        if raw and self._has_chance(0.25):
            column = self._random.choice(raw)
            conditions.append(self._random.choice(_CAST_GUARDS).format(column))
            items.append(f"{FALLIBLE_CAST}({column} AS INTEGER) AS parsed")
            kinds["parsed"] = "integer"
            if all(column.name != "parsed" for column in source.columns) and self._has_chance(0.3):
                conditions.append("parsed + 1 > 1")
        sql = f"SELECT {', '.join(items)} FROM {source.sql}"
        sql += f" WHERE {' AND '.join(conditions)}" if conditions else ""
        return (f"WITH {', '.join(ctes)} {sql}" if ctes else sql), kinds

    def _generate_select_list(self, columns):
        if self._has_chance(0.25):
            alias = self._random.choice(columns).alias
            kinds = {c.name: c.kind for c in columns if c.alias == alias}
            excluded = [name for name in ("f", "parsed") if name in kinds]
            modifiers = f" EXCLUDE ({', '.join(excluded)})" if excluded else ""
            modifiers += f" REPLACE (coalesce({alias}.k, 2) AS k)" if self._has_chance(0.5) else ""
            return [f"{alias}.*{modifiers}"], {n: kind for n, kind in kinds.items() if n not in excluded}
        kinds = {"id": "integer", "k": "integer", "name": "text"}
        items = [f"{self._generate_value(columns, kind, 0.2)} AS {name}" for name, kind in kinds.items()]
        extras = {
            self._create_name("c"): self._random.choice(columns) for _ in range(self._random.randrange(4))
        }
        items += [f"{self._generate_value([c], c.kind, 0.3)} AS {name}" for name, c in extras.items()]
        kinds |= {name: column.kind for name, column in extras.items()}
        if self._has_chance(0.2):
            constant, lateral = self._create_name("c"), self._create_name("c")
            items += [
                f"1 AS {constant}",
                f"{constant} + {self._generate_value(columns, 'integer', 0)} AS {lateral}",
            ]
            kinds |= {lateral: "integer"}
        return items, kinds

    def _generate_value(self, columns, kind, expression_probability):
        candidates = [column for column in columns if column.kind == kind]
        column = self._random.choice(
            candidates + [c for c in candidates if c.name in ("id", "k", "parsed")] * 2
        )
        if self._has_chance(expression_probability):
            return self._random.choice(_EXPRESSIONS[kind]).format(column)
        return str(column)

    def _generate_conditions(self, columns):
        conditions = []
        while self._has_chance(self._condition_probability):
            column, other = self._random.choice(columns), self._random.choice(columns)
            options = [template.format(column) for template in _CONDITIONS[column.kind]]
            options += [f"{column} IS NOT NULL", f"({other} IS NULL OR {self._random.choice(options)})"]
            operator = self._random.choice(["<=", "<>", ">=", "IS DISTINCT FROM"])
            options += [f"{column} {operator} {self._generate_value(columns, column.kind, 0)}"] * 2
            conditions.append(self._random.choice(options))
        return conditions

    def _generate_table(self, table_count, ctes):
        """Return a table, subquery, common table expression or view that reads `table_count` tables."""
        alias = self._create_name("r")
        form = self._random.choice(["subquery", "cte", "view"])
        if table_count == 1 and self._has_chance(0.75):
            sql, kinds = f"db.{self._random.choice(self._table_names)}", _TABLE_COLUMNS
        elif form == "view":
            sql, kinds = self.generate_view(table_count)
        else:
            query, kinds = self._generate_query(table_count)
            sql = f"({query})"
            if form == "cte":
                sql = self._create_name("w")
                ctes.append(f"{sql} AS ({query})")
        return FromClause(f"{sql} {alias}", [Reference(alias, name, kind) for name, kind in kinds.items()])

    def _generate_joins(self, table_count, ctes, allow_comma=False):
        if table_count == 1 or self._has_chance(0.08):
            return self._generate_table(table_count, ctes)
        right_count = 1 if self._has_chance(0.75) else self._random.randrange(1, table_count)
        is_comma = allow_comma and self._has_chance(0.15)
        left = self._generate_joins(table_count - right_count, ctes, allow_comma=is_comma)
        right = self._generate_joins(right_count, ctes)
        right_sql = f"({right.sql})" if len({column.alias for column in right.columns}) > 1 else right.sql
        columns = left.columns + right.columns
        conditions = self._generate_equalities(left.columns, right.columns)
        if is_comma:
            return FromClause(f"{left.sql}, {right_sql}", columns, (*left.where, *conditions))

        prefix = f"{left.sql} {self._random.choice(['JOIN', 'LEFT JOIN'])} {right_sql}"
        name = self._random.choice(["id", "k", "name"])
        if sum(c.name == name and not c.is_merged for c in columns) == 2 and self._has_chance(0.2):
            merged = [
                Reference(c.alias, c.name, c.kind, c.is_merged or c.name == name) for c in right.columns
            ]
            return FromClause(f"{prefix} USING ({name})", left.columns + merged)
        conditions += self._generate_conditions(columns)
        return FromClause(f"{prefix} ON {' AND '.join(conditions)}", columns)

    def _generate_equalities(self, left, right):
        raw = [(c, other) for side, other in ((left, right), (right, left)) for c in side if c.name == "raw"]
        if raw and self._has_chance(0.08):
            column, other = self._random.choice(raw)
            equality = f"{FALLIBLE_CAST}({column} AS INTEGER) = {self._generate_value(other, 'integer', 0)}"
            return [self._random.choice(_CAST_GUARDS).format(column), equality]
        shared_kinds = sorted({c.kind for c in left} & {c.kind for c in right})
        equalities = []
        for _ in range(self._random.choice([1, 1, 1, 1, 1, 2, 2, 3])):
            kinds = [self._random.choice(shared_kinds + ["integer"] * 8 + ["text"])] * 2
            if kinds[0] == "fraction" and self._has_chance(0.5):
                kinds[self._random.randrange(2)] = "integer"
            sides = [self._generate_value(left, kinds[0], 0.12), self._generate_value(right, kinds[1], 0.12)]
            equalities.append(" = ".join(self._random.sample(sides, 2)))
        return equalities
