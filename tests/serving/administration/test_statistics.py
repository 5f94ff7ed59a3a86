import pytest

from crossfeed.serving.administration.statistics import (
    MAX_SHAPE_COUNT,
    Statistics,
    format_shape,
    mask_literals,
)
from crossfeed.serving.sql.lexer import tokenize_sql


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT a1 FROM t WHERE b = 'x' AND c > -1.5e3", "SELECT a1 FROM t WHERE b = $1 AND c > $2"),
        ("SELECT 0x1F, .5, 1_000.2_5, a-1 /* id 7 */ -- 8", "SELECT $1, $2, $3, a-$4"),
        ("SELECT $x$ a $x$, E'\\'', U&'a', $3", "SELECT $1, $2, U&$3, $4"),
        ("a IN (1, 2,'c') OR b = ANY(ARRAY[1,2])", "a IN ($1 /*, ... */) OR b = ANY(ARRAY[$2 /*, ... */])"),
    ],
)
def test_shape_has_no_literal(sql, expected):
    assert format_shape(mask_literals(list(tokenize_sql(sql)))) == expected


def test_cheapest_shapes_are_evicted():
    statistics = Statistics()
    statistics.get_totals(("mo", "costly")).cpu_seconds = 1.0
    for number in range(2 * MAX_SHAPE_COUNT):
        statistics.get_totals(("mo", str(number)))
    assert len(statistics.shapes) <= MAX_SHAPE_COUNT
    assert statistics.shapes["mo", "costly"].cpu_seconds == 1.0
