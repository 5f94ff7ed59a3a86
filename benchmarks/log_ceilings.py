"""The time in which a source delivers a backlog to a client that does nothing with it."""

import subprocess
import time

import bson
import psutil
import psycopg
import pymongo

from crossfeed.testbed.servers import get_executable


def copy_slot(url: str) -> str:
    """Copy capture's slot for `time_postgres_log`, and return the LSN at the end of the backlog."""
    with psycopg.connect(url, autocommit=True) as connection:
        [(end_lsn, _)] = connection.execute(
            "SELECT pg_current_wal_flush_lsn()::text, pg_copy_logical_replication_slot(slot_name, 'ceiling') "
            "FROM pg_replication_slots WHERE slot_type = 'logical'"
        )
    return end_lsn


def time_postgres_log(url: str, end_lsn: str) -> float:
    """Return pg_recvlogical's seconds from the copied slot's first changes to `end_lsn`. Drops that slot."""
    with psycopg.connect(url, autocommit=True) as connection:
        [(publications,)] = connection.execute("SELECT string_agg(pubname, ',') FROM pg_publication")
        options = [
            "-oproto_version=1",
            f"-opublication_names={publications}",
            "-obinary=true",
            f"-E{end_lsn}",
        ]
        command = [str(get_executable("pg_recvlogical")), f"-d{url}", "-Sceiling", "--start", "--no-loop"]
        with subprocess.Popen([*command, "-F0", "-f/dev/null", *options]) as receiver:
            while receiver.poll() is None and psutil.Process(receiver.pid).io_counters().write_count < 1000:
                time.sleep(0.005)
            started_at = time.monotonic()
        seconds = time.monotonic() - started_at
        assert receiver.returncode == 0, f"pg_recvlogical exited with code {receiver.returncode}"
        drop_sql = (
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots "
            "WHERE slot_name = 'ceiling' AND NOT active"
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
