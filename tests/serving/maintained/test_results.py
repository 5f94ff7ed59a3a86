"""Maintained results through a gateway: what is kept, and values that subtraction would damage."""

import gc
import weakref

import duckdb
import psycopg
import pytest

from crossfeed.serving.execution import local_query
from crossfeed.serving.maintained import log_scans, results
from crossfeed.serving.maintained.extrema import recompute_extrema
from crossfeed.serving.scan.deltas import compute_delta
from crossfeed.serving.shared_memory import get_shared_heap
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.store import result_registry
from tests.serving.gateway import Gateway, apply_delta, build_keys, build_status, load_view

pytestmark = [pytest.mark.integration, pytest.mark.slow]

ROWS_SQL = """
    SELECT i AS id, i % 3 AS kind, (i % 1000 / 8)::DOUBLE AS weight, (i % 97)::INTEGER AS quantity,
        TIMESTAMPTZ '2024-01-01 00:00Z' + to_minutes(i) AS created_at
    FROM range({0}, {1}) t(i)
"""


@pytest.fixture
def gateway(tmp_path):
    with Gateway(tmp_path) as gateway:
        load_view(gateway.database, "events", ROWS_SQL.format(0, 20_000))
        yield gateway


def get_version(gateway):
    return gateway.database.get_latest_views()["events"].table


def replace_row(gateway, row_id, outputs="id AS id"):
    sql = (
        f"SELECT id AS a, 0::BIGINT AS b, * REPLACE ({outputs}) FROM ({ROWS_SQL.format(row_id, row_id + 1)})"
    )
    status = build_status("events", get_version(gateway).sequence + 1)
    apply_delta(gateway.database, status, build_keys([row_id]), [duckdb.sql(sql).to_arrow_table()])


def explain_scan(connection, sql):
    return connection.execute(f"EXPLAIN {sql}").fetchone()[0]


def warm_up(gateway, connection, sql):
    for row_id in range(100, 104):
        replace_row(gateway, row_id)
        rows = connection.execute(sql).fetchall()
    assert "from a maintained result" in explain_scan(connection, sql)
    return rows


@pytest.mark.parametrize("value", ["1e30", "1e15", "'NaN'", "'Infinity'", "1e-300"])
def test_removed_double_leaves_no_trace_in_a_sum(gateway, value):
    sql = "SELECT kind, sum(weight) FROM events GROUP BY 1 ORDER BY 1"
    with gateway.connect() as connection:
        expected_rows = warm_up(gateway, connection, sql)
        replace_row(gateway, 7, f"{value}::DOUBLE AS weight")
        [_, (_, total), _] = connection.execute(sql).fetchall()
        expected_total = expected_rows[1][1] - 7 / 8 + float(value.strip("'"))
        assert total == pytest.approx(expected_total, rel=1e-14, nan_ok=True)
        replace_row(gateway, 7)
        assert connection.execute(sql).fetchall() == expected_rows


def test_error_in_a_changed_row_fails_the_query_until_it_is_corrected(gateway):
    sql = "SELECT sum(quantity * 1000) FROM events"
    with gateway.connect() as connection:
        expected_rows = warm_up(gateway, connection, sql)
        replace_row(gateway, 7, "2000000000 AS quantity")
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            connection.execute(sql)
        replace_row(gateway, 7)
        assert connection.execute(sql).fetchall() == expected_rows


def test_open_transaction_reads_its_own_version_from_a_later_result(gateway):
    sql = "SELECT max(quantity), count(DISTINCT quantity), sum(quantity) FROM events"
    with gateway.connect() as connection, gateway.connect() as reader, reader.transaction():
        expected_rows = warm_up(gateway, connection, sql)
        reader.execute("SELECT 1 FROM events LIMIT 1")
        replace_row(gateway, 7, "500 AS quantity")
        assert connection.execute(sql).fetchall() == [(500, 98, expected_rows[0][2] + 493)]
        assert reader.execute(f"{sql} HAVING true").fetchall() == expected_rows
        assert "from a maintained result" in explain_scan(reader, sql)


