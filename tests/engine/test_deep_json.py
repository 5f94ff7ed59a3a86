"""A source value that would overflow DuckDB's stack is an error. The depth here ends no process."""

import pytest

from tests.engine.literal_tables import LiteralTables, count_view_rows


def create_tables(depth):
    document = f"repeat('[', {depth}) || '1' || repeat(']', {depth})"
    rows = f"SELECT id, t, t FROM (VALUES (1, '[1]'), (2, {document})) v(id, t)"
    return LiteralTables(documents=("id BIGINT; j JSON; t VARCHAR", 10, rows))


@pytest.mark.parametrize(
    "condition",
    [
        "json_contains(j, '1')",
        "json_contains(t, t)",
        "j.json_contains('1')",
        "system.main.json_contains(j, '1')",
        "SYSTEM.JSON_CONTAINS(t, t)",
        "main.json_contains(t, '1')",
        "list_transform([t], lambda item: system.main.json_contains(item, '1'))[1]",
        "j::VARIANT IS NOT NULL",
        "[json_extract(t, 0)]::VARIANT IS NOT NULL",
        "coalesce(NULL::VARIANT, j) IS NOT NULL",
    ],
)
def test_deep_document_is_a_cell_error(condition):
    sql = f"SELECT id, {condition} AS x FROM db.documents"
    assert count_view_rows(create_tables(1000).load_view(sql)) == {(1, True): 1, (2, True): 1}
    errors = create_tables(1001).load_view(sql).errors
    assert errors.blocking.count + errors.cells.count == 1
    assert "more than 1000 levels" in repr(errors)


@pytest.mark.parametrize("value", ["TRY(json_contains(j, '1'))", "TRY_CAST(j AS VARIANT)"])
def test_deep_document_is_null_under_try(value):
    cluster = create_tables(1001).load_view(f"SELECT id, {value} IS NULL AS x FROM db.documents")
    assert count_view_rows(cluster) == {(1, False): 1, (2, True): 1}
