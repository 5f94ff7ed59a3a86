"""Moves the grouping of a SELECT, or its limit, into the scan of one of its views.

If the scan sees all rows and applies all conditions, it computes the final groups. Otherwise it computes
partial groups, by the SELECT's keys and by every other column that is used outside an aggregate. The rest of
the SELECT cannot tell the rows of such a group apart, so a join or a residual condition keeps, drops or
repeats all of them. The SELECT then merges the partial aggregates.
"""

from collections.abc import Sequence
from typing import Literal

from msgspec.structs import replace

from crossfeed.model.plan import InputColumn
from crossfeed.model.types import quote_identifier
from crossfeed.serving.planning.partial_aggregates import (
    DUPLICATE_INSENSITIVE_AGGREGATES,
    needs_summaries,
    split_typed_call,
)
from crossfeed.serving.planning.plan import (
    AggregateCall,
    Decision,
    GroupOrder,
    MergedColumn,
    SortValue,
    TopGroups,
)
from crossfeed.serving.planning.reductions import ReducingEmitter
from crossfeed.serving.planning.rules import get_only_view, is_view, list_leaves
from crossfeed.serving.planning.scan_emitter import PlannedScan
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.traversal import find_input_aliases, is_row_function, is_volatile
from crossfeed.serving.sql.emitter.queries import LateSql
from crossfeed.serving.sql.emitter.rows import Grouping, Rows
from crossfeed.serving.sql.values.calls import SortItem
from crossfeed.serving.sql.values.comparison import build_sort_key
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.wire.pg_types import NUMERIC

_MergeFunction = Literal["key", "count", "sum", "min", "max"]
_MERGE_FUNCTIONS: dict[str, _MergeFunction] = {
    "count": "count",
    "count_star": "count",
    "sum": "sum",
    "min": "min",
    "max": "max",
}
# By PostgreSQL's aggregate: the calls from which its templates compute it, if those have no other effect.
_RANKED_CALL_NAMES: dict[str, list[tuple[str, ...]]] = {
    "count": [("count",), ("count_star",)],
    "sum": [("sum",), ("bool_and", "sum")],
    "avg": [("count", "sum"), ("avg",)],
    "min": [("min",)],
    "max": [("max",)],
    "percentile_cont": [("quantile_cont",)],
    "percentile_disc": [("quantile_disc",)],
}
_MAX_TOP_GROUP_COUNT = 10_000


