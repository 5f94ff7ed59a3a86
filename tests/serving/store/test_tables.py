import gc
import random
import threading
from concurrent.futures import Future

import pyarrow as pa
import pytest

from crossfeed.model.errors import CacheCorruptionError, DataError
from crossfeed.model.plan import Expression, InputColumn
from crossfeed.model.stored_view import Dimension, StoredView
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan_requests import Aggregate, Call, TopRows
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.index_builds import fill_key_index
from crossfeed.serving.store.stored_table import RelationDelta
from tests.serving.store.reference import ComparedTable, build_binary, build_relation, format_value
from tests.waiting import wait_until

pytestmark = pytest.mark.slow

ORDERS = build_relation("orders", 2, customer="BIGINT", created_at="TIMESTAMP", note="VARCHAR")
TIERS = build_relation("tiers", customer="BIGINT", tier="VARCHAR")
VIEW = StoredView(ORDERS, (), (Dimension(TIERS, "left", ("customer",), ("customer",)),))
CUSTOMER, CREATED_AT, NOTE = (InputColumn(0, column.name) for column in ORDERS.columns)
TIER = InputColumn(1, "tier")
TOTALS = [Aggregate("count"), Aggregate("sum", CUSTOMER), Aggregate("max", CREATED_AT)]


def select_orders(start, end, customer="i % 100", note="'note ' || i % 7"):
    created_at = "TIMESTAMP '2024-01-01' + to_seconds(hash(i) % 30000000)"
    return f"SELECT i % 2, i, {customer}, {created_at}, {note} FROM range({start}, {end}) t(i)"


def block_index_builds(monkeypatch):
    """Make each table build its index in the background. Return a function that lets those builds end."""

    def fill_later(*arguments):
        is_allowed.wait(60)
        try:
            return fill_key_index(*arguments)
        finally:
            has_ended.set()

    def finish_build():
        is_allowed.set()
        assert has_ended.wait(60)

    is_allowed, has_ended = threading.Event(), threading.Event()
    monkeypatch.setattr("crossfeed.serving.store.fact_table._MIN_BACKGROUND_ROW_COUNT", 1000)
    monkeypatch.setattr("crossfeed.serving.store.index_builds.fill_key_index", fill_later)
    return finish_build


@pytest.fixture
def table(context, pool):
    return ComparedTable(context, pool, VIEW)


def test_held_versions_survive_deletes_merges_and_dimension_changes(table):
    generator, held = random.Random(1), []
    for step in range(120):
        start, customer = generator.randrange(3000), generator.randrange(100)
        table.change_rows("orders", f"hash(id1, {step}) % 40 = 0", select_orders(start, start + 200))
        tiers = f"SELECT {step} * 9 + i, ({customer} + i) % 100, 'tier {step}' || i FROM range(9) t(i)"
        table.change_rows("tiers", f"hash(id0, {step}) % 6 = 0", tiers)
        if step % 10 == 0:
            held.append((table.version, table.read_expected()))
    assert len(table.version.fact.segments) < 20
    assert len(table.version.dimensions[0].encodings[1].dictionary) < 300
    for version, expected in held:
        assert table.read_actual(version) == expected


def test_deleting_most_children_of_one_parent_reclaims_their_rows(table):
    table.change_rows("orders", insert_query=select_orders(0, 400_000))
    table.change_rows("orders", "id0 = 1 AND id1 > 40000")
    assert [segment.row_count for segment in table.version.fact.segments] == [220_000]
    table.change_rows("orders", "id1 % 3 = 0")
    assert table.check_groups([], [CUSTOMER], TOTALS)


