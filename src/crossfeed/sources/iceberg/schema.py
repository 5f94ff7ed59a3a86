"""Iceberg's types, and the conversion of a file's values, whose fields are identified by their ids."""

import dataclasses
import uuid
from collections.abc import Mapping
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from pyiceberg import types
from pyiceberg.table.name_mapping import MappedField

from crossfeed.model.types import get_arrow_type
from crossfeed.sources.error_cells import Cells, convert_cells
from crossfeed.sources.iceberg.catalog import CatalogTable
from crossfeed.sources.lake.parquet import get_field_id
from crossfeed.sources.nested_values import format_cells
from crossfeed.sources.warehouse import get_sql_type

_PRIMITIVE_TYPES: dict[type, pa.DataType] = {
    types.BooleanType: pa.bool_(),
    types.IntegerType: pa.int32(),
    types.LongType: pa.int64(),
    types.FloatType: pa.float32(),
    types.DoubleType: pa.float64(),
    types.DateType: pa.date32(),
    types.TimeType: pa.time64("us"),
    types.TimestampType: pa.timestamp("us"),
    types.TimestamptzType: pa.timestamp("us", tz="UTC"),
    types.TimestampNanoType: pa.timestamp("ns"),
    types.TimestamptzNanoType: pa.timestamp("ns"),  # In UTC. DuckDB has no such type with a time zone.
    types.StringType: pa.large_string(),
    types.UUIDType: pa.large_string(),
    types.BinaryType: pa.large_binary(),
    types.FixedType: pa.large_binary(),
}

NameMapping = dict[int, list[str]]
"""By field id, the names of that field in files that have no ids."""


class UnsupportedColumnError(Exception):
    """The argument is the reason."""


@dataclasses.dataclass(frozen=True)
class IcebergColumn:
    """A field whose id a file lacks has, in the specification's order: its identity partition's value, the
    file's field that `name_mapping` names, its initial default, or NULL.

    Attributes:
        partition_values: By field id, those of the file that is being read.
    """

    field: types.NestedField
    name_mapping: NameMapping
    partition_values: Mapping[int, Any] = dataclasses.field(default_factory=dict)

    @property
    def sql_type(self) -> str:
        is_uuid = isinstance(self.field.field_type, types.UUIDType)
        return "UUID" if is_uuid else get_sql_type(_build_arrow_type(self.field.field_type))

    @property
    def identity(self) -> str:
        """Text that changes whenever the column or one of its fields is replaced or renamed."""
        return repr([(item.field_id, item.name) for item in _list_fields(self.field)])

    def list_field_ids(self) -> list[int]:
        return [item.field_id for item in _list_fields(self.field)]

    def find_stored_name(self, schema: pa.Schema) -> str | None:
        index = _find_field(self.field, list(schema), self)
        return None if index is None else schema.names[index]

    def convert_values(self, stored: pa.Array) -> Cells:
        arrow_type = _build_arrow_type(self.field.field_type)
        cells = convert_cells(stored, self._cast_values, arrow_type)
        return cells if arrow_type == get_arrow_type(self.sql_type) else format_cells(cells, self.sql_type)

    def build_constant(self) -> Cells:
        """Return the one cell of a file that does not store this column."""
        return self.convert_values(_build_absent_value(self.field, self))

    def _cast_values(self, stored: pa.Array) -> pa.Array:
        stored.validate(full=True)  # The Parquet reader does not check UTF-8.
        return _project_values(stored, self.field.field_type, self)


def list_columns(table: CatalogTable) -> tuple[dict[str, IcebergColumn], dict[str, str]]:
    """Return the columns of the current schema, and why each other one cannot be read."""
    name_mapping, columns, unsupported = build_name_mapping(table), {}, {}
    for field in table.metadata.schema().fields:
        try:
            _build_arrow_type(field.field_type)
            columns[field.name] = IcebergColumn(field, name_mapping)
        except UnsupportedColumnError as error:
            unsupported[field.name] = str(error)
    return columns, unsupported


def build_name_mapping(table: CatalogTable) -> NameMapping:
    mapping, names = table.metadata.name_mapping(), {}
    pending: list[MappedField] = list(mapping.root) if mapping else []
    while pending:
        field = pending.pop()
        if field.field_id is not None:
            names[field.field_id] = field.names
        pending += field.fields
    return names


