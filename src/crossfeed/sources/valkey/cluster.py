"""The primaries of a cluster as one log.

Each primary has its own stream and copies. A transaction stays within one slot, so any *cut*, which is one
exact offset for each node, holds whole transactions. Only a migration involves two nodes: the target gains a
key, and then the source deletes it. So a cut is used only if it passes three tests.

1. No key is in transit. If a node has deleted a key, every stream is received up to its node's current
   head. That includes the key's arrival if the delete was a migration, and the target is then advanced past
   it.
2. Nodes that have the same key agree on its value. Otherwise the source is behind, and is advanced past its
   delete. If its stream has none, as after a MIGRATE that timed out, the key's *owner* is the node that
   serves its slot to clients. Only that value counts, even if its type makes it no row.
3. No key arrives before the transactions that wrote it. After an arrival, the other nodes are advanced past
   their commands on that key, or to their heads after an atomic migration.

A key counts only while its node serves or imports its slot. Neither the abort of an import nor its resumption
is logged, so each cut asks a node that has such keys. It refuses to read them in between, so it is scanned
once it serves or imports a slot in which it has refused a read.

A table is then the union of the copies, and a migration changes no row. A primary continues the stored copy
whose replication ID it has inherited, so a failover costs no scan. A detached replica inherits that ID too,
but deletes its keys without logging that. So an heir is scanned unless a sampled key has a value that its
commands since the promotion would not have given an empty server.

Sums of offsets cannot order cuts. So each `fetch_head` numbers its vector of offsets, and the high bits of a
position's offset are the number of the last one that its cut includes.
"""

import contextlib
import itertools
import random
import threading
import time
from collections import deque
from collections.abc import Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import partial

import msgspec

from crossfeed.model.errors import TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.follower import Follower
from crossfeed.sources.valkey.interpreter import Interpreter
from crossfeed.sources.valkey.replication_info import count_replicas
from crossfeed.sources.valkey.server_group import CURRENT_REPLICA_LAG_SECONDS, ServerGroup
from crossfeed.sources.valkey.slot_imports import (
    compute_slot,
    expand_ranges,
    is_being_imported,
    is_import_end,
    is_in_ranges,
)
from crossfeed.sources.valkey.state import NodeToken, ResumeToken
from crossfeed.sources.valkey.table_copy import UNKNOWN, Difference, TableCopy
from crossfeed.sources.valkey.table_layout import TableLayout
from crossfeed.sources.valkey.topology import (
    connect_to_primary,
    fetch_slot_claim,
    is_promoted,
    list_cluster_replicas,
    list_primaries,
)

_HEAD_NUMBER_SHIFT = 24
_MAX_PENDING_HEAD_COUNT = 10_000
_MIN_SETTLE_SECONDS = 0.5
_SAMPLE_KEY_COUNT = 200
_CLAIM_LIFETIME_SECONDS = 1.0
_NO_OWNER = -1


