"""Lowers subqueries in expressions to left joins with aggregates.

A subquery is computed for all rows of the enclosing query at once, grouped by its correlation keys. `EXISTS`
is then a match among the distinct keys, and `NOT EXISTS` the lack of one.

If all correlated conditions are equalities, they are the keys. Otherwise the subquery is joined to the
*domain*, which is the distinct values of the enclosing query's columns that it reads, and those values are
the keys. For a condition on the enclosing row alone, the domain has the result instead of the columns.
"""

from collections.abc import Mapping, Sequence, Set
from dataclasses import replace

import msgspec

from crossfeed.model.operations import TopRows
from crossfeed.model.sql_functions import has_lazy_call
from crossfeed.planner.clauses.derived import (
    TRUE,
    Call,
    build_aggregate,
    build_left_join,
    create_variable,
)
from crossfeed.planner.clauses.state import Bound, Query, QueryState
from crossfeed.planner.join_keys import may_fail_despite_try, may_parse_text
from crossfeed.planner.logical import Applied, Block, Predicate
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar, conjoin_scalars, guard_scalar
from crossfeed.planner.source_types.terms import format_parameters
from crossfeed.planner.syntax import Node, build_refusal

KeyPairs = tuple[tuple[Scalar, Scalar], ...]


def decorrelate_block(
    block: Block, enclosing: Block, output_variables: Set[Variable]
) -> tuple[Block, KeyPairs]:
    """Return `block` without its references to `enclosing`, and its `Query.correlation`.

    `output_variables` include those that the clauses after `WHERE` read.
    """
    rest, correlated = split_correlated(block)
    variables = block.variables
    pairs = tuple(
        (outer, inner)
        for predicate in correlated
        if predicate.keys
        for outer, inner in (predicate.keys, predicate.keys[::-1])
        if variables.isdisjoint(outer.variables) and variables.issuperset(inner.variables)
    )
    if len(pairs) == len(correlated):
        return rest, pairs
    outer_only = [item for item in correlated if variables.isdisjoint(item.condition.variables)]
    others = (item for item in block.list_predicates() if item not in outer_only)
    required = {*output_variables, *(variable for item in others for variable in item.condition.variables)}
    values: dict[Variable, Scalar] = {}
    steps = list(block.steps)
    for predicate in correlated:
        condition = predicate.condition
        if required.issuperset(condition.variables) or may_fail_despite_try(condition):
            read = [variable for variable in condition.variables if variable not in variables]
        else:
            read = [variable for variable in condition.variables if variable in required]
            steps[steps.index(predicate)] = Predicate(
                _precompute_condition(condition, values), predicate.scope
            )
        values |= {variable: Scalar.from_variable(variable) for variable in read}
    plain = {outer.variable for outer, _ in pairs if outer.type not in ("FLOAT", "DOUBLE")}
    keys = tuple(
        (value, value)
        if variable in plain
        else (format_key(value), format_key(Scalar.from_variable(variable)))
        for variable, value in values.items()
    )
    values |= {Variable("key", key.type): key for key, _ in keys if not key.variable}
    domain = build_aggregate(split_correlated(enclosing)[0], values, {})
    compared = enclosing.variables.intersection(values) - {outer.variable for outer, _ in pairs}
    domain = replace(domain, is_repeating_domain=bool(compared))
    return Block((*block.scans, domain), tuple(steps)), keys


def _precompute_condition(condition: Scalar, values: dict[Variable, Scalar]) -> Scalar:
    """Return the equivalent of `condition` over new columns of the domain, which are added to `values`.

    Only a row for which it fails keeps its arguments, so that it fails again exactly where it is needed.
    """
    result, is_true = Variable("condition", "BOOLEAN"), compose_scalar("BOOLEAN", "(", condition, " IS TRUE)")
    if not condition.is_fallible:
        values[result] = is_true
        return Scalar.from_variable(result)
    values[result] = _catch_failure(is_true)
    has_failed = compose_scalar("BOOLEAN", "(", values[result], " IS NULL)")
    arguments = {variable: Variable("argument", variable.type) for variable in condition.variables}
    values |= {new: guard_scalar(has_failed, Scalar.from_variable(old)) for old, new in arguments.items()}
    repeated = condition.substitute_variables(arguments)
    return compose_scalar("BOOLEAN", "COALESCE(", Scalar.from_variable(result), ", ", repeated, ")")


