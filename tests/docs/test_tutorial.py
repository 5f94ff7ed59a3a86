"""The tutorial's commands, pasted into `crossfeed sandbox`, print the results that it shows."""

import subprocess
import sys

import pytest

from crossfeed.testbed.servers.ports import PortReservation
from tests.docs.manual import BLOCK_PATTERN, ROOT

pytestmark = [pytest.mark.system, pytest.mark.slow]


def strip_lines(text):
    return "\n".join(line.rstrip() for line in text.splitlines())


def test_tutorial_prints_its_results():
    blocks, reservation = BLOCK_PATTERN.findall((ROOT / "docs/tutorial.md").read_text()), PortReservation()
    script = "".join(text for language, text in blocks if language == "sh")
    script = script.replace("crossfeed run ", "crossfeed run --listen 127.0.0.1:5433 ")
    script = f"trap 'cat crossfeed.log >&2' EXIT\n{script}".replace(":5433", f":{reservation.port}")
    command = [sys.executable, "-m", "crossfeed", "sandbox", "bash", "-e", "-c", script]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    expected_results = [text for language, text in blocks if language == "text"]
    offsets = [strip_lines(result.stdout).find(strip_lines(text)) for text in expected_results]
    assert len(offsets) == 3 and 0 <= offsets[0] < offsets[1] < offsets[2], result.stdout
