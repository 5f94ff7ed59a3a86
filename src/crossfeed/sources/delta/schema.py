"""Delta Lake's schema serialization, and its mapping to Arrow and DuckDB types."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

from crossfeed.sources.warehouse import get_sql_type

_PRIMITIVE_TYPES = {
    "boolean": pa.bool_(),
    "byte": pa.int8(),
    "short": pa.int16(),
    "integer": pa.int32(),
    "long": pa.int64(),
    "float": pa.float32(),
    "double": pa.float64(),
    "string": pa.large_string(),
    "binary": pa.large_binary(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us", tz="UTC"),
    "timestamp_ntz": pa.timestamp("us"),
    "timestamp_nanos": pa.timestamp("ns"),  # In UTC. DuckDB has no such type with a time zone.
    "timestamp_nanos_ntz": pa.timestamp("ns"),
    "interval year to month": pa.int32(),
    "interval day to second": pa.int64(),
    "void": pa.int32(),
}
_DECIMAL_PATTERN = re.compile(r"decimal\( *(\d+) *, *(\d+) *\)")


class UnsupportedColumnError(Exception):
    """A column cannot be decoded. The argument is the reason."""


@dataclass(frozen=True)
class DeltaColumn:
    """How one column is stored in data files.

    Attributes:
        physical_name: The name in Parquet files and partition values, which column mapping changes.
        field_id: The Parquet field id, if the column mapping mode is `id`.
        physical_type: `logical_type` with the physical names of nested fields.
        nested_names: Those names by field id, if the column mapping mode is `id`.
        partition_time_zone: The zone of partition values that have none, or empty text if it is unknown.
            None unless the type is an instant.
        is_partition: Whether the table is partitioned by the column.
    """

    physical_name: str
    field_id: int | None
    physical_type: pa.DataType
    logical_type: pa.DataType
    nested_names: dict[int | None, str]
    partition_time_zone: str | None
    is_partition: bool

    @property
    def sql_type(self) -> str:
        return get_sql_type(self.logical_type)

    @property
    def identity(self) -> str:
        """Text that changes when the column or a nested field is replaced by another of the same name.

        It also has the zone of the partition values, except UTC, in which release 0.3.0 read them.
        """
        has_zone = self.is_partition and self.partition_time_zone not in (None, "UTC")
        return f"{self.physical_name} {self.physical_type}" + f" in {self.partition_time_zone!r}" * has_zone


def get_physical_name(field: dict[str, Any], mapping_mode: str) -> str:
    """Return the name under which a field of the serialized schema is stored."""
    return field["name"] if mapping_mode == "none" else field["metadata"]["delta.columnMapping.physicalName"]


def parse_column(
    field: dict[str, Any], mapping_mode: str, partition_time_zone: str, is_partition: bool
) -> DeltaColumn:
    """Parse a top-level field of the serialized schema."""
    return DeltaColumn(
        get_physical_name(field, mapping_mode),
        field["metadata"]["delta.columnMapping.id"] if mapping_mode == "id" else None,
        _build_arrow_type(field["type"], mapping_mode),
        _build_arrow_type(field["type"], "none"),
        dict(_list_nested_names(field["type"])) if mapping_mode == "id" else {},
        partition_time_zone if field["type"] in ("timestamp", "timestamp_nanos") else None,
        is_partition,
    )


def _list_nested_names(delta_type: Any) -> Iterator[tuple[int, str]]:
    if isinstance(delta_type, dict):
        for field in delta_type.get("fields", ()):
            yield field["metadata"]["delta.columnMapping.id"], get_physical_name(field, "id")
            yield from _list_nested_names(field["type"])
        for name in ("elementType", "keyType", "valueType"):
            yield from _list_nested_names(delta_type.get(name))


def _build_arrow_type(delta_type: Any, mapping_mode: str) -> pa.DataType:
    match delta_type:
        case str() if delta_type in _PRIMITIVE_TYPES:
            return _PRIMITIVE_TYPES[delta_type]
        case str() if decimal := _DECIMAL_PATTERN.fullmatch(delta_type):
            return pa.decimal128(int(decimal[1]), int(decimal[2]))
        case {"type": "array", "elementType": element}:
            return pa.list_(_build_arrow_type(element, mapping_mode))
        case {"type": "map", "keyType": key, "valueType": value}:
            return pa.map_(_build_arrow_type(key, mapping_mode), _build_arrow_type(value, mapping_mode))
        case {"type": "struct", "fields": [_, *_] as fields}:
            return pa.struct(
                (get_physical_name(field, mapping_mode), _build_arrow_type(field["type"], mapping_mode))
                for field in fields
            )
    raise UnsupportedColumnError(f"the Delta type {delta_type} is not supported")
