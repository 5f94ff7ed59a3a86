"""Results, functions and patterns have the padding of a `char(n)` column, which the view does not store."""

import pytest
from msgspec.structs import replace

from crossfeed.model.types import SourceType
from tests.serving.gateway import build_status, compute_view_rows, replace_view
from tests.serving.sql.dialect.test_query_structures import check_equal_answers

pytestmark = pytest.mark.integration

CODES_SQL = """
    SELECT i AS id, ['A', 'AB', 'ABCD', '12', 'é', '', NULL][i % 7 + 1] AS code,
        ['B', 'AB', NULL][i % 3 + 1] AS short_code FROM range(21) t(i)
"""
MIXED_CODES = "(SELECT code FROM codes UNION ALL SELECT short_code FROM codes) t"


@pytest.fixture(scope="module")
def gateway(reference, unsharded_gateway):
    reference.load_view("codes", CODES_SQL)
    with reference.connect() as connection:
        connection.execute("ALTER TABLE codes ALTER code TYPE char(4), ALTER short_code TYPE char(2)")
    columns, rows = compute_view_rows(CODES_SQL)
    for index, length in ((1, 4), (2, 2)):
        columns[index] = replace(columns[index], source_type=SourceType("char", length=length))
    replace_view(unsharded_gateway.database, build_status("codes"), columns, 2, [rows])
    return unsharded_gateway


@pytest.mark.parametrize(
    "condition",
    [
        *("code LIKE '%B'", "code NOT LIKE 'A___'", "code LIKE 'A%'", "code LIKE 'A %'", "code ILIKE 'ab'"),
        *("code LIKE '% %'", "code LIKE '%B%'", "code NOT LIKE 'AB %'", "code LIKE ' %'", "code LIKE 'AB'"),
        *("code ~ '^[0-9]+$'", "code !~* 'b$'", "code SIMILAR TO '_ +'", "code LIKE short_code"),
        *("code LIKE ANY (ARRAY['%B', 'é___'])", "code::text LIKE '%B'", "code::char(3) LIKE 'AB_'"),
        *("coalesce(code, short_code, 'B') LIKE '%B'", "nullif(code, 'A') LIKE '%B'", "octet_length(code)"),
        "CASE WHEN id < 9 THEN code ELSE short_code END LIKE '%B'",
        "CASE id % 2 WHEN 0 THEN code ELSE 'B' END LIKE '%B'",
        "CASE code WHEN 'A' THEN short_code END LIKE '%B'",
        "lag(code) OVER (ORDER BY id) LIKE '%B'",
        "lag(code, 1, 'zz') OVER (ORDER BY id) LIKE ANY (ARRAY['z_', 'AB__'])",
        "octet_length(lead(code, 5, short_code) OVER (ORDER BY -id))",
        "octet_length(lag(coalesce(code, 'x '), 1 + floor(random())::int, '') OVER (ORDER BY code, id))",
        "(ARRAY[code])[1] LIKE '%B'",
        "(SELECT code FROM codes other WHERE other.id = codes.id) LIKE '%B'",
    ],
)
def test_pattern_sees_the_padding(reference, gateway, condition):
    check_equal_answers(reference, gateway, [f"SELECT id, {condition} FROM codes"])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT code LIKE '%B', min(code) LIKE '%B' FROM codes GROUP BY code",
        "WITH t AS (SELECT DISTINCT code FROM codes) SELECT code LIKE '%B' FROM t",
        "SELECT code LIKE '%B' FROM (SELECT code FROM codes UNION SELECT code FROM codes) t",
        "SELECT code LIKE '%B' FROM codes a FULL JOIN codes b USING (code)",
        "SELECT item LIKE '%B' FROM codes, unnest(ARRAY[code]) item",
        "SELECT item LIKE '%B' FROM codes, LATERAL (VALUES (code)) t(item)",
        "WITH RECURSIVE t AS (SELECT id, code FROM codes UNION ALL SELECT id + 9, code FROM t WHERE id < 9) "
        "SELECT code LIKE '%B' FROM t",
        f"SELECT code LIKE 'A%', code LIKE '%B', code FROM {MIXED_CODES}",
    ],
)
def test_padding_passes_through_subqueries_and_groups(reference, gateway, sql):
    check_equal_answers(reference, gateway, [sql])


