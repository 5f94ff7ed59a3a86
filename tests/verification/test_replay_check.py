"""The comparison of the last logged rows with replayed ones."""

from contextlib import nullcontext
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from crossfeed.model.changes import Changes
from crossfeed.model.schema import Column, TableSchema
from crossfeed.verification.replay_check import find_wrong_logged_rows

TABLE = TableSchema("crm", "tiers", (Column("id", "BIGINT"), Column("points", "BIGINT")), ("id",))


def build_rows(points):
    return pa.table({"id": range(len(points)), "points": points}, TABLE.arrow_schema)


@pytest.mark.parametrize(
    ("later_points", "expected"),
    [([2, 2, 2, None], [(1, 3, 2)]), ([2, 2, None, 2], [(1, 3, 2), (2, None, 2), (3, 2, None)])],
)
def test_last_logged_value_is_compared_unless_a_read_may_have_hidden_an_expired_field(later_points, expected):
    """Only a NULL that later replays repeat is a difference."""

    def open_replay(table, keys):
        rows = next(replayed, build_rows(later_points)).filter(pc.field("id").isin(keys["id"]))
        return nullcontext(SimpleNamespace(try_reach=None, build_changes=lambda: Changes.from_rows(rows)))

    replayed, rows = iter([build_rows([2, 3, None, 2])]), build_rows([0] * 4)
    source = SimpleNamespace(open_replay=open_replay)
    changes = [Changes.from_rows(build_rows(points)) for points in ([1, 3, 1, 1], [2, 2, 2, None])]
    log = SimpleNamespace(wait_until=lambda *arguments: (None, 2), read_changes=lambda *arguments: changes)
    differences = [
        (source_row["id"], source_row["points"], logged_row["points"])
        for part in find_wrong_logged_rows(source, TABLE, rows.select(["id"]), rows, None, log, 60)
        for source_row, logged_row in zip(
            part.changed.to_pylist(), part.changed_stored.to_pylist(), strict=True
        )
    ]
    assert sorted(differences) == expected
