import struct

import pytest

from crossfeed.sources.postgres.log.part_splitting import split_part
from crossfeed.sources.postgres.log.pgoutput import LogPart, Messages


def create_part(change_counts):
    """Transaction `i` has its commit at LSN `100 * (i + 1)`."""
    transactions = (
        [struct.pack(">cQqI", b"B", 100 * (index + 1), 0, index), *[b"I"] * count, b"C"]
        for index, count in enumerate(change_counts)
    )
    return LogPart(Messages.from_bytes(*(item for messages in transactions for item in messages)), 9999)


@pytest.mark.parametrize(
    ("change_counts", "duration", "expected"),
    [
        ([29_998] * 5, 0.2, [(60_000, 300), (60_000, 500), (30_000, 9999)]),
        ([29_998] * 5, 1.0, [(150_000, 9999)]),
        ([8, 99_998, 8], 0.2, [(10, 200), (80_000, None), (20_010, 9999)]),
    ],
)
def test_backlog_is_split_between_transactions_where_possible(change_counts, duration, expected):
    assert [(len(p.messages), p.lsn) for p in split_part(create_part(change_counts), duration)] == expected
