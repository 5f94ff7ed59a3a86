"""Where relations keep their errors, and the text of their causes.

An error cell is NULL. A mirror marks it in the column's companion. A stage's output marks it by a bit in
`ERROR_MASK_COLUMN`, where `EXISTENCE_BIT` means that it is unknown whether the row exists at all, and keeps
the row's first cause in `ERROR_CAUSE_COLUMN`. A cause is the fields of a `RowError` in one string.

Columns past `OWN_ERROR_BIT_COUNT` share one bit. A further field of the stored cause lists those of
them that have an error. In an earlier release's row, which lacks it, any NULL among them counts as one.
"""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_validity
from crossfeed.engine.relations.layout import ERROR_CAUSE_COLUMN, ERROR_MASK_COLUMN, RelationLayout
from crossfeed.engine.relations.relation import Relation
from crossfeed.model.cell_errors import CellError
from crossfeed.model.row_errors import MAX_EXAMPLE_COUNT, OWN_ERROR_BIT_COUNT, ErrorSample, RowError
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, RAW_KEY_COLUMN

EXISTENCE_BIT = 1
CAUSE_TYPE = pa.large_string()
_SEPARATOR = "\0"
_MAX_FIELD_LENGTH = 300
_CAUSE_PATTERN = r"^((?:[^\x00]*\x00){3}[^\x00]*)\x00"


def get_column_bit(column_index: int) -> int:
    return 2 << min(column_index, OWN_ERROR_BIT_COUNT)


def coalesce_causes(*causes: pa.Array) -> pa.Array:
    """Like `pc.coalesce`, which copies every string even if only one of `causes` has any."""
    arrays = [array for array in causes if array.null_count < len(array)] or [causes[0]]
    return pc.coalesce(*arrays) if len(arrays) > 1 else arrays[0]


def append_column_indexes(causes: pa.Array, cell_errors: Sequence[Mask]) -> pa.Array:
    """Return `causes` as they are stored. `cell_errors` has each column's rows with an error."""
    entries = [
        pc.if_else(is_error, f"{index},", "").cast(CAUSE_TYPE)
        for index, is_error in enumerate(cell_errors)
        if index >= OWN_ERROR_BIT_COUNT and is_error.any()
    ]
    return _join_texts([causes, f"{_SEPARATOR},", *entries], "") if entries else causes


def find_error_cells(relation: Relation, layout: RelationLayout, name: str, slots: Indexes) -> Mask:
    """Return which of `slots` have an error in the column `name`."""
    if layout.table:
        return get_validity(relation.read_column(layout.companion_names[name], slots))
    index = list(layout.stored_names).index(name)
    is_marked = _has_error_bit(relation, get_column_bit(index), slots)
    if index >= OWN_ERROR_BIT_COUNT and is_marked.any():
        causes = relation.read_column(ERROR_CAUSE_COLUMN, slots[is_marked])
        has_list, is_listed = (
            pc.match_substring_regex(causes, _CAUSE_PATTERN + suffix).to_numpy(zero_copy_only=False)
            for suffix in ("", f".*,{index},")
        )
        is_null = ~get_validity(relation.read_column(layout.stored_names[name], slots[is_marked]))
        is_marked[is_marked] = np.where(has_list, is_listed, is_null)
    return is_marked


def read_cell_causes(relation: Relation, layout: RelationLayout, name: str, slots: Indexes) -> pa.Array:
    """Return the cause of each error in the column `name`, and NULL for the other `slots`."""
    slots = np.where(find_error_cells(relation, layout, name, slots), slots, -1)
    if not layout.table:
        return read_causes(relation, slots)
    distinct_slots, indexes = np.unique(slots, return_inverse=True)
    codes = relation.read_column(layout.companion_names[name], distinct_slots).dictionary_encode()
    sql_type = next(column.type for column in layout.table.columns if column.name == name)
    texts = [CellError(code).describe_cause(sql_type) for code in codes.dictionary.to_pylist()]
    messages = pa.array(texts, CAUSE_TYPE)
    return format_causes(relation, layout, distinct_slots, name, messages.take(codes.indices)).take(indexes)


def read_existence_causes(relation: Relation, layout: RelationLayout, slots: Indexes) -> pa.Array:
    """Return, for each of `slots` whose row may not exist, the cause of that."""
    if layout.table or len(relation.error_slots) == 0:
        return pa.nulls(len(slots), CAUSE_TYPE)
    is_unknown = _has_error_bit(relation, EXISTENCE_BIT, slots)
    return read_causes(relation, np.where(is_unknown, slots, -1))


