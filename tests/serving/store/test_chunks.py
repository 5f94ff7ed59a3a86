import numpy as np
import pyarrow as pa
import pytest

from crossfeed.serving.store.buffers import BufferGroup, BufferPool
from crossfeed.serving.store.dictionary import Dictionary
from crossfeed.serving.store.packed_words import ALL_WIDTHS, BLOCK_ROW_COUNT
from crossfeed.serving.store.segments import build_chunk
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

ROW_COUNT = 3 * BLOCK_ROW_COUNT + 7
POSITIONS = np.append(np.random.default_rng(1).integers(ROW_COUNT, size=500), np.arange(0, ROW_COUNT, 3))


@pytest.mark.parametrize("width", range(1, 8))
@pytest.mark.parametrize("excess", [0, 1])
@pytest.mark.parametrize("has_distant_blocks", [False, True])
def test_words_at_the_limit_of_a_width_are_kept(pool, width, excess, has_distant_blocks):
    difference = 256**width - 2 + excess
    words = np.resize([MAX_WORD - difference, MAX_WORD, NULL_WORD], ROW_COUNT)
    words[:BLOCK_ROW_COUNT] = NULL_WORD
    if has_distant_blocks:
        words[-7:] = [NULL_WORD + 1] * 6 + [NULL_WORD + 1 + difference]
    chunk = build_chunk(BufferGroup(pool), words, ALL_WIDTHS)
    assert abs(chunk.width) == width + excess
    assert chunk.read_values().tolist() == words.tolist()
    assert chunk.read_values(POSITIONS).tolist() == words[POSITIONS].tolist()


@pytest.mark.parametrize("template", ["{:024x}", "é{}", ""])
@pytest.mark.parametrize("period", [1, 2, 3, 10**6])
def test_strings_between_nulls_are_kept(pool, template, period):
    values = [None if index % period else template.format(index) for index in range(1, 1 + ROW_COUNT)]
    chunk = build_chunk(BufferGroup(pool), array := pa.array(values, pa.large_string()))
    assert chunk.read_values() == array
    assert chunk.read_values(POSITIONS) == array.take(POSITIONS)


@pytest.mark.parametrize("first_value", [NULL_WORD, -70, MAX_WORD - 600])
def test_dense_ids_keep_their_codes_beside_outliers_and_nulls(first_value):
    dictionary, ids = Dictionary([pa.int64()]), list(range(first_value, first_value + 600))
    for values in (ids[::2], [None, 0, MAX_WORD, NULL_WORD, *ids[:20]], [None, *ids[::-1]]):
        codes = dictionary.encode_rows([pa.array(values)])
        assert dictionary.arrays[0].take(pa.array(codes, mask=codes == NULL_WORD)).to_pylist() == values
    assert len(dictionary) == len({0, MAX_WORD, NULL_WORD, *ids})


def test_scan_of_a_cold_column_evicts_no_hot_one(tmp_path):
    group = BufferGroup(BufferPool(tmp_path, 30 * 2 * ROW_COUNT))
    hot, cold = ([build_chunk(group, np.arange(ROW_COUNT)) for _ in range(20)] for _ in range(2))
    group.pool.evict_buffers()
    for chunk in hot * 3 + cold:
        assert chunk.read_values()[-1] == ROW_COUNT - 1
    assert all(chunk.buffer.resident for chunk in hot)
    assert not all(chunk.buffer.resident for chunk in cold)