def format_key(value: Scalar) -> Scalar:
    """Unlike the value, the text of a list matches for NULL, and tells -0.0 from 0.0."""
    return compose_scalar("VARCHAR", "CAST([CAST(", value, " AS VARCHAR)] AS VARCHAR)")


def guard_correlation(query: Query, conditions: Sequence[Scalar]) -> Query:
    """Return `query` for a reader that needs it only where `conditions` hold. Its key is NULL elsewhere."""
    return replace(query, correlation=_guard_outer_keys(query.correlation, conditions))


def _guard_outer_keys(pairs: KeyPairs, conditions: Sequence[Scalar]) -> KeyPairs:
    """Evaluate `conditions` in order, since each one protects the error cells that later ones read.

    Trailing fallible conditions protect none, and are omitted.
    """
    count = max((number for number, item in enumerate(conditions, 1) if not item.is_fallible), default=0)
    guard = conjoin_scalars([replace(item, is_fallible=True) for item in conditions[:count]])
    return tuple(
        (guard_scalar(guard, outer) if outer.is_fallible else outer, inner) for outer, inner in pairs
    )


def add_infallible_copy(block: Block, predicate: Predicate) -> Block:
    """Let `predicate` protect earlier fallible steps, by a copy that keeps the rows on which it fails."""
    condition = predicate.condition
    if not (condition.is_fallible and block.variables.issuperset(condition.variables)):
        return block
    copy = compose_scalar("BOOLEAN", "coalesce(TRY(", condition, " IS TRUE), true)")
    # With an empty scope, no filter waits for it. It drops the rows that carry their errors instead.
    return block.add_steps(Predicate(replace(copy, is_fallible=False), frozenset()))


def bind_exists(state: QueryState, query: Query) -> Scalar:
    return TRUE if query.is_single_row else _join_matches(state, query.block, query.correlation)


def bind_scalar_subquery(state: QueryState, query: Query) -> Scalar:
    if len(query.outputs) > 1:
        raise build_refusal("a scalar subquery with several columns")
    [(_, value)] = query.outputs
    if query.is_single_row:
        state.block = build_left_join(state.block, query.block, query.correlation)
        return value
    count, first = Variable("count", "BIGINT"), create_variable(value, "value")
    calls = {Call("count"): count, Call("value", (value,)): first}
    _join_groups(state, _defer_ranking_errors(query), query.correlation, calls)
    row_count = Scalar.from_variable(count)
    failure = compose_scalar(
        "BOOLEAN", "CAST('a scalar subquery returned ' || ", row_count, " || ' rows' AS BOOLEAN)"
    )
    check = compose_scalar(
        "BOOLEAN", "CASE WHEN ", row_count, " > 1 THEN ", failure, " ELSE true END", is_fallible=True
    )
    result = compose_scalar(value.type, "CASE WHEN ", check, " THEN ", Scalar.from_variable(first), " END")
    return replace(result, source_type=value.source_type, is_varchar=value.is_varchar)


def bind_membership(
    state: QueryState, operands: Sequence[Bound], query: Query, is_condition: bool, guards: Sequence[Scalar]
) -> Scalar:
    """Bind `operands IN query` for the rows that pass `guards`. `is_condition` allows false for NULL."""
    values = [value for _, value in query.outputs]
    if len(operands) != len(values) or (len(values) > 1 and (query.is_single_row or not is_condition)):
        raise build_refusal("IN with several columns, other than as a condition by itself,", "Use EXISTS.")
    predicates = [
        state.bind_membership_test(operand, Bound(value, operand.syntax))[0]
        for operand, value in zip(operands, values, strict=True)
    ]
    if query.is_single_row:
        bind_scalar_subquery(state, query)
        return predicates[0].condition
    pairs = tuple(predicate.keys for predicate in predicates if predicate.keys)
    if len(pairs) < len(predicates):
        raise build_refusal(
            "IN with a subquery on a constant, or on a type that cannot be a join key,", "Use EXISTS."
        )
    has_match = _join_matches(state, query.block, query.correlation + _guard_outer_keys(pairs, guards))
    if is_condition:
        return has_match
    [(operand, value)] = pairs
    is_null = Predicate(compose_scalar("BOOLEAN", "(", value, " IS NULL)"), frozenset(query.block.scans))
    has_rows = _join_groups(state, query.block, query.correlation, {})
    has_null = _join_groups(state, query.block.add_steps(is_null), query.correlation, {})
    is_unknown = compose_scalar("BOOLEAN", has_null, " OR (", has_rows, " AND ", operand, " IS NULL)")
    return compose_scalar(
        "BOOLEAN", "CASE WHEN ", has_match, " THEN true WHEN ", is_unknown, " THEN NULL ELSE false END"
    )


