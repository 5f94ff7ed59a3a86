"""Moves as much as possible of one SELECT into the fragment that reads one of its scans.

The SELECT stays in the gateway and runs over the fragment's rows, which replace the scan under the same
table and column names. Only pushed conditions and aggregate calls are rewritten. Fragments keep the SELECT's
own clauses, so DuckDB resolves every alias and position on both sides. Each candidate below is tried in
turn, and DuckDB's binder rejects one that needs an outer or a joined table.

- **Groups.** Each shard groups at least as finely as the SELECT. It returns partial aggregates, and one row's
  values of the other columns, from which the gateway computes the grouping expressions again.
- **Groups by column.** The same, grouped by every column that is used outside an aggregate. The rest of the
  SELECT cannot tell the rows of such a group apart, so this also holds below a join or a residual filter.
- **Top-k.** Each shard returns its first `LIMIT + OFFSET` rows.
- **Rows.** Each shard returns the used columns of the rows that pass the pushed conditions.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from crossfeed.model.schema import Column
from crossfeed.model.types import quote_identifier
from crossfeed.serving.sharding import syntax
from crossfeed.serving.sharding.scans import Scan, ScanFinder, is_grouped, is_grouped_by_all
from crossfeed.serving.sql.access import Node
from crossfeed.serving.sql.lexer import fold_case

_MAX_PUSHED_LIMIT = 10**9
_ROW_AGGREGATES = ("arbitrary", "first", "last")
# These take a name from the text of an unnamed argument.
_NAMING_FUNCTIONS = ("alias", "struct_insert", "struct_pack", "struct_update", "union_value")
_MERGE_TEMPLATES = {
    "count": "coalesce(sum({}), 0)::BIGINT",
    "count_star": "coalesce(sum({}), 0)::BIGINT",
    **{
        name: name + "({})"
        for name in (
            *("any_value", "bit_and", "bit_or", "bit_xor", "bool_and", "bool_or", "max", "min", "product"),
            *("sum", *_ROW_AGGREGATES),
        )
    },
}
_STATE_MERGE_TEMPLATE = "finalize(combine_aggr({}))"
# Aggregates whose exported state has a fixed size. That of `median` or `list` holds every input value.
_STATE_AGGREGATES = {
    *("approx_count_distinct", "approx_quantile", "avg", "corr", "count_if", "countif", "covar_pop"),
    *("covar_samp", "favg", "fsum", "kahan_sum", "kurtosis", "kurtosis_pop", "mean", "regr_avgx"),
    *("regr_avgy", "regr_count", "regr_intercept", "regr_r2", "regr_slope", "regr_sxx", "regr_sxy"),
    *("regr_syy", "sem", "skewness", "stddev", "stddev_pop", "stddev_samp", "sumkahan", "var_pop"),
    *("var_samp", "variance"),
}
# `arg_max(a, b)` is merged with the help of the greatest `b` among the rows that it considered.
_EXTREMA = dict.fromkeys(("arg_max", "argmax", "max_by"), "max") | dict.fromkeys(
    ("arg_min", "argmin", "min_by"), "min"
)


@dataclass(frozen=True)
class SplitAggregate:
    """An aggregate `call`, which equals `merge_template` over the columns that hold its `partials`."""

    call: Node
    merge_template: str
    partials: list[Node]


@dataclass(frozen=True)
class Pushdown:
    """A candidate fragment: `query`, with the values of `columns` and then the partials added as outputs.

    Attributes:
        columns: The scan's columns that the gateway needs, each with the expression that returns it.
        residual_conditions: What remains of the SELECT's WHERE clause.
    """

    query: Node
    columns: dict[Column, Node]
    residual_conditions: list[Node] = field(default_factory=list)
    aggregates: list[SplitAggregate] = field(default_factory=list)


class PushdownPlanner:
    """Lists the candidates for `scan` in `select`. `evaluate_integer` computes a constant expression."""

    def __init__(
        self, finder: ScanFinder, select: Node, scan: Scan, evaluate_integer: Callable[[Node], int | None]
    ) -> None:
        self._finder = finder
        self._select = select
        self._scan = scan
        self._evaluate_integer = evaluate_integer
        self._table: Node = scan.table | {"sample": None}
        self._outputs = [
            select.get(key) for key in ("select_list", "group_expressions", "having", "qualify", "modifiers")
        ]

    def list_candidates(self, join_conditions: Sequence[Node]) -> Iterator[Pushdown]:
        """Yield the best candidate first. Rows that fail `join_conditions` are known to join nothing."""
        select, scan = self._select, self._scan
        conditions = syntax.split_conjunction(select.get("where_clause"))
        pushed, residual = list(join_conditions), conditions
        if scan.is_preserved and not select.get("sample"):
            aggregates = self._split_aggregates()
            if select["from_table"] is scan.table and self._finder.is_shippable(conditions, scan):
                yield from self._push_rows() if aggregates is None else self._push_groups(aggregates)
            pushed += self._select_pushable(conditions)
            pushed_ids = set(map(id, pushed))
            residual = [condition for condition in conditions if id(condition) not in pushed_ids]
            if aggregates is not None and (keys := self._find_used_columns(residual, aggregates)) is not None:
                query: Node = syntax.build_select(self._table, pushed) | {"select_list": []}
                yield Pushdown(_add_group_keys(query, keys), _select_columns(keys), residual, aggregates)
        yield Pushdown(
            syntax.build_select(self._table, pushed), self._select_used_columns(residual), residual
        )
        yield Pushdown(syntax.build_select(self._table), self._select_used_columns(conditions), conditions)

    def _select_pushable(self, conditions: Sequence[Node]) -> list[Node]:
        def is_valid(candidates: Sequence[Node]) -> bool:
            query = syntax.build_select(self._table, candidates)
            return self._finder.bind_query(syntax.format_query(query)) is not None

        shippable = [
            condition for condition in conditions if self._finder.is_shippable(condition, self._scan)
        ]
        if not shippable or is_valid(shippable):
            return shippable
        return [condition for condition in shippable if is_valid([condition])]

    def _push_groups(self, aggregates: list[SplitAggregate]) -> Iterator[Pushdown]:
        select, finder = self._select, self._finder
        calls = self._list_aggregate_calls()
        # DISTINCT without aggregates groups by the whole select list.
        is_by_all = is_grouped_by_all(select) or not (calls or is_grouped(select))
        combined = [item for item in select["select_list"] if finder.combines_rows(item)]
        items = [
            syntax.parse_expression("count(*)") | {"alias": item["alias"]} if item in combined else item
            for item in select["select_list"]
        ]
        unsplit_calls = [call for call in calls if call["distinct"]]
        keys = self._find_columns(
            [unsplit_calls, [combined, select.get("having")] if is_by_all else []], aggregates
        )
        columns = self._find_used_columns([], aggregates)
        grouping = [*items, *select["group_expressions"]]
        if keys is None or columns is None or not finder.is_shippable(grouping, self._scan):
            return
        query = syntax.build_select(self._table, syntax.split_conjunction(select.get("where_clause"))) | {
            "select_list": items,
            "group_expressions": select["group_expressions"],
            "aggregate_handling": "FORCE_AGGREGATES" if is_by_all else "STANDARD_HANDLING",
        }
        alias = fold_case(self._table["alias"])
        paths = [syntax.get_column_path(item) for item in grouping if item["class"] == "COLUMN_REF"]
        values = {
            column: value
            if column in keys or [name := fold_case(column.name)] in paths or [alias, name] in paths
            else syntax.parse_expression(f"first({quote_identifier(column.name)})")
            for column, value in _select_columns(columns).items()
        }
        yield Pushdown(_add_group_keys(query, keys), values, [], aggregates)

    def _push_rows(self) -> Iterator[Pushdown]:
        select, finder = self._select, self._finder
        is_row_wise = not (is_grouped(select) or finder.combines_rows(self._outputs) or self._has_unnest())
        if is_row_wise and finder.is_shippable(self._outputs, self._scan):
            query = select | {"cte_map": {"map": []}, "modifiers": self._build_top_k_modifiers()}
            yield Pushdown(query, self._select_used_columns([]))

    def _build_top_k_modifiers(self) -> list[Node]:
        limit = syntax.find_modifier(self._select, "LIMIT_MODIFIER")
        is_distinct = syntax.find_modifier(self._select, "DISTINCT_MODIFIER")
        if is_distinct or not (limit and limit["limit_type"] == "ROW_COUNT" and limit.get("limit")):
            return []
        row_count = self._evaluate_integer(limit["limit"])
        offset = self._evaluate_integer(limit["offset"]) if limit.get("offset") else 0
        if row_count is None or offset is None or row_count + offset > _MAX_PUSHED_LIMIT:
            return []
        total = limit | {"limit": syntax.parse_expression(str(row_count + offset)), "offset": None}
        return [total if modifier is limit else modifier for modifier in self._select["modifiers"]]

    def _split_aggregates(self) -> list[SplitAggregate] | None:
        """Return the SELECT's aggregates, or None if shards cannot group for it.

        A DISTINCT aggregate is not split. Its columns become group keys, and it ignores the lost duplicates.
        """
        select, finder = self._select, self._finder
        calls = self._list_aggregate_calls()
        if not calls and not is_grouped(select):
            distinct = syntax.find_modifier(select, "DISTINCT_MODIFIER")
            if not distinct or distinct["distinct_on_targets"] or finder.combines_rows(self._outputs):
                return None
        # With neither an aggregate nor a column, GROUP BY ALL leaves the rows as they are.
        if not calls and is_grouped_by_all(select) and not any(map(self._is_column, select["select_list"])):
            return None
        # An aggregate of outer columns in a correlated subquery belongs to this SELECT.
        subqueries = filter(syntax.is_query, syntax.walk_tree(self._outputs, syntax.is_query))
        if (
            self._has_unnest()
            or any(map(self._reads_aggregate_text, syntax.walk_tree(self._outputs, syntax.is_query)))
            or not finder.is_stable(select | {"cte_map": None}, self._scan)
            or any(
                finder.combines_rows(q) and not finder.bind_query(syntax.format_query(q)) for q in subqueries
            )
        ):
            return None
        aggregates = []
        for call in calls:
            if not call["distinct"]:
                if not finder.is_shippable(call, self._scan) or not (aggregate := _split_aggregate(call)):
                    return None
                aggregates.append(aggregate)
        return aggregates

    def _list_aggregate_calls(self) -> list[Node]:
        return list(filter(self._finder.is_aggregate, syntax.walk_tree(self._outputs, syntax.is_query)))

    def _is_column(self, node: Node) -> bool:
        return node["class"] == "COLUMN_REF" and syntax.get_column_path(node)[-1] in self._scan.columns

    def _reads_aggregate_text(self, node: Node) -> bool:
        return syntax.get_function_name(node) in _NAMING_FUNCTIONS and any(
            not argument["name"] and self._finder.combines_rows(argument) for argument in node["arguments"]
        )

    def _has_unnest(self) -> bool:
        names = map(syntax.get_function_name, syntax.walk_tree(self._outputs, syntax.is_query))
        return not self._finder.functions.unnesting.isdisjoint(names)

    def _select_used_columns(self, conditions: Sequence[Node]) -> dict[Column, Node]:
        columns = self._find_used_columns(conditions, [])
        return _select_columns(list(self._scan.columns.values()) if columns is None else columns)

    def _find_used_columns(
        self, conditions: Sequence[Node], aggregates: Sequence[SplitAggregate]
    ) -> list[Column] | None:
        return self._find_columns([self._outputs, list(conditions), self._select["from_table"]], aggregates)

    def _find_columns(self, tree: Any, aggregates: Sequence[SplitAggregate]) -> list[Column] | None:
        """Return the scan's columns that `tree` may use outside `aggregates`, or None for whole rows."""
        skipped = {id(self._scan.table), *(id(aggregate.call) for aggregate in aggregates)}
        alias = fold_case(self._table["alias"] or "unnamed_subquery")
        for node in syntax.walk_tree(tree, lambda node: id(node) in skipped or syntax.is_query(node)):
            is_join = node.get("type") == "JOIN"
            if node.get("class") in ("STAR", "POSITIONAL_REFERENCE") and not _is_order_by_all(
                node, self._select
            ):
                return None
            if is_join and (node["ref_type"] == "NATURAL" or node["alias"]):
                return None
        names: set[str] = set()
        for node in syntax.walk_tree(tree, lambda node: id(node) in skipped):
            path = syntax.get_column_path(node)
            if self._scan.may_be_row_reference(node) or fold_case(node.get("relation_name", "")) == alias:
                return None
            names.update(
                path, map(fold_case, [node.get("relation_name", ""), *node.get("using_columns", ())])
            )
        return [column for name, column in self._scan.columns.items() if name in names]


