"""Runs a program with limited memory until its parent ends: `launcher.py PID UID GID COMMAND...`."""

import ctypes
import os
import resource
import signal
import sys

MAX_PROCESS_BYTES = 512 * 2**20
_PR_SET_PDEATHSIG = 1


def execute_program(parent_id: int, user_id: int, group_id: int, command: list[str]) -> None:
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_PROCESS_BYTES, MAX_PROCESS_BYTES))
    if user_id != os.geteuid():
        os.setgroups([])
        os.setgid(group_id)
        os.setuid(user_id)
    # A change of user clears the parent-death signal, so it is set afterwards.
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGQUIT)
    if os.getppid() == parent_id:
        os.execv(command[0], command)


if __name__ == "__main__":
    execute_program(int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
