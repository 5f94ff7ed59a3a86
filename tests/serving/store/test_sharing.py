"""Replicas in this process, through a second, read-only mapping of the shared heap."""

import gc
import pickle
import random
import weakref

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.model.errors import CacheCorruptionError
from crossfeed.serving.maintained.result_sharing import share_result, unpack_result
from crossfeed.serving.shared_memory import SharedMapping, allocate_shared, get_shared_heap
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.result_registry import ResultRegistry, StoredResult
from crossfeed.serving.store.sharing import Publisher, Subscriber, Update, call_owner
from tests.serving.store.reference import ComparedTable, build_binary
from tests.serving.store.test_tables import CUSTOMER, NOTE, VIEW, select_orders


class Replication:
    """A publisher whose updates are applied at once."""

    def __init__(self):
        self.publisher = Publisher(self._send_update)
        self.readers = {}

    def add_reader(self, index):
        reader = self.readers[index] = Subscriber(SharedMapping(get_shared_heap().descriptor), None)
        reader.roots = {}
        reader.subscription = self.publisher.add_reader(
            index, lambda state: self._send_update(1 << index, state)
        )
        reader.call_writer = lambda key, function, arguments: self.publisher.send_value(
            reader.subscription, function(self.publisher.get_original(key), *arguments), reader.load_value
        )
        return reader

    def remove_reader(self, index):
        self.publisher.remove_reader(self.readers.pop(index).subscription)

    def send_reports(self):
        for reader in self.readers.values():
            for key, usage in reader.take_usages().items():
                self.publisher.get_original(key).add_usage(usage)
            self.publisher.release_keys(reader.subscription, reader.take_released_keys())

    def _send_update(self, mask, update):
        for index, reader in self.readers.items():
            if mask >> index & 1:
                reader.roots |= reader.apply_update(pickle.loads(pickle.dumps(update)))


@pytest.fixture
def replication(monkeypatch):
    replication = Replication()
    monkeypatch.setattr(Publisher, "active", replication.publisher)
    monkeypatch.setattr(Subscriber, "active", replication.add_reader(0))
    return replication


@pytest.mark.parametrize("max_resident_bytes", [2**30, 2**16])
def test_held_replicas_keep_their_rows_while_memory_is_reused(
    context, tmp_path, replication, max_resident_bytes
):
    table = ComparedTable(context, BufferPool(tmp_path, max_resident_bytes), VIEW)
    generator, held = random.Random(1), []
    for step in range(40):
        start, note = generator.randrange(20_000), f"nullif('note ' || i % {10 * step + 1}, 'note 3')"
        table.change_rows(
            "orders", f"hash(id1, {step}) % 9 = 0", select_orders(start, start + 3000, "i % 3000", note)
        )
        table.change_rows("tiers", insert_query=f"SELECT i, i, 'tier {step}' || i % 9 FROM range(2500) t(i)")
        replication.publisher.set_roots({"orders": table.version})
        if step % 8 == 0:
            held.append((replication.readers[0].roots["orders"], table.read_expected()))
        replication.send_reports()
    for version, expected in held:
        assert table.read_actual(version) == expected


def test_merged_updates_give_the_last_version_and_release_the_others(context, tmp_path, replication):
    reader, merged, generator = replication.readers[0], Update({}, {}), random.Random(2)
    apply_update, reader.apply_update = reader.apply_update, lambda item: merged.add_later_update(item) or {}
    table = ComparedTable(context, BufferPool(tmp_path, 2**16), VIEW)
    for step in range(30):
        table.change_rows(
            "orders", f"hash(id1, {step}) % 9 = 0", select_orders(step * 900, step * 900 + 3000)
        )
        table.change_rows("tiers", insert_query=f"SELECT i, i, 'tier {step}' FROM range(2500) t(i)")
        replication.publisher.set_roots({"orders": table.version})
        if generator.random() < 0.3 or step == 29:
            reader.roots |= apply_update(merged)
            merged, reader.apply_update, deferring = Update({}, {}), apply_update, reader.apply_update
            assert table.read_actual(reader.roots["orders"]) == table.read_expected()
            reader.apply_update = deferring
        replication.send_reports()
    replication.publisher.set_roots({"orders": None})
    reader.roots |= apply_update(merged)
    gc.collect()
    replication.send_reports()
    assert replication.publisher._entries.keys() == reader._replicas.keys()


