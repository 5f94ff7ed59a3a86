import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [pytest.mark.integration, pytest.mark.slow]

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "serving.py"


@pytest.mark.parametrize(
    ("options", "checked_count"), [("--mix fair", 40), ("--mix rich --shuffled-keys --shards 2", 88)]
)
def test_mix_gives_the_answers_of_a_from_scratch_join(options, checked_count):
    options += " --orders 20000 --change-rate 500 --duration 2 --family-queries 8 --workers 1 --threads 2"
    result = subprocess.run([sys.executable, SCRIPT_PATH, *options.split()], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"0 queries failed. 0 of {checked_count} checked answers are wrong." in result.stdout
