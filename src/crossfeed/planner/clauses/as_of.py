"""Lowers `ASOF JOIN`, and subqueries that are correlated by one inequality, so that no pairs are stored.

An `AsOfMatch` gives each left row the nearest right time that passes the inequality. What remains is an
equality on that time. That is all that `ORDER BY time DESC LIMIT 1`, `max(time)` and `EXISTS` need. Other
aggregates are first computed as running ones over the right rows, and are then read at that time.
"""

import re
from collections.abc import Callable, Sequence, Set
from dataclasses import replace

from crossfeed.model.errors import ConfigError
from crossfeed.model.operations import Reach
from crossfeed.planner.clauses.aggregate_calls import (
    CallTemplate,
    FrameAggregates,
    bind_call,
    format_direction,
)
from crossfeed.planner.clauses.derived import (
    DerivedCall,
    build_as_of_match,
    build_equalities,
    build_top_rows,
    build_window,
)
from crossfeed.planner.clauses.grouping import check_own_columns, get_identity, is_aggregate, is_scalar
from crossfeed.planner.clauses.state import Bound, QueryState, iterate_expression, transform_expression
from crossfeed.planner.clauses.subqueries import KeyPairs, format_key, split_correlated
from crossfeed.planner.clauses.ties import bind_tie_breaker, is_identified_by
from crossfeed.planner.join_keys import may_fail_despite_try
from crossfeed.planner.logical import AsOfRequest, Block, Predicate
from crossfeed.planner.restrictions import SUPPORTED_AGGREGATES
from crossfeed.planner.scalar import Scalar, Variable, cast_scalar, compose_scalar
from crossfeed.planner.source_types.terms import list_operands
from crossfeed.planner.syntax import Node, build_refusal

MATCHES_SUBQUERIES = True
"""Without it, subqueries test all pairs. Tests compare the two."""

_RUNNING_FUNCTIONS = ("count", "sum", "avg", "min", "max")
_ORDERED_FAMILIES = (
    r"U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL\([\d,]+\)|FLOAT|DOUBLE",
    "DATE|TIMESTAMP[A-Z_ ]*",
)
"""A cast within one of these patterns keeps the order. Others may not, as from `TIMESTAMP` to `TIME`."""


def find_correlated_match(block: Block, enclosing: Block, read: Set[Variable]) -> AsOfRequest | None:
    """Return the match if `block` refers to `enclosing` by equalities and one inequality alone.

    `read` are the variables that the subquery's clauses after `WHERE` read.
    """
    rest, correlated = split_correlated(block)
    variables = enclosing.variables
    if not MATCHES_SUBQUERIES or split_correlated(enclosing)[1] or not variables.isdisjoint(read):
        return None
    if any(may_fail_despite_try(item.condition) for item in correlated):
        return None
    return _find_match(correlated, variables, rest)


def list_match_pairs(match: AsOfRequest) -> KeyPairs:
    """Return the keys that join the result of `match` to its right rows. A later time can be NULL."""
    first, *others = (
        (replace(Scalar.from_variable(result), is_fallible=left.is_fallible, fails_rarely=True), right)
        for result, (left, right) in zip(match.results, match.times, strict=True)
    )
    return (*match.pairs, first, *((_format_time(left), _format_time(right)) for left, right in others))


def has_only_aggregates(select: Node, items: Sequence[Node]) -> bool:
    """Return whether `select` aggregates all of its rows, by functions that can run along them."""
    parts = [part for item in items for part in iterate_expression(item)]
    calls = list(filter(is_aggregate, parts))
    has_clauses = any(select[name] for name in ("group_sets", "group_expressions", "having", "qualify"))
    outer_parts = (transform_expression(item, lambda n: _NULL if is_aggregate(n) else None) for item in items)
    return (
        bool(calls)
        and not has_clauses
        and all(is_scalar(part) and not _reads_column(part) for part in outer_parts)
        and all(is_scalar(operand) for call in calls for operand in list_operands(call))
        and all(_get_name(call) in _RUNNING_FUNCTIONS and not call["distinct"] for call in calls)
    )


