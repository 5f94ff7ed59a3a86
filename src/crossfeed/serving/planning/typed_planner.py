"""Plans a query on PostgreSQL's typed tree. Only what remains after the scan is printed for DuckDB.

The scan's condition is lowered by itself, when the plan is bound. So one plan serves all values of the
parameters in WHERE, and all times at which `now()` is read there.
"""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

import msgspec

from crossfeed.model.plan import InputColumn
from crossfeed.model.types import quote_identifier
from crossfeed.serving.errors import limit_nesting
from crossfeed.serving.planning.lowering import NodeEmitter
from crossfeed.serving.planning.plan import (
    PLACEHOLDER_PREFIX,
    AggregateCall,
    Finish,
    QueryPlan,
    QueryStep,
    ScanRequest,
    SortValue,
)
from crossfeed.serving.planning.rules import NotCoveredError, apply_rules, get_scanned_table
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.catalog import Catalog, Volatility
from crossfeed.serving.sql.analysis.conversion import AnalyzedQuery
from crossfeed.serving.sql.analysis.traversal import is_row_function, walk_tree
from crossfeed.serving.sql.emitter.context import TranslationContext
from crossfeed.serving.sql.emitter.rows import Grouping, Rows
from crossfeed.serving.sql.emitter.translation import Translation, emit_statement, format_output
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import DuckDbAggregate, SortItem
from crossfeed.serving.sql.values.comparison import build_sort_key
from crossfeed.serving.sql.values.expression import Expression

_PLACEHOLDER = f"{PLACEHOLDER_PREFIX}0"
_MAX_PLANNED_LENGTH = 2**20


@dataclass(frozen=True, eq=False)
class TypedPlan:
    """A plan whose scan lacks its condition.

    Attributes:
        translation: What remains of the query, over the scan's placeholder.
        parameter_indexes: Of the parameters that anything but the condition reads.
    """

    translation: Translation
    plan: QueryPlan
    table: tree.TableSource
    catalog: Catalog
    parameter_indexes: tuple[int, ...]

    def bind_condition(self, context: TranslationContext) -> tuple[QueryPlan, Volatility]:
        """Return the plan for the parameters and the time of `context`, and the volatility of its SQL."""
        assert self.table.scan
        if not (condition := self.table.scan.condition):
            return self.plan, self.translation.volatility
        emitter, [step] = NodeEmitter(self.catalog, context), self.plan.steps
        with limit_nesting():
            conditions = (emitter.lower_condition(condition, self.table),)
        step = step._replace(request=msgspec.structs.replace(step.request, conditions=conditions))
        return self.plan._replace(steps=[step]), max(self.translation.volatility, emitter.get_volatility())


def plan_query(query: AnalyzedQuery, context: TranslationContext, view_names: dict[int, str]) -> TypedPlan:
    """`view_names` has the views among the tables of `context`, by OID. Raises NotCoveredError."""
    with limit_nesting():
        root = apply_rules(query.root, view_names)
        [table] = [part for part in walk_tree(root) if isinstance(part, tree.TableSource)]
        emitter = _ScanEmitter(query.catalog, context, table, view_names[table.oid])
        with nodes.activate_table(emitter.nodes):
            translation = emit_statement(emitter, root)
            finish = emitter.build_finish(root)
        if not emitter.request or emitter.nodes.measure_sql(translation.sql) > _MAX_PLANNED_LENGTH:
            raise NotCoveredError("a constant excludes the scan, or the query is very long")
        translation = translation._replace(sql=emitter.nodes.format_sql(translation.sql))
    parts = list(walk_tree(root))
    has_semijoins = any(map(_may_become_semijoin, parts))
    has_joins = has_semijoins or any(
        isinstance(part, tree.Join) or (isinstance(part, tree.Select) and part.sources[1:]) for part in parts
    )
    plan = QueryPlan(
        [QueryStep(_PLACEHOLDER, emitter.request, ("scan", 0))],
        translation.sql,
        has_joins,
        has_semijoins,
        finish,
    )
    return TypedPlan(translation, plan, table, query.catalog, tuple(sorted(emitter.parameter_indexes)))


def _may_become_semijoin(part: object) -> bool:
    is_outer_join = isinstance(part, tree.Join) and part.kind != "INNER"
    return is_outer_join or isinstance(part, tree.Subquery | tree.SetOperation)


