"""Rewrites the clauses of a query's `SELECT` after `FROM`. DuckDB still evaluates each of them."""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.planner.clauses.grouping import get_identity
from crossfeed.planner.clauses.state import Bound, QueryState, iterate_expression, transform_expression
from crossfeed.planner.queries.calls import CallRewriter, create_result, find_key
from crossfeed.planner.queries.relevance import Relevance
from crossfeed.planner.restrictions import UNNEST_FUNCTIONS, is_aggregate_function
from crossfeed.planner.scalar import Scalar
from crossfeed.planner.scope import Scope, ScopeColumn
from crossfeed.planner.source_types.terms import list_operands, map_children
from crossfeed.planner.syntax import (
    Node,
    build_column_reference,
    build_refusal,
    iterate_parts,
    join_conjuncts,
    split_conjuncts,
)

UNKNOWN_COLUMNS = ScopeColumn(
    (), f"{HIDDEN_COLUMN_PREFIX}unknown", build_refusal("a position after columns that only DuckDB can list")
)
"""Stands for any number of columns without a source type."""
_MEMBER_NAME = f"{HIDDEN_COLUMN_PREFIX}member"


class Relation(NamedTuple):
    """A rewritten query or table reference."""

    syntax: Node
    columns: Sequence[ScopeColumn]


class _Output(NamedTuple):
    """`bound` is None if the expression could not be bound, and so has no source type."""

    name: str
    bound: Bound | None


def _is_call(node: Node) -> bool:
    name = node.get("function_name", "").lower()
    return node["class"] == "WINDOW" or name in UNNEST_FUNCTIONS or is_aggregate_function(name)


def _is_scalar(node: Node) -> bool:
    return not any(
        part["class"] in ("SUBQUERY", "STAR") or _is_call(part) for part in iterate_expression(node)
    )


def _has_typed_value(scope: Scope) -> bool:
    values = [*(column.value for column in scope.columns), *scope.aliases.values()]
    is_typed = any(isinstance(value, Scalar) and value.source_type for value in values)
    return is_typed or bool(scope.outer and _has_typed_value(scope.outer))


