"""The initial copy of a build that format 1 had not finished. Its inputs name no error columns."""

import pyarrow as pa
from msgspec.structs import replace

from crossfeed.cluster.stored_rows.mirrors import copy_mirror
from crossfeed.cluster.transport.messages import CopyMirror, OriginColumns
from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.step import Step
from crossfeed.model.changes import Changes
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.planner import plan_view
from crossfeed.storage.layers import LayerWriter
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.records import OriginBuild, ViewDefinition
from crossfeed.storage.segments import read_changes, read_segment, write_segment

TABLE = TableSchema("erp", "orders", tuple(Column(n, "BIGINT") for n in ("id", "amount", "tax")), ("id",))


def plan_select(columns):
    description = TableDescription(TABLE, 1, fallible_columns=frozenset(["amount", "tax"]))
    return plan_view("view", {"view": f"SELECT {columns} FROM erp.orders"}, lambda *_: description)


def test_initial_copy_gets_the_error_columns_of_the_migrated_plan(tmp_path):
    store, old_plan, new_plan = LocalObjectStore(tmp_path), plan_select("amount"), plan_select("amount, tax")
    [old_mirror], [mirror] = old_plan.mirrors, new_plan.mirrors
    changes = Changes.from_rows(pa.table({"id": [1], "amount": [10]})).conform_to(old_mirror.table)
    dataflow, step = Dataflow([old_plan], [ALL_PARTITIONS], 0), Step(1, False, False, {}, {}, 1000)
    [result] = run_local_step([dataflow], step, {(old_mirror.name, 0): changes})
    writer = LayerWriter(store, "layers/origin", ALL_PARTITIONS)
    writer.add_deltas(result.deltas)
    head = Manifest(ManifestRef(), (), ()).append_layers(store, "layers/manifest", [writer.finish()]).head
    write_segment(store, "chunk", {"orders": Changes.from_rows(pa.table({"id": [1], "tax": [2]}))})

    definition = ViewDefinition(
        "view", 2, "", (), new_plan, origin_builds={mirror.name: (OriginBuild(1, ("amount",)),)}
    )
    scanned_table = definition.get_scanned_table(mirror)
    assert scanned_table.value_names == ["id", "tax"]
    origin = OriginColumns(old_plan, head, old_mirror.name, ("amount",), True)
    request = CopyMirror(mirror.table, [origin], scanned_table, [(0, "chunk")], ALL_PARTITIONS, "seed")
    assert copy_mirror(store, request) == 1
    rows = read_changes(store, read_segment(store, "seed-0").parts["0"].extent).rows
    empty_row = dict.fromkeys(mirror.table.arrow_schema.names)
    assert rows.to_pylist() == [empty_row | {"id": 1, "amount": 10, "tax": 2}]
    assert replace(
        definition, origin_builds={mirror.name: (OriginBuild(1, ("amount", "tax")),)}
    ).has_single_origin(mirror)
