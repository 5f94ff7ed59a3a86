import numpy as np
import pyarrow as pa
import pytest

from crossfeed.columnar.byte_planes import join_planes, split_planes


def create_words(random):
    """Return a stretch of words as one column might have them. Sums wrap around."""
    words = random.integers(1 << random.integers(63), size=random.integers(500))
    if random.random() < 0.4:
        words = np.cumsum(words - random.integers(3))
    words = words + random.choice([0, -5, 1 << 50, 2**63 - 100, -(2**63)])
    return np.column_stack([words, words >> 63]).ravel() if random.random() < 0.3 else words


@pytest.mark.parametrize("seed", range(10))
def test_any_bytes_survive_the_transform(seed):
    random = np.random.default_rng(seed)
    for part_count in range(40):
        parts = [create_words(random).tobytes() for _ in range(part_count)]
        data = b"".join(parts) + random.bytes(random.choice([0, 3, 1024, 2500]))
        assert join_planes(pa.py_buffer(split_planes(pa.py_buffer(data)))).to_pybytes() == data


@pytest.mark.parametrize(
    ("values", "expected_size"),
    [
        (pa.array(10**15 + 24 * np.arange(12_800)), 0),
        (pa.array(np.arange(12_800) ** 3 % 50_000 - 25_000), 2),
        (pa.array(np.arange(12_800) ** 3 % 50_000 - 25_000).cast(pa.decimal128(20, 0)), 2),
    ],
)
def test_only_varying_bytes_remain(values, expected_size):
    assert split_planes(values.buffers()[1]).size // len(values) == expected_size
