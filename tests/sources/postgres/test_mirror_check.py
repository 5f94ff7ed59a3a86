"""Which logged writes excuse a difference between a mirror and its table."""

from contextlib import closing
from types import SimpleNamespace

import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.cluster.verification.database import open_scratch_database
from crossfeed.cluster.verification.mirror_check import MirrorCheck
from crossfeed.cluster.verification.needed_rows import define_needed_rows
from crossfeed.planner.reductions import ReductionFinder
from crossfeed.planner.sandbox import Sandbox
from tests.planner.catalog import plan_sql
from tests.sources.replica import Replica

INSERT_SQL = "INSERT INTO events VALUES (1, 0), (1, 0)"
DELETE_SQL = "DELETE FROM events WHERE ctid IN (SELECT ctid FROM events LIMIT 2)"
REWRITE_SQL = "UPDATE events SET amount = amount + 1"


class RecordingReplica(Replica):
    """Keeps the logged changes, and stands for a `LogCopy`."""

    def __init__(self, source, table):
        super().__init__(source, [table])
        self._changes = []

    def fetch_position(self):
        return self.checkpoint.position

    def wait_until(self, cursor, has_reached, stall_timeout):
        self.read_until(lambda: has_reached(self.checkpoint), stall_timeout)

    def read_changes(self, cursor, table_name):
        return iter(self._changes)

    def _apply_changes(self, table, changes):
        self._changes.append(changes)


@pytest.fixture
def list_differences(database, tmp_path):
    def compare_mirror(view_sql, mirror_rows, write_sql="SELECT", path="mirror"):
        """Return the reported rows. `write_sql` runs between the mirror's position and the first read."""
        plan = plan_sql(view_sql, [database.source.describe_table(["events"])])
        [mirror] = plan.mirrors
        with closing(Sandbox()) as sandbox:
            mirror = replace(mirror, predicate=ReductionFinder(plan, sandbox).find_predicate(mirror))
        rows = pa.Table.from_pylist(mirror_rows, mirror.table.arrow_schema)
        version = SimpleNamespace(record=SimpleNamespace(get_access_path=lambda _: path))
        with (
            RecordingReplica(database.source, mirror.table) as log,
            open_scratch_database(tmp_path) as scratch,
        ):
            log.read_until(lambda: True)
            database.execute(write_sql)
            check = MirrorCheck(scratch, database.source, define_needed_rows(scratch, plan, mirror, version))
            differences = check.find_differences(lambda: iter([rows]), None, log, 60)
        return [example for difference in differences for example in difference.examples]

    return compare_mirror


@pytest.mark.parametrize(
    ("source_count", "mirror_count", "write_sql"),
    [
        (10, 10, INSERT_SQL),
        (10, 10, DELETE_SQL),
        (10, 10, "UPDATE events SET kind = NULL"),
        (0, 0, f"{INSERT_SQL}; {INSERT_SQL}; {DELETE_SQL}"),
        (10, 9, REWRITE_SQL),
        (10, 9, INSERT_SQL),
        (10, 11, DELETE_SQL),
        (10, 0, DELETE_SQL),
        (2, 3, DELETE_SQL),
        (10, 13, INSERT_SQL),
        pytest.param(
            10,
            9,
            f"{INSERT_SQL}; {DELETE_SQL}",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a read has no log position"),
        ),
    ],
)
def test_copy_count_is_reported_only_if_it_is_wrong(
    source_count, mirror_count, write_sql, database, list_differences
):
    database.execute(f"""
        CREATE TABLE events AS SELECT 1 AS kind, 0 AS amount FROM generate_series(1, {source_count});
        ALTER TABLE events REPLICA IDENTITY FULL""")
    examples = list_differences("SELECT kind FROM erp.events", [{"kind": 1}] * mirror_count, write_sql)
    assert [example.partition(":")[0] for example in examples] == ["kind = 1"] * (
        mirror_count != source_count
    )


@pytest.mark.parametrize(
    "kind",
    [
        1,
        pytest.param(
            0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the read omits the row")
        ),
    ],
)
def test_wrong_value_in_a_prefiltered_mirror_is_reported(kind, database, list_differences):
    """A stored row that fails the predicate keeps its wrong value if a partial update lets it pass."""
    database.execute(f"""
        CREATE TABLE events (id int PRIMARY KEY, kind int, amount int);
        INSERT INTO events VALUES (1, {kind}, 5)""")
    sql, rows = "SELECT * FROM erp.events WHERE kind = 1", [{"id": 1, "kind": kind, "amount": 4}]
    expected = ["id = 1: amount is 4 in the mirror and 5 in the source"]
    assert list_differences(sql, rows, path="prefilter") == expected
