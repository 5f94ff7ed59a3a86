"""Plans a view: parse and check, bind and inline, order the joins, emit the stages."""

import re
from collections.abc import Mapping
from contextlib import closing

from crossfeed.model.plan import Plan
from crossfeed.planner.binder import NULL_TYPE, Binder, DescribeTable
from crossfeed.planner.emit import emit_plan
from crossfeed.planner.join_order import order_joins
from crossfeed.planner.references import parse_views
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scalar import Scalar, cast_scalar
from crossfeed.planner.syntax import build_refusal, name_view_in_errors

# The text form of these types cannot be cast back. It omits the type of the value, or in a list of JSON
# writes a NULL element as text that is not JSON.
_UNTAGGED_TEXT_PATTERN = re.compile(r"\b(UNION\(|VARIANT\b|JSON\[)")


def plan_view(view_name: str, view_sql: Mapping[str, str], describe_table: DescribeTable) -> Plan:
    """Return the maintenance plan of `view_name`. Raises `ConfigError` for invalid or unsupported SQL.

    `view_sql` has every configured view. `describe_table(source_name, name_parts)` receives names as
    typed, raises `ConfigError` for an unknown source or table, and returns one schema for all spellings.
    """
    with closing(Sandbox()) as sandbox:
        queries = parse_views(view_name, view_sql, sandbox)
        query = Binder(queries, describe_table, sandbox).bind_view(view_name)
    with name_view_in_errors(view_name):
        outputs = [(name, _make_storable(name, value)) for name, value in query.outputs]
        return emit_plan(order_joins(query.block), outputs)


def _make_storable(column_name: str, value: Scalar) -> Scalar:
    if _UNTAGGED_TEXT_PATTERN.search(value.type):
        raise build_refusal(
            f'the type {value.type} of the column "{column_name}"', "Cast it to another type."
        )
    # DuckDB's CREATE TABLE AS also stores a bare NULL as an INTEGER.
    return cast_scalar(value, "INTEGER") if value.type == NULL_TYPE else value
