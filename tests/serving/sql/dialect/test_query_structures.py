"""Every clause and kind of node has PostgreSQL's meaning, with and without query nodes."""

from pathlib import Path
from unittest.mock import Mock

import psycopg
import pytest

from crossfeed.model.exact import numerics
from crossfeed.model.schema import Column
from crossfeed.model.types import SourceType
from tests.serving.gateway import build_status, compute_view_rows, load_view, replace_view
from tests.serving.sql.dialect.random_structures import StructureGenerator
from tests.serving.sql.dialect.reference import Verdict, compare_query

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def check_equal_answers(reference, gateway, queries):
    with reference.connect() as expected, gateway.connect() as actual:
        comparisons = [compare_query(expected, actual, sql) for sql in queries]
    failures = [str(comparison) for comparison in comparisons if comparison.verdict is not Verdict.EQUAL]
    assert not failures, "\n".join(failures)


def test_each_construct(reference, any_gateway):
    lines = Path(__file__).with_name("query_structures.sql").read_text().splitlines()
    check_equal_answers(
        reference, any_gateway, [line for line in lines if line and not line.startswith("--")]
    )


def test_random_nestings(reference, any_gateway):
    check_equal_answers(
        reference, any_gateway, [StructureGenerator(seed).generate_query() for seed in range(100)]
    )


def test_queries_of_one_shape_keep_their_own_literals(reference, any_gateway):
    shape = (
        "SELECT t = {0}, count(*) FILTER (WHERE i4 > {1}) FROM typed WHERE t2 <> {0} AND id >= {2} GROUP BY 1"
    )
    texts = ["'a'", "'it''s'", "'{0}'", r"'\'", "''') OR (1 = 1'", "'-- $1 /*'", "'\" = 1)'"]
    queries = [shape.format(text, index, index % 3) for index, text in enumerate(texts)]
    check_equal_answers(reference, any_gateway, queries)


@pytest.mark.parametrize(("factor", "is_error"), [("i", False), ("1e305", True)])
def test_kernel_detects_the_overflow_of_a_float(unsharded_gateway, factor, is_error):
    load_view(unsharded_gateway.database, "weights", "SELECT i, i / 2 AS weight FROM range(100000) t(i)")
    sql = f"SELECT max(weight * {factor}) FROM weights"
    with unsharded_gateway.connect() as connection:
        assert ("by the kernel" in connection.execute(f"EXPLAIN {sql}").fetchone()[0]) != is_error
        if is_error:
            with pytest.raises(psycopg.errors.NumericValueOutOfRange):
                connection.execute(sql)
        else:
            assert connection.execute(sql).fetchall() == [(99999**2 / 2,)]


def test_source_types_keep_their_equality_and_order(reference, unsharded_gateway):
    view_sql = """
        SELECT i AS id, ['a', 'A', 'B', 'é', 'É', NULL][i % 6 + 1] AS name,
            ['low', 'medium', 'high', NULL][i % 4 + 1] AS level,
            ['9.0', '9', '10', '-1.5', 'NaN'][i % 5 + 1] AS price
        FROM range(30) t(i)
    """
    reference.load_view("refined", view_sql)
    with reference.connect() as connection:
        connection.execute("""
            CREATE EXTENSION IF NOT EXISTS citext;
            CREATE TYPE level AS ENUM ('low', 'medium', 'high');
            ALTER TABLE refined ALTER name TYPE citext, ALTER level TYPE level USING level::level,
                ALTER price TYPE numeric USING price::numeric
        """)
    columns = [
        Column("id", "BIGINT"),
        Column("name", "VARCHAR", SourceType("citext")),
        Column("level", "VARCHAR", SourceType("enum", "level", ("low", "medium", "high"))),
        Column("price", "VARCHAR", SourceType("numeric")),
    ]
    replace_view(
        unsharded_gateway.database, build_status("refined"), columns, 2, [compute_view_rows(view_sql)[1]]
    )
    shapes = [
        "SELECT id, {0} = {1}, {0} > {1}, {0} IN ({1}, NULL), greatest({0}, {1})::text FROM refined",
        "SELECT id, {0}::text FROM refined ORDER BY refined.{0} DESC, id LIMIT 20",
        "SELECT count(*), min(id), {0} IS NULL FROM refined GROUP BY ROLLUP ({0})",
        "SELECT DISTINCT ON ({0}) id FROM refined ORDER BY {0}, id",
        "SELECT count(DISTINCT {0}), max({0}) = {1}, min({0}) < {1} FROM refined",
        "SELECT id, rank() OVER (ORDER BY {0}), count(*) OVER (PARTITION BY {0}) FROM refined",
        "SELECT a.id, b.id FROM refined a JOIN refined b USING ({0}) WHERE a.id < 3",
        "SELECT id FROM refined WHERE {0} IN (SELECT {0} FROM refined WHERE id = 1)",
        "SELECT count(*) FROM (SELECT {0} FROM refined EXCEPT SELECT {0} FROM refined WHERE id = 1) s",
    ]
    literals = {"name": "'A'", "level": "'medium'", "price": "9.00"}
    check_equal_answers(
        reference, unsharded_gateway, [shape.format(*item) for shape in shapes for item in literals.items()]
    )


