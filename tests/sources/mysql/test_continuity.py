"""Neither a log that has been reset nor a copy of the server's disk counts as the captured log."""

import shutil
import zlib

import msgspec
import pytest

from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.sources.mysql.log import layouts
from crossfeed.sources.mysql.log.event_kernels import FORMAT_DESCRIPTION, ONE_EVENT, START_ENCRYPTION
from crossfeed.sources.mysql.log.event_stream import HEADER, EventStream
from crossfeed.sources.mysql.log.reader import Boundary, FileEnd
from crossfeed.sources.mysql.server import BinlogPosition
from crossfeed.testbed.proxy import Proxy
from tests.sources.mysql.database import Database, build_server

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def reset_log(database):
    [(version,)] = database.query("SELECT @@version")
    if database.is_mariadb or version.startswith("8.0"):
        database.execute("RESET MASTER")
    else:
        database.execute("RESET BINARY LOGS AND GTIDS")


def insert_rows(database, keys):
    database.execute(*(f"INSERT INTO items VALUES ({key})" for key in keys))


@pytest.fixture
def replica(database):
    database.execute("CREATE TABLE items (id int PRIMARY KEY)")
    reset_log(database)
    with database.open_replica("items") as replica:
        replica.backfill()
        insert_rows(database, range(20, 25))
        database.assert_matches(replica)
        yield replica


@pytest.mark.parametrize("row_count", [1, 5, 8])
@pytest.mark.parametrize("rotates", [False, True])
def test_reset_is_a_gap_before_a_head_is_reached(database, replica, row_count, rotates):
    reset_log(database)
    insert_rows(database, range(10, 10 + row_count))
    if rotates:
        database.execute("FLUSH BINARY LOGS")
    with pytest.raises(LogGapError):
        try:
            replica.catch_up()
        except TransientError:  # MariaDB sends no error at the end of the deleted file.
            replica.reopen()


def test_purge_and_reset_of_something_else_are_no_gap(database, replica):
    database.execute("RESET REPLICA")
    for _ in range(3):
        database.assert_matches(replica)
    database.execute("FLUSH BINARY LOGS", "INSERT INTO items VALUES (10)", "FLUSH BINARY LOGS")
    database.purge_earlier_files()
    database.assert_matches(replica)


def test_log_of_release_0_4_is_a_gap(database, replica):
    token = msgspec.msgpack.decode(replica.checkpoint.resume_token)
    del token["unseen_origins"], token["tables"]["storage_ids"]
    replica.checkpoint = msgspec.structs.replace(
        replica.checkpoint, resume_token=msgspec.msgpack.encode(token)
    )
    with pytest.raises(LogGapError, match="could miss a gap"):
        replica.reopen()


@pytest.mark.parametrize("flavor", ["8.4", "mariadb"])
def test_copy_of_the_disk_continues_the_log_only_if_it_has_the_position(flavor, tmp_path, monkeypatch):
    monkeypatch.setattr(layouts, "_SETTINGS_INTERVAL", 0)
    settings = {"log_slave_updates": "ON"}
    with build_server(flavor, tmp_path / "original", settings) as server:
        original = Database(server, "app")
        original.execute("CREATE TABLE items (id int PRIMARY KEY)")
        with original.open_replica("items") as replica:
            replica.backfill()
            insert_rows(original, [1])
            original.assert_matches(replica)
            common_checkpoint = replica.checkpoint
            server.kill()
            shutil.copytree(server.data_directory, tmp_path / "copy" / "data")
            server.start()
            original = Database(server, "app")
            replica.reopen()
            original.execute("FLUSH BINARY LOGS", "INSERT INTO items VALUES (2)")
            original.assert_matches(replica)
            with build_server(flavor, tmp_path / "copy", settings) as copied_server:
                copy = Database(copied_server, "app")
                copy.execute("INSERT INTO items VALUES (3)", "FLUSH BINARY LOGS", "FLUSH BINARY LOGS")
                replica.source.context.config.urls[0] = copy.url  # The open connections stay.
                with pytest.raises(TransientError, match="the URL now leads to"):
                    replica.read_batch()
                with pytest.raises(LogGapError):
                    replica.reopen()
                replica.checkpoint = common_checkpoint
                del replica.rows["items"][2,]
                replica.reopen()
                copy.assert_matches(replica)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="heads come from open connections")
def test_head_is_not_that_of_a_former_primary_that_stays_writable(database, replica, monkeypatch):
    monkeypatch.setattr(layouts, "_SETTINGS_INTERVAL", 3600)
    with Proxy(database.server.port) as proxy:
        proxy.cut()
        replica.source.context.config.urls[0] = proxy.rewrite_url(database.url)  # The open connections stay.
        with pytest.raises(TransientError):
            replica.session.fetch_head()


def test_repeated_header_of_an_encrypted_log_is_no_event_of_the_position(database, replica, monkeypatch):
    """With `encrypt_binlog`, MariaDB sends this after the format. The test bed lacks the plugin for it."""
    body = HEADER.pack(0, START_ENCRYPTION, 1, 40, 0, 0x80) + bytes(17)
    header_event = body + zlib.crc32(body).to_bytes(4, "little")
    read_event, pending = EventStream.read_event, {}

    def read_encrypted_log(stream):
        event = pending.pop(stream, None) or read_event(stream)
        if HEADER.unpack_from(event)[1] == FORMAT_DESCRIPTION:
            pending[stream] = header_event
        return event

    monkeypatch.setattr(EventStream, "read_event", read_encrypted_log)
    replica.reopen()
    replica.session._reader._scan_all(header_event, ONE_EVENT)  # As for a position that names no event.
    database.assert_matches(replica)
    database.execute("FLUSH BINARY LOGS")
    insert_rows(database, [1])
    database.assert_matches(replica)


def test_file_beyond_4_gib_is_identified_by_its_time(replica):
    checker, boundary = replica.session._continuity, replica.session._reader.boundary
    end = Boundary(BinlogPosition(boundary.position.file_name, 5 << 30), boundary.file_created_at, 31, 1)
    checker.check_progress(boundary, FileEnd(end, True))
    with pytest.raises(LogGapError, match="was replaced"):
        checker.check_progress(boundary, FileEnd(msgspec.structs.replace(end, file_created_at=1), True))
