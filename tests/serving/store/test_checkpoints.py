import pytest

from crossfeed.model.errors import CacheCorruptionError
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.checkpoints import StoreCheckpoint
from crossfeed.serving.store.stored_table import StoredTable
from crossfeed.storage.records import ViewRecord
from tests.serving.store.reference import ComparedTable
from tests.serving.store.test_tables import TIER, TOTALS, VIEW, select_orders

TIERS_QUERY = "SELECT i, 120 - i, 'tier ' || i % 3 FROM range(90) t(i)"
RECORD = ViewRecord("orders", 1, 1, VIEW)


@pytest.fixture
def table(context, pool, tmp_path):
    """Has coded, hexadecimal and other strings, and two saved versions."""
    table = ComparedTable(context, pool, VIEW)
    for start, end, note in [
        (0, 900, "'a'"),
        (1000, 140_000, "md5(i::TEXT)"),
        (140_000, 141_000, "nullif(i, 140005)"),
    ]:
        table.change_rows("orders", f"hash(id1, {start}) % 9 = 0", select_orders(start, end, note=note))
        StoreCheckpoint(tmp_path / "checkpoint").save_version(RECORD, table.version)
    return table


def restart_table(table, directory):
    checkpoint = StoreCheckpoint(directory / "checkpoint")
    table.table, table.version = StoredTable(BufferPool(directory / "restarted", 2**30), VIEW), None
    checkpoint.restore_rows(checkpoint.read_version(), table.table)
    table.change_rows("tiers", insert_query=TIERS_QUERY)


def test_restored_table_has_its_rows_and_takes_further_changes(table, tmp_path):
    restart_table(table, tmp_path)
    table.check_rows()
    table.change_rows("orders", "id1 % 3 = 0", select_orders(139_000, 150_000, "i % 130"))
    table.check_rows()
    assert table.check_groups([], [TIER], TOTALS)


def test_files_of_replaced_segments_are_removed(table, tmp_path):
    table.change_rows("orders", "true", select_orders(0, 10))
    StoreCheckpoint(tmp_path / "checkpoint").save_version(RECORD, table.version)
    assert sum(path.stat().st_size for path in (tmp_path / "checkpoint").iterdir()) < 100_000


@pytest.mark.parametrize("is_description", [False, True])
def test_torn_checkpoint_is_never_used(table, tmp_path, is_description):
    for path in (tmp_path / "checkpoint").iterdir():
        if path.name.startswith("checkpoint") == is_description:
            path.write_bytes(path.read_bytes()[:-100] + bytes(100) if not is_description else b"\0" * 100)
    if is_description:
        assert StoreCheckpoint(tmp_path / "checkpoint").read_version() is None
    else:
        with pytest.raises(CacheCorruptionError):
            restart_table(table, tmp_path)
