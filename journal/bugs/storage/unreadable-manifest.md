# STOP-18: one view's unreadable manifest stopped all views

The independent tester of storage moved one view's manifests away. A restarted coordinator read all manifests before it
maintained any view, failed, and became a standby again, indefinitely.

A `ViewStore` now keeps its `load_error`, and only that view's maintainer waits. The coordinator still steps down if the whole
store is unreachable or lacks the marker. A manifest, layer, seed or backfill chunk that stays missing or corrupt for 15 s
(`coordinator/lost_objects.py`) has its build replaced as by `verify --repair`. A donor that no compactor can read gives an
empty seed, and repair fetches the rows.

Cost: a view whose objects are moved away for more than 15 s is rebuilt from its sources.
The first version also made an unpublished build its successor's donor, which ended the coordinator: donors must be published. Such a build now starts again.
Tests: `tests/system/rebuild/test_lost_objects.py`, `tests/system/rebuild/test_lost_capture_objects.py`.
