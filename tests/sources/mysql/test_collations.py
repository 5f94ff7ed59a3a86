"""The keys by which views compare text, against the server's own weights and comparisons."""

import gzip
from random import Random

import pytest

from crossfeed.model.exact.collations import WEIGHTS_DIRECTORY
from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.types import SourceType
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scope import Scope
from crossfeed.planner.source_types.comparisons import build_keys
from crossfeed.planner.source_types.terms import Term, TermBuilder
from crossfeed.planner.syntax import build_column_reference
from tests.sources.mysql.collation_weights import CHARACTERS, fetch_weights, get_table_name, store_texts

pytestmark = pytest.mark.integration

ALPHABET = (
    "sS\u017f\xdfr\ua75b'\u2019 \0e\xe9\u0301\u0323l\xb7\u0438\u0306\u0439\uac00\u1100\u1161\U0001f970\uffff"
)


def compute_keys(texts, collation):
    sandbox, column = Sandbox(), Term(build_column_reference("value"), SourceType("collated", collation))
    [key] = build_keys(TermBuilder(Scope(()), sandbox), [column], is_ordered=True)
    sql = f"SELECT {sandbox.format_expression(key.node)} FROM (SELECT unnest(?) AS value)"
    return [key for (key,) in open_database(Optimizer.NONE, threads=1).execute(sql, [texts]).fetchall()]


def list_contractions():
    lines = gzip.decompress((WEIGHTS_DIRECTORY / "uca1400_nopad.txt.gz").read_bytes()).decode().splitlines()
    sequences = (line.partition(";")[0].split() for line in lines)
    return ["".join(chr(int(item, 16)) for item in sequence) for sequence in sequences if len(sequence) > 1]


def decode_weights(key):
    digits = [ord(character) - ord("0") for character in key]
    triples = zip(digits[::3], digits[1::3], digits[2::3], strict=True)
    return b"".join((high << 12 | middle << 6 | low).to_bytes(2) for high, middle, low in triples)


def test_every_character_and_contraction_has_the_servers_weights(database):
    texts = ["".join(CHARACTERS[start : start + 100]) for start in range(0, len(CHARACTERS), 100)]
    texts += list_contractions()
    keys = compute_keys(texts, f"utf8mb4_{get_table_name(database)}_as_ci")
    for text, key, expected in zip(texts, keys, fetch_weights(database, texts), strict=True):
        assert tuple(map(decode_weights, key.split("."))) == expected, ascii(text)


@pytest.mark.parametrize("accents", ["ai", "as"])
def test_random_texts_are_equal_and_ordered_as_in_the_server(database, accents):
    random, collation = Random(0), f"utf8mb4_{get_table_name(database)}_{accents}_ci"
    pieces = [*ALPHABET, *random.sample(list_contractions(), 4), "\u0dd9", "\u0dcf", "\u0dca"]
    texts = [None, *("".join(random.choices(pieces, k=random.randint(0, 4))) for _ in range(1000))]
    store_texts(database, texts)
    expected = database.query(
        f"SELECT sum(a.value COLLATE {collation} = b.value), sum(a.value COLLATE {collation} > b.value) "
        "FROM texts a, texts b WHERE a.id > 0 GROUP BY a.id ORDER BY a.id"
    )
    null_key, *keys = compute_keys(texts, collation)
    assert null_key is None
    assert [(keys.count(key), sum(key > other for other in keys)) for key in keys] == expected
