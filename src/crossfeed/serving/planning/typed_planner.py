"""Plans a query on PostgreSQL's typed tree. Only what remains after the scans is printed for DuckDB.

`rules` rewrite the tree. The emitter then visits it once, in layers: `lowering` turns expressions into nodes,
`scan_emitter` adds the steps, `reductions` the keys of joins, and `group_scans` the groups and limits.

A scan's conditions are lowered by themselves, when the plan is bound. So one plan serves all values of the
parameters in them, and all times at which they read `now()`.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from crossfeed.model.plan import InputColumn
from crossfeed.serving.errors import limit_nesting
from crossfeed.serving.planning.group_scans import GroupingEmitter
from crossfeed.serving.planning.lowering import NodeEmitter
from crossfeed.serving.planning.plan import Finish, JoinRequest, QueryPlan, QueryStep, ScanRequest
from crossfeed.serving.planning.rules import RuleSet, get_only_view, mark_views, split_equality
from crossfeed.serving.planning.scan_emitter import PlannedScan, PlanOptions
from crossfeed.serving.planning.steps import OrderedStep
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.conversion import AnalyzedQuery
from crossfeed.serving.sql.analysis.traversal import walk_tree
from crossfeed.serving.sql.emitter.context import TranslationContext
from crossfeed.serving.sql.emitter.translation import emit_statement, format_output
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import SortItem
from crossfeed.serving.sql.values.catalog import Catalog, Volatility
from crossfeed.serving.wire.pg_types import INT2, INT4, INT8


@dataclass(frozen=True, eq=False)
class KeyLookup:
    """A plan that `is_lookup`, and whose only condition equates an integer column with a parameter."""

    column: InputColumn
    parameter_index: int
    finish: Finish


@dataclass(frozen=True, eq=False)
class TypedPlan:
    """A plan whose steps lack the `deferred_conditions`.

    Attributes:
        deferred_conditions: A view and its conditions, by the number of its scan.
        parameter_indexes: Of the parameters that `plan` depends on.
        volatility: IMMUTABLE if `plan` depends only on those, the query, the tables and the settings.
            STABLE if it has constants for the clock or for the session's state. VOLATILE if its result
            differs from run to run.
    """

    plan: QueryPlan
    steps: Sequence[OrderedStep]
    deferred_conditions: Mapping[int, tuple[tree.TableSource, Sequence[tree.Scalar]]]
    catalog: Catalog
    parameter_indexes: tuple[int, ...]
    volatility: Volatility
    key_lookup: KeyLookup | None

    def bind_conditions(self, context: TranslationContext) -> tuple[QueryPlan, Volatility]:
        """Return the plan for the parameters and the time of `context`, and its volatility."""
        emitter, values = NodeEmitter(self.catalog, context), {}

        def lower_conditions(number: int | None) -> tuple[Value, ...]:
            if number is None:
                return ()
            if number not in values:
                table, conditions = self.deferred_conditions[number]
                values[number] = emitter.lower_conditions(conditions, table)
            return values[number]

        def bind_step(step: QueryStep, number: int | None) -> QueryStep:
            request = step.request
            if isinstance(request, ScanRequest):
                request = replace(request, conditions=lower_conditions(number) + request.conditions)
            elif isinstance(request, JoinRequest):
                tables = (
                    replace(rows, conditions=lower_conditions(rows.number) + rows.conditions)
                    for rows in request.tables
                )
                request = replace(request, tables=tuple(tables))
            return QueryStep(step.placeholder, request, step.decision)

        with limit_nesting():
            steps = [bind_step(*item) for item in self.steps]
        return self.plan._replace(steps=steps), max(self.volatility, emitter.get_volatility())


def plan_query(
    query: AnalyzedQuery, context: TranslationContext, view_names: Mapping[int, str], options: PlanOptions
) -> TypedPlan:
    """`view_names` has the views among the tables of `context`, by OID."""
    emitter = _Planner(query.catalog, context, view_names, options)
    with limit_nesting(), nodes.activate_table(emitter.nodes):
        root = mark_views(query.root, view_names)
        emitter.rules = RuleSet(root, options.declined)
        root = emitter.rules.apply_rules() if options.pushes_down else root
        sql = emit_statement(emitter, root)
        emitter.nodes.measure_sql(sql)
        sql = emitter.nodes.format_sql(sql)
        steps = emitter.steps.order_steps(sql)
        finish = emitter.build_finish(root)
    parts = list(walk_tree(root))
    has_semijoins = any(map(_may_become_semijoin, parts))
    has_joins = has_semijoins or any(
        isinstance(part, tree.Join) or (isinstance(part, tree.Select) and part.sources[1:]) for part in parts
    )
    plan = QueryPlan([item.step for item in steps], sql, has_joins, has_semijoins, finish)
    return TypedPlan(
        plan,
        steps,
        {scan.number: (scan.table, scan.deferred_conditions) for scan in emitter.scans},
        query.catalog,
        tuple(sorted(emitter.parameter_indexes)),
        emitter.get_volatility(),
        _find_key_lookup(plan, emitter.scans[-1], context) if plan.is_lookup else None,
    )


def _find_key_lookup(plan: QueryPlan, scan: PlannedScan, context: TranslationContext) -> KeyLookup | None:
    operands = split_equality(scan.deferred_conditions[0]) if len(scan.deferred_conditions) == 1 else ()
    match operands:
        case (tree.ColumnReference() as column, tree.Parameter() as key) | (
            tree.Parameter() as key,
            tree.ColumnReference() as column,
        ):
            if plan.finish and column.type in (INT2, INT4, INT8) and not scan.conditions:
                name = context.tables[scan.table.oid].columns[column.index].name
                return KeyLookup(InputColumn(0, name), key.index, plan.finish)
    return None


def _may_become_semijoin(part: object) -> bool:
    is_outer_join = isinstance(part, tree.Join) and part.kind != "INNER"
    return is_outer_join or isinstance(part, tree.Subquery | tree.SetOperation)


class _Planner(GroupingEmitter):
    def build_finish(self, root: tree.Query) -> Finish | None:
        """Return the rest of the emitted query `root`, if it reads only one scan and combines no rows."""
        if not (isinstance(root, tree.Select) and (table := get_only_view(root))) or root.condition:
            return None
        scan = self._scans_by_alias[table.alias]
        is_merged = scan.merge and root.grouping_sets is None
        if not (scan.request.kind == ("groups" if root.group_alias else "rows") or is_merged):
            return None
        if not scan.column_names:
            return None
        if root.distinct_keys or root.window_calls or root.has_ties or root.set_call_count:
            return None
        if self._volatile_call_count or not (window := self._find_row_window(root)):
            return None
        clauses = (root.having, root.order, root.outputs)
        if any(isinstance(part, tree.Subquery) for part in walk_tree(clauses)):
            return None
        alias, values = root.group_alias or table.alias, self._emitted_values
        order = [SortItem(values[key.value], *key[1:]) for key in root.order]
        return Finish(
            tuple(scan.column_names),
            self.nodes.build_value(values[root.having].sql, alias) if root.having else None,
            self._lower_order(order, alias),
            window.start,
            None if window.stop is None else window.stop - window.start,
            tuple(self.nodes.build_value(format_output(values[node]), alias) for node in root.outputs),
            scan.merge,
        )