@dataclass(eq=False)
class _Node:
    """A primary, or without a `client` a former one. `token` describes it at the last checkpoint.

    Attributes:
        stable_slots: Those of its last `SlotClaim`, which is read again after `claim_expires_at`.
        replica_count: How many the cluster has last listed for it.
        unserved_keys: Its keys outside `stable_slots`.
        imported_keys: Those of them whose slots it is importing.
    """

    token: NodeToken
    copies: dict[str, TableCopy]
    client: Client | None = None
    follower: Follower = field(init=False)
    stable_slots: set[int] = field(default_factory=set)
    claim_expires_at: float = 0.0
    replica_count: int | None = None
    unserved_keys: set[bytes] = field(default_factory=set)
    imported_keys: set[bytes] = field(default_factory=set)

    def get_value(self, table_name: str, key: bytes) -> bytes | None:
        value = self.copies[table_name].get_exact(key)
        return None if value is None or is_being_imported(self.follower.interpreter.imports, key) else value

    def get_committed_value(self, table_name: str, key: bytes) -> bytes | None:
        value = self.copies[table_name].committed.get(key)
        return None if value is None or is_being_imported(self.token.imports, key) else value

    def has_key(self, key: bytes) -> bool:
        return any(self.get_value(name, key) is not None for name in self.copies)

    def check_inherited_keys(self) -> bool:
        """Start a scan unless a sampled key proves that the server was not flushed at its promotion.

        Return false if it lacks a sampled committed key whose delete is not in its stream.
        """
        assert self.client
        samples = {
            copy.layout: random.sample(list(copy.committed), min(len(copy.committed), _SAMPLE_KEY_COUNT))
            for copy in self.copies.values()
            if copy.committed
        }
        read = self.client.read_keys(samples, checks_existence=True)
        stream, head_offset = self.follower.stream, self.follower.fetch_head_offset()
        while stream.received_offset < head_offset:
            stream.receive(_MIN_SETTLE_SECONDS)
        missing_keys = {key for values in read.values.values() for key in values if values[key] is None}
        flushed_copies = list(map(TableCopy, samples))
        database = self.client.connection.login.database
        interpreter = Interpreter(flushed_copies, database, None, self.client.declares_keys)
        first_offset, last_offset = int(read.info["second_repl_offset"]), int(read.info["master_repl_offset"])
        for command, end_offset in stream.peek(stream.offset, head_offset):
            if command[0].upper() in (b"DEL", b"UNLINK"):
                missing_keys.difference_update(command[1:])
            if first_offset <= end_offset <= last_offset:
                interpreter.apply([command])
        has_proof = any(
            isinstance(value, bytes) and copy.get(key) not in (value, UNKNOWN)
            for copy in flushed_copies
            for key, value in read.values[copy.layout].items()
        )
        if missing_keys or not has_proof:
            for copy in self.copies.values():
                copy.start_scan()
        return not missing_keys

    def select_unchanged_keys(self, keys: Set[bytes]) -> set[bytes]:
        """Return the `keys` that no received command after the stream's offset may change."""
        stream, unchanged_keys = self.follower.stream, set(keys)
        for command, _ in stream.peek(stream.offset, stream.received_offset):
            unchanged_keys.difference_update(command)
            if self.follower.interpreter.may_change(command, unchanged_keys):
                return set()
        return unchanged_keys

    def find_unclaimed_keys(self) -> set[bytes]:
        """Update `unserved_keys`, and return those whose slot the server now neither serves nor imports."""
        assert self.client
        keys = self.unserved_keys.union(*map(self.list_written_keys, self.copies))
        if time.monotonic() < self.claim_expires_at:
            keys = self._select_keys_outside(keys, self.stable_slots)
        if not keys:
            self.unserved_keys, self.imported_keys = set(), set()
            return set()
        claim = fetch_slot_claim(self.client)
        self.stable_slots = claim.list_stable_slots()
        self.claim_expires_at = time.monotonic() + _CLAIM_LIFETIME_SECONDS
        self.unserved_keys = keys = self._select_keys_outside(keys, self.stable_slots)
        self.imported_keys = keys - self._select_keys_outside(keys, expand_ranges(claim.imported_ranges))
        return self._select_keys_outside(keys - self.imported_keys, claim.migrating_slots)

    def select_other_types(self, keys: Sequence[bytes]) -> list[bytes]:
        """Return the `keys` that the server now serves with a type that makes them a row of no table."""
        assert self.client
        copies = [(copy, b"hash" if copy.layout.is_hash else b"string") for copy in self.copies.values()]
        return [
            key
            for key, key_type in self.client.fetch_types(keys).items()
            if not any(key_type == row_type and copy.match(key) for copy, row_type in copies)
        ]

    def scan_refused_slots(self) -> None:
        """Start a scan if the server now serves or imports a slot in which it has refused a read."""
        assert self.client
        if not (slots := self.client.refused_slots):
            return
        claim = fetch_slot_claim(self.client)
        if not slots.isdisjoint(claim.list_stable_slots() | expand_ranges(claim.imported_ranges)):
            slots.clear()
            for copy in self.copies.values():
                copy.start_scan()

    def _select_keys_outside(self, keys: Set[bytes], slots: Set[int]) -> set[bytes]:
        return {key for key in keys if compute_slot(key) not in slots and self.has_key(key)}

    def list_written_keys(self, table_name: str) -> Set[bytes]:
        """Return at least the keys whose two values differ, and those that have come and gone."""
        copy = self.copies[table_name]
        has_same_imports = self.client and self.follower.interpreter.imports == self.token.imports
        return (
            copy.list_written_keys() if has_same_imports else copy.list_written_keys() | copy.committed.keys()
        )


