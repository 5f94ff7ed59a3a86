"""An edit of an aligned view, whose cursor in the faster source stays behind the end of that log."""

import time

import pytest

from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, write_config
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

TABLE_SQL = "CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)"
VIEW_SQL = (
    "SELECT {} AS revision, a.value + b.value AS total FROM erp.counters a JOIN crm.counters b USING (id)"
)


class UnpublishedEditError(Exception):
    pass


@pytest.mark.xfail(
    strict=True, raises=UnpublishedEditError, reason="a takeover waits for the end of every log"
)
def test_edit_is_published_while_one_source_is_late(tmp_path):
    def write_view(revision):
        sources = {"erp": server.url, "crm": proxy.rewrite_url(crm_url)}
        path = write_config(tmp_path, sources, {"totals": VIEW_SQL.format(revision)})
        path.write_text(f"{path.read_text()}align = true\n")
        return path

    def write_segment():
        sequence = pipeline.read_capture("erp").log.next_sequence
        execute_sql(server.url, "UPDATE counters SET value = value + 1")
        pipeline.wait_for(lambda: pipeline.read_capture("erp").log.next_sequence > sequence)

    def is_published():
        return pipeline.query("SELECT revision FROM totals") == [(2,)]

    with PostgresServer(tmp_path / "postgres") as server, Proxy(server.port, protocol="postgres") as proxy:
        execute_sql(server.url, "CREATE DATABASE crm")
        for url in (server.url, crm_url := server.url.removesuffix("postgres") + "crm"):
            execute_sql(url, TABLE_SQL)
        with ObservedPipeline(write_view(1), worker_count=1) as pipeline:
            pipeline.wait_for_status("totals", "fresh")
            proxy.set_delay(600, log_only=True)
            execute_sql(crm_url, "UPDATE counters SET value = value + 1")
            sql = "SELECT 1 FROM crossfeed.positions WHERE source = 'crm' AND lag_seconds > 2"
            pipeline.wait_for(lambda: pipeline.query(sql))
            for _ in range(4):
                write_segment()
            write_view(2)
            assert pipeline.reload()
            time.sleep(5)
            if not is_published():
                proxy.set_delay(0)
                pipeline.wait_for(is_published)
                raise UnpublishedEditError("the edit was published only after the late log had caught up")
