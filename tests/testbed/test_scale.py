"""The test bed for many machines, with loopback addresses as the machines."""

import random
import re
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from crossfeed.model.errors import ConfigError
from crossfeed.testbed.deployments.hosts.layout import assign_roles, read_scenario

pytestmark = [pytest.mark.system, pytest.mark.slow]

SCENARIO = """
duration_seconds = 25
start_delay_seconds = 3
analyst_count = 20
later_phases = [{ start_seconds = 15, mix = "refreshes", queries_per_second = 10 }]
late_logs = [{ source = "tms", delay_seconds = 5, start_seconds = 10, end_seconds = 20 }]
size = { orders = 20000, shipments = 6000 }
load = { orders = 300, shipments = 100, fanout_interval_seconds = 10, rate_card_interval_seconds = 20 }
group_name = "freight"
upper_views.tiers = "SELECT tier, count(*) AS order_count, sum(amount) AS amount FROM freight GROUP BY tier"
upper_views.totals = "SELECT sum(order_count) AS order_count, max(amount) AS amount FROM tiers"
settings.cluster = { version_interval_seconds = 0.5 }
settings.gateway = { shard_count = 2 }
limits.warehouse = { queries_per_second = 5500 }
groups = [
    { roles = { director = 1, etcd = 1, coordinator = 1, compactor = 1, gateway = 1, analysts = 1 } },
    { host_count = 2, roles = { erp = 1, tms = 1, bucket = 1, worker = 1, query = 1 } },
    { roles = { crm = 1, warehouse = 2, worker = 1 } },
]
outages = [
    { role = "worker", first_index = 0, count = 2, start_seconds = 1, end_seconds = 2, stagger_seconds = 6 },
    { role = "worker", first_index = 2, end_seconds = 8 },
]
"""
SCENARIO_PATHS = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))


def test_sharded_run_is_exact_through_a_rolling_restart(tmp_path):
    network = f"127.{random.SystemRandom().randrange(8, 255)}.{random.SystemRandom().randrange(255)}"
    hosts = [f"{network}.{index}" for index in (1, 1, 2, 2)]
    (tmp_path / "hosts.txt").write_text("\r\n".join(hosts))
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    command = [sys.executable, "-m", "crossfeed.testbed.scale", "scenario.toml", "hosts.txt"]
    with ExitStack() as resources:
        processes = []
        for host in sorted(set(hosts)):
            process = subprocess.Popen(
                [*command, host, f"--host={host}"], cwd=tmp_path, stdout=subprocess.PIPE, text=True
            )
            processes.append(resources.enter_context(process))
            resources.callback(process.terminate)
        report, _ = processes[0].communicate(timeout=600)
        assert [process.wait(60) for process in processes] == [0, 0], report
    assert "5 samples checked; 0 violations" in report
    assert report.count("0 of 15 sampled answers are wrong") == 2
    assert "Load with 10 queries/s of the refreshes mix" in report
    assert float(re.search(r"Lag of tms: .* max ([\d.]+) s", report)[1]) >= 4
    assert re.search(r"\| erp +\| backfill +\|", report)
    assert "Failed queries: 0" in report
    assert re.search(r"\| bucket +\| 2 +\|.* PutObject", report)
    assert re.search(r"\| worker: step +\| 3 +\|.* other workers", report)
    assert re.search(r"\| worker: step .*\| worker-\d, \d+% ", report)
    assert all(any(path.rglob("builds/*/*")) for path in tmp_path.glob("*/bucket-*"))


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_every_member_of_a_scenario_has_its_own_address(path):
    layout = assign_roles(read_scenario(path), [f"host{index}" for index in range(1000)], 7400)
    addresses = [member.address for members in layout.members.values() for member in members]
    assert len(set(addresses)) == len(addresses)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("host_count = 2", "host_count = 3", "needs 5 hosts, and the list has 4"),
        ("etcd = 1, ", "", "the role etcd has 0 members"),
        ("first_index = 2", "first_index = 3", "the role worker has 3 members, and needs 4"),
        ("analyst_count", "analysts", "unknown field `analysts`"),
    ],
)
def test_invalid_scenario_is_refused(tmp_path, old, new, message):
    (tmp_path / "scenario.toml").write_text(SCENARIO.replace(old, new))
    with pytest.raises(ConfigError, match=message):
        assign_roles(read_scenario(tmp_path / "scenario.toml"), list("abcd"), 7400)


def test_outage_of_one_node_has_a_lower_limit_than_outages_that_overlap(tmp_path):
    limits = []
    for stagger_seconds in (6, 0.5):
        (tmp_path / "scenario.toml").write_text(
            SCENARIO.replace("seconds = 6", f"seconds = {stagger_seconds}")
        )
        layout = assign_roles(read_scenario(tmp_path / "scenario.toml"), list("abcd"), 7400)
        limits.append([fault.max_lag_seconds for fault in layout.list_faults(0) if not fault.delayed_source])
    assert limits == [[10, 10], [60, 60]]
