import json
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.integration

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "workers.py"


def test_worker_benchmark_runs_every_phase_and_verifies_the_view():
    options = ["--rows", "30000", "--changes", "10000", "--step-size", "2000", "--workers", "2", "--compact"]
    output = subprocess.check_output([sys.executable, SCRIPT_PATH, *options], text=True)
    *phases, verdict = map(json.loads, output.splitlines())
    names = [phase["phase"] for phase in phases]
    assert names == ["backfill", "changes", "reload", "compaction", "full_compaction"]
    assert verdict == {"is_correct": True}
