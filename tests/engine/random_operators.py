"""A grammar of nested views that use every operator.

Each view has one correct result. Sort keys end in all outputs, and sums of floats are exact. A value with
several spellings, such as -0.0 or a `citext`, is used only where they give equal results, and is normalized
in the outermost select list. Output names repeat the tables' column names, so that they shadow each other.
"""

import itertools
import re
from typing import NamedTuple

from tests.engine.random_sql import FALLIBLE_CAST

# `{kind}` stands for a value of that kind. The first template of each kind needs only a simpler one.
_EXPRESSIONS = {
    "integer": [
        *("({integer} % 2)", "({integer} + 1)", "coalesce({integer}, 0)", "nullif({integer}, 1)"),
        *(
            "({integer} % 3 - {integer} % 3)",
            "CASE WHEN {boolean} THEN {integer} ELSE 2 END",
            "length({text})",
        ),
    ],
    "decimal": ["({integer} % 3 * 0.5)::DECIMAL(5,2)", "coalesce({decimal}, 1.5)", "(1 - {decimal})"],
    "float": ["({integer} % 3)::FLOAT8", "({float} * -1)", "coalesce({float}, 0)"],
    "text": ["({integer} % 3)::TEXT", "lower({text})", "coalesce({text}, 'a')", "({text} || '')"],
    "constant": ["'a'::TEXT"],
    "date": ["(DATE '2024-02-28' + ({integer} % 3)::INTEGER)"],
    "list": ["(ARRAY[({integer} % 3)::INTEGER, 1, NULL, 1])[1:abs({integer} % 5)::INTEGER]"],
    "boolean": [
        *("({integer} > 0)", "({integer} <> 1)", "({integer} <= {integer})", "({integer} IS NULL)"),
        *("({text} <> 'a')", "({text} IS DISTINCT FROM {text})", "({decimal} < 1.2)", "({float} >= {float})"),
        *(
            "({boolean} OR {boolean})",
            "({boolean} AND {boolean})",
            "(NOT {boolean})",
            "({boolean} IS NOT FALSE)",
        ),
    ],
    "uuid": ["('00000000-0000-0000-0000-00000000000' || abs({integer} % 2))::UUID"],
    "interval": [
        "(INTERVAL '24 hours' * ({integer} % 2)::INTEGER)",
        "coalesce({interval}, INTERVAL '1 day')",
    ],
}
_SOURCE_EXPRESSIONS = {
    "citext": ["coalesce({citext}, 'a')", "nullif({citext}, 'B')", "greatest({citext}, {citext})"],
    "enum": ["coalesce({enum}, 'paid')", "least({enum}, {enum})", "CASE WHEN {boolean} THEN {enum} END"],
    "char": ["coalesce({char}, 'a ')", "CASE WHEN {boolean} THEN {char} ELSE {char} END"],
    "numeric": ["coalesce({numeric}, 1)", "({numeric} + {numeric})", "({numeric} * 2)", "abs({numeric})"],
}
_LITERALS = {
    "citext": "'A'",
    "enum": "'paid'",
    "char": "'a '",
    "numeric": "1.0",
    "integer": "1",
    "text": "'a'",
}
_NORMAL_FORMS = {
    "float": "nullif({} + 0, 'NaN')",
    "interval": "extract(epoch FROM {})::BIGINT",
    "citext": "lower({}::TEXT)",
    "char": "{}::TEXT",
    "numeric": "round({}, 4)::TEXT",
    "list": "array_length({}, 1) > 1 IS TRUE",
}
_NUMBER_KINDS = ("integer", "decimal", "float", "numeric")
_OUTPUT_NAMES = ["id", "k", "n", "d", "name", "x", "y", "count", "key", "value"]
TABLE_KINDS = {"id": "integer", "k": "integer", "n": "integer", "d": "decimal", "f": "float"}
TABLE_KINDS |= {"name": "text", "raw": "text", "u": "uuid", "span": "interval"}


class Value(NamedTuple):
    sql: str
    kind: str


