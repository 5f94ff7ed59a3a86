"""Finds the servers that hold a source's keys."""

from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from itertools import chain
from typing import Literal, NamedTuple

import hiredis
from msgspec.structs import replace

from crossfeed.model.addresses import Address
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import ConfigError, CrossfeedError, TransientError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.valkey.client import Client
from crossfeed.sources.valkey.connection import Connection
from crossfeed.sources.valkey.slot_imports import expand_ranges
from crossfeed.sources.valkey.state import ResumeToken, SentinelPrimary
from crossfeed.sources.valkey.urls import Login, SourceUrl, parse_url

_SENTINEL_TIMEOUT_SECONDS = 2.0
_REPLICA_TIMEOUT_SECONDS = 1.0
_MAX_PEER_PING_MS = 1000
_MAX_PRIMARY_SILENCE_MS = 3000  # A Sentinel sends a PING every second.
_SLOT_COUNT = 16384

ReplicaState = Literal["promotable", "successor", "down", "excluded"]
"""A `successor` is promotable while a quorum of Sentinels cannot reach its primary. An `excluded` replica is
configured never to be promoted."""

ReplicaStates = dict[Address, ReplicaState]


class Primary(NamedTuple):
    """A primary node of a cluster. `address` has its host name if no other node shares that."""

    node_id: str
    address: Address
    has_slots: bool
    ip_address: Address
    epoch: int


class SlotClaim(NamedTuple):
    """The first and last slot of each range that a node serves or imports, and its configuration epoch."""

    epoch: int
    ranges: list[tuple[int, int]]
    imported_ranges: list[tuple[int, int]]
    migrating_slots: set[int]

    def list_stable_slots(self) -> set[int]:
        """Return the slots that the node serves, and is not migrating to another."""
        return expand_ranges(self.ranges) - self.migrating_slots


def select_url_token(url: SourceUrl, token: ResumeToken | None) -> ResumeToken:
    """Return `token` if its servers were found through the hosts of `url`, and otherwise an empty one."""
    return token if token and token.url_addresses == url.addresses else ResumeToken(None, None)


def connect_client(context: ShardContext, url: SourceUrl, token: ResumeToken | None = None) -> Client:
    """Connect to the URL's server, to the primary that its Sentinels name, or to any node of its cluster."""
    token = select_url_token(url, token)
    if url.sentinel_service:
        return Client(context, find_sentinel_primary(context, url, token.sentinel_primary).address, url.login)
    errors: list[TransientError] = []
    chosen: Client | None = None
    chosen_epoch = -1
    for address in dict.fromkeys([*url.addresses, *(node.address for node in token.nodes)]):
        try:
            with ExitStack() as on_exit:
                client = on_exit.enter_context(closing(Client(context, address, url.login)))
                epoch, reaches_all_nodes = _read_topology_epoch(client, url)
                if epoch > chosen_epoch:
                    on_exit.pop_all()
                    if chosen:
                        chosen.close()
                    chosen, chosen_epoch = client, epoch
        except TransientError as error:
            errors.append(error)
            continue
        if reaches_all_nodes:
            break
    if chosen is None:
        raise errors[0]
    return chosen


def _read_topology_epoch(client: Client, url: SourceUrl) -> tuple[int, bool]:
    """Also return whether the node reaches all others. If not, it may have missed a failover."""
    if client.is_cluster_node:
        primaries = list_primaries(client)  # A removed node still answers, as a cluster without slots.
        flag_texts = (row[2] for row in _list_node_rows(client))
        return max(item.epoch for item in primaries), all(
            {"fail", "fail?"}.isdisjoint(text.split(",")) for text in flag_texts
        )
    if len(url.addresses) > 1:
        raise ConfigError(
            f"{client.connection.label} is not in cluster mode, but its URL has several hosts.",
            "List independent servers as separate entries of urls.",
        )
    return 0, True


def connect_to_primary(context: ShardContext, primary: Primary, login: Login) -> Client:
    """Use the node's IP address if its host name leads to another node."""
    for address in dict.fromkeys([primary.address, primary.ip_address]):
        with ExitStack() as on_error:
            client = on_error.enter_context(closing(Client(context, address, login)))
            if (node_id := _get_own_row(_list_node_rows(client))[0]) == primary.node_id:
                on_error.pop_all()
                return client
    raise TransientError(
        f"{client.connection.label} is the cluster's node {node_id}, but {primary.node_id} announces it.",
        "Give each node its own cluster-announce-ip or cluster-announce-port.",
    )