class Cluster(ServerGroup):
    """Any change of the primaries ends the session."""

    def create_copies(
        self, client: Client, layouts: Sequence[TableLayout], token: ResumeToken | None
    ) -> None:
        def create_node(node_token: NodeToken) -> _Node:
            return _Node(node_token, {layout.schema.name: TableCopy(layout) for layout in layouts})

        self._primaries = list_primaries(client)
        self._nodes = list(map(create_node, token.nodes if token else ()))
        numbers = itertools.count(token.next_node_number if token else 0)
        servers = []
        for primary in self._primaries:
            own_client = connect_to_primary(self._context, primary, self._url.login)
            self._resources.enter_context(contextlib.closing(own_client))
            self._check_primaries(own_client)
            servers.append((primary, own_client, own_client.fetch_info("replication")))
        current_ids = {info["master_replid"] for _, _, info in servers}
        for primary, own_client, info in servers:
            inherited_ids = [info["master_replid"]]
            # A detached replica keeps its primary's ID too, but has deleted its keys without logging that.
            if primary.has_slots and info["master_replid2"] not in current_ids:
                inherited_ids.append(info["master_replid2"])
            node = next(
                (n for n in self._nodes if n.token.replication_id in inherited_ids and not n.client), None
            )
            if node is None:
                self._nodes.append(
                    node := create_node(NodeToken(next(numbers), own_client.connection.address))
                )
            node.client = own_client
        self._next_node_number = next(numbers)
        self._committed_owners = self._owners = token.key_owners if token else {}
        self._live_nodes = [node for node in self._nodes if node.client]
        self.copies = {
            f"{node.token.number}/{name}": copy for node in self._nodes for name, copy in node.copies.items()
        }

    def open_streams(self) -> None:
        is_continued = self._live_nodes == self._nodes
        for node in self._nodes:
            if node.client is None:
                for copy in node.copies.values():
                    copy.clear()
                continue
            token = node.token
            start = self._open_stream(
                node.client, token.replication_id, token.offset, token.selected_database
            )
            node.follower = Follower(node.client, start, list(node.copies.values()))
            self._add_gate(node.follower, partial(list_cluster_replicas, node.client))
            node.follower.interpreter.imports = token.imports if start.is_continued else {}
            if start.is_continued:
                node.client.refused_slots.update(token.refused_slots)
                if token.has_unserved_keys:
                    node.unserved_keys.update(*(copy.committed for copy in node.copies.values()))
            is_continued &= start.is_continued
            if start.is_continued and start.stream.replication_id != token.replication_id:
                is_continued &= node.check_inherited_keys()
        self._generation += not is_continued
        if not is_continued:
            if not self.resync_cause and any(node.token.replication_id for node in self._nodes):
                self.resync_cause = f"{self._context.label}: the cluster's primaries have changed"
            self.require_head()  # A key's delete may be lost with its stream, so test 1 would not find it.
        self._head_number = self._offset >> _HEAD_NUMBER_SHIFT
        self._heads: deque[tuple[int, list[int]]] = deque(maxlen=_MAX_PENDING_HEAD_COUNT)
        self._head_lock = threading.Lock()
        self._is_settling = False
        self._is_consistent = True

    def advance(self, duration: float) -> bool:
        followers = [node.follower for node in self._live_nodes]
        deadline = time.monotonic() + max(duration, _MIN_SETTLE_SECONDS)
        if not self._is_settling:
            for follower in followers:
                follower.advance(duration / len(followers))
            for node in self._live_nodes:
                node.scan_refused_slots()
        self._is_settling = True  # A node that is exact now waits for the others.
        while sum(follower.resolve(duration / len(followers)) for follower in followers) == len(followers):
            if (offsets := self._find_required_offsets()) is None or not offsets:
                self._is_settling, self._is_consistent = False, offsets is None
                return self._is_consistent
            for node, offset in offsets.items():
                node.follower.apply_until(offset)
            if time.monotonic() >= deadline:
                break
        for follower in followers:
            follower.buffer_stream()
        return False

    def describe_wait(self) -> str | None:
        if not self._is_consistent:
            return "two nodes to stop holding different values of one key"
        return next(filter(None, (node.follower.describe_wait() for node in self._live_nodes)), None)

    def require_head(self) -> None:
        for node in self._live_nodes:
            node.follower.require_head()

    def fetch_head(self) -> LogOffset:
        with self._head_lock:
            offsets = [node.follower.fetch_head_offset() for node in self._live_nodes]
            self._check_primaries(self._live_nodes[self._head_number % len(offsets)].client)
            self._head_number += 1
            self._heads.append((self._head_number, offsets))
            return (self._generation, self._head_number << _HEAD_NUMBER_SHIFT)

    def confirm_head(self) -> bool:
        """A primary that is cut off from the bus knows only that its promoted replica has fallen silent."""
        for node in self._live_nodes:
            assert node.client
            count = count_replicas(node.follower.info, CURRENT_REPLICA_LAG_SECONDS)
            if count != node.replica_count:
                replicas = list_cluster_replicas(node.client)
                node.replica_count = len(replicas)
                for address in replicas if count < len(replicas) else ():
                    if is_promoted(self._context, address, self._url.login):
                        raise TransientError(f"{node.client.connection.label}: {address} has been promoted.")
        return True

    def merge_differences(self, table_name: str, differences: Mapping[TableCopy, Difference]) -> Difference:
        merged = {}
        written_keys = (node.list_written_keys(table_name) for node in self._nodes)
        for key in set(self._committed_owners).union(self._owners, *written_keys):
            nodes = _select_nodes(self._live_nodes, self._owners.get(key))
            value = _find_value(node.get_value(table_name, key) for node in nodes)
            if value != self._get_committed_value(table_name, key):
                merged[key] = value
        return merged

    def get_committed_values(self, table_name: str) -> dict[bytes, bytes]:
        values = {
            key: value
            for node in self._nodes
            for key, value in node.copies[table_name].committed.items()
            if not is_being_imported(node.token.imports, key)
        }
        for key in self._committed_owners:
            if (value := self._get_committed_value(table_name, key)) is not None:
                values[key] = value
            else:
                values.pop(key, None)
        return values

    def commit_position(self) -> Checkpoint:
        old_tokens = [node.token for node in self._live_nodes]
        for node in self._live_nodes:
            assert node.client
            stream, interpreter = node.follower.stream, node.follower.interpreter
            identity = (node.token.number, node.client.connection.address, stream.replication_id)
            node.token = NodeToken(
                *identity,
                stream.offset,
                interpreter.selected_database,
                interpreter.imports,
                bool(node.unserved_keys),
                frozenset(node.client.refused_slots),
            )
        tokens = [node.token for node in self._live_nodes]
        self._offset += tokens != old_tokens or self._owners != self._committed_owners
        while self._heads and all(
            t.offset >= head for t, head in zip(tokens, self._heads[0][1], strict=True)
        ):
            self._offset = max(self._offset, self._heads.popleft()[0] << _HEAD_NUMBER_SHIFT)
        text = ",".join(f"{token.replication_id}:{token.offset}" for token in tokens)
        self._committed_owners = self._owners
        token = ResumeToken(
            None,
            None,
            tokens,
            self._next_node_number,
            self._url.addresses,
            key_owners=self._owners,
            has_proven_databases=True,
        )
        return Checkpoint(Position(self._generation, self._offset, text), msgspec.msgpack.encode(token))

    def _get_committed_value(self, table_name: str, key: bytes) -> bytes | None:
        nodes = _select_nodes(self._nodes, self._committed_owners.get(key))
        return _find_value(node.get_committed_value(table_name, key) for node in nodes)

    def _check_primaries(self, client: Client | None) -> None:
        assert client
        if [primary.node_id for primary in list_primaries(client)] != [p.node_id for p in self._primaries]:
            raise TransientError(f"{self._context.label}: the cluster's primaries are changing.")

    def _find_required_offsets(self) -> dict[_Node, int] | None:
        """Return None if the cut passes the tests, or else the known offsets that a better one needs."""
        if offsets := self._find_departure_offsets():
            return offsets
        absent_keys, conflicting_keys, deleting_nodes = set(), set(), set()
        remaining_keys: set[bytes] = set()  # Still on some node after a delete, conflict, import or abort.
        for node in self._live_nodes:
            for name in node.copies:
                written_keys = node.list_written_keys(name)
                for key in itertools.chain(written_keys, self._committed_owners):
                    if key in written_keys and node.get_value(name, key) is None:
                        absent_keys.add(key)
                        deleting_nodes.add(node)
                    values = {other.get_value(name, key) for other in self._live_nodes} - {None}
                    if len(values) > 1:
                        conflicting_keys.add(key)
                    elif values and (key in absent_keys or key in self._committed_owners):
                        holders = (other for other in self._live_nodes if other.has_key(key))
                        has_two_types = any(other.get_value(name, key) is None for other in holders)
                        (conflicting_keys if has_two_types else remaining_keys).add(key)
        for node in deleting_nodes:  # The delete may be a migration.
            node.claim_expires_at = 0.0
        remaining_keys |= self._find_aborted_imports()
        for node in self._live_nodes:
            for name in node.copies if node.imported_keys else ():
                remaining_keys |= node.imported_keys & node.list_written_keys(name)
        self._owners = {}
        if not absent_keys and not conflicting_keys and not remaining_keys:
            return None
        for node in deleting_nodes:  # A node knows the target of its migration, which may be a new primary.
            self._check_primaries(node.client)
        # The heads follow these claims, so the streams have the delete of any key whose slot has moved on.
        unserved_keys = self._find_unserved_keys(remaining_keys | conflicting_keys)
        orphaned_keys = {key for key, number in unserved_keys.items() if number == _NO_OWNER}
        outdated_keys = conflicting_keys | orphaned_keys
        arriving_keys = absent_keys.union(self._committed_owners)
        self._receive_heads()
        for node in self._live_nodes:
            stream, own_orphans = node.follower.stream, set(filter(node.has_key, orphaned_keys))
            for command, end_offset in stream.peek(stream.offset, stream.received_offset):
                command_name = command[0].upper()
                if (
                    (command_name == b"RESTORE-ASKING" and command[1] in arriving_keys)
                    or ((absent_keys or orphaned_keys) and is_import_end(command))
                    or (command_name in (b"DEL", b"UNLINK") and not outdated_keys.isdisjoint(command))
                    or not own_orphans.isdisjoint(command)
                ):
                    offsets[node] = end_offset
        if offsets:
            return offsets
        # A former conflict stays listed while it is imported, because an aborted import logs nothing.
        self._owners = {
            key: number
            for key, number in unserved_keys.items()
            if key in orphaned_keys or (key in self._committed_owners and key not in conflicting_keys)
        } | self._find_owners(conflicting_keys)
        return None if self._owners.keys() >= conflicting_keys else {}

    def _find_departure_offsets(self) -> dict[_Node, int]:
        """Return the offsets that test 3 requires for the arrivals since the last call."""
        interpreters = {node: node.follower.interpreter for node in self._live_nodes}
        importers = {
            n: item for n, item in interpreters.items() if item.arrived_keys or item.has_ended_import
        }
        if importers:
            self._receive_heads()
        offsets: dict[_Node, int] = {}
        for importer, interpreter in importers.items():
            for node in interpreters.keys() - {importer}:
                stream = node.follower.stream
                for command, end_offset in stream.peek(
                    offsets.get(node, stream.offset), stream.received_offset
                ):
                    if interpreter.has_ended_import or not interpreter.arrived_keys.isdisjoint(command):
                        offsets[node] = end_offset
            interpreter.arrived_keys, interpreter.has_ended_import = set(), False
        return offsets

    def _find_aborted_imports(self) -> set[bytes]:
        """Return the keys that a node still has, although it neither serves nor imports their slot."""
        unclaimed_keys = {node: keys for node in self._live_nodes if (keys := node.find_unclaimed_keys())}
        for node in unclaimed_keys:  # A node that has become a replica claims no slot.
            self._check_primaries(node.client)
        if unclaimed_keys:
            self._receive_heads()
        return {key for node, keys in unclaimed_keys.items() for key in node.select_unchanged_keys(keys)}

    def _find_unserved_keys(self, keys: Set[bytes]) -> dict[bytes, int]:
        """Map each of `keys` that no node has and serves to an importer's number, or to `_NO_OWNER`."""
        claims = [(fetch_slot_claim(n.client), n) for n in self._live_nodes if keys and n.client]
        numbers = {}
        for key in keys:
            holders = [(claim, node) for claim, node in claims if node.has_key(key)]
            if not any(is_in_ranges(claim.ranges, key) for claim, _ in holders):
                importers = (node for claim, node in holders if is_in_ranges(claim.imported_ranges, key))
                numbers[key] = next((node.token.number for node in importers), _NO_OWNER)
        for claim, node in claims:  # A key of a type that no table has hides an imported copy too.
            served_keys = [k for k in numbers if numbers[k] != _NO_OWNER and is_in_ranges(claim.ranges, k)]
            if served_keys:
                numbers |= dict.fromkeys(node.select_other_types(served_keys), _NO_OWNER)
        return numbers

    def _find_owners(self, keys: Set[bytes]) -> dict[bytes, int]:
        """Return the owner's number for each of `keys` that has one. The highest epoch wins a slot."""
        claims = [(fetch_slot_claim(n.client), n) for n in self._live_nodes if keys and n.client]
        return {
            key: node.token.number
            for claim, node in sorted(claims, key=lambda item: item[0].epoch)
            for key in keys
            if is_in_ranges(claim.ranges, key) and node.has_key(key)
        }

    def _receive_heads(self) -> None:
        heads = {node.follower.stream: node.follower.fetch_head_offset() for node in self._live_nodes}
        with self._context.waits.track("every node's stream to show whether deleted keys have migrated"):
            while any(stream.received_offset < head for stream, head in heads.items()):
                for stream in heads:
                    stream.receive(0)


def _select_nodes(nodes: list[_Node], owner_number: int | None) -> list[_Node]:
    """Return the `nodes` whose values of a key count: its owner if it has one, or none for `_NO_OWNER`."""
    return nodes if owner_number is None else [node for node in nodes if node.token.number == owner_number]


def _find_value(values: Iterator[bytes | None]) -> bytes | None:
    return next((value for value in values if value is not None), None)
