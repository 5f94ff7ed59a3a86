"""Random nestings of joins, groups, subqueries and set operations.

Every relation has the columns `k` (integer), `n` (numeric) and `t` (text), so any can take another's place.
"""

import itertools
import random

BASE_COLUMNS = (["i2", "i4", "id", "id % 5"], ["n2", "n0", "n4", "coalesce(n2, 0)"], ["t", "t2", "lower(t2)"])
CONDITIONS = [
    *("{0}.k > 0", "{0}.k IN (0, 2, 3)", "{0}.k NOT IN (1, NULL)", "{0}.k IS NULL", "{0}.k = 2", "{0}.n < 3"),
    *("{0}.t <> 'a'", "{0}.t IN ('a', 'b')", "({0}.n > {0}.k OR {0}.t IS NULL)", "coalesce({0}.k, 1) = 1"),
]
AGGREGATES = [
    *("count(*)", "count({0}.t)", "count(DISTINCT {0}.k)", "sum({0}.n)", "sum(1)", "max({0}.n)"),
    *(
        "round(avg({0}.k), 3)",
        "sum({0}.k) FILTER (WHERE {0}.t > 'a')",
        "count({0}.t) FILTER (WHERE {0}.k > 1)",
    ),
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY {0}.k)",
]


class StructureGenerator:
    def __init__(self, seed):
        self._choose = random.Random(seed).choice
        self._aliases = (f"r{index}" for index in itertools.count())

    def generate_query(self):
        # Which of two equal numerics survives a grouping is unspecified, so the scale is fixed here.
        return f"SELECT k, round(n, 6), t FROM ({self._generate_relation(self._choose([1, 2, 2, 3]))}) r"

    def _generate_relation(self, depth):
        if depth <= 0:
            return "SELECT {} AS k, {} AS n, {} AS t FROM typed".format(*map(self._choose, BASE_COLUMNS))
        generate = self._choose(
            [self._generate_select] * 5 + [self._generate_cte, self._generate_set_operation]
        )
        return generate(depth - 1)

    def _generate_table(self, depth):
        return f"({self._generate_relation(self._choose([0, depth, depth]))})"

    def _generate_cte(self, depth):
        name = next(self._aliases)
        return f"WITH {name} AS {self._generate_table(depth)} {self._generate_select(0, name)}"

    def _generate_set_operation(self, depth):
        operator = f"{self._choose(['UNION', 'INTERSECT', 'EXCEPT'])} {self._choose(['', 'ALL'])}"
        return f"{self._generate_table(depth)} {operator} {self._generate_table(depth)}"

    def _generate_select(self, depth, cte_name=None):
        choose = self._choose

        def generate_table():
            return choose([cte_name, cte_name, None]) or self._generate_table(depth)

        a = b = next(self._aliases)
        source = f"{generate_table()} {a}"
        if kind := choose(["", "", "", "INNER", "INNER", "LEFT", "RIGHT", "FULL"]):
            b, key = next(self._aliases), choose("kkt")
            further = choose(["true", choose(CONDITIONS).format(choose([a, b]))])
            join_condition = choose([f"ON {a}.{key} = {b}.{key} AND {further}", f"USING ({key})"])
            source += f" {kind} JOIN {generate_table()} {b} {join_condition}"
        conditions = [
            self._generate_condition(choose([a, b]), generate_table) for _ in range(choose([0, 1, 1, 2]))
        ]
        source += f" WHERE {choose([' AND ', ' OR ']).join(conditions)}" if conditions else ""
        k, t = choose([f"{a}.k", f"{b}.k", f"{a}.k % 2"]), choose([f"{a}.t", f"{b}.t", f"upper({b}.t)"])
        aggregate = f"({choose(AGGREGATES).format(choose([a, b]))})::numeric"
        groups = choose([f"{k}, {t}", f"{k}, {t}", f"ROLLUP ({k}, {t})", f"{k}, {t} HAVING count(*) > 1"])
        prefix, k, n, t, suffix = choose(
            [
                ("", k, f"{b}.n", t, ""),
                ("DISTINCT", k, f"{a}.n", t, ""),
                ("", k, aggregate, t, f"GROUP BY {groups}"),
                ("", k, aggregate, f"max({t})", "GROUP BY 1"),
                ("", f"min({k})", aggregate, "'a'::text", ""),
                ("", k, f"sum({a}.n) OVER (PARTITION BY {t} ORDER BY {k})", t, ""),
            ]
        )
        limit = choose(["", "", "", f"ORDER BY {choose(['1, 2, 3', '2 DESC, 3, 1'])} LIMIT 7 OFFSET 1"])
        return f"SELECT {prefix} {k} AS k, {n} AS n, {t} AS t FROM {source} {suffix} {limit}"

    def _generate_condition(self, outer, generate_table):
        choose, inner = self._choose, next(self._aliases)
        if choose([True, False]):
            return choose(CONDITIONS).format(outer)
        correlation = choose(["true", choose(CONDITIONS).format(inner), f"{inner}.t = {outer}.t"])
        rows = f"FROM {generate_table()} {inner} WHERE {correlation}"
        return choose(
            [
                f"{outer}.k {choose(['IN', 'IN', 'NOT IN', '> ANY', '<= ALL'])} (SELECT {inner}.k {rows})",
                f"{outer}.n > (SELECT {choose([*AGGREGATES, 'avg({0}.n)']).format(inner)} {rows})",
                f"{choose(['', 'NOT'])} EXISTS (SELECT {rows} AND {inner}.k < {outer}.k)",
            ]
        )
