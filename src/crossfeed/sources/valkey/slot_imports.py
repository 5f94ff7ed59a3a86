"""The atomic slot migrations into one cluster node.

Its stream has the imported keys from the start, but their owner is the exporting node until the end.
Valkey logs the start and the end as `CLUSTER SYNCSLOTS ESTABLISH` and `FINISH`. Redis logs both as
`CLUSTER SYNCSLOTS CONF ASM-TASK id:source:target:operation:state:ranges`, and runs one task at a time.
"""

import binascii
import itertools
from collections.abc import Iterable

ImportedRanges = dict[bytes, list[tuple[int, int]]]
"""By the name of a migration, the first and last slot of each of its ranges. Never changed in place."""

_SLOT_COUNT = 16384
_REDIS_TASK_PREFIX = [b"CLUSTER", b"SYNCSLOTS", b"CONF", b"ASM-TASK"]
_REDIS_END_STATES = (b"completed", b"failed", b"canceled")


def update_imports(imports: ImportedRanges, command: list[bytes]) -> ImportedRanges:
    """Return the imports after a CLUSTER SYNCSLOTS `command`."""
    if task := _parse_redis_import(command):
        name, state, ranges = task
        return {} if state in _REDIS_END_STATES else {name: ranges}
    if command[2] not in (b"ESTABLISH", b"FINISH") or b"NAME" not in command:
        return imports
    name = command[command.index(b"NAME") + 1]
    if command[2] == b"FINISH":
        return {other: ranges for other, ranges in imports.items() if other != name}
    slots = list(map(int, itertools.takewhile(bytes.isdigit, command[command.index(b"SLOTSRANGE") + 1 :])))
    return imports | {name: list(zip(slots[::2], slots[1::2], strict=True))}


def is_import_end(command: list[bytes]) -> bool:
    if task := _parse_redis_import(command):
        return task[1] in _REDIS_END_STATES
    return command[:3] == [b"CLUSTER", b"SYNCSLOTS", b"FINISH"]


def _parse_redis_import(command: list[bytes]) -> tuple[bytes, bytes, list[tuple[int, int]]] | None:
    """Return the name, state and ranges of the import that `command` describes, if it does."""
    if command[:4] != _REDIS_TASK_PREFIX or b":import:" not in command[-1]:
        return None
    name, _, _, _, state, ranges = command[-1].rsplit(b":", 5)
    bounds = (text.partition(b"-") for text in ranges.split())
    return name, state, [(int(first), int(last)) for first, _, last in bounds]


def is_being_imported(imports: ImportedRanges, key: bytes) -> bool:
    return bool(imports) and is_in_ranges(itertools.chain.from_iterable(imports.values()), key)


def is_in_ranges(ranges: Iterable[tuple[int, int]], key: bytes) -> bool:
    """`ranges` have their first and last slots."""
    slot = compute_slot(key)
    return any(first <= slot <= last for first, last in ranges)


def compute_slot(key: bytes) -> int:
    hash_tag, closing_brace, _ = key.partition(b"{")[2].partition(b"}")
    return binascii.crc_hqx(hash_tag if hash_tag and closing_brace else key, 0) % _SLOT_COUNT


def expand_ranges(ranges: Iterable[tuple[int, int]]) -> set[int]:
    return set(itertools.chain.from_iterable(range(first, last + 1) for first, last in ranges))
