"""The exchange of rows between the ranges of one step.

Ranges form groups of consecutive indexes. A row first goes to a member of its owner's group, and then to its
owner. With `n` ranges in `sqrt(n)` groups, each sends about `2 * sqrt(n)` messages instead of `n`. A small
cluster is one group, and needs only the second hop (journal/decisions/engine/exchange.md). Only the first
sender and the owner see tables. In between, all of them are one array of `packed_rows`.

In a small step, messages cost more than rows. Its rows are *relayed* by the first member of each group, so
all other ranges send one message and receive one.
"""

import functools
import math
import zlib
from collections import defaultdict, deque
from collections.abc import Generator, Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from crossfeed.columnar.packed_rows import ALL_OWNERS, NO_RUNS, Runs, TableFormat, group_runs, split_runs
from crossfeed.model.partitions import PARTITION_COUNT, PartitionRange

Channel = tuple[str, int]
"""A relation's name, and a number whose meaning depends on the round, such as a mirror's shard."""
Delivery = tuple[Channel, pa.Table, np.ndarray | int]
"""Rows to send, with the index of each row's owner, or one index for all, or `ALL_RANGES`."""
Received = dict[Channel, list[pa.Table]]
"""By channel, one table for each schema that was sent. The order of rows is not kept."""

ALL_RANGES = ALL_OWNERS
_MAX_DIRECT_RANGE_COUNT = 12
_MAX_FORMAT_COUNT, _MAX_FORMATS_PER_CHANNEL = 16_384, 8
_MAX_RELAYED_SIZE_PER_RANGE = 256 << 10


class Message(NamedTuple):
    """`descriptions` has the channel and the schema of each table in `runs`, by its key."""

    runs: Runs
    descriptions: dict[int, bytes]


class Hop(NamedTuple):
    """One range's view of a hop. `receivers[i]` gets the rows of the owners from `first_owners[i]` on.

    It `is_answered` if a later hop of the round waits for a message that all of its receivers have caused.
    """

    receivers: Sequence[int]
    first_owners: Sequence[int]
    sender_count: int
    is_answered: bool = False

    def split_messages(self, messages: Sequence[Message]) -> dict[int, Message]:
        """Return the message for each receiver, with the rows of the previous hop's `messages`."""
        descriptions: dict[int, bytes] = {}
        for message in messages:
            descriptions |= message.descriptions
        shares = split_runs([message.runs for message in messages], self.first_owners)
        return {
            receiver: Message(runs, descriptions if len(runs) else {})
            for receiver, runs in zip(self.receivers, shares, strict=True)
        }


class Round(NamedTuple):
    """A request to pass `messages` through `hops`. The reply has the messages that arrive in the last one."""

    messages: list[Message]
    hops: Sequence[Hop]


def list_groups(range_count: int) -> list[range]:
    group_count = 1 if range_count <= _MAX_DIRECT_RANGE_COUNT else math.isqrt(range_count)
    starts = [index * range_count // group_count for index in range(group_count)]
    return list(map(range, starts, [*starts[1:], range_count]))


def is_relaying_cheaper(range_count: int, input_size: int) -> bool:
    """`input_size` is the decoded bytes that all ranges read in a step."""
    return len(list_groups(range_count)) > 1 and input_size <= _MAX_RELAYED_SIZE_PER_RANGE * range_count


@functools.lru_cache(4096)
def list_hops(range_count: int, range_index: int, is_relayed: bool = False) -> list[Hop]:
    groups = list_groups(range_count)
    group_count, starts = len(groups), [group.start for group in groups]
    own_group = next(group for group in groups if range_index in group)
    offset = range_index - own_group.start
    if is_relayed and offset:
        return [Hop([own_group.start], [0], 0, is_answered=True), Hop([], [], 0), Hop([], [], 1)]
    if is_relayed:
        return [
            Hop([range_index], [0], len(own_group)),
            Hop(starts, starts, group_count),
            Hop(own_group, own_group, 1),
        ]
    sender_count = sum(len(group[offset :: len(own_group)]) for group in groups)
    between_groups = Hop([group[offset % len(group)] for group in groups], starts, sender_count)
    within_group = Hop(own_group, own_group, len(own_group))
    return [between_groups, within_group] if group_count > 1 else [within_group]


class Router:
    def __init__(self, ranges: Sequence[PartitionRange], range_index: int) -> None:
        self.range_index = range_index
        self.range_count = len(ranges)
        self._owners = np.empty(PARTITION_COUNT, np.uint16)
        for index, owned in enumerate(ranges):
            self._owners[owned.start : owned.end] = index

    def find_owners(self, partitions: np.ndarray) -> np.ndarray:
        return self._owners[partitions]

    def exchange_rows(
        self, deliveries: Iterable[Delivery], is_relayed: bool
    ) -> Generator[Round, Any, Received]:
        """Send `deliveries`, and return the rows that this range owns. All ranges must call it together."""
        if self.range_count == 1:
            yield Round([], ())
            return _concatenate_deliveries(deliveries)
        received: Received = defaultdict(list)
        hops = list_hops(self.range_count, self.range_index, is_relayed)
        messages: list[Message] = yield Round([_pack_deliveries(deliveries)], hops)
        descriptions = {key: item for message in messages for key, item in message.descriptions.items()}
        for key, runs, offsets in group_runs([message.runs for message in messages]):
            channel, table_format = _parse_description(descriptions[key])
            received[channel].append(table_format.unpack_rows(runs, offsets))
        return received


def _concatenate_deliveries(deliveries: Iterable[Delivery]) -> Received:
    groups: dict[tuple[Channel, int], list[pa.Table]] = defaultdict(list)
    for channel, table, _ in deliveries:
        if table.num_rows:
            groups[channel, _get_format(channel, table.schema).key].append(table)
    received: Received = defaultdict(list)
    for (channel, _), tables in groups.items():
        received[channel].append((pa.concat_tables(tables) if tables[1:] else tables[0]).combine_chunks())
    return received


def _pack_deliveries(deliveries: Iterable[Delivery]) -> Message:
    parts, descriptions = [NO_RUNS], {}
    for channel, table, owners in deliveries:
        if table.num_rows:
            table_format = _get_format(channel, table.schema)
            parts.append(table_format.pack_rows(table, owners))
            descriptions[table_format.key] = table_format.description
    return Message(parts[1] if len(parts) == 2 else np.concatenate(parts), descriptions)


@functools.lru_cache(_MAX_FORMAT_COUNT)
def _list_formats(channel: Channel) -> deque[TableFormat]:
    """Comparing a few schemas is much faster than hashing one."""
    return deque(maxlen=_MAX_FORMATS_PER_CHANNEL)


def _get_format(channel: Channel, schema: pa.Schema) -> TableFormat:
    for table_format in tuple(formats := _list_formats(channel)):
        if table_format.schema.equals(schema):
            return table_format
    description = msgspec.msgpack.encode((channel, schema.remove_metadata().serialize().to_pybytes()))
    formats.append(table_format := _parse_description(zlib.compress(description))[1])
    return table_format


@functools.lru_cache(_MAX_FORMAT_COUNT)
def _parse_description(description: bytes) -> tuple[Channel, TableFormat]:
    channel, schema = msgspec.msgpack.decode(zlib.decompress(description), type=tuple[Channel, bytes])
    return channel, TableFormat(pa.ipc.read_schema(pa.py_buffer(schema)), description)