def test_moving_time_range_is_answered_from_a_rollup(gateway, tmp_path):
    sql = "SELECT kind, sum(quantity) FROM events WHERE created_at > '2024-01-02 03:{}' GROUP BY 1 ORDER BY 1"
    with gateway.connect() as connection:
        for minute in range(10, 16):
            replace_row(gateway, 5000 + minute, "1 AS quantity")
            gateway.context.shortcuts = Shortcuts()
            rows = connection.execute(sql.format(minute)).fetchall()
            gateway.context.shortcuts = Shortcuts(maintains_results=False)
            assert connection.execute(f"{sql.format(minute)} LIMIT 9").fetchall() == rows
        gateway.context.shortcuts = Shortcuts()
        assert "from a rollup" in explain_scan(connection, sql.format(30))


def test_rollup_that_is_too_far_behind_waits_for_further_scans(gateway, monkeypatch):
    sql = "SELECT sum(weight) FROM events WHERE quantity > {}"
    with gateway.connect() as connection:
        assert "from a rollup" in [explain_scan(connection, sql.format(number)) for number in range(4)][-1]
        replace_row(gateway, 7)
        monkeypatch.setattr(results, "ROWS_PER_CHANGE", 10**6)
        monkeypatch.setattr(log_scans, "ROWS_PER_LOGGED_ROW", 10**6)
        plans = [explain_scan(connection, sql.format(number)) for number in range(10, 14)]
    assert ["from a rollup" in plan for plan in plans] == [False, False, False, True]


def test_delta_has_only_the_changed_rows(gateway):
    old = get_version(gateway)
    replace_row(gateway, 7)
    delta = compute_delta(old, get_version(gateway))
    assert delta.removed.max_row_count == 1
    assert len(delta.removed.selection.blocks) == len(delta.added.selection.blocks) == 1


def test_results_stay_within_their_budget(tmp_path):
    with Gateway(tmp_path, max_resident_bytes=800_000) as gateway, gateway.connect() as connection:
        load_view(gateway.database, "events", ROWS_SQL.format(0, 20_000))
        sql = "SELECT quantity, max(weight) FROM events WHERE id > {} GROUP BY 1"
        for number in range(60):
            connection.execute(f"{sql.format(0)} LIMIT {100 + number}")
            connection.execute(sql.format(number))
        assert 50_000 < get_version(gateway).results._byte_count <= 100_000
        assert "from a maintained result" in explain_scan(connection, sql.format(0))


def test_unread_result_releases_its_version(gateway, monkeypatch):
    gateway.context.shortcuts = Shortcuts(uses_change_log=False)
    with gateway.connect() as connection:
        warm_up(gateway, connection, "SELECT count(*) FROM events")
    pinned = [weakref.ref(version) for version in get_version(gateway).results.pinned_versions.values()]
    monkeypatch.setattr(result_registry, "_MAX_CHANGED_SHARE", 0.001)
    for row_id in range(40):
        replace_row(gateway, row_id)
    gc.collect()
    assert [reference() for reference in pinned] == [None]


def test_logged_result_pins_no_version_and_ends_with_its_log(gateway, monkeypatch):
    registry_object = get_version(gateway).results
    with gateway.connect() as connection:
        warm_up(gateway, connection, "SELECT kind, max(weight) FROM events GROUP BY 1")
    assert not registry_object.pinned_versions
    for name in ("_LOG_BYTES_PER_ROW", "_MIN_LOG_BYTES", "_MIN_LOGGED_VERSION_COUNT"):
        monkeypatch.setattr(result_registry, name, 0)
    for row_id in range(40):
        replace_row(gateway, row_id)
        if log := registry_object.change_log:
            log.request_rows(get_version(gateway).sequence).result()
    assert (registry_object.change_log, registry_object._stored) == (None, {})


def test_value_that_is_added_and_removed_between_two_reads_is_no_maximum(gateway):
    sql = "SELECT max(quantity), min(quantity) FROM events"
    with gateway.connect() as connection:
        assert warm_up(gateway, connection, sql) == [(96, 0)]
        for quantity in (500, -500, 99):
            replace_row(gateway, 7, f"{quantity} AS quantity")
        assert connection.execute(sql).fetchall() == [(99, 0)]
        replace_row(gateway, 7)
        assert connection.execute(sql).fetchall() == [(96, 0)]


