"""The exchange of rows between the ranges of one step.

Ranges form groups of consecutive indexes. A row first goes to a member of its owner's group, and then to its
owner. With `n` ranges in `sqrt(n)` groups, each sends about `2 * sqrt(n)` messages instead of `n`. Every hop
concatenates the tables of one channel, so the number of tables falls as much. A small cluster is one group,
and needs only the second hop (journal/decisions/engine/exchange.md).

In a small step, messages cost more than rows. Its rows are *relayed* by the first member of each group, so
all other ranges send one message and receive one.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Generator, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.model.partitions import PARTITION_COUNT, PartitionRange

Channel = tuple[str, int]
"""A relation's name, and a number whose meaning depends on the round, such as a mirror's shard."""
Message = list[tuple[Channel, pa.Table]]
"""Tables whose last column has the index of each row's owner, or `ALL_RANGES` in all rows."""
Delivery = tuple[Channel, pa.Table, np.ndarray | int]
"""Rows to send, with the index of each row's owner, or one index for all, or `ALL_RANGES`."""
Received = dict[Channel, list[pa.Table]]
"""By channel, one table for each schema that was sent. The order of rows is not kept."""

ALL_RANGES = 0xFFFF
_MAX_DIRECT_RANGE_COUNT = 12
_MAX_RELAYED_SIZE_PER_RANGE = 256 << 10


class Round(NamedTuple):
    """A request to send `messages`, by receiver. The reply has the message of each of the senders."""

    messages: dict[int, Message]
    sender_count: int


class Hop(NamedTuple):
    """One range's view of a round. `receivers[i]` gets the rows of the owners from `first_owners[i]` on."""

    receivers: Sequence[int]
    first_owners: Sequence[int]
    sender_count: int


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
        return [Hop([own_group.start], [0], 0), Hop([], [], 0), Hop([], [], 1)]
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
        tables = [
            (channel, table.append_column("owner", pa.array(np.full(table.num_rows, owners, np.uint16))))
            for channel, table, owners in deliveries
            if table.num_rows
        ]
        for hop in list_hops(self.range_count, self.range_index, is_relayed):
            messages = yield Round(_split_tables(_concatenate_tables(tables), hop), hop.sender_count)
            tables = [item for message in messages for item in message]
        received: Received = defaultdict(list)
        for channel, table in _concatenate_tables(tables):
            received[channel].append(table.remove_column(table.num_columns - 1))
        return received


def _concatenate_tables(tables: Message) -> Message:
    groups: dict[Channel, list[list[pa.Table]]] = defaultdict(list)
    for channel, table in tables:
        if group := next((item for item in groups[channel] if item[0].schema == table.schema), None):
            group.append(table)
        else:
            groups[channel].append([table])
    return [
        (channel, pa.concat_tables(group).combine_chunks()) for channel in groups for group in groups[channel]
    ]


def _split_tables(tables: Message, hop: Hop) -> dict[int, Message]:
    messages: dict[int, Message] = {receiver: [] for receiver in hop.receivers}
    for channel, table in tables:
        owners = table.column(-1).to_numpy()
        shares = [table] * len(messages)
        if owners[0] != ALL_RANGES and len(messages) > 1:
            order = np.argsort(owners, kind="stable")
            starts = np.searchsorted(owners[order], hop.first_owners)
            lengths = np.diff(starts, append=len(order))
            shares = list(map(table.take(order).slice, starts.tolist(), lengths.tolist()))
        for message, share in zip(messages.values(), shares, strict=True):
            if share.num_rows:
                message.append((channel, share))
    return messages
