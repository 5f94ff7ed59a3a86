"""Random commands, with every checkpoint compared to the server's keys at exactly its offset."""

import bisect
import contextlib
import random
import threading

import pytest
import valkey

from tests.sources.valkey.support import build_replica, build_tier_row, connect, run_commands

pytestmark = [pytest.mark.integration, pytest.mark.slow]

KEY_COUNT = 5
KEYS = [f"{prefix}:{index}" for prefix in ("tier", "note", "staged") for index in range(KEY_COUNT)]
# {k} and {j} are keys, {f} and {g} fields, {n} an integer, {d} a database.
COMMANDS = [
    *["HSET {k} {f} {n}", "HSET {k} {f} {n} {g} 1", "HINCRBY {k} {f} {n}", "SET {k} {n}"] * 5,
    *["RENAME {k} {j}", "HDEL {k} {f} {g}", "COPY {k} {j} DB {d} REPLACE", "APPEND {k} 1"] * 3,
    "hsetnx {k} {f} {n}",
    "HSETEX {k} FNX EX 900 FIELDS 1 {f} {n}",
    "HSETEX {k} FXX KEEPTTL FIELDS 2 {f} {n} {g} 2",
    "HSETEX {k} PXAT 1 FIELDS 1 {f} {n}",
    "HINCRBYFLOAT {k} {f} {n}",
    "HGETDEL {k} FIELDS 2 {f} {g}",
    "HGETEX {k} PXAT 1 FIELDS 1 {f}",
    "HEXPIRE {k} 0 FIELDS 2 {f} {g}",
    "HEXPIRE {k} 900 FIELDS 1 {f}",
    "SET {k} {n} NX GET",
    "SET {k} {n} XX EX 900",
    "SET {k} {n} PXAT 1",
    "SETNX {k} {n}",
    "GETSET {k} {n}",
    "GETDEL {k}",
    "GETEX {k} PXAT 1",
    "MSET {k} {n} {j} 1",
    "MSETNX {k} {n} {j} 1",
    "MSETEX 2 {k} {n} {j} 1 XX EX 900",
    "INCR {k}",
    "decrby {k} {n}",
    "INCRBYFLOAT {k} 0.5",
    "SETRANGE {k} 3 {n}",
    "SETBIT {k} 9 1",
    "BITFIELD {k} INCRBY u8 0 1",
    "BITOP XOR {k} {j} {k}",
    "PFADD {k} {n}",
    "DEL {k} {j}",
    "UNLINK {k}",
    "EXPIRE {k} 900",
    "EXPIRE {k} -1",
    "RENAMENX {k} {j}",
    "COPY {k} {j}",
    "MOVE {k} {d}",
    "LPUSH {k} {n}",
    "SADD {k} {n}",
    "SORT {j} STORE {k}",
    "SUNIONSTORE {k} {j}",
]
RARE_COMMANDS = ["FLUSHDB", "FLUSHALL", "SWAPDB 0 1", "SWAPDB 1 0"]


class Writer:
    """Writes random transactions, and records database 1's rows after each with the offset."""

    def __init__(self, client, seed):
        self.client = client
        self.random = random.Random(seed)
        self.commands = [c for c in COMMANDS if client.execute_command("COMMAND", "INFO", c.split()[0])[0]]
        if "valkey_version" not in client.info("server"):
            # Redis stores the expired key. It is a row until the server deletes it, but no read shows it.
            self.commands.remove("SET {k} {n} PXAT 1")
        self.offsets = []
        self.states = []
        self.record_state()

    def write_transaction(self):
        pipeline = self.client.pipeline(transaction=True)
        pipeline.execute_command("SELECT", self.random.choice([0, 1, 1, 1]))
        for _ in range(self.random.choice([1, 1, 2, 6])):
            pipeline.execute_command(*self._draw_command())
        pipeline.execute(raise_on_error=False)
        self.record_state()

    def record_state(self):
        pipeline = self.client.pipeline(transaction=True)
        pipeline.execute_command("SELECT", 1)
        pipeline.info("replication")
        for index in range(KEY_COUNT):
            pipeline.type(f"tier:{index}").hmget(f"tier:{index}", "tier", "points").get(f"note:{index}")
        _, info, *replies = pipeline.execute(raise_on_error=False)
        state = {"tiers": {}, "notes": {}}
        for index in range(KEY_COUNT):
            key_type, fields, body = replies[3 * index : 3 * index + 3]
            if key_type == b"hash":
                state["tiers"][(index,)] = build_tier_row(index, *fields)
            if isinstance(body, bytes):
                state["notes"][(index,)] = {"note_id": index, "body": body}
        self.states.append(state)
        self.offsets.append(info["master_repl_offset"])

    def get_state(self, offset):
        """Return the rows at `offset`. Between two records, only a SELECT can end before the later."""
        return self.states[bisect.bisect_right(self.offsets, offset) - 1]

    def _draw_command(self):
        choose = self.random.choice
        if self.random.random() < 0.03:
            with contextlib.suppress(valkey.ResponseError):
                if payload := self.client.dump(choose(KEYS)):
                    return ["RESTORE", choose(KEYS), 0, payload, "REPLACE"]
        fields = ["tier", "points", "other"]
        template = choose(RARE_COMMANDS if self.random.random() < 0.004 else self.commands)
        keys = {"k": choose(KEYS), "j": choose(KEYS), "f": choose(fields), "g": choose(fields)}
        arguments = template.format(**keys, n=choose(range(-9, 99)), d=choose([0, 1])).split()
        if self.random.random() < 0.1 and template not in RARE_COMMANDS:
            return ["EVAL", "redis.pcall(unpack(ARGV))", 0, *arguments]
        return arguments


def copy_rows(replica):
    return {name: dict(replica.rows[name]) for name in replica.tables}


@pytest.mark.parametrize("seed", range(3))
def test_rows_are_exact_after_each_few_commands(server, client, seed):
    run_commands(client, "CONFIG SET repl-ping-replica-period 3600")
    writer = Writer(client, seed)
    with build_replica(server.url.removesuffix("0") + "1", chunk_row_count=2) as replica:
        replica.backfill(after_chunk=writer.write_transaction)
        for step in range(300):
            for _ in range(3):
                writer.write_transaction()
            if step % 50 == 0:
                replica.reopen()
            while not (replica.read_batch(0) and replica.checkpoint.position.offset >= writer.offsets[-1]):
                pass
            assert copy_rows(replica) == writer.states[-1], f"step {step}"
        assert replica.checkpoint.position.generation == 1


@pytest.mark.parametrize("seed", range(3, 5))
def test_checkpoints_are_exact_under_concurrent_writes(server, client, seed):
    run_commands(client, "CONFIG SET repl-ping-replica-period 3600")
    stop = threading.Event()
    observations = []
    with connect(server) as writer_client:
        writer = Writer(writer_client, seed)

        def write_until_stopped():
            while not stop.is_set():
                writer.write_transaction()

        with build_replica(server.url.removesuffix("0") + "1", chunk_row_count=2) as replica:
            thread = threading.Thread(target=write_until_stopped)
            thread.start()
            try:
                replica.backfill()
                while len(observations) < 200 and thread.is_alive():
                    if replica.read_batch(0.002):
                        observations.append((replica.checkpoint.position.offset, copy_rows(replica)))
                        if len(observations) % 40 == 0:
                            replica.reopen()
            finally:
                stop.set()
                thread.join()
    assert len(observations) == 200
    assert observations[-1][0] > observations[0][0]
    for offset, rows in observations:
        assert rows == writer.get_state(offset), f"offset {offset}"
