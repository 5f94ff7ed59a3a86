"""The positions and connector states that formats 2 and 3 stored for PostgreSQL, MongoDB and Valkey."""

import pytest

from tests.stored_formats.archive import extract_archive
from tests.stored_formats.archive_format_2 import start_stores

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("format_version", [2, 3])
def test_logs_resume_where_the_archive_stopped(tmp_path, format_version):
    extract_archive(f"format-{format_version}-stores", tmp_path)
    with start_stores(tmp_path) as stores:
        stores.change_sources(1)
        with stores.shop.pipeline as pipeline:
            stores.wait_until_exact()
            stores.change_sources(2)
            stores.wait_until_exact()
            assert pipeline.read_generations("freight", "shop") == [1]
            assert pipeline.read_generations("freight", "tms") == [1]
    assert "COPY (SELECT" not in (tmp_path / "postgres/server.log").read_text()
