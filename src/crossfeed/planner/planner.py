"""Plans a view: parse and check, bind and inline, rewrite the tree, emit the stages, rewrite the plan."""

from collections.abc import Mapping, Sequence
from contextlib import closing, suppress
from functools import cache, partial

import msgspec

from crossfeed.model.clock import CLOCK_DESCRIPTION, CLOCK_SOURCE, CLOCK_TABLE
from crossfeed.model.errors import ConfigError
from crossfeed.model.plan import Plan
from crossfeed.model.schema import TableDescription
from crossfeed.planner.binder import Binder, DescribeTable
from crossfeed.planner.clauses.state import NULL_TYPE
from crossfeed.planner.dialects import translate_views
from crossfeed.planner.emit import emit_plan
from crossfeed.planner.logical import LogicalView
from crossfeed.planner.pipeline import build_pipeline
from crossfeed.planner.references import parse_views
from crossfeed.planner.rules.aggregate_below_dimensions import aggregate_below_dimensions
from crossfeed.planner.rules.bind_dimensions_late import bind_dimensions_late
from crossfeed.planner.rules.bucket_band_joins import bucket_band_joins
from crossfeed.planner.rules.detach_left_dimensions import detach_left_dimensions
from crossfeed.planner.rules.drop_unused_joins import drop_unused_joins
from crossfeed.planner.rules.index_range_joins import index_range_joins
from crossfeed.planner.rules.join_clock import join_clock
from crossfeed.planner.rules.limit_row_numbers import limit_row_numbers
from crossfeed.planner.rules.merge_dimensions import merge_dimensions
from crossfeed.planner.rules.order_joins import order_joins
from crossfeed.planner.rules.push_down_conditions import push_down_conditions
from crossfeed.planner.rules.stream_stable_stages import stream_stable_stages
from crossfeed.planner.sandbox import CLOCK_CALL, Sandbox
from crossfeed.planner.scalar import Scalar, cast_scalar
from crossfeed.planner.syntax import Node, build_refusal, name_view_in_errors

_FILTER_RULES = (push_down_conditions, limit_row_numbers)
_JOIN_RULES = (bucket_band_joins, index_range_joins, detach_left_dimensions, order_joins)
_PLAN_RULES = (merge_dimensions, bind_dimensions_late)
# These remove stored rows that a semijoin could refer to, so they do not apply to a stored plan.
_STATE_RULES = (stream_stable_stages, aggregate_below_dimensions)


def plan_view(view_name: str, view_sql: Mapping[str, str], describe_table: DescribeTable) -> Plan:
    """Return the maintenance plan of `view_name`. Raises `ConfigError` for invalid or unsupported SQL.

    `view_sql` has every configured view. `describe_table(source_name, name_parts)` receives names as
    typed, raises `ConfigError` for an unknown source or table, and returns one schema for all spellings.
    """
    sizes: dict[str, int] = {}

    def record_size(source_name: str, name_parts: Sequence[str]) -> TableDescription:
        table = describe_table(source_name, name_parts)
        sizes[table.schema.label] = table.estimated_row_count
        return table

    view_sql = translate_views(view_name, view_sql, describe_table)
    with closing(Sandbox()) as sandbox:
        binder = create_binder(parse_views(view_name, view_sql, sandbox), view_sql, record_size, sandbox)
        plan = _build_plan(view_name, binder, record_size, sandbox)
    row_counts = {mirror.name: sizes[mirror.table.label] for mirror in plan.mirrors}
    plan = rewrite_plan(drop_unused_joins(plan, row_counts), row_counts)
    for apply_rule in _STATE_RULES:
        plan = apply_rule(plan, row_counts)
    dependencies = tuple(sorted(binder.rewriter.usage.enum_dependencies))
    return msgspec.structs.replace(plan, enum_dependencies=dependencies)


def check_view_binds(view_name: str, view_sql: Mapping[str, str], describe_table: DescribeTable) -> None:
    """Raise like `plan_view`, but only for what also keeps other views from reading `view_name`."""
    view_sql = translate_views(view_name, view_sql, describe_table)
    with closing(Sandbox()) as sandbox:
        Binder(parse_views(view_name, view_sql, sandbox), describe_table, sandbox).bind_view(view_name)


def create_binder(
    queries: Mapping[str, Node], view_sql: Mapping[str, str], describe_table: DescribeTable, sandbox: Sandbox
) -> Binder:
    """Return a binder of the parsed `view_sql` that breaks each view's ties as that view's own plan does."""

    @cache
    def find_read_columns(view_name: str) -> set[tuple[str, str]] | None:
        try:
            binder = Binder(parse_views(view_name, view_sql, sandbox), describe_table, sandbox)
            mirrors = _build_plan(view_name, binder, describe_table, sandbox).mirrors
        except ConfigError:  # A view that is not served may have a column that cannot be stored.
            return None
        return {(item.table.label, column.name) for item in mirrors for column in item.table.columns}

    return Binder(queries, describe_table, sandbox, find_read_columns)


def rewrite_plan(plan: Plan, row_counts: Mapping[str, int]) -> Plan:
    """Apply the rules that need no SQL, and keep the mirrors. `row_counts` are by mirror name."""
    for apply_rule in _PLAN_RULES:
        plan = apply_rule(plan, row_counts)
    return plan


def _build_plan(view_name: str, binder: Binder, describe_table: DescribeTable, sandbox: Sandbox) -> Plan:
    def describe_clock() -> TableDescription:
        with suppress(ConfigError):
            table = describe_table(CLOCK_SOURCE, (CLOCK_TABLE,))
            if table.schema == CLOCK_DESCRIPTION.schema:
                return table
        raise build_refusal(f"now() beside another source named {CLOCK_SOURCE!r}", "Rename that source.")

    query = binder.bind_view(view_name)
    with name_view_in_errors(view_name):
        view = LogicalView(query.block, tuple((n, _convert_output(value)) for n, value in query.outputs))
        bind_clock = partial(join_clock, describe_clock=describe_clock, sandbox=sandbox)
        for rewrite_tree in (*_FILTER_RULES, bind_clock, *_JOIN_RULES):
            view = rewrite_tree(view)
        plan = emit_plan(build_pipeline(view.root), view.outputs)
        if not plan.mirrors:
            raise build_refusal("a view that reads no source table", "Put it in the WITH of its readers.")
        if CLOCK_CALL.encode() in msgspec.msgpack.encode(plan):
            raise build_refusal("now() or current_date as a constant argument of a window or an aggregate")
        return plan


def _convert_output(value: Scalar) -> Scalar:
    """DuckDB's `CREATE TABLE AS` also stores a bare NULL as an INTEGER.

    Readers cast the stored text to JSON, so workers must do that first. PostgreSQL's `json` accepts an
    unpaired surrogate, and DuckDB's does not.
    """
    if value.type == "JSON" and value.variable:
        return cast_scalar(value, "JSON", is_fallible=True)
    return cast_scalar(value, "INTEGER") if value.type == NULL_TYPE else value