def is_promoted(context: ShardContext, address: Address, login: Login) -> bool:
    """Return whether the cluster's node at `address` answers as a primary with slots."""
    try:
        with closing(Client(context, address, login, _REPLICA_TIMEOUT_SECONDS)) as client:
            return bool(fetch_slot_claim(client).ranges)
    except CrossfeedError:
        return False


@contextmanager
def connect_to_primaries(context: ShardContext, token: ResumeToken | None = None) -> Iterator[list[Client]]:
    """Connect to each server that holds keys of the source. `token` has the servers that capture knows."""
    url = parse_url(context.url, context.label)
    with closing(connect_client(context, url, token)) as client, ExitStack() as stack:
        primaries = list_primaries(client) if client.is_cluster_node else []
        clients = [stack.enter_context(closing(connect_to_primary(context, p, url.login))) for p in primaries]
        for primary_client in clients:
            list_primaries(primary_client)  # Only a migration's source names its target.
        yield clients or [client]


def find_sentinel_primary(
    context: ShardContext,
    url: SourceUrl,
    known_primary: SentinelPrimary | None = None,
    counts_replicas: bool = False,
    checks_isolation: bool = True,
) -> SentinelPrimary:
    """Ask all Sentinels. One that has missed a failover answers with a lower configuration epoch.

    `known_primary` counts as the answer of any that is unreachable. If all answer with lower epochs, and
    one is not isolated, they have been recreated. `replica_count` is 0 unless `counts_replicas`, which makes
    the reply much longer. So does `checks_isolation`, without which no Sentinel counts as isolated.
    """
    service = url.sentinel_service
    assert service
    known_primary = known_primary if known_primary and known_primary.service == service else None
    request = ("SENTINEL", "MASTER", service)
    requests = [request, ("SENTINEL", "GET-MASTER-ADDR-BY-NAME", service)]
    requests += [("SENTINEL", "REPLICAS", service)] if counts_replicas else []

    may_be_isolated: dict[Address, bool] = {}
    unlisted_peer_counts: list[int] = []

    def ask_sentinel(address: Address) -> SentinelPrimary | CrossfeedError:
        try:
            with closing(Connection(context, address, url.sentinel_login, _SENTINEL_TIMEOUT_SECONDS)) as link:
                reply, announced, *listings = link.execute_pipeline(requests)
                is_isolated = checks_isolation and _is_isolated(link, service)
        except CrossfeedError as error:
            return error
        if isinstance(reply, hiredis.ReplyError):
            return ConfigError(
                f"{link.label} rejected {' '.join(request)}: {reply}",
                "Check that the URL's hosts are Sentinels, and its sentinel_service and sentinel_password.",
            )
        fields = dict(zip(reply[::2], reply[1::2], strict=True))
        has_unlisted_peers = is_isolated is None and fields[b"num-other-sentinels"] != b"0"
        if has_unlisted_peers:
            unlisted_peer_counts.append(int(fields[b"num-other-sentinels"]))
        may_be_isolated[address] = is_isolated or has_unlisted_peers or not checks_isolation
        # Until a failover ends, its leader has the new epoch in `fields`, but the old primary's address.
        epoch, host, port = int(fields[b"config-epoch"]), fields[b"ip"], fields[b"port"]
        if isinstance(announced, list):
            host, port = announced
        elif b"failover_in_progress" in fields[b"flags"]:  # The user may not ask, so other Sentinels decide.
            epoch -= 1
        # Sentinels list capture as a replica too, with the port 0.
        replicas = (item for listing in listings if isinstance(listing, list) for item in listing)
        replica_count = sum(item[item.index(b"port") + 1] != b"0" for item in replicas)
        return SentinelPrimary(
            epoch, Address(host.decode(), int(port)), service, replica_count, not is_isolated
        )

    results = list(map_in_threads(ask_sentinel, url.addresses, len(url.addresses)))
    if answers := [result for result in results if isinstance(result, SentinelPrimary)]:
        primary, is_confirmed = max(answers), any(answer.is_confirmed for answer in answers)
        is_complete = is_confirmed and len(answers) == len(results)
        if known_primary and known_primary.epoch > primary.epoch:
            is_proven = is_complete and not all(may_be_isolated.values())
            if not is_complete or (not is_proven and primary.address == known_primary.address):
                primary = known_primary
            elif checks_isolation and not is_proven:
                raise TransientError(
                    f"{context.label}: Sentinel names {primary.address} in epoch {primary.epoch}, and may "
                    f"have missed the failover to {known_primary.address} in epoch {known_primary.epoch}.",
                    "If the Sentinels were recreated, grant their user +sentinel|sentinels.",
                )
        is_minority = 2 * len(answers) < max(unlisted_peer_counts, default=0) + 1
        has_hidden_majority = is_minority and all(may_be_isolated.values())
        return replace(primary, is_confirmed=is_confirmed, has_hidden_majority=has_hidden_majority)
    raise next(result for result in results if isinstance(result, CrossfeedError))


