"""The comparison of the last logged rows with replayed ones."""

from contextlib import nullcontext
from types import SimpleNamespace

import pyarrow as pa

from crossfeed.model.changes import Changes
from crossfeed.model.schema import Column, TableSchema
from crossfeed.verification.replay_check import find_wrong_logged_rows

TABLE = TableSchema("crm", "tiers", (Column("id", "BIGINT"), Column("points", "BIGINT")), ("id",))


def build_rows(points):
    return pa.table({"id": range(len(points)), "points": points}, TABLE.arrow_schema)


def test_last_logged_value_is_compared_unless_a_read_may_have_hidden_an_expired_field():
    replayed = build_rows([2, 3, None, 2])
    replay = SimpleNamespace(try_reach=None, build_rows=lambda: replayed)
    source = SimpleNamespace(open_replay=lambda *arguments: nullcontext(replay))
    changes = [Changes.from_rows(build_rows(points)) for points in ([1, 3, 1, 1], [2, 2, 2, None])]
    log = SimpleNamespace(wait_until=lambda *arguments: 2, read_changes=lambda *arguments: changes)
    source_rows, logged_rows = find_wrong_logged_rows(source, TABLE, replayed, None, log, 60)
    assert source_rows.sort_by("id").to_pydict() == {"id": [1], "points": [3]}
    assert logged_rows.sort_by("id").to_pydict() == {"id": [1], "points": [2]}
