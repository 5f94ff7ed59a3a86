"""The release of a removed source by a standby capture."""

import os
import signal

from tests.cli.support import list_replication_objects
from tests.waiting import wait_until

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
