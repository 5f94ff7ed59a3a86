"""Constants as grouping keys, as frame offsets and in branches that no row takes."""

import psycopg
import pytest

from tests.serving.sql.dialect.test_query_structures import check_equal_answers

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("gateway_name", ["unsharded_gateway", "sharded_gateway"])
def test_constant_that_equals_a_grouping_key_keeps_its_value(reference, request, gateway_name):
    queries = [
        "SELECT 1, count(*) FROM typed GROUP BY ROLLUP (1) HAVING count(*) > 1",
        "SELECT 1, count(*) + 1, 1, sum(1) OVER () FROM typed GROUP BY ROLLUP (1)",
        "SELECT 'all'::text, coalesce(t, 'all'), t FROM typed GROUP BY CUBE (1, 3)",
        "SELECT DISTINCT 1 + 1, count(*) + (1 + 1), grouping(1 + 1) FROM typed GROUP BY ROLLUP (1)",
        "SELECT count(*) + (1 + 1) FROM typed GROUP BY GROUPING SETS (1 + 1, b)",
        "SELECT 1 + 1, rank() OVER (ORDER BY 1 + 1) FROM typed GROUP BY ROLLUP (1) ORDER BY 1 + 1 DESC",
        "SELECT floor(random()), count(*) + floor(random()) FROM typed GROUP BY ROLLUP (1)",
        "SELECT unnest(ARRAY[1]), unnest(ARRAY[1]) + count(*) FROM typed GROUP BY ROLLUP (1)",
        "SELECT k, k + count(*) FROM (SELECT 2 AS k FROM typed) s GROUP BY ROLLUP (1)",
    ]
    check_equal_answers(reference, request.getfixturevalue(gateway_name), queries)


def test_range_bound_may_exceed_the_type_of_its_key(reference, unsharded_gateway):
    queries = [
        f"SELECT id, sum(id) OVER (ORDER BY n {direction} RANGE BETWEEN {frame}) "
        f"FROM (SELECT id, ((nullif(id % 4, 3) - 1) * ({maximum} - id / 8))::{key_type} AS n FROM typed) s"
        for key_type, maximum in (("int2", 2**15 - 1), ("int4", 2**31 - 1), ("int8", 2**63 - 1))
        for direction in ("ASC", "DESC")
        for frame in (
            f"2::{key_type} PRECEDING AND 2::{key_type} FOLLOWING",
            f"1 FOLLOWING AND {2**63 - 1} FOLLOWING",
            "UNBOUNDED PRECEDING AND 3 PRECEDING",
            "CURRENT ROW AND 1 FOLLOWING EXCLUDE TIES",
        )
    ]
    check_equal_answers(reference, unsharded_gateway, queries)


@pytest.mark.parametrize("call", ["to_date('x', 'YYYY')", "to_timestamp('x', 'MM')", "'x'::text::interval"])
def test_stable_call_of_invalid_constants_fails_only_in_a_taken_branch(reference, unsharded_gateway, call):
    sql = f"SELECT id, CASE WHEN id = {{}} THEN {call} END FROM typed"
    check_equal_answers(reference, unsharded_gateway, [sql.format(-1)])
    with unsharded_gateway.connect() as connection, pytest.raises(psycopg.DataError):
        connection.execute(sql.format(1))


@pytest.mark.parametrize("key", ["1", "1 + 1", "(SELECT min(id) FROM typed)", "i2", "i2 + 1", "'a'::text"])
@pytest.mark.parametrize("gateway_name", ["unsharded_gateway", "sharded_gateway"])
def test_copies_of_a_grouping_key_are_null_where_postgres_has_null(reference, request, gateway_name, key):
    groupings = [
        "ROLLUP (1)",
        "ROLLUP (2)",
        "ROLLUP (1, 2)",
        "CUBE (2, 1)",
        "GROUPING SETS (1, 2)",
        "1, ROLLUP (2)",
    ]
    queries = [
        f"SELECT {key}, {key}, {key} IS NULL, grouping({key}), count(*) "
        f"FROM typed GROUP BY {grouping}{suffix}"
        for grouping in groupings
        for suffix in ("", f" HAVING {key} IS NOT NULL")
    ]
    check_equal_answers(reference, request.getfixturevalue(gateway_name), queries)
