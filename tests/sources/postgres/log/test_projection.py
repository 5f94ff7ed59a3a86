"""The server's projection of messages, against one in Python."""

import itertools
import random
import struct

import pytest

from crossfeed.sources.postgres.log.pgoutput import Relation, RelationColumn
from crossfeed.sources.postgres.log.projection import Projection
from crossfeed.sources.postgres.values.kernels import SKIP_MARKER

pytestmark = pytest.mark.integration

WIDTHS_BY_TYPE_OID = {20: 8, 23: 4, 16: 1, 25: 3, 1700: 12}


def generate_field(generator, type_oid):
    """A few fields are NULL, unchanged, long, or have another width than their type, as after DDL."""
    if generator.random() < 0.1:
        return generator.choice([b"n", b"u"])
    width = WIDTHS_BY_TYPE_OID[type_oid]
    if generator.random() < 0.1:
        width = generator.choice([0, 5, 255, 256, 256 + width, 65536 + width])
    return struct.pack(">cI", generator.choice([b"b"] * 20 + [b"t"]), width) + bytes(
        generator.choices(b"b\0\x08n", k=width)
    )


def project_fields(fields, indexes):
    pieces = []
    for is_kept, group in itertools.groupby(range(max(indexes) + 1), indexes.__contains__):
        run = [fields[index] for index in group]
        pieces += run if is_kept else [bytes([SKIP_MARKER + len(run) - 1])]
    return struct.pack(">H", max(indexes) + 1) + b"".join(pieces)


def test_random_messages_keep_exactly_their_used_fields(database):
    generator = random.Random(1)
    for _ in range(60):
        type_oids = generator.choices(list(WIDTHS_BY_TYPE_OID), k=generator.choice([2, 4, 8, 300]))
        candidates = range(min(len(type_oids), 8))
        indexes = generator.sample(candidates, generator.randrange(1, len(candidates)))
        columns = tuple(RelationColumn(str(index), False, oid, -1) for index, oid in enumerate(type_oids))
        sql = Projection([Relation(7, "table", columns)], set(map(str, indexes)), 8).format_sql()
        messages, expected = [], []
        for _ in range(20):
            fields = [generate_field(generator, oid) for oid in type_oids[:8]] + [b"n"] * (len(type_oids) - 8)
            header = struct.pack(">cIc", b"U", oid := generator.choice([7] * 9 + [8]), b"N")
            messages.append(header + struct.pack(">H", len(fields)) + b"".join(fields))
            expected.append(header + project_fields(fields, indexes) if oid == 7 else messages[-1])
        rows = database.execute(f"SELECT {sql} FROM unnest(%b::bytea[]) AS data", [messages])
        assert [message for (message,) in rows] == expected
