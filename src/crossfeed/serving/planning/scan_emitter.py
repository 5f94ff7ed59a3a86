"""Emits a placeholder for each view, and for each subquery that is evaluated first."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Literal, NamedTuple

import msgspec

from crossfeed.model.plan import InputColumn
from crossfeed.model.types import quote_identifier
from crossfeed.serving.planning.lowering import NodeEmitter
from crossfeed.serving.planning.plan import (
    AggregateCall,
    Decision,
    EvaluationRequest,
    MergedColumn,
    Placement,
    ScanRequest,
)
from crossfeed.serving.planning.steps import PendingStep, StepList
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.traversal import list_outer_cte_names, list_subqueries
from crossfeed.serving.sql.emitter.context import TranslationContext
from crossfeed.serving.sql.emitter.operations import build_comparison_keys
from crossfeed.serving.sql.emitter.queries import LateSql
from crossfeed.serving.sql.emitter.rows import Rows, list_stored_parts
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.catalog import Catalog
from crossfeed.serving.sql.values.expression import Expression

MAX_EVALUATED_ROW_COUNT = 100_000
MAX_EVALUATED_GROUP_COUNT = 2_000_000


class PlanOptions(NamedTuple):
    """What a plan depends on, besides its query and its session.

    Attributes:
        pushes_down: If false, each scan returns all rows of the columns that are read.
    """

    placement: Placement
    declined: frozenset[Decision] = frozenset()
    pushes_down: bool = True


@dataclass(eq=False)
class PlannedScan:
    """One reference to a view.

    Attributes:
        deferred_conditions: Those without a subquery. They are lowered each time that the plan is bound.
        conditions: The others.
        request: Lacks the conditions. It has no values while it returns rows.
        column_names: Of the request's result, once they are known.
        merge: How to merge its partial groups, if each aggregate is one that Arrow can.
        group_columns: If the scan's groups are its SELECT's, their keys and calls by the SELECT's column.
        is_complete: Its conditions are final, so that it can reduce the scans of correlated subqueries.
    """

    number: int
    table: tree.TableSource
    deferred_conditions: list[tree.Scalar]
    conditions: list[Value]
    request: ScanRequest
    column_names: list[str] = field(default_factory=list)
    merge: tuple[MergedColumn, ...] = ()
    group_columns: Mapping[str, Value | AggregateCall] = field(default_factory=dict)
    is_complete: bool = False
    step: PendingStep = field(init=False)

    @property
    def is_filtered(self) -> bool:
        return bool(self.deferred_conditions or self.conditions)

    def build_request(self) -> ScanRequest:
        columns = tuple(InputColumn(0, name) for name in self.column_names)
        values = columns if self.request.kind == "rows" else self.request.values
        return msgspec.structs.replace(self.request, conditions=tuple(self.conditions), values=values)


class ScanEmitter(NodeEmitter):
    """`view_names` has the views among the tables of `context`, by OID.

    Attributes:
        parameter_indexes: Of the parameters that anything but a deferred condition reads.
    """

    def __init__(
        self,
        catalog: Catalog,
        context: TranslationContext,
        view_names: Mapping[int, str],
        options: PlanOptions,
    ) -> None:
        super().__init__(catalog, context)
        self.steps = StepList()
        self.scans: list[PlannedScan] = []
        self.parameter_indexes: set[int] = set()
        self._view_names = view_names
        self._options = options
        self._scans_by_alias: dict[str, PlannedScan] = {}
        self._evaluated_subqueries: set[tree.Subquery] = set()
        # By the name of a CTE, or the alias of a source.
        self._definitions: dict[str, tuple[LateSql, object]] = {}
        self._materializations: dict[str, PendingStep] = {}

    def _decide(self, optimization: str, alias: str) -> Decision | None:
        """Return the decision to apply `optimization` to the node `alias`, unless it has been declined."""
        is_allowed = self._options.pushes_down and (optimization, alias) not in self._options.declined
        return (optimization, alias) if is_allowed else None

    def _dispatch_node(self, node: tree.Scalar) -> Expression:
        if isinstance(node, tree.Parameter):
            self.parameter_indexes.add(node.index)
        return super()._dispatch_node(node)

    def _emit_cte(self, cte: tree.Cte) -> LateSql:
        format_cte = super()._emit_cte(cte)
        self._materializations.pop(cte.name, None)
        self._definitions[cte.name] = (lambda: f"(WITH {format_cte()} FROM {cte.name})", cte.query)
        return lambda: (
            self._format_materialized_cte(cte.name) if cte.name in self._materializations else format_cte()
        )

    def _emit_source(self, source: tree.Source) -> LateSql:
        format_source = super()._emit_source(source)
        if isinstance(source, tree.Join):
            return format_source
        if isinstance(source, tree.TableSource) and source.conditions is not None:
            scan = self._add_scan(source, source.conditions)
            return lambda: self._add_hidden_columns(source.alias, self._format_scan(scan, source.alias))
        self._materializations.pop(source.alias, None)
        self._definitions[source.alias] = (format_source, source)
        return lambda: self._format_source(source.alias)

    def _add_scan(self, table: tree.TableSource, conditions: Sequence[tree.Scalar]) -> PlannedScan:
        subqueries = list_subqueries(conditions)
        self._evaluated_subqueries.update(subqueries)
        # A constant can guard a subquery, so the conditions are lowered together.
        values = list(self.lower_conditions(conditions, table)) if subqueries else []
        request = ScanRequest(self._view_names[table.oid], (), ())
        scan = PlannedScan(len(self.scans), table, [] if subqueries else list(conditions), values, request)
        scan.step = self.steps.add_step(scan.build_request, ("scan", 0), scan.number)
        self.scans.append(scan)
        self._scans_by_alias[table.alias] = scan
        return scan

    def _format_scan(self, scan: PlannedScan, alias: str) -> str:
        if scan.request.kind == "rows":
            scan.column_names = sorted(self._table_columns.get(scan.table.alias, ()))
        return f"{scan.step.placeholder} {alias}{_format_names(scan.column_names)}"

    def _format_source(self, alias: str) -> str:
        step = self._materializations.get(alias)
        return f"{step.placeholder} {alias}" if step else self._definitions[alias][0]()

    def _format_materialized_cte(self, name: str) -> str:
        return f"{name} AS (FROM {self._materializations[name].placeholder})"

    def _emit_subquery(self, node: tree.Subquery) -> Expression:
        value = super()._emit_subquery(node)
        if node.kind != "SCALAR" or node not in self._evaluated_subqueries:
            return value
        decision = ("inline", node.alias)
        steps = (
            self._add_evaluation("constant", partial("FROM {}".format, sql), node.query, decision, 1)
            for sql in list_stored_parts([value])
        )
        return value.replace_sql(*(step.placeholder for step in steps))

    def _emit_set_comparison(self, node: tree.Subquery, rows: Rows, is_correlated: bool) -> str | None:
        if node not in self._evaluated_subqueries:
            return super()._emit_set_comparison(node, rows, is_correlated)
        assert isinstance(node.test, tree.FunctionCall)
        self._sources[node.alias] = rows.values
        key, inner_key = build_comparison_keys("=", list(map(self._emit_scalar, node.test.arguments)))
        sql = rows.format_select([inner_key])
        step = self._add_evaluation("keys", lambda: sql, node.query, ("inline", node.alias))
        return nodes.build_operator("IN", "({0} IN (SELECT unnest({1})))", key, step.placeholder)

    def _materialize_rows(self, name: str) -> None:
        """Make each reader of a CTE or a source see the same rows, also if ties or rounding could vary."""
        if name not in self._materializations:
            format_table, part = self._definitions[name]
            step = self._add_evaluation(
                "table", lambda: f"FROM {format_table()}", part, ("materialize", name)
            )
            self._materializations[name] = step

    def _add_evaluation(
        self,
        kind: Literal["constant", "keys", "table"],
        format_query: LateSql,
        part: object,
        decision: Decision,
        max_row_count: int = MAX_EVALUATED_ROW_COUNT,
    ) -> PendingStep:
        """`part` is the tree of the query. The CTEs that it reads are materialized."""
        cte_names = list_outer_cte_names(part)
        for name in cte_names:
            self._materialize_rows(name)
        ctes_sql = ", ".join(map(self._format_materialized_cte, cte_names))

        def build_request() -> EvaluationRequest:
            sql = self.nodes.format_sql(
                f"WITH {ctes_sql} FROM ({format_query()})" if ctes_sql else format_query()
            )
            numbers = [step.scan_number for step in self.steps.list_inputs(sql)]
            has_only_groups = all(
                number is None or self.scans[number].request.kind != "rows" for number in numbers
            )
            is_larger = kind == "table" and numbers and has_only_groups
            return EvaluationRequest(kind, sql, MAX_EVALUATED_GROUP_COUNT if is_larger else max_row_count)

        return self.steps.add_step(build_request, decision)


def _format_names(column_names: Collection[str]) -> str:
    return f"({', '.join(map(quote_identifier, column_names))})" if column_names else ""
