import json
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [pytest.mark.integration, pytest.mark.slow]

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "pipeline.py"


@pytest.mark.parametrize(
    ("arguments", "expected_phases"),
    [
        ("shape text-keys --scale 0.005", ["backfill", "steady", "backlog", "drain erp", "idle", "check"]),
        (
            "freight freight uniform --orders 5000 --shipments 1500 --load-factor 0.02",
            ["backfill", "backlog", "drain erp", "drain tms", "idle", "check", "backfill", "steady", "check"],
        ),
    ],
    ids=["shape", "freight"],
)
def test_benchmark_measures_each_phase_and_checks_the_view(arguments, expected_phases):
    command = [sys.executable, SCRIPT_PATH, *arguments.split(), "--seconds", "1", "--workers", "2"]
    results = list(map(json.loads, subprocess.check_output(command, timeout=500).splitlines()))
    assert [result["phase"] for result in results] == expected_phases
    assert all(result["per_second"] > 0 for result in results if result["phase"] not in ("idle", "check"))
    assert results[-1]["is_correct"]
