import pytest

from tests.serving.gateway import Gateway, load_view

pytestmark = pytest.mark.integration


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a further sort key would split the peers")
def test_input_order_reaches_a_rows_frame_that_excludes_peers(tmp_path):
    source = "(SELECT id, id % 7 AS lane FROM items ORDER BY lane, id DESC) s"
    sql = f"SELECT id, max(id) OVER (ORDER BY lane ROWS 1 PRECEDING EXCLUDE GROUP) FROM {source}"
    with Gateway(tmp_path, threads=1) as gateway, gateway.connect() as connection:
        load_view(gateway.database, "items", "SELECT i AS id FROM range(100) t(i)")
        rows = connection.execute(f"SELECT id FROM ({sql}) t WHERE max >= 0")
        assert {row[0] for row in rows} == {93, 94, 95, 96, 97, 99}
