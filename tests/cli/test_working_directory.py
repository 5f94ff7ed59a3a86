import pytest

from crossfeed.testbed.pipeline import Pipeline
from tests.cli.support import write_config
from tests.waiting import wait_until

pytestmark = pytest.mark.system


def test_nodes_import_no_module_from_the_working_directory(tmp_path, create_database, monkeypatch):
    config_path = write_config(tmp_path, {"erp": create_database()}, {"ids": "SELECT id FROM erp.orders"})
    (tmp_path / "secrets.py").write_text("open('imported', 'w').close()")
    monkeypatch.chdir(tmp_path)
    with Pipeline(config_path, worker_count=1) as pipeline:
        wait_until(lambda: (tmp_path / "imported").exists() or not pipeline.find_wait_reason("ids", {}))
    assert not (tmp_path / "imported").exists()
