from contextlib import closing
from decimal import Decimal

import pyarrow as pa
import pytest

from crossfeed.model.errors import DataError
from crossfeed.sources.session import SessionRequest
from tests.sources.checksum_checks import (
    assert_distinct_values_hash_differently,
    assert_nothing_is_fetched,
    count_selected_rows,
    read_table,
    wait_for_checkpoint,
)
from tests.sources.postgres.values.test_types import CASES, TYPE_DEFINITIONS

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def test_every_type_matches_and_distinct_values_do_not(database):
    database.execute(TYPE_DEFINITIONS)
    definitions = ", ".join(f"c{index} {case[0]}" for index, case in enumerate(CASES))
    database.execute(f"CREATE TABLE samples (id int PRIMARY KEY, {definitions})")
    for row in range(5):
        values = [row, *([*values, *[None] * 5][row] for _, _, values in CASES)]
        texts = [value[0] if isinstance(value, tuple) else value for value in values]
        texts = [text[:9000] if isinstance(text, str) else text for text in texts]
        database.execute(f"INSERT INTO samples VALUES ({', '.join(['%s'] * len(texts))})", texts)
    table = database.describe("samples")
    rows = read_table(database.source, table)
    assert_nothing_is_fetched(database.source, table, rows)
    assert_distinct_values_hash_differently(database.source, table, rows)


@pytest.mark.parametrize(
    ("key_type", "key", "has_ranges"),
    [
        ("bigint", "n * 7 - 500", True),
        ("bigint", "(n - 500)::int8 << 53", True),
        ("uuid", "md5(n::text)::uuid", True),
        ('text COLLATE "und-x-icu"', "chr(65 + n % 58) || n", False),
        ("numeric", "n / 10.0", False),
    ],
)
def test_one_changed_row_fetches_one_bucket(database, key_type, key, has_ranges):
    if "icu" in key_type and not database.fetch_value(
        "SELECT count(*) FROM pg_collation WHERE collname ~ 'icu'"
    ):
        key_type = "text"
    database.execute(
        f'CREATE TABLE "a.b" (bucket {key_type}, "%s $1" int, element int[], PRIMARY KEY (bucket, "%s $1"));'
        f"INSERT INTO \"a.b\" SELECT {key}, m, '{{1}}' "
        "FROM generate_series(1, 1000) n, generate_series(1, 2) m"
    )
    table = database.source.describe_table(["a.b"]).schema
    rows = read_table(database.source, table)
    with closing(database.source.open_session(SessionRequest([table], chunk_row_count=300))) as session:
        checksums = session.create_checksums(table, wait_for_checkpoint(session))
        assert (checksums.range_count > 1) == has_ranges
        assert count_selected_rows(checksums, rows) == (0, 0)
        database.execute("UPDATE \"a.b\" SET element = '{2}' WHERE ctid = '(2,1)'")
        stored_count, fetched_count = count_selected_rows(checksums, rows)
        assert 1 <= stored_count == fetched_count < 50


@pytest.mark.parametrize(
    ("column_type", "source_text", "stored_value"),
    [
        ("numeric(5,2)", "NaN", Decimal(1)),
        ("int[]", "[0:1]={1,2}", "[1, 2]"),
        ("int[]", "{{1},{2}}", "[1, 2]"),
    ],
)
def test_value_that_does_not_fit_matches_no_stored_value(database, column_type, source_text, stored_value):
    database.execute(f"CREATE TABLE samples (id int PRIMARY KEY, value {column_type})")
    database.execute("INSERT INTO samples VALUES (1, %s)", [source_text])
    table = database.describe("samples")
    rows = pa.table([[1], [stored_value]], schema=table.arrow_schema)
    with database.source.open_table_reader(table) as checksums, pytest.raises(DataError, match="'value'"):
        count_selected_rows(checksums, rows)


@pytest.mark.parametrize("column_type", ["int[]", "interval"])
def test_stored_text_of_another_type_does_not_match_null(database, column_type):
    database.execute(f"CREATE TABLE samples (id int PRIMARY KEY, value {column_type})")
    database.execute("INSERT INTO samples VALUES (1, NULL)")
    table = database.describe("samples")
    with database.source.open_table_reader(table) as checksums:
        assert count_selected_rows(checksums, pa.table([[1], ["text"]], schema=table.arrow_schema)) == (1, 1)


def test_database_encoding_does_not_matter(create_database):
    database = create_database("ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
    database.execute("CREATE TABLE samples (id text PRIMARY KEY); INSERT INTO samples VALUES ('Zürich')")
    table = database.describe("samples")
    assert_nothing_is_fetched(database.source, table, pa.table([["Zürich"]], schema=table.arrow_schema))


def test_parallel_workers_hash_text_as_utf8(create_database):
    database = create_database("ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
    database.execute("CREATE TABLE samples (id text PRIMARY KEY)")
    database.execute("INSERT INTO samples SELECT 'Zürich' || n FROM generate_series(1, 5000) AS n; ANALYZE")
    for name in (
        "parallel_setup_cost",
        "parallel_tuple_cost",
        "min_parallel_table_scan_size",
        "parallel_leader_participation",
    ):
        database.execute(f"ALTER DATABASE {database.connection.info.dbname} SET {name} = 0")
    table = database.describe("samples")
    assert_nothing_is_fetched(database.source, table, read_table(database.source, table))