def _is_order_by_all(star: Node, select: Node) -> bool:
    """DuckDB represents ORDER BY ALL as a star, which stands for the select list."""
    order = syntax.find_modifier(select, "ORDER_MODIFIER")
    expressions = [item["expression"] for item in order["orders"]] if order else []
    return len(expressions) == 1 and expressions[0] is star and star == syntax.parse_expression("COLUMNS(*)")


def _split_aggregate(call: Node) -> SplitAggregate | None:
    name, arguments = fold_case(call["function_name"]), call["arguments"]
    partial = call | {"alias": ""}
    if call["order_bys"]["orders"] or syntax.get_column_path(call) or any(item["name"] for item in arguments):
        return None
    if any(node.get("class") == "STAR" for node in syntax.walk_tree(call, syntax.is_query)):
        return None
    if name in _MERGE_TEMPLATES and len(arguments) <= 1:
        # The NULL of a shard where no row passes the filter would count as a row's value.
        is_mergeable = not (name in _ROW_AGGREGATES and call.get("filter"))
        return SplitAggregate(call, _MERGE_TEMPLATES[name], [partial]) if is_mergeable else None
    if name in _EXTREMA and len(arguments) == 2:
        has_value = syntax.parse_expression("a IS NOT NULL") | {"children": [arguments[0]["expression"]]}
        condition = syntax.build_conjunction([*syntax.split_conjunction(call.get("filter")), has_value])
        extremum = syntax.parse_expression(f"{_EXTREMA[name]}(b)")
        return SplitAggregate(
            call, name + "({}, {})", [partial, extremum | {"arguments": arguments[1:], "filter": condition}]
        )
    if name in _STATE_AGGREGATES:
        return SplitAggregate(call, _STATE_MERGE_TEMPLATE, [partial | {"export_state": True}])
    return None


def _select_columns(columns: Sequence[Column]) -> dict[Column, Node]:
    return {column: syntax.build_column(column.name) for column in columns}


def _add_group_keys(query: Node, columns: Sequence[Column]) -> Node:
    """Return `query` with one grouping set, which also has `columns`, and with no row for an empty shard."""
    keys = [syntax.build_column(column.name) for column in columns]
    # Values such as -0.0 and 0.0, or 1 month and 30 days, are equal, yet an expression can tell them apart.
    keys += [
        syntax.parse_expression(f"{quote_identifier(column.name)}::VARCHAR")
        for column in columns
        if any(name in column.type for name in ("FLOAT", "DOUBLE", "INTERVAL"))
    ]
    query = query | {"having": syntax.parse_expression("count(*) > 0")}
    if is_grouped_by_all(query):
        return query | {"select_list": [*query["select_list"], *keys]}
    expressions = [*query["group_expressions"], *keys]
    group_sets = [list(range(len(expressions)))] if expressions else []
    return query | {"group_expressions": expressions, "group_sets": group_sets}
