"""Adds the inputs that release 0.4.0 did not record for a saved query, such as that of a PIVOT."""

from msgspec.structs import replace

from crossfeed.config.sql_views import SqlView
from crossfeed.planner.postgres_tables import list_tokens
from crossfeed.planner.table_names import list_table_names
from crossfeed.storage.records import Catalog


def complete_saved_inputs(catalog: Catalog) -> Catalog:
    if not (applied := catalog.applied):
        return catalog
    spellings = {name.lower(): name for name in (*applied.sql_views, *applied.definitions.views)}

    def add_inputs(view: SqlView) -> SqlView:
        if view.is_materialized or view.dialect != "duckdb":
            return view
        tables = list_table_names([token.text for token in list_tokens(view.sql)], is_duckdb=True)
        names = {spellings.get((table.view_name or "").lower()) for table in tables}
        return replace(view, view_names=tuple(sorted({*view.view_names, *filter(None, names)})))

    sql_views = {name: add_inputs(view) for name, view in applied.sql_views.items()}
    return replace(catalog, applied=replace(applied, sql_views=sql_views))
