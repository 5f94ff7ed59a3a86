"""Seeded random queries of the view `variants`, whose values often compare as equal and differ in text.

Which of several equal values a group or an extremum returns is unspecified, so no query outputs one.
"""

from tests.serving.sql.dialect.random_queries import ORDERS, QueryGenerator

_KEYS = [
    *["{float}", "{real}", "{interval}", "{numeric}"] * 3,
    *("ARRAY[{float}]", "ARRAY[{interval}]", "ARRAY[{numeric}]", "({numeric})::text::numeric"),
    "CASE WHEN {bool} THEN {numeric} ELSE {numeric} END",
]
# $a and $b are keys of one type from the tables a and b. $c is another from a, and $o a sort direction.
_SHAPES = [
    "SELECT a.id, $a FROM typed a ORDER BY 2$o, 1 LIMIT 9 OFFSET 2",
    "SELECT id FROM (SELECT a.id FROM typed a ORDER BY $a$o FETCH FIRST 11 ROWS WITH TIES) s",
    "SELECT count(DISTINCT v) FROM (SELECT $a AS v FROM typed a ORDER BY 1$o LIMIT 30) s",
    "SELECT min(a.id), count(*), count(DISTINCT $c) FROM typed a GROUP BY $a",
    "SELECT min(a.id), count(*) FROM typed a GROUP BY $a ORDER BY 2$o, 1 LIMIT 3",
    "SELECT min(a.id), count(*) FROM typed a GROUP BY ROLLUP ($a, $c)",
    "SELECT DISTINCT ON (2) a.id, $a FROM typed a ORDER BY 2$o, 1",
    "SELECT a.id % 7 FROM typed a GROUP BY 1 ORDER BY max($a)$o, min($c), 1 LIMIT 4",
    "SELECT a.b, array_agg($a ORDER BY $a$o, a.id)::text FROM typed a WHERE $a IS NOT NULL GROUP BY 1",
    "SELECT mode() WITHIN GROUP (ORDER BY $a) {compare!c} percentile_disc(0.5) WITHIN GROUP (ORDER BY $c) "
    "FROM typed a",
    "SELECT a.id, rank() OVER w, sum(a.id) OVER w FROM typed a WINDOW w AS (PARTITION BY $c ORDER BY $a$o)",
    "SELECT a.id, sum(a.id) OVER (ORDER BY $a$o GROUPS 1 PRECEDING EXCLUDE TIES) FROM typed a",
    "SELECT a.id, concat_ws('|', greatest($a, $c), least($a, $c), nullif($a, $c)) FROM typed a",
    "SELECT a.id, $a IN ($c, NULL), ($a, a.id) < ($c, 20) FROM typed a WHERE $a {compare!c} $c",
    "SELECT ($a)::text, count(*), count(DISTINCT ($c)::text) FROM typed a GROUP BY 1",
    "SELECT a.id, b.id, ($a)::text, ($b)::text FROM typed a LEFT JOIN typed b ON $a = $b",
    "SELECT count(*), sum(b.id), count(DISTINCT ($b)::text) FROM typed a JOIN typed b ON $a {compare!c} $b",
    "SELECT a.id, ($a)::text FROM typed a WHERE $a IN (SELECT $b FROM typed b WHERE b.id < 4)",
    "SELECT a.id, (SELECT max(($a)::text || b.id) FROM typed b WHERE $b {compare!c} $c) FROM typed a",
    *(
        f"SELECT count(*) FROM (SELECT $a FROM typed a {operator} SELECT $b FROM typed b WHERE b.id < 9) s"
        for operator in ("UNION", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")
    ),
]


class TieGenerator(QueryGenerator):
    group_keys = ("{key}", "a.n2")

    def generate_query(self):
        generate = self._choose([super().generate_query, *[self._generate_comparison] * 3])
        return generate().replace(" typed ", " variants ")

    def _generate_comparison(self):
        key, sql = self._choose(_KEYS), self._expand(self._choose(_SHAPES))
        # Arrays have one dimension, and test_open_query_bugs.py has the case of DISTINCT ON.
        while ("ARRAY" in key and "array_agg" in sql) or (key == "ARRAY[{float}]" and "DISTINCT ON" in sql):
            key = self._choose(_KEYS)
        for name, table in (("$a", "a"), ("$b", "b"), ("$c", "a")):
            sql = sql.replace(name, self._expand(key, self._choose([0, 0, 1]), table))
        return sql.replace("$o", self._choose(ORDERS))
