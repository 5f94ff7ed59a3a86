import pyarrow as pa
import pytest

from tests.sources.checksum_checks import (
    assert_distinct_values_hash_differently,
    assert_nothing_is_fetched,
    count_selected_rows,
    read_table,
)
from tests.sources.clickhouse.test_types import OTHER_CASES, SCALAR_CASES

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def load_table(database):
    source = database.create_source()
    table = source.describe_table(["rates"]).schema
    return source, table, read_table(source, table)


def test_every_type_matches_and_distinct_values_do_not(database):
    cases = [case[:2] for case in SCALAR_CASES + OTHER_CASES]
    cases += [(f"Nullable({case[0]})", case[1]) for case in SCALAR_CASES]
    cases += [("Decimal(18, 2)", "-1"), ("String", "repeat('a', 20000)"), ("Array(Bool)", "[true]")]
    columns = ", ".join(f"v{index} {case[0]}" for index, case in enumerate(cases))
    database.execute(
        f"CREATE TABLE rates (id Int8, {columns}) ENGINE MergeTree ORDER BY id",
        f"INSERT INTO rates VALUES (1, {', '.join(case[1] for case in cases)})",
        "INSERT INTO rates (id) VALUES (2)",
    )
    source, table, rows = load_table(database)
    assert_nothing_is_fetched(source, table, rows)
    assert_distinct_values_hash_differently(source, table, rows)


def test_one_changed_row_fetches_one_bucket(database):
    database.create_rates(2000)
    source, table, rows = load_table(database)
    database.execute("ALTER TABLE rates UPDATE zone = '' WHERE id = 3")
    with source.open_table_reader(table) as checksums:
        stored_count, fetched_count = count_selected_rows(checksums, rows)
    assert 1 <= stored_count == fetched_count < 50


def test_stored_null_does_not_match_the_default_value(database):
    database.create_rates(1)
    source, table, rows = load_table(database)
    with source.open_table_reader(table) as checksums:
        assert count_selected_rows(checksums, rows.set_column(1, "rate", pa.nulls(1, pa.int64()))) == (1, 1)
