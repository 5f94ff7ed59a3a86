"""The decoding of documents and change events to rows. Backfill, lookups and the log share `_build_rows`."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from bson.errors import InvalidBSON
from numpy.typing import NDArray

from crossfeed.model.cell_errors import get_error_column_name
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import DataError
from crossfeed.model.schema import Column
from crossfeed.sources.error_cells import Cells
from crossfeed.sources.mongodb import raw_bson
from crossfeed.sources.mongodb.columns import convert_column, convert_keys, convert_shard_keys
from crossfeed.sources.mongodb.layout import KEY_COLUMNS, SHARD_KEY_COLUMN, CollectionLayout, PathNode
from crossfeed.sources.mongodb.raw_bson import RawValues
from crossfeed.sources.mongodb.scalars import format_json

_MAX_VALUE_LENGTH_IN_MESSAGE = 200


@dataclass(frozen=True)
class RowEvents:
    """Consecutive events of one table.

    Attributes:
        times: The commit time of each change.
        cluster_times: When each change was logged, which is later for a cross-shard transaction.
        moved_keys: The encoded `_id` of each `MOVE` that has unchanged columns.
        undetermined_keys: The encoded `_id` of each change whose event does not give the new values.
        invalid_keys: The encoded `_id` of each change with a value that does not fit and has no error column.
        keys: The `_id` of each change.
        lacks_shard_key: Whether a change of an existing document has no field of its shard key.
    """

    changes: Changes
    times: NDArray[np.uint64]
    cluster_times: NDArray[np.uint64]
    moved_keys: set[bytes]
    undetermined_keys: set[bytes]
    invalid_keys: set[bytes]
    keys: RawValues
    lacks_shard_key: NDArray[np.bool_]


@dataclass(frozen=True)
class DdlEvent:
    """An event that is not a row change. `description` is the `e` of `pipeline`."""

    time: int
    description: dict[str, Any]


def decode_documents(layout: CollectionLayout, documents: RawValues) -> pa.Table:
    """Return a row for each of `documents`. Raises `DataError` for an error that has no error column."""
    (keys,) = documents.find_fields(["_id"])
    fields = dict(_find_columns(documents, layout.root))
    shard_keys = [_find_path(documents, path) for path in layout.shard_key_paths]
    rows, invalid_indexes = _build_rows(layout, keys, shard_keys, fields)
    for node in layout.nodes:
        for column in node.columns:
            if indexes := invalid_indexes[column]:
                raise _build_value_error(layout, node.path, column, keys, fields[column], indexes[0])
    return rows


def decode_events(
    layouts: Sequence[CollectionLayout], events: RawValues
) -> tuple[dict[str, RowEvents], list[DdlEvent]]:
    """Decode the output of `pipeline.build_pipeline(layouts)`. Row events are by table name."""
    raw_times, commit_times, tables, descriptions, *payload = events.find_fields(list("tmcekduxsna"))
    cluster_times = raw_times.read_fixed("<u8")
    times = raw_times.overlay(commit_times, commit_times.types == raw_bson.TIMESTAMP).read_fixed("<u8")
    row_indexes = tables.find_type(raw_bson.INT32)
    table_indexes = tables.take(row_indexes).read_fixed("<i4")
    row_events = {}
    for table_index, layout in enumerate(layouts):
        if len(indexes := row_indexes[table_indexes == table_index]):
            fields = (values.take(indexes) for values in payload)
            row_events[layout.table.name] = _decode_row_events(
                layout, times[indexes], cluster_times[indexes], *fields
            )
    ddl_indexes = descriptions.find_type(raw_bson.DOCUMENT).tolist()
    return row_events, [DdlEvent(int(times[index]), descriptions.get_python(index)) for index in ddl_indexes]


def _decode_row_events(
    layout: CollectionLayout,
    times: NDArray[np.uint64],
    cluster_times: NDArray[np.uint64],
    keys: RawValues,
    documents: RawValues,
    updates: RawValues,
    undetermined: RawValues,
    old_shard_keys: RawValues,
    new_shard_keys: RawValues,
    lacks_shard_key: RawValues,
) -> RowEvents:
    fields = dict(_find_columns(documents, layout.root))
    is_complete = documents.types != raw_bson.MISSING
    is_partial = ~is_complete & (
        (updates.types != raw_bson.MISSING) | (undetermined.types != raw_bson.MISSING)
    )
    unchanged = {column.name: is_partial.copy() for column in fields}
    assignments = updates.find_fields([str(index) for index in range(len(layout.nodes))])
    for node, assigned in zip(layout.nodes, assignments, strict=True):
        is_assigned = assigned.types != raw_bson.MISSING
        if is_assigned.any():
            for column, values in _find_columns(assigned, node):
                fields[column] = fields[column].overlay(values, is_assigned)
                unchanged[column.name] &= ~is_assigned
    field_indexes = [str(index) for index in range(len(layout.shard_key_paths))]
    may_move = new_shard_keys.types != raw_bson.MISSING
    shard_keys = old_shard_keys.overlay(new_shard_keys, may_move).find_fields(field_indexes)
    rows, invalid_indexes = _build_rows(layout, keys, shard_keys, fields)
    operations = np.where(is_partial | is_complete, Operation.UPSERT, Operation.DELETE).astype(np.uint8)
    old_keys = None
    if may_move.any():
        old_texts = convert_shard_keys(old_shard_keys.find_fields(field_indexes), len(keys))
        operations[np.asarray(pc.not_equal(old_texts, rows[SHARD_KEY_COLUMN.name]))] = Operation.MOVE
        old_keys = rows.select([column.name for column in KEY_COLUMNS]).append_column(
            SHARD_KEY_COLUMN.name, old_texts
        )
    is_move = operations == Operation.MOVE
    unchanged = {name: mask for name, mask in unchanged.items() if mask.any()}
    error_masks = {get_error_column_name(name): mask for name, mask in unchanged.items()}
    unchanged |= {name: mask for name, mask in error_masks.items() if name in rows.column_names}
    return RowEvents(
        Changes(rows, operations, unchanged, old_keys if is_move.any() else None),
        times,
        cluster_times,
        {keys.get_encoded(index) for index in np.flatnonzero(is_move & is_partial).tolist()},
        {keys.get_encoded(index) for index in undetermined.find_type(raw_bson.BOOLEAN).tolist()},
        {keys.get_encoded(index) for indexes in invalid_indexes.values() for index in indexes},
        keys,
        lacks_shard_key.types != raw_bson.MISSING,
    )


def _find_columns(values: RawValues, node: PathNode) -> Iterator[tuple[Column, RawValues]]:
    """Given the `values` of `node`, yield the values of each column at or below it."""
    for column in node.columns:
        yield column, values
    if node.children:
        fields = values.find_fields(list(node.children))
        for child, child_values in zip(node.children.values(), fields, strict=True):
            yield from _find_columns(child_values, child)


def _find_path(values: RawValues, path: str) -> RawValues:
    for name in path.split("."):
        (values,) = values.find_fields([name])
    return values


def _build_rows(
    layout: CollectionLayout,
    keys: RawValues,
    shard_keys: Sequence[RawValues],
    fields: dict[Column, RawValues],
) -> tuple[pa.Table, dict[Column, list[int]]]:
    """Also return the indexes of the values that do not fit, and that no error column reports."""
    arrays = dict(zip((column.name for column in KEY_COLUMNS), convert_keys(keys), strict=True))
    if SHARD_KEY_COLUMN in layout.table.columns:
        arrays[SHARD_KEY_COLUMN.name] = convert_shard_keys(shard_keys, len(keys))
    invalid_indexes, schema = {}, layout.table.arrow_schema
    for column, values in fields.items():
        array, causes = convert_column(values, column.type)
        arrays[column.name], invalid_indexes[column] = array, list(causes)
        if (error_name := get_error_column_name(column.name)) in schema.names:
            arrays[error_name], invalid_indexes[column] = Cells.from_causes(array, causes).errors, []
    return pa.table(arrays, schema=schema), invalid_indexes


def _build_value_error(
    layout: CollectionLayout, path: str, column: Column, keys: RawValues, values: RawValues, index: int
) -> DataError:
    location = f"{layout.label}, _id {_describe_value(keys, index)}: field {path!r}"
    if values.types[index] == raw_bson.INSIDE_ARRAY:
        return DataError(
            f"{location} is inside an array, so column {column.name!r} has no single value",
            'Correct the document, put an index in the path (as in "items.0.sku"), '
            "or declare the array as a JSON column.",
        )
    return DataError(
        f"{location} has the value {_describe_value(values, index)}, "
        f"which column {column.name!r} of type {column.type} cannot hold without loss",
        "Correct the document, or declare the column with a type that holds the value. JSON holds any type.",
    )


def _describe_value(values: RawValues, index: int) -> str:
    try:
        text = format_json(values.get_python(index))
    except InvalidBSON as error:
        return f"<{error}>"
    return text if len(text) <= _MAX_VALUE_LENGTH_IN_MESSAGE else f"{text[:_MAX_VALUE_LENGTH_IN_MESSAGE]}..."
