import itertools

import numpy as np

from crossfeed.columnar.checksum import compute_checksum


def test_all_inputs_with_up_to_two_set_bits_have_distinct_checksums():
    checksums = []
    for size in range(41):
        bits = [0, *(1 << index for index in range(8 * size))]
        for value in {first | second for first, second in itertools.product(bits, bits)}:
            checksums.append(compute_checksum(np.frombuffer(value.to_bytes(size), np.uint8), 0))
    assert len(set(checksums)) == len(checksums)


def test_checksum_depends_on_page_order_and_seed_but_not_on_adjacent_bytes():
    data = np.random.default_rng(1).integers(0, 256, 8192, np.uint8)
    assert compute_checksum(data, 0) not in (
        compute_checksum(np.roll(data, 4096), 0),
        compute_checksum(data, 1),
    )
    for size in range(40):
        assert compute_checksum(data[19:][:size], 0) == compute_checksum(data[19:][:size].copy(), 0)
