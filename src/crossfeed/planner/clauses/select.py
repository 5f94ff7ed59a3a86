"""Binds the clauses of a `SELECT` after `FROM`, in the order in which SQL applies them."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from crossfeed.model.errors import ConfigError
from crossfeed.planner.clauses import subqueries
from crossfeed.planner.clauses.aggregate_calls import format_direction
from crossfeed.planner.clauses.as_of import (
    RunningAggregates,
    find_correlated_match,
    has_only_aggregates,
    list_match_pairs,
    needs_only_nearest,
)
from crossfeed.planner.clauses.derived import build_as_of_match, build_top_rows, build_unnest
from crossfeed.planner.clauses.grouping import Grouping, is_aggregate, is_scalar
from crossfeed.planner.clauses.state import Bound, Query, QueryState, iterate_expression, transform_expression
from crossfeed.planner.clauses.ties import TIE_BREAKER_FIELD, bind_tie_breaker, create_digests
from crossfeed.planner.clauses.windows import WindowBinder
from crossfeed.planner.expressions import normalize_call
from crossfeed.planner.join_keys import may_parse_text
from crossfeed.planner.logical import AsOfRequest, Block
from crossfeed.planner.restrictions import UNNEST_FUNCTIONS
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar, guard_scalar
from crossfeed.planner.scope import Scope
from crossfeed.planner.source_types.terms import list_operands
from crossfeed.planner.syntax import (
    Node,
    build_column_reference,
    build_refusal,
    iterate_nodes,
    join_conjuncts,
    split_conjuncts,
)


class EnclosingQuery(NamedTuple):
    """The names that a subquery may use, and rows that have all of their values."""

    scope: Scope
    block: Block
    is_existence_test: bool = False


def find_select_item(node: Node, items: Sequence[Node]) -> Node:
    """Return the one of `items` whose position or output name `node` is, or else `node`."""
    if node["class"] == "CONSTANT" and node["literal"]["kind"] == "INTEGER":
        position = int(node["literal"]["text"])
        if not 0 < position <= len(items) or any(item["class"] == "STAR" for item in items[:position]):
            raise ConfigError(f"position {position} is not that of a listed column", "Use the column's name.")
        return items[position - 1] | {"alias": ""}
    names = [name.lower() for name in node.get("column_names", ())]
    for item in [*(item for item in reversed(items) if item["alias"]), *items]:
        if [(item["alias"] or item.get("column_names", [""])[-1]).lower()] == names:
            return item | {"alias": ""}
    return node


def bind_unnest(state: QueryState, call: Node, keeps_empty: bool = False) -> tuple[Bound, Scalar]:
    """Give `state` a row for each element in the `unnest` `call`. Return the element and its number."""
    call = normalize_call(call)
    if len(operands := list_operands(call)) != 1 or not is_scalar(operands[0]):
        raise build_refusal("UNNEST with options, of a subquery or of another UNNEST")
    values, syntax = state.bind_value(operands[0])
    if not values.type.endswith("]"):
        raise build_refusal(
            f"UNNEST of the type {values.type}", "Cast a JSON array to a list, such as JSON[]."
        )
    element = Variable("element", values.type.rpartition("[")[0])
    computed, has_elements = create_digests(state), Variable("has_elements", "BOOLEAN")
    computed[has_elements] = compose_scalar("BOOLEAN", "(len(", values, ") > 0)")
    rows = build_unnest(state.block, values, element, keeps_empty, computed)
    state.block = Block((rows,))
    number = Scalar.from_variable(rows.indicator)
    if keeps_empty:
        number = guard_scalar(Scalar.from_variable(has_elements), number)
    value = replace(Scalar.from_variable(element), source_type=values.source_type)
    return Bound(value, state.build_syntax("unnest($1)", syntax)), number


def _remove_distinct(select: Node) -> Node:
    """Return `select` without `DISTINCT`. It is kept with `ON` or `LIMIT`."""
    is_plain = all(modifier.get("distinct_on_targets") == [] for modifier in select["modifiers"])
    return select | {"modifiers": [] if is_plain else select["modifiers"]}


def _build_unnest_refusal() -> ConfigError:
    return build_refusal("more than one UNNEST in a select list, or one beside a window,", "Nest subqueries.")


def _has_only_subqueries(node: Node) -> bool:
    """Return whether `node` has a subquery, and no window or `unnest`, which all rows take part in."""
    names = {part.get("function_name", "").lower() for part in iterate_expression(node)}
    classes = {part["class"] for part in iterate_expression(node)}
    return "SUBQUERY" in classes and "WINDOW" not in classes and names.isdisjoint(UNNEST_FUNCTIONS)


class SelectBinder:
    """`subquery_stubs` has the stub of each subquery in an expression, by the `id` of its query node."""

    def __init__(self, state: QueryState, bind_query: Callable[[Node, EnclosingQuery], Query]) -> None:
        self.subquery_stubs: dict[int, Node] = {}
        self._state = state
        self._bind_query = bind_query
        self._domain = state.block
        self._correlation: subqueries.KeyPairs = ()
        self._references: dict[str, Node] = {}
        self._group_keys: list[Bound] | None = None
        self._branch_conditions: list[Scalar] = []  # True wherever the branch being bound is taken.

    def bind_clauses(self, select: Node, enclosing: EnclosingQuery | None) -> Query:
        """Return the query without the names of its outputs, its stub, or the syntax of its `FROM`."""
        state = self._state
        items = [item for node in select["select_list"] for item in self._expand_star(node)]
        self._add_aliases(items)
        syntax: Node = select | {
            "modifiers": [],
            "where_clause": self._add_conditions(select["where_clause"]),
        }
        having, qualify = select["having"], select["qualify"]
        keys, nodes = self._list_group_keys(select, items), [*items, *filter(None, [having, qualify])]
        is_grouped = select["group_sets"] or keys or having
        is_grouped = is_grouped or any(is_aggregate(part) for n in nodes for part in iterate_expression(n))
        as_of = None
        if enclosing:
            read = self._find_read_variables(
                [*items, *select["group_expressions"], having, qualify], enclosing
            )
            as_of = find_correlated_match(state.block, enclosing.block, read)
            if (
                as_of
                and has_only_aggregates(select, items)
                and not needs_only_nearest(state, select, items, as_of)
            ):
                return self._bind_running_aggregates(select, items, syntax, as_of)
            is_existence_test = enclosing.is_existence_test and not (is_grouped or qualify)
            if as_of and (is_existence_test or needs_only_nearest(state, select, items, as_of)):
                state.block, self._correlation = as_of.right, list_match_pairs(as_of)
            else:
                as_of = None
                state.block, self._correlation = subqueries.decorrelate_block(
                    state.block, enclosing.block, read
                )
        sets = select["group_sets"] if len(select["group_sets"]) > 1 else []
        if is_grouped:
            if having and self._correlation and not keys:
                raise build_refusal("HAVING without GROUP BY in a correlated subquery")
            grouping = Grouping(state, self._bind_value, sets)
            for key in keys:
                grouping.add_key(key)
            self._correlation = tuple(
                (outer, grouping.add_hidden_key(key)) for outer, key in self._correlation
            )
            items = list(map(grouping.lower_expression, items))
            having = having and grouping.lower_having(having, (item["alias"] for item in items))
            qualify = qualify and grouping.lower_expression(qualify)
            grouping.finish(is_correlated=bool(self._correlation))
            self._group_keys = grouping.keys
            self._add_aliases(items)
            syntax |= {
                "group_expressions": grouping.key_syntax,
                "group_sets": sets or ([list(range(len(keys)))] if keys else select["group_sets"]),
                "aggregate_handling": "STANDARD_HANDLING",
                "having": self._add_conditions(having),
            }
        self._bind_windows([*items, *filter(None, [qualify])])
        outputs = [self._bind_item(item) for item in items]
        for part in iterate_expression(qualify) if qualify else ():
            if part["class"] == "WINDOW":  # Rows are numbered before any conjunct of QUALIFY filters them.
                self._lower_node(part)
        syntax |= {"select_list": [item.syntax for item in outputs], "qualify": self._add_conditions(qualify)}
        is_single_row = bool(is_grouped and not (keys or sets or state.block.steps or self._references))
        if is_grouped and self._correlation and not (keys or is_single_row):
            raise build_refusal("a subquery or a window beside the aggregate of a correlated subquery")
        values = tuple((item["alias"], output.value) for item, output in zip(items, outputs, strict=True))
        return Query(state.block, values, syntax, select, self._correlation, is_single_row, as_of)

    def _bind_running_aggregates(
        self, select: Node, items: Sequence[Node], syntax: Node, as_of: AsOfRequest
    ) -> Query:
        aggregates = RunningAggregates(self._state, self._bind_value, as_of)
        lowered = [transform_expression(item, aggregates.find_replacement) for item in items]
        block, as_of = aggregates.finish()
        outputs = [self._bind_item(item) for item in lowered]
        values = tuple((item["alias"], output.value) for item, output in zip(items, outputs, strict=True))
        syntax = syntax | {"select_list": [item.syntax for item in outputs]}
        return Query(block, values, syntax, select, list_match_pairs(as_of), True, as_of)

    def _bind_windows(self, nodes: Sequence[Node]) -> None:
        """Bind all windows together. A `row_number()` by itself is left, since it may have a limit."""
        parts = (part for node in nodes for part in iterate_expression(node) if part["class"] == "WINDOW")
        windows = {self._state.sandbox.format_expression(part): part for part in parts}
        if [(item["function_name"].lower(), item["arg_orders"]) for item in windows.values()] in (
            [],
            [("row_number", [])],
        ):
            return
        if any(part["class"] == "WINDOW" for w in windows.values() for part in [*iterate_expression(w)][1:]):
            raise build_refusal(
                "a window function in another, or in the ORDER BY of a LIMIT,", "Nest subqueries."
            )
        keys = [inner for _, inner in self._correlation]
        binder = WindowBinder(self._state, self._bind_value, keys, self._group_keys)
        bound = {sql: binder.bind_window(node) for sql, node in windows.items()}
        if self._references:
            raise _build_unnest_refusal()
        binder.finish()
        self._references = {sql: self._state.create_reference(item) for sql, item in bound.items()}

    def _find_read_variables(self, nodes: Sequence[Node | None], enclosing: EnclosingQuery) -> set[Variable]:
        """Return a superset of the variables of `enclosing` that `nodes` and their subqueries read."""
        parts = (part for node in nodes if node for part in iterate_nodes(node))
        try:
            values = [self._state.scope.resolve_name(p["column_names"]) for p in parts if "column_names" in p]
        except ConfigError:
            return enclosing.block.variables
        return {variable for value, _ in filter(None, values) for variable in value.variables}

    def _expand_star(self, node: Node) -> list[Node]:
        if node["class"] != "STAR":
            return [node]
        return [
            replacement | {"alias": ""}
            if replacement
            else self._state.create_reference(
                Bound(column.get_scalar(), build_column_reference(*column.path))
            )
            for column, replacement in self._state.scope.expand_star(node)
        ]

    def _add_aliases(self, items: Sequence[Node]) -> None:
        """Let the clauses before the select list use those of its aliases that can be computed by then."""
        for item in items:
            if item["alias"] and is_scalar(item):
                with suppress(ConfigError):
                    self._bind_item(item)

    def _bind_item(self, item: Node) -> Bound:
        bound = self._bind_value(item)
        if item["alias"]:
            self._state.scope.aliases[item["alias"].lower()] = bound.value
        return bound

    def _list_group_keys(self, select: Node, items: Sequence[Node]) -> list[Node]:
        scope = self._state.scope
        if select["aggregate_handling"] != "FORCE_AGGREGATES":
            return [
                node
                if "column_names" in node and scope.find_column(node["column_names"])
                else find_select_item(node, items)
                for node in select["group_expressions"]
            ]
        keys = []
        for item in filter(is_scalar, items):
            with suppress(ConfigError):  # It uses the alias of an aggregate.
                value, syntax = self._bind_value(item)
                paths = (
                    part["column_names"] for part in iterate_expression(syntax) if "column_names" in part
                )
                keys += [item] if value.variables or any(map(scope.find_column, paths)) else []
        has_aggregate = any(is_aggregate(part) for item in items for part in iterate_expression(item))
        if not (keys or has_aggregate):
            raise build_refusal("GROUP BY ALL with only constants and subqueries", "Use DISTINCT.")
        return keys

    def _add_conditions(self, clause: Node | None) -> Node | None:
        """Return the syntax of `clause`. Conjuncts without a subquery come first, and reduce its domain."""
        conjuncts = split_conjuncts(clause)
        conjuncts += [common for node in conjuncts for common in self._list_common_equalities(node)]
        syntax, self._domain = [], self._state.block
        last_parser_index = -1
        for index, node in sorted(enumerate(conjuncts), key=lambda item: not is_scalar(item[1])):
            lowered = self._lower_subquery(node, is_condition=True) if node["class"] == "SUBQUERY" else node
            predicate, conjunct = self._state.bind_predicate(transform_expression(lowered, self._lower_node))
            self._state.block = self._state.block.add_steps(predicate)
            if is_scalar(node):
                self._domain = self._state.block
                last_parser_index = index if may_parse_text(predicate.condition) else last_parser_index
            elif index < last_parser_index:
                self._state.block = subqueries.add_infallible_copy(self._state.block, predicate)
            syntax.append(conjunct)
        return join_conjuncts(syntax)

    def _list_common_equalities(self, node: Node) -> list[Node]:
        """Return the equalities that every operand of an `OR` has, since they may be the keys of a join."""
        if node["type"] != "CONJUNCTION_OR" or not is_scalar(node):
            return []
        first, *others = (
            {self._state.sandbox.format_expression(item): item for item in split_conjuncts(child)}
            for child in node["children"]
        )
        common = (item for sql, item in first.items() if all(sql in other for other in others))
        return [item for item in common if item["type"] == "COMPARE_EQUAL"]

    def _bind_value(self, node: Node) -> Bound:
        return self._state.bind_value(transform_expression(node, self._lower_node))

    def _lower_node(self, node: Node) -> Node | None:
        if node["class"] == "SUBQUERY":
            return self._lower_subquery(node, is_condition=False)
        if node["class"] == "CASE" and _has_only_subqueries(node):
            return self._lower_case(node)
        if node["type"] == "OPERATOR_COALESCE" and _has_only_subqueries(node):
            return self._lower_coalesce(node)
        is_window = node["class"] == "WINDOW"
        if not is_window and node.get("function_name", "").lower() not in UNNEST_FUNCTIONS:
            return None
        if (sql := self._state.sandbox.format_expression(node)) not in self._references:
            if self._references:
                raise _build_unnest_refusal()
            bound = self._bind_row_number(node) if is_window else bind_unnest(self._state, node)[0]
            self._references[sql] = self._state.create_reference(bound)
        return self._references[sql]

    def _lower_case(self, node: Node) -> Node:
        enclosing, checks = self._branch_conditions, []
        for check in node["case_checks"]:
            test, earlier = (
                transform_expression(check["when_expr"], self._lower_node),
                self._branch_conditions,
            )
            conditions = self._bind_branch_test(test)
            self._branch_conditions = earlier + conditions
            checks.append(
                {"when_expr": test, "then_expr": transform_expression(check["then_expr"], self._lower_node)}
            )
            self._branch_conditions = earlier + [
                compose_scalar("BOOLEAN", "(", item, " IS NOT TRUE)") for item in conditions
            ]
        default = transform_expression(node["else_expr"], self._lower_node)
        self._branch_conditions = enclosing
        return node | {"case_checks": checks, "else_expr": default}

    def _lower_coalesce(self, node: Node) -> Node:
        enclosing, children = self._branch_conditions, []
        for child in node["children"]:
            children.append(transform_expression(child, self._lower_node))
            is_null = self._state.build_syntax("$1 IS NULL", children[-1])
            self._branch_conditions = self._branch_conditions + self._bind_branch_test(is_null)
        self._branch_conditions = enclosing
        return node | {"children": children}

    def _bind_branch_test(self, test: Node) -> list[Scalar]:
        """Return the value of `test` if it can guard a key, and otherwise an empty list."""
        with suppress(ConfigError):  # It uses the parameter of a lambda.
            value = self._state.bind_predicate(test, is_condition=False)[0].condition
            if self._state.block.variables.issuperset(value.variables):
                return [value]
        return []

    def _bind_row_number(self, node: Node) -> Bound:
        state = self._state
        keys = [state.bind_key(self._bind_value(key), is_ordered=False) for key in node["partitions"]]
        order, order_syntax = [], []
        for item in node["orders"]:
            key = state.bind_key(self._bind_value(item["expression"]), is_ordered=True)
            order.append((key.value, format_direction(item)))
            order_syntax.append(item | {"expression": key.syntax})
        values = [*(key.value for key in keys), *(inner for _, inner in self._correlation)]
        if tie_breaker := bind_tie_breaker(state, [*values, *(key for key, _ in order)], self._group_keys):
            order.append((tie_breaker.value, "ASC NULLS LAST"))
            order_syntax += state.build_syntax("row_number() OVER (ORDER BY $1)", tie_breaker.syntax)[
                "orders"
            ]
        passed = state.block.list_variables()
        rows = build_top_rows(state.block, values, order, passed, has_tie_breaker=bool(tie_breaker))
        state.block = Block((rows,))
        syntax = node | {"partitions": [key.syntax for key in keys], "orders": order_syntax}
        return Bound(Scalar.from_variable(rows.indicator), syntax | {TIE_BREAKER_FIELD: bool(tie_breaker)})

    def _bind_subquery(self, select: Node, is_existence_test: bool) -> Query:
        enclosing = EnclosingQuery(self._state.scope, self._domain, is_existence_test)
        try:
            return self._bind_query(select, enclosing)
        except ConfigError:
            # DISTINCT becomes a subquery in FROM, which cannot resolve the names of `enclosing`.
            plain = _remove_distinct(select)
            if plain == select or not self._bind_query(plain, enclosing).correlation:
                raise
            raise build_refusal(
                "SELECT DISTINCT in a correlated scalar subquery", "Use an aggregate such as min()."
            ) from None

    def _lower_subquery(self, node: Node, is_condition: bool) -> Node:
        state, kind, select = self._state, node["subquery_type"], node["subquery"]["node"]
        operands, child = [], node["child"]
        if kind == "ANY":
            is_row = child.get("function_name") == "row"
            operands = [self._bind_value(item) for item in (list_operands(child) if is_row else [child])]
        if kind == "ANY" and select["type"] != "SELECT_NODE":  # `rewrite_membership` needs a select list.
            union, select = select, state.sandbox.parse_query("SELECT * FROM (SELECT 1) AS union_rows")
            select["from_table"]["subquery"]["node"] = union
        elif kind != "SCALAR" and select["type"] == "SELECT_NODE":
            select = _remove_distinct(select)
            if (
                kind == "EXISTS"
                and not select["modifiers"]
                and all(item["class"] == "STAR" for item in select["select_list"])
            ):
                select["select_list"] = [state.build_syntax("true")]
        query = self._bind_subquery(select, is_existence_test=kind == "EXISTS")
        if query.as_of:
            state.block = Block((build_as_of_match(state.block, query.as_of),))
        query = subqueries.guard_correlation(query, self._branch_conditions)
        self.subquery_stubs[id(node["subquery"]["node"])] = query.stub
        if kind == "ANY":
            value = subqueries.bind_membership(state, operands, query, is_condition, self._branch_conditions)
            child, syntax = subqueries.rewrite_membership(state, operands, query)
            query = replace(query, syntax=syntax)
        else:
            value = (subqueries.bind_exists if kind == "EXISTS" else subqueries.bind_scalar_subquery)(
                state, query
            )
        return state.create_reference(
            Bound(value, node | {"child": child, "subquery": {"node": query.syntax}})
        )