def _list_children(field_type: types.IcebergType) -> tuple[types.NestedField, ...]:
    if isinstance(field_type, types.MapType):
        return field_type.key_field, field_type.value_field
    if isinstance(field_type, types.ListType):
        return (field_type.element_field,)
    return field_type.fields if isinstance(field_type, types.StructType) else ()


def _list_fields(field: types.NestedField) -> list[types.NestedField]:
    return [field, *(item for child in _list_children(field.field_type) for item in _list_fields(child))]


def _build_arrow_type(field_type: types.IcebergType) -> pa.DataType:
    children = [
        pa.field(child.name, _build_arrow_type(child.field_type)) for child in _list_children(field_type)
    ]
    if isinstance(field_type, types.DecimalType):
        return pa.decimal128(field_type.precision, field_type.scale)
    if isinstance(field_type, types.MapType):
        return pa.map_(children[0].type, children[1].type)
    if children:
        return pa.list_(children[0].type) if isinstance(field_type, types.ListType) else pa.struct(children)
    if type(field_type) not in _PRIMITIVE_TYPES:
        raise UnsupportedColumnError(f"the Iceberg type {field_type} is not supported")
    return _PRIMITIVE_TYPES[type(field_type)]


def _find_field(field: types.NestedField, stored_fields: list[pa.Field], column: IcebergColumn) -> int | None:
    """Return None if the value of `field`, which is part of `column`, does not come from the file."""
    ids = [get_field_id(stored) for stored in stored_fields]
    if not ids or any(item is not None for item in ids):
        return ids.index(field.field_id) if field.field_id in ids else None
    if not column.name_mapping:
        raise ValueError("a data file has no field ids, and the table has no schema.name-mapping.default")
    names = [] if field.field_id in column.partition_values else column.name_mapping.get(field.field_id, [])
    return next((index for index, stored in enumerate(stored_fields) if stored.name in names), None)


def _build_absent_value(field: types.NestedField, column: IcebergColumn) -> pa.Array:
    """A struct is not NULL if one of its members has a partition value."""
    if any(column.partition_values.get(item.field_id) is not None for item in _list_fields(field)[1:]):
        return pa.array([{}], pa.struct([]))
    return _build_constant(
        column.partition_values.get(field.field_id, field.initial_default), field.field_type
    )


def _build_constant(value: Any, field_type: types.IcebergType) -> pa.Array:
    if value is None:
        return pa.nulls(1)
    if isinstance(field_type, types.UUIDType):
        return pa.array([value.bytes if isinstance(value, uuid.UUID) else value], pa.binary(16))
    return pa.array([value], _build_arrow_type(field_type))


def _project_values(values: pa.Array, field_type: types.IcebergType, column: IcebergColumn) -> pa.Array:
    arrow_type, children = _build_arrow_type(field_type), _list_children(field_type)
    if isinstance(values, pa.ExtensionArray):
        values = values.storage
    if pa.types.is_null(values.type):
        return pa.nulls(len(values), arrow_type)
    if isinstance(field_type, types.UUIDType):
        return pa.array([item and str(uuid.UUID(bytes=item)) for item in values.to_pylist()], arrow_type)
    if not children:
        return values.cast(arrow_type)
    if isinstance(field_type, types.StructType):
        arrays = [_project_member(values, child, column) for child in children]
        return pa.StructArray.from_arrays(arrays, fields=list(arrow_type), mask=values.is_null())
    is_map = isinstance(field_type, types.MapType)
    lists = (
        values.cast(pa.list_(pa.struct([values.type.key_field, values.type.item_field])))
        if is_map
        else values
    )
    lengths = pc.list_value_length(lists).fill_null(0).cast(pa.int32())
    offsets = pa.concat_arrays([pa.array([0], pa.int32()), pc.cumulative_sum(lengths)])
    members = lists.flatten().flatten() if is_map else [lists.flatten()]
    arrays = [
        _project_values(item, child.field_type, column) for item, child in zip(members, children, strict=True)
    ]
    return (pa.MapArray if is_map else pa.ListArray).from_arrays(
        offsets, *arrays, type=arrow_type, mask=values.is_null()
    )


def _project_member(structs: pa.StructArray, field: types.NestedField, column: IcebergColumn) -> pa.Array:
    if (index := _find_field(field, list(structs.type), column)) is not None:
        return _project_values(structs.field(index), field.field_type, column)
    value = _project_values(_build_absent_value(field, column), field.field_type, column)
    return pa.repeat(value[0], len(structs))
