"""Data that spills to a local disk is verified when it is read back."""

import os
import tempfile
from contextlib import closing
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from crossfeed.model.errors import CacheCorruptionError, LocalDiskError
from crossfeed.model.private_database import is_corruption_error, open_private_database
from crossfeed.model.schema import Column, TableSchema
from crossfeed.serving.errors import SqlError
from crossfeed.serving.wire.results import RowStream
from crossfeed.sources.comparison import RowComparison
from crossfeed.storage.temporary_files import open_temporary_file, translate_full_disk
from tests.columnar.cache_files import flip_bits, list_cache_files


@pytest.fixture
def random():
    return np.random.default_rng(1)


def test_reads_between_appends_return_the_written_bytes(tmp_path, random):
    expected = b""
    with open_temporary_file(tmp_path) as file:
        for size in [0, 1, 65_535, 65_536, 3, 200_000, 7]:
            expected += (data := random.bytes(size))
            assert file.write(data) == size and file.tell() == len(expected)
            for start, length in random.integers(len(expected) + 10, size=(20, 2)).tolist():
                file.seek(start)
                assert file.read(length) == expected[start : start + length]


def test_truncated_file_does_not_read_as_a_shorter_one(tmp_path, random):
    with open_temporary_file(tmp_path) as file:
        file.write(random.bytes(1 << 20))
        os.truncate(*list_cache_files(tmp_path), 1 << 19)
        file.seek(0)
        with pytest.raises(CacheCorruptionError, match=str(tmp_path)):
            file.read()


def test_comparison_yields_no_damaged_row(tmp_path, random, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    table = TableSchema("erp", "orders", (Column("id", "BIGINT"),), ("id",))
    with closing(RowComparison(table, max_buffer_bytes=1 << 20)) as comparison:
        comparison.add_source_rows(pa.table({"id": np.arange(1_000_000)}))
        flip_bits(list_cache_files(tmp_path)[0], random)
        with pytest.raises(CacheCorruptionError):
            list(comparison.read_differences())


def test_cursor_with_a_damaged_spool_keeps_failing(tmp_path, random):
    chunk = pa.array([b"row"] * 100_000, pa.large_binary())
    stream = RowStream(chunk[:0], (chunk for _ in range(1)))
    stream.spool_rows(tmp_path)
    flip_bits(*list_cache_files(tmp_path), random)
    for _ in range(2):
        with pytest.raises(SqlError, match="is corrupt"):
            stream.take_rows(None)


def test_duckdb_detects_a_damaged_spill_file(tmp_path, random):
    with open_private_database(memory_limit="16MB", temp_directory=str(tmp_path)) as database:
        database.execute("CREATE TABLE items AS SELECT hash(range) AS value FROM range(3000000)")
        flip_bits(max(tmp_path.iterdir(), key=lambda path: path.stat().st_size), random, 20)
        with pytest.raises(duckdb.Error, check=is_corruption_error):
            database.sql("SELECT sum(value) FROM items").fetchall()


def test_full_disk_is_a_transient_error():
    with pytest.raises(LocalDiskError, match="TMPDIR"), translate_full_disk():
        Path("/dev/full").write_bytes(b"rows")
