"""Lookups of one table do not hold back those of another."""

import asyncio
import threading

from msgspec.structs import replace

from crossfeed.cluster.capture.lookups import _THREAD_COUNT, LookupService
from crossfeed.cluster.transport.messages import LookUpRows
from crossfeed.model.positions import Position
from crossfeed.sources.metering import EgressMeter
from tests.cluster.test_work_bounds import ERP, TABLES


def test_lookups_of_a_locked_table_leave_a_thread_for_other_tables():
    async def look_up_tables():
        tables = [locked_table] * 2 * _THREAD_COUNT + [TABLES[ERP]]
        requests = [LookUpRows(ERP, table, Position(1, 1), b"") for table in tables]
        *blocked, other = (asyncio.create_task(service.handle_message(None, item, b"")) for item in requests)
        try:
            assert await asyncio.wait_for(other, timeout=60)
        finally:
            is_unlocked.set()
        assert all(await asyncio.gather(*blocked))

    service, is_unlocked = LookupService(EgressMeter()), threading.Event()
    locked_table = replace(TABLES[ERP], name="locked")
    service.look_up_rows = lambda request: request.table != locked_table or is_unlocked.wait()
    asyncio.run(look_up_tables())