@pytest.mark.parametrize(
    ("sql", "construct"),
    [
        ("SELECT ARRAY[ia, ia] FROM typed", "several dimensions"),
        ("SELECT id FROM typed ORDER BY j::jsonb", "sorting or grouping by type jsonb"),
        ("SELECT id FROM typed TABLESAMPLE SYSTEM (1)", "TABLESAMPLE"),
        ('SELECT initcap(t COLLATE "C") FROM typed', 'collation "C"'),
        ("SELECT t COLLATE pg_unicode_fast FROM typed", "collation"),
        ("SELECT b FROM customers a LEFT JOIN customers b ON false", "whole-row reference"),
        ("SELECT s.* FROM typed, LATERAL (SELECT i2 FROM customers GROUP BY CUBE (i2)) s", "grouping set"),
        ("SELECT t IS JSON FROM typed", "IS JSON"),
    ],
)
def test_unsupported_construct_is_refused_by_name(unsharded_gateway, sql, construct):
    with (
        unsharded_gateway.connect() as connection,
        pytest.raises(psycopg.errors.FeatureNotSupported, match=construct),
    ):
        connection.execute(sql)


def test_deep_nesting_is_refused(unsharded_gateway):
    with unsharded_gateway.connect() as connection, pytest.raises(psycopg.errors.StatementTooComplex):
        connection.execute(f"SELECT {' + '.join(['id'] * 900)} FROM typed")


def test_intervals_are_ordered_by_length_whatever_their_fields(reference, unsharded_gateway):
    source = "(SELECT id, b, iv, i2 * interval '1 day' - i4 * interval '17 hours' AS span FROM typed) s"
    shapes = [
        "SELECT id, least(span, interval '48 hours'), greatest(iv, span, interval '30 days') FROM {}",
        "SELECT id, greatest(ARRAY[span], ARRAY[iv]), ARRAY[span] < ARRAY[iv] FROM {}",
        "SELECT id FROM {} ORDER BY span, id",
        "SELECT id FROM {} ORDER BY span, id LIMIT 20",
        "SELECT id FROM {} ORDER BY ARRAY[span], id",
        "SELECT id % 9, min(span), max(span), array_agg(id ORDER BY span, id) FROM {} GROUP BY 1",
        "SELECT id % 9, min(ARRAY[span]) FROM {} GROUP BY 1",
        "SELECT id, rank() OVER (ORDER BY span) FROM {}",
    ]
    check_equal_answers(reference, unsharded_gateway, [shape.format(source) for shape in shapes])