def list_sentinel_replicas(
    context: ShardContext, url: SourceUrl, primary: SentinelPrimary
) -> ReplicaStates | None:
    """Return None if no Sentinel lists them. A replica is `promotable` if any Sentinel considers it so.

    Raises `TransientError` if `primary` has been replaced, since its successor is then no longer listed.
    """

    def ask_sentinel(address: Address) -> list | None:
        requests = [("SENTINEL", name, primary.service) for name in ("REPLICAS", "MASTER")]
        try:
            with closing(Connection(context, address, url.sentinel_login, _SENTINEL_TIMEOUT_SECONDS)) as link:
                replies = link.execute_pipeline(requests)
                is_isolated = _is_isolated(link, primary.service)
        except CrossfeedError:
            return None
        return [*replies, is_isolated] if all(isinstance(reply, list) for reply in replies) else None

    results = list(filter(None, map_in_threads(ask_sentinel, url.addresses, len(url.addresses))))
    listings = [listing for listing, _, _ in results]
    is_minority = all(is_isolated for _, _, is_isolated in results)  # The others may reach every replica.
    suspicion_count, quorum = 0, len(results)
    for _, item, _ in results:
        fields = dict(zip(item[::2], item[1::2], strict=True))
        address = Address(fields[b"ip"].decode(), int(fields[b"port"]))
        if address == primary.address:
            suspicion_count += int(fields[b"last-ok-ping-reply"]) > _MAX_PRIMARY_SILENCE_MS
            quorum = min(quorum, int(fields[b"quorum"]))
        elif int(fields[b"config-epoch"]) > primary.epoch:
            raise TransientError(f"{context.label} ({primary.address}): Sentinel has promoted {address}.")
    live_state: ReplicaState = "successor" if suspicion_count >= quorum else "promotable"
    states: ReplicaStates = {}
    for item in chain.from_iterable(listings):
        fields = dict(zip(item[::2], item[1::2], strict=True))
        address = Address(fields[b"ip"].decode(), int(fields[b"port"]))
        # The port 0 is capture's. During a failover, the new primary is still listed.
        if address.port and address != primary.address and states.get(address) != live_state:
            is_excluded = fields[b"slave-priority"] == b"0"
            # A replaced primary has no `master-host` until it is a replica, and cannot be promoted before.
            is_down = (b"s_down" in fields[b"flags"] and not is_minority) or fields[b"master-host"] == b"?"
            states[address] = "excluded" if is_excluded else "down" if is_down else live_state
    return states if listings else None


def _is_isolated(sentinel: Connection, service: str) -> bool | None:
    """Return whether the peers that do not answer `sentinel` are a majority, or None if it does not say."""
    (peers,) = sentinel.execute_pipeline([("SENTINEL", "SENTINELS", service)])
    if isinstance(peers, hiredis.ReplyError):  # The permission is optional.
        return None
    silent_count = sum(
        b"disconnected" in fields[b"flags"] or int(fields[b"last-ping-sent"]) > _MAX_PEER_PING_MS
        for fields in (dict(zip(peer[::2], peer[1::2], strict=True)) for peer in peers)
    )
    return 2 * silent_count > len(peers) + 1


def check_lower_epoch(
    context: ShardContext, url: SourceUrl, token: ResumeToken, primary: SentinelPrimary
) -> None:
    """Raise `TransientError` if `primary` has a lower epoch than that of `token`, which is still a primary.

    Recreated Sentinels give such an answer. So does one that has missed a failover, and it can be the only
    one to answer if the URL's host is a load balancer.
    """
    known = token.sentinel_primary
    if not known or known.service != primary.service:
        return
    if known.epoch <= primary.epoch or known.address == primary.address:
        return
    try:
        with closing(Client(context, known.address, url.login, _SENTINEL_TIMEOUT_SECONDS)) as client:
            info = client.fetch_info("replication")
    except CrossfeedError:
        return
    if info["role"] == "master" and info["master_replid"] == token.replication_id:
        raise TransientError(
            f"{context.label}: Sentinel names {primary.address} in epoch {primary.epoch}, but "
            f"{known.address} of epoch {known.epoch} is still a primary.",
            f"If the Sentinels were recreated, stop {known.address} or make it a replica.",
        )


