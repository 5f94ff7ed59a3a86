"""State that outlives a statement behaves as in PostgreSQL, and is released with its session."""

import gc
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

from crossfeed.serving.sessions.executor import MAX_PORTAL_COUNT
from crossfeed.serving.wire import results
from tests.serving.gateway import FREIGHT_SQL, Gateway, load_view
from tests.waiting import wait_until

pytestmark = pytest.mark.integration

LARGE_RESULT_SQL = "SELECT a.order_id * 1000 + b.order_id FROM freight a, freight b"


@pytest.mark.parametrize("table", ["freight", "(VALUES (1)) t"])
@pytest.mark.parametrize(
    ("definition", "use"), [("DECLARE c CURSOR FOR", "FETCH c"), ("PREPARE p AS", "EXECUTE p")]
)
def test_literals_keep_their_value_after_set(connection, table, definition, use):
    outputs = (
        "(timestamptz '2024-01-02')::text, '01/02/2024'::date::text, ('{2024-01-02}'::timestamptz[])[1]::text"
    )
    connection.execute(f"BEGIN; {definition} SELECT {outputs} FROM {table} LIMIT 1")
    connection.execute("SET TimeZone = 'Asia/Tokyo'; SET DateStyle = DMY")
    assert connection.execute(use).fetchone() == (
        "2024-01-02 09:00:00+09",
        "2024-01-02",
        "2024-01-02 09:00:00+09",
    )


def test_cursor_parameter_keeps_its_value_after_set(connection):
    connection.execute("BEGIN")
    connection.execute("DECLARE c CURSOR FOR SELECT %s::timestamptz::text FROM freight", ["2024-01-02"])
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    assert connection.execute("FETCH c").fetchone() == ("2024-01-02 09:00:00+09",)


def test_setting_of_another_connection_is_null(shared_gateway, connection):
    with shared_gateway.connect() as other:
        other.execute("SET app.customer = '7'; SELECT 1")
    assert connection.execute("SELECT current_setting('app.customer', true)").fetchone() == (None,)


def test_now_is_the_start_of_a_chained_transaction(connection):
    connection.execute("BEGIN; COMMIT AND CHAIN")
    chained_at = time.time()
    now, quoted_now = connection.execute('SELECT now(), "now"()').fetchone()
    assert now.timestamp() <= chained_at
    assert quoted_now == now


def test_chain_needs_a_transaction(connection):
    with pytest.raises(psycopg.errors.NoActiveSqlTransaction):
        connection.execute("COMMIT AND CHAIN")


def test_rollback_to_closes_only_later_cursors(connection):
    connection.execute("BEGIN; DECLARE a CURSOR FOR SELECT 1; SAVEPOINT s; DECLARE b CURSOR FOR SELECT 2")
    connection.execute("ROLLBACK TO s; DECLARE b CURSOR FOR SELECT 3")
    assert [connection.execute(f"FETCH {name}").fetchone() for name in "ab"] == [(1,), (3,)]


def test_time_between_fetches_does_not_count_for_the_timeout(connection):
    connection.execute("SET statement_timeout = '3s'; BEGIN")
    connection.execute(
        "DECLARE c CURSOR FOR SELECT repeat('x', 10000) FROM generate_series(1, 1000); FETCH c"
    )
    time.sleep(3.2)
    assert connection.execute("MOVE ALL c").statusmessage == "MOVE 999"
    assert connection.execute("SELECT current_setting('statement_timeout')").fetchone() == ("3s",)


def test_session_can_have_the_documented_number_of_cursors(connection):
    connection.execute("BEGIN")
    for index in range(MAX_PORTAL_COUNT):
        connection.execute(f"DECLARE c{index} CURSOR FOR SELECT {index}")
    assert connection.execute(f"FETCH c{index}").fetchone() == (index,)


def count_spool_files(gateway):
    directory, paths = str(gateway.database.cache_directory), []
    for link in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):  # Another thread has closed the descriptor.
            paths.append(str(link.readlink()))
    return sum(path.startswith(directory) and path.endswith("(deleted)") for path in paths)


def test_cursor_file_is_removed_with_its_session(gateway):
    gc.disable()
    try:
        with gateway.connect() as connection:
            connection.execute(f"BEGIN; DECLARE c CURSOR FOR {LARGE_RESULT_SQL}; FETCH c; SELECT 1")
            assert count_spool_files(gateway) == 1
            connection.close()
        wait_until(lambda: not count_spool_files(gateway))
    finally:
        gc.enable()


