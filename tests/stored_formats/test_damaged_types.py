"""The views that release 0.4.0 has planned wrongly are rebuilt from their mirrors, and no others."""

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.stored_formats import archive_damaged_types as archived
from tests.stored_formats.archive import extract_archive

pytestmark = [pytest.mark.system, pytest.mark.slow]

TYPE_SQL = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attname = 'currency'"


def test_damaged_views_become_exact_without_a_reload(tmp_path):
    def is_exact(total):
        answers = [pipeline.query(sql) for sql in (archived.LABEL_SQL, archived.TOTAL_SQL, TYPE_SQL)]
        return answers == [[(total,)], [(True,)], [("character(3)",)]] and not archived.list_wrong_views(shop)

    extract_archive("format-3-damaged-types", tmp_path)
    with PostgresServer(tmp_path / "postgres") as server:
        shop = archived.create_shop(server.url, tmp_path)
        builds = {name: shop.pipeline.list_builds(name) for name in shop.views}
        mirror_builds = {item.build for item in shop.pipeline.read_views().catalog.list_builds()}
        with shop.pipeline as pipeline:
            pipeline.wait_for(lambda: is_exact(4320))
            for name in shop.views:
                pipeline.wait_for_status(name, "fresh")
            kept = [name for name in shop.views if pipeline.list_builds(name) == builds[name]]
            assert kept == list(archived.INTACT_VIEWS)
            added = [d for d in pipeline.read_views().catalog.list_builds() if d.build not in mirror_builds]
            assert not [
                d.name for d in added if not d.imports and any(map(d.get_scanned_table, d.plan.mirrors))
            ]
            pipeline.run_command("verify")
            shop.execute("ALTER TYPE priority ADD VALUE 'critical' AFTER 'high'")
            shop.execute("INSERT INTO tickets VALUES (5, 3, 50000, 'critical', 0, '0.001', 'ÅRE', 'SEK')")
            pipeline.wait_for(lambda: is_exact(54320))
