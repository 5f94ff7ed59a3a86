"""Plans a view: parse and check, bind and inline, order the joins, emit the stages."""

from collections.abc import Mapping
from contextlib import closing

from crossfeed.model.plan import Plan
from crossfeed.planner.binder import NULL_TYPE, Binder, DescribeTable
from crossfeed.planner.emit import emit_plan
from crossfeed.planner.join_order import order_joins
from crossfeed.planner.references import parse_views
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scalar import cast_scalar
from crossfeed.planner.syntax import name_view_in_errors


def plan_view(view_name: str, view_sql: Mapping[str, str], describe_table: DescribeTable) -> Plan:
    """Return the maintenance plan of `view_name`. Raises `ConfigError` for invalid or unsupported SQL.

    `view_sql` has every configured view. `describe_table(source_name, name_parts)` receives names as
    typed, raises `ConfigError` for an unknown source or table, and returns one schema for all spellings.
    """
    with closing(Sandbox()) as sandbox:
        queries = parse_views(view_name, view_sql, sandbox)
        query = Binder(queries, describe_table, sandbox).bind_view(view_name)
    # A stored column cannot have the type of a bare NULL. DuckDB's CREATE TABLE AS also makes it INTEGER.
    outputs = [(n, cast_scalar(v, "INTEGER") if v.type == NULL_TYPE else v) for n, v in query.outputs]
    with name_view_in_errors(view_name):
        return emit_plan(order_joins(query.block), outputs)
