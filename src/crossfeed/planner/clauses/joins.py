"""Binds the joins of a `FROM` clause.

A subquery's select list is substituted wherever it is used, so the plan evaluates it as late as possible. On
the padded side of an outer join that would turn `SELECT 1` or `coalesce(x, 0)` into a value for unmatched
rows too, so such expressions are guarded by a column that is NULL exactly where the row is unmatched.

A right join is a left join with its sides swapped. A full join is a left join, united with the right side's
unmatched rows.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

from crossfeed.model.errors import ConfigError
from crossfeed.planner.clauses.as_of import bind_as_of_join
from crossfeed.planner.clauses.derived import (
    build_as_of_match,
    build_equalities,
    build_left_join,
    build_union,
    check_correlation,
)
from crossfeed.planner.clauses.grouping import is_scalar
from crossfeed.planner.clauses.select import bind_unnest
from crossfeed.planner.clauses.state import Bound, Query, QueryState
from crossfeed.planner.logical import Block, LeftJoin, Predicate
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scalar import Scalar, compose_scalar, guard_scalar
from crossfeed.planner.scope import Scope, ScopeColumn
from crossfeed.planner.source_types.rewriter import ExpressionRewriter
from crossfeed.planner.syntax import (
    Node,
    build_column_reference,
    build_refusal,
    join_conjuncts,
    split_conjuncts,
)


@dataclass(frozen=True)
class FromItem:
    """A table, view, subquery or join. `stub` is an empty relation with the same names and columns."""

    block: Block
    scope: Scope
    stub: Node
    syntax: Node
    is_single_row: bool = False


BindLateral = Callable[[FromItem], tuple[FromItem, Query]]
"""Binds a subquery in `FROM` that refers to the tables before it."""


@dataclass(frozen=True)
class UnboundJoin:
    """`right` is None if it is an `unnest`, whose argument refers to `left`."""

    node: Node
    left: "UnboundJoin | FromItem"
    right: "UnboundJoin | FromItem | BindLateral | None"

    @property
    def stub(self) -> Node | None:
        """It is None if the columns of a lateral subquery are not known yet."""
        right = None if callable(self.right) else self.right.stub if self.right else self.node["right"]
        return self.node | {"left": left, "right": right} if right and (left := self.left.stub) else None


class JoinBinder:
    def __init__(self, sandbox: Sandbox, rewriter: ExpressionRewriter) -> None:
        self._sandbox = sandbox
        self._rewriter = rewriter

    def bind_joins(self, join: UnboundJoin | FromItem, outer: Scope | None) -> FromItem:
        if isinstance(join, FromItem):
            return join
        node, left = join.node, self.bind_joins(join.left, outer)
        if join.right is None:
            return self._bind_unnest(join, left, outer)
        if callable(join.right):
            right, lateral = join.right(left)
            if lateral.as_of:
                left = replace(left, block=Block((build_as_of_match(left.block, lateral.as_of),)))
        else:
            scope = Scope(left.scope.columns, outer) if node["is_implicit"] else None
            right, lateral = self.bind_joins(join.right, scope), None
        product = Block(left.block.scans + right.block.scans, left.block.steps + right.block.steps)
        state = QueryState(
            product, Scope(left.scope.columns + right.scope.columns, outer), self._sandbox, self._rewriter
        )
        if node["condition"] and not is_scalar(node["condition"]):
            raise build_refusal("a subquery in ON", "Move it to WHERE, or into a subquery in FROM.")
        using_names = _get_using_names(node, left.scope, right.scope)
        using = [(_bind_column(left.scope, name), _bind_column(right.scope, name)) for name in using_names]
        bound = [*map(state.bind_predicate, split_conjuncts(node["condition"]))]
        is_as_of, kind = node["ref_type"] == "ASOF", node["join_type"]
        bound += [state.bind_equality(*pair) for pair in (using[:-1] if is_as_of else using)]
        if is_as_of:
            if using:
                bound.append(
                    state.bind_predicate(
                        state.build_syntax("$1 >= $2", *map(state.create_reference, using[-1]))
                    )
                )
            right_state = QueryState(right.block, right.scope, self._sandbox, self._rewriter)
            left_block, bound = bind_as_of_join(left.block, right_state, bound)
            left, right = replace(left, block=left_block), replace(right, block=right_state.block)
        predicates = tuple(predicate for predicate, _ in bound)
        is_padding_right = False
        if lateral:
            is_padding_right = _check_lateral_join(node, lateral, predicates)
            predicates = (*build_equalities(lateral.correlation, right.block), *predicates)

        stub = node | {"left": left.stub, "right": right.stub}
        syntax = node | {"left": left.syntax, "right": right.syntax}
        merges_values = using and kind in ("RIGHT", "FULL")
        if merges_values and any(item.value.source_type for pair in using for item in pair):
            raise build_refusal(
                f"{kind} JOIN with USING on a column of a PostgreSQL type such as citext", "Use ON."
            )
        if bound and not merges_values:
            condition = join_conjuncts([conjunct for _, conjunct in bound])
            syntax |= {
                "condition": condition,
                "ref_type": "ASOF" if is_as_of else "REGULAR",
                "using_columns": [],
            }

        left_scope = (
            _guard_values(left, predicates if kind == "RIGHT" else ())
            if kind in ("RIGHT", "FULL")
            else left.scope
        )
        right_scope = (
            _guard_values(right, predicates if kind == "LEFT" else ())
            if kind in ("LEFT", "FULL") and not is_padding_right
            else right.scope
        )
        if merges_values:
            left_scope = _merge_values(state, left_scope, right_scope, using_names, kind)
        columns = left_scope.columns + right_scope.merge_columns(using_names).columns
        if lateral and is_padding_right:
            block = build_left_join(left.block, right.block, lateral.correlation)
            block = block.add_steps(*predicates[len(lateral.correlation) :])
        else:
            block = _join_blocks(kind, left, right, predicates)
        return FromItem(block, Scope(columns), stub, syntax)

    def _bind_unnest(self, join: UnboundJoin, left: FromItem, outer: Scope | None) -> FromItem:
        node, table = join.node, join.node["right"]
        condition = self._sandbox.format_expression(node["condition"]) if node["condition"] else "true"
        has_names = node["using_columns"] or node["ref_type"] == "NATURAL"
        if condition != "true" or has_names or node["join_type"] not in ("INNER", "LEFT"):
            raise build_refusal("this join to UNNEST", "Use a comma, CROSS JOIN or LEFT JOIN ... ON true.")
        state = QueryState(left.block, Scope(left.scope.columns, outer), self._sandbox, self._rewriter)
        element, number = bind_unnest(state, table["function"], keeps_empty=node["join_type"] == "LEFT")
        example = table | {"function": state.build_syntax(f"unnest(CAST([] AS {element.value.type}[]))")}
        query = self._sandbox.parse_query("SELECT *") | {"from_table": example}
        names = [column.name for column in self._sandbox.describe_query(self._sandbox.format_query(query))]
        values = [element.value, number][: 1 + (table["with_ordinality"] == "WITH_ORDINALITY")]
        qualifier = ((table["alias"] or "unnest").lower(),)
        columns = (ScopeColumn(qualifier, name, value) for name, value in zip(names, values, strict=True))
        syntax = node | {"left": left.syntax, "right": table | {"function": element.syntax}}
        return FromItem(
            state.block, Scope((*left.scope.columns, *columns)), node | {"left": left.stub}, syntax
        )


def _check_lateral_join(join: Node, query: Query, predicates: Sequence[Predicate]) -> bool:
    """Return whether the subquery `query` has a row for each left row, also for one without a match."""
    if join["join_type"] not in ("INNER", "LEFT") or join["ref_type"] == "ASOF":
        raise build_refusal("a LATERAL subquery in a RIGHT, FULL or ASOF join")
    is_always_true = all(item.condition.format_sql(str).strip("()") == "true" for item in predicates)
    if query.is_single_row and join["join_type"] == "LEFT" and not is_always_true:
        raise build_refusal("LEFT JOIN LATERAL to an aggregate with a condition other than ON true")
    return query.is_single_row


def _join_blocks(
    kind: str, left_item: FromItem, right_item: FromItem, predicates: tuple[Predicate, ...]
) -> Block:
    left, right = left_item.block, right_item.block
    if kind == "INNER":
        if not any(predicate.keys for predicate in predicates):
            if right_item.is_single_row:
                return build_left_join(left, right, []).add_steps(*predicates)
            if left_item.is_single_row:
                return build_left_join(right, left, []).add_steps(*predicates)
        return Block(left.scans + right.scans, left.steps + right.steps + predicates)
    check_correlation(right if kind == "LEFT" else left, [])
    left_join, right_join = (
        left.add_steps(LeftJoin(right, predicates)),
        right.add_steps(LeftJoin(left, predicates)),
    )
    if kind != "FULL":
        return left_join if kind == "LEFT" else right_join
    is_unmatched = compose_scalar("BOOLEAN", "(", _choose_match_indicator(left, predicates), " IS NULL)")
    unmatched = right_join.add_steps(Predicate(is_unmatched, frozenset(left.scans + right.scans)))
    variables, padded = left_join.list_variables(), left.variables
    values = list(map(Scalar.from_variable, variables))
    padded_values = [
        Scalar((f"CAST(NULL AS {v.type})",), v.type) if v.variable in padded else v for v in values
    ]
    return Block((build_union([(left_join, values), (unmatched, padded_values)], variables),))


def _guard_values(item: FromItem, predicates: Sequence[Predicate]) -> Scope:
    is_matched = compose_scalar("BOOLEAN", _choose_match_indicator(item.block, predicates), " IS NOT NULL")
    variables = item.block.variables
    return item.scope.map_values(lambda v: v if v.variable in variables else guard_scalar(is_matched, v))


def _choose_match_indicator(block: Block, predicates: Sequence[Predicate]) -> Scalar:
    """Return a column of `block` that is not NULL in any row that matches `predicates`."""
    variables = block.variables
    keys = [key for predicate in predicates for key in predicate.keys or () if key.variable in variables]
    return keys[0] if keys else Scalar.from_variable(block.scans[0].indicator)


def _merge_values(state: QueryState, left: Scope, right: Scope, names: Sequence[str], kind: str) -> Scope:
    """Return `left` with a column that has the value of either side, before each one that `USING` names."""
    columns = []
    for column in left.columns:
        if any(column.matches_name([name]) for name in names):
            operands = (_bind_column(scope, column.name) for scope in (left, right))
            value = state.bind_template("$2" if kind == "RIGHT" else "coalesce($1, $2)", *operands).value
            columns.append(ScopeColumn((), column.name, value))
            column = replace(column, is_merged=True)
        columns.append(column)
    return Scope(tuple(columns))


def _get_using_names(join: Node, left: Scope, right: Scope) -> list[str]:
    if join["ref_type"] != "NATURAL":
        return list(join["using_columns"])
    right_names = {column.name.lower() for column in right.columns}
    return list(dict.fromkeys(c.name.lower() for c in left.columns if c.name.lower() in right_names))


def _bind_column(scope: Scope, name: str) -> Bound:
    if (column := scope.find_column([name])) is None:
        raise ConfigError(f'the column "{name}" of USING does not exist on both sides of the join')
    return Bound(column.get_scalar(), build_column_reference(*column.path))
