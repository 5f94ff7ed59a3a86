"""A `bpchar` without a length, whose trailing spaces are stored."""

import pyarrow as pa
import pytest

from crossfeed.model.predicates import Comparison
from tests.sources.checksum_checks import assert_nothing_is_fetched
from tests.sources.postgres.history import retain_history
from tests.sources.postgres.values.test_source_types import (
    EQUALITIES,
    ORDERINGS,
    assert_same_results,
    load_pairs,
)
from tests.sources.predicates import with_predicate

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("encoding", ["UTF8", "LATIN1"])
def test_scans_log_lookups_and_checksums_keep_trailing_spaces(create_database, encoding):
    database = create_database(f"ENCODING {encoding} LOCALE 'C' TEMPLATE template0")
    database.execute("""
        CREATE DOMAIN label AS bpchar; CREATE TABLE codes (code bpchar PRIMARY KEY, label label);
        INSERT INTO codes VALUES ('a', 'x '), ('b ', ' '), ('é  ', 'x')""")
    table = database.describe("codes")
    with retain_history(database, table) as replica:
        database.execute("UPDATE codes SET code = 'a ' WHERE code = 'a'; DELETE FROM codes WHERE code = 'b'")
        database.assert_replicated(replica)
        assert replica.assert_lookup(table, {"code": ["a", "a ", "b ", "é  "]}) == 2
        filtered = with_predicate(table, Comparison("code", "IN", ("é  ",)))
        assert "é  " in replica.read_pages(filtered)["code"].to_pylist()
    rows = pa.Table.from_pylist(list(replica.rows["codes"].values()), table.arrow_schema)
    assert_nothing_is_fetched(database.source, table, rows)


def test_patterns_see_trailing_spaces_and_comparisons_ignore_them(database):
    load_pairs(database, "bpchar", ["", " ", "q", "q ", "q  ", "r "])
    comparisons = [item.format("'q '", "'r'") for item in EQUALITIES + ORDERINGS]
    others = ["a LIKE 'q_'", "a ~ 'q$'", "list[1] LIKE 'q_'", "list[1] = a", "length(a)", "'q' LIKE a"]
    assert_same_results(database, [f"({item})::text" for item in comparisons + others])


def test_nondeterministic_collation_ignores_trailing_spaces(database):
    database.execute(
        "CREATE COLLATION ci (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"
    )
    load_pairs(database, "bpchar COLLATE ci", ["q", "Q "])
    assert_same_results(database, ["a = b", "list[1] = a"])


@pytest.mark.parametrize("column_type", ["char(4)", "bpchar"])
def test_functions_that_format_any_type_see_the_padding(database, column_type):
    load_pairs(database, column_type, ["", "q", "é ", "abcd"])
    expressions = [
        "concat(a, '|', b)",
        "concat_ws('|', a, id, b)",
        "array_to_string(list, '|')",
        "to_json(a)",
        "concat_ws(a, 'x', b)",
        "format(a)",
    ]
    expressions += ["array_to_json(list)", "a || b", "concat(a::text, '|')", "concat(coalesce(a, 'x'), '|')"]
    expressions += [
        ("printf('%s|', a)", "CASE WHEN a IS NOT NULL THEN format('%s|', a) END"),
        ("format('{}|', a)", "CASE WHEN a IS NOT NULL THEN format('%s|', a) END"),
        ("json_object('k', a)->>'k'", "json_build_object('k', a)->>'k'"),
        ("json_array(a)", "json_build_array(a)"),
        ("concat(list, list)[1] = a", "(list || list)[1] = a"),
    ]
    assert_same_results(database, expressions)
