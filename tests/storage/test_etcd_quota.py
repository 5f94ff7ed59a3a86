"""An etcd that denies compaction, as its releases do since 3.4.42, 3.5.28 and 3.6.9, or that is full."""

import json
import os

import pytest
import urllib3

from crossfeed.model.errors import TransientError
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.testbed.servers import EtcdCluster

pytestmark = pytest.mark.integration


def test_denied_compaction_and_the_full_store_name_their_remedies(
    tmp_path, monkeypatch, caplog, long_etcd_timeout
):
    def deny_compaction(pool, method, url, **options):
        if not url.endswith("/kv/compaction"):
            return send_request(pool, method, url, **options)
        body = json.dumps({"code": 7, "message": "etcdserver: permission denied"})
        return urllib3.HTTPResponse(body.encode(), status=403)

    send_request = urllib3.PoolManager.request
    with EtcdCluster(tmp_path, settings={"quota-backend-bytes": 1 << 20}) as etcd:
        store = EtcdMetadataStore(etcd.urls, "crossfeed", retained_revision_count=5)
        assert [store.find_compaction_problem() for _ in range(2)] == [None, None]
        monkeypatch.setattr(urllib3.PoolManager, "request", deny_compaction)
        assert "permission denied" in store.find_compaction_problem()
        with pytest.raises(TransientError, match=r"(?s)is full.*alarm disarm"):
            for _ in range(5000):
                store.commit_transaction({}, {"record": os.urandom(50_000)})
    assert "--auto-compaction-mode" in caplog.text
