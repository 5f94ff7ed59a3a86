"""The union of encoded sets has the size of the union of Python's sets."""

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.serving.scan.distinct_summaries import (
    count_distinct_members,
    summarize_bitmaps,
    summarize_words,
)
from crossfeed.serving.store.words import MAX_WORD

GROUP_COUNT = 40


@pytest.mark.parametrize("limit", [3, 300, 2**13, 2**24, 2**40, MAX_WORD])
def test_union_of_words(limit):
    generator = np.random.default_rng(limit)
    pool = generator.integers(-limit, limit, 2000, endpoint=True)
    sets = [
        np.unique(generator.choice(pool, generator.choice([0, 1, 9, 900]))) for _ in range(3 * GROUP_COUNT)
    ]
    parts = []
    for start in range(0, len(sets), GROUP_COUNT):
        words = sets[start : start + GROUP_COUNT]
        groups = np.repeat(np.arange(GROUP_COUNT), list(map(len, words)))
        parts.append(summarize_words(GROUP_COUNT, groups, np.concatenate(words)))
    counts = count_distinct_members(pa.chunked_array(parts), np.arange(len(sets)) % GROUP_COUNT, GROUP_COUNT)
    expected = [len(set(np.concatenate(sets[group::GROUP_COUNT]).tolist())) for group in range(GROUP_COUNT)]
    assert counts.to_pylist() == expected


@pytest.mark.parametrize("share", [0, 0.001, 0.1, 1])
def test_bitmaps_and_words_have_the_same_form(share):
    bits = np.random.default_rng(1).random((GROUP_COUNT, 64 * 100)) < share
    groups, indexes = np.nonzero(bits)
    bitmaps = np.packbits(bits, axis=1, bitorder="little").view(np.uint64)
    assert summarize_bitmaps(bitmaps, -30) == summarize_words(GROUP_COUNT, groups, indexes - 30 * 64)
