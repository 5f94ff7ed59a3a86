"""Translates the views in PostgreSQL's dialect to DuckDB's, which is the only one that the planner binds."""

import pkgutil
from collections.abc import Mapping
from contextlib import closing

from crossfeed.model.dialects import InputTable, PostgresSql, TranslatedSql
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column, TableDescription
from crossfeed.planner.binder import Binder, DescribeTable
from crossfeed.planner.clauses.state import NULL_TYPE
from crossfeed.planner.emit import get_stored_source_type
from crossfeed.planner.postgres_tables import find_table_names
from crossfeed.planner.references import parse_views
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.syntax import find_view_name, name_view_in_errors

# The gateway's front end is imported on use, like a connector, so that only such views need its PostgreSQL.
_TRANSLATOR = "crossfeed.serving.sql.views.translation:translate_view"


def translate_views(
    view_name: str, view_sql: Mapping[str, str], describe_table: DescribeTable
) -> Mapping[str, str]:
    """Return `view_sql` with `view_name` and all views that it reads in DuckDB's dialect."""
    if not any(isinstance(sql, PostgresSql) for sql in view_sql.values()):
        return view_sql
    translated = dict(view_sql)
    with closing(Sandbox()) as sandbox:

        def describe_input(path: tuple[str, ...]) -> InputTable:
            if len(path) > 1:
                return _describe_source_table(path, describe_table(path[0], path[1:]))
            name = find_view_name(path[0], translated)
            outputs = Binder(parse_views(name, translated, sandbox), describe_table, sandbox).bind_view(name)
            columns = (
                Column(n, "INTEGER" if value.type == NULL_TYPE else value.type, get_stored_source_type(value))
                for n, value in outputs.outputs
            )
            varchar_names = frozenset(n for n, value in outputs.outputs if value.is_varchar)
            if isinstance(input_sql := translated[name], TranslatedSql):
                varchar_names = input_sql.varchar_names
            return InputTable(path, tuple(columns), varchar_names=varchar_names)

        for name in parse_views(view_name, view_sql, sandbox):
            if isinstance(sql := view_sql[name], PostgresSql):
                with name_view_in_errors(name):
                    paths = dict.fromkeys(item.path for item in find_table_names(sql))
                    tables = tuple(map(describe_input, paths))
                    translated[name] = pkgutil.resolve_name(_TRANSLATOR)(sql, tables)
    return translated


def _describe_source_table(path: tuple[str, ...], table: TableDescription) -> InputTable:
    """PostgreSQL's analysis would take a column of an unknown type or collation for text."""
    columns = [item for item in table.schema.columns if not item.name.startswith(HIDDEN_COLUMN_PREFIX)]
    refusals = {
        item.name: f"its type or collation, {item.source_type.name}, needs DuckDB's dialect"
        for item in columns
        if item.source_type
        and item.source_type.kind in ("other", "collated")
        and item.source_type.name != "C"
    }
    columns += [Column(name, "VARCHAR") for name in table.unsupported_columns]
    return InputTable(
        path, tuple(columns), tuple((refusals | table.unsupported_columns).items()), table.varchar_columns
    )
