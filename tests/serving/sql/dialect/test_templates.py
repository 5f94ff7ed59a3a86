"""Each template gives PostgreSQL's text on edge values, and fails wherever PostgreSQL fails."""

import itertools
import random
import re
import sys
from dataclasses import dataclass, replace
from functools import cache

import duckdb
import pytest

from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlError
from crossfeed.serving.sql.postgres.server import PostgresServer
from crossfeed.serving.sql.templates.fallback_runner import register_fallback, register_zone_offsets
from crossfeed.serving.sql.templates.registry import TEMPLATES
from crossfeed.serving.sql.templates.result_sizes import register_size_check
from crossfeed.serving.sql.values.calls import AggregateClauses, Call, SortItem
from crossfeed.serving.sql.values.catalog import Catalog, Volatility
from crossfeed.serving.sql.values.expression import Expression, get_cast_name
from crossfeed.serving.sql.values.text_format import build_constant, format_text, parse_text
from crossfeed.serving.wire.pg_types import INT4, TEXT
from tests.serving.sql.dialect.edge_values import CONSTANT_VALUES, EXTREME_VALUES, ORDINARY_VALUES
from tests.serving.sql.dialect.reference import Answer, Verdict, compare_answers, fetch_answer

pytestmark = [pytest.mark.integration, pytest.mark.slow]

MAX_GROUP_COUNT = 300
TIME_ZONES = ["UTC", "America/New_York", "America/Sao_Paulo", "Australia/Lord_Howe", "America/Havana"]
ELEMENT_TYPES = ["int4", "text", "numeric"]
# Precision, scale, and whether the display scale differs by row. The first stands for text.
NUMERIC_REPRESENTATIONS = [(None, 0, False), (12, 2, False), (3, 3, False), (38, 9, True)]
FUNCTIONS_SQL = """
    SELECT proname || '(' || array_to_string(ARRAY(
            SELECT typname FROM unnest(proargtypes) WITH ORDINALITY a(oid, n)
            JOIN pg_type USING (oid) ORDER BY n
        ), ',') || ')', oid, coalesce(nullif(aggkind, 'n'), prokind)
    FROM pg_proc LEFT JOIN pg_aggregate ON aggfnoid = oid
"""
SETUP_SQL = """
    CREATE EXTENSION citext SCHEMA pg_catalog;
    CREATE FUNCTION try_query(query text, OUT texts text[], OUT message text) LANGUAGE plpgsql AS $$
    BEGIN
        EXECUTE format('SELECT ARRAY(SELECT CASE num_nulls(v) WHEN 0 THEN concat(v) END FROM (%s) s(v))',
            query) INTO texts;
    EXCEPTION WHEN OTHERS THEN message := SQLERRM;
    END $$
"""


@dataclass(frozen=True)
class Variant:
    """A call, and its `kind`: function (f), aggregate (a), ordered-set aggregate (o) or window function (w).

    An argument that is no constant is a column. A *group* is a list of rows, with a text for each argument.
    """

    call: Call
    kind: str

    def build_postgres_query(self, group):
        types = [get_cast_name(value.type) for value in self.call.arguments]
        names = [f"a{index}" for index in range(len(types))]
        rows = [
            [str(number), *(f"{format_literal(text)}::{name}" for text, name in zip(row, types, strict=True))]
            for number, row in enumerate(group)
        ]
        items = [
            rows[0][index + 1] if value.is_constant else names[index]
            for index, value in enumerate(self.call.arguments)
        ]
        suffix = {"w": " OVER (ORDER BY n)", "o": " WITHIN GROUP (ORDER BY {})"}.get(self.kind, "")
        suffix = suffix.format(items.pop()) if self.kind == "o" else suffix
        if "extract_path" in self.call.function.name:
            items[-1] = f"VARIADIC {items[-1]}"
        order = " ORDER BY n" if self.kind == "a" and items else ""
        argument_list = ", ".join(items) or "*" * (self.kind == "a")
        call = f"{self.call.function.qualified_name}({argument_list}{order}){suffix}"
        return f"SELECT {call} FROM ({format_values(rows)}) t({', '.join(['n', *names])})"

    def apply_template(self):
        call, clauses = self.call, AggregateClauses(add_aggregate=lambda aggregate: aggregate.sql)
        if self.kind == "w":
            call = replace(call, clauses=AggregateClauses(window_sql="(PARTITION BY g ORDER BY n)"))
        elif self.kind == "a":
            call = replace(
                call, clauses=replace(clauses, order=(SortItem(Expression("n", INT4), False, False),))
            )
        elif self.kind == "o":
            clauses = replace(
                clauses, order=(SortItem(call.arguments[-1], False, False),), is_ordered_set=True
            )
            call = replace(call, arguments=call.arguments[:-1], clauses=clauses)
        try:
            return TEMPLATES[call.function.signature].translate_call(call)
        except SqlError:
            return None

    def build_duckdb_query(self, result, groups):
        rows = [
            [str(group_number), str(number), *map(format_literal, row)]
            for group_number, group in enumerate(groups)
            for number, row in enumerate(group)
        ]
        columns = ["col0 AS g", "col1 AS n"]
        for index, value in enumerate(self.call.arguments):
            text = f"CAST(col{index + 2} AS VARCHAR)"
            sql = (
                f"CAST({text} AS {value.duckdb_type})"
                if value.precision
                else parse_text(text, value.type).sql
            )
            columns += [f"{sql} AS a{index}", f"length(split_part({text}, '.', 2)) AS s{index}"]
        if self.call.function.returns_set:
            result = result.replace_sql(f"unnest({result.sql})")
        return f"""
            SELECT g, {format_text(result.replace_sql("v", result.scale_sql and "s"))},
                typeof(v), typeof(CAST(NULL AS {result.duckdb_type}))
            FROM (
                SELECT g, {result.sql} AS v, {result.display_scale_sql} AS s
                FROM (SELECT {", ".join(columns)} FROM ({format_values(rows)}))
                {"GROUP BY g" if self.kind in "ao" else "ORDER BY g, n" if self.kind == "w" else ""}
            )
        """


