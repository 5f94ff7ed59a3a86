"""The coordinator's update of its builds after a column's source type has changed."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from crossfeed.catalog.altered_tables import freeze_altered_builds
from crossfeed.catalog.reconciliation import plan_build
from crossfeed.catalog.source_catalog import SourceCatalog, merge_tables
from crossfeed.config.pipeline import Config
from crossfeed.migration.plans import _add_error_columns
from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import Column

pytestmark = pytest.mark.integration

PIPELINE_ID = "0123456789ab"
JOIN = "FROM erp.eu.orders e JOIN erp.us.orders u USING (id)"


@pytest.fixture
def schemas(database):
    """Two schemas, each with its own enum of the same name and values."""
    for schema in ("eu", "us"):
        database.execute(f"""
            CREATE SCHEMA {schema}; CREATE TYPE {schema}.state AS ENUM ('new', 'paid');
            CREATE TABLE {schema}.orders (id int PRIMARY KEY, state {schema}.state, code varchar(9))""")
    return database


def plan_builds(database, *queries, other_urls=(), dialect="duckdb"):
    config = Config.model_validate(
        {
            "storage": {"url": "unused"},
            "sources": {"erp": {"type": "postgres", "urls": [database.url, *other_urls]}},
            "views": {f"view_{index}": {"sql": sql, "dialect": dialect} for index, sql in enumerate(queries)},
        }
    )
    sources = SourceCatalog(config, PIPELINE_ID)
    return [plan_build(config, name, build, sources) for build, name in enumerate(config.views)]


def list_captured_labels(builds):
    [tables] = merge_tables(builds).values()
    return {t.name: c.source_type.labels for t in tables for c in t.columns if c.name == "state"}


def test_new_value_does_not_change_an_equal_enum_of_another_schema(schemas):
    builds = plan_builds(schemas, f"SELECT e.state::text AS a, u.state::text AS b {JOIN}")
    schemas.execute("ALTER TYPE eu.state ADD VALUE 'lost'")
    [build] = freeze_altered_builds(builds, schemas.source, True)
    assert list_captured_labels([build]) == {
        "eu.orders": ("new", "paid", "lost"),
        "us.orders": ("new", "paid"),
    }
    assert not build.is_frozen and not build.is_outdated


def test_capture_waits_for_the_build_that_knows_the_fewest_values(schemas):
    builds = plan_builds(schemas, "SELECT state FROM erp.us.orders")
    schemas.execute("ALTER TYPE us.state ADD VALUE 'lost'")
    builds += plan_builds(schemas, "SELECT state FROM erp.us.orders")
    for ordered in (builds, builds[::-1]):
        assert list_captured_labels(ordered) == {"us.orders": ("new", "paid")}


def test_output_gains_a_value_in_place_only_if_its_origin_is_certain(schemas):
    builds = plan_builds(schemas, f"SELECT e.state AS a, u.state AS b {JOIN}")
    schemas.execute("ALTER TYPE eu.state ADD VALUE 'lost'")
    assert freeze_altered_builds(builds, schemas.source, True)[0].is_frozen
    schemas.execute("ALTER TYPE us.state ADD VALUE 'lost'")
    [build] = freeze_altered_builds(builds, schemas.source, True)
    assert not build.is_frozen
    assert [column.source_type.labels for column in build.plan.columns] == [("new", "paid", "lost")] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a view stores an array of an enum as text[]")
def test_array_output_keeps_the_labels_that_a_row_filter_must_check(schemas):
    schemas.execute("ALTER TABLE eu.orders ADD states eu.state[]")
    [build] = plan_builds(schemas, "SELECT states FROM erp.eu.orders")
    assert build.plan.columns[0].source_type is not None


@pytest.mark.parametrize("dialect", ["duckdb", "postgres"])
def test_new_value_outdates_exactly_the_plans_that_depend_on_its_enum(database, dialect):
    database.execute("""
        CREATE TYPE size AS ENUM ('s', 'l'); CREATE TYPE text_2 AS ENUM ('low', 'high');
        ALTER TYPE text_2 RENAME TO json;  -- The analysis must declare it under another name.
        CREATE TABLE tickets (id int PRIMARY KEY, amount numeric, size size, level public.json)""")
    expected = {
        "SELECT amount, size, level FROM erp.tickets": False,
        "SELECT size > 's' AS large, 'enum_code' AS name, level FROM erp.tickets WHERE level <> 'low'": False,
        "SELECT level FROM erp.tickets WHERE level >= 'high'": True,
        "SELECT max(amount) AS amount, max(level) AS level FROM erp.tickets": True,
        "SELECT rank() OVER (ORDER BY level) AS rank, level FROM erp.tickets": True,
        "SELECT DISTINCT ON (size) size, level FROM erp.tickets ORDER BY size, level": True,
    }
    builds = plan_builds(database, *expected, dialect=dialect)
    database.execute("ALTER TYPE public.json ADD VALUE 'medium' BEFORE 'high'")
    builds = freeze_altered_builds(builds, database.source, True)
    assert dict(zip(expected, (build.is_outdated for build in builds), strict=True)) == expected
    assert {build.plan.columns[-1].source_type.labels for build in builds} == {("low", "medium", "high")}


def test_plan_without_recorded_dependencies_is_outdated_by_any_new_value(schemas):
    [build] = plan_builds(schemas, "SELECT state FROM erp.us.orders")
    build = replace(build, plan=replace(build.plan, enum_dependencies=None))
    schemas.execute("ALTER TYPE us.state ADD VALUE 'lost'")
    assert freeze_altered_builds([build], schemas.source, True)[0].is_outdated


def test_plan_cannot_have_the_last_label_as_a_constant(schemas):
    with pytest.raises(ConfigError, match="enum_last"):
        plan_builds(schemas, "SELECT state = enum_last(NULL::state) FROM erp.us.orders", dialect="postgres")


@pytest.mark.parametrize(
    "change", ["code TYPE citext", "code TYPE us.state USING code::us.state", "state TYPE text"]
)
def test_build_stops_once_a_column_has_another_meaning(schemas, change):
    builds = plan_builds(
        schemas,
        "SELECT id FROM erp.us.orders WHERE code = 'new' OR state > 'new'",
        "SELECT id FROM erp.us.orders",
    )
    schemas.execute(f"CREATE EXTENSION citext; ALTER TABLE us.orders ALTER {change}")
    assert [build.is_frozen for build in freeze_altered_builds(builds, schemas.source, True)] == [True, False]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a mirror records neither varchar nor collation C"
)
@pytest.mark.parametrize("new_type", ['varchar(9) COLLATE "C"', "text"])
def test_build_is_replaced_once_its_text_compares_differently(schemas, new_type):
    schemas.execute("ALTER TABLE us.orders ADD country char(3)")
    builds = plan_builds(schemas, "SELECT lower(code) AS a, code = country AS b FROM erp.us.orders")
    schemas.execute(f"ALTER TABLE us.orders ALTER code TYPE {new_type}")
    [build] = freeze_altered_builds(builds, schemas.source, True)
    assert build.is_frozen or build.is_outdated


def test_builds_are_updated_while_another_table_is_locked(schemas):
    builds = plan_builds(schemas, "SELECT id FROM erp.eu.orders", "SELECT state FROM erp.us.orders")
    schemas.execute("ALTER TYPE us.state ADD VALUE 'lost'")
    with schemas.connect() as migration:
        migration.execute("BEGIN; ALTER TABLE eu.orders ADD unused int")
        builds = freeze_altered_builds(builds, schemas.source, True)
    assert list_captured_labels(builds) == {"us.orders": ("new", "paid", "lost")}


def test_bpchar_that_format_1_stored_without_its_padding_is_read_again(database):
    database.execute("CREATE TABLE codes (code bpchar PRIMARY KEY)")
    [build] = plan_builds(database, "SELECT code FROM erp.codes")
    [mirror] = build.plan.mirrors
    stored = replace(mirror, table=replace(mirror.table, columns=(Column("code", "VARCHAR"),)))
    sources = SimpleNamespace(describe_table=lambda _, name_parts: database.source.describe_table(name_parts))
    build = replace(build, plan=replace(build.plan, mirrors=(_add_error_columns(build, stored, sources),)))
    assert freeze_altered_builds([build], database.source, True)[0].is_frozen


@pytest.mark.xfail(strict=True, raises=ConfigError, reason="all columns are compared between shards")
def test_view_is_planned_while_an_unused_column_is_on_only_one_shard(schemas, create_database):
    other = create_database("")
    other.execute("CREATE SCHEMA eu; CREATE TABLE eu.orders (id int PRIMARY KEY)")
    assert plan_builds(schemas, "SELECT id FROM erp.eu.orders", other_urls=[other.url])
