import msgspec
import pytest

from crossfeed.catalog.reconciliation import store_catalog
from crossfeed.cluster.configuration.apply import apply_coordinator_file
from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.coordinator.catalog_owner import CatalogOwner
from crossfeed.config.definitions import UNKNOWN_URL, Definitions, extract_definitions, merge_definitions
from crossfeed.config.loader import load_config
from crossfeed.storage.definition_records import read_request_state
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog, read_catalog
from tests.cli.support import write_config

pytestmark = pytest.mark.integration

CONFIG = """
[storage]
url = "s3://bucket/data"
options = { secret_access_key = "hunter2-storage" }
[sources.tms]
type = "mongodb"
urls = ["mongodb://user:hunter2@127.0.0.1/a", "mongodb://user:hunter2@127.0.0.1/b"]
max_mirror_bytes = "1GB"
tables.shipments.columns = { weight = "BIGINT", city = { path = "dest.city", type = "VARCHAR" } }
[sources.lake]
type = "delta"
urls = ["s3://bucket/lake"]
storage_options = { secret_access_key = "hunter2-lake" }
[views.cities]
sql = "SELECT city FROM tms.shipments"
export = { url = "s3://bucket/cities" }
[views.weights]
sql = "SELECT weight FROM tms.shipments"
export = { url = "s3://bucket/weights", options = { secret_access_key = "hunter2-export" } }
"""


def load_text(directory, text):
    (directory / "crossfeed.toml").write_text(text)
    return load_config(directory / "crossfeed.toml")


def test_stored_definitions_have_no_secret_and_override_an_older_file(tmp_path):
    current = load_text(tmp_path, CONFIG)
    encoded = msgspec.msgpack.encode(extract_definitions(current))
    assert b"hunter2" not in encoded
    older = load_text(tmp_path, CONFIG.replace("SELECT", "SELECT _id,").replace("dest.city", "origin.city"))
    assert merge_definitions(older, msgspec.msgpack.decode(encoded, type=Definitions)) == current


def test_secrets_that_a_file_lacks_are_never_replaced_by_others(tmp_path):
    definitions = extract_definitions(load_text(tmp_path, CONFIG))
    text = CONFIG.partition("[views.weights]")[0].replace(', "mongodb://user:hunter2@127.0.0.1/b"', "")
    merged = merge_definitions(load_text(tmp_path, text), definitions)
    assert merged.sources["tms"].urls[1] == UNKNOWN_URL
    assert merged.exports["weights"].options is None


@pytest.mark.parametrize("sql", ["select id from east.orders", "SELECT amount FROM east.orders"])
def test_catalog_of_format_1_reports_a_file_with_other_views(tmp_path, create_database, sql):
    sources = {"east": create_database()}
    config = load_config(write_config(tmp_path, sources, {"ids": "SELECT id FROM east.orders"}))
    store_catalog(config, storage := open_storage(config))
    OwnedRecord.acquire(
        storage.metadata, CATALOG_KEY, Catalog, lambda stored: msgspec.structs.replace(stored, applied=None)
    )
    CatalogOwner(storage, ConfigWatcher(write_config(tmp_path, sources, {"ids": sql})))
    assert bool(read_request_state(storage.metadata).problem) == ("amount" in sql)


def test_signal_with_an_unedited_older_file_keeps_the_applied_revision(tmp_path, create_database):
    def apply_views(*names):
        (tmp_path / "operator").mkdir(exist_ok=True)
        path = write_config(tmp_path / "operator", sources, dict.fromkeys(names, sql), settings)
        store_catalog(load_config(path), storage)
        watcher.adopt_definitions(read_catalog(storage.metadata).applied)

    sources, sql = {"east": create_database()}, "SELECT id FROM east.orders"
    settings = f'[storage]\nurl = "{tmp_path}/data"'
    watcher = ConfigWatcher(write_config(tmp_path, sources, {"kept": sql, "retired": sql}, settings))
    storage = open_storage(watcher.config)
    apply_views("kept", "retired")
    apply_views("kept")
    write_config(tmp_path, sources, {"kept": sql}, settings)
    apply_views("kept", "added")
    apply_coordinator_file(watcher, storage, "the reload")
    assert read_request_state(storage.metadata).request is None
    write_config(tmp_path, sources, {"kept": sql, "retired": sql}, settings)
    apply_coordinator_file(watcher, storage, "the reload")
    assert read_request_state(storage.metadata).request.definitions.views.keys() == {"kept", "retired"}
