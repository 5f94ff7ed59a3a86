"""Key patterns and type conversion."""

from datetime import UTC, date, datetime, time
from decimal import Decimal

import pyarrow as pa
import pytest

from crossfeed.model.cell_errors import CellError, get_error_column_name
from crossfeed.model.errors import DataError
from crossfeed.model.types import get_arrow_type, normalize_type
from crossfeed.sources.valkey.conversion import convert_values
from tests.sources.replica import Replica, describe_with_errors
from tests.sources.valkey.support import (
    assert_converges,
    build_replica,
    build_source,
    run_commands,
    start_replica,
)

pytestmark = pytest.mark.integration

UUID = "123e4567-e89b-12d3-a456-426614174000"


@pytest.mark.parametrize(
    ("sql_type", "text", "expected"),
    [
        ("BIGINT", "-9223372036854775808", -(2**63)),
        ("BIGINT", "9007199254740993.00", 2**53 + 1),
        ("BIGINT", " 007 ", 7),
        ("BIGINT", "1e3", 1000),
        ("UBIGINT", "18446744073709551615", 2**64 - 1),
        ("HUGEINT", "1" + "0" * 30, "1" + "0" * 30),
        ("DECIMAL(12,2)", "1.500", Decimal("1.5")),
        ("DECIMAL(12,6)", "1e-05", Decimal("0.00001")),
        ("DOUBLE", "0.1", 0.1),
        ("DOUBLE", "-inf", float("-inf")),
        ("DOUBLE", "0e5", 0.0),
        ("BOOLEAN", "True", True),
        ("BOOLEAN", "0", False),
        ("DATE", "2024-02-29", date(2024, 2, 29)),
        ("DATE", "2024-02-29T00:00:00Z", date(2024, 2, 29)),
        ("TIME", "10:30:00.25", time(10, 30, 0, 250_000)),
        ("TIMESTAMP", "2024-01-02T03:04:05.123456000Z", datetime(2024, 1, 2, 3, 4, 5, 123456)),
        ("TIMESTAMPTZ", "2024-01-02 03:04:05+02:00", datetime(2024, 1, 2, 1, 4, 5, tzinfo=UTC)),
        ("TIMESTAMPTZ", "2024-01-02 03:04", datetime(2024, 1, 2, 3, 4, tzinfo=UTC)),
        ("UUID", UUID.upper(), UUID),
        ("JSON", '{"a":\n 1.10}', '{"a":\n 1.10}'),
        ("INTEGER[]", "[1,2]", "[1, 2]"),
        ("VARCHAR[]", '["a","b"]', "[a, b]"),
        ("VARCHAR", "Zürich 東京\0", "Zürich 東京\0"),
        ("VARCHAR", "", ""),
        ("BLOB", "\\x41", b"\\x41"),
    ],
)
def test_exact_text_converts(sql_type, text, expected):
    sql_type = normalize_type(sql_type)
    converted, _ = convert_values(pa.array([None, text.encode()], pa.large_binary()), sql_type, is_key=False)
    assert converted.type == get_arrow_type(sql_type)
    assert converted.to_pylist() == [None, expected]


@pytest.mark.parametrize(
    ("sql_type", "value"),
    [
        ("BIGINT", b"1.5"),
        ("BIGINT", b"15e-1"),
        ("BIGINT", b""),
        ("BIGINT", b"9223372036854775808"),
        ("UINTEGER", b"-1"),
        ("DECIMAL(12,2)", b"1.005"),
        ("DECIMAL(4,2)", b"100"),
        ("DOUBLE", b"1e999"),
        ("FLOAT", b"1e60"),
        ("BOOLEAN", b"2"),
        ("DATE", b"2024-01-02 03:04:05"),
        ("DATE", b"2023-02-29"),
        ("TIME", b"10:00:00+02"),
        ("TIMESTAMP", b"2024-01-02 03:04:05+02:00"),
        ("TIMESTAMP", b"2024-01-02 03:04:05.1234567"),
        ("TIMESTAMPTZ", b"2024-01-02 03:04:05.1234567Z"),
        ("TIMESTAMP_S", b"2024-01-02 03:04:05.5"),
        ("INTEGER[]", b"[1.5]"),
        ("JSON", b"{"),
        ("VARCHAR", b"\xff"),
        ("BIGINT", b"\xff"),
    ],
)
def test_lossy_text_is_rejected(sql_type, value):
    cells = convert_values(pa.array([None, value], pa.large_binary()), normalize_type(sql_type), is_key=False)
    assert (cells.values.null_count, cells.errors.is_valid().to_pylist()) == (2, [False, True])


