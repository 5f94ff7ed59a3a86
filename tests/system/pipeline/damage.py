"""Plants wrong rows in a stopped pipeline's storage, and runs `crossfeed verify`."""

import subprocess
import sys

import msgspec
import pyarrow as pa

from crossfeed.cluster.transport.messages import Attempt
from crossfeed.config.loader import load_config
from crossfeed.engine.relations.layout import build_layouts
from crossfeed.model.deltas import get_key_names
from crossfeed.model.partitions import PARTITION_COLUMN, PartitionRange
from crossfeed.storage.layers import LayerFold, LayerWriter, PieceKind
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import get_view_key, read_view_snapshot


def run_verify(config_path, *options):
    command = [sys.executable, "-m", "crossfeed", "verify", config_path, *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.returncode, result.stdout + result.stderr


class StoredRows:
    """One relation of the view `freight`."""

    def __init__(self, config_path, relation):
        self._storage, self._relation = open_storage(load_config(config_path)), relation
        views = read_view_snapshot(self._storage.metadata)
        definition = [item for item in views.catalog.definitions if item.name == "freight"][-1]
        self._record = views.groups[definition.group]
        self._stored_names = build_layouts(definition.plan)[relation].stored_names
        self._manifest = read_manifest(self._storage.objects, self._record.manifest)
        fold = LayerFold(self._storage.objects, self._manifest.layers, relation, PartitionRange())
        self.rows = pa.concat_tables(fold.read_inserted())

    def find_rows(self, column_name, value):
        return self.rows.filter(pa.compute.field(self._stored_names[column_name]) == value)

    def set_column(self, rows, column_name, values):
        field = rows.field(self._stored_names.get(column_name, column_name))
        return rows.set_column(rows.column_names.index(field.name), field, pa.array(values, field.type))

    def commit_layer(self, deleted=(), inserted=()):
        """Commit a layer that deletes and inserts the given tables of rows."""
        record, objects = self._record, self._storage.objects
        attempt = Attempt(record.epoch, 10**6 + record.manifest.sequence)
        writer = LayerWriter(objects, attempt.get_object_name(record.group, "rows"), PartitionRange())
        key_names = [PARTITION_COLUMN, *get_key_names(self.rows.schema)]
        writer.add_tables(self._relation, PieceKind.DELETED, [rows.select(key_names) for rows in deleted])
        writer.add_tables(self._relation, PieceKind.INSERTED, inserted)
        name = attempt.get_object_name(record.group, "manifest")
        manifest = self._manifest.append_layers(objects, name, [writer.finish()])
        updated = msgspec.structs.replace(record, manifest=manifest.head)
        OwnedRecord.acquire(self._storage.metadata, get_view_key(record.group), dict, lambda _: updated)
