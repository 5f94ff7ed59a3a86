"""Column names, types and statistics, as each reader sees them."""

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from crossfeed.export.data_files import FileLimits
from crossfeed.export.exporter import TableExporter
from crossfeed.model.errors import DataError
from crossfeed.model.schema import Column
from crossfeed.model.types import SourceType, get_arrow_type, get_carried_type
from tests.export.readers import (
    READERS,
    count_text_rows,
    open_table,
    read_with_chdb,
    read_with_deltalake,
    read_with_polars,
)
from tests.export.views import CommittedView

pytestmark = pytest.mark.integration

# A value in a view, and the type that a reader gets.
VALUES = {
    "true": "BOOLEAN",
    "(-128)::TINYINT": "TINYINT",
    "1::SMALLINT": "SMALLINT",
    "1::INTEGER": "INTEGER",
    "9223372036854775807": "BIGINT",
    "255::UTINYINT": "SMALLINT",
    "65535::USMALLINT": "INTEGER",
    "4294967295::UINTEGER": "BIGINT",
    "18446744073709551615::UBIGINT": "DECIMAL(20,0)",
    "170141183460469231731687303715884105727": "VARCHAR",
    "1.5::FLOAT": "FLOAT",
    "'nan'::DOUBLE": "DOUBLE",
    "1.25::DECIMAL(4,2)": "DECIMAL(4,2)",
    "1234567890123456789012345678.0123456789": "DECIMAL(38,10)",
    "'é \"x\"'": "VARCHAR",
    "DATE '1969-12-31'": "DATE",
    "TIME '23:59:59.999999'": "VARCHAR",
    "TIMESTAMP '2024-01-02 03:04:05.678901'": "TIMESTAMP",
    "TIMESTAMP_MS '2024-01-02 03:04:05.678'": "TIMESTAMP",
    "TIMESTAMP_NS '2024-01-02 03:04:05.678901234'": "VARCHAR",
    "TIMESTAMPTZ '2024-01-02 03:04:05.678901+02'": "TIMESTAMP WITH TIME ZONE",
    "'abc'::BLOB": "BLOB",
    "INTERVAL '1 month 2 seconds'": "VARCHAR",
    "UUID '123e4567-e89b-12d3-a456-426614174000'": "VARCHAR",
    """'{"a": 1}'::JSON""": "VARCHAR",
    "['a, b', NULL, 'NULL', '''']": "VARCHAR[]",
    "[1, 2]::UTINYINT[2]": "SMALLINT[]",
    "{'a b': [TIME '01:02:03'], 'c': 1.5}": 'STRUCT("a b" VARCHAR[], c DECIMAL(2,1))',
    "MAP {'k': 1}": "MAP(VARCHAR, INTEGER)",
}


def query_duckdb(sql):
    return duckdb.connect().execute("SET TimeZone = 'UTC'").sql(sql)


def store_view(storage, sql):
    """Commit the result of `sql`. Return the view and its rows."""
    relation = query_duckdb(sql)
    columns = list(map(Column, relation.columns, map(str, relation.types)))
    casts = [f"#{index + 1}::{get_carried_type(column.type)}" for index, column in enumerate(columns)]
    rows = relation.project(", ".join(casts)).to_arrow_table()
    arrays = {
        f"c{index}": rows[index].cast(get_arrow_type(column.type)) for index, column in enumerate(columns)
    }
    view, ids = CommittedView(storage, columns), np.arange(rows.num_rows)
    view.commit_delta([], ids, arrays)
    return view, pa.table(arrays)


def test_every_type_survives_export_updates_and_compaction(storage, export):
    def build_query(expressions, presence):
        select_list = ", ".join(f"{text} AS value_{index}" for index, text in enumerate(expressions))
        return f"SELECT v.* FROM unnest({presence}) t(is_set) LEFT JOIN (SELECT {select_list}) v ON is_set"

    view, rows = store_view(storage, build_query(VALUES, [True, False, False, False]) + " ORDER BY 1")
    exporter = TableExporter(storage, "view", export, 1)
    exporter.export_latest_version()
    view.commit_delta([1, 2], [1], {name: rows[name][:1] for name in rows.column_names})
    exporter.export_latest_version()
    assert next(open_table(export).history(1))["operation"] == "OPTIMIZE"

    expected = query_duckdb(
        build_query([f"({text})::{name}" for text, name in VALUES.items()], [True, True, False])
    )
    assert duckdb.from_arrow(read_with_deltalake(export)).types == expected.types
    expected_rows = expected.to_arrow_table()
    for read_rows in (read_with_deltalake, read_with_polars):
        assert count_text_rows(read_rows(export)) == count_text_rows(expected_rows)
    # ClickHouse's nested types cannot be NULL, and its timestamps all have a time zone.
    rows = read_with_chdb(export, condition="value_0").cast(expected_rows.schema)
    assert count_text_rows(rows) == count_text_rows(expected_rows.filter(expected_rows["value_0"]))


