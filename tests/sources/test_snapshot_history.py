"""The snapshots that lookups may use after DDL."""

from types import SimpleNamespace

from crossfeed.sources.snapshot_history import SnapshotHistory


def test_one_rejection_covers_all_snapshots_that_may_precede_the_ddl():
    history = SnapshotHistory(0, 1 << 20)
    snapshots = [
        SimpleNamespace(high_offset=n, is_open=True, is_visible=lambda ids: ids > 0) for n in range(4)
    ]
    for snapshot in snapshots[:3]:
        history.add_snapshot(snapshot)
    history.reject_snapshot("orders", snapshots[0])
    history.add_snapshot(snapshots[3])
    assert history.release_before(0) == 3
    history.reject_snapshot("orders", snapshots[1])
    assert history.release_before(0) == 3, "a retry in a late log must not postpone the start"