class SelectRewriter:
    """`rewrite_query(node, outer)` rewrites a subquery."""

    def __init__(
        self, state: QueryState, relevance: Relevance, rewrite_query: Callable[[Node, Scope], Relation]
    ) -> None:
        self._state = state
        self._relevance = relevance
        self._rewrite_query = rewrite_query
        self._outputs: list[_Output] = []
        self._group_identities: set[str] = set()
        self._spellings: dict[str, Bound] = {}  # What a group shows of a value that is grouped by its key.
        self._aggregated_aliases: set[str] = set()
        self._has_implicit_keys = False  # Whether DuckDB derives the keys of `GROUP BY ALL`.

    def rewrite_clauses(self, select: Node) -> Relation:
        for item in select["select_list"]:
            if item["alias"] and _is_scalar(item):
                with suppress(ConfigError):
                    self._add_alias(item["alias"], self._bind_row_value(item))
        select = select | {"where_clause": self.rewrite_condition(select["where_clause"])}
        items = [self._rewrite_item(item) for item in select["select_list"]]
        select |= self._rewrite_grouping(select)
        if self._spellings:
            self._outputs = []
            items = [self._rewrite_item(item) for item in select["select_list"]]
        having = select["having"] and transform_expression(select["having"], self._find_having_alias)
        select |= {
            "select_list": items,
            "having": self.rewrite_condition(having),
            "qualify": self.rewrite_condition(select["qualify"]),
            "modifiers": list(map(self._rewrite_modifier, select["modifiers"])),
        }
        columns = [
            ScopeColumn(
                (), name, create_result(bound.value.type, bound.value) if bound else UNKNOWN_COLUMNS.value
            )
            for name, bound in self._outputs
        ]
        return Relation(select, columns)

    def rewrite_condition(self, clause: Node | None) -> Node | None:
        return join_conjuncts([self._rewrite_node(node) for node in split_conjuncts(clause)])

    def bind_value(self, node: Node) -> Bound | None:
        """Return None if `node` cannot be bound, and DuckDB's meaning of it is right."""
        try:
            return self._bind_group_value(node)
        except ConfigError:
            if self._relevance.needs_rewrite(node, _has_typed_value(self._state.scope)):
                raise
            return None

    def compares_as_written(self, left: Scalar, right: Scalar) -> bool:
        """Return whether DuckDB's own equality of the two values is right."""
        state, placeholder = self._state, build_column_reference(_MEMBER_NAME)
        references = [state.create_reference(Bound(value, placeholder)) for value in (left, right)]
        term = state.rewriter.rewrite_expression(state.build_syntax("$1 = $2", *references), state.scope)
        return [node.get("column_names") for node in list_operands(term.node)] == [
            node["column_names"] for node in references
        ]

    def _rewrite_node(self, node: Node) -> Node:
        if self._relevance.needs_rewrite(node) or self._relevance.may_round_text(node) or self._spellings:
            return bound.syntax if (bound := self.bind_value(node)) else node
        return node

    def _bind_row_value(self, node: Node) -> Bound:
        return self._state.bind_value(transform_expression(node, self._lower_node))

    def _bind_group_value(self, node: Node) -> Bound:
        def find_replacement(part: Node) -> Node | None:
            if self._spellings and _is_scalar(part):
                with suppress(ConfigError):  # A part of a lambda cannot be bound by itself.
                    if spelling := self._spellings.get(get_identity(self._bind_row_value(part).value)):
                        return self._state.create_reference(spelling)
            is_after_grouping = part["class"] in ("WINDOW", "SUBQUERY")
            return self._lower_node(part, self._bind_group_value if is_after_grouping else None)

        return self._state.bind_value(transform_expression(node, find_replacement))

    def _lower_node(self, node: Node, bind_operand: Callable[[Node], Bound] | None = None) -> Node | None:
        """Return a reference to the value of `node`, if that is not a function of its operands in one row."""
        state, bind_operand = self._state, bind_operand or self._bind_row_value
        if node["class"] == "SUBQUERY":
            return state.create_reference(self._bind_subquery(node, bind_operand))
        if node["class"] == "POSITIONAL_REFERENCE":
            values = [column.get_scalar() for column in state.scope.columns[: node["index"]]]
            return state.create_reference(Bound((values or [UNKNOWN_COLUMNS.get_scalar()])[-1], node))
        if node["type"] == "GROUPING_FUNCTION":
            syntax = map_children(node, lambda child: self._bind_row_value(child).syntax)
            return state.create_reference(Bound(create_result("BIGINT"), syntax))
        if not _is_call(node):
            return None
        if node["function_name"].lower() in UNNEST_FUNCTIONS:
            types = [bind_operand(operand).value.type for operand in list_operands(node)]
            if len(types) != 1 or not types[0].endswith("]"):
                raise build_refusal("UNNEST of a struct, or with options,")
        return state.create_reference(CallRewriter(state, bind_operand, node).rewrite_call())

    def _bind_subquery(self, node: Node, bind_operand: Callable[[Node], Bound]) -> Bound:
        state = self._state
        query, columns = self._rewrite_query(node["subquery"]["node"], state.scope)
        node = node | {"subquery": {"node": query}}
        if node["subquery_type"] == "SCALAR":
            return Bound(columns[0].get_scalar(), node)
        if node["subquery_type"] != "ANY":
            return Bound(create_result("BOOLEAN"), node)
        if len(columns) > 1:
            operands = [bind_operand(item) for item in list_operands(node["child"])]
            pairs = zip(operands, columns, strict=False)
            if not all(self.compares_as_written(item.value, column.get_scalar()) for item, column in pairs):
                raise build_refusal(
                    "IN of a row with a PostgreSQL type such as citext or numeric", "Use EXISTS."
                )
            return Bound(create_result("BOOLEAN"), node | {"child": bind_operand(node["child"]).syntax})
        operand = bind_operand(node["child"])
        left = operand.syntax if operand.syntax["class"] == "CONSTANT" else state.create_reference(operand)
        member = state.create_reference(Bound(columns[0].get_scalar(), build_column_reference(_MEMBER_NAME)))
        test = state.build_syntax("$1 = $2", left, member) | {"type": node["comparison_type"]}
        test = state.bind_value(test).syntax
        if test["right"].get("column_names") != [_MEMBER_NAME]:
            keys = state.sandbox.parse_query(f"SELECT 1 FROM (SELECT 1) members({_MEMBER_NAME})")
            keys["from_table"]["subquery"]["node"] = query
            node |= {"subquery": {"node": keys | {"select_list": [test["right"]]}}}
        return Bound(create_result("BOOLEAN"), node | {"child": test["left"]})

    def _add_alias(self, name: str, bound: Bound) -> None:
        self._state.scope.aliases[name.lower()] = bound.value
        if bound.value.source_type:
            self._relevance.typed_names.add(name.lower())

    def _rewrite_item(self, item: Node) -> Node:
        """Add the outputs of `item`. It keeps its name."""
        if item["class"] == "STAR":
            return self._rewrite_star(item)
        format_expression = self._state.sandbox.format_expression
        text, bound = format_expression(item), self.bind_value(item)
        name = item["alias"] or item.get("column_names", [text])[-1]
        if not bound:
            is_unnest = any(
                part.get("function_name", "").lower() in UNNEST_FUNCTIONS for part in iterate_parts(item)
            )
            has_star = any(part.get("class") == "STAR" for part in iterate_parts(item))
            self._outputs.append(_Output(UNKNOWN_COLUMNS.name if is_unnest or has_star else name, None))
            return item
        self._outputs.append(_Output(name, bound))
        if item["alias"]:
            self._add_alias(name, bound)
        return item if format_expression(bound.syntax) == text else bound.syntax | {"alias": name}

    def _rewrite_star(self, star: Node) -> Node:
        scope = self._state.scope
        if star["columns"] or star["expr"] or not (expansion := scope.expand_star(star)):
            if any(isinstance(c.value, Scalar) and c.value.source_type for c in scope.columns):
                raise build_refusal("COLUMNS(...), or * with a pattern or of a struct,", "List the columns.")
            self._outputs.append(_Output(UNKNOWN_COLUMNS.name, None))
            return star
        names = {entry["key"]["column"].lower(): entry["value"] for entry in star["rename_list"]}
        name_counts = Counter(column.name.lower() for column in scope.columns if not column.is_merged)
        replacements = {}
        for column, replacement in expansion:
            bound = self.bind_value(replacement) if replacement else None
            if replacement:
                replacements[column.name.lower()] = bound.syntax if bound else replacement
            elif isinstance(column.value, Scalar):
                if get_identity(column.value) in self._spellings:
                    raise build_refusal("* beside GROUP BY a citext or a plain numeric", "List the columns.")
                is_unique = name_counts[column.name.lower()] == 1
                path = [column.name] if is_unique and not star["relation_name"] else column.path
                bound = Bound(column.value, build_column_reference(*path))
            self._outputs.append(_Output(names.get(column.name.lower(), column.name), bound))
        entries = [
            e | {"value": replacements.get(e["key"].lower(), e["value"])} for e in star["replace_list"]
        ]
        return star | {"replace_list": entries}

    def _find_output(self, node: Node) -> _Output | None:
        """Return the output whose position or name `node` is."""
        literal, names = node.get("literal", {}), [name.lower() for name in node.get("column_names", ())]
        if literal.get("kind") != "INTEGER" and node["class"] != "POSITIONAL_REFERENCE":
            return next((item for item in reversed(self._outputs) if [item.name.lower()] == names), None)
        position = node.get("index") or int(literal["text"])
        outputs = self._outputs[:position]
        if any(item.name == UNKNOWN_COLUMNS.name for item in outputs):
            self._check_positions()
            return _Output("", None)
        return outputs[-1] if 0 < position == len(outputs) else _Output("", None)

    def _check_positions(self) -> None:
        is_typed = any(bound and bound.value.source_type for _, bound in self._outputs)
        if is_typed and any(item.name == UNKNOWN_COLUMNS.name for item in self._outputs):
            UNKNOWN_COLUMNS.get_scalar()

    def _rewrite_key(self, node: Node, is_ordered: bool) -> Node:
        """Rewrite an item of `ORDER BY` or `DISTINCT ON`."""
        output = self._find_output(node)
        bound = output.bound if output else self.bind_value(node)
        if bound and (key := find_key(self._state, bound, is_ordered)):
            return self._select_key(key)
        return bound.syntax if bound and not output else node

    def _list_output_keys(self, is_ordered: bool) -> list[Node]:
        """Return a key or a position for each output, or an empty list if none needs a key."""
        keys = [bound and find_key(self._state, bound, is_ordered) for _, bound in self._outputs]
        if not any(keys):
            return []
        self._check_positions()
        return [
            self._select_key(key) if key else self._state.build_syntax(str(position))
            for position, key in enumerate(keys, 1)
        ]

    def _select_key(self, key: Bound) -> Node:
        """After `GROUP BY ALL`, DuckDB accepts only outputs and aggregates in `ORDER BY`."""
        if self._has_implicit_keys and not self._is_aggregated(key.syntax):
            return self._state.build_syntax("min($1)", key.syntax)
        return key.syntax

    def _is_aggregated(self, node: Node) -> bool:
        return any(
            _is_call(part) or ".".join(part.get("column_names", ())).lower() in self._aggregated_aliases
            for part in iterate_expression(node)
        )

    def _rewrite_modifier(self, modifier: Node) -> Node:
        if modifier["type"] == "DISTINCT_MODIFIER":
            targets = [self._rewrite_key(node, is_ordered=False) for node in modifier["distinct_on_targets"]]
            return modifier | {"distinct_on_targets": targets or self._list_output_keys(is_ordered=False)}
        if modifier["type"] != "ORDER_MODIFIER":
            return map_children(modifier, self._rewrite_node)
        first, *others = modifier["orders"]
        node = first["expression"]
        if others or node["class"] != "STAR" or node["expr"] or node["exclude_list"]:
            return map_children(modifier, lambda key: self._rewrite_key(key, is_ordered=True))
        orders = [
            first | {"expression": key} for key in self._list_output_keys(is_ordered=True)
        ]  # ORDER BY ALL
        return modifier | {"orders": orders or [first]}

    def _rewrite_grouping(self, select: Node) -> Node:
        """Return the fields of `GROUP BY` that change."""
        if select["aggregate_handling"] != "FORCE_AGGREGATES":
            keys = list(map(self._rewrite_group_key, select["group_expressions"]))
            if self._spellings and len(select["group_sets"]) > 1:
                raise build_refusal(
                    "GROUPING SETS, ROLLUP or CUBE of a citext or a plain numeric", "Cast it."
                )
            return {"group_expressions": keys}
        keys, column_names = [], {column.name.lower() for column in self._state.scope.columns}
        for name, bound in self._outputs:
            if bound and self._is_aggregated(bound.syntax):
                self._aggregated_aliases |= {name.lower()} - column_names
            elif bound and bound.value.variables:
                keys.append(self._add_group_key(bound))
        if not self._spellings:
            self._has_implicit_keys = True
            return {}
        if not all(bound for _, bound in self._outputs):
            raise build_refusal("GROUP BY ALL with this select list", "List the keys.")
        sets = [list(range(len(keys)))]
        return {"group_expressions": keys, "group_sets": sets, "aggregate_handling": "STANDARD_HANDLING"}

    def _rewrite_group_key(self, node: Node) -> Node:
        is_column = "column_names" in node and self._state.scope.find_column(node["column_names"])
        output = None if is_column else self._find_output(node)
        spellings, self._spellings = self._spellings, {}  # A key is a value of a row, and not of a group.
        bound = output.bound if output else self.bind_value(node)
        self._spellings = spellings
        key = self._add_group_key(bound) if bound else node
        return node if output and bound and key is bound.syntax else key

    def _add_group_key(self, bound: Bound) -> Node:
        identity = get_identity(bound.value)
        self._group_identities.add(identity)
        if not (key := find_key(self._state, bound, is_ordered=False)):
            return bound.syntax
        spelling = self._state.build_syntax("min($1)", bound.syntax)
        self._spellings[identity] = Bound(create_result(bound.value.type, bound.value), spelling)
        return key.syntax

    def _find_having_alias(self, node: Node) -> Node | None:
        """Outside of aggregates, an alias hides a column of its name, unless that is a key."""
        if _is_call(node):
            return node
        names = node.get("column_names", ())
        output = self._find_output(node) if len(names) == 1 else None
        column = self._state.scope.find_column(names) if output else None
        if not (output and column and isinstance(column.value, Scalar) and output.bound):
            return None
        is_typed = column.value.source_type or output.bound.value.source_type
        if not is_typed or get_identity(column.value) in self._group_identities:
            return None
        reference = self._state.create_reference(output.bound)
        self._relevance.typed_names.update(reference["column_names"])
        return reference