class _ScanEmitter(NodeEmitter):
    """Emits a placeholder for the view `table`, and builds its `request`."""

    def __init__(
        self, catalog: Catalog, context: TranslationContext, table: tree.TableSource, view_name: str
    ) -> None:
        super().__init__(catalog, context)
        self.request: ScanRequest | None = None
        self.parameter_indexes: set[int] = set()
        self._table = table
        self._view_name = view_name
        self._group_alias: str | None = None
        self._column_names: list[str] = []

    def build_finish(self, root: tree.Query) -> Finish | None:
        """Return the rest of the emitted query `root`, if it reads only the scan and combines no rows."""
        if not (isinstance(root, tree.Select) and get_scanned_table(root) and self._column_names):
            return None
        if root.distinct_keys or root.window_calls or root.has_ties or self._unnest_count:
            return None
        if self._volatile_call_count or not (window := self._find_row_window(root)):
            return None
        alias, values = root.group_alias or self._table.alias, self._emitted_values
        order = [SortItem(values[key.value], *key[1:]) for key in root.order]
        try:
            return Finish(
                tuple(self._column_names),
                self.nodes.build_value(values[root.having].sql, alias) if root.having else None,
                self._lower_order(order, alias),
                window.start,
                None if window.stop is None else window.stop - window.start,
                tuple(self.nodes.build_value(format_output(values[node]), alias) for node in root.outputs),
            )
        except nodes.ForeignColumnError:  # An output has a subquery.
            return None

    def _emit_select(self, select: tree.Select) -> Rows:
        if get_scanned_table(select):
            self._group_alias = select.group_alias
        return super()._emit_select(select)

    def _dispatch_node(self, node: tree.Scalar) -> Expression:
        if isinstance(node, tree.Parameter):
            self.parameter_indexes.add(node.index)
        return super()._dispatch_node(node)

    def _emit_source(self, source: tree.Source) -> Callable[[], str]:
        format_source = super()._emit_source(source)
        return self._format_rows if isinstance(source, tree.TableSource) else format_source

    def _emit_key_conditions(self, select: tree.Select) -> list[str]:
        return [] if get_scanned_table(select) else super()._emit_key_conditions(select)

    def _emit_aggregate(self, node: tree.Aggregate) -> Expression:
        if node.group_alias == self._group_alias:
            inputs = (node.order, node.filter, node.call.arguments)
            if self._table.alias in self._outer_aliases or not (
                node.is_ordered_set or is_row_function(inputs, self._table.alias)
            ):
                raise NotCoveredError("an aggregate has a subquery or an outer column, or is in a subquery")
            if node.is_ordered_set and not is_row_function(inputs[:2], self._table.alias):
                raise NotCoveredError("an ordered-set aggregate has a subquery or an outer column")
        return super()._emit_aggregate(node)

    def _format_rows(self) -> str:
        alias = self._table.alias
        self._column_names = names = sorted(self._table_columns.get(alias, ()))
        self.request = ScanRequest(self._view_name, (), tuple(InputColumn(0, name) for name in names))
        return self._add_hidden_columns(alias, _format_placeholder(alias, names))

    def _format_groups(self, grouping: Grouping, select: tree.Select, clauses_sql: str) -> str:
        if not get_scanned_table(select):
            return super()._format_groups(grouping, select, clauses_sql)
        if grouping.names_by_sql.keys() - grouping.keys - grouping.aggregates.keys():
            raise NotCoveredError("the query calls GROUPING")
        keys = tuple(self.nodes.build_value(sql, self._table.alias) for sql in grouping.keys)
        calls = tuple(map(self._lower_aggregate, grouping.aggregates.values()))
        self.request = ScanRequest(self._view_name, (), keys, "groups", calls)
        self._column_names = [grouping.names_by_sql[sql] for sql in (*grouping.keys, *grouping.aggregates)]
        return _format_placeholder(grouping.alias, self._column_names)

    def _apply_modifiers(
        self,
        select: tree.Select,
        scalars: Sequence[tree.Scalar],
        rows: Rows,
        breaks_ties: bool,
        inputs: Sequence[Expression] | None,
    ) -> Rows:
        table = get_scanned_table(select)
        # Each copy of a repeated subquery must keep the same rows among ties.
        if table and table.scan and table.scan.output == "top rows" and not self._is_in_repeated_subquery:
            items = [SortItem(rows.values[scalars.index(key.value)], *key[1:]) for key in select.order]
            if (window := self._find_row_window(select)) and window.stop is not None:
                assert self.request
                order = self._lower_order(items, table.alias)
                self.request = msgspec.structs.replace(self.request, order=order, limit=window.stop)
        return super()._apply_modifiers(select, scalars, rows, breaks_ties, inputs)

    def _find_row_window(self, select: tree.Select) -> slice | None:
        """Return the rows that OFFSET and LIMIT keep, if each is absent or a valid constant."""
        limit, offset = (self._emit_row_count(node) for node in (select.limit, select.offset))
        if not all(text.isdecimal() and int(text) < 2**31 for text in (limit, offset) if text):
            return None
        return slice(int(offset or 0), int(offset or 0) + int(limit) if limit else None)

    def _lower_aggregate(self, call: DuckDbAggregate) -> AggregateCall:
        alias, counts_rows = self._table.alias, call.arguments == ("*",)
        return AggregateCall(
            "count_star" if counts_rows else call.name,
            () if counts_rows else tuple(self.nodes.build_value(sql, alias) for sql in call.arguments),
            self.nodes.build_value(call.filter_sql, alias) if call.filter_sql else None,
            call.is_distinct,
            self._lower_order(call.order, alias),
        )

    def _lower_order(self, items: Sequence[SortItem], alias: str) -> tuple[SortValue, ...]:
        return tuple(
            SortValue(self.nodes.build_value(build_sort_key(value), alias), is_descending, has_nulls_first)
            for value, is_descending, has_nulls_first in items
            if not value.is_constant
        )


def _format_placeholder(alias: str, column_names: Collection[str]) -> str:
    names_sql = f"({', '.join(map(quote_identifier, column_names))})" if column_names else ""
    return f"{_PLACEHOLDER} {alias}{names_sql}"
