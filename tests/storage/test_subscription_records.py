from crossfeed.storage import subscription_records
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.subscription_records import find_manifest, read_subscription_pins, store_version


def test_version_pins_its_manifest_until_it_expires(tmp_path, monkeypatch):
    monkeypatch.setattr(subscription_records, "_MAX_PIN_AGE", -1.0)
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    for build, version, expires_at in [(1, 5, 100), (1, 6, 110), (1, 70, 200), (2, 5, 200)]:
        store_version(metadata, build, version, ManifestRef(10 * version + build, "node"), expires_at)
    assert find_manifest(metadata, 1, 5, now=50) == ManifestRef(51, "node")
    assert find_manifest(metadata, 1, 7, now=50) is find_manifest(metadata, 1, 5, now=150) is None
    assert sorted(read_subscription_pins(metadata, [1], now=50)) == [51, 701]
    assert read_subscription_pins(metadata, [1], now=150) == [701]
    assert read_subscription_pins(metadata, [1, 2], now=250) == []
    assert not metadata.get_prefix(subscription_records.SUBSCRIPTION_PREFIX)
