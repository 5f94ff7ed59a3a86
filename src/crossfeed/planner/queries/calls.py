"""Rewrites a query's aggregates and window functions. Only one of a value with a source type is lowered."""

from collections.abc import Callable
from dataclasses import replace

from crossfeed.planner.clauses.aggregate_calls import CallTemplate, FrameAggregates, bind_call
from crossfeed.planner.clauses.state import Bound, QueryState
from crossfeed.planner.expressions import bind_expression, normalize_call
from crossfeed.planner.restrictions import SUPPORTED_AGGREGATES, UNNEST_FUNCTIONS
from crossfeed.planner.scalar import Scalar, Variable
from crossfeed.planner.source_types.ascii_case import ASCII_TEXT
from crossfeed.planner.source_types.terms import list_operands, map_children
from crossfeed.planner.syntax import Node, build_refusal

# These return values of their first argument, and compare none.
_SELECTIONS = {
    *("lag", "lead", "first_value", "last_value", "nth_value", "first", "last", "any_value", "arbitrary"),
    *("list", "array_agg", *UNNEST_FUNCTIONS),
}
_CONCATENATIONS = {"string_agg", "group_concat", "listagg"}
_COUNTS = {"count", "approx_count_distinct", "entropy"}
_WINDOW_FIELDS = ("partitions", "orders", "start", "end", "start_expr", "end_expr", "exclude_clause")


def find_key(state: QueryState, bound: Bound, is_ordered: bool) -> Bound | None:
    """Return the key to compare in place of `bound`, unless DuckDB compares `bound` itself correctly."""
    key = state.bind_key(bound, is_ordered) if bound.value.source_type else bound
    return None if key.value.parts == bound.value.parts else key


def create_result(sql_type: str, typed_value: Scalar | None = None) -> Scalar:
    """Return a new variable, with the source type of `typed_value`."""
    value = Scalar.from_variable(Variable("result", sql_type, bool(typed_value and typed_value.is_varchar)))
    return replace(value, source_type=typed_value.source_type if typed_value else None)


class CallRewriter:
    """Rewrites one call. `bind_value` binds its operands."""

    def __init__(self, state: QueryState, bind_value: Callable[[Node], Bound], node: Node) -> None:
        self._state = state
        self._bind_value = bind_value
        self._node = normalize_call(node)
        self._name = node["function_name"].lower()
        self._window = self._bind_window() if node["class"] == "WINDOW" else {}

    def rewrite_call(self) -> Bound:
        arguments = list(map(self._bind_value, list_operands({"arguments": self._node["arguments"]})))
        is_within_group = self._name.startswith(("quantile", "mode"))
        orders = self._get_argument_orders() if is_within_group else []
        values = [*arguments, *(self._bind_value(item["expression"]) for item in orders)]
        if not any(item.value.source_type for item in values):
            return self._keep_call(arguments, None)
        state, first = self._state, values[0]
        if self._name in ("lag", "lead") and len(arguments) == 3:
            return self._rewrite_neighbor(*arguments)
        if self._name in _COUNTS:
            compares_values = self._node["distinct"] or self._name != "count"
            keys = [(compares_values and find_key(state, item, False)) or item for item in arguments]
            return self._keep_call(keys, None)
        compares_values = self._node["distinct"] or self._name == "mode"
        if not (orders or (compares_values and find_key(state, first, is_ordered=False))):
            if self._name in (*_SELECTIONS, "mode"):
                return self._keep_call(arguments, first.value)
            if self._name in _CONCATENATIONS:
                text = state.bind_value(state.build_syntax("$1 || ''", state.create_reference(first)))
                typed_value = first.value if first.value.source_type == ASCII_TEXT else None
                return self._keep_call([text if not compares_values else first, *arguments[1:]], typed_value)
        if self._name not in SUPPORTED_AGGREGATES:
            raise build_refusal(f"{self._name}() of a PostgreSQL type such as citext or numeric")
        return FrameAggregates(state, self._add_call).lower_call(
            bind_call(state, self._node, self._bind_value)
        )

    def _rewrite_neighbor(self, value: Bound, offset: Bound, default: Bound) -> Bound:
        """The default gets the type of the value, as in a `coalesce`."""
        state = self._state
        default_node = (
            default.syntax if default.syntax["class"] == "CONSTANT" else state.create_reference(default)
        )
        choice = state.build_syntax("coalesce($1, $2)", state.create_reference(value), default_node)
        term = state.rewriter.rewrite_expression(choice, state.scope)
        value, default = (self._bind_syntax(item) for item in term.node["children"])
        return self._keep_call([value, offset, default], replace(value.value, source_type=term.source_type))

    def _get_argument_orders(self) -> list[Node]:
        orders: list[Node] = self._node["arg_orders"] if self._window else self._node["order_bys"]["orders"]
        return orders

    def _bind_syntax(self, node: Node) -> Bound:
        state = self._state
        return Bound(bind_expression(node, state.scope, state.sandbox), state.restore_syntax(node))

    def _refer_to_keys(self, tree: Node, is_ordered: bool) -> Node:
        def refer_to_key(node: Node) -> Node:
            bound = self._bind_value(node)
            return self._state.create_reference(find_key(self._state, bound, is_ordered) or bound)

        return map_children(tree, refer_to_key)

    def _bind_window(self) -> Node:
        """Return the fields of `OVER`, with references to its keys."""
        window = {name: self._node[name] for name in _WINDOW_FIELDS}
        has_range_offset = any(
            window[side].startswith("EXPR") and "RANGE" in window[side] for side in ("start", "end")
        )
        if has_range_offset and any(
            self._bind_value(item["expression"]).value.source_type for item in window["orders"]
        ):
            raise build_refusal("a RANGE offset on text or on a plain numeric", "Cast the key to a DECIMAL.")
        partitions = self._refer_to_keys({"partitions": window.pop("partitions")}, is_ordered=False)
        return partitions | self._refer_to_keys(window, is_ordered=True)

    def _keep_call(self, arguments: list[Bound], typed_value: Scalar | None) -> Bound:
        references = map(self._state.create_reference, arguments)
        names = ("arg_orders", "filter_expr") if self._window else ("order_bys", "filter")
        node = self._node | self._refer_to_keys({name: self._node[name] for name in names}, is_ordered=True)
        node |= self._window | map_children({"arguments": node["arguments"]}, lambda _: next(references))
        value, syntax = self._bind_syntax(node)
        return Bound(create_result(value.type, typed_value), syntax)

    def _add_call(self, template: CallTemplate) -> Bound:
        state = self._state
        sql = template.sql + " OVER ()" * bool(self._window)
        node = state.build_syntax(sql, *map(state.create_reference, template.operands)) | self._window
        if template.stored_type:
            node = state.build_syntax(f"CAST($1 AS {template.stored_type})", node)
        value, syntax = self._bind_syntax(node)
        return Bound(
            create_result(value.type, template.typed_operand and template.typed_operand.value), syntax
        )
