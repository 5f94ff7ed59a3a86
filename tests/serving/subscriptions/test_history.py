"""Loads of the versions from which subscriptions resume."""

from threading import Event
from types import SimpleNamespace

import pytest

from crossfeed.model.status import SnapshotId
from crossfeed.serving.subscriptions.history import SubscriptionHistory
from crossfeed.storage.manifest import ManifestRef


class RecordedHistory(SubscriptionHistory):
    """A load waits for `can_load`, and yields the version and each target's sequence. Sequence 99 fails."""

    def __init__(self):
        super().__init__(None, None, 600)
        self.loads, self.is_loading, self.can_load = [], Event(), Event()

    def _load_versions(self, statuses, version):
        self.loads.append(version)
        self.is_loading.set()
        self.can_load.wait()
        for status in statuses:
            if (sequence := ManifestRef(*status.manifest).sequence) == 99:
                raise ValueError
            yield version, sequence

    def request_load(self, version, sequence):
        return self.load_versions(
            SimpleNamespace(snapshot_id=SnapshotId(1, sequence), manifest=(sequence, "", 1)), version
        )


def test_waiting_resumptions_share_a_load_and_canceled_ones_cause_none():
    history = RecordedHistory()
    first = history.request_load(1, 5)
    history.is_loading.wait()
    assert history.request_load(2, 5).cancel()
    failing, *shared = (history.request_load(3, sequence) for sequence in (99, 7, 6, 7))
    history.can_load.set()
    assert [load.result() for load in (first, *shared)] == [(1, 5), (3, 7), (3, 6), (3, 7)]
    with pytest.raises(ValueError):
        failing.result()
    assert history.loads == [1, 3]
