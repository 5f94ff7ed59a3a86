import pytest

from crossfeed.serving.maintained import change_log, log_scans, results, rollups
from crossfeed.serving.store import result_registry


@pytest.fixture(autouse=True)
def maintain_small_scans(monkeypatch):
    """Remove the thresholds of cost, so that small views take the paths of large ones."""
    for module, name, value in [
        (results, "MIN_ROW_COUNT", 0),
        (results, "ROWS_PER_GROUP", 0),
        (results, "ROWS_PER_CHANGE", 0),
        (rollups, "ROWS_PER_GROUP", 0),
        (log_scans, "ROWS_PER_LOGGED_ROW", 0),
        (change_log, "MAX_TERM_SHARE", 0.6),
        (result_registry, "_MAX_CHANGED_SHARE", 100),
    ]:
        monkeypatch.setattr(module, name, value)
