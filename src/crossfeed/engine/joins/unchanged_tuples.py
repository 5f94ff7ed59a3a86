"""Drops the updates of tuples that change none of the columns which a stage reads.

A deleted and an added tuple with the same key, partition and arguments give the same row of the stage. That
row stays as it is, so the pair needs no expression, no exchange and no write.
"""

from collections.abc import Hashable, MutableMapping

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import compare_arrays, take_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.engine.joins.tuples import TupleReader, Tuples
from crossfeed.model.cell_errors import is_error_column
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import InputColumn
from crossfeed.model.schema import RAW_KEY_COLUMN


class UpdateFilter:
    """For one stage.

    Attributes:
        stored_names: By input, the columns that the stage's expressions read.
        has_unread_columns: Whether an input can change in a column that no expression and no join reads.
    """

    def __init__(self, reader: TupleReader) -> None:
        self._reader = reader
        stage = reader.stage
        expressions = [
            stage.filter,
            *(j.condition for j in stage.joins),
            *(o.expression for o in stage.outputs),
        ]
        arguments = dict.fromkeys(argument for item in expressions if item for argument in item.arguments)
        self.stored_names = [
            layout.get_stored_names(item.name for item in arguments if item.input_index == index)
            for index, layout in enumerate(reader.layouts)
        ]
        columns = [(index, name) for index, names in enumerate(self.stored_names) for name in names]
        self._compared_columns = [*columns, (0, PARTITION_COLUMN)]
        read = {*arguments, *(column for join in stage.joins for column in join.list_left_columns())}
        read |= {InputColumn(i, name) for i, join in reader.joins.items() for name in join.right_columns}
        self.has_unread_columns = any(
            InputColumn(index, name) not in read and not is_error_column(name)
            for index, layout in enumerate(reader.layouts)
            for name in layout.stored_names.keys() - {*(layout.table.primary_key if layout.table else ())}
            if name != RAW_KEY_COLUMN.name
        )

    def drop_unchanged(
        self, deleted: Tuples, added: Tuples, shared_searches: MutableMapping[Hashable, Tuples]
    ) -> tuple[Tuples, Tuples]:
        """No tuple may have an error, and none may repeat."""
        # An entry keeps the arrays, and so their identities.
        arrays = [*deleted, *added]
        key = (self._reader.stage.key_inputs, *map(id, arrays))
        if key not in shared_searches:
            shared_searches[key] = [*self._find_pairs(deleted, added), *arrays]
        deleted_rows, added_rows = shared_searches[key][:2]
        is_equal = np.ones(len(deleted_rows), np.bool_)
        for index, name in self._compared_columns:
            if deleted[index] is added[index] and deleted_rows is added_rows:
                continue
            if (column_key := (key, index, name)) not in shared_searches:
                if not np.count_nonzero(is_equal):
                    return deleted, added
                relation = self._reader.relations[index]
                old, new = (relation.read_column(name, tuples[index]) for tuples in (deleted, added))
                if deleted_rows is added_rows:
                    is_column_equal: np.ndarray = compare_arrays(old, new)
                else:
                    is_column_equal = compare_arrays(old, take_arrays([new], added_rows)[0], deleted_rows)
                shared_searches[column_key] = [is_column_equal, *arrays]
            is_equal &= shared_searches[column_key][0].view(np.bool_)
        if not np.count_nonzero(is_equal):
            return deleted, added
        is_deleted, is_added = np.ones(len(deleted[0]), np.bool_), np.ones(len(added[0]), np.bool_)
        is_deleted[deleted_rows] = is_added[added_rows] = ~is_equal
        return self._reader.select_tuples(deleted, is_deleted), self._reader.select_tuples(added, is_added)

    def _find_pairs(self, deleted: Tuples, added: Tuples) -> Tuples:
        """Return the indexes of the common keys in `deleted` and in `added`. One array means all rows."""
        old_keys, new_keys = self._reader.read_keys(deleted), self._reader.read_keys(added)
        if all(old.equals(new) for old, new in zip(old_keys, new_keys, strict=True)):
            return [np.arange(len(added[0]))] * 2
        keys = [pa.concat_arrays(pair) for pair in zip(old_keys, new_keys, strict=True)]
        key_ids, key_count = assign_group_ids_by_hash(keys)
        rows_by_key = np.full(key_count, -1)
        rows_by_key[key_ids[: len(deleted[0])]] = np.arange(len(deleted[0]))
        deleted_rows = rows_by_key[key_ids[len(deleted[0]) :]]
        [added_rows] = (deleted_rows >= 0).nonzero()
        return [deleted_rows[added_rows], added_rows]
