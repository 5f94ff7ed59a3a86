"""Garbage collection leaves other programs' files among the objects alone."""

from crossfeed.cluster.capture.retention import find_garbage
from crossfeed.cluster.coordinator.commits.garbage import GarbageTracker
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.records import CaptureRecord
from crossfeed.storage.segments import Stream

STRAY_NAMES = ["Thumbs.db", "000000000000-1.bak", "notes-old-1"]


def test_capture_ignores_stray_files():
    log = Stream("captures/erp/0/log", ((0, 1),), 1, 1)
    names = [log.get_name(0), *(f"{log.prefix}/{name}" for name in STRAY_NAMES)]
    assert find_garbage(CaptureRecord(1, log, Stream("captures/erp/0/state")), names) == names[:1]


def test_view_ignores_stray_files():
    tracker, names = GarbageTracker(1), [f"views/builds/1/{name}" for name in ["1-1-step", *STRAY_NAMES]]
    tracker.add_listing(names, Manifest(ManifestRef(), (), ()), (), 0.0)
    assert tracker.pop_garbage((), 60.0, ()) == names[:1]
