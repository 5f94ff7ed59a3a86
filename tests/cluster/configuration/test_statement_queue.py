import asyncio

import pytest

from crossfeed.cluster.configuration.statements import StatementQueue
from crossfeed.cluster.transport.messages import ViewsChanged
from crossfeed.config.sql_views import DropViews

pytestmark = pytest.mark.unit


def test_statement_is_withdrawn_while_it_is_planned_but_not_once_it_is_claimed():
    async def run_statements():
        queue = StatementQueue()
        tasks = [asyncio.create_task(queue.submit_statement(key, DropViews((key,), True))) for key in "ab"]
        await queue.is_filled.wait()
        planned = queue.list_statements()
        queue.withdraw_statement("a")
        assert queue.claim_statements(planned) is None and queue.is_filled.is_set()
        send_outcomes = queue.claim_statements(planned := queue.list_statements())
        queue.withdraw_statement("b")
        send_outcomes([ViewsChanged()] * len(planned))
        return [outcome.is_withdrawn for outcome in await asyncio.gather(*tasks)]

    assert asyncio.run(run_statements()) == [True, False]
