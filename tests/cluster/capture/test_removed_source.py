"""The release of a removed source or a replaced database by a standby capture."""

import os
import signal

import psycopg
import pytest

from crossfeed.storage.owned_record import read_record
from crossfeed.storage.records import CaptureRecord
from tests.cli.support import list_replication_objects
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

VIEWS = {"ids": "SELECT id FROM east.orders"}


def test_standby_releases_the_slot_with_the_last_credentials(cluster, create_database):
    url, views = create_database(), VIEWS | {"removed": "SELECT id FROM west.orders"}
    cluster.sources["west"] = url
    cluster.start_all_roles(views)
    cluster.wait_for_rows("removed", [(1,), (2,)])
    holder = cluster.nodes[-1]
    cluster.sources["west"] = f"postgresql://dropped_user@{url.partition('@')[2]}"
    standby = cluster.start_node("capture", views, "--source", "west")
    wait_until(lambda: cluster.metadata.get("leases/captures/west/0-standby"))
    cluster.sources["west"] = url
    cluster.write_file(standby, views)
    os.kill(standby.pid, signal.SIGHUP)
    wait_until(lambda: "has been reloaded" in standby.log_path.read_text())
    os.kill(standby.pid, signal.SIGSTOP)
    holder.kill()
    del cluster.sources["west"]
    assert cluster.run_command("apply", VIEWS).returncode == 0
    os.kill(standby.pid, signal.SIGCONT)
    wait_until(lambda: not list_replication_objects(url))


def test_standby_releases_the_previous_database_after_its_log_was_abandoned(cluster, create_database):
    previous_url, url = cluster.sources["east"], create_database()
    cluster.start_all_roles(VIEWS)
    cluster.wait_for_rows("ids", [(1,), (2,)])
    holder = cluster.nodes[-1]
    standby = cluster.start_node("capture", VIEWS, "--source", "east")
    wait_until(lambda: cluster.metadata.get("leases/captures/east/0-standby"))
    cluster.sources["east"] = url
    with psycopg.connect(url) as writer:
        writer.execute("SELECT pg_current_xact_id()")  # A new slot waits for this transaction.
        for node in (standby, holder):
            cluster.write_file(node, VIEWS)
            os.kill(node.pid, signal.SIGHUP)
            wait_until(lambda node=node: "has been reloaded" in node.log_path.read_text())
        wait_until(lambda: read_record(cluster.metadata, "captures/east/0", CaptureRecord).checkpoint is None)
        holder.kill()
        assert list_replication_objects(previous_url)
    wait_until(lambda: not list_replication_objects(previous_url))
