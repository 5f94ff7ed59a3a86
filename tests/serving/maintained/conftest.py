import pytest

from crossfeed.serving.maintained import registry, results, rollups


@pytest.fixture(autouse=True)
def maintain_small_scans(monkeypatch):
    """Only the thresholds of cost change, so that views of a few thousand rows take the paths of large ones."""
    for module, name, value in [
        (results, "MIN_ROW_COUNT", 0),
        (results, "ROWS_PER_GROUP", 0),
        (results, "ROWS_PER_CHANGE", 0),
        (rollups, "ROWS_PER_GROUP", 0),
        (registry, "_MAX_CHANGED_SHARE", 100),
    ]:
        monkeypatch.setattr(module, name, value)
