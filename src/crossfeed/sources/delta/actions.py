"""The actions of a Delta commit file that determine its files and row changes."""

from typing import Any

import msgspec


def _format_values(values: dict[str, Any] | None) -> None:
    """Replace numbers and booleans by their text. The protocol asks for text, but not all writers comply."""
    for name, value in (values or {}).items():
        if values and not isinstance(value, str | None):
            values[name] = msgspec.json.encode(value).decode()


class DeletionVector(msgspec.Struct, frozen=True, rename="camel"):
    """The location of a bitmap of a data file's deleted row indexes."""

    storage_type: str
    path_or_inline_dv: str
    size_in_bytes: int
    offset: int | None = None
    cardinality: int = 0


class DataFile(msgspec.Struct, frozen=True, rename="camel"):
    """An action that names a file. `path` is a URI, and `partition_values` uses physical names."""

    path: str
    partition_values: dict[str, Any] | None = None
    deletion_vector: DeletionVector | None = None
    data_change: bool | None = True
    size: int | None = None
    stats: str | None = None

    def __post_init__(self) -> None:
        _format_values(self.partition_values)


class FileStatistics(msgspec.Struct, frozen=True, rename="camel"):
    """The decoded `DataFile.stats`. Its dictionaries are by physical column name."""

    num_records: int | None = None
    min_values: dict[str, Any] | None = None
    max_values: dict[str, Any] | None = None
    null_count: dict[str, Any] | None = None

    @staticmethod
    def parse(text: str | None) -> "FileStatistics":
        try:
            return msgspec.json.decode(text or "{}", type=FileStatistics)
        except msgspec.DecodeError:  # Some writers emit NaN, which is not JSON.
            return FileStatistics()


class Metadata(msgspec.Struct, frozen=True, rename="camel"):
    id: str
    schema_string: str
    partition_columns: list[str]
    configuration: dict[str, Any] | None = None

    def __post_init__(self) -> None:
        _format_values(self.configuration)


class Protocol(msgspec.Struct, frozen=True, rename="camel"):
    min_reader_version: int
    reader_features: list[str] | None = None


class Action(msgspec.Struct, rename="camel"):
    """A line of a commit file, or a row of a checkpoint."""

    add: DataFile | None = None
    remove: DataFile | None = None
    cdc: DataFile | None = None
    sidecar: DataFile | None = None
    meta_data: Metadata | None = None
    protocol: Protocol | None = None


decode_actions = msgspec.json.Decoder(Action, strict=False, float_hook=str).decode_lines


class Commit:
    """`metadata` and `protocol` are None unless the commit changes them."""

    def __init__(self, version: int, actions: list[Action]) -> None:
        self.version = version
        self.added_files = [action.add for action in actions if action.add]
        self.removed_files = [action.remove for action in actions if action.remove]
        self.metadata = next((action.meta_data for action in actions if action.meta_data), None)
        self.protocol = next((action.protocol for action in actions if action.protocol), None)
        self.change_data_files = [action.cdc for action in actions if action.cdc]
