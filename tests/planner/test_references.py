"""`find_references` decides which tables are captured, and whether a view's definition has changed."""

import pytest

from crossfeed.planner.references import find_references

SQL = "SELECT CAST(o.id AS INTEGER) AS Year, lower('É a'), o.doc.Name FROM erp.Orders o WHERE o.id >= -1"


def get_canonical_sql(sql, **other_views):
    return find_references("report", {"report": sql, **other_views}).canonical_sql


def test_formatting_does_not_change_the_canonical_sql():
    reformatted = """-- é
        select cast( o . id as integer ) as Year,LOWER('É a') , /* ' */ o.doc.Name
        from erp.Orders o Where o.id>=-1; -- end"""
    assert get_canonical_sql(reformatted) == get_canonical_sql(SQL)


@pytest.mark.parametrize(
    ("old", "new"),
    [("Year", "year"), ("É a", "É  a"), ("É a", "É A"), ("Orders", "orders"), ("Name", "name"), (">=", ">")],
)
def test_change_of_meaning_changes_the_canonical_sql(old, new):
    assert get_canonical_sql(SQL.replace(old, new)) != get_canonical_sql(SQL)


def test_canonical_sql_is_stable_across_releases():
    assert get_canonical_sql("FROM base", base="SELECT a+1 AS B FROM erp.t;") == (
        '"base": select a + 1 as B from erp . t\nfrom base'
    )


def test_canonical_sql_covers_exactly_the_views_that_are_read():
    canonical_sql = get_canonical_sql("FROM a", a="FROM b", b="FROM erp.t", unread="not SQL")
    assert canonical_sql == get_canonical_sql("FROM a", a="FROM b", b="FROM erp.t")
    assert canonical_sql != get_canonical_sql("FROM a", a="FROM b", b="FROM erp.u")


def test_common_table_expression_hides_a_view_only_after_its_definition():
    view_sql = {
        "report": "WITH a AS (FROM A), b AS (FROM erp.billing.invoices) FROM a JOIN (FROM b) USING (id)",
        "a": 'FROM tms."Ship ments"',
        "b": "FROM crm.tiers",
    }
    expected_tables = {("tms", ("Ship ments",)), ("erp", ("billing", "invoices"))}
    assert find_references("report", view_sql).tables == expected_tables