def test_decimal_in_a_list_does_not_truncate_the_other_numerics(reference, unsharded_gateway):
    first, second = "(id || '.2341')::numeric", "(id || '.2349')::numeric"
    tests = [f"= ANY(ARRAY[n2, {second}])", f"<> ALL(ARRAY[{second}, n2])", f"= ANY(ARRAY[n2, {first}])"]
    check_equal_answers(
        reference, unsharded_gateway, [f"SELECT id, {first} {test} FROM typed" for test in tests]
    )


def test_distinct_on_never_drops_the_rows_of_a_postponed_unnest(reference, unsharded_gateway):
    with (
        unsharded_gateway.connect() as connection,
        pytest.raises(psycopg.errors.FeatureNotSupported, match="DISTINCT ON"),
    ):
        connection.execute("SELECT DISTINCT ON (b) b, unnest(ia) FROM typed ORDER BY b, id")
    queries = [
        "SELECT DISTINCT ON (b) b, unnest(ia) FROM typed ORDER BY 1, 2",
        "SELECT count(*) FROM (SELECT DISTINCT ON (b) b, unnest(ia) FROM typed) s",
    ]
    check_equal_answers(reference, unsharded_gateway, queries)


@pytest.mark.parametrize(
    "expression",
    [
        "(SELECT coalesce(amount, 0) FROM tied WHERE key = id ORDER BY day LIMIT 1)",
        "coalesce((SELECT amount FROM tied WHERE key = id ORDER BY day LIMIT 1), 0)",
        "coalesce((SELECT amount FROM tied WHERE key = id LIMIT 1), 0)",
        "coalesce((SELECT DISTINCT ON (key) amount FROM tied WHERE key = id ORDER BY key, day), 0)",
    ],
)
def test_repeated_subquery_picks_the_same_tied_row_in_any_input_order(unsharded_gateway, expression):
    answers = []
    for direction in ("ASC", "DESC"):
        view_sql = f"""
            SELECT i % 48 AS key, 1 AS day, if(i >= 48, i + 0.34, NULL)::DECIMAL(12,2) AS amount
            FROM range(144) t(i) ORDER BY i {direction}
        """
        load_view(unsharded_gateway.database, "tied", view_sql)
        with unsharded_gateway.connect() as connection:
            sql = f"SELECT {expression}::text FROM typed ORDER BY id"
            answers.append(connection.execute(sql).fetchall())
    assert answers[0] == answers[1]


def test_distinct_count_by_a_constant(reference, sharded_gateway):
    labeled = "WITH labeled AS (SELECT 'web' AS channel, i4 FROM typed)"
    query = f"{labeled} SELECT channel, count(DISTINCT i4) FROM labeled GROUP BY channel"
    check_equal_answers(reference, sharded_gateway, [query])


def test_group_that_having_removes_by_its_key_causes_no_error(reference, any_gateway):
    queries = [
        r"SELECT t, sum(t::int) FROM typed GROUP BY t HAVING t ~ '^\d+$' AND count(*) > 0",
        "SELECT i4 + 1, sum(100 / i4) FROM typed GROUP BY 1 HAVING i4 + 1 <> 1",
        "SELECT i4, count(*) FROM typed GROUP BY ROLLUP (i4) HAVING i4 IS NULL",
        "SELECT unnest(ia) FROM typed GROUP BY 1 HAVING true",
    ]
    check_equal_answers(reference, any_gateway, queries)


def test_zero_keeps_its_sign_in_extrema_and_distinct_on(reference, any_gateway):
    queries = [
        "SELECT id, greatest(f4, -f4), least(f4, 0), least(f8, -f8), least(ARRAY[f8], '{0}') FROM variants",
        *(
            f"SELECT DISTINCT ON (b, {key}) id, {key} FROM variants ORDER BY b, {key}, id DESC"
            for key in ("f4", "f8", "iv")
        ),
    ]
    check_equal_answers(reference, any_gateway, queries)


