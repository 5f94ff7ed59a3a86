import numpy as np
import pytest

from crossfeed.serving.store.versioned_array import VersionedArray


@pytest.mark.parametrize("seed", range(3))
def test_held_versions_keep_their_values(seed):
    generator, array, held = np.random.default_rng(seed), VersionedArray(), []
    expected = np.zeros(300_000, np.uint8)
    for step in range(300):
        if step % 100 == 99:
            expected = np.append(expected, np.zeros(step % 2 * 1000, np.uint8)).astype(np.uint16)
        indexes = np.unique(generator.integers(0, len(expected), 50_000 if step % 70 == 69 else 20))
        expected[indexes] = generator.integers(1, 200, len(indexes))
        held.append((array.set_values(len(expected), indexes, expected[indexes])[5:], expected[5:].copy()))
        assert all(np.array_equal(*pair) for pair in held)
        held = [pair for pair in held if generator.random() < 0.7]


def test_memory_of_released_versions_is_used_again():
    array, held, bases = VersionedArray(), [], []
    for step in range(50):
        held = [*held[-2:], array.set_values(300_000, np.array([step]), np.ones(1, np.uint8))]
        bases.append(array._copies[-1].memory)
    assert len(set(map(id, bases))) == 4
