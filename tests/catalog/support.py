"""A stored catalog that files and statements change, without running nodes."""

from msgspec.structs import replace

from crossfeed.catalog.reconciliation import reconcile_catalog, store_catalog
from crossfeed.cli.drop import drop_stored_state
from crossfeed.cluster.configuration.statements import decide_statements
from crossfeed.cluster.coordinator.builds.phases import set_builds
from crossfeed.config.loader import load_config
from crossfeed.config.sql_views import CreateView, DropViews, SqlView
from crossfeed.storage.group_record import GroupRecord, Live
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog, get_view_key, read_catalog, read_view_snapshot
from tests.cli.support import write_config


def build_create_statement(name, sql, *view_names):
    return CreateView(name, SqlView(sql, "duckdb", True, "engineer", view_names), replaces=True)


def build_drop_statement(name):
    return DropViews((name,), True)


class StoredCatalog:
    """`sources` maps names to PostgreSQL URLs."""

    def __init__(self, directory, sources, views):
        self.directory, self.sources = directory, sources
        self.apply_file(views)

    def read_catalog(self):
        return read_catalog(self.storage.metadata)

    def list_view_names(self):
        return sorted(self.read_catalog().collect_view_names().values())

    def apply_file(self, views):
        """Do what the start of `crossfeed run` does."""
        config = load_config(write_config(self.directory, self.sources, views))
        self.storage = open_storage(config)
        store_catalog(config, self.storage)
        self.config = config

    def execute_statements(self, *statements):
        """Return the error of each statement, or None."""
        catalog, outcomes = decide_statements(self.config, *self._read_state(), statements)
        self._write_catalog(catalog)
        return [outcome.error for outcome in outcomes]

    def reconcile_sources(self, *blocked_shards):
        self._write_catalog(reconcile_catalog(self.config, *self._read_state(), blocked_shards))

    def publish_builds(self):
        """Store records in which every build has a version."""
        for group, definitions in self.read_catalog().collect_groups().items():
            record = set_builds(GroupRecord(group, 1), definitions, ())
            record = replace(record, outputs=dict.fromkeys(record.outputs, Live(1)))
            OwnedRecord.acquire(
                self.storage.metadata, get_view_key(group), GroupRecord, lambda _, new=record: new
            )

    def drop_view(self, name):
        drop_stored_state(self.config, name, (), lambda message: None)

    def _read_state(self):
        return self.storage.pipeline_id, read_view_snapshot(self.storage.metadata)

    def _write_catalog(self, catalog):
        OwnedRecord.acquire(self.storage.metadata, CATALOG_KEY, Catalog, lambda stored: catalog)
