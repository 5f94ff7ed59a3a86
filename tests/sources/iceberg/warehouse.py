"""A catalog in SQLite, and the commits that PyIceberg cannot write: delete files and compactions."""

import json
import struct
import uuid
import zlib
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import sqlalchemy
from pyiceberg import manifest
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.conversions import to_bytes
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestEntry, ManifestEntryStatus
from pyiceberg.typedef import Record
from pyroaring import BitMap64

from crossfeed.config.sources import IcebergConfig
from crossfeed.sources.registry import create_source
from tests.sources.replica import Replica, describe_with_errors

SCHEMA = pa.schema({"id": pa.int64(), "amount": pa.int64(), "note": pa.string()})


def build_items(keys, amount=0, note="a"):
    return pa.Table.from_pylist([{"id": key, "amount": amount, "note": note} for key in keys], SCHEMA)


class Warehouse:
    def __init__(self, directory, location=None, options=None):
        Path(directory).mkdir(exist_ok=True)
        self.url, self.options = f"sqlite:///{directory}/catalog.db", options or {}
        self.catalog = SqlCatalog(
            "default", uri=self.url, warehouse=location or f"file://{directory}", **self.options
        )
        self.catalog.create_namespace("finance")
        self.source = self.create_source()

    def create_source(self, **settings):
        defaults = {
            "urls": [self.url],
            "tables": {"items": {"primary_key": ["id"]}},
            "catalog_options": self.options,
        }
        config = IcebergConfig(type="iceberg", namespace="finance", **defaults | settings)
        return create_source("lake", 0, config, "0" * 12)

    def create_table(self, schema=SCHEMA, name="items", **options):
        return self.catalog.create_table(f"finance.{name}", schema, **options)

    def open_replica(self, **options):
        return Replica(self.source, [describe_with_errors(self.source, "items")], **options)

    def commit_files(self, table, added=(), removed_paths=(), operation="overwrite"):
        """Commit a snapshot that has a manifest for each file, in format version 3 if one is a vector."""
        table.refresh()
        metadata = json.loads(table.io.new_input(table.metadata_location).open().read())
        number, snapshot_id, parent = (
            table.metadata.last_sequence_number + 1,
            uuid.uuid4().int >> 65,
            table.current_snapshot(),
        )
        manifests = []
        for item in parent.manifests(table.io) if parent else ():
            paths = {entry.data_file.file_path for entry in item.fetch_manifest_entry(table.io)}
            assert paths <= set(removed_paths) or paths.isdisjoint(removed_paths)
            manifests += [item] if paths.isdisjoint(removed_paths) else []
        manifests += [_write_manifest(table, file, snapshot_id, number) for file in added]
        list_path = _create_path(table, "avro")
        with manifest.write_manifest_list(
            2, table.io.new_output(list_path), snapshot_id, None, number, "null"
        ) as writer:
            writer.add_manifests(manifests)
        timestamp = metadata["last-updated-ms"] + 1
        snapshot = {
            "snapshot-id": snapshot_id,
            "sequence-number": number,
            "timestamp-ms": timestamp,
            "manifest-list": list_path,
        }
        snapshot |= {"summary": {"operation": operation}, "parent-snapshot-id": parent and parent.snapshot_id}
        metadata |= {
            "current-snapshot-id": snapshot_id,
            "last-sequence-number": number,
            "last-updated-ms": timestamp,
        }
        metadata |= {
            "snapshots": [*metadata["snapshots"], snapshot],
            "refs": {"main": {"snapshot-id": snapshot_id, "type": "branch"}},
        }
        if any(file.file_format == FileFormat.PUFFIN for file in added):
            metadata |= {"format-version": 3, "next-row-id": 0}
        self.replace_metadata(table, metadata)

    def replace_metadata(self, table, metadata):
        location = (
            f"{table.location()}/metadata/{metadata['last-sequence-number']:05}-{uuid.uuid4()}.metadata.json"
        )
        with table.io.new_output(location).create() as file:
            file.write(json.dumps(metadata).encode())
        with self.catalog.engine.begin() as connection:
            update = "UPDATE iceberg_tables SET metadata_location = :location WHERE table_name = :name"
            connection.execute(sqlalchemy.text(update), {"location": location, "name": table.name()[-1]})
        table.refresh()