def test_key_index_that_overflows_is_built_again(table, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.store.key_index._MAX_LOAD", 2.0)
    for start in range(0, 20_000, 1000):
        table.change_rows("orders", f"hash(id1, {start}) % 50 = 0", select_orders(start, start + 1000))
    table.change_rows("orders", "id1 > 10")
    table.check_rows()


def test_open_transaction_does_not_double_the_segments_that_it_holds(table, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.store.fact_table._LONG_HOLD_VERSION_COUNT", 3)
    table.change_rows("orders", insert_query=select_orders(0, 60_000))
    held_version = table.version
    for condition in ("false", "false", "id1 % 3 = 0"):
        table.change_rows("orders", condition)
    assert table.version.fact.segments == held_version.fact.segments
    del held_version
    for _ in range(2):
        table.change_rows("orders")
    assert [segment.row_count for segment in table.version.fact.segments] == [40_000]


def test_dimension_changes_rewrite_no_fact_row(table):
    table.change_rows("orders", insert_query=select_orders(0, 50_000))
    segments = table.version.fact.segments
    for condition, query in [
        ("false", "SELECT i, i, 'gold' FROM range(80) t(i)"),
        ("true", None),
        ("false", "SELECT 100 + i, i % 90, 'silver' || i % 3 FROM range(200) t(i)"),
        ("id0 < 190", None),
    ]:
        table.change_rows("tiers", condition, query)
        assert table.version.fact.segments == segments
        assert table.check_groups([], [TIER], TOTALS)


def test_slots_of_departed_join_keys_are_freed(table):
    table.change_rows("tiers", insert_query="SELECT i, i * 1000 - i % 2 * 1000, 'gold' FROM range(900) t(i)")
    for start in range(0, 900_000, 30_000):
        table.change_rows("orders", "id1 % 500 > 0", select_orders(start, start + 30_000, "nullif(i, 500)"))
        assert table.check_groups([], [TIER], TOTALS)
        assert len(table.version.dimensions[0].has_row) < 350_000


def test_lookups_and_ranges_read_few_blocks_of_unordered_rows(table):
    table.change_rows("orders", insert_query=select_orders(0, 100_000, "hash(i, 1) % 300000", "'n' || i"))
    table.change_rows(
        "orders", insert_query=select_orders(100_000, 900_000, "hash(i, 1) % 300000", "'n' || i")
    )
    assert table.version.fact.segments[-1].chunks[2].read_values().type == pa.large_string()
    for condition in [
        build_binary(CREATED_AT, "<", "'2024-01-03'"),
        build_binary(build_binary(CUSTOMER, "=", "77"), "OR", build_binary("78", "=", CUSTOMER)),
        build_binary(build_binary(NOTE, "=", "'n777777'"), "OR", build_binary(NOTE, "=", "'n5'")),
    ]:
        scans = [Scan(table.context, table.version, [condition]) for _ in range(3)]
        assert 0 < scans[-1].max_row_count < 20_000
        query = f"FROM actual t0(customer, created_at, note) WHERE {format_value(condition)}"
        rows = scans[-1].read_rows(table.columns)
        assert table.fetch_texts(query, actual=rows) == table.read_expected([condition]) != {}
    rows = Scan(table.context, table.version).read_rows([NOTE], TopRows(CREATED_AT, True, True, 10))
    assert 10 <= sum(map(len, rows.read_batches())) < 20


def test_threads_merge_hashed_groups_wide_sums_and_sorted_values(table):
    customer = "hash(i) % 50000 * 100000 + 9000000000000000000"
    table.change_rows("orders", insert_query=select_orders(0, 17_000_000, customer, "NULL"))
    month = Call("month({0})", (CREATED_AT,), "HOURLY")
    assert table.check_groups([], [CUSTOMER], TOTALS)
    assert table.check_groups([], [month], [*TOTALS, Aggregate("count_distinct", CUSTOMER)])


def test_calendar_of_a_zone_with_an_odd_offset_is_left_to_duckdb(context, pool):
    table = ComparedTable(
        context, pool, StoredView(build_relation("events", seen="TIMESTAMP WITH TIME ZONE"), ())
    )
    table.change_rows("events", insert_query="SELECT i, to_timestamp(i * 61) FROM range(9000) t(i)")
    day = Call("{0}::DATE", (InputColumn(0, "seen"),), "HOURLY", "Africa/Monrovia")
    table.database.execute("SET TimeZone = 'Africa/Monrovia'")
    assert not table.check_groups([], [day], [Aggregate("count")])
    table.check_rows([], [day])


def test_filter_never_fails_on_a_row_that_an_earlier_one_hides(context, pool):
    filters = (Expression("a0 <> 'text'", (TIER,)), Expression("CAST(a0 AS BIGINT) < a1", (TIER, CUSTOMER)))
    table = ComparedTable(context, pool, StoredView(ORDERS, (), VIEW.dimensions, filters))
    table.change_rows("tiers", insert_query="SELECT i, i, if(i % 3 = 0, 'text', '50') FROM range(100) t(i)")
    table.change_rows("orders", insert_query=select_orders(0, 1000))
    assert table.read_actual() == table.read_expected() != {}


@pytest.fixture
def spilled_table(context, tmp_path):
    table = ComparedTable(context, BufferPool(tmp_path, 2**20), VIEW)
    for start in range(0, 600_000, 150_000):
        table.change_rows(
            "orders", f"hash(id1, {start}) % 9 = 0", select_orders(start, start + 150_000, note="i")
        )
    return table


def test_view_larger_than_memory_is_exact_and_leaves_no_files(spilled_table, tmp_path):
    assert spilled_table.check_groups([], [CUSTOMER], TOTALS)
    spilled_table.check_rows([build_binary(CUSTOMER, "=", "3")])
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) > 5 * 2**20
    spilled_table.change_rows("orders", "true")
    spilled_table.database.close()
    gc.collect()
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
def test_damaged_file_never_reaches_an_answer(spilled_table, tmp_path, damage):
    for path in tmp_path.iterdir():
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= damage == "flip"
        path.unlink() if damage == "delete" else path.write_bytes(
            data[: -8 if damage == "truncate" else None]
        )
    with pytest.raises(CacheCorruptionError):
        spilled_table.check_groups([], [], TOTALS)
    assert spilled_table.table.is_damaged


def test_delete_of_a_missing_key_damages_the_table(table):
    table.change_rows("orders", insert_query=select_orders(0, 10))
    with pytest.raises(DataError, match="deletes 1 keys"):
        table.table.apply_delta({"orders": RelationDelta(pa.table({"id0": [1], "id1": [2]}))})
    assert table.table.is_damaged


@pytest.mark.parametrize("template", ["year({0})", "date_trunc('month', {0})", "{0}::DATE", "hour({0}) < 23"])
def test_blocks_within_one_calendar_period_are_grouped_like_others(table, template):
    table.change_rows("orders", insert_query=select_orders(0, 500_000))
    period = Call(template, (CREATED_AT,), "HOURLY")
    aggregates = [*TOTALS, Aggregate("min", period)]
    assert table.check_groups([build_binary(CREATED_AT, ">", "'2024-02-03 04:05'")], [period], aggregates)


def test_quantiles_of_doubles_are_computed_by_the_kernel(table):
    table.change_rows("orders", insert_query=select_orders(0, 5000, "nullif(i % 7, 3) * (i - 2000)"))
    value = build_binary(CUSTOMER, "*", "0.37::DOUBLE")
    assert table.check_groups(
        [], [NOTE], [Aggregate("quantile_cont", value, share) for share in (0, 0.5, 0.99)]
    )


def test_nulls_of_unique_text_are_tested_by_the_kernel(table):
    table.change_rows("orders", insert_query=select_orders(0, 9, note="nullif(i % 2, 0)"))
    table.change_rows(
        "orders", insert_query=select_orders(9, 300_000, note="'note ' || i || nullif(i % 3, 0)")
    )
    is_null = Call("{0} IS NULL", (NOTE,), "IS NULL")
    assert not table.check_groups([], [NOTE], TOTALS)
    assert table.check_groups([], [is_null], TOTALS)
    assert table.check_groups([is_null], [CUSTOMER], TOTALS)


def test_first_rows_of_a_text_search_read_few_blocks(table):
    table.change_rows("orders", insert_query=select_orders(0, 600_000, note="'note ' || i"))
    search = Call("{0} LIKE '%77'", (NOTE,))
    scan = Scan(table.context, table.version, [search])
    rows = scan.read_rows([CREATED_AT, NOTE], TopRows(CREATED_AT, True, False, 20))
    expected = table.fetch_texts(
        f"SELECT created_at {table.format_source([search])} ORDER BY 1 DESC LIMIT 20"
    )
    query = "SELECT c0 FROM actual WHERE c1 LIKE '%77' ORDER BY 1 DESC LIMIT 20"
    assert table.fetch_texts(query, actual=rows) == expected
    assert scan.max_row_count < 20_000


@pytest.mark.parametrize("finish_step", [0, 3, 14])
def test_index_that_is_built_in_the_background_catches_up(table, monkeypatch, finish_step):
    """Meanwhile rows are deleted, replaced and merged, and segment numbers are reused."""
    may_finish = block_index_builds(monkeypatch)
    table.change_rows("orders", insert_query=select_orders(0, 40_000))
    table.change_rows("orders", insert_query=select_orders(40_000, 49_500))
    old_index = table.table.fact.key_index
    for step in range(20):
        table.change_rows(
            "orders", f"hash(id1, {step}) % 12 = 0", select_orders(1000 * step, 1000 * step + 900)
        )
        if step == finish_step:
            assert table.table.fact.key_index is old_index
            may_finish()
    assert table.table.fact.key_index is not old_index
    table.check_rows()
    table.change_rows("orders", "id1 <> 19000")
    table.check_rows()


def test_slots_become_their_keys_once_the_table_is_large(context, pool, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.store.stored_table._MIN_RENUMBERING_ROW_COUNT", 100_000)
    table = ComparedTable(context, pool, VIEW)
    table.change_rows("tiers", insert_query="SELECT i, 997 * i % 900, 'tier ' || i % 3 FROM range(9) t(i)")
    table.change_rows("tiers", "id0 = 4", "SELECT i, i % 800, 'tier ' || i % 5 FROM range(9, 850) t(i)")
    table.change_rows("orders", insert_query=select_orders(0, 70_000, "nullif(hash(i) % 1000, 7)"))
    old_version, old_rows = table.version, table.read_expected()
    table.change_rows("orders", "id1 % 9 = 0", select_orders(70_000, 140_000, "hash(i) % 3 * 1500"))
    table.change_rows("tiers", "id0 % 7 = 0", "SELECT i, i, 'new' FROM range(1499, 1502) t(i)")
    for item in table.version.fact.segments:
        assert item.chunks[3].buffer is item.chunks[0].buffer
    assert item.chunks[3].buffer is not old_version.fact.segments[0].chunks[3].buffer
    table.check_rows()
    assert table.read_actual(old_version) == old_rows


def test_lookup_reads_segments_whose_indexes_are_still_being_built(table, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.scan.pruning._MAX_AWAITED_INDEX_COUNT", 0)
    table.change_rows("orders", insert_query=select_orders(0, 100_000, "hash(i) % 50000"))
    [segment], conditions = table.version.fact.segments, [build_binary(CUSTOMER, "=", "4321")]
    for _ in range(4):
        table.check_rows(conditions)
    wait_until(lambda: segment.chunks[0].block_index)
    assert Scan(table.context, table.version, conditions).max_row_count < 20_000
    table.check_rows(conditions)


def test_dense_join_key_its_slot_and_an_equal_hidden_key_are_stored_once(table):
    table.change_rows("tiers", insert_query="SELECT i, 50000 - i, 'tier ' || i % 3 FROM range(50000) t(i)")
    table.change_rows("orders", insert_query=select_orders(7, 60_000, "i - 7"))
    table.change_rows("orders", insert_query=select_orders(60_000, 99_000, "nullif(hash(i) % 60000, i % 9)"))
    table.change_rows(
        "orders", insert_query=select_orders(99_000, 140_000, "CASE WHEN i = 120000 THEN -5 ELSE i END")
    )
    shared_indexes = [
        [index for index, chunk in enumerate(segment.chunks) if chunk.buffer is segment.chunks[0].buffer]
        for segment in table.version.fact.segments
    ]
    assert shared_indexes == [[0, 3, 5], [0, 3], [0]]
    table.check_rows()
    table.change_rows("orders", "id1 % 2 = 0")
    table.check_rows([build_binary(CUSTOMER, ">", "1000")])


@pytest.mark.parametrize("finish_interval", [1, 5, 100])
def test_merges_in_the_background_keep_later_changes(context, pool, monkeypatch, finish_interval):
    """Meanwhile rows and whole segments are deleted, their numbers are reused, and slots are renumbered."""

    class DeferredFuture(Future):
        def result(self):
            return self.function()

    def submit_merge(function):
        futures.append(future := DeferredFuture())
        future.function = function
        return future

    monkeypatch.setattr("crossfeed.serving.store.fact_table._MIN_BACKGROUND_ROW_COUNT", 1000)
    monkeypatch.setattr("crossfeed.serving.store.fact_table._MIN_DEFERRED_MERGE_ROW_COUNT", 1)
    monkeypatch.setattr("crossfeed.serving.store.fact_table._MAX_MERGE_COUNT", 2)
    monkeypatch.setattr("crossfeed.serving.store.stored_table._MIN_RENUMBERING_ROW_COUNT", 28_000)
    table, futures, held = ComparedTable(context, pool, VIEW), [], []
    monkeypatch.setattr(table.table.fact._merge_executor, "submit", submit_merge)
    table.change_rows("tiers", insert_query="SELECT i, 997 * i % 900, 'tier ' || i % 3 FROM range(90) t(i)")
    table.change_rows("orders", insert_query=select_orders(0, 25_000, "hash(i) % 1000"))
    for step in range(70):
        start = 25_000 + 900 * step
        emptied = f"id1 BETWEEN {start - 2700} AND {start - 1801} AND {step % 3 == 0}"
        inserted = select_orders(start, start + 900, "hash(i) % 1000")
        table.change_rows("orders", f"hash(id1, {step}) % 60 = 0 OR {emptied}", inserted)
        while step % finish_interval == 0 and futures:
            futures.pop().set_result(None)
        if step % 10 == 9:
            held.append((table.version, table.read_expected()))
    assert len(table.version.fact.segments) < 40
    for version, expected in held:
        assert table.read_actual(version) == expected
    table.change_rows("orders", "id1 % 2 = 0")
    table.check_rows()
