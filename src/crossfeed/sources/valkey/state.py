"""The stored forms of a session's state: resume tokens, chunk descriptors and the table copies."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import TypeVar

import msgspec
import pyarrow as pa

from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError
from crossfeed.sources.log_batch import StateUpdate
from crossfeed.sources.reads import DEFAULT_CHUNK_ROW_COUNT, limit_chunk_row_count
from crossfeed.sources.valkey.packed_values import pack_fields, unpack_fields
from crossfeed.sources.valkey.slot_imports import ImportedRanges
from crossfeed.sources.valkey.table_copy import Difference, TableCopy
from crossfeed.sources.valkey.table_layout import TableLayout

_FORMAT_VERSION = 1
# Each increment is an object to store and to fetch at a restart, so it counts as at least this size.
_MIN_INCREMENT_BYTES = 4096
_MIN_SNAPSHOT_BYTES = 256 * _MIN_INCREMENT_BYTES


class Record(msgspec.Struct, kw_only=True):
    format_version: int = _FORMAT_VERSION


class NodeToken(msgspec.Struct, frozen=True, array_like=True):
    """Where the stream of a cluster's primary continues. `number` is in the names of its stored copies.

    Attributes:
        has_unserved_keys: Whether its copies may have a key of a slot that it does not serve.
        refused_slots: See `Client.refused_slots`.
    """

    number: int
    address: Address
    replication_id: str | None = None
    offset: int = 0
    selected_database: int | None = None
    imports: ImportedRanges = {}
    has_unserved_keys: bool = True
    refused_slots: frozenset[int] = frozenset()


class SentinelPrimary(msgspec.Struct, frozen=True, order=True):
    """The primary of `service` in a configuration `epoch`, and how many replicas could replace it.

    Attributes:
        is_confirmed: False if a majority of the Sentinels may know a later epoch.
        has_hidden_majority: Whether most Sentinels have not answered, and the others may not list them.
    """

    epoch: int
    address: Address
    service: str
    replica_count: int = 0
    is_confirmed: bool = True
    has_hidden_majority: bool = False


class ResumeToken(Record):
    """`nodes` and `next_node_number` are for a cluster, and the first two fields for a single server.

    Attributes:
        url_addresses: `nodes` and `sentinel_primary` are tried only while the URL still has these.
        key_owners: For each key that has different values on several nodes, the number of its owner.
        has_proven_databases: False in the token of a release that could store a wrong `selected_database`.
    """

    replication_id: str | None
    selected_database: int | None
    nodes: list[NodeToken] = []
    next_node_number: int = 0
    url_addresses: list[Address] = []
    sentinel_primary: SentinelPrimary | None = None
    key_owners: dict[bytes, int] = {}
    has_proven_databases: bool = False

    def __post_init__(self) -> None:
        if not self.has_proven_databases:
            self.selected_database = None
            self.nodes = [msgspec.structs.replace(node, selected_database=None) for node in self.nodes]


class ChunkDescriptor(Record):
    """The keys whose CRC-32 modulo `chunk_count` is `index`."""

    index: int
    chunk_count: int
    start_offset: tuple[int, int]


class TableDefinition(msgspec.Struct):
    """What decides which keys are a table's rows, and what their primary keys are.

    Attributes:
        has_unique_floats: The key has a float, whose texts `-0.0` and `-nan` are errors.
    """

    database: int
    key_pattern: str
    key_types: dict[str, str]
    is_hash: bool
    has_unique_floats: bool = False


class TableState(msgspec.Struct):
    """All values in a snapshot, or the changed values in an increment."""

    definition: TableDefinition
    fields: tuple[bytes, ...]
    values: Difference


class _CompressedTables(Record):
    """`data` is a `dict[str, TableState]`, as `size` bytes of MessagePack compressed with Zstandard.

    `further_parts` has the sizes and data of more such dictionaries, with more keys of the same tables.
    """

    size: int
    data: bytes
    further_parts: list[tuple[int, bytes]] = []


RecordT = TypeVar("RecordT", bound=Record)


def decode_record(data: bytes, record_type: type[RecordT]) -> RecordT:
    version = msgspec.msgpack.decode(data, type=Record).format_version
    if version > _FORMAT_VERSION:
        raise ConfigError(
            f"The stored state of a Valkey source has format version {version}, but this release reads "
            f"versions up to {_FORMAT_VERSION}.",
            "Upgrade Crossfeed.",
        )
    return msgspec.msgpack.decode(data, type=record_type)


class StateLog:
    """Restores the table copies from state updates, and produces the next updates."""

    def __init__(self, tables: Mapping[str, TableCopy], database: int) -> None:
        self._tables = list(tables.values())
        self._names = {table: name for name, table in tables.items()}
        self._database = database
        self._remaining_bytes = 0

    def restore(self, updates: Sequence[bytes]) -> tuple[set[TableCopy], set[TableCopy]]:
        """Load the copies, and start a scan of each that `updates` do not cover completely.

        Returns the tables that are new, and those whose stored keys belong to another definition.
        """
        states: dict[str, TableState] = {}
        for name, part in itertools.chain.from_iterable(map(_decode_tables, updates)):
            states.setdefault(name, part).values.update(part.values)
        new_tables: set[TableCopy] = set()
        redefined_tables: set[TableCopy] = set()
        is_unchanged = len(states) == len(self._tables)
        for table in self._tables:
            layout = table.layout
            state = states.pop(self._names[table], None)
            if state is None or state.definition != self._build_definition(layout):
                (new_tables if state is None else redefined_tables).add(table)
                table.start_scan()
                is_unchanged = False
                continue
            table.committed = {key: value for key, value in state.values.items() if value is not None}
            if layout.is_hash and state.fields != layout.fields:
                _project_fields(table, state.fields)
                is_unchanged = False
        if updates and is_unchanged:
            self._reset_budget(updates[0])
            self._remaining_bytes -= sum(max(len(update), _MIN_INCREMENT_BYTES) for update in updates[1:])
        return new_tables, redefined_tables

    def build_update(self, differences: Mapping[TableCopy, Difference]) -> StateUpdate | None:
        """Return the update for `differences`, which the copies have already committed."""
        if self._remaining_bytes <= 0:
            data = self._encode_tables({table: table.committed for table in self._tables})
            self._reset_budget(data)
            return StateUpdate(data, is_snapshot=True)
        if not any(differences.values()):
            return None
        data = self._encode_tables({table: values for table, values in differences.items() if values})
        self._remaining_bytes -= max(len(data), _MIN_INCREMENT_BYTES)
        return StateUpdate(data, is_snapshot=False)

    def _reset_budget(self, snapshot: bytes) -> None:
        self._remaining_bytes = max(len(snapshot), _MIN_SNAPSHOT_BYTES)

    def _build_definition(self, layout: TableLayout) -> TableDefinition:
        key_types = {column.name: column.type for column in layout.schema.select_columns(()).value_columns}
        has_floats = not {"FLOAT", "DOUBLE"}.isdisjoint(key_types.values())
        return TableDefinition(self._database, layout.pattern.text, key_types, layout.is_hash, has_floats)

    def _encode_tables(self, values: Mapping[TableCopy, dict]) -> bytes:
        def encode_part(states: dict[str, TableState]) -> tuple[int, bytes]:
            data = msgspec.msgpack.encode(states)
            return len(data), pa.compress(data, "zstd", asbytes=True)

        first_part, *further_parts = (
            encode_part(
                {
                    self._names[table]: TableState(
                        self._build_definition(table.layout), table.layout.fields, part
                    )
                }
            )
            for table, table_values in values.items()
            for part in _split_values(table_values)
        )
        return msgspec.msgpack.encode(_CompressedTables(*first_part, further_parts))


def _split_values(values: Difference) -> Iterator[Difference]:
    """Yield at least one part, each small enough to be encoded in memory."""
    mean_size = sum(map(len, filter(None, values.values()))) / max(len(values), 1)
    key_count, items = limit_chunk_row_count(DEFAULT_CHUNK_ROW_COUNT, mean_size), iter(values.items())
    for _ in range(0, max(len(values), 1), key_count):
        yield dict(itertools.islice(items, key_count))


def _decode_tables(update: bytes) -> Iterator[tuple[str, TableState]]:
    record = decode_record(update, _CompressedTables)
    for size, data in [(record.size, record.data), *record.further_parts]:
        yield from msgspec.msgpack.decode(
            pa.decompress(data, size, "zstd"), type=dict[str, TableState]
        ).items()


def _project_fields(table: TableCopy, stored_fields: Sequence[bytes]) -> None:
    """Convert packed values from `stored_fields` to the table's fields, and scan if a field is new."""
    fields = table.layout.fields
    for key, packed in table.committed.items():
        stored = dict(zip(stored_fields, unpack_fields(packed), strict=True))
        table.committed[key] = pack_fields([stored.get(field) for field in fields])
    if not set(fields) <= set(stored_fields):
        table.start_scan()
