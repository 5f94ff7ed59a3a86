"""Gives a join whose sides are within a constant distance of each other an equality on buckets.

    |x - y| <= d   implies   bucket(x) - bucket(y - d) IN (0, 1)   if buckets are at least 2d wide

The rows of `y` are stored once for each of those buckets, so a changed row meets only the rows near it. The
conditions stay, so the buckets only save work. If the join has an equality of its own, the buckets count as
fallible, which makes them `Join.pruning_columns`: an error in one then matters only for a row with a match.
"""

from collections.abc import Sequence
from dataclasses import replace

from crossfeed.planner.bands import MAX_INTEGER, convert_to_integer
from crossfeed.planner.clauses.derived import build_equalities, build_unnest
from crossfeed.planner.logical import Block, Derived, LeftJoin, LogicalView, Predicate, Scan, rewrite_blocks
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar

IS_ENABLED = True
"""Without it, all pairs are tested. Tests compare the two."""

_ROUNDING_MARGIN = 2


def bucket_band_joins(view: LogicalView) -> LogicalView:
    return rewrite_blocks(view, _rewrite_block) if IS_ENABLED else view


def _rewrite_block(block: Block) -> Block:
    if any(isinstance(scan, Derived) and scan.is_driver for scan in block.scans):
        return block
    steps = (_rewrite_left_join(step) if isinstance(step, LeftJoin) else step for step in block.steps)
    block = Block(block.scans, tuple(steps))
    for scan in reversed(block.scans):
        predicates = [step for step in block.steps if isinstance(step, Predicate)]
        variables = set(scan.variables.values())
        filters = [
            p for p in predicates if variables >= {*p.condition.variables} and not p.condition.is_fallible
        ]
        others = [set(other.variables.values()) for other in block.scans if other is not scan]
        if result := _add_buckets(Block((scan,), tuple(filters)), predicates, others):
            rows, equality = result
            # The bands are dropped, so that the other side gets no buckets too.
            steps = (
                replace(step, bands=())
                if step in predicates and variables & {*step.condition.variables}
                else step
                for step in block.steps
                if step not in filters
            )
            block = Block(tuple(rows if item is scan else item for item in block.scans), (*steps, equality))
    return block


def _rewrite_left_join(join: LeftJoin) -> LeftJoin:
    right = _rewrite_block(join.right)
    variables = {variable for item in join.predicates for variable in item.condition.variables}
    if result := _add_buckets(right, join.predicates, [variables - right.variables]):
        return replace(join, right=Block(result[:1]), predicates=(*join.predicates, result[1]))
    return replace(join, right=right)


def _add_buckets(
    right: Block, predicates: Sequence[Predicate], left: Sequence[set[Variable]]
) -> tuple[Scan | Derived, Predicate] | None:
    """Return `right` with its buckets, and their equality with those of a value over the variables `left`.

    Each set of `left` is joined as a whole.
    """
    left_variables = set().union(*left)
    variables, bands = right.variables, [band for predicate in predicates for band in predicate.bands]
    keys = {key.variable for predicate in predicates for key in predicate.keys or ()}
    if len(right.scans) == 1 and keys >= set(right.scans[0].primary_key) > set():
        return None  # A left row has few matches anyway.
    for upper in bands:
        if not (
            left_variables.issuperset(upper.lesser.variables)
            and variables.issuperset(upper.greater.variables)
        ):
            continue
        for lower in (item for item in bands if (item.lesser, item.greater) == (upper.greater, upper.lesser)):
            if (distance := max(upper.distance, lower.distance) + _ROUNDING_MARGIN) >= MAX_INTEGER // 2:
                continue
            number = Variable("bucket_number", "BIGINT")
            rows = build_unnest(right, Scalar(("[0, 1]",), "INTEGER[]"), number, False, {})
            first = _compute_bucket(upper.greater, -distance, 2 * distance)
            own = _compute_bucket(upper.lesser, 0, 2 * distance)
            bucket = compose_scalar("BIGINT", "(", first, " + ", Scalar.from_variable(number), ")")
            own_variables = next((item for item in left if item.issuperset(upper.lesser.variables)), set())
            if any(_has_keys(predicate, own_variables, variables) for predicate in predicates):
                own, bucket = (replace(key, is_fallible=True, fails_rarely=True) for key in (own, bucket))
            return rows, build_equalities([(own, bucket)], Block((rows,)))[0]
    return None


def _has_keys(predicate: Predicate, left: set[Variable], right: set[Variable]) -> bool:
    """Return whether `predicate` is an infallible equality between the two sides."""
    pairs = (
        [predicate.keys, predicate.keys[::-1]]
        if predicate.keys and not predicate.condition.is_fallible
        else []
    )
    return any(left.issuperset(a.variables) and right.issuperset(b.variables) for a, b in pairs)


def _compute_bucket(value: Scalar, offset: int, width: int) -> Scalar:
    return compose_scalar("BIGINT", "((", convert_to_integer(value), f" + {offset}) // {width})")
