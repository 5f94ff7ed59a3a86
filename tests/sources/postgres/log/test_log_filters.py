import itertools

import pyarrow as pa
import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.errors import LogGapError
from crossfeed.model.predicates import Comparison
from crossfeed.sources.postgres.schema.publication_filters import update_filters
from tests.sources.postgres.database import create_postgres_source
from tests.sources.postgres.history import index_rows, retain_history
from tests.sources.postgres.reads.test_lookups import create_items, write_random_transaction
from tests.sources.predicates import with_predicate

pytestmark = pytest.mark.integration

IS_EVEN = Comparison("id", "IN", ("0",), modulus=2)
HAS_LOW_OWNER = Comparison("owner", "<", ("5",))


@pytest.fixture(autouse=True)
def require_filters(database):
    database.require_version(15)


def fetch_filter(database):
    return database.execute("SELECT attnames, rowfilter FROM pg_publication_tables").fetchone()


def test_failing_inserts_are_omitted_and_failing_updates_become_deletes(orders):
    with orders.replicate(
        with_predicate(orders.describe("orders"), Comparison("amount", "<", ("3",)))
    ) as replica:
        orders.execute("""
            INSERT INTO orders VALUES (101, 9, 'a'), (102, NULL, 'b'), (103, 0, 'c');
            UPDATE orders SET amount = 9 WHERE id = 1; UPDATE orders SET id = 104, amount = 9 WHERE id = 2;
            UPDATE orders SET amount = 0 WHERE id = 5""")
        batches = (replica.session.read_log(0.05) for _ in itertools.count())
        changes = next(batch.changes["orders"] for batch in batches if batch.changes)
    rows = [tuple(row.values()) for row in changes.rows.to_pylist()]
    assert rows == [(103, 0, "c"), (1, None, None), (2, None, None), (5, 0, "note 5")]
    assert (changes.operations == Operation.DELETE).tolist() == [False, True, True, False]
    assert fetch_filter(orders) == (["id", "amount", "note"], None)


@pytest.mark.parametrize(
    ("identity", "columns", "published_count", "filtered_columns"),
    [
        ("DEFAULT", ["owner"], 2, ["id"]),
        ("DEFAULT", ["owner", "body"], 3, []),
        ("FULL", ["owner", "body"], 4, ["id", "owner"]),
    ],
)
def test_filtered_publication_keeps_writes_working_and_needed_rows_exact(
    database, identity, columns, published_count, filtered_columns
):
    create_items(database)
    database.execute(f"ALTER TABLE items REPLICA IDENTITY {identity}")
    whole = database.describe("items").select_columns(columns)
    # A `Replica` cannot look up a row that begins to pass by a partial update.
    has_partial_updates = "body" in columns and identity == "DEFAULT"
    table = with_predicate(
        whole, *([Comparison("id", ">=", ("0",))] if has_partial_updates else [IS_EVEN, HAS_LOW_OWNER])
    )
    source = create_postgres_source(database.url, filter_publication=True)
    with retain_history(database, table, source=source) as replica:
        names, row_filter = fetch_filter(database)
        assert len(names) == published_count
        assert [name for name in ("id", "owner") if name in (row_filter or "")] == filtered_columns
        for _ in range(5):
            for _ in range(20):
                write_random_transaction(database.connection)
            replica.catch_up()
            rows = database.read_rows(table)
            needed = {
                key: row
                for key, row in rows.items()
                if has_partial_updates or (row["id"] % 2 == 0 and row["owner"] in range(5))
            }
            assert replica.rows["items"] == needed
            keys = pa.table({"id": pa.array(range(100), pa.int32())})
            found = index_rows(table, replica.session.look_up_rows(whole, keys, replica.checkpoint.position))
            assert found.keys() >= needed.keys() and found == {key: rows[key] for key in found}


def test_filter_follows_the_views_without_a_gap(orders):
    whole = orders.describe("orders")
    source = create_postgres_source(orders.url, filter_publication=True)
    with orders.replicate(with_predicate(whole.select_columns([]), IS_EVEN), source=source) as replica:
        orders.execute("UPDATE orders SET amount = 0")
        replica.tables["orders"] = whole.select_columns(["amount"])
        replica.reopen()
        replica.reopen()  # The first session has replaced the filter, and stored no checkpoint.
        replica.backfill()
        orders.execute("ALTER TABLE orders ALTER amount SET NOT NULL; UPDATE orders SET amount = id")
        orders.assert_replicated(replica)
        assert fetch_filter(orders) == (["id", "amount"], None)
        replica.source = orders.source
        replica.reopen()
        orders.assert_replicated(replica)
        assert fetch_filter(orders) == (["id", "amount", "note"], None)


def test_filter_that_another_client_has_replaced_is_a_gap(orders):
    source = create_postgres_source(orders.url, filter_publication=True)
    with orders.replicate(with_predicate(orders.describe("orders"), IS_EVEN), source=source) as replica:
        orders.execute(f"ALTER PUBLICATION {orders.object_name} SET TABLE orders WHERE (id < 5)")
        with pytest.raises(LogGapError, match="removed from its publication"):
            replica.catch_up()


@pytest.mark.parametrize("is_attached_later", [False, True])
def test_filter_of_a_partition_does_not_hide_changes_from_its_parent(orders, is_attached_later):
    attach_statement = "ALTER TABLE parent ATTACH PARTITION orders DEFAULT"
    orders.execute("CREATE TABLE parent (LIKE orders INCLUDING ALL) PARTITION BY RANGE (id)")
    if not is_attached_later:
        orders.execute(attach_statement)
    source = create_postgres_source(orders.url, filter_publication=True)
    partition = with_predicate(orders.describe("orders").select_columns([]), IS_EVEN)
    parent = orders.describe("parent").select_columns([])
    with orders.replicate(parent, partition, source=source) as replica:
        if is_attached_later:
            orders.execute(attach_statement)
            with pytest.raises(LogGapError, match="row filter"):
                replica.catch_up()
            replica.table_gaps = {}
            replica.reopen()
            replica.backfill()
            assert set(replica.table_gaps) == {"parent"}
        orders.execute("DELETE FROM parent WHERE id < 10")
        replica.catch_up()
        assert replica.rows["parent"] == orders.read_rows(parent)


def test_filter_that_a_fenced_capture_sets_is_a_gap(orders):
    source = create_postgres_source(orders.url, filter_publication=True)
    table = orders.describe("orders").select_columns(["amount"])
    with orders.replicate(table, source=source) as replica:
        with source._connect() as connection:
            update_filters(connection, [with_predicate(table, IS_EVEN)], ())
        orders.execute("DELETE FROM orders")
        with pytest.raises(LogGapError, match="row filter"):
            replica.catch_up()
        replica.table_gaps = {}
        replica.reopen()
        replica.catch_up()
        assert list(replica.table_gaps) == ["orders"]
        assert fetch_filter(orders) == (["id", "amount"], None)