@pytest.mark.parametrize(
    "condition",
    [
        *("~ '^A[A-C]'", "!~* '^(a|1)b?'", "~ '[0-9]+'", "SIMILAR TO '(A|1)%'", "NOT SIMILAR TO '[A-C]B%'"),
        *("LIKE ANY (ARRAY['A%', '1%'])", "NOT LIKE ALL ('{AB%,1%}')"),
        *("~ 'A[^B]'", "~ '(A|B)$'", "~ 'A.'", "~ 'A[[:space:]]'", "SIMILAR TO 'A|1%'", "SIMILAR TO 'A_%'"),
        *("LIKE ANY (ARRAY['A%', '%B'])", "LIKE ANY (ARRAY['A%', code::text])"),
    ],
)
def test_pattern_on_values_of_several_lengths(reference, gateway, condition):
    check_equal_answers(reference, gateway, [f"SELECT code::text, code {condition} FROM {MIXED_CODES}"])


def test_each_function_and_cast_sees_the_padding_that_it_sees_in_postgres(reference, gateway):
    values = [
        *("code", "concat(code, '|', short_code)", "concat_ws('|', code, id)", "format('%s|', code)"),
        *("format('%L %5s', code, short_code)", "to_json(code)", "to_jsonb(code)", "ARRAY[code, short_code]"),
        *("array_to_string(ARRAY[code], '|')", "ARRAY[code]::text", "ARRAY[code]::text[]", "ROW(code, id)"),
        *("ROW(code)::text", "codes::text", "row_to_json(codes)", "to_jsonb(codes)", "code || '|'"),
        *("json_build_object('c', code)", "json_build_array(code)", "quote_literal(code)", "code || id"),
        *("quote_nullable(code)", "code::text", "code::varchar", "code::varchar(3)", "code::name"),
        *("code::char(4)", "code::char(6)", "code::char", "code::bpchar", "code::bytea", "bpcharsend(code)"),
        *("length(code)", "bit_length(code)", "md5(code)", "upper(code)", "reverse(code)", "ascii(code)"),
        *("greatest(code, short_code || 'x')", "least(code, 'AA')", "nullif(code, short_code)"),
        *("coalesce(code, short_code)", "code = short_code", "code < 'AB '", "code = 'AB '::text"),
        *("code IN ('A', 'AB  ')", "code = ANY (ARRAY[short_code])", "array_position(ARRAY[code], 'A')"),
        *("code IS DISTINCT FROM 'A'", "first_value(code) OVER (ORDER BY id)", "hashbpchar(code)"),
    ]
    check_equal_answers(reference, gateway, [f"SELECT id, {value} FROM codes" for value in values])


def test_groups_and_joins_keep_the_padding(reference, gateway):
    aggregates = ["min(code)", "max(code)", "array_agg(code ORDER BY id)", "json_agg(code ORDER BY id)"]
    aggregates += ["string_agg(code, '|' ORDER BY id)", "array_agg(DISTINCT code)", "count(DISTINCT code)"]
    aggregates += [
        "mode() WITHIN GROUP (ORDER BY code)",
        "json_object_agg(coalesce(code, 'x'), id ORDER BY id)",
    ]
    queries = [f"SELECT short_code, {call} FROM codes GROUP BY 1" for call in aggregates]
    queries += [
        "SELECT DISTINCT code FROM codes ORDER BY 1",
        "SELECT code, count(*) FROM codes GROUP BY ROLLUP (1)",
        "SELECT code FROM codes EXCEPT SELECT short_code FROM codes",
        "SELECT a.code, b.short_code FROM codes a JOIN codes b ON a.code = b.short_code",
        "SELECT * FROM codes WHERE code IN (SELECT short_code FROM codes)",
        "SELECT count(*) FROM codes WHERE concat(code, '|') LIKE '% |'",
    ]
    check_equal_answers(reference, gateway, queries)


def test_each_output_format_has_the_padding(reference, gateway):
    def read_outputs(connection):
        sql = "SELECT code, short_code, ARRAY[code] FROM codes ORDER BY id"
        cursor = connection.execute(sql, binary=True)
        outputs = [cursor.fetchall(), [column.display_size for column in cursor.description]]
        for format_name in ("text", "csv", "binary"):
            with connection.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT {format_name})") as copy:
                outputs.append(b"".join(copy))
        return outputs

    with reference.connect() as expected, gateway.connect() as actual:
        assert read_outputs(actual) == read_outputs(expected)
