"""What a repair reads of a table that has no differences."""

import pytest

from tests.sources.conformance import CheckedReplica, Writer
from tests.sources.stores import start_store

pytestmark = pytest.mark.integration


@pytest.mark.xfail(strict=True, reason="these stores compute no checksums")
@pytest.mark.parametrize("store_type", ["valkey", "delta"])
def test_repair_reads_less_than_half_of_the_first_load(store_type, tmp_path):
    def count_bytes():
        return sum(total.source_byte_count for total in store.source.context.meter.get_totals())

    with start_store(store_type, tmp_path) as store:
        writer = Writer(store)
        writer.commit({key: (key, f"note {key**5}") for key in range(1, 300)})
        with CheckedReplica(store, writer) as replica:
            replica.backfill()
            load_byte_count = count_bytes()
            replica.repair(replica.get_stored_rows())
            assert count_bytes() - load_byte_count < load_byte_count / 2