def test_late_reader_gets_the_latest_version_and_shares_its_segments_with_the_next(
    context, pool, replication
):
    table = ComparedTable(context, pool, VIEW)
    table.change_rows("orders", insert_query=select_orders(0, 5000))
    replication.publisher.set_roots({"orders": table.version})
    reader = replication.add_reader(1)
    first = reader.roots["orders"]
    table.change_rows("orders", "id1 % 50 = 0", select_orders(5000, 6000))
    replication.publisher.set_roots({"orders": table.version})
    second = reader.roots["orders"]
    assert first.fact.segments[0] is second.fact.segments[0] is not table.version.fact.segments[0]
    assert first.fact.encodings[2].dictionary is second.fact.encodings[2].dictionary
    assert table.read_actual(second) == table.read_expected()


@pytest.mark.parametrize("has_ended", [False, True])
def test_memory_is_kept_until_the_last_reader_frees_it_or_ends(replication, has_ended):
    other, array = replication.add_reader(1), allocate_shared(10_000, np.int64)
    array[:], original = 7, weakref.ref(array.base)
    replication.publisher.set_roots({"numbers": array})
    part = other.roots["numbers"][100:]
    del array
    replication.publisher.set_roots({"numbers": None})
    replication.send_reports()
    assert not allocate_shared(10_000, np.int64).any()
    assert (part == 7).all()
    if has_ended:
        replication.remove_reader(1)
    else:
        del part
        replication.send_reports()
    assert original() is None


def test_index_that_one_reader_asks_for_reaches_the_others(context, pool, replication):
    table, other = ComparedTable(context, pool, VIEW), replication.add_reader(1)
    table.change_rows("orders", insert_query=select_orders(0, 100_000, "hash(i) % 50000"))
    replication.publisher.set_roots({"orders": table.version})
    table.version = replication.readers[0].roots["orders"]
    scans = [table.check_rows([build_binary(CUSTOMER, "=", str(number))]) for number in range(20_000, 20_004)]
    assert scans[-1].max_row_count < 20_000 < scans[0].max_row_count
    assert other.roots["orders"].fact.segments[0].chunks[0].block_index.resident


def test_readers_filters_choose_the_sort_column(context, pool, replication):
    table = ComparedTable(context, pool, VIEW)
    table.change_rows("orders", insert_query=select_orders(0, 20_000))
    replication.publisher.set_roots({"orders": table.version})
    replication.readers[0].roots["orders"].fact.filter_counts.ranges[0] += 100
    replication.send_reports()
    table.change_rows("orders", "id1 = 0")
    assert [segment.sort_index for segment in table.version.fact.segments] == [0]


def test_damaged_file_is_never_given_to_a_reader(context, tmp_path, replication):
    table = ComparedTable(context, pool := BufferPool(tmp_path, 0), VIEW)
    table.change_rows("orders", insert_query=select_orders(0, 5000))
    replication.publisher.set_roots({"orders": table.version})
    pool.evict_buffers()
    gc.collect()
    for path in tmp_path.iterdir():
        path.write_bytes(path.read_bytes()[:-200] + bytes(200))
    table.version = replication.readers[0].roots["orders"]
    with pytest.raises(CacheCorruptionError):
        table.check_groups([], [NOTE], [])
    assert table.table.is_damaged


@pytest.mark.parametrize("length", [10, 100_001])
def test_reader_stores_a_result_that_stays_valid_until_its_last_use(context, tmp_path, replication, length):
    def build_result(sequence):
        numbers = np.arange(length) + sequence
        data = numbers, numbers.astype(np.int8), pa.array(numbers).cast(pa.string())
        return StoredResult(entry_key, sequence, frozenset(), frozenset(), length, data, frozenset(), True)

    def load_result():
        result = unpack_result(call_owner(registry, ResultRegistry.get_result, entry_key, 0))
        expected = build_result(result.sequence)
        assert all(map(np.array_equal, result.data, expected.data))
        return result

    reader, entry_key = replication.readers[0], (b"", (), ())
    reader.notify_writer = reader.call_writer
    table = ComparedTable(context, BufferPool(tmp_path, 2**30), VIEW)
    versions = [table.table.freeze_version() for _ in range(4)]
    replication.publisher.set_roots({"orders": versions[-1]})
    registry = reader.roots["orders"].results
    share_result(registry, build_result(versions[1].sequence), is_new=True)
    held = load_result()
    for index, expected_index in [(0, 1), (2, 2), (3, 3)]:
        share_result(registry, build_result(versions[index].sequence), is_new=False)
        replication.send_reports()
        assert load_result().sequence == versions[expected_index].sequence
    assert all(map(np.array_equal, held.data, build_result(held.sequence).data))
