import gc
import os
import pkgutil
import re
import zlib
from collections import Counter
from contextlib import suppress

import pytest
from hypothesis import HealthCheck, settings

from crossfeed.sources.registry import _CONNECTOR_CLASSES
from crossfeed.testbed.servers import MongoServer, PostgresServer, ValkeyServer
from tests.seeds import FIRST_SEED

# No failure depends on the machine's speed.
settings.register_profile(
    "crossfeed", derandomize=not FIRST_SEED, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("crossfeed")

# In each process that imports NumPy, its linear algebra library would spend a CPU-second on starting threads.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

SLOWEST_PATH = "tests/system/faults/test_cluster_faults.py"
SYSTEM_TEST_SECONDS, OTHER_TEST_SECONDS, LONGEST_FILE_SECONDS = 12, 2, 500
"""Estimates that only order the files."""
MIN_START_SHARE = 0.5
LOGGED_ERROR_PATTERN = re.compile(r"^\S+ [\d:,]+ (?:ERROR|CRITICAL) .{0,300}", re.MULTILINE)
REPORTED_ERROR_COUNT = 20


@pytest.fixture
def long_etcd_timeout(monkeypatch):
    """Nodes repeat a request that a busy disk has delayed, but a test's own client would fail."""
    monkeypatch.setattr("crossfeed.storage.etcd_client._TIMEOUT", 60.0)


def pytest_addoption(parser):
    parser.addoption(
        "--server",
        action="append",
        default=[],
        metavar="PROGRAM=VERSION",
        help="test against this version of postgres, mongod, valkey-server or redis-server",
    )


def pytest_report_header():
    return f"CROSSFEED_TEST_SEED={FIRST_SEED}"


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config):
    if FIRST_SEED:
        config.option.hypothesis_seed = FIRST_SEED
    for program, _, version in (option.partition("=") for option in config.getoption("server")):
        if program == "mongod":
            MongoServer.version = version
        elif program == "postgres":
            PostgresServer.version = version
        else:
            ValkeyServer.program, ValkeyServer.version = program, version


def compute_start_order(item, estimated_seconds):
    """A long file that started last would leave the other workers idle.

    The hash mixes files that keep several cores busy with those that mostly wait. The larger a slow file's
    entry in `estimated_seconds`, the earlier the part of the run into which it is mixed.
    """
    is_slow = bool(item.get_closest_marker("slow"))
    latest_start = max(1 - estimated_seconds[item.path] / LONGEST_FILE_SECONDS, MIN_START_SHARE)
    path = item.nodeid.partition("::")[0]
    return path != SLOWEST_PATH, not is_slow, zlib.crc32(path.encode()) * (latest_start if is_slow else 1)


@pytest.hookimpl(tryfirst=True)  # Before -m selects by the markers.
def pytest_collection_modifyitems(items):
    estimated_seconds = Counter()
    for item in items:
        is_system = item.get_closest_marker("system")
        estimated_seconds[item.path] += SYSTEM_TEST_SECONDS if is_system else OTHER_TEST_SECONDS
        if hasattr(item, "callspec") and "seed" in item.callspec.params:
            item.callspec.params["seed"] += FIRST_SEED
        if not any(map(item.get_closest_marker, ("integration", "system"))):
            item.add_marker("unit")
    items.sort(key=lambda item: compute_start_order(item, estimated_seconds))
    gc.freeze()  # Every full garbage collection would visit the imported modules and the collected tests.


@pytest.fixture(scope="session", autouse=True)
def import_connectors():
    """A module that is first imported during a `monkeypatch` would keep the patched names that it imports."""
    for name in _CONNECTOR_CLASSES.values():
        pkgutil.resolve_name(name)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Add the last errors in the nodes' logs to a failure's report, because CI keeps no files."""
    report = yield
    if report.failed and (directory := item.funcargs.get("tmp_path")):
        with suppress(OSError):  # An exception in a hook would end the whole run.
            logs = (path.read_text(errors="replace") for path in directory.rglob("*.log"))
            if errors := sorted({line for log in logs for line in LOGGED_ERROR_PATTERN.findall(log)}):
                report.sections.append(("Logged errors", "\n".join(errors[-REPORTED_ERROR_COUNT:])))
    return report
