"""What the clauses of one `SELECT` share while they are bound, and the result."""

import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.model.types import SourceType, get_carried_type
from crossfeed.planner.bands import find_bands
from crossfeed.planner.expressions import bind_expression
from crossfeed.planner.join_keys import build_keys, build_ordered_keys
from crossfeed.planner.logical import AsOfRequest, Block, Inequality, Predicate
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scalar import Scalar, cast_scalar
from crossfeed.planner.scope import Scope
from crossfeed.planner.source_types import comparisons, nesting
from crossfeed.planner.source_types.ascii_case import ASCII_TEXT
from crossfeed.planner.source_types.rewriter import ExpressionRewriter
from crossfeed.planner.source_types.terms import Term, TermBuilder, list_operands, map_children
from crossfeed.planner.syntax import Node, build_column_reference, build_refusal, split_conjuncts

NULL_TYPE = '"NULL"'
_FLOAT_PATTERN = re.compile(r"\b(FLOAT|DOUBLE)\b")


@dataclass(frozen=True)
class Query:
    """The expressions `outputs`, with their column names, over the rows of `block`.

    Attributes:
        syntax: The same query for DuckDB, with views inlined and the expressions on source types rewritten.
        stub: The query as it was written, over empty tables.
        correlation: For a subquery, pairs of equal keys: one of the enclosing query, and one of `block`.
        is_single_row: Whether it aggregates all rows into one. Its outputs are then also right for the
            padding of a left join, which stands for no rows.
        as_of: The match that the enclosing query's rows need first, since `correlation` reads its result.
    """

    block: Block
    outputs: tuple[tuple[str, Scalar], ...]
    syntax: Node
    stub: Node
    correlation: tuple[tuple[Scalar, Scalar], ...] = ()
    is_single_row: bool = False
    as_of: AsOfRequest | None = None


class Bound(NamedTuple):
    """An expression as the plan computes it, and as `Query.syntax` has it."""

    value: Scalar
    syntax: Node


def transform_expression(node: Node, find_replacement: Callable[[Node], Node | None]) -> Node:
    """Replace the outermost parts of `node` that have a replacement, except within subqueries."""
    if replacement := find_replacement(node):
        return replacement | {"alias": node["alias"]}
    if node["class"] == "SUBQUERY":
        return node | {"child": node["child"] and transform_expression(node["child"], find_replacement)}
    return map_children(node, lambda child: transform_expression(child, find_replacement))


def iterate_expression(node: Node) -> Iterator[Node]:
    """Yield `node` and its parts, except those within subqueries."""
    yield node
    for child in filter(None, [node["child"]]) if node["class"] == "SUBQUERY" else list_operands(node):
        yield from iterate_expression(child)


