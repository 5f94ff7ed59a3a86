from crossfeed.catalog.saved_inputs import complete_saved_inputs
from crossfeed.config.definitions import Definitions
from crossfeed.config.sql_views import SqlView
from crossfeed.storage.definition_records import AppliedDefinitions
from crossfeed.storage.records import Catalog


def test_pivot_of_an_earlier_release_gets_its_input():
    views = {
        "wide": SqlView("PIVOT SALES ON region IN ('a') USING sum(amount)", "duckdb", False, "engineer"),
        "own": SqlView("WITH sales AS (SELECT 1 AS a) UNPIVOT sales ON a", "duckdb", False, "engineer"),
    }
    definitions = Definitions({}, {}, {"sales": {"sql": "FROM erp.sales"}}, ())
    catalog = complete_saved_inputs(Catalog(applied=AppliedDefinitions(definitions, 1, "", (), views)))
    assert [view.view_names for view in catalog.applied.sql_views.values()] == [("sales",), ()]
    assert complete_saved_inputs(catalog) == catalog