def needs_only_nearest(state: QueryState, select: Node, items: Sequence[Node], match: AsOfRequest) -> bool:
    """Return whether the result of `select` is the same over only the rows that have the nearest time."""
    times = [right for _, right in match.times]

    def is_time(node: Node, time: Scalar) -> bool:
        try:
            value = state.bind_value(node).value
        except ConfigError:
            return False
        if any(
            re.fullmatch(item, value.type) and re.fullmatch(item, time.type) for item in _ORDERED_FAMILIES
        ):
            return get_identity(time) in map(get_identity, (value, cast_scalar(value, time.type)))
        return get_identity(time) == get_identity(value)

    parts = [part for item in items for part in iterate_expression(item)]
    if has_only_aggregates(select, items):
        return all(
            _get_name(call) == ("min" if match.is_forward else "max")
            and len(operands := list_operands(call)) == 1
            and is_time(operands[0], times[0])
            for call in filter(is_aggregate, parts)
        )
    qualify = select["qualify"]
    if select["group_sets"] or select["having"] or not (qualify and select["modifiers"]):
        return False
    window, bounds = qualify["input"], (qualify[side]["literal"]["text"] for side in ("lower", "upper"))
    keys = [item["expression"] for item in window["orders"]]
    if [*bounds] != ["1", "1"] or window["partitions"] or not all(map(is_scalar, [*items, *keys])):
        return False
    directions = [format_direction(item) for item in window["orders"]]
    return (
        len(times) == 1
        and directions[0].startswith("ASC" if match.is_forward else "DESC")
        and is_time(keys[0], times[0])
    )


def bind_as_of_join(
    left: Block, right: QueryState, conditions: Sequence[tuple[Predicate, Node]]
) -> tuple[Block, list[tuple[Predicate, Node]]]:
    """Return the left side and the conditions of an equivalent plain join. `right` loses its ties."""
    match = _find_match([predicate for predicate, _ in conditions], left.variables, right.block)
    if match is None or len(match.times) > 1:
        raise build_refusal(
            "an ASOF JOIN with other conditions than equalities and one inequality between its sides",
            "Compare numbers, dates or timestamps by the inequality, and filter the sides in subqueries.",
        )
    pairs = list_match_pairs(match)
    keys, tie_breaker = [key for _, key in pairs], None
    if not is_identified_by(right.block, keys):
        tie_breaker = bind_tie_breaker(right, keys, None)
        order = [(tie_breaker.value, "ASC NULLS LAST")] if tie_breaker else []
        rows = build_top_rows(right.block, keys, order, right.block.list_variables(), 1, bool(tie_breaker))
        right.block = Block((rows,))
        pairs = tuple(zip((key for key, _ in pairs), _find_stored_keys(right.block, keys), strict=True))
    equalities = [syntax for predicate, syntax in conditions if not predicate.inequality]
    [comparison] = (syntax for predicate, syntax in conditions if predicate.inequality)
    if tie_breaker:
        comparison = _break_ties(right, comparison, match, tie_breaker)
    bound = zip(build_equalities(pairs, right.block), [*equalities, comparison], strict=True)
    return Block((build_as_of_match(left, match),)), list(bound)


