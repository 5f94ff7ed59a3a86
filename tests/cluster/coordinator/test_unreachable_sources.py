"""Planning waits for an unreachable source a bounded number of times, however many views read it."""

from unittest.mock import Mock

import pytest

from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.model.errors import TransientError
from tests.catalog.test_reconfiguration import build_config
from tests.planner.catalog import build_table


def create_catalog(monkeypatch, source):
    monkeypatch.setattr(SourceCatalog, "create_source", lambda *_: source)
    return SourceCatalog(build_config({"type": "postgres", "urls": ["postgresql://unused"]}), "pipeline")


def test_unreachable_source_gets_two_requests(monkeypatch):
    request = Mock(side_effect=TransientError("timeout"))
    catalog = create_catalog(monkeypatch, Mock(describe_table=request, fetch_identity=request))
    for index in range(12):
        with pytest.raises(TransientError, match="timeout"):
            catalog.describe_table("east", [f"table_{index // 2}"])
    assert request.call_count == 2


def test_failure_of_one_table_does_not_affect_another(monkeypatch):
    table = build_table("east.orders", "id BIGINT")
    catalog = create_catalog(
        monkeypatch, Mock(describe_table=Mock(side_effect=[TransientError("locked"), table]))
    )
    with pytest.raises(TransientError, match="locked"):
        catalog.describe_table("east", ["rates"])
    assert catalog.describe_table("east", ["orders"]).schema == table.schema
