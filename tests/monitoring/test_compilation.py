import subprocess
import sys

PROGRAM = """
import numba
from crossfeed.monitoring.compilation import log_compilation_progress
from crossfeed.monitoring.logs import configure_logging

configure_logging("worker", "text")
log_compilation_progress()

@numba.njit(cache=True)
def add_one(number):
    return number + 1

add_one(1)
"""


def test_only_the_first_start_logs_its_compilation(tmp_path):
    (tmp_path / "node.py").write_text(PROGRAM)
    first, second = (
        subprocess.run([sys.executable, tmp_path / "node.py"], capture_output=True, text=True, check=True)
        for _ in range(2)
    )
    assert "INFO worker" in first.stderr and "compiling kernels" in first.stderr
    assert second.stderr == ""
