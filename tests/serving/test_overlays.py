"""The entries of an overlay after a delta."""

import pyarrow as pa

from crossfeed.serving.store.overlays import OverlayState


def test_entries_are_rebuilt_only_if_an_inserted_row_differs():
    state = OverlayState(pa.table({"ref0": [1, 2], "c0": [10, None]}))
    equal_rows = pa.table({"ref0": [2, 1, 3, 1], "c0": [None, 10, 30, 10]})
    assert state.compute_entries([], [equal_rows]) is state.entries
    entries = state.compute_entries([], [pa.table({"ref0": [1, 2], "c0": [10, 20]})])
    assert entries.to_pydict() == {"ref0": [1, 2], "c0": [10, 20]}
