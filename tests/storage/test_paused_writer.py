"""A process that is paused inside a write of the metadata file."""

import os
import signal
import subprocess
import sys

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import SqliteMetadataStore

# The store checks `expected_revisions` inside its transaction.
WRITER = """
import signal, sys
from pathlib import Path
from crossfeed.storage.metadata_store import SqliteMetadataStore

class PausingRevisions(dict):
    def items(self):
        signal.raise_signal(signal.SIGSTOP)
        return super().items()

SqliteMetadataStore(Path(sys.argv[1])).commit_transaction(PausingRevisions(), {"first": b"1"})
"""


@pytest.fixture
def metadata_path(tmp_path):
    path = tmp_path / "metadata"
    with subprocess.Popen([sys.executable, "-c", WRITER, path]) as writer:
        _, status = os.waitpid(writer.pid, os.WUNTRACED)
        assert os.WIFSTOPPED(status)
        yield path
        writer.send_signal(signal.SIGCONT)


@pytest.mark.xfail(strict=True, raises=TransientError, reason="SQLite's write lock does not expire")
def test_paused_writer_does_not_block_another_process(metadata_path):
    store = SqliteMetadataStore(metadata_path)
    store.commit_transaction({}, {"second": b"2"})
    assert store.get("second").value == b"2"