def rewrite_membership(state: QueryState, operands: Sequence[Bound], query: Query) -> tuple[Node, Node]:
    """Return the syntax of both sides of `operands IN query`, with the comparison keys of source types."""
    lefts, rights = [], []
    for operand, (_, value), item in zip(operands, query.outputs, query.syntax["select_list"], strict=True):
        _, equality = state.bind_membership_test(operand, Bound(value, item))
        lefts.append(equality["left"])
        rights.append(equality["right"])
    row = state.build_syntax(f"({format_parameters(len(lefts))})", *lefts)
    return row, query.syntax | {"select_list": rights}


def _defer_ranking_errors(query: Query) -> Block:
    """Return the block of `query`. If it is a correlated `LIMIT 1`, each group's row carries its errors."""
    match query.block:
        case Block([Applied(operation=TopRows() as operation) as rows], [Predicate(condition)]):
            sql = condition.format_sql(lambda variable: "x" if variable is rows.indicator else "y")
            if query.correlation and sql == "(x BETWEEN 1 AND 1)":
                rows = replace(rows, operation=msgspec.structs.replace(operation, defers_errors=True))
                return Block((rows,), query.block.steps)
    return query.block


def _join_matches(state: QueryState, block: Block, pairs: KeyPairs) -> Scalar:
    """Return whether a row has a match in `block` by `pairs`.

    An error in a group's key would block the view. So an inner key that parses text is NULL where it fails,
    and those rows are grouped again by the other keys. The result is an error where such a group matches.
    """
    parsed = [inner for _, inner in pairs if may_parse_text(inner) and _can_catch_failure(inner)]
    other_pairs = tuple(pair for pair in pairs if pair[1] not in parsed)
    if not (parsed and other_pairs):
        return _join_groups(state, block, pairs, {})
    caught = {inner: _catch_failure(inner) for inner in parsed}
    result = _join_groups(
        state, block, tuple((outer, caught.get(inner, inner)) for outer, inner in pairs), {}
    )
    for inner in caught:
        is_null = _catch_failure(compose_scalar("BOOLEAN", "(", inner, " IS NULL)"))
        has_failed = Predicate(compose_scalar("BOOLEAN", "(", is_null, " IS NULL)"), frozenset(block.scans))
        count = Variable("count", "BIGINT")
        _join_groups(state, block.add_steps(has_failed), other_pairs, {Call("count", (inner,)): count})
        error = Scalar.from_variable(count)
        result = guard_scalar(compose_scalar("BOOLEAN", "(", error, " IS NULL)"), result)
    return result


def _can_catch_failure(value: Scalar) -> bool:
    """Inside `TRY`, an error cell counts even in a branch that is not taken."""
    return not (may_fail_despite_try(value) or has_lazy_call(value.format_sql(lambda variable: "")))


def _catch_failure(value: Scalar) -> Scalar:
    return replace(compose_scalar(value.type, "TRY(", value, ")"), is_fallible=False)


def _join_groups(state: QueryState, block: Block, pairs: KeyPairs, calls: Mapping[Call, Variable]) -> Scalar:
    """Join the groups of `block` by the inner keys of `pairs`. Return whether a row has a match."""
    keys = {create_variable(inner, "key"): inner for _, inner in pairs}
    groups = build_aggregate(block, keys, calls, is_correlated=bool(pairs))
    joined = [(outer, Scalar.from_variable(key)) for (outer, _), key in zip(pairs, keys, strict=True)]
    state.block = build_left_join(state.block, Block((groups,)), joined)
    return compose_scalar("BOOLEAN", "(", Scalar.from_variable(groups.primary_key[0]), " IS NOT NULL)")


def split_correlated(block: Block) -> tuple[Block, list[Predicate]]:
    variables = block.variables
    predicates = (step for step in block.steps if isinstance(step, Predicate))
    correlated = [item for item in predicates if not variables.issuperset(item.condition.variables)]
    return Block(block.scans, tuple(step for step in block.steps if step not in correlated)), correlated