def test_longest_idle_cursor_moves_to_disk(tmp_path, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.idle_streams._STREAM_BYTES", 2**60)
    with Gateway(tmp_path) as gateway:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        with gateway.connect() as first, gateway.connect() as second:
            for connection in (first, second):
                connection.execute(f"BEGIN; DECLARE c CURSOR FOR {LARGE_RESULT_SQL} ORDER BY 1; FETCH c")
            wait_until(lambda: count_spool_files(gateway) == 1)
            for connection in (first, second):
                assert connection.execute("FETCH c").fetchone() == (1,)
                assert connection.execute("MOVE ALL c").statusmessage == "MOVE 999998"


def test_idle_cursor_has_no_timeout_and_resumes_while_it_moves_to_disk(gateway, monkeypatch):
    def write_slowly(file, chunk):
        time.sleep(0.2)
        written_sizes.append(len(chunk))
        return write_chunk(file, chunk)

    written_sizes, write_chunk = [], results._write_chunk
    monkeypatch.setattr(results, "_write_chunk", write_slowly)
    monkeypatch.setattr("crossfeed.serving.idle_streams._STREAM_BYTES", 2**60)
    with gateway.connect() as first, gateway.connect() as second:
        for connection in (first, second):
            sql = "SELECT n, repeat('x', 1000) FROM freight, generate_series(1, 1000000) n"
            connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}; FETCH c; SET statement_timeout = '2s'")
        wait_until(lambda: len(written_sizes) > 15)
        first.execute("RESET statement_timeout")
        assert first.execute("MOVE 100000 c").statusmessage == "MOVE 100000"


def test_paused_spool_keeps_the_order_of_rows(tmp_path):
    stream = results.RowStream(pa.array([0, 1]), (pa.array([index]) for index in range(2, 9)))
    stream.spool_rows(tmp_path, iter([False, False, True]).__next__)
    values = [stream.take_rows(1)[0].as_py()]
    stream.spool_rows(tmp_path)
    while len(rows := stream.take_rows(None)):
        values += rows.to_pylist()
    assert values == list(range(9))


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT {late}, count(*) FROM {events} GROUP BY {late} ORDER BY 1", [(False, 1), (True, 1)]),
        ("SELECT DISTINCT {late} FROM {events} ORDER BY {late}", [(False,), (True,)]),
        ("SELECT 'é', id, {late} FROM {events} ORDER BY {late} DESC, id LIMIT 1", [("é", 2, True)]),
        (
            "SELECT {named}, {late} FROM {events} GROUP BY {late}, {named} ORDER BY 2",
            [(True, False), (False, True)],
        ),
        ("SELECT DISTINCT at > 'now' FROM {events} ORDER BY at > 'now'", [(False,)]),
    ],
)
def test_repeated_literal_keeps_its_value_after_set(connection, query, expected):
    events = (
        "(VALUES (1, timestamptz '2024-01-02 15:00+00', '2024-01-02 11:00'), "
        "(2, '2024-01-02 17:00+00', '')) e(id, at, name)"
    )
    query = query.format(events=events, late="at > '2024-01-02 11:00'", named="name = '2024-01-02 11:00'")
    connection.execute(f"SET TimeZone = 'America/New_York'; PREPARE p AS {query}")
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    assert connection.execute("EXECUTE p").fetchall() == expected


@pytest.mark.parametrize("clause", ["GROUP BY", "ORDER BY"])
def test_literal_with_two_spellings_is_refused_after_set(connection, clause):
    late = "day::timestamptz > '2024-01-02 11:00{}'"
    connection.execute(f"PREPARE p AS SELECT {late.format('')} FROM freight {clause} {late.format(':00')}")
    connection.execute("SET DateStyle = DMY; EXECUTE p; SET TimeZone = 'Asia/Tokyo'")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="spelling"):
        connection.execute("EXECUTE p")


@pytest.mark.parametrize("table", ["freight", "(VALUES (1)) t"])
@pytest.mark.parametrize(
    ("definition", "use"), [("DECLARE c CURSOR FOR", "FETCH c"), ("PREPARE p AS", "EXECUTE p")]
)
def test_clock_words_keep_their_time_zone_after_set(connection, table, definition, use):
    query = f"SELECT 'today'::timestamptz, 'tomorrow'::date, 'now'::timestamp FROM {table} LIMIT 1"
    connection.execute(f"BEGIN; SET TimeZone = 'Etc/GMT+12'; {definition} {query}")
    expected = connection.execute(query).fetchone()
    connection.execute("SET TimeZone = 'Etc/GMT-13'")
    assert connection.execute(use).fetchone() == expected


def test_clock_word_of_type_text_is_read_at_execution(connection):
    connection.execute("BEGIN; PREPARE p AS SELECT 'now'::text::timestamp = localtimestamp")
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    assert connection.execute("EXECUTE p").fetchone() == (True,)


@pytest.mark.parametrize("table", ["freight", "(VALUES (1)) t"])
@pytest.mark.parametrize(
    "literal", [r"E'n\x6fw'", r"e'\tnow'", r"U&'n\006fw'", "U&'n!006fw' UESCAPE '!'", "'no'\n'w'"]
)
def test_word_written_with_an_escape_has_the_time_of_the_transaction(connection, table, literal):
    outputs = f"{literal}::timestamptz = now(), timestamptz {literal} = now(), right({literal}, 3)"
    with connection.transaction():
        assert connection.execute(f"SELECT {outputs} FROM {table}").fetchone() == (True, True, "now")


