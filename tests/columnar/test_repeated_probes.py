"""Probes that repeat a key whose stored rows they reject."""

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.columnar import hash_index
from crossfeed.columnar.indexed_table import NO_LIMIT, IndexedTable

ACCEPTED, REJECTED = 1, 2
ACCEPTED_STATES = np.arange(256) == ACCEPTED


def create_table(keys, states):
    table = IndexedTable(pa.schema({"key": pa.int64()}))
    table.create_index(("key",))
    for part, part_states in zip(np.array_split(keys, 3), np.array_split(states, 3), strict=True):
        slots = table.insert(pa.table({"key": part}), REJECTED)
        table.states[slots] = np.maximum(part_states, 1)
    table.remove(np.flatnonzero(states == 0))
    return table


@pytest.mark.parametrize("limit", [1, 3, NO_LIMIT])
@pytest.mark.parametrize("seed", range(5))
def test_deduplicated_probe_has_the_result_of_the_plain_one(seed, limit, monkeypatch):
    generator = np.random.default_rng(seed)
    states = generator.choice([0, ACCEPTED, REJECTED], 20_000, p=[0.05, 0.01, 0.94])
    table = create_table(generator.zipf(1.3, len(states)), states)
    keys = [pa.array(generator.zipf(1.3, 500), mask=generator.random(500) < 0.1)]
    results = []
    for max_skipped_count in (-(10**6), 10**6):
        monkeypatch.setattr(hash_index, "_MAX_SKIPPED_PER_HASH", max_skipped_count)
        results.append(np.stack(table.find_candidates(("key",), keys, ACCEPTED_STATES, limit)))
    assert results[0].size and np.array_equal(*results)


@pytest.mark.parametrize("state", [0, REJECTED])
def test_rejected_rows_are_not_skipped_for_each_repetition_of_their_key(state, monkeypatch):
    def record_probe(runs, hashes, *arguments):
        hash_counts.append(len(hashes))
        return collect_slots(runs, hashes, *arguments)

    keys, hash_counts, collect_slots = np.ones(10_000, np.int64), [], hash_index._collect_slots
    table = create_table(keys, np.r_[np.full(len(keys) - 1, state), ACCEPTED])
    monkeypatch.setattr(hash_index, "_collect_slots", record_probe)
    rows, slots = table.probe(("key",), [pa.array(keys)], ACCEPTED_STATES)
    assert np.array_equal(rows, np.arange(len(keys))) and set(slots) == {len(keys) - 1}
    assert hash_counts[-1] == 1
