"""The commands know the views that statements have defined, and the clock."""

import pytest
from msgspec.structs import replace

from crossfeed.cli.check import check_pipeline
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_existing_storage
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.storage.segments import Stream
from tests.catalog.support import StoredCatalog, build_create_statement, build_drop_statement
from tests.cli.support import execute_sql

pytestmark = pytest.mark.integration

VIEWS = {"ids": "SELECT id FROM east.orders"}
AMOUNTS_STATEMENT = build_create_statement("amounts", "SELECT id, amount FROM east.orders")
CLOCK_STATEMENT = build_create_statement("recent", "SELECT id FROM east.orders WHERE amount < year(now())")


@pytest.fixture
def catalog(tmp_path, create_database):
    return StoredCatalog(tmp_path, {"east": create_database()}, VIEWS)


def list_failed_subjects(catalog):
    return [result.subject for result in check_pipeline(catalog.config) if result.errors]


def test_check_accepts_a_reader_of_such_a_view_and_finds_a_broken_one(catalog):
    catalog.execute_statements(AMOUNTS_STATEMENT)
    catalog.apply_file(VIEWS | {"total": "SELECT count(*) AS total FROM amounts"})
    assert list_failed_subjects(catalog) == []
    catalog.apply_file(VIEWS)
    execute_sql(catalog.sources["east"], "ALTER TABLE orders DROP amount")
    catalog.reconcile_sources(ShardId("east", 0))
    assert "view amounts" in list_failed_subjects(catalog)


def test_drop_names_the_reader_in_the_file(catalog):
    catalog.execute_statements(AMOUNTS_STATEMENT)
    catalog.apply_file(VIEWS | {"total": "SELECT count(*) AS total FROM amounts"})
    [(_, message, _)] = catalog.execute_statements(replace(build_drop_statement("amounts"), cascades=True))
    assert message == "cannot drop amounts, which total in the configuration file reads"


def test_old_build_keeps_the_clock_after_the_edit_of_its_last_reader(catalog):
    assert catalog.execute_statements(CLOCK_STATEMENT) == [None]
    old = catalog.read_catalog().definitions[-1]
    catalog.publish_builds()
    catalog.execute_statements(build_create_statement("recent", "SELECT id FROM east.orders"))
    catalog.reconcile_sources()
    assert old in catalog.read_catalog().definitions


@pytest.mark.parametrize("view_name", ["recent", None])
def test_drop_releases_a_clock_that_no_view_of_the_file_reads(catalog, view_name):
    catalog.execute_statements(CLOCK_STATEMENT)
    key = ShardId("clock", 0).key
    record = CaptureRecord(
        1, Stream(f"{key}/log"), Stream(f"{key}/state"), Checkpoint(Position(1, 1), b""), source_type="clock"
    )
    OwnedRecord.acquire(catalog.storage.metadata, key, CaptureRecord, lambda stored: record)
    catalog.drop_view(view_name)
    assert catalog.list_view_names() == ["ids"] if view_name else not open_existing_storage(catalog.config)
