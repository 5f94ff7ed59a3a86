"""Finds the damage that prevents nodes from loading a version's layers."""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import drop_malformed_rows
from crossfeed.model.partitions import ALL_PARTITIONS, PARTITION_COLUMN
from crossfeed.storage.encoding import read_table
from crossfeed.storage.layers import Layer, LayerFold, PieceKind
from crossfeed.storage.object_store import ObjectStore
from crossfeed.verification.report import Difference


def check_layers(store: ObjectStore, layers: Sequence[Layer]) -> tuple[Difference, ...]:
    return tuple(
        Difference(f"of the relation {relation} {description}", int(row_count), ())
        for relation in sorted({piece.relation for layer in layers for piece in layer})
        for description, row_count in _count_faults(store, layers, relation)
        if row_count
    )


def _count_faults(store: ObjectStore, layers: Sequence[Layer], relation: str) -> Iterator[tuple[str, int]]:
    """In each partition, the inserted rows must be as many as the deleted and the live ones."""
    balances = np.zeros(1 << 16, np.int64)
    misplaced_count = malformed_count = unmatched_count = 0

    def add_rows(rows: pa.Table, weight: int) -> None:
        np.add.at(balances, rows[PARTITION_COLUMN].to_numpy(), weight)

    for piece in (piece for layer in layers for piece in layer if piece.relation == relation):
        rows = read_table(store, piece.extent)
        add_rows(rows, -1 if piece.kind == PieceKind.DELETED else 1)
        misplaced_count += len(rows) - len(piece.partitions.filter_rows(rows.select([PARTITION_COLUMN])))
    fold = LayerFold(store, layers, relation, ALL_PARTITIONS)
    for rows in fold.read_inserted():
        add_rows(rows, -1)
        malformed_count += len(rows) - len(drop_malformed_rows(rows))
    for keys in fold.read_deleted():
        add_rows(keys, 1)
        unmatched_count += len(keys)
    yield "deleted but never inserted", unmatched_count
    yield "in the wrong partition", max(misplaced_count, balances[balances > 0].sum())
    yield "with a value that is invalid for its type", malformed_count