@pytest.mark.parametrize(
    ("key_pattern", "key_types", "keys", "expected"),
    [
        ("t:{a}", {"a": "BIGINT"}, ["t:-1", "t:1:history", "T:2", "xt:3"], [(-1,)]),
        ("t:{a}", {"a": "VARCHAR"}, ["t:", "t:1:history", "t:é\n"], [("",), ("1:history",), ("é\n",)]),
        ("t:{a}", {"a": "BLOB"}, [b"t:\xff"], [(b"\xff",)]),
        ("[é*?\\].{a}", {"a": "BIGINT"}, ["[é*?\\].1", "é.2", "[éxx\\].3", "[é*?\\]x4"], [(1,)]),
        ("t:{{{a}}}:x", {"a": "BIGINT"}, ["t:{1}:x", "t:2:x"], [(1,)]),
        ("{b}:{a}", {"a": "BIGINT", "b": "VARCHAR"}, ["x:y:1", "x:2"], [("x", 2), ("x:y", 1)]),
        ("{a}-{b}", {"a": "UUID", "b": "DATE"}, [f"{UUID}-2024-01-02"], [(UUID, date(2024, 1, 2))]),
    ],
)
def test_key_pattern_selects_the_same_keys_in_scan_and_log(
    server, client, key_pattern, key_types, keys, expected
):
    tables = {"items": {"key_pattern": key_pattern, "columns": key_types}}
    with start_replica(server.url, tables) as replica:
        for key in keys:
            client.hset(key, "field", "value")
        replica.catch_up()
        assert sorted(replica.rows["items"]) == expected
    with start_replica(server.url, tables) as replica:
        assert sorted(replica.rows["items"]) == expected


def test_one_key_can_be_a_row_of_two_tables(server, client):
    tables = {
        name: {"key_pattern": "t:{id}", "columns": {"id": "BIGINT", name: "BIGINT"}} for name in ("a", "b")
    }
    with start_replica(server.url, tables) as replica:
        run_commands(client, "HSET t:1 a 1; HINCRBY t:1 b 2")
        replica.catch_up()
        assert replica.rows == {"a": {(1,): {"id": 1, "a": 1}}, "b": {(1,): {"id": 1, "b": 2}}}


@pytest.mark.parametrize(
    ("command", "correction", "message"),
    [
        ("HSET tier:7 points 1.5", "HSET tier:7 points 2", r"field 'points' of key 'tier:7'.*'1\.5'.*BIGINT"),
        ("HSET tier:007 tier a", "DEL tier:007", r"key 'tier:007' has '007' for \{customer_id\}"),
        ("HSET tier:abc tier a", "RENAME tier:abc tier:8", "key 'tier:abc'"),
    ],
)
def test_invalid_row_stops_the_log_until_it_is_corrected(server, client, command, correction, message):
    run_commands(client, "HSET tier:7 tier gold")
    with start_replica(server.url) as replica:
        run_commands(client, command)
        with pytest.raises(DataError, match=message) as error:
            replica.catch_up()
        assert "VARCHAR in [sources.crm.tables.tiers]" in error.value.hint
        with build_replica(server.url) as first_start, pytest.raises(DataError, match=message):
            first_start.backfill()
        client.set("padding", bytes(1_000_000))
        run_commands(client, correction)
        replica.reopen()
        assert_converges(replica, client)


def test_value_that_does_not_fit_is_an_error_cell_until_it_is_corrected(server, client):
    def list_cells():
        replica.catch_up()
        return [
            (row["points"], row[get_error_column_name("points")]) for row in replica.rows["tiers"].values()
        ]

    run_commands(client, "HSET tier:1 points 12kg")
    source = build_source(server.url)
    with Replica(source, [describe_with_errors(source, "tiers")]) as replica:
        replica.backfill()
        client.hset("tier:2", "points", b"\xff")
        assert list_cells() == [(None, CellError.INVALID_TEXT), (None, CellError.INVALID_UTF8)]
        replica.reopen()
        run_commands(client, "HSET tier:1 points 12; DEL tier:2")
        assert list_cells() == [(12, None)]
