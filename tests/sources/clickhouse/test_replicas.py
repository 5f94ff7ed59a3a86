"""A URL that leads to several servers in turn."""

from contextlib import closing

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.sources.base import SessionRequest
from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.clickhouse.database import Database


@pytest.mark.parametrize("late_row_count", [0, 2])
def test_poll_is_refused_on_another_replica(tmp_path, late_row_count):
    with ClickHouseServer(tmp_path / "current") as current, ClickHouseServer(tmp_path / "late") as late:
        database = Database(current.url)
        database.create_rates(3)
        Database(late.url).create_rates(late_row_count)
        source = database.create_source()
        tables = [source.describe_table(["rates"]).schema]
        request = SessionRequest(tables, database_id=source.fetch_identity(["rates"]).database_id)
        with closing(source.open_session(request)) as session:
            assert session.read_log(0.01).checkpoint
            current.kill()
            late.stop()
            late.port = current.port
            late.start()
            with pytest.raises(TransientError, match="another replica"):
                session.read_log(1)
