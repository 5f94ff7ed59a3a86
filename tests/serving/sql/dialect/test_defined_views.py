"""A view in PostgreSQL's dialect has the rows of a real PostgreSQL, or is refused."""

import msgspec
import pytest

from crossfeed.engine.relations.layout import build_stored_view
from crossfeed.model.clock import CLOCK_DESCRIPTION
from crossfeed.model.dialects import PostgresSql
from crossfeed.model.errors import ConfigError
from crossfeed.model.operations import Threshold
from crossfeed.model.schema import Column
from crossfeed.planner.planner import plan_view
from crossfeed.planner.references import find_references
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.local_cluster import LocalCluster
from tests.planner.catalog import TABLES, create_describer
from tests.seeds import FIRST_SEED
from tests.serving.sql.dialect.defined_views import DefinedViews
from tests.serving.sql.dialect.random_queries import QueryGenerator
from tests.serving.sql.dialect.random_ties import TieGenerator
from tests.serving.sql.dialect.reference import Verdict, read_queries

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture(scope="module")
def views(reference):
    with reference.connect() as connection:
        yield DefinedViews(connection)


def check_views(views, queries, max_refused_share):
    comparisons = list(map(views.compare_view, queries))
    differences = [item for item in comparisons if item.verdict in (Verdict.DIFFERENT, Verdict.MISSED_ERROR)]
    assert not differences, "\n".join(map(str, differences))
    refusals = [item for item in comparisons if item.verdict is Verdict.REFUSED]
    assert len(refusals) <= max_refused_share * len(queries), "\n".join(map(str, refusals))
    assert sum(item.verdict is Verdict.EQUAL for item in comparisons) > len(queries) / 3


def test_ordinary_models_are_accepted(views):
    check_views(views, read_queries("defined_views.sql"), max_refused_share=0)


def test_view_has_the_meaning_of_postgres_where_duckdb_has_another(views):
    check_views(views, read_queries("differences.sql"), max_refused_share=0.4)


@pytest.mark.parametrize(("generator_class", "count"), [(QueryGenerator, 30), (TieGenerator, 10)])
def test_random_views(views, generator_class, count):
    queries = [generator_class(seed).generate_query() for seed in range(FIRST_SEED, FIRST_SEED + count)]
    check_views(views, queries, max_refused_share=0.4)


def plan_postgres_sql(sql, **other_views):
    describe_table = create_describer([*TABLES, CLOCK_DESCRIPTION])
    return plan_view("report", {"report": PostgresSql(sql), **other_views}, describe_table)


@pytest.mark.parametrize(
    ("value", "message"),
    [
        ("initcap(status)", r"initcap\(text\) is not supported in a view in PostgreSQL's dialect"),
        ("random()", r"non-deterministic function random\(\)"),
        ("statement_timestamp()", "non-deterministic function statement_timestamp"),
        ("current_setting('port')", "non-deterministic function current_setting"),
        ("current_user", "current_user is not supported"),
        ("created_at < 'today'", "literal such as 'now'"),
        ("$1::int", "query parameter"),
        ("(SELECT count(*) FROM pg_catalog.pg_class)", "pg_catalog.pg_class does not exist"),
        ("(SELECT max(outline) FROM erp.sites)", '"outline" of erp.sites cannot be read'),
        ("""status COLLATE "C" ~* 'é'""", 'under the collation "C"'),
        (
            "(SELECT n FROM (SELECT order_id n FROM erp.orders o WHERE o.parent_id = orders.order_id) s)",
            "this reference from a subquery to an enclosing query is not supported",
        ),
        ("amont", 'view "report": column "amont" does not exist'),
    ],
)
def test_refusal_names_the_construct(value, message):
    with pytest.raises(ConfigError, match=message):
        plan_postgres_sql(f"SELECT {value} AS x FROM erp.orders")


@pytest.mark.parametrize(
    "condition",
    [
        "created_at < now() - interval '90 days'",
        "now() - created_at > interval '2 hours'",
        "current_date - created_at::date <= 30",
        "(current_date - 1) - created_at::date <= 30",
        "(now() AT TIME ZONE 'Asia/Tokyo')::date - created_at::date <= 30",
        "date_trunc('hour', now() - interval '1 day') - created_at > interval '2 hours'",
        "localtimestamp - created_at::timestamp > interval '2 hours'",
    ],
)
def test_comparison_with_the_clock_uses_the_ordered_index(condition):
    plan = plan_postgres_sql(f"SELECT order_id FROM erp.orders WHERE {condition}")
    assert any(isinstance(stage, Threshold) for stage in plan.stages)


def test_references_follow_the_names_of_postgres():
    sql = """
        WITH orders AS (SELECT *, extract(day FROM created_at) FROM ERP.Orders), report AS (TABLE orders)
        SELECT i.tags, ARRAY[1, order_id] -- FROM unused
        FROM report JOIN crossfeed.erp.billing.invoices i USING (order_id), "crossfeed"."public"."tiers" t
        WHERE tier IS DISTINCT FROM status AND t.customer_id = report.customer_id
    """
    others = {"tiers": "FROM crm.tiers", "orders": "FROM tms.shipments", "unused": "FROM erp.sites"}
    references = find_references("report", {"report": PostgresSql(sql), **others})
    assert references.tables == {("erp", ("orders",)), ("erp", ("billing", "invoices")), ("crm", ("tiers",))}
    assert len(plan_postgres_sql(sql, **others).mirrors) == 3
    digests = {find_references("v", {"v": kind("SELECT 1 / 2 FROM a.b")}) for kind in (str, PostgresSql)}
    assert len(digests) == 2


@pytest.mark.parametrize(
    ("value", "expected"), [("(t || '')::varchar", True), ("t", True), ("t::text", False), ("t || ''", False)]
)
def test_reader_compares_a_varchar_output_with_char_as_postgres_does(value, expected):
    tables = LiteralTables(t=("id BIGINT; t VARCHAR", 1, "VALUES (1, 'a ')"))
    table = msgspec.structs.replace(tables.descriptions[0], varchar_columns=frozenset(["t"]))
    view_sql = {
        "staging": PostgresSql(f"SELECT {value} AS code FROM db.t"),
        "report": PostgresSql("SELECT code = 'a'::char(3) AS is_equal FROM staging"),
    }
    cluster = LocalCluster(plan_view("report", view_sql, create_describer([table])), 1)
    tables.upsert_tables(cluster)
    assert count_view_rows(cluster) == {(expected,): 1}


def test_reader_is_planned_with_the_current_columns_of_its_lower_view():
    def plan_output_type(column_type, lower_sql):
        schema = msgspec.structs.replace(TABLES[0].schema, columns=(*key_columns, Column("x", column_type)))
        describe_table = create_describer([msgspec.structs.replace(TABLES[0], schema=schema)])
        views = {"report": PostgresSql("SELECT x / 2 AS half FROM middle"), "middle": "FROM lower_view"}
        views["lower_view"] = lower_sql.replace("TABLE", f"{schema.source}.{schema.name}")
        return build_stored_view(plan_view("report", views, describe_table)).columns[0].type

    key_columns = [item for item in TABLES[0].schema.columns if item.name in TABLES[0].schema.primary_key]
    assert plan_output_type("BIGINT", "SELECT x FROM TABLE") == "BIGINT"
    assert plan_output_type("DOUBLE", "SELECT x FROM TABLE") == "DOUBLE"
    assert plan_output_type("DOUBLE", "SELECT x::INTEGER AS x FROM TABLE") == "INTEGER"