def test_clock_word_that_is_also_used_as_text_stays_text(reference, unsharded_gateway):
    source = "FROM (SELECT id, d, CASE id % 3 WHEN 1 THEN 'today' ELSE 'later' END AS label FROM typed) s"
    queries = [
        f"SELECT id, d <= 'today', label = 'today' {source} ORDER BY (label) = 'today' DESC, id",
        f"SELECT id, label = 'today', d = 'today' {source} ORDER BY (d) = 'TODAY', id",
        f"SELECT label = 'today', d < 'today' {source} GROUP BY d < 'today', label = 'today'",
    ]
    check_equal_answers(reference, unsharded_gateway, queries)
    with unsharded_gateway.connect() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(f"SELECT id {source} WHERE 'today' IN (label, d)")


def test_zero_in_an_array_keeps_its_sign(reference, any_gateway):
    queries = [
        sql.format(f"(SELECT id, b, CASE WHEN id > 1 THEN {array} END AS a FROM variants) s")
        for array in (
            "ARRAY[-(id * 0::float8), id / 7::float8, NULL, 'NaN', '-Infinity', 5e-324]",
            "ARRAY[-(id * 0::float8), id / 7::float8, NULL, 'NaN', 1e-45]::float4[]",
        )
        for sql in (
            "SELECT DISTINCT ON (b) b, a::text, a FROM {} ORDER BY b, id DESC",
            "SELECT a::text FROM (SELECT DISTINCT ON (a) id, a FROM {}) d",
            "SELECT a::text FROM (SELECT DISTINCT ON (b) a FROM {} ORDER BY b, id) d",
            "SELECT b, min(a)::text, max(a)::text, max(a) FILTER (WHERE id < 0) FROM {} GROUP BY b",
            "SELECT any_value(a)::text FROM {} WHERE id < 3",
            "SELECT (SELECT a FROM {} WHERE s.id = t.id)::text FROM typed t",
            "SELECT id, (min(a) OVER (ORDER BY id ROWS 1 PRECEDING))::text FROM {}",
        )
    ]
    check_equal_answers(reference, any_gateway, queries)


def test_variance_of_huge_fixed_scale_values_is_exact(reference, any_gateway):
    queries = [
        sql.format(f"(SELECT id, {value} AS n FROM typed) s")
        for value in (
            "(id * 0 + 1e19)::numeric(20)",
            "((id % 3 - 1) * 999999.999999999999)::numeric(18,12)",
            "((id % 5 - 2) * 0.499999999999999999)::numeric(18,18)",
            f"((id % 3 - 1) * {'9' * 28})::numeric(28)",
            "((id % 3 - 1) * 1e25 + id / 7.0)::numeric(38,9)",
            "(nullif(id % 4, 3) * 0.01 + 999999999999.99)::numeric(18,2)",
            "CASE WHEN id > 3 THEN (id * 1e18)::numeric(25,4) ELSE (id * -1e19)::numeric(25,1) END",
        )
        for sql in (
            "SELECT stddev(n), variance(n), var_pop(n) FILTER (WHERE id < 0) FROM {}",
            "SELECT id % 2, stddev(n) FILTER (WHERE id > 2) FROM {} GROUP BY 1",
            "SELECT id, variance(n) OVER (ORDER BY id ROWS 4 PRECEDING) FROM {}",
        )
    ]
    check_equal_answers(reference, any_gateway, queries)


def test_variance_multiplies_no_text_numerics_for_each_row(connection, monkeypatch):
    monkeypatch.setattr(numerics, "multiply_numerics", multiply := Mock(wraps=numerics.multiply_numerics))
    sql = "SELECT var_pop((order_id % 2 * 2 + 110)::numeric(18,12)), count(*) FROM freight"
    assert connection.execute(sql).fetchone() == (1, 1000)
    assert 0 < sum(len(call.args[0]) for call in multiply.call_args_list) < 100