def format_literal(text):
    return "NULL" if text is None else quote_literal(text)


def format_values(rows):
    return "VALUES " + ", ".join(f"({', '.join(row)})" for row in rows)


class TemplateChecker:
    def __init__(self, postgres, database):
        self.postgres, self.database = postgres, database
        postgres.execute(SETUP_SQL)
        self._catalog = Catalog(lambda sql: fetch_answer(postgres, sql).rows)
        self._functions = {row[0]: row[1:] for row in postgres.execute(FUNCTIONS_SQL)}
        self._type_oids = dict(postgres.execute("SELECT typname, oid FROM pg_type").fetchall())
        self._fetch_cached_answer = cache(lambda sql: fetch_answer(postgres, sql))

    def list_variants(self, signature):
        oid, kind = self._functions[signature]
        function = self._catalog.get_function(oid)
        declared_types = re.findall(r"\w+", signature)[1:]
        if signature.startswith(("concat", "format")):
            declared_types.append("bool")
        type_lists = dict.fromkeys(
            tuple(
                re.sub(r"any\w*", element, re.sub(r"any(compatible)?array", f"_{element}", name))
                for name in declared_types
            )
            for element in ELEMENT_TYPES
        )
        for type_names, time_zone in itertools.product(
            type_lists, TIME_ZONES if "timestamptz" in signature else ["UTC"]
        ):
            for connection in (self.postgres, self.database):
                connection.execute(f"SET TimeZone = '{time_zone}'")
            choices = [list(self._list_arguments(signature, *item)) for item in enumerate(type_names)]
            for arguments in itertools.product(*choices):
                variant = Variant(Call(function, arguments, TEXT, time_zone), kind)
                query = variant.build_postgres_query([[None] * len(arguments)])
                [(_, type_oid)] = self._fetch_cached_answer(query).columns
                yield Variant(replace(variant.call, result_type=self._catalog.get_type(type_oid)), kind)

    def _list_arguments(self, signature, index, type_name):
        pg_type = self._catalog.get_type(self._type_oids[type_name])
        column = Expression(f"a{index}", pg_type)
        needs_constant = index in TEMPLATES[signature].constant_indexes
        # PostgreSQL refuses an ungrouped column as the direct argument of an ordered-set aggregate.
        needs_constant |= index == 0 and signature.startswith("percentile_")
        matches = (
            texts for key, texts in CONSTANT_VALUES.items() if key[1] == index and re.match(key[0], signature)
        )
        for text in self._normalize_texts(
            next(matches, ORDINARY_VALUES.get(type_name) if needs_constant else []), column
        ):
            yield build_constant(text, pg_type)
        for precision, scale, varies in [] if needs_constant else NUMERIC_REPRESENTATIONS:
            if type_name == "numeric" or not precision:
                yield replace(
                    column, precision=precision, scale=scale, scale_sql=f"s{index}" if varies else None
                )

    def _normalize_texts(self, texts, column):
        """Return the output text of each value that `column` can hold."""
        cast = (
            f"numeric({column.precision},{column.scale})" if column.precision else get_cast_name(column.type)
        )
        pattern = (
            f"round({{0}}::{cast}, least(scale({{0}}), {column.scale}))"
            if column.scale_sql
            else f"{{0}}::{cast}"
        )
        answers = [
            self._fetch_cached_answer(f"SELECT {pattern.format(quote_literal(text))}") for text in texts
        ]
        return [
            text for answer in answers for (text,) in answer.rows if not (column.precision and text == "NaN")
        ]

    def list_groups(self, variant, value_tables):
        columns = [
            [value.constant]
            if value.is_constant
            else [
                None,
                *(
                    text
                    for table in value_tables
                    for text in self._normalize_texts(table.get(value.type.name, []), value)
                ),
            ]
            for value in variant.call.arguments
        ]
        generator, rows = random.Random(1), list(itertools.product(*columns))
        if variant.kind == "f":
            return [[row] for row in generator.sample(rows, min(len(rows), MAX_GROUP_COUNT))]
        return [
            rows[:1],
            rows[-1:] * 2,
            *(generator.choices(rows, k=size) for size in [1, 2, 3, 4, 10] * 4 + [100]),
        ]

    def compare_groups(self, variant, result, groups):
        queries = list(map(variant.build_postgres_query, groups))
        columns = (("", variant.call.result_type.oid),)
        expected_answers = [
            Answer(columns, tuple(zip(texts or ())), message)
            for texts, message in self.postgres.execute(
                "SELECT t.* FROM unnest(%s::text[]) q, try_query(q) t", [queries]
            )
        ]
        cases = list(zip(groups, queries, expected_answers, strict=True))
        batches = [
            [case for case in cases if not case[2].error],
            *([case] for case in cases if case[2].error),
        ]
        for batch in filter(None, batches[:40]):
            answers = self._fetch_duckdb_answers(variant, result, [group for group, _, _ in batch])
            for (_, query, expected), actual in zip(batch, answers, strict=True):
                description = f"{query} in {variant.call.time_zone}"
                yield compare_answers(
                    description, expected, replace(actual, columns=columns), is_ordered=True
                )

    def _fetch_duckdb_answers(self, variant, result, groups):
        """Return an answer for each group. After an error, find its groups by bisection."""
        try:
            rows = self.database.execute(variant.build_duckdb_query(result, groups)).fetchall()
        except (duckdb.DataError, duckdb.InvalidInputException) as error:
            if len(groups) == 1:
                return [Answer(error=str(error)[:200])]
            halves = groups[: len(groups) // 2], groups[len(groups) // 2 :]
            return [answer for half in halves for answer in self._fetch_duckdb_answers(variant, result, half)]
        texts = [[] for _ in groups]
        for group_number, text, actual_type, declared_type in rows:
            assert actual_type == declared_type, result.sql
            texts[group_number].append((text,))
        return [Answer(rows=tuple(items)) for items in texts]


@pytest.fixture(scope="module")
def checker(reference, tmp_path_factory):
    server = PostgresServer(tmp_path_factory.mktemp("fallback") / "postgres")
    with reference.connect() as postgres, open_database(Optimizer.SAFE, threads=1) as database:
        register_fallback(database, server)
        register_zone_offsets(database, server)
        register_size_check(database, 2**28)
        yield TemplateChecker(postgres, database)
    server.stop()


@pytest.mark.parametrize("signature", [signature for signature in TEMPLATES if "anyenum" not in signature])
def test_template_equals_postgres(checker, signature):
    failures, equal_count = [], 0
    for variant in checker.list_variants(signature):
        if not (result := variant.apply_template()):
            continue
        if variant.call.function.volatility is Volatility.VOLATILE:
            rows = checker.database.execute(variant.build_duckdb_query(result, [[()]] * 9)).fetchall()
            equal_count = (
                len({text for _, text, actual_type, declared_type in rows if actual_type == declared_type})
                // 9
            )
            continue
        runs = [([ORDINARY_VALUES], ()), ([ORDINARY_VALUES, EXTREME_VALUES], (Verdict.REFUSED,))]
        if signature in ("sum(float8)", "avg(float8)"):
            runs.append(([ORDINARY_VALUES, {"float8": ["NaN", "Infinity", "-Infinity"]}], ()))
        if signature.startswith("generate_series"):
            runs = [([dict.fromkeys(["int4", "int8"], ORDINARY_VALUES["int4"])], ())]
        for value_tables, allowed_verdicts in runs:
            for comparison in checker.compare_groups(
                variant, result, checker.list_groups(variant, value_tables)
            ):
                equal_count += comparison.verdict is Verdict.EQUAL
                if comparison.verdict not in (Verdict.EQUAL, Verdict.BOTH_FAILED, *allowed_verdicts):
                    failures.append(str(comparison))
    assert not failures, f"{len(failures)} failures:\n" + "\n".join(sorted(set(failures), key=len)[:4])
    assert equal_count > 0


@pytest.mark.parametrize(
    ("signature", "constants"),
    [
        ("lower(text)", []),
        ("upper(text)", []),
        *(("textregexeq(text,text)", [rf"\{name}"]) for name in "dsw"),
    ],
)
def test_every_character_has_the_case_and_class_of_postgres(checker, signature, constants):
    call = next(checker.list_variants(signature)).call
    arguments = (Expression("chr(code)", TEXT), *(build_constant(text, TEXT) for text in constants))
    result = TEMPLATES[signature].translate_call(replace(call, arguments=arguments))
    source = f"""FROM (SELECT n::INTEGER AS code FROM generate_series(1, {sys.maxunicode // 4}) s(n)) t
        WHERE code NOT BETWEEN {0xD800} AND {0xDFFF}"""
    expected = checker.postgres.execute(
        f"SELECT code, {call.function.name}({', '.join(item.sql for item in arguments)}) {source}"
    )
    assert (
        sorted(
            set(checker.database.execute(f"SELECT code, {result.sql} {source}").fetchall()) ^ set(expected)
        )[:20]
        == []
    )
