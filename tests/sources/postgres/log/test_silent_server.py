"""A server that falls silent while its log is polled is reported after one timeout."""

import logging

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.sources.postgres.log import slot_copy
from crossfeed.testbed.proxy import Proxy
from tests.sources.postgres.database import create_postgres_source
from tests.sources.postgres.log.test_log_methods import BILLED, start_polling

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.mark.parametrize("has_running_call", [False, True])
def test_silence_is_not_retried_with_the_stream(orders, server, caplog, monkeypatch, has_running_call):
    def fetch_through_cut(*arguments):
        proxy.cut("blackhole")
        return fetch_messages(*arguments)

    caplog.set_level(logging.INFO)
    fetch_messages = slot_copy.SlotCopy._fetch_messages
    with Proxy(server.port) as proxy:
        source = create_postgres_source(proxy.rewrite_url(orders.url), **BILLED)
        with orders.replicate("orders", source=source) as replica:
            start_polling(orders, replica)
            if has_running_call:
                monkeypatch.setattr(slot_copy.SlotCopy, "_fetch_messages", fetch_through_cut)
            else:
                proxy.cut("blackhole")
            orders.execute("DELETE FROM orders WHERE id > 50")
            with pytest.raises(TransientError):
                replica.read_until(lambda: False)
            monkeypatch.undo()
            proxy.restore()
    assert "polling failed" not in caplog.text
