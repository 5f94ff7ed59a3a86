"""The change data feed, as delta-rs reads it."""

from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from deltalake.exceptions import DeltaError

from crossfeed.export.data_files import FileLimits
from crossfeed.export.exporter import TableExporter
from tests.export.readers import READERS, count_text_rows, open_table, read_history
from tests.export.views import RandomView

pytestmark = pytest.mark.integration


def read_changes(export, first_version, last_version=None):
    """Return the inserted and the deleted rows."""
    rows = pa.table(open_table(export).load_cdf(first_version, last_version).read_all())
    plain_types = {pa.string_view(): pa.string(), pa.binary_view(): pa.binary()}
    rows = rows.cast(pa.schema((item.name, plain_types.get(item.type, item.type)) for item in rows.schema))
    types = rows["_change_type"].cast(pa.string())
    rows = rows.select([name for name in rows.column_names if not name.startswith("_")])
    return [count_text_rows(rows.filter(pc.equal(types, name))) for name in ("insert", "delete")]


def test_changes_lead_from_each_retained_version_to_the_next(storage, export):
    view, now = RandomView(storage), 0.0
    export = export.model_copy(update={"change_data_feed": True})
    exporter = TableExporter(storage, "view", export, 0, FileLimits(200), *[lambda: now] * 2)
    view.commit_changes(500)
    exporter.export_latest_version()
    assert read_changes(export, 0) == [count_text_rows(view.expected[view.version]), {}]
    for step in range(14):
        now += 60
        view.commit_changes(10, 60, 10, changed_customer=step % 5 if step % 3 == 0 else None)
        exporter.export_latest_version()

    history = read_history(export)
    assert min(history) > 0 and "OPTIMIZE" in {entry["operation"] for entry in open_table(export).history()}
    rows = count_text_rows(view.expected[history[min(history)]["version"]])
    for number in sorted(history)[1:]:
        inserted, deleted = read_changes(export, number, number)
        assert deleted <= rows and deleted.total() < rows.total()
        rows = rows - deleted + inserted
        assert rows == count_text_rows(view.expected[history[number]["version"]])
    for read_rows in READERS:
        assert count_text_rows(read_rows(export)) == rows


def test_read_across_a_lost_file_fails(storage, export):
    view, export = RandomView(storage), export.model_copy(update={"change_data_feed": True})
    exporter = TableExporter(storage, "view", export, 0)
    for step in range(3):
        view.commit_changes(50, 5 * step)
        exporter.export_latest_version()
        if step == 0:
            next(Path(export.url).glob("part-*")).unlink()
    with pytest.raises(DeltaError, match=r"(?i)change data"):
        read_changes(export, 1)
    assert read_changes(export, 2)[0].total() >= 50
