"""`crossfeed benchmark` and `crossfeed demo`, run as a user runs them."""

import json
import os
import re
import signal
import subprocess
import sys

import psutil
import pytest

from crossfeed.testbed.servers.process import is_process_alive

pytestmark = [pytest.mark.system, pytest.mark.slow]

SMALL_OPTIONS = ["--orders=3000", "--shipments=1000", "--order-rate=300", "--shipment-rate=100"]


@pytest.fixture
def start_command(tmp_path):
    """Starts a command, and checks at the end that it has left no process and no temporary file."""
    processes = []

    def start_process(*arguments, **options):
        command = [sys.executable, "-m", "crossfeed", *arguments, *SMALL_OPTIONS]
        environment = {**os.environ, "TMPDIR": str(tmp_path)}
        processes.append(
            subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True, **options)
        )
        return processes[-1]

    yield start_process
    for process in processes:
        process.terminate()
        process.communicate()
    assert list(tmp_path.iterdir()) == []
    assert [
        process.info["cmdline"]
        for process in psutil.process_iter(["cmdline"])
        if str(tmp_path) in " ".join(process.info["cmdline"] or []) and is_process_alive(process)
    ] == []


def read_until(process, pattern):
    output = ""
    for line in process.stdout:
        output += line
        if re.search(pattern, line):
            return line
    raise AssertionError(f"No line matches {pattern!r} in:\n{output}")


def test_benchmark_checks_sampled_versions_and_measures_every_source(start_command):
    options = ["--duration=6", "--samples=3", "--workers=2", "--fanout-interval=4", "--load-during-backfill"]
    process = start_command("benchmark", "--json", "--resync-valkey", *options)
    report = json.load(process.stdout)
    assert process.wait() == 0, report["verdict"]
    assert report["verdict"]["sampled_version_count"] > 0
    assert report["first_client_error"] is None
    assert all(lag["commits"]["count"] > 0 for lag in report["lag"].values())
    assert len(report["lag"]["crm"]["fanout_seconds"]) == 1
    assert all(report["backfill"]["egress_bytes"][source] > 0 for source in ("erp", "tms", "crm"))
    assert all(report["steady_state"]["cpu_seconds"][role] > 0 for role in ("capture", "worker", "gateway"))


def test_demo_prints_a_working_psql_command_and_stops_on_ctrl_c(start_command):
    process = start_command("demo", stderr=subprocess.STDOUT, process_group=0)
    psql_command = read_until(process, "psql ")
    assert "platinum" in subprocess.check_output(psql_command, shell=True, text=True)
    read_until(process, r"erp +PostgreSQL .* \d+\.\d s")
    descendants = psutil.Process(process.pid).children(recursive=True)
    os.killpg(process.pid, signal.SIGINT)
    assert process.wait() == 0
    assert not any(map(is_process_alive, descendants))


@pytest.mark.parametrize("step", ["Starting the servers of tms", "Loading the sources", "crossfeed run"])
def test_demo_stops_on_sigterm_during_set_up(start_command, step):
    process = start_command("demo", stderr=subprocess.STDOUT)
    read_until(process, step)
    descendants = psutil.Process(process.pid).children(recursive=True)
    process.terminate()
    assert process.wait() == 0
    assert not any(map(is_process_alive, descendants))


@pytest.mark.parametrize(
    "faults",
    ["pause:worker+kill:third-of-workers", "cut:erp+delay-log:tms", "partition:worker+slow-link:gateway"],
)
def test_faults_whose_repairs_or_checks_conflict_cannot_overlap(start_command, faults):
    process = start_command("fault-test", faults, stderr=subprocess.STDOUT)
    read_until(process, "cannot overlap")
    assert process.wait() == 2
