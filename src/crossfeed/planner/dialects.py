"""Translates the views in PostgreSQL's dialect to DuckDB's, which is the only one that the planner binds."""

import functools
import pkgutil
from collections.abc import Mapping, Sequence
from contextlib import closing

from msgspec.structs import replace

from crossfeed.model.dialects import InputTable, PostgresSql, TranslatedSql
from crossfeed.model.schema import Column, TableDescription
from crossfeed.planner.binder import Binder, DescribeTable
from crossfeed.planner.clauses.state import NULL_TYPE
from crossfeed.planner.emit import get_stored_source_type
from crossfeed.planner.postgres_tables import find_table_names
from crossfeed.planner.references import list_views, parse_views
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.source_types.ascii_case import list_typed_columns
from crossfeed.planner.syntax import find_view_name, name_view_in_errors

# The gateway's front end is imported on use, like a connector, so that only such views need its PostgreSQL.
_TRANSLATOR = "crossfeed.serving.sql.views.translation:translate_view"
_MAX_DESCRIBER_COUNT = 1024

_ViewTexts = tuple[tuple[str, frozenset[str] | None, str], ...]
"""The name, any `TranslatedSql.varchar_names` and the SQL of views in dependency order."""
_SourceTables = dict[tuple[str, tuple[str, ...]], TableDescription]


def translate_views(
    view_name: str, view_sql: Mapping[str, str], describe_table: DescribeTable
) -> Mapping[str, str]:
    """Return `view_sql` with `view_name` and all views that it reads in DuckDB's dialect."""
    if not any(isinstance(sql, PostgresSql) for sql in view_sql.values()):
        return view_sql
    translated = dict(view_sql)

    def describe_input(path: tuple[str, ...]) -> InputTable:
        if len(path) > 1:
            return _describe_source_table(path, describe_table(path[0], path[1:]))
        name = find_view_name(path[0], translated)
        texts = tuple(
            (item, sql.varchar_names if isinstance(sql, TranslatedSql) else None, sql)
            for item in list_views(name, translated)
            for sql in [translated[item]]
        )
        return _get_view_describer(texts).describe_view(describe_table)._replace(path=path)

    for name in list_views(view_name, view_sql):
        if isinstance(sql := view_sql[name], PostgresSql):
            with name_view_in_errors(name):
                paths = dict.fromkeys(item.path for item in find_table_names(sql))
                tables = tuple(map(describe_input, paths))
                translated[name] = pkgutil.resolve_name(_TRANSLATOR)(sql, tables)
    return translated


class _ViewDescriber:
    """Binds the last of `texts` again only if a source table that it reads has another description.

    Otherwise each view would bind all views below it, once for every view in between.
    """

    def __init__(self, texts: _ViewTexts) -> None:
        self._view_sql = {name: sql for name, _, sql in texts}
        self._last_result: tuple[_SourceTables, InputTable] | None = None

    def describe_view(self, describe_table: DescribeTable) -> InputTable:
        def record_table(source_name: str, name_parts: Sequence[str]) -> TableDescription:
            """The row count changes constantly, and no column depends on it."""
            table = replace(describe_table(source_name, name_parts), estimated_row_count=0)
            source_tables[source_name, tuple(name_parts)] = table
            return table

        source_tables: _SourceTables = {}
        if (last := self._last_result) and all(record_table(*key) == table for key, table in last[0].items()):
            return last[1]
        *_, name = self._view_sql
        with closing(Sandbox()) as sandbox:
            query = Binder(parse_views(name, self._view_sql, sandbox), record_table, sandbox).bind_view(name)
        columns = tuple(
            Column(n, "INTEGER" if value.type == NULL_TYPE else value.type, get_stored_source_type(value))
            for n, value in query.outputs
        )
        varchar_names = frozenset(n for n, value in query.outputs if value.is_varchar)
        self._last_result = source_tables, (result := InputTable((name,), columns, (), varchar_names))
        return result


_get_view_describer = functools.lru_cache(_MAX_DESCRIBER_COUNT)(_ViewDescriber)


def _describe_source_table(path: tuple[str, ...], table: TableDescription) -> InputTable:
    """PostgreSQL's analysis would take a column of an unknown type or collation for text."""
    columns = list_typed_columns(table)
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