class QueryState:
    """The rows so far, and their names.

    An aggregate, a window, an `unnest` or a subquery extends `block`, and is replaced in its expression by a
    hidden name for the result. What remains is an ordinary scalar expression.
    """

    def __init__(self, block: Block, scope: Scope, sandbox: Sandbox, rewriter: ExpressionRewriter) -> None:
        self.block = block
        self.scope = scope
        self.sandbox = sandbox
        self.rewriter = rewriter
        self._hidden: dict[str, Bound] = {}

    def set_scope(self, scope: Scope) -> None:
        self.scope = replace(scope, aliases={name: bound.value for name, bound in self._hidden.items()})

    def create_reference(self, bound: Bound) -> Node:
        name = f"{HIDDEN_COLUMN_PREFIX}value_{len(self._hidden)}"
        self._hidden[name], self.scope.aliases[name] = bound, bound.value
        return build_column_reference(name)

    def bind_value(self, node: Node) -> Bound:
        return self._bind_term(self.rewriter.rewrite_expression(node, self.scope))

    def bind_predicate(self, node: Node, is_condition: bool = True) -> tuple[Predicate, Node]:
        """Return the conjunct `node`, and its syntax. `is_condition` allows NULL in place of false."""
        node = self.rewriter.rewrite_expression(node, self.scope, is_condition).node
        condition, syntax = self._bind_term(Term(node))
        if condition.type != "BOOLEAN":
            condition = cast_scalar(condition, "BOOLEAN", is_fallible=True)
        keys = None
        if node["type"] == "COMPARE_EQUAL":
            left, right = (
                bind_expression(node[side], self.scope, self.sandbox) for side in ("left", "right")
            )
            keys = build_keys(left, right, self.sandbox)
            for side, operand, key in zip(("left", "right"), (left, right), keys or (), strict=False):
                if operand.type == "VARCHAR" != key.type:  # `verify` can suppress only an explicit cast.
                    syntax[side] = self.build_syntax(f"CAST($1 AS {key.type})", syntax[side])
        bands = find_bands(node, lambda part: bind_expression(part, self.scope, self.sandbox), self.sandbox)
        return Predicate(
            condition, frozenset(self.block.scans), keys, self._find_inequality(node), bands
        ), syntax

    def _find_inequality(self, node: Node) -> Inequality | None:
        """Recognize `a < b` and `a < b OR (a = b AND c <= d)` between columns, in any direction."""
        if node["type"] == "CONJUNCTION_OR" and len(node["children"]) == 2:
            first, others = sorted(map(split_conjuncts, node["children"]), key=len)
            if len(first) > 1 or len(others) != 2:
                return None
            equality, rest = sorted(others, key=lambda item: item["type"] != "COMPARE_EQUAL")
            head, tail = self._find_inequality(first[0]), self._find_inequality(rest)
            if not (head and tail and head.is_strict and equality["type"] == "COMPARE_EQUAL"):
                return None
            if {*(self._bind_ordered_keys(equality) or ())} != {*head.lesser, *head.greater}:
                return None
            return Inequality(head.lesser + tail.lesser, head.greater + tail.greater, tail.is_strict)
        if not node["type"].startswith(("COMPARE_LESSTHAN", "COMPARE_GREATERTHAN")):
            return None
        if not (keys := self._bind_ordered_keys(node)):
            return None
        lesser, greater = keys if "LESS" in node["type"] else keys[::-1]
        return Inequality((lesser,), (greater,), is_strict=node["type"].endswith("THAN"))

    def _bind_ordered_keys(self, comparison: Node) -> tuple[Scalar, Scalar] | None:
        left, right = (bind_expression(comparison[s], self.scope, self.sandbox) for s in ("left", "right"))
        return build_ordered_keys(left, right, self.sandbox)

    def bind_equality(self, left: Bound, right: Bound) -> tuple[Predicate, Node]:
        return self.bind_predicate(self.build_syntax("$1 = $2", *map(self.create_reference, (left, right))))

    def bind_membership_test(self, operand: Bound, member: Bound) -> tuple[Predicate, Node]:
        """Return `operand = member` with its sides in that order, and NULL only where one of them is."""
        is_literal = operand.syntax["class"] == "CONSTANT"  # It takes the source type of `member`.
        left = operand.syntax if is_literal else self.create_reference(operand)
        equality = self.build_syntax("$1 = $2", left, self.create_reference(member))
        return self.bind_predicate(equality, is_condition=False)

    def bind_template(self, template: str, *operands: Bound, source_type: SourceType | None = None) -> Bound:
        """Bind SQL in which `$1` is the first of `operands`, and in which source types have no effect."""
        node = self.build_syntax(template, *map(self.create_reference, operands))
        return self._bind_term(Term(node, source_type))

    def build_syntax(self, template: str, *operands: Node) -> Node:
        return TermBuilder(self.scope, self.sandbox).build_term(template, *map(Term, operands)).node

    def bind_key(self, bound: Bound, is_ordered: bool) -> Bound:
        """Return a value whose stored bytes are equal, or which sorts, as `bound` does."""
        if bound.value.is_collated and "VARCHAR" in bound.value.type:
            raise build_refusal("grouping or sorting by text with COLLATE", "Use a function such as lower().")
        if bound.value.source_type:
            self.rewriter.has_source_types = True
            term = self.rewriter.rewrite_expression(self.create_reference(bound), self.scope)
            if isinstance(term.source_type, nesting.NestedType):
                if bound.value.type != "VARCHAR":
                    raise build_refusal(
                        "grouping or sorting by a struct or a computed list of a PostgreSQL type "
                        "such as citext",
                        "Use its fields as separate keys.",
                    )
                nesting.check_comparison([term], is_ordered)
                return bound
            [key] = comparisons.build_keys(self.rewriter.create_builder(self.scope), [term], is_ordered)
            return self._bind_term(key)
        sql_type = bound.value.type
        # A float within text has two forms of zero and of NaN.
        has_float_text = _FLOAT_PATTERN.search(sql_type) and "VARCHAR" in get_carried_type(sql_type)
        if is_ordered or not ("INTERVAL" in sql_type or has_float_text):
            return bound
        if sql_type != "INTERVAL":
            raise build_refusal(f"grouping by the type {sql_type}", "Use its fields as separate keys.")
        return self.bind_template("normalized_interval($1)", bound)

    def restore_syntax(self, node: Node) -> Node:
        names: Sequence[str] = node.get("column_names", ())
        if names and names[0] in self._hidden:
            return self._hidden[names[0]].syntax | {"alias": ""}
        return map_children(node, self.restore_syntax) | {"alias": ""}

    def _bind_term(self, term: Term) -> Bound:
        value = bind_expression(term.node, self.scope, self.sandbox)
        is_ascii = term.is_ascii_cased and term.source_type in (None, comparisons.BINARY_COLLATION)
        source_type = ASCII_TEXT if is_ascii else term.source_type
        value = replace(value, source_type=source_type, is_varchar=term.is_varchar)
        return Bound(value, self.restore_syntax(term.node))