def test_variance_of_huge_integers_is_exact(reference, any_gateway):
    queries = [
        sql.format(f"(SELECT id, {value} AS n FROM typed) s")
        for value in (
            "9223372036854775807 - id % 3",
            "-9223372036854775807 - id % 2",
            "(id % 3 - 1) * 9223372033963249499",
            "(id - 3) * 1000::int8",
            "i8",
        )
        for sql in (
            "SELECT stddev(n), stddev_pop(n), variance(n), var_pop(n) FILTER (WHERE id < 0) FROM {}",
            "SELECT id % 2, stddev(n) FILTER (WHERE id > 2) FROM {} GROUP BY 1",
            "SELECT id, variance(n) OVER (ORDER BY id ROWS 4 PRECEDING) FROM {}",
        )
    ]
    check_equal_answers(reference, any_gateway, queries)


def test_volatile_input_of_an_aggregate_is_evaluated_once_for_each_row(reference, any_gateway):
    outputs = [
        "stddev((random() * 10)::int + 1000000) {} BETWEEN 2 AND 4",
        "stddev(random()::numeric + 1000000) {} BETWEEN 0.2 AND 0.4",
        "avg(CASE WHEN random() < 0.5 THEN 7 + order_id * 0 END) {}",
        "avg(interval '1 day') FILTER (WHERE random() < 0.5) {}",
        "avg(floor(random())::int + 7) FILTER (WHERE random() < 0.5) {}",
        "avg((floor(random())::int + 7) / (order_id % 2)) FILTER (WHERE order_id % 2 = 1) {}",
        "max(random()::numeric) {} > 0.8",
        "max(ARRAY[random()]) {} > ARRAY[0.8::float8]",
        "abs(corr(random(), random()) {}) < 0.5",
        "string_agg(floor(random())::text, ',') {} ~ '^0(,0)+$'",
    ]
    queries = [
        sql.format(output.format(window))
        for output in outputs
        for window, sql in (
            ("", "SELECT {} FROM freight"),
            ("", "SELECT order_id / 2 % 2, count(*), {} FROM freight WHERE order_id > 9 GROUP BY 1"),
            ("OVER ()", "SELECT order_id, {} FROM freight ORDER BY 1 LIMIT 3"),
        )
    ]
    average = "avg(7) FILTER (WHERE random() < 0.5)"
    queries += [
        f"SELECT unnest(ARRAY[order_id % 2, 5]), {average} FROM freight GROUP BY 1",
        f"SELECT order_id % 2, sum({average}) OVER () FROM freight GROUP BY ROLLUP (1)",
        f"SELECT id, (SELECT {average} + id FROM freight WHERE order_id > id) FROM typed",
        f"SELECT order_id % 2 FROM freight GROUP BY 1 HAVING {average} = 7 AND order_id % 2 = 1",
        "SELECT array_agg(id + floor(random())) FROM (SELECT id FROM typed ORDER BY id DESC) s",
        "SELECT cardinality(array_agg(id ORDER BY random())) FROM typed",
        "SELECT (array_agg(random() ORDER BY random()))[1:9] < ARRAY[0.02::float8] FROM freight",
        "SELECT id, lag(floor(random()) + id, 2) OVER (ORDER BY id) FROM typed",
        "SELECT array_agg(DISTINCT floor(random() * 3) ORDER BY floor(random() * 3) DESC) FROM freight",
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY floor(random()) + id) FROM typed",
    ]
    check_equal_answers(reference, any_gateway, queries)


def test_sum_of_negative_zeros_keeps_its_sign(reference, any_gateway):
    queries = [
        sql.format(value)
        for value in ("f4", "f8", "f8 * -1", "-(id * 0::float8)", "(id % 3 - 1) * -1::float8")
        for sql in (
            "SELECT sum({0})::text, sum({0}) FILTER (WHERE id < 0) FROM variants",
            "SELECT id, sum({0}), sum(DISTINCT {0}), avg({0}) FROM variants GROUP BY id",
            "SELECT id / 2, sum({0}) FROM variants GROUP BY 1",
            "SELECT id, sum({0}) OVER (ORDER BY id ROWS 1 PRECEDING) FROM variants",
        )
    ]
    check_equal_answers(reference, any_gateway, queries)
