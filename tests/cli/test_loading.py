import subprocess
import sys

SCRIPT = """
import gc, sys
from crossfeed.cli.loading import speed_up_imports

with speed_up_imports():
    import pyarrow
assert pyarrow.array([1]).to_numpy().tolist() == [1]
assert "pandas.core" not in sys.modules
assert 0 < gc.get_threshold()[0] <= 10_000 and gc.get_freeze_count() > 0
"""


def test_loading_skips_pandas_and_restores_garbage_collection():
    assert subprocess.run([sys.executable, "-c", SCRIPT], timeout=120).returncode == 0
