"""Gives a join whose sides are within a constant distance of each other an equality on buckets.

    |x - y| <= d   implies   bucket(x) IN (bucket(y - d), bucket(y + d))   if buckets are at least 2d wide

The rows of `y` are stored once for each of those buckets, so a changed row meets only the rows near it, and
the rows of one large key are spread over the workers. The conditions stay, so the buckets only save work.
"""

from collections.abc import Sequence
from dataclasses import replace

from crossfeed.planner.bands import TIME_TYPES
from crossfeed.planner.clauses.derived import build_equalities, build_unnest
from crossfeed.planner.logical import Block, Derived, LeftJoin, LogicalView, Predicate, Scan, rewrite_blocks
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar

IS_ENABLED = True
"""Without it, all pairs are tested. Tests compare the two."""

_MAX_UNIT = 2**61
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
        others = {v for other in block.scans if other is not scan for v in other.variables.values()}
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
    if result := _add_buckets(right, join.predicates, variables - right.variables):
        return replace(join, right=Block(result[:1]), predicates=(*join.predicates, result[1]))
    return replace(join, right=right)


def _add_buckets(
    right: Block, predicates: Sequence[Predicate], left: set[Variable]
) -> tuple[Scan | Derived, Predicate] | None:
    """Return `right` with its buckets, and their equality with those of a value over the variables `left`."""
    variables, bands = right.variables, [band for predicate in predicates for band in predicate.bands]
    keys = {key.variable for predicate in predicates for key in predicate.keys or ()}
    if len(right.scans) == 1 and keys >= set(right.scans[0].primary_key) > set():
        return None  # A left row has few matches anyway.
    for upper in bands:
        if not (left.issuperset(upper.lesser.variables) and variables.issuperset(upper.greater.variables)):
            continue
        for lower in (item for item in bands if (item.lesser, item.greater) == (upper.greater, upper.lesser)):
            if (distance := max(upper.distance, lower.distance) + _ROUNDING_MARGIN) >= _MAX_UNIT // 2:
                continue
            first, last, own = (
                _compute_bucket(value, offset, 2 * distance)
                for value, offset in (
                    (upper.greater, -distance),
                    (upper.greater, distance),
                    (upper.lesser, 0),
                )
            )
            bucket = Variable("bucket", "BIGINT")
            buckets = compose_scalar("BIGINT[]", "generate_series(", first, ", ", last, ")")
            rows = build_unnest(right, buckets, bucket, keeps_empty=False, computed={})
            return rows, build_equalities([(own, Scalar.from_variable(bucket))], Block((rows,)))[0]
    return None


def _compute_bucket(value: Scalar, offset: int, width: int) -> Scalar:
    """The unit is the second for a time. Values are clamped, which increases no distance."""
    if value.type in TIME_TYPES:
        infinity = compose_scalar("DOUBLE", "CASE WHEN ", value, " > 'epoch' THEN 1e30 ELSE -1e30 END")
        number = compose_scalar("DOUBLE", "coalesce(epoch(", value, "), ", infinity, ")")
    else:
        number = compose_scalar("HUGEINT", "CAST(", value, " AS HUGEINT)")
    clamped = compose_scalar(
        "BIGINT", "CAST(least(greatest(", number, f", {-_MAX_UNIT}), {_MAX_UNIT}) AS BIGINT)"
    )
    return compose_scalar(
        "BIGINT", "CASE WHEN ", value, " IS NOT NULL THEN (", clamped, f" + {offset}) // {width} END"
    )
