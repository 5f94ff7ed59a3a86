"""A stream's batches are bounded by their own bytes."""

from crossfeed.model.plan import InputColumn
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.scan.scan import Scan
from tests.serving.store.reference import ComparedTable, build_relation


def test_rows_that_refer_to_one_long_value_are_split(context, pool):
    table = ComparedTable(context, pool, StoredView(build_relation("fact", terms="VARCHAR"), ()))
    table.change_rows("fact", insert_query="SELECT i, nullif(i % 6000, 7)::VARCHAR FROM range(60000) t(i)")
    table.change_rows("fact", insert_query="SELECT 20 * i, repeat('x', 20000) FROM range(3000) t(i)")
    stream = Scan(context, table.version).read_rows([InputColumn(0, "terms")])
    sizes = [(len(batch), batch.nbytes) for batch in stream.read_batches()]
    assert sum(row_count for row_count, _ in sizes) == 60000
    assert max(byte_count for _, byte_count in sizes) < 17 << 20
