"""Extraction of one table's changes from the replication stream."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from crossfeed.model.cell_errors import get_value_column_name
from crossfeed.model.changes import Changes, Operation, RangeDelete
from crossfeed.model.errors import TransientError
from crossfeed.model.predicates import Predicate
from crossfeed.model.schema import RAW_KEY_COLUMN
from crossfeed.sources.postgres.client.names import TABLE_OID_COLUMN
from crossfeed.sources.postgres.log.pgoutput import DELETE, INSERT, Messages, Relation
from crossfeed.sources.postgres.schema.catalog import Catalog
from crossfeed.sources.postgres.values import kernels
from crossfeed.sources.postgres.values.decoding import Fields, RowDecoder, list_distinct_texts
from crossfeed.sources.postgres.values.kernels import Integers
from crossfeed.sources.postgres.values.types import CatalogType, find_enum_type


@dataclass(frozen=True)
class WireChanges:
    """`Changes` whose values are still in the wire format, and valid until their messages are discarded.

    Attributes:
        message_indexes: The index of each change's message.
        old_keys: Equal to the key in `columns`, except where the operation is `MOVE`.
        truncation_index: The index of the message that truncates the table before these changes.
        range_deletes: The keys of the partitions that are truncated before these changes.
    """

    message_indexes: Integers
    operations: NDArray[np.uint8]
    columns: dict[str, Fields]
    old_keys: dict[str, Fields]
    truncation_index: int | None
    range_deletes: tuple[RangeDelete, ...] = ()

    @property
    def truncate(self) -> bool:
        return self.truncation_index is not None

    def decode(self, decoder: RowDecoder) -> Changes:
        masks = {
            column.name: self.columns[get_value_column_name(column.name)].lengths == kernels.UNCHANGED
            for column in decoder.table.columns
            if column != RAW_KEY_COLUMN
        }
        return Changes(
            decoder.decode(self.columns),
            self.operations,
            {name: mask for name, mask in masks.items() if mask.any()},
            decoder.decode_keys(self.old_keys) if (self.operations == Operation.MOVE).any() else None,
            self.truncate,
            self.range_deletes,
        )


@dataclass(frozen=True)
class IndexedMessages:
    """`messages`, with the parts that are parsed once for all tables."""

    messages: Messages
    change_indexes: Integers
    change_oids: Integers
    relations: list[tuple[int, Relation]]
    truncations: list[tuple[int, set[int]]]

    @staticmethod
    def build(messages: Messages) -> "IndexedMessages":
        relations, truncations = list(messages.read_relations()), list(messages.read_truncations())
        return IndexedMessages(messages, *messages.read_row_changes(), relations, truncations)


class TableLog:
    """Follows the relations that store one table's rows: the table itself, or its partitions.

    Attributes:
        new_columns: Columns that need not be captured yet. They are NULL in tuples that predate them.
    """

    def __init__(
        self, decoder: RowDecoder, new_columns: Collection[str], report_gap: Callable[[str], None]
    ) -> None:
        """`report_gap` gets the reason why the table's changes cannot be decoded."""
        self._report_gap = report_gap
        self.decoder = decoder
        self.new_columns = new_columns
        table = decoder.table
        self._identity_names = table.primary_key or table.value_names
        self._column_names = list(dict.fromkeys([*self._identity_names, *table.value_names]))
        self._layouts: dict[int, list[int]] = {}
        # The server need not repeat the Relation message of a published relation that joins the table.
        self._other_relations: dict[int, Relation] = {}

    def extract_changes(
        self,
        indexed: IndexedMessages,
        leaf_oids: set[int],
        empty_oids: set[int],
        types: Mapping[int, CatalogType],
        build_predicate: Callable[[str, int], Predicate | None],
    ) -> WireChanges | None:
        """Return the changes to the relations `leaf_oids`, if any.

        `empty_oids` are partitions that have had no row in the log so far. This call updates it.
        `build_predicate` is `SchemaMonitor.build_truncation_predicate`.
        """
        is_selected = np.isin(indexed.change_oids, list(leaf_oids))
        indexes, oids = indexed.change_indexes[is_selected], indexed.change_oids[is_selected]
        layouts, layout_indexes = self._assign_layouts(indexed, leaf_oids, indexes, oids, types)
        truncation_index, cleared_oids, is_kept = None, set[int](), np.ones(len(indexes), np.bool_)
        for index, truncated_oids in indexed.truncations:
            if truncated_oids & leaf_oids:
                end = int(np.searchsorted(indexes, index))
                filled_oids = (leaf_oids - empty_oids).union(np.unique(oids[:end]).tolist())
                is_kept[:end] &= ~np.isin(oids[:end], list(truncated_oids))
                if filled_oids <= truncated_oids:
                    truncation_index, cleared_oids = index, set()
                else:
                    cleared_oids |= filled_oids & truncated_oids
        if empty_oids:
            empty_oids -= set(np.unique(oids).tolist())
        if truncation_index is None and not cleared_oids and not len(indexes):
            return None
        # No other partition has a truncated partition's keys, so their removal can precede all changes.
        predicates = [build_predicate(self.decoder.table.name, oid) for oid in sorted(cleared_oids)]
        return replace(
            self._split(
                indexed.messages, indexes[is_kept], layouts, layout_indexes[is_kept], truncation_index
            ),
            range_deletes=tuple(RangeDelete(0, item) for item in predicates if item is not None),
        )

    def check_enum_labels(self, changes: WireChanges, catalog: Catalog) -> None:
        """Detect an enum value that was added, used and renamed between two readings of the `catalog`."""
        table_name = self.decoder.table.name
        for name, fields in changes.columns.items():
            enum_type = find_enum_type(catalog.tables[table_name].columns[name].type_oid, catalog.types)
            if not enum_type or name in self.new_columns:
                continue
            texts = list_distinct_texts(fields, self.decoder.column_types[name])
            if renamed := set(texts) - set(enum_type.enum_labels.values()):
                self._report_gap(f"enum value {min(renamed)!r} of column {name!r} was renamed")

    def _assign_layouts(
        self,
        indexed: IndexedMessages,
        leaf_oids: set[int],
        indexes: Integers,
        oids: Integers,
        types: Mapping[int, CatalogType],
    ) -> tuple[Integers, Integers]:
        """Return `layouts` and `layout_indexes` for `kernels.split_tuples`."""
        known_oids = sorted(self._layouts)
        layouts = [self._layouts[oid] for oid in known_oids]
        layout_indexes = np.searchsorted(np.array(known_oids, np.int64), oids)
        layout_indexes[~np.isin(oids, known_oids)] = -1
        for index, relation in indexed.relations:
            if relation.oid in leaf_oids:
                self._layouts[relation.oid] = self._build_layout(relation, types)
                first = np.searchsorted(indexes, index)
                layout_indexes[first:][oids[first:] == relation.oid] = len(layouts)
                layouts.append(self._layouts[relation.oid])
        for oid in np.unique(oids[layout_indexes < 0]).tolist():
            if oid not in self._other_relations:
                raise TransientError(
                    f"{self.decoder.table.label}: the log has a change to relation {oid} before its Relation "
                    "message, which the server sends again on a new connection"
                )
            layout_indexes[(layout_indexes < 0) & (oids == oid)] = len(layouts)
            layouts.append(self._build_layout(self._other_relations.pop(oid), types))
            self._layouts.setdefault(oid, layouts[-1])
        for _, relation in indexed.relations:
            if relation.oid not in leaf_oids:
                self._layouts.pop(relation.oid, None)
                self._other_relations[relation.oid] = relation
        padded_layouts = np.full((len(layouts), max(map(len, layouts), default=0)), -1, np.int64)
        for padded_layout, layout in zip(padded_layouts, layouts, strict=True):
            padded_layout[: len(layout)] = layout
        return padded_layouts, layout_indexes

    def _build_layout(self, relation: Relation, types: Mapping[int, CatalogType]) -> list[int]:
        """Return the index in `_column_names` of each of the relation's columns, or -1."""
        layout = [-1] * len(relation.columns)
        fields = {column.name: field for field, column in enumerate(relation.columns)}
        for column_index, name in enumerate(self._column_names):
            if name == TABLE_OID_COLUMN:
                continue
            column = relation.columns[fields[name]] if name in fields else None
            if column is None:
                problem = "was dropped or renamed"
            elif not self.decoder.column_types[name].can_decode(column.type_oid, column.type_modifier, types):
                problem = "changed its type"
            elif name in self._identity_names and not column.is_identity:
                problem = "identifies rows, and is no longer in the replica identity"
            else:
                layout[fields[name]] = column_index
                continue
            if name not in self.new_columns:
                self._report_gap(f"column {name!r} of table {relation.name} {problem}")
        return layout

    def _split(
        self,
        messages: Messages,
        indexes: Integers,
        layouts: Integers,
        layout_indexes: Integers,
        truncation_index: int | None,
    ) -> WireChanges:
        table, column_count = self.decoder.table, len(self._column_names)
        key_count = len(self._identity_names)
        starts = np.zeros((column_count + key_count, len(indexes)), np.int64)
        lengths = np.full_like(starts, kernels.NULL)
        is_move = np.zeros(len(indexes), np.bool_)
        kinds, positions = messages.kinds[indexes], messages.get_tuple_positions(indexes)
        kernels.split_tuples(
            messages.data, positions, kinds, layout_indexes, layouts, key_count, starts, lengths, is_move
        )
        if TABLE_OID_COLUMN in table.primary_key:
            # The relation's OID precedes a message's first tuple.
            key_index = table.primary_key.index(TABLE_OID_COLUMN)
            starts[key_index::column_count], lengths[key_index::column_count] = positions - 4, 4
        is_delete = kinds == DELETE
        lengths[key_count:column_count, is_delete] = kernels.NULL
        operations = np.full(len(indexes), Operation.UPSERT, np.uint8)
        operations[is_delete] = Operation.DELETE
        operations[is_move] = Operation.MOVE
        if not table.primary_key:
            # An update deletes its old row and inserts the new one, unless they are equal.
            rows, is_new = np.nonzero(np.stack([is_delete, kinds == INSERT], axis=1) | is_move[:, None])
            starts, lengths = (
                np.where(is_new, array[:column_count].take(rows, 1), array[column_count:].take(rows, 1))
                for array in (starts, lengths)
            )
            indexes = indexes[rows]
            operations = np.where(is_new, Operation.UPSERT, Operation.DELETE).astype(np.uint8)
        fields = [Fields(messages.data, *pair) for pair in zip(starts, lengths, strict=True)]
        columns = {
            column.name: fields[self._column_names.index(column.name)] for column in table.value_columns
        }
        old_keys = dict(zip(table.primary_key, fields[column_count:], strict=True))
        return WireChanges(indexes, operations, columns, old_keys, truncation_index)