def write_rows(table, rows, content=DataFileContent.DATA, partition=()):
    """Write a data file, or an equality delete by the columns of `rows`."""
    schema = (
        table.schema().select(*rows.column_names)
        if len(rows.schema) < len(table.schema())
        else table.schema()
    )
    path = _write_parquet(table, rows.cast(schema_to_pyarrow(schema)))
    keys = rows["id"].to_pylist() if "id" in rows.column_names else []
    statistics = {}
    if keys:
        field = schema.find_field("id")
        statistics["lower_bounds"] = {field.field_id: to_bytes(field.field_type, min(keys))}
        statistics["upper_bounds"] = {field.field_id: to_bytes(field.field_type, max(keys))}
        statistics["null_value_counts"] = {field.field_id: 0}
    equality_ids = [field.field_id for field in schema.fields] if content else None
    return _build_file(content, path, len(rows), partition, equality_ids=equality_ids, **statistics)


def write_position_deletes(table, positions, partition=()):
    """`positions` has pairs of a path and a row index."""
    rows = pa.table(list(zip(*sorted(positions), strict=True)), ["file_path", "pos"])
    return _build_file(DataFileContent.POSITION_DELETES, _write_parquet(table, rows), len(rows), partition)


def write_deletion_vector(table, data_path, indexes):
    data = bytes.fromhex("d1d33964") + BitMap64(indexes).serialize()
    blob, path = (
        struct.pack(">I", len(data)) + data + struct.pack(">I", zlib.crc32(data)),
        _create_path(table, "puffin"),
    )
    with table.io.new_output(path).create() as file:
        file.write(b"PFA1" + blob + b"PFA1{}" + struct.pack("<II", 2, 0) + b"PFA1")
    location = {"referenced_data_file": data_path, "content_offset": 4, "content_size_in_bytes": len(blob)}
    return _build_file(
        DataFileContent.POSITION_DELETES, path, len(indexes), (), FileFormat.PUFFIN, **location
    )


def _create_path(table, extension):
    return f"{table.location()}/metadata/{uuid.uuid4()}.{extension}"


def _write_parquet(table, rows):
    path = _create_path(table, "parquet")
    with table.io.new_output(path).create() as file:
        pq.write_table(rows, file, row_group_size=50)
    return path


def _build_file(content, path, row_count, partition, file_format=FileFormat.PARQUET, **fields):
    fields |= {"file_format": file_format, "partition": Record(*partition), "file_size_in_bytes": 1}
    return DataFile.from_args(3, content=content, file_path=path, record_count=row_count, **fields)


def _write_manifest(table, file, snapshot_id, number):
    spec = next(
        item for item in reversed(table.metadata.partition_specs) if len(item.fields) == len(file.partition)
    )
    data_file_type = manifest.data_file_with_partition(spec.partition_type(table.schema()), 3)
    schema, path = (
        manifest.manifest_entry_schema_with_data_file(3, data_file_type),
        _create_path(table, "avro"),
    )
    with AvroOutputFile(table.io.new_output(path), schema, "manifest_entry") as writer:
        writer.write_block([ManifestEntry(ManifestEntryStatus.ADDED, snapshot_id, None, None, file)])
    counts = {
        f"{state}_{unit}_count": 0 for state in ("added", "existing", "deleted") for unit in ("files", "rows")
    }
    return manifest.ManifestFile.from_args(
        manifest_path=path,
        manifest_length=1,
        partition_spec_id=spec.spec_id,
        content=manifest.ManifestContent(int(file.content != DataFileContent.DATA)),
        sequence_number=number,
        min_sequence_number=number,
        added_snapshot_id=snapshot_id,
        **counts | {"added_files_count": 1},
    )
