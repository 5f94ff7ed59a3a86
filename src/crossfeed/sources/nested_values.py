"""The conversion of nested Arrow values to the DuckDB text that carries them."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Mask, assign_group_ids
from crossfeed.model.cell_errors import CellError
from crossfeed.sources.error_cells import Cells, convert_cells
from crossfeed.sources.warehouse import format_as_text


def format_cells(cells: Cells, sql_type: str) -> Cells:
    """Return `cells` as text. Repeated map keys are found first, since each would cost DuckDB two queries."""
    indexes = np.flatnonzero(_find_repeated_keys(cells.values)).tolist()
    values, key_errors = Cells.from_causes(cells.values, dict.fromkeys(indexes, CellError.OUT_OF_RANGE))
    texts, errors = convert_cells(
        values, lambda part: format_as_text(part, sql_type).combine_chunks(), pa.large_string()
    )
    return Cells(texts, pc.coalesce(cells.errors, key_errors, errors))


def _find_repeated_keys(values: pa.Array) -> Mask:
    """Return which `values` have, at any depth, a map with a scalar key that occurs twice."""
    result = np.zeros(len(values), np.bool_)
    if pa.types.is_struct(values.type):
        for field in values.flatten():
            result |= _find_repeated_keys(field)
    elif pa.types.is_nested(values.type):
        is_map = pa.types.is_map(values.type)
        lists = (
            values.cast(pa.list_(pa.struct([values.type.key_field, values.type.item_field])))
            if is_map
            else values
        )
        elements = lists.flatten()
        parents = np.repeat(np.arange(len(lists)), pc.list_value_length(lists).fill_null(0).to_numpy())
        is_invalid = _find_repeated_keys(elements)
        if is_map and len(elements) and not pa.types.is_nested(values.type.key_type):
            group_ids, _ = assign_group_ids([pa.array(parents), elements.flatten()[0]])
            is_invalid |= np.bincount(group_ids)[group_ids] > 1
        result[parents[is_invalid]] = True
    return result
