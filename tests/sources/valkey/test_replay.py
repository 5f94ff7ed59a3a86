"""The replay by which `verify` gets keys' values at a checkpoint of capture."""

import pytest

from crossfeed.sources.valkey.table_layout import TableLayout
from tests.sources.valkey.support import build_source, replay_rows, run_commands, start_replica

pytestmark = pytest.mark.integration


def test_replay_differs_from_capture_only_by_the_unlogged_write(server, client):
    commands = "HINCRBY tier:1 points 1; SELECT 1; HINCRBY tier:1 points 7; SELECT 0; HINCRBY tier:2 points 1"
    with start_replica(server.url) as replica:
        run_commands(client, commands)
        client.eval("redis.set_repl(redis.REPL_NONE) redis.call('HINCRBY', 'tier:2', 'points', 1)", 0)
        replica.catch_up()
        rows = replay_rows(replica, "tiers", lambda: run_commands(client, commands))
        surpluses = {key: row["points"] - replica.rows["tiers"][key]["points"] for key, row in rows.items()}
        assert surpluses == {(1,): 0, (2,): 1}


def test_replay_omits_a_key_whose_value_does_not_follow_from_the_log(server, client):
    commands = "APPEND note:1 a; BITFIELD note:2 INCRBY u32 0 1"
    with start_replica(server.url) as replica:
        run_commands(client, commands)
        replica.catch_up()
        rows = replay_rows(replica, "notes", lambda: run_commands(client, commands))
        assert rows == {(1,): replica.rows["notes"][1,]}


@pytest.mark.parametrize(
    ("sql_type", "text"),
    [
        ("BLOB", b"\xff%"),
        ("DOUBLE", b"1e+20"),
        ("TIMESTAMPTZ", b"2024-01-31 10:00:00+00"),
        ("HUGEINT", b"-7"),
    ],
)
def test_key_is_formatted_from_its_row(sql_type, text):
    tables = {"items": {"key_pattern": "5%:{{{b}}}:{a}", "columns": {"a": sql_type, "b": "BIGINT"}}}
    layout = TableLayout(build_source("valkey://127.0.0.1", tables).context, "items")
    keys = [b"5%:{1}:" + text]
    assert layout.format_keys(layout.build_rows(keys, [None])) == keys