class RunningAggregates:
    """Computes the aggregates of a subquery for each time of the right rows of `match`."""

    def __init__(self, state: QueryState, bind_value: Callable[[Node], Bound], match: AsOfRequest) -> None:
        self._state = state
        self._bind_value = bind_value
        self._match = match
        self._calls: dict[DerivedCall, Variable] = {}

    def find_replacement(self, node: Node) -> Node | None:
        if not is_aggregate(node):
            return None
        call = bind_call(self._state, node, self._bind_value)
        check_own_columns(self._state.scope, call.operands)
        return self._state.create_reference(FrameAggregates(self._state, self._add_call).lower_call(call))

    def finish(self) -> tuple[Block, AsOfRequest]:
        """Return one row for each key and time, and the match. The latter reports the errors of both."""
        match = self._match
        direction = "DESC NULLS LAST" if match.is_forward else "ASC NULLS LAST"
        keys, times = ([right for _, right in pairs] for pairs in (match.pairs, match.times))
        order = [(time, direction) for time in times]
        block = Block((build_window(match.right, keys, order, self._calls, reports_errors=False),))
        if not is_identified_by(match.right, [*keys, *times]):
            passed = block.list_variables()
            block = Block((build_top_rows(block, [*keys, *times], [], passed, 1, reports_errors=False),))
        arguments = tuple(argument for call in self._calls for argument in call.arguments)
        return block, replace(match, checked_values=arguments)

    def _add_call(self, template: CallTemplate) -> Bound:
        reach = Reach(None, 0, is_continued=bool(template.continuation))
        call = replace(
            template.build_call(" OVER ({window})"), reach=reach, continuation=template.continuation
        )
        variable = self._calls.setdefault(call, template.create_variable(self._state))
        return template.build_result(self._state, variable)


_NULL: Node = {"class": "CONSTANT", "type": "VALUE_CONSTANT"}


def _get_name(call: Node) -> str:
    return SUPPORTED_AGGREGATES[call["function_name"].lower()]


def _reads_column(node: Node) -> bool:
    return any(part["class"] == "COLUMN_REF" for part in iterate_expression(node))


def _format_time(value: Scalar) -> Scalar:
    """Return a key that also matches for NULL, and is the same for both zeros of a float."""
    if value.type in ("FLOAT", "DOUBLE"):
        value = compose_scalar(value.type, "CASE WHEN isnan(", value, ") THEN 'NaN' ELSE ", value, " + 0 END")
    return format_key(value)


def _find_stored_keys(block: Block, keys: Sequence[Scalar]) -> list[Scalar]:
    """Return the partition key of the ranking `block`, whose expressions are `keys`."""
    stored = dict(zip(dict.fromkeys(keys), block.scans[0].primary_key, strict=True))
    return [Scalar.from_variable(stored[key]) for key in keys]


def _find_match(predicates: Sequence[Predicate], left: Set[Variable], right: Block) -> AsOfRequest | None:
    variables = right.variables

    def is_oriented(left_values: Sequence[Scalar], right_values: Sequence[Scalar]) -> bool:
        return all(left >= set(value.variables) for value in left_values) and all(
            variables.issuperset(value.variables) for value in right_values
        )

    pairs = tuple(
        (outer, inner)
        for predicate in predicates
        if predicate.keys
        for outer, inner in (predicate.keys, predicate.keys[::-1])
        if is_oriented([outer], [inner])
    )
    inequalities = [predicate.inequality for predicate in predicates if predicate.inequality]
    if len(inequalities) != 1 or len(pairs) + 1 != len(predicates):
        return None
    [inequality] = inequalities
    is_forward = is_oriented(inequality.lesser, inequality.greater)
    sides = (inequality.lesser, inequality.greater)[:: 1 if is_forward else -1]
    if not is_oriented(*sides):
        return None
    results = tuple(Variable("nearest", value.type) for value in sides[0])
    times = tuple(zip(*sides, strict=True))
    return AsOfRequest(right, pairs, times, results, inequality.is_strict, is_forward)


def _break_ties(state: QueryState, comparison: Node, match: AsOfRequest, tie_breaker: Bound) -> Node:
    """Return `comparison` on pairs of a time and a number, so that DuckDB matches the least `tie_breaker`."""
    sign = 1 if match.is_forward else -1
    left_number = sign * (2**64 if match.is_strict else -1)
    template = f"CASE WHEN $1 IS NOT NULL THEN {{'time': CAST($1 AS {match.results[0].type}), 'tie': %s}} END"
    is_left_first = ("LESS" in comparison["type"]) == match.is_forward
    left, right = ("left", "right") if is_left_first else ("right", "left")
    return comparison | {
        left: state.build_syntax(template % f"CAST({left_number} AS HUGEINT)", comparison[left]),
        right: state.build_syntax(
            template % f"{sign} * CAST($2 AS HUGEINT)", comparison[right], tie_breaker.syntax
        ),
    }
