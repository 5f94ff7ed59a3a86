"""The old rows of a staged fan-out, through compaction."""

import itertools

import pyarrow as pa
import pytest

from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.storage.compaction import merge_layers
from crossfeed.storage.layers import LayerFold, LayerWriter, PieceKind
from crossfeed.storage.object_store import LocalObjectStore


@pytest.mark.parametrize(("start", "end"), list(itertools.combinations(range(6), 2)))
def test_any_merge_keeps_old_rows_deleted_and_uncounted(tmp_path, start, end):
    store = LocalObjectStore(tmp_path)
    writers = [LayerWriter(store, f"layer{index}", ALL_PARTITIONS) for index in range(5)]
    writers[0].add_inserted_rows("view", [pa.table({"id0": [1], "tag": [0]})])
    for tag in (1, 3):
        writers[tag].add_tables("view", PieceKind.DELETED, [pa.table({"id0": [1]})])
        writers[tag].add_inserted_rows("view", [pa.table({"id0": [-1, 1], "tag": [-tag, tag]})])
        writers[tag + 1].add_tables("view", PieceKind.PATCHES, [pa.table({"tag": [-tag], "sequence": [tag]})])
    layers = [writer.finish() for writer in writers]
    layers[start:end] = [merge_layers(store, layers[start:end], ALL_PARTITIONS, "merged", start > 0)]

    rows = pa.concat_tables(LayerFold(store, layers, "view", ALL_PARTITIONS).read_all_rows())
    assert rows.to_pylist() == [{"id0": 1, "tag": 3}]
    signs = {PieceKind.INSERTED: 1, PieceKind.DELETED: -1}
    assert sum(signs.get(piece.kind, 0) * piece.row_count for layer in layers for piece in layer) == 1