class GroupingEmitter(ReducingEmitter):
    def _emit_aggregate(self, node: tree.Aggregate) -> Expression:
        if node.window:
            return super()._emit_aggregate(node)
        grouping = self._groupings[node.group_alias]
        known_count = len(grouping.aggregates)
        value = super()._emit_aggregate(node)
        # The direct arguments of an ordered-set aggregate read the group's keys, and not its rows.
        aliases = find_input_aliases(
            (node.order, node.filter, () if node.is_ordered_set else node.call.arguments)
        )
        is_readable = aliases is not None and aliases.isdisjoint(self._outer_aliases)
        for sql in list(grouping.aggregates)[known_count:]:
            grouping.input_aliases[sql] = aliases if is_readable else None
        return value

    def _format_groups(self, grouping: Grouping, select: tree.Select, format_clauses: LateSql) -> str:
        leaves = list(list_leaves(select.sources))
        is_repeatable = not (
            select.volatile_aggregates or is_volatile((select.condition, select.group_keys, select.sources))
        )
        for source, is_preserved, _ in leaves if is_repeatable else ():
            is_numbered = source.alias in self._numbered_aliases
            if is_preserved and is_view(source) and not is_numbered and self._decide("group", source.alias):
                scan = self._scans_by_alias[source.alias]
                keys, calls = self._lower_grouping(grouping, select, source.alias)
                has_all_keys = len(leaves) == 1 and not select.condition and len(keys) == len(grouping.keys)
                is_whole = (
                    has_all_keys
                    and len(calls) == len(grouping.aggregates)
                    and select.grouping_sets is None
                    and not grouping.masks
                )
                columns = {grouping.names_by_sql[sql]: item for sql, item in (keys | calls).items()}
                if is_whole and self._options.placement != "several shards":
                    scan.request = replace(
                        scan.request,
                        kind="groups",
                        values=tuple(keys.values()),
                        aggregates=tuple(calls.values()),
                    )
                    scan.column_names = [grouping.names_by_sql[sql] for sql in (*keys, *calls)]
                    scan.step.decision, scan.group_columns = ("group", source.alias), columns
                    return self._format_scan(scan, grouping.alias)
                summary = (
                    self._decide("summarize", source.alias)
                    if is_whole and needs_summaries([*calls.values()], is_typed=True)
                    else None
                )
                if merged := self._push_partial_groups(scan, grouping, keys, calls, summary, format_clauses):
                    scan.request = replace(
                        scan.request, has_extra_rows=len(leaves) > 1 or bool(select.condition)
                    )
                    if is_whole and set(scan.request.values) == set(keys.values()):
                        scan.group_columns = columns
                    return super()._format_groups(merged, select, format_clauses)
        return super()._format_groups(grouping, select, format_clauses)

    def _lower_grouping(
        self, grouping: Grouping, select: tree.Select, alias: str
    ) -> tuple[dict[str, Value], dict[str, AggregateCall]]:
        """Return the keys and the aggregates that the scan `alias` can compute, by their SQL."""
        keys = {
            sql: self.nodes.build_value(sql, alias)
            for node, sql in zip(select.group_keys, grouping.keys, strict=True)
            if is_row_function(node, alias)
        }
        key_aliases = find_input_aliases(select.group_keys)  # Any other aggregate picks a key's variant.
        calls = {}
        for sql, call in grouping.aggregates.items():
            if (aliases := grouping.input_aliases.get(sql, key_aliases)) is not None and aliases <= {alias}:
                calls[sql] = self._lower_aggregate(call, alias)
        return keys, calls

    def _push_partial_groups(
        self,
        scan: PlannedScan,
        grouping: Grouping,
        keys: dict[str, Value],
        calls: dict[str, AggregateCall],
        summary_decision: Decision | None,
        format_clauses: LateSql,
    ) -> Grouping | None:
        """Return the grouping that merges the groups of `scan`. None changes nothing."""
        alias = scan.table.alias
        names: dict[Value | AggregateCall, str] = {}

        def add_column(item: Value | AggregateCall) -> str:
            name = names.setdefault(
                item, item.name if isinstance(item, InputColumn) else f"crossfeed:{len(names)}"
            )
            return f"{alias}.{quote_identifier(name)}"

        merged_sql = {sql: add_column(value) for sql, value in keys.items()}
        for sql, aggregate in grouping.aggregates.items():
            call = calls.get(sql)
            if call and (
                split := ("max({})", (call,))
                if summary_decision and call.is_summarized
                else split_typed_call(call)
            ):
                merged_sql[sql] = split[0].format(*map(add_column, split[1]))
            elif not (aggregate.is_distinct or aggregate.name in DUPLICATE_INSENSITIVE_AGGREGATES):
                return None  # A call that ignores duplicates stays in the SELECT. Its columns become keys.
        unmerged = [sql for sql in (*grouping.keys, *grouping.aggregates) if sql not in merged_sql]
        for name in self.nodes.list_column_names(" ".join([format_clauses(), *unmerged]), alias):
            add_column(InputColumn(0, name))
        values = [item for item in names if not isinstance(item, AggregateCall)]
        parts = [item for item in names if isinstance(item, AggregateCall)]
        kind = "summarized groups" if summary_decision else "partial groups"
        scan.request = replace(scan.request, kind=kind, values=tuple(values), aggregates=tuple(parts))
        scan.column_names = [names[item] for item in (*values, *parts)]
        scan.step.decision = summary_decision or ("group", alias)
        functions: dict[str, tuple[_MergeFunction | None, Value | AggregateCall]] = {
            sql: ("key", value) for sql, value in keys.items()
        }
        for sql, call in calls.items():
            is_summary = summary_decision and call.is_summarized
            functions[sql] = ("max" if is_summary else _MERGE_FUNCTIONS.get(call.name), call)
        merge = tuple(
            MergedColumn(grouping.names_by_sql[sql], function, names[item])
            for sql, (function, item) in functions.items()
            if function and sql in merged_sql
        )
        scan.merge = merge if len(merge) == len(grouping.names_by_sql) else ()
        return grouping.replace_columns(merged_sql)

    def _apply_modifiers(
        self,
        select: tree.Select,
        nodes: Sequence[tree.Scalar],
        rows: Rows,
        breaks_ties: bool,
        inputs: Sequence[Expression] | None,
    ) -> Rows:
        """Let the scan omit the rows or the groups after the limit."""
        table, keys = get_only_view(select), [key.value for key in select.order]
        if table and select.group_alias and self._decide("top", table.alias):
            self._push_top_groups(select, self._scans_by_alias[table.alias], select.group_alias)
        has_clauses = select.condition or select.group_alias or select.distinct_keys or select.window_calls
        is_plain = self._options.pushes_down and not (has_clauses or select.has_ties or select.set_call_count)
        window = self._find_row_window(select) if table and is_plain else None
        if table and window and window.stop is not None and is_row_function(keys, table.alias):
            scan = self._scans_by_alias[table.alias]
            items = [SortItem(self._emitted_values[key.value], *key[1:]) for key in select.order]
            order = self._lower_order(items, table.alias)
            # Each copy of a repeated subquery reads the scan again, and must keep the same rows among ties.
            for name in scan.column_names if self._is_in_repeated_subquery else ():
                order += (SortValue(InputColumn(0, name), False, False),)
            scan.request = replace(scan.request, order=order, limit=window.stop)
        return super()._apply_modifiers(select, nodes, rows, breaks_ties, inputs)

    def _push_top_groups(self, select: tree.Select, scan: PlannedScan, alias: str) -> None:
        request = scan.request
        if select.having or select.distinct_keys or select.window_calls or select.set_call_count:
            return
        if not (scan.group_columns and request.values and request.table_number is None):
            return
        if not ((window := self._find_row_window(select)) and 0 < (window.stop or 0) <= _MAX_TOP_GROUP_COUNT):
            return
        order: list[GroupOrder] = []
        for node, is_descending, has_nulls_first in select.order[: select.tie_key_count]:
            indexes = self._find_sorted_columns(node, scan, alias)
            if not indexes or (order and request.get_aggregate(indexes[0])):
                break
            order.append(GroupOrder(indexes[0], is_descending, has_nulls_first, *indexes[1:]))
        if order:
            scan.request = replace(request, top=TopGroups(tuple(order), window.stop))

    def _find_sorted_columns(self, node: tree.Scalar, scan: PlannedScan, alias: str) -> list[int]:
        """Return the column of the scan's result that sorts like `node`, or a sum and its count."""
        columns, value = [*scan.request.values, *scan.request.aggregates], self._emitted_values[node]
        if isinstance(node, tree.ColumnReference) and node.alias == alias:
            key = self.nodes.build_value(build_sort_key(value), alias)
            item = scan.group_columns.get(key.name) if isinstance(key, InputColumn) else None
            return [columns.index(item)] if item in scan.request.values else []
        if not (isinstance(node, tree.Aggregate) and node.group_alias == alias):
            return []
        items = (scan.group_columns[name] for name in self.nodes.list_column_names(value.sql, alias))
        calls = sorted(
            (item for item in items if isinstance(item, AggregateCall)), key=lambda item: item.name
        )
        names = tuple(call.name for call in calls)
        if names not in _RANKED_CALL_NAMES.get(function_name := node.call.function.name, ()):
            return []
        if node.is_distinct and function_name != "count":
            return []
        if function_name == "sum" and value.type is NUMERIC and not value.precision:
            return []
        if calls[0] not in columns and (split := split_typed_call(calls[0])):
            calls = list(split[1])
        else:  # The sum comes first.
            calls = calls[::-1] if function_name == "avg" else calls[-1:]
        return [columns.index(call) for call in calls] if all(call in columns for call in calls) else []

    def _find_row_window(self, select: tree.Select) -> slice | None:
        """Return the rows that OFFSET and LIMIT keep, if each is absent or a valid constant."""
        if find_input_aliases((select.limit, select.offset)) != set():
            return None
        limit, offset = (self._emit_row_count(node) for node in (select.limit, select.offset))
        if not all(text.isdecimal() and int(text) < 2**31 for text in (limit, offset) if text):
            return None
        return slice(int(offset or 0), int(offset or 0) + int(limit) if limit else None)
