import pytest

from crossfeed.model.errors import ConfigError, LogGapError
from tests.sources.checksum_checks import assert_nothing_is_fetched, read_table
from tests.sources.postgres.database import LARGE_TEXT
from tests.sources.replica import Replica

pytestmark = pytest.mark.integration

CREATE_CHILD = "CREATE TABLE new (PRIMARY KEY (id)) INHERITS (orders, old)"


@pytest.fixture
def family(orders):
    """`orders` has a child with the same keys and another column order."""
    orders.execute(f"""
        CREATE TABLE old (extra int, note text, amount int, id bigint PRIMARY KEY);
        INSERT INTO old SELECT 0, {LARGE_TEXT}, -n, n FROM generate_series(1, 50) AS n;
        ALTER TABLE old INHERIT orders""")
    return orders


def test_equal_keys_of_children_stay_apart_during_a_backfill(family):
    with Replica(family.source, [family.describe("orders")], chunk_row_count=25) as replica:
        replica.backfill(lambda: family.execute("UPDATE orders SET id = -id WHERE id % 7 = 0"))
        family.execute("DELETE FROM ONLY orders WHERE id < 5; UPDATE old SET amount = 0")
        family.assert_replicated(replica)


def test_children_join_and_leave_without_a_gap(family):
    with family.replicate("orders") as replica:
        for statement in [
            f"{CREATE_CHILD}; INSERT INTO new VALUES (1, 1, 'a')",
            "TRUNCATE ONLY orders",
            "DROP TABLE new",
            "CREATE TABLE new (PRIMARY KEY (id)) INHERITS (orders)",
            "INSERT INTO new VALUES (1), (2)",
            "ALTER TABLE old NO INHERIT orders; DELETE FROM old WHERE id < 9",
            "DELETE FROM old WHERE id = 9; ALTER TABLE old INHERIT orders",
            "TRUNCATE orders",
        ]:
            family.execute(f"{statement}; UPDATE orders SET amount = amount + 1")
            family.assert_replicated(replica)


def test_child_is_added_between_sessions(family):
    with family.replicate("orders") as replica:
        family.execute(f"{CREATE_CHILD}; INSERT INTO new VALUES (1, 1, 'a')")
        for _ in range(2):
            replica.reopen()
            family.execute("UPDATE orders SET amount = amount + 1")
            family.assert_replicated(replica)


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        ("CREATE TABLE new () INHERITS (orders)", "lacks its key"),
        (f"{CREATE_CHILD}; ALTER TABLE new REPLICA IDENTITY NOTHING", "would fail its updates"),
        ("ALTER PUBLICATION {0} DROP TABLE old; ALTER PUBLICATION {0} ADD TABLE old", "removed from its pub"),
    ],
)
def test_child_with_unlogged_changes_stops_capture_and_stays_writable(family, statement, cause):
    with family.replicate("orders") as replica:
        head = replica.session.fetch_head()
        family.execute(statement.format(family.object_name))
        with pytest.raises((ConfigError, LogGapError), match=cause):
            replica.catch_up()
        assert replica.checkpoint.position.log_offset <= head
        family.execute("UPDATE orders SET amount = 0")


def test_checksums_match_across_children(family):
    table = family.describe("orders")
    rows = read_table(family.source, table)
    assert rows.num_rows == 150
    assert_nothing_is_fetched(family.source, table, rows)


def test_published_grandchild_joins_without_a_new_relation_message(family):
    family.execute("""
        CREATE TABLE archive (LIKE orders INCLUDING ALL);
        CREATE TABLE grandchild (id bigint PRIMARY KEY, extra int, note text, amount int);
        ALTER TABLE grandchild INHERIT archive""")
    with family.replicate("orders", "grandchild") as replica:
        for statement in [
            "INSERT INTO grandchild VALUES (1, 7001, 'a', 10)",
            "ALTER TABLE archive INHERIT orders",
            "UPDATE orders SET amount = amount + 1",
        ]:
            family.execute(statement)
            family.assert_replicated(replica)


def test_former_child_leaves_the_publication_unless_it_is_captured(family):
    family.execute("CREATE TABLE kept (PRIMARY KEY (id)) INHERITS (orders)")
    family.execute("CREATE TABLE captured (PRIMARY KEY (id)) INHERITS (orders)")
    with family.replicate("orders", "captured") as replica:
        family.execute("ALTER TABLE old NO INHERIT orders; ALTER TABLE captured NO INHERIT orders")
        replica.catch_up()
        family.execute("ALTER TABLE old DROP CONSTRAINT old_pkey; INSERT INTO captured VALUES (1)")
        assert family.execute("UPDATE old SET amount = 0").rowcount == 50
        family.assert_replicated(replica)


def test_locked_former_children_share_one_lock_timeout(family):
    names = [f"child_{index}" for index in range(30)]
    for name in [*names, "unlocked"]:
        family.execute(f"CREATE TABLE {name} (PRIMARY KEY (id)) INHERITS (orders)")
    with family.replicate("orders") as replica, family.connect() as archival:
        family.execute(";".join(f"ALTER TABLE {name} NO INHERIT orders" for name in [*names, "unlocked"]))
        # With a timeout for each child, the server would end this transaction before the last one.
        archival.execute("SET idle_in_transaction_session_timeout = '60s'")
        archival.execute(f"BEGIN; LOCK {', '.join(names)} IN SHARE MODE")
        replica.catch_up()
        statement = "SELECT array_agg(prrelid::regclass::text) FROM pg_publication_rel"
        assert set(family.fetch_value(statement)) == {"orders", "old", *names}