class OperatorGenerator:
    """`view_sql` collects the views in dependency order. PostgreSQL also accepts the SQL if `is_portable`."""

    def __init__(self, random, table_kinds=TABLE_KINDS, is_portable=False, failure_probability=0):
        self.view_sql = {}
        self._random = random
        self._table_kinds = table_kinds
        self._is_portable = is_portable
        self._failure_probability = failure_probability
        self._numbers = itertools.count()

    def generate_views(self, depth):
        """Return `view_sql`, whose last view reads the others."""
        sql, kinds = self._generate_query(depth)
        if not _NORMAL_FORMS.keys().isdisjoint(kinds.values()):
            items = (f"{_NORMAL_FORMS.get(kind, '{}').format(n)} AS {n}" for n, kind in kinds.items())
            sql = f"SELECT {', '.join(items)} FROM ({sql}) r"
        return self.view_sql | {"result": sql}

    def _has_chance(self, probability, is_portable=True):
        return (is_portable or not self._is_portable) and self._random.random() < probability

    def _generate_value(self, columns, kind=None, probability=0.25):
        kind = kind or self._random.choice([*(column.kind for column in columns * 3), *_EXPRESSIONS])
        candidates = [column for column in columns if column.kind == kind]
        if kind == "integer" and self._has_chance(self._failure_probability):
            text = f"CASE WHEN {self._generate_value(columns, kind).sql} = 3 THEN 'x' ELSE '1' END"
            return Value(f"{FALLIBLE_CAST}({text} AS INTEGER)", kind)
        if candidates and not self._has_chance(probability):
            return self._random.choice(candidates)
        template = self._random.choice((_EXPRESSIONS | _SOURCE_EXPRESSIONS)[kind])
        if not candidates and kind != "boolean":
            template = _EXPRESSIONS[kind][0]
        elif kind == "boolean" and (other := self._random.choice(columns).kind) in _SOURCE_EXPRESSIONS:
            right = self._random.choice([_LITERALS[other], f"{{{other}}}"])
            template = f"({{{other}}} {self._random.choice(['<>', '<=', '>='])} {right})"
        return Value(re.sub(r"{(\w+)}", lambda m: self._generate_value(columns, m[1]).sql, template), kind)

    def _generate_comparable(self, left, right):
        """Return a value of each side that `=` can compare as a join key."""
        shared = sorted(
            {column.kind for column in left} & {column.kind for column in right} - {"list", "constant"}
        )
        kind = other_kind = self._random.choice([*shared, *["integer"] * 4])
        if kind in _NUMBER_KINDS and self._has_chance(0.15):
            other_kind = self._random.choice(_NUMBER_KINDS[:3])
        return self._generate_value(left, kind).sql, self._generate_value(right, other_kind).sql

    def _generate_match(self, left, right):
        count = self._random.choice([1, 1, 1, 1, 2])
        terms = [
            " = ".join(self._random.sample(self._generate_comparable(left, right), 2)) for _ in range(count)
        ]
        if self._has_chance(0.2):
            operator = self._random.choice([" <= ", " <> ", " IS DISTINCT FROM "])
            terms.append(f"({operator.join(self._generate_comparable(left, right))})")
        if self._has_chance(0.25):
            terms.append(
                self._generate_value(self._random.choice([left, right, left + right]), "boolean").sql
            )
        return " AND ".join(terms)

    def _generate_aggregate(self, columns, kind=None):
        value = self._generate_value(columns, kind)
        templates = {"count(*){1}": "integer", "count({}){}": "integer", "count(DISTINCT {}){}": "integer"}
        if value.kind != "uuid":
            names = ("bool_and", "bool_or") if value.kind == "boolean" else ("min", "max")
            templates |= {name + "({}){}": value.kind for name in names}
        if value.kind in _NUMBER_KINDS:
            cast = "::BIGINT" if self._is_portable and value.kind == "integer" else ""
            templates |= {"(sum({}){})" + cast: value.kind, "floor(avg({}){} * 4 + 0.001)::FLOAT8": "float"}
            templates |= {"(sum(DISTINCT {}){})" + cast: value.kind} if value.kind != "numeric" else {}
        if self._has_chance(0.5, is_portable=False):
            key = self._generate_value(columns).sql
            templates |= {
                f"{self._random.choice(['arg_min', 'max_by'])}({{0}}, ({key}, {{0}})){{1}}": value.kind
            }
            templates |= {"count_if({}){}": "integer"} if value.kind == "boolean" else {}
        template, kind = self._random.choice(list(templates.items()))
        condition = f" FILTER (WHERE {self._generate_value(columns, 'boolean').sql})"
        return Value(template.format(value.sql, condition * self._has_chance(0.15)), kind)

    def _generate_subquery(self, outer, depth, is_condition=False):
        source, columns = self._generate_from(depth - 1, join_probability=0.15)
        conditions = [self._generate_match(outer, columns)] * self._has_chance(0.7)
        conditions += self._generate_conditions(columns, depth - 1)
        rest = f"FROM {source}{_format_clause('WHERE', conditions, ' AND ')}"
        negation, form = self._random.choice(["", "NOT "]), self._random.randrange(5)
        operand, member = self._generate_comparable(outer, columns)
        if form <= 1 and self._has_chance(0.2):
            rest += f" GROUP BY {member} HAVING {self._generate_aggregate(columns, 'integer').sql} <> 1"
        if form == 0:
            return Value(f"({negation}EXISTS (SELECT 1 {rest}))", "boolean")
        if form == 1:
            return Value(f"({operand} {negation}IN (SELECT {member} {rest}))", "boolean")
        if form == 2 or is_condition:
            operator = self._random.choice(["<=", "<>", "=", "IN", "NOT IN"])
            operand, value = (
                self._generate_value(outer, "integer"),
                self._generate_aggregate(columns, "integer"),
            )
            return Value(f"({operand.sql} {operator} (SELECT {value.sql} {rest}))", "boolean")
        if self._has_chance(0.3):
            value = self._generate_value(columns)
            order = self._generate_order(columns, [value])
            return Value(f"(SELECT {value.sql} {rest} ORDER BY {order} LIMIT 1)", value.kind)
        value = self._generate_aggregate(columns)
        value = self._generate_value([value, Value("count(*)", "integer")], value.kind)
        return Value(f"(SELECT {value.sql} {rest})", value.kind)

    def _generate_conditions(self, columns, depth):
        conditions = [self._generate_value(columns, "boolean").sql] if self._has_chance(0.25) else []
        while depth > 0 and self._has_chance(0.2):
            condition = self._generate_subquery(columns, depth, is_condition=True).sql
            alternative = f" OR {self._generate_value(columns, 'boolean').sql}" * self._has_chance(0.3)
            conditions.insert(self._random.randint(0, 1), f"({condition}{alternative})")
        return conditions

    def _generate_table(self, depth):
        alias = f"r{next(self._numbers)}"
        sql, kinds = f"db.t{self._random.randrange(3)}", self._table_kinds
        if depth > 0 and self._has_chance(0.7):
            query, kinds = self._generate_query(depth - self._random.choice([1, 1, 2]))
            sql = self._random.choice([f"({query})", f"(WITH w AS ({query}) SELECT * FROM w)"])
            if self._has_chance(0.2):
                self.view_sql[sql := f"view_{alias}"] = query
        return f"{sql} {alias}", [Value(f"{alias}.{name}", kind) for name, kind in kinds.items()]

    def _generate_from(self, depth, join_probability=0.5):
        sql, columns = self._generate_table(depth)
        for index in range(3):
            if not self._has_chance(join_probability / (1 + index)):
                break
            right_sql, right = self._generate_table(depth)
            join = self._random.choice(["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
            left_names, right_names = (
                {Value(column.sql.split(".")[-1], column.kind) for column in side}
                for side in (columns, right)
            )
            shared = sorted(item for item in left_names & right_names if item.kind in ("integer", "text"))
            if index == 0 and shared and self._has_chance(0.25):
                merged = self._random.choice(shared)
                # An unqualified name would refer to a subquery's own table.
                return f"{sql} {join} {right_sql} USING ({merged.sql})", columns + right + [merged] * 6 * (
                    depth <= 0 and join_probability == 0.5
                )
            sql += f" {join} {right_sql} ON {self._generate_match(columns, right)}"
            columns = columns + right
        alias = f"r{next(self._numbers)}"
        if self._has_chance(0.12):
            rows = f"unnest({self._generate_value(columns, 'list').sql}) WITH ORDINALITY {alias}(e, i)"
            sql += self._random.choice([f" CROSS JOIN {rows}", f" LEFT JOIN {rows} ON true"])
            columns = columns + [Value(f"{alias}.{name}", "integer") for name in "eei"]
        elif self._has_chance(0.05):
            source, inner = self._generate_table(depth - 1)
            value = self._generate_aggregate(inner)
            sql += f" CROSS JOIN (SELECT {value.sql} AS e FROM {source}) {alias}"
            columns = columns + [Value(f"{alias}.e", value.kind)] * 3
        return sql, columns

    def _generate_order(self, columns, outputs):
        values = [self._generate_value(columns)] * self._has_chance(0.5) + outputs
        directions = ["", " DESC NULLS LAST", " NULLS FIRST", " DESC NULLS FIRST"]
        return ", ".join(value.sql + self._random.choice(directions) for value in values)

    def _generate_query(self, depth):
        """Return the SQL, and the kind of each output by name. The first output is an integer."""
        sql, kinds = self._generate_select(depth)
        while self._has_chance(0.15):
            other, _ = self._generate_select(depth - 1, list(kinds.values()))
            sql = f"({sql}) {self._random.choice(['UNION', 'UNION ALL'])} ({other})"
        return sql, kinds

    def _generate_grouping(self, columns, depth):
        """Return the clauses, the values of a group, and those of them that a subquery may refer to."""
        keys = [self._generate_value(columns) for _ in range(self._random.choice([0, 1, 1, 1, 2, 3]))]
        values = keys + [self._generate_aggregate(columns) for _ in range(3)] + [Value("count(*)", "integer")]
        outer = [key for key in keys if key in columns]
        outer = outer if any(key.kind == "integer" for key in outer) else []
        having = self._generate_conditions(values, 0) + (
            self._generate_conditions(outer, depth) if outer else []
        )
        clauses = _format_clause("GROUP BY", [key.sql for key in keys]) + _format_clause(
            "HAVING", having, " AND "
        )
        return clauses, values, outer

    def _generate_select(self, depth, kinds=None):
        random = self._random
        source, columns = self._generate_from(depth)
        rest, outer = f"FROM {source}", columns
        rest += _format_clause("WHERE", self._generate_conditions(columns, depth), " AND ")
        if self._has_chance(0.35):
            clauses, columns, outer = self._generate_grouping(columns, depth)
            rest += clauses
        available_kinds = {None, *_EXPRESSIONS, *(column.kind for column in columns)}
        outputs = [
            self._generate_value(columns, kind) if kind in available_kinds else Value("NULL", kind)
            for kind in kinds or ["integer", *[None] * random.randint(1, 3)]
        ]
        order = self._generate_order(columns, [value for value in outputs if value.sql != "NULL"])
        keys = [self._generate_value(columns).sql for _ in range(random.choice([0, 1, 1, 2]))]
        number = f"row_number() OVER ({_format_clause('PARTITION BY', keys)} ORDER BY {order})"
        limit = random.choice(["= 1", "= 1", "<= 2", "< 4", "= 2", "BETWEEN 2 AND 3"])
        form = random.choice(["distinct", "distinct on", "number", "qualify", "limit", *["plain"] * 8])
        if form not in ("plain", "distinct"):
            outer = [value for value in outputs if value in outer] * (outputs[0] in outer)
        if not kinds:
            while depth > 0 and outer and len(outputs) < 6 and self._has_chance(0.25):
                outputs.append(self._generate_subquery(outer, depth))
            outputs += [Value(number, "integer")] * (form == "number")
        names = random.sample(_OUTPUT_NAMES, len(outputs))
        items = ", ".join(f"{value.sql} AS {name}" for value, name in zip(outputs, names, strict=True))
        sql = f"SELECT {items} {rest}"
        if form == "distinct" and "NULL AS" not in items:  # PostgreSQL would make that NULL a text.
            sql = f"SELECT DISTINCT {items} {rest}"
        elif form == "distinct on" and keys and " USING " not in source:
            sql = f"SELECT DISTINCT ON ({', '.join(keys)}) {items} {rest} ORDER BY {', '.join(keys)}, {order}"
        elif form == "limit" and " USING " not in source:
            sql += f" ORDER BY {order} LIMIT {random.randint(1, 9)} OFFSET {random.randrange(2)}"
        elif form == "number" and not kinds:
            sql = f"SELECT * FROM ({sql}) r WHERE {names[-1]} {limit}"
        elif form == "qualify" and not self._is_portable and " USING " not in source:
            sql += f" QUALIFY {number} {limit}"
        return sql, {name: value.kind for name, value in zip(names, outputs, strict=True)}


def _format_clause(keyword, items, separator=", "):
    return f" {keyword} {separator.join(items)}" if items else ""
