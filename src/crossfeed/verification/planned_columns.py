"""The source tables as they were when a build was planned, which is what `*` and `EXCLUDE` refer to."""

from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import closing

from msgspec.structs import replace

from crossfeed.catalog.star_expansion import list_read_columns
from crossfeed.model.errors import ConfigError
from crossfeed.model.names import match_name
from crossfeed.model.schema import TableDescription
from crossfeed.planner.binder import DescribeTable
from crossfeed.planner.planner import plan_view
from crossfeed.planner.references import parse_views
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.syntax import iterate_nodes
from crossfeed.storage.records import ViewDefinition


def restore_planned_columns(
    definition: ViewDefinition, view_sql: Mapping[str, str], describe_table: DescribeTable
) -> DescribeTable:
    """Return `describe_table` with the columns of that time. They are inferred for an earlier release."""
    if definition.planned_columns:
        return _replace_columns(describe_table, definition.planned_columns.get)
    read_columns = list_read_columns(definition.list_read_mirrors())
    try:
        added = list_read_columns(plan_view(definition.name, view_sql, describe_table).mirrors) - read_columns
    except ConfigError:
        excluded_names = _list_excluded_names(definition.name, view_sql)

        def list_needed_names(label: str, names: list[str]) -> list[str]:
            read_names = [name for name in names if (label, name) in read_columns]
            return read_names + [name for name in excluded_names if not match_name(name, read_names)]

        describe_planned_table = _replace_columns(describe_table, list_needed_names)
        if plan_view(definition.name, view_sql, describe_planned_table).columns != definition.plan.columns:
            raise
        return describe_planned_table
    return _replace_columns(
        describe_table, lambda label, names: [n for n in names if (label, n) not in added]
    )


def _replace_columns(
    describe_table: DescribeTable, choose_names: Callable[[str, list[str]], Collection[str]]
) -> DescribeTable:
    """`choose_names` gets a table's label and current columns. One that it adds becomes unsupported."""

    def describe_planned_table(source_name: str, name_parts: Sequence[str]) -> TableDescription:
        table = describe_table(source_name, name_parts)
        names = [*table.schema.value_names, *table.unsupported_columns]
        kept = choose_names(table.schema.label, names)
        unsupported = {name: cause for name, cause in table.unsupported_columns.items() if name in kept}
        unsupported |= {name: "it has been dropped" for name in kept if name not in names}
        return replace(table, schema=table.schema.select_columns(kept), unsupported_columns=unsupported)

    return describe_planned_table


def _list_excluded_names(view_name: str, view_sql: Mapping[str, str]) -> list[str]:
    with closing(Sandbox()) as sandbox:
        queries = parse_views(view_name, view_sql, sandbox).values()
    stars = [node for query in queries for node in iterate_nodes(query) if node["type"] == "STAR"]
    names = [name for star in stars for name in star["exclude_list"]]
    names += [item["column"] for star in stars for item in star["qualified_exclude_list"]]
    return sorted({name.lower() for name in names})