def list_primaries(client: Client) -> list[Primary]:
    """Return the primaries that `client`'s node knows, by node ID. One without slots may be importing.

    Raises `TransientError` unless they own every slot and include the targets of the node's migrations.
    """
    primaries, slot_count = [], 0
    nodes_text = client.execute("CLUSTER", "NODES").decode()
    endpoints = [line.split()[1] for line in nodes_text.splitlines()]
    names = Counter((_parse_hostname(item), _parse_endpoint(item).port) for item in endpoints)
    for line in nodes_text.splitlines():
        node_id, endpoint, flag_text, _, _, _, epoch, _, *slots = line.split()
        flags = set(flag_text.split(","))
        socket_text, hostname = endpoint.partition(",")[0], _parse_hostname(endpoint)
        ip, port = _parse_endpoint(endpoint)
        if "master" not in flags:
            continue
        if flags.isdisjoint({"fail", "noaddr", "handshake"}):
            ip_address = Address(ip or client.connection.address.host, port)
            ranges = _parse_slot_ranges(slots)
            slot_count += sum(last - first + 1 for first, last in ranges)
            address = Address(hostname, port) if hostname and names[hostname, port] == 1 else ip_address
            primaries.append(Primary(node_id, address, bool(ranges), ip_address, int(epoch)))
        elif slots:
            raise TransientError(
                f"{client.connection.label}: the cluster's primary {socket_text} has failed, and no replica "
                "has taken over its slots."
            )
        elif f"->-{node_id}]" in nodes_text:
            raise TransientError(
                f"{client.connection.label}: the cluster's primary {socket_text} has failed while importing "
                "a slot, and may hold some of its keys."
            )
    if slot_count != _SLOT_COUNT:
        raise TransientError(
            f"{client.connection.label} knows the owners of {slot_count} of {_SLOT_COUNT} slots.",
            "Check that the node is a member of the cluster, and that every slot is assigned.",
        )
    return sorted(primaries)


def list_cluster_replicas(client: Client) -> ReplicaStates:
    """Return the replicas of `client`'s node."""
    rows = _list_node_rows(client)
    own_id = _get_own_row(rows)[0]
    flag_sets = {_parse_endpoint(row[1]): row[2].split(",") for row in rows if row[3] == own_id}
    return {
        address: "excluded" if "nofailover" in flags else "down" if "fail" in flags else "promotable"
        for address, flags in flag_sets.items()
    }


def _list_node_rows(client: Client) -> list[list[str]]:
    return [line.split() for line in client.execute("CLUSTER", "NODES").decode().splitlines()]


def _get_own_row(rows: list[list[str]]) -> list[str]:
    return next(row for row in rows if "myself" in row[2].split(","))


def _parse_hostname(endpoint: str) -> str:
    return [*endpoint.split(","), ""][1]


def _parse_endpoint(endpoint: str) -> Address:
    """Parse `IP:PORT@BUS_PORT[,HOSTNAME]`."""
    ip, _, port = endpoint.partition("@")[0].rpartition(":")
    return Address(ip, int(port))


def fetch_slot_claim(client: Client) -> SlotClaim:
    """Return what `client`'s node says of itself."""
    _, _, _, _, _, _, epoch, _, *slots = _get_own_row(_list_node_rows(client))
    imported_slots = [text[1:].partition("-<-")[0] for text in slots if "-<-" in text]
    migrating_slots = {int(text[1:].partition("->-")[0]) for text in slots if "->-" in text}
    return SlotClaim(
        int(epoch), _parse_slot_ranges(slots), _parse_slot_ranges(imported_slots), migrating_slots
    )


def _parse_slot_ranges(slots: Sequence[str]) -> list[tuple[int, int]]:
    """An entry in brackets is a migration."""
    ranges = (text.split("-") for text in slots if not text.startswith("["))
    return [(int(bounds[0]), int(bounds[-1])) for bounds in ranges]