@pytest.mark.parametrize("value", ["id", "id * kind - 9000", "(id / 8)::numeric(12, 2)"])
def test_range_of_a_number_is_answered_from_a_rollup(gateway, value):
    sql = f"SELECT kind, sum(quantity) FROM events WHERE {value} BETWEEN {{}} AND 15000 GROUP BY 1 ORDER BY 1"
    with gateway.connect() as connection:
        for low in (-4097, -4096, -1, 0, 1, 127, 128, 1000, 1023):
            replace_row(gateway, 1000, f"{low} AS quantity")
            gateway.context.shortcuts = Shortcuts()
            rows = connection.execute(sql.format(low)).fetchall()
            gateway.context.shortcuts = Shortcuts(maintains_results=False)
            assert connection.execute(f"{sql.format(low)} LIMIT 9").fetchall() == rows
        gateway.context.shortcuts = Shortcuts()
        assert "from a rollup" in explain_scan(connection, sql.format(30))


def test_extremum_of_many_rows_is_scanned_again_only_when_all_are_removed(gateway, monkeypatch):
    def count_scans(*arguments):
        scans.append(arguments)
        return recompute_extrema(*arguments)

    sql, scans = "SELECT max(quantity) FROM events WHERE id < 500", []
    monkeypatch.setattr(results, "recompute_extrema", count_scans)
    with gateway.connect() as connection:
        warm_up(gateway, connection, sql)
        maxima = []
        for row_id in range(96, 500, 97):
            replace_row(gateway, row_id, "0 AS quantity")
            maxima += connection.execute(sql).fetchone()
    assert (maxima, len(scans)) == ([96, 96, 96, 96, 95], 2)


@pytest.mark.parametrize(("function", "row_ids"), [("max", range(19_999, 19_000, -1)), ("min", range(999))])
def test_lost_extremum_is_replaced_by_a_near_one_or_a_distant_one(gateway, function, row_ids):
    sql = (
        f"SELECT kind, {function}(id) FROM events WHERE quantity >= 0 AND id % 400 < 9 GROUP BY 1 ORDER BY 1"
    )
    remaining_ids = [row_id for row_id in row_ids if row_id % 400 < 9]
    with gateway.connect() as connection:
        warm_up(gateway, connection, sql)
        for _ in range(12):
            replace_row(gateway, remaining_ids.pop(0), "-1 AS quantity")
            expected_rows = [(kind, next(i for i in remaining_ids if i % 3 == kind)) for kind in range(3)]
            assert connection.execute(sql).fetchall() == expected_rows
        assert "from a maintained result" in explain_scan(connection, sql)


def test_repeat_is_not_planned_again(gateway, monkeypatch):
    sql = "SELECT sum(quantity) FROM events WHERE kind = 1"
    with gateway.connect() as connection:
        [(total,)] = warm_up(gateway, connection, sql)
        monkeypatch.setattr(local_query, "ViewScan", None)
        for quantity in range(100):
            replace_row(gateway, 7, f"{quantity} AS quantity")
            if quantity < 70 or quantity == 99:
                assert connection.execute(sql).fetchall() == [(total - 7 + quantity,)]


@pytest.mark.parametrize(
    "condition",
    [
        "id / quantity > 300",  # The kernel divides only if the bounds of `quantity` exclude 0.
        "id + quantity > 300",
    ],
)
def test_rollup_applies_a_condition_that_needs_the_bounds_of_a_lifted_one(gateway, condition):
    sql = f"SELECT count(*) FROM events WHERE quantity > {{}} AND {condition}"
    with gateway.connect() as connection:
        counts = [connection.execute(sql.format(number)).fetchone() for number in range(8)]
        gateway.context.shortcuts = Shortcuts(maintains_results=False)
        assert counts == [connection.execute(f"{sql.format(i)} LIMIT 1").fetchone() for i in range(8)]


def test_result_is_kept_in_shared_memory(gateway):
    """The writer would otherwise copy it for each lookup, and publish no version meanwhile."""
    with gateway.connect() as connection:
        warm_up(gateway, connection, "SELECT id, sum(quantity) FROM events GROUP BY 1")
    [entry] = get_version(gateway).results._stored.values()
    groups = entry.result.data.unpack_value()[0]
    assert None not in map(get_shared_heap().find_offset, [groups.keys, groups.buckets, *groups.columns])
