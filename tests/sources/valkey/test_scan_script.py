"""The packed pages of a scan."""

import contextlib

import pytest

from crossfeed.sources.valkey.table_layout import TableLayout
from crossfeed.sources.valkey.topology import connect_client
from crossfeed.sources.valkey.urls import parse_url
from tests.sources.valkey.support import (
    build_source,
    fetch_expected_rows,
    run_commands,
    start_replica,
)

pytestmark = pytest.mark.integration

ALL_BYTES = bytes(range(256))


def write_keys(client, commands):
    pipeline = client.pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command)
    pipeline.execute()


def read_first_page(server, table_name):
    """Return the page, and the number of bytes that the server sent."""
    context = build_source(server.url).context
    with contextlib.closing(connect_client(context, parse_url(context.url, "crm"))) as client:
        page, _ = client.read_scan_page(TableLayout(context, table_name), b"0")
    return page, sum(total.source_byte_count for total in context.meter.get_totals())


@pytest.mark.parametrize(
    "values", [[b""], [b"", b"a", b"a"], [b"\0", b"\1a\0"], [ALL_BYTES[:128], b""], [b"1", b"01", b"1.0"]]
)
def test_values_that_resemble_separators_or_each_other(server, client, values):
    run_commands(client, "HSET tier:100 points 1; HSET tier:101 other 1")
    for index, value in enumerate(values):
        write_keys(client, [("SET", f"note:{index}", value), ("HSET", f"tier:{index}", "tier", value)])
    with start_replica(server.url) as replica:
        assert dict(replica.rows) == fetch_expected_rows(client)


def test_single_field_that_equals_the_packed_form_of_a_missing_one(server, client):
    tables = {"items": {"key_pattern": "t:{id}", "columns": {"id": "BIGINT", "data": "BLOB"}}}
    write_keys(client, [("HSET", "t:1", "data", b"\x91\xc2"), ("HSET", "t:2", "other", "a")])
    with start_replica(server.url, tables) as replica:
        assert [replica.rows["items"][key,]["data"] for key in (1, 2)] == [b"\x91\xc2", None]


def test_keys_that_contain_every_separator(server, client):
    tables = {"items": {"key_pattern": "t:{id}", "columns": {"id": "BLOB", "name": "VARCHAR"}}}
    write_keys(client, [("HSET", b"t:" + ALL_BYTES, "name", ""), ("HSET", "t:", "other", "a")])
    with start_replica(server.url, tables) as replica:
        assert {row["id"]: row["name"] for row in replica.rows["items"].values()} == {
            ALL_BYTES: "",
            b"": None,
        }


def test_large_values_end_the_script_and_are_read_by_plain_commands(server, client):
    write_keys(client, [("SET", f"note:{index}", bytes([index]) * 100_000) for index in range(20)])
    page, _ = read_first_page(server, "notes")
    assert (len(page.values), len(page.unread_keys)) == (3, 17)
    with start_replica(server.url) as replica:
        assert dict(replica.rows) == fetch_expected_rows(client)


def test_page_is_never_older_than_an_earlier_read(server, client):
    write_keys(client, [("SET", f"note:{key}", "old") for key in range(3000)])
    context = build_source(server.url).context
    layout = TableLayout(context, "notes")
    with contextlib.closing(connect_client(context, parse_url(context.url, "crm"))) as reader:
        first_page, _ = reader.read_scan_page(layout, b"0")
        write_keys(client, [("SET", f"note:{key}", "new") for key in range(3000)])
        read = reader.read_keys({layout: [b"note:1"]}, checks_existence=False)
        second_page, _ = reader.read_scan_page(layout, first_page.next_cursor)
    assert {*read.values[layout].values(), *second_page.values.values()} == {b"new"}


def test_page_has_each_repeated_value_once_and_no_key_prefix(server, client):
    write_keys(client, [("HSET", f"tier:{key}", "tier", f"level {key % 4}") for key in range(1000, 1900)])
    page, byte_count = read_first_page(server, "tiers")
    assert len(page.values) == 900
    assert byte_count < 7 * 900
