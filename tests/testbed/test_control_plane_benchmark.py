import json
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [pytest.mark.system, pytest.mark.slow]

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "control_plane.py"


def test_view_of_many_shards_stays_exact_through_the_loss_of_captures_and_of_the_coordinator(tmp_path):
    """The script fails for a wrong sample, or unless every shard advances after the losses."""
    options = ["--shards=42", "--workers=1", "--seconds=0", "--warm-up-seconds=0", "--standbys"]
    options += ["--kill=capture", "--kill=coordinator", f"--object-directory={tmp_path}"]
    result = subprocess.run([sys.executable, SCRIPT_PATH, *options], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["shards"] == 42
