"""Files and catalogs that cannot be read, or only at a high cost."""

import struct
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from pyiceberg.avro.codecs import KNOWN_CODECS
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFileContent

from crossfeed.model.errors import DataError, TransientError
from crossfeed.sources.iceberg.catalog import Catalog
from crossfeed.sources.iceberg.manifests import FileSet
from crossfeed.sources.iceberg.table_log import create_reader, get_manifest_list
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer
from tests.sources.iceberg.warehouse import SCHEMA, build_items, write_rows
from tests.sources.replica import Replica, describe_with_errors

pytestmark = pytest.mark.integration


class SnappyCompressor:
    """Writes Avro's Snappy blocks, for which PyIceberg needs an optional package."""

    @staticmethod
    def compress(data):
        block = pa.compress(data, "snappy", asbytes=True) + struct.pack(">I", zlib.crc32(data))
        return block, len(block)


def append_with_snappy_manifest(warehouse, monkeypatch):
    table = warehouse.catalog.load_table("finance.items")
    table.transaction().set_properties({"write.avro.compression-codec": "snappy"}).commit_transaction()
    with monkeypatch.context() as patch:
        patch.setitem(KNOWN_CODECS, "snappy", SnappyCompressor)
        table.append(build_items([1]))


def test_missing_codec_is_an_error_of_its_table(warehouse, monkeypatch):
    warehouse.create_table()
    with warehouse.open_replica() as replica:
        replica.backfill()
        append_with_snappy_manifest(warehouse, monkeypatch)
        assert "snappy" in replica.session.read_log(0).table_errors["items"]


@pytest.mark.xfail(strict=True, raises=DataError, reason="PyIceberg's extra for Snappy is not a dependency")
def test_snappy_manifest_is_read(warehouse, monkeypatch):
    warehouse.create_table()
    with warehouse.open_replica() as replica:
        replica.backfill()
        append_with_snappy_manifest(warehouse, monkeypatch)
        replica.catch_up()
        assert list(replica.rows["items"]) == [(1,)]


@pytest.mark.xfail(strict=True, raises=TransientError, reason="the error is raised for the whole reading")
def test_missing_metadata_file_holds_only_its_table(warehouse):
    tables = [warehouse.create_table(name=name) for name in ("items", "zones")]
    source = warehouse.create_source(tables={name: {"primary_key": ["id"]} for name in ("items", "zones")})
    replica = Replica(source, [describe_with_errors(source, name) for name in ("items", "zones")])
    Path(tables[0].metadata_location.removeprefix("file://")).unlink()
    with replica:
        assert list(replica.session.read_log(0).table_errors) == ["items"]


@pytest.mark.parametrize(
    "is_missing",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=DataError, reason="only a missing file is a gap"),
        ),
    ],
)
def test_removal_of_an_unreadable_file_is_repaired(warehouse, is_missing):
    (table := warehouse.create_table()).append(build_items([1, 2]))
    [path] = (Path(task.file.file_path.removeprefix("file://")) for task in table.scan().plan_files())
    with warehouse.open_replica() as replica:
        replica.backfill()
        path.unlink() if is_missing else path.write_bytes(path.read_bytes()[:100])
        table.delete("id < 5")  # The writer decides by the file's bounds.
        replica.table_gaps = {}
        replica.catch_up()
        assert list(replica.table_gaps) == ["items"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cache holds 256 delete files")
def test_delete_files_are_not_read_again_for_each_data_file(warehouse, monkeypatch):
    def open_file(catalog, file_io, location):
        open_counts[location] += 1
        return original_open_file(catalog, file_io, location)

    table, open_counts, original_open_file = warehouse.create_table(), Counter(), Catalog.open_file
    warehouse.commit_files(table, [write_rows(table, build_items([-key, 1000 + key])) for key in range(4)])
    keys = [build_items([key]).select(["id"]) for key in range(1, 261)]
    deletes = [write_rows(table, rows, DataFileContent.EQUALITY_DELETES) for rows in keys]
    warehouse.commit_files(table, deletes)
    schema, source = (
        describe_with_errors(warehouse.source, "items"),
        Catalog(warehouse.source.context).load_table("items"),
    )
    reader, files = create_reader(source, schema), FileSet(source, get_manifest_list(source))
    monkeypatch.setattr(Catalog, "open_file", open_file)
    for file in files.data_files.values():
        list(reader.read_live_rows(files, file, schema, ()))
    assert open_counts[deletes[0].file_path] == 1


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a SQL catalog's requests have no timeout")
def test_request_to_a_silent_sql_catalog_fails(warehouse, tmp_path, monkeypatch):
    monkeypatch.setattr("crossfeed.sources.iceberg.catalog._TIMEOUT_SECONDS", 1)
    with PostgresServer(tmp_path / "postgres") as server, ThreadPoolExecutor(1) as executor:
        url = server.url.replace("postgresql:", "postgresql+psycopg:")
        writer = SqlCatalog("default", uri=url, warehouse=f"file://{tmp_path}")
        writer.create_namespace("finance")
        writer.create_table("finance.items", SCHEMA)
        writer.engine.dispose()
        with Proxy(server.port) as proxy:
            catalog = Catalog(warehouse.create_source(urls=[proxy.rewrite_url(url)]).context)
            catalog.load_table("items")
            proxy.cut("blackhole")
            assert isinstance(executor.submit(catalog.load_table, "items").exception(3), TransientError)
