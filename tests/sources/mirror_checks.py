"""`MirrorCheck` of given rows against a live source, without a pipeline."""

from contextlib import closing, contextmanager
from types import SimpleNamespace

import pyarrow as pa
from msgspec.structs import replace

from crossfeed.model.errors import TransientError
from crossfeed.planner.reductions import ReductionFinder
from crossfeed.planner.sandbox import Sandbox
from crossfeed.verification.database import open_scratch_database
from crossfeed.verification.mirror_check import MirrorCheck
from crossfeed.verification.needed_rows import define_needed_rows
from tests.planner.catalog import plan_sql
from tests.sources.replica import Replica


class RecordingReplica(Replica):
    """Keeps the logged changes, and stands for a `LogCopy`."""

    def __init__(self, source, table):
        super().__init__(source, [table])
        self._changes = []

    def fetch_position(self):
        return self.checkpoint.position

    def wait_until(self, cursor, has_reached, stall_timeout):
        if not self.is_stopped:
            self.read_until(lambda: has_reached(self.checkpoint), stall_timeout)
        elif not has_reached(self.checkpoint):
            raise TransientError("capture has not advanced")
        return self.checkpoint, len(self._changes)

    def read_changes(self, cursor, table_name, end_sequence=None):
        return iter(self._changes[:end_sequence])

    def _apply_changes(self, table, changes):
        self._changes.append(changes)


@contextmanager
def open_mirror_check(source, table_name, view_sql, mirror_rows, path, directory):
    """Yield a function that returns the reported rows. The mirror's position precedes the block."""

    def list_examples(is_capture_stopped=False):
        log.is_stopped = is_capture_stopped
        with open_scratch_database(directory) as scratch:
            check = MirrorCheck(scratch, source, define_needed_rows(scratch, plan, mirror, version))
            differences = check.find_differences(lambda: iter([rows]), None, log, 60)
        return [example for difference in differences for example in difference.examples]

    plan = plan_sql(view_sql, [source.describe_table([table_name])])
    [mirror] = plan.mirrors
    with closing(Sandbox()) as sandbox:
        mirror = replace(mirror, predicate=ReductionFinder(plan, sandbox).find_predicate(mirror))
    rows = pa.Table.from_pylist(mirror_rows, mirror.table.arrow_schema)
    version = SimpleNamespace(record=SimpleNamespace(get_access_path=lambda _: path))
    with RecordingReplica(source, mirror.table) as log:
        log.read_until(lambda: True)
        yield list_examples
