import socket
import subprocess
import sys

import pytest

from crossfeed.testbed.faults.network import (
    delay_sent_packets,
    enter_private_network,
    find_missing_prerequisite,
)

CLIENT_SCRIPT = """
import socket, sys, time
started_at = time.monotonic()
socket.create_connection(("127.0.0.1", int(sys.argv[1])), 60).sendall(b"data")
print(time.monotonic() - started_at)
"""


def test_delayed_packets_arrive_late_and_the_fault_can_be_repeated():
    if reason := find_missing_prerequisite():
        pytest.skip(reason)
    with enter_private_network() as packet_filter, socket.create_server(("127.0.0.1", 0)) as server:
        group_id = packet_filter.allocate_group_id()
        command = [sys.executable, "-c", CLIENT_SCRIPT, str(server.getsockname()[1])]
        for delay_seconds in (0.3, 0.6):
            with delay_sent_packets([group_id], delay_seconds):
                assert float(subprocess.check_output(command, group=group_id)) >= delay_seconds
                with server.accept()[0] as connection:
                    assert connection.recv(4) == b"data"