def format_causes(
    relation: Relation, layout: RelationLayout, slots: Indexes, column: str, messages: pa.Array
) -> pa.Array:
    """Return a cause for each of `messages` that is not NULL. It names the source row, if it can."""
    table, stored_names = layout.origin or (layout.table, layout.stored_names)
    if not table:
        return _join_texts(["", column, _truncate_texts(messages), ""], _SEPARATOR)
    slots = np.where(get_validity(messages), slots, -1)
    key_parts = [
        _join_texts([name.removeprefix(HIDDEN_COLUMN_PREFIX), _format_values(values)], " = ")
        for name in table.primary_key
        for values in [relation.read_column(stored_names[name], slots)]
    ]
    keys = _join_texts(key_parts, ", ") if key_parts else pa.repeat(pa.scalar("", CAUSE_TYPE), len(slots))
    if raw_key_name := stored_names.get(RAW_KEY_COLUMN.name):
        keys = pc.coalesce(relation.read_column(raw_key_name, slots), keys)
    return _join_texts([table.label, column, *map(_truncate_texts, (messages, keys))], _SEPARATOR)


def sample_cell_errors(relation: Relation, layout: RelationLayout, names: Iterable[str]) -> ErrorSample:
    """Return the errors that the columns `names` have after the step."""
    sample, slots = ErrorSample(), relation.list_error_slots()
    for name in names if len(slots) else ():
        found = slots[find_error_cells(relation, layout, name, slots)]
        causes = read_cell_causes(relation, layout, name, found[:MAX_EXAMPLE_COUNT])
        sample += ErrorSample(len(found), _parse_causes(causes))
    return sample


def sample_recorded_errors(relation: Relation) -> ErrorSample:
    """Return the errors of a relation that has a row for each."""
    return _sample_causes(relation, relation.list_error_slots())


def find_deciding_errors(
    relation: Relation, layout: RelationLayout, names: Iterable[str], slots: Indexes
) -> Mask:
    """Return which `slots` of a stage's output have unknown existence, or an error in one of `names`."""
    masks = [find_error_cells(relation, layout, name, slots) for name in names]
    return np.logical_or.reduce([_has_error_bit(relation, EXISTENCE_BIT, slots), *masks])


def sample_deciding_errors(relation: Relation, layout: RelationLayout, names: Iterable[str]) -> ErrorSample:
    """Return the errors that `find_deciding_errors` finds after the step."""
    if len(slots := relation.list_error_slots()):
        slots = slots[find_deciding_errors(relation, layout, names, slots)]
    return _sample_causes(relation, slots)


def split_group_errors(
    relation: Relation, layout: RelationLayout, key_names: Sequence[str]
) -> tuple[ErrorSample, pa.Table]:
    """Return the errors in the columns `key_names`, and the keys and errors of the other rows that have one.

    Their masks have only `EXISTENCE_BIT`.
    """
    slots = relation.list_error_slots()
    has_key_error = np.logical_or.reduce(
        [find_error_cells(relation, layout, name, slots) for name in key_names]
    )
    others = slots[~has_key_error]
    rows = relation.read_rows(layout.get_stored_names(key_names), others)
    rows = rows.append_column(
        ERROR_MASK_COLUMN, [_has_error_bit(relation, EXISTENCE_BIT, others) * EXISTENCE_BIT]
    )
    rows = rows.append_column(ERROR_CAUSE_COLUMN, read_causes(relation, others))
    return _sample_causes(relation, slots[has_key_error]), rows


def _sample_causes(relation: Relation, slots: Indexes) -> ErrorSample:
    if len(slots) == 0:
        return ErrorSample()
    causes = read_causes(relation, slots[:MAX_EXAMPLE_COUNT])
    return ErrorSample(len(slots), _parse_causes(causes))


def read_causes(relation: Relation, slots: Indexes) -> pa.Array:
    causes = relation.read_column(ERROR_CAUSE_COLUMN, slots)
    return pc.replace_substring_regex(causes, _CAUSE_PATTERN + ".*", r"\1")


def _has_error_bit(relation: Relation, bit: int, slots: Indexes) -> Mask:
    return relation.read_column(ERROR_MASK_COLUMN, slots).fill_null(0).to_numpy() & bit != 0


def _parse_causes(causes: pa.Array) -> tuple[RowError, ...]:
    return tuple(RowError(*text.split(_SEPARATOR)) for text in dict.fromkeys(causes.to_pylist()))


def _format_values(values: pa.Array) -> pa.Array:
    if values.type == pa.large_binary():
        values = pa.array([None if item is None else item.hex() for item in values.to_pylist()], CAUSE_TYPE)
    return values.cast(CAUSE_TYPE).fill_null("NULL")


def _truncate_texts(texts: pa.Array) -> pa.Array:
    return pc.replace_substring(pc.utf8_slice_codeunits(texts, 0, _MAX_FIELD_LENGTH), _SEPARATOR, r"\0")


def _join_texts(parts: Iterable[str | pa.Array], separator: str) -> pa.Array:
    texts = (pa.scalar(part, CAUSE_TYPE) if isinstance(part, str) else part for part in (*parts, separator))
    return pc.binary_join_element_wise(*texts)
