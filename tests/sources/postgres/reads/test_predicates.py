import duckdb
import pyarrow as pa
import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.predicates import Comparison
from crossfeed.sources.diff import diff_table
from crossfeed.sources.session import SessionRequest
from tests.sources.postgres.history import retain_history
from tests.sources.postgres.values.test_types import CASES
from tests.sources.predicates import list_comparisons, select_passing_rows, with_predicate

pytestmark = [pytest.mark.integration, pytest.mark.slow]

WORDS = ["a", "B", "A", "a ", "é", "it's \\ 100%"]
ALL_CASES = [
    *CASES,
    ('text COLLATE "en-x-icu"', "VARCHAR", WORDS),
    ("text COLLATE ignore_case", "VARCHAR", WORDS),
    ("citext", "VARCHAR", WORDS),
    ("name", "VARCHAR", WORDS),
    ("feeling", "VARCHAR", ["sad", "très bien", "angry"]),
    ("double precision", "DOUBLE", ["-0", "0", "1e300"]),
    ("real", "FLOAT", ["0.1", "1e-45"]),
]
UNPUSHED_TYPES = ("BLOB", "INTERVAL", "JSON")


@pytest.fixture
def samples(database):
    """A session on a table with a column of every type, its position, and the table's schema and rows."""
    database.execute("""
        CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('sad', 'très bien', 'angry');
        CREATE EXTENSION hstore; CREATE TYPE pair AS (n int, m mood);
        CREATE DOMAIN feeling AS mood; CREATE DOMAIN price AS numeric(6,2) CHECK (VALUE > 0);
        CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)""")
    definitions = ", ".join(f"c{index} {case[0]}" for index, case in enumerate(ALL_CASES))
    database.execute(f"CREATE TABLE samples (id int PRIMARY KEY, {definitions})")
    for row in range(len(WORDS) + 1):
        values = [[*case[2], *[None] * 10][row] for case in ALL_CASES]
        texts = [value[0] if isinstance(value, tuple) else value and value[:100] for value in values]
        database.execute(f"INSERT INTO samples VALUES (%s{', %s' * len(texts)})", [row, *texts])
    table = database.describe("samples")
    session = database.source.open_session(SessionRequest([table]))
    while True:
        checkpoint = session.read_log(0.02).checkpoint
        start = checkpoint and session.retain_history((0, 0))
        if start and start <= checkpoint.position.log_offset:
            break
    yield session, checkpoint.position, table, session.read_page(table, b"", checkpoint.position).rows
    session.close()


def is_unmapped(column):
    return column.source_type and column.source_type.kind == "other"


def list_ids(rows):
    return sorted(rows["id"].to_pylist())


def test_comparisons_have_the_meaning_that_they_have_in_duckdb(samples):
    session, position, table, rows = samples
    with duckdb.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        for column in table.columns[1:]:
            relation = connection.from_arrow(rows).project(f"{column.name}::{column.type}::VARCHAR")
            texts = [text for (text,) in relation.fetchall() if text is not None]
            for comparison in list_comparisons(column.name, texts + ["a  "] * (column.type == "VARCHAR")):
                filtered = with_predicate(table.select_columns([column.name]), comparison)
                is_skipped = (
                    column.type in UNPUSHED_TYPES or "[" in column.type or "BC" in str(comparison.values)
                )
                expected = (
                    rows
                    if (is_skipped and comparison.values) or is_unmapped(column)
                    else select_passing_rows(filtered, rows)
                )
                assert list_ids(session.read_page(filtered, b"", position).rows) == list_ids(expected), (
                    comparison
                )


def test_keys_of_every_type_find_their_rows(samples):
    session, position, table, rows = samples
    for column in table.columns[1:]:
        for row in range(rows.num_rows):
            keys = rows.select([column.name]).slice(row, 1).drop_null()
            if keys.num_rows:
                found = list_ids(session.look_up_rows(table.select_columns([column.name]), keys, position))
                assert rows["id"][row].as_py() in found, column
                assert (
                    len(found) <= 2
                    or is_unmapped(column)
                    or column.type in ("INTERVAL", "JSON")
                    or "[" in column.type
                ), column


def test_keys_that_a_column_cannot_hold_match_nothing(samples):
    session, position, table, _ = samples
    values = {"VARCHAR": "no such value" * 9, "DATE": -(2**31) + 5, "TIMESTAMP": -(2**62), "DECIMAL(6,2)": -1}
    for column in table.columns:
        if column.type in values and not is_unmapped(column):
            keys = pa.table(
                {column.name: pa.array([values[column.type]], table.arrow_schema.field(column.name).type)}
            )
            assert session.look_up_rows(table, keys, position).num_rows == 0


def test_chunks_lookups_and_checksums_omit_rows_that_fail(orders):
    orders.execute("INSERT INTO orders VALUES (-9, 0, ''), (-1, 0, '')")
    whole = orders.describe("orders")
    table = with_predicate(
        whole, (Comparison("id", "IN", ("1",), modulus=10), Comparison("id", "IN", ("2",)))
    )
    expected_ids = sorted([2, *range(1, 100, 10)])
    with retain_history(orders, table) as replica:
        session, position = replica.session, replica.checkpoint.position
        assert sorted(key for (key,) in replica.rows["orders"]) == expected_ids
        assert list_ids(session.look_up_rows(table, pa.table({"id": [-9, 1, 2, 3]}), position)) == [1, 2]
        stored = session.look_up_rows(whole, pa.table({"id": [3, *expected_ids[1:]]}), position)
        [(changes, _)] = diff_table(orders.source, session, table, replica.checkpoint, lambda: iter([stored]))
        assert changes.rows["id"].to_pylist() == [3, 1]
        assert changes.operations.tolist() == [Operation.DELETE, Operation.UPSERT]


def test_change_of_the_predicate_continues_the_log(orders):
    with orders.replicate("orders") as replica:
        orders.execute("UPDATE orders SET amount = 0")
        replica.tables["orders"] = with_predicate(replica.tables["orders"], Comparison("id", "<", ("5",)))
        replica.reopen()
        replica.catch_up()
        assert {key: row["amount"] for (key,), row in replica.rows["orders"].items()} == {
            1: 0,
            2: 0,
            3: 0,
            4: 0,
        }


def test_profile_describes_the_columns_and_the_predicate(database):
    database.execute("""
        CREATE TABLE items (id int8 PRIMARY KEY, owner int8, price numeric(12,2), code varchar(3), other int);
        CREATE INDEX ON items (owner, price); CREATE INDEX ON items (other) WHERE other > 0;
        INSERT INTO items SELECT n, n, 1, 'abc', 1 FROM generate_series(1, 1000) AS n""")
    table = database.describe("items")
    profile = database.source.profile_table(with_predicate(table, Comparison("owner", "<=", ("20",))))
    assert (profile.selectivity, profile.history_seconds, profile.has_partial_updates) == (0.02, 900, True)
    assert profile.indexed_columns == {"id", "owner"}
    assert not database.source.profile_table(table.select_columns(["owner", "price"])).has_partial_updates
    assert database.source.profile_table(table.select_columns(["owner"])).row_size == 31
