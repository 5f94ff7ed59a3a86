"""A position has each table's snapshot of one moment, in the catalog to which the URL leads now."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import sqlalchemy

from crossfeed.model.errors import LogGapError
from crossfeed.sources.iceberg import catalog
from crossfeed.sources.log_batch import list_pair_keys
from tests.sources.iceberg.warehouse import Warehouse, build_items
from tests.sources.replica import Replica, describe_with_errors

pytestmark = pytest.mark.integration

NAMES = ("credits", "debits", "items")
TABLES = {name: {"primary_key": ["id"]} for name in NAMES}


def open_replica(source):
    return Replica(source, [describe_with_errors(source, name) for name in NAMES])


def write_versions(warehouse, count):
    """Return, by version, the metadata location of each table that a commit changes."""
    tables = [warehouse.create_table(name=name) for name in NAMES][:2]
    versions = []
    for key in range(count):
        for table in tables:
            table.append(build_items([key]))
        versions.append({table.name()[-1]: table.metadata_location for table in tables})
    commit_version(warehouse, versions[0])
    return versions


def commit_version(warehouse, locations):
    update = sqlalchemy.text(
        "UPDATE iceberg_tables SET metadata_location = :location WHERE table_name = :name"
    )
    with warehouse.catalog.engine.begin() as connection:
        connection.execute(update, [{"name": name, "location": item} for name, item in locations.items()])


def commit_after_each_load(monkeypatch, warehouse, versions):
    """Commit the next of `versions` whenever the first table has been loaded."""
    fetch_table = catalog.Catalog._fetch_table

    def fetch_and_commit(self, name, *arguments):
        table = fetch_table(self, name, *arguments)
        if name == NAMES[0] and versions:
            commit_version(warehouse, versions.pop(0))
        return table

    monkeypatch.setattr(catalog.Catalog, "_fetch_table", fetch_and_commit)
    monkeypatch.setattr(catalog, "_LOAD_THREAD_COUNT", 0, raising=False)


@contextmanager
def serve_catalog(warehouse):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            name = self.path.partition("?")[0].rpartition("/")[2]
            body = {"defaults": {}, "overrides": {}}
            if name == "tables":
                body = {"identifiers": [{"namespace": ["finance"], "name": name} for name in NAMES]}
            elif name in NAMES:
                table = warehouse.catalog.load_table(f"finance.{name}")
                metadata = json.loads(table.metadata.model_dump_json())
                body = {"metadata-location": table.metadata_location, "metadata": metadata}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("is_rest", [False, True])
def test_commit_to_several_tables_is_not_split(warehouse, monkeypatch, is_rest):
    versions = write_versions(warehouse, 3)[1:]
    with serve_catalog(warehouse) as url:
        source = warehouse.create_source(urls=[url if is_rest else warehouse.url], tables=TABLES)
        with open_replica(source) as replica:
            replica.backfill()
            commit_after_each_load(monkeypatch, warehouse, versions)
            for _ in range(3):
                replica.read_until(lambda: True)
                assert replica.rows["credits"] == replica.rows["debits"]
            assert len(replica.rows["credits"]) == 3


def test_tables_that_never_rest_hold_only_their_joins(warehouse, monkeypatch):
    versions = write_versions(warehouse, 2)
    with (
        serve_catalog(warehouse) as url,
        open_replica(warehouse.create_source(urls=[url], tables=TABLES)) as replica,
    ):
        replica.backfill()
        commit_after_each_load(monkeypatch, warehouse, pending := versions[::-1] * 20)
        assert replica.session.read_log(0).table_errors.keys() == list_pair_keys(NAMES)
        pending.clear()
        assert replica.session.read_log(0).table_errors == {}


def test_changed_link_to_the_catalog_is_followed(tmp_path):
    first, second, link = Warehouse(tmp_path / "first"), Warehouse(tmp_path / "second"), tmp_path / "link"
    for warehouse in (first, second):
        warehouse.create_table().append(build_items([1]))
    link.symlink_to(tmp_path / "first")
    first.source = first.create_source(urls=[f"sqlite:///{link}/catalog.db"])
    with first.open_replica() as replica:
        replica.backfill()
        link.unlink()
        link.symlink_to(tmp_path / "second")
        with pytest.raises(LogGapError, match="created again"):
            replica.catch_up()