@pytest.mark.parametrize("read_rows", READERS)
def test_column_names_are_kept(storage, export, read_rows):
    store_view(
        storage, '''SELECT 1 AS "Order ID", 2 AS "(a * b)", 3 AS "é""", 4 AS "a.b", 5 AS id0, 6 AS c0'''
    )
    TableExporter(storage, "view", export, 1).export_latest_version()
    assert read_rows(export).to_pylist() == [
        {"Order ID": 1, "(a * b)": 2, 'é"': 3, "a.b": 4, "id0": 5, "c0": 6}
    ]


@pytest.mark.parametrize("read_rows", READERS)
def test_statistics_skip_no_matching_file(storage, export, read_rows):
    store_view(
        storage,
        """FROM (VALUES
            (1, 'a', TIMESTAMP '2024-01-01 00:00:00.000500', DATE '2024-01-01', 0.5),
            (2, repeat('z', 100), TIMESTAMP '1969-12-31 23:59:59.999500', DATE '2200-01-01', 1.5),
            (3, NULL, NULL, NULL, NULL)
        ) t(id, name, created_at, due_date, amount)""",
    )
    TableExporter(storage, "view", export, 1, FileLimits(1)).export_latest_version()
    conditions = {
        1: "name = 'a' AND created_at > TIMESTAMP '2024-01-01 00:00:00' AND due_date = DATE '2024-01-01'",
        2: "id = 2 AND name > 'b' AND created_at < TIMESTAMP '1970-01-01 00:00:00' AND amount > 1",
        3: "name IS NULL",
    }
    for row_id, condition in conditions.items():
        assert read_rows(export, condition=condition)["id"].to_pylist() == [row_id]


def test_char_values_of_several_lengths_have_no_padding(storage, export):
    view = CommittedView(storage, [Column("code", "VARCHAR", SourceType("char", is_padded=True))])
    view.commit_delta([], [0, 1, 2], {"c0": pa.array(["AB  ", "AB", " x\t"], pa.large_string())})
    TableExporter(storage, "view", export, 1).export_latest_version()
    assert sorted(read_with_deltalake(export)["code"].to_pylist()) == [" x\t", "AB", "AB"]


def test_infinite_dates_keep_their_order(storage, export):
    store_view(
        storage,
        "SELECT d::DATE AS due_date, d::TIMESTAMP AS due_at "
        "FROM unnest(['infinity', '-infinity', '2024-01-01']) t(d)",
    )
    TableExporter(storage, "view", export, 1).export_latest_version()
    rows = read_with_deltalake(export, condition="due_date > DATE '9999-01-01'")
    assert count_text_rows(rows) == {("infinity", "infinity"): 1}


def test_value_that_cannot_be_converted_stops_the_export(storage, export):
    view = CommittedView(storage, [Column("codes", "INTEGER[]")])
    view.commit_delta([], [1], {"c0": pa.array(["not a list"], pa.large_string())})
    with pytest.raises(DataError, match="cannot export column 'codes'"):
        TableExporter(storage, "view", export, 1).export_latest_version()


@pytest.mark.parametrize("read_rows", READERS)
def test_struct_without_fields_is_exported_as_text(storage, export, read_rows):
    store_view(
        storage, "SELECT struct_pack() AS plain, [struct_pack()] AS listed, {'a': struct_pack()} AS nested"
    )
    TableExporter(storage, "view", export, 1).export_latest_version()
    assert read_rows(export).to_pylist() == [{"plain": "{}", "listed": ["{}"], "nested": {"a": "{}"}}]
