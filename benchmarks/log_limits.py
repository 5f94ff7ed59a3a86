"""The time in which a source delivers a backlog to a client that does nothing with it."""

import contextlib
import os
import time

import bson
import psycopg
import pymongo

_READ_INTERVAL_SECONDS = 0.02
_FIRST_BYTE_COUNT = 10_000
_BUFFER = bytearray(8 << 20)


def _discard_input(descriptor: int) -> int:
    """Pause, then read the non-blocking `descriptor` until it is empty. Return the number of bytes."""
    time.sleep(_READ_INTERVAL_SECONDS)
    byte_count = 0
    with contextlib.suppress(BlockingIOError):
        while size := os.readv(descriptor, [_BUFFER]):
            byte_count += size
        raise ConnectionError("the WAL sender closed its connection")
    return byte_count


def copy_slot(url: str) -> str:
    """Copy capture's slot for `time_postgres_log`, and return the LSN at the end of the backlog."""
    with psycopg.connect(url, autocommit=True) as connection:
        [(end_lsn, _)] = connection.execute(
            "SELECT pg_current_wal_flush_lsn()::text, pg_copy_logical_replication_slot(slot_name, 'limit') "
            "FROM pg_replication_slots WHERE slot_type = 'logical'"
        )
    return end_lsn


def time_postgres_log(url: str, end_lsn: str) -> float:
    """Return the WAL sender's seconds from the copied slot's first changes to `end_lsn`. Drops that slot.

    The reader discards the socket's bytes, and pauses so that TCP merges the sender's messages. That makes
    the sender about twice as fast as it is for pg_recvlogical.
    """
    with psycopg.connect(url, autocommit=True) as connection:
        [(publications,)] = connection.execute("SELECT string_agg(pubname, ',') FROM pg_publication")
        options = f"proto_version '1', publication_names '{publications}', binary 'true'"
        progress_sql = "SELECT FROM pg_stat_replication WHERE pid = %s AND coalesce(sent_lsn, '0/0') < %s"
        with psycopg.connect(
            url, autocommit=True, replication="database", options="-c wal_sender_timeout=0"
        ) as stream:
            arguments = [stream.info.backend_pid, end_lsn]
            result = stream.pgconn.exec_(f"START_REPLICATION SLOT limit LOGICAL 0/0 ({options})".encode())
            assert result.status == psycopg.pq.ExecStatus.COPY_BOTH, result.error_message
            byte_count = 0
            while byte_count < _FIRST_BYTE_COUNT and connection.execute(progress_sql, arguments).rowcount:
                byte_count += _discard_input(stream.fileno())
            started_at = time.monotonic()
            while connection.execute(progress_sql, arguments).rowcount:
                _discard_input(stream.fileno())
            seconds = time.monotonic() - started_at
            stream.close()
        drop_sql = (
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots "
            "WHERE slot_name = 'limit' AND NOT active"
        )
        while not connection.execute(drop_sql).rowcount:
            time.sleep(0.05)
    return seconds


def time_mongo_log(url: str, start_position: int, end_position: int) -> float:
    """Return the seconds in which one change stream sends only the resume tokens of the shipments' events."""
    start_time = bson.Timestamp(*divmod(start_position + 1, 1 << 32))
    pipeline = [{"$changeStream": {"startAtOperationTime": start_time}}, {"$project": {"_id": 1}}]
    with pymongo.MongoClient[dict](url) as client:
        started_at = time.monotonic()
        for event in client.get_default_database().shipments.aggregate(pipeline, batchSize=100_000):
            # After a type byte, a token begins with the event's cluster time.
            if int(event["_id"]["_data"][2:18], 16) >= end_position:
                break
        return time.monotonic() - started_at