@pytest.mark.parametrize(
    "document", [r"""E'{"at": "n\x6fw"}' """, r"""'{"at": "n\u006fw"}' """, r"""'{"at": "\tnow"}' """]
)
def test_word_written_with_an_escape_in_a_document_is_refused(connection, document):
    sql = "SELECT at::text FROM json_to_record({}) r(at date)"
    assert connection.execute(sql.format(r"""E'{"at": "\x65p\\u006fch"}' """)).fetchone() == ("1970-01-01",)
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(sql.format(document))


@pytest.mark.parametrize("table", ["freight a, freight b", "generate_series(1, 100000)"])
@pytest.mark.parametrize("statement", ["FETCH c", "COMMIT"])
def test_started_cursor_follows_a_new_time_zone(connection, table, statement):
    def fetch_texts():
        result = connection.execute("FETCH 2 c").pgresult
        return [result.get_value(1, index) for index in range(result.nfields)]

    outputs = "timestamptz 'epoch', '{epoch,infinity}'::timestamptz[], NULL::timestamptz, '00:00:00+00'"
    connection.execute(f"BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT {outputs} FROM {table} LIMIT 30000")
    connection.execute(f"{statement}; SET TimeZone = 'Asia/Tokyo'")
    expected = [b"1970-01-01 09:00:00+09", b'{"1970-01-01 09:00:00+09",infinity}', None, b"00:00:00+00"]
    assert fetch_texts() == expected
    connection.execute("MOVE 20000 c")
    assert fetch_texts() == expected
    connection.execute("RESET TimeZone")
    assert fetch_texts()[0] == b"1970-01-01 00:00:00+00"


def start_cursor_and_set_time_zone(connection, output, table, statement="SELECT 1"):
    sql = f"SELECT {output} FROM (SELECT timestamptz 'epoch' AS at, 7 AS n FROM {table}) events"
    connection.execute(f"BEGIN; DECLARE c CURSOR WITH HOLD FOR {sql}; FETCH c")
    connection.execute(f"{statement}; SET TimeZone = 'America/Lima'")


@pytest.mark.parametrize(
    ("output", "table"),
    [
        *(
            (output, "freight")
            for output in ("at::text", "at::date", "extract(hour FROM at)", "current_date")
        ),
        *(
            (output, "generate_series(1, 3)")
            for output in (
                *("events::text", "to_json(at)", "json_array(at)", "json_agg(at) OVER ()"),
                *("at < date '1970-01-01'", "(at, n) < (date '1970-01-01', 1)", "ARRAY[at]::text[]"),
                *("('1970-01-0' || n)::timestamptz", "make_timestamptz(1970, 1, n, 0, 0, 0)"),
                "current_setting('TimeZone')",
            )
        ),
    ],
)
def test_started_cursor_refuses_an_expression_of_an_earlier_time_zone(connection, output, table):
    start_cursor_and_set_time_zone(connection, output, table)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="change of TimeZone"):
        connection.execute("FETCH c")


def test_started_cursor_keeps_expressions_that_no_time_zone_changes(connection):
    outputs = "n::text, concat(n, 'x'), at < now(), at < current_timestamp, random() < 2"
    start_cursor_and_set_time_zone(connection, f"{outputs}, (at AT TIME ZONE 'UTC')::text", "freight")
    assert connection.execute("FETCH c").fetchone() == ("7", "7x", True, True, True, "1970-01-01 00:00:00")


def test_held_cursor_has_the_expressions_of_the_time_zone_of_its_commit(connection):
    start_cursor_and_set_time_zone(connection, "at::text", "freight", "COMMIT")
    assert connection.execute("FETCH c").fetchone() == ("1970-01-01 00:00:00+00",)
    connection.execute("CLOSE c; RESET TimeZone")
    start_cursor_and_set_time_zone(connection, "at::text", "freight")
    connection.execute("COMMIT; RESET TimeZone")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="change of TimeZone"):
        connection.execute("FETCH c")


def test_statement_that_sets_the_time_zone_returns_its_row(connection):
    sql = "SELECT current_setting('TimeZone'), set_config('TimeZone', 'America/Lima', false)"
    assert connection.execute(sql).fetchone() == ("UTC", "America/Lima")


def test_started_cursor_refuses_an_instant_in_a_row_value_after_a_new_time_zone(connection):
    sql = "SELECT CASE WHEN n = 3 THEN ROW(now()) ELSE ROW(n) END FROM generate_series(1, 9) n"
    connection.execute(f"DECLARE c CURSOR WITH HOLD FOR {sql}")
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    assert connection.execute("FETCH 2 c").fetchall() == [(("1",),), (("2",),)]
    for _ in range(2):  # A retry must not skip the row.
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("FETCH c")
