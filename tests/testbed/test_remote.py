"""The commands for a fault test on separate machines, with loopback addresses as the machines."""

import json
import re
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest

from crossfeed.testbed.deployments.source_server import SourceName
from crossfeed.testbed.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers.ports import PortReservation

pytestmark = [pytest.mark.system, pytest.mark.slow]

COMMAND = [sys.executable, "-m", "crossfeed.testbed.remote"]


def run_command(*arguments):
    result = subprocess.run([*COMMAND, *arguments], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def start_command(resources, *arguments):
    process = subprocess.Popen([*COMMAND, *arguments], stderr=subprocess.PIPE, text=True)
    resources.enter_context(process)
    resources.callback(process.terminate)
    return process


def wait_for_message(process, text):
    assert any(text in line for line in process.stderr), f"The command exited without printing {text!r}."


@pytest.mark.parametrize("view_options", [[], ["--extra-views"]])
def test_recording_through_a_restart_is_checked_and_rereads_no_table(tmp_path, view_options):
    # No other test listens on these hosts, so the two ports after the reserved one are free too.
    reservation = PortReservation()
    addresses = {name: f"127.0.7.{index + 1}:{reservation.port}" for index, name in enumerate(SourceName)}
    source_options = [f"--{name}={address}" for name, address in addresses.items()]
    directory, config_path, faults_path = (
        tmp_path / "run",
        tmp_path / "crossfeed.toml",
        tmp_path / "faults.json",
    )
    with ExitStack() as resources:
        servers = [
            start_command(resources, "serve", name, tmp_path / name, f"--listen={address}")
            for name, address in addresses.items()
        ]
        for server in servers:
            wait_for_message(server, "is ready")
        run_command("load", directory, *source_options, "--orders=50000", *view_options)
        config_path.write_text(
            f'[storage]\nurl = "storage"\n{run_command("config", *source_options, *view_options)}'
        )
        pipeline = resources.enter_context(Pipeline(config_path, worker_count=1))
        options = [
            f"--gateway={pipeline.url}",
            "--order-rate=200",
            "--shipment-rate=50",
            "--sample-interval=2",
            "--analysts=20",
        ]
        recorder = start_command(resources, "record", directory, *options)
        for _ in range(3):
            wait_for_message(recorder, "Applying load")
        started_at = time.time()
        pipeline.kill()
        pipeline.start()
        pipeline.wait_until_served(FREIGHT_VIEW_NAME)
        fault = {"name": "restart", "started_at": started_at, "ended_at": time.time()}
        recorder.terminate()
        assert recorder.wait() == 0, recorder.stderr.read()

    faults_path.write_text(json.dumps([fault]))
    result = subprocess.run([*COMMAND, "check", directory, faults_path], capture_output=True, text=True)
    report = result.stdout
    assert re.search(r" [1-9]\d* samples checked", report), result.stderr
    assert re.search(r"^[1-9]\d* answers and", report, re.MULTILINE), report
    violated_promises = set(re.findall(r"^(\w+): \d+ violations", report, re.MULTILINE))
    assert violated_promises <= {"freshness", "availability"}, report  # These depend on the machine's speed.
    assert result.returncode == bool(violated_promises)
    backfill_megabytes = float(re.search(r"erp: .* in all, ([\d.]+) MB", report)[1])
    excess_megabytes = float(re.findall(r"\| restart \| (\S+) +\|", report)[-1])
    assert abs(excess_megabytes) < backfill_megabytes / 2
