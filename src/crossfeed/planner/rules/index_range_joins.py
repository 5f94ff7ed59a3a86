"""Gives an equality to a join that has none, and in which a value lies between two values of the other side.

    low <= x <= high   implies   x >> s IN (low >> s, high >> s)   if high - low < 2 ** s

A range gets the least such *shift* `s` that is a multiple of `_SHIFT_STEP`, and is stored for its one or two
buckets. A value is stored once for each shift that some range has. So it meets only ranges that are near it,
by at most `2 ** _SHIFT_STEP` times their length.

Both are distinct integers in the order of the values, and their pairs are joined to the right side. The left
side is only looked up in the result, so a left join pads as before. The conditions stay, so this only saves
work.
"""

import re
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

from crossfeed.planner.bands import TIME_TYPES, convert_to_integer
from crossfeed.planner.clauses.derived import build_aggregate, build_copy, build_equalities, build_unnest
from crossfeed.planner.logical import (
    Block,
    Derived,
    LeftJoin,
    LogicalView,
    Predicate,
    Scan,
    is_infallible_filter,
    rewrite_blocks,
)
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar

MIN_ROW_COUNT = 100
"""If one side has fewer rows, all pairs are tested. Tests compare the two."""

_SHIFT_STEP = 3
_MAX_SCALE = 6
_MAX_DISTANCE = 2**40


class _Range(NamedTuple):
    """The integers of a join's condition, which implies `low <= value <= high`."""

    value: Scalar
    low: Scalar
    high: Scalar


def index_range_joins(view: LogicalView) -> LogicalView:
    return rewrite_blocks(view, _rewrite_block)


def _rewrite_block(block: Block) -> Block:
    steps = (_rewrite_left_join(step, block) if isinstance(step, LeftJoin) else step for step in block.steps)
    block = Block(block.scans, tuple(steps))
    predicates = [step for step in block.steps if isinstance(step, Predicate)]
    for scan in sorted(block.scans, key=lambda item: item.estimated_row_count):
        joined = _find_joined_variables(scan, block)
        others = [item for item in block.scans if joined.isdisjoint(item.variables.values())]
        if result := _add_pairs(Block((scan,)), others, predicates):
            rows, equalities = result
            block = Block((*block.scans, *rows.scans[1:]), (*rows.steps, *equalities, *block.steps))
    return block


def _find_joined_variables(scan: Scan | Derived, block: Block) -> set[Variable]:
    """Return the variables of `scan`, and of the tables that equalities join to it, also through others."""
    links = [set(item.variables.values()) for item in block.list_all_scans()]
    links += [set(item.condition.variables) for item in block.list_predicates() if item.keys]
    variables = set(scan.variables.values())
    while added := [item for item in links if not (item.isdisjoint(variables) or item <= variables)]:
        variables.update(*added)
    return variables


def _rewrite_left_join(join: LeftJoin, block: Block) -> LeftJoin:
    right = _rewrite_block(join.right)
    has_equality = any(item.keys for item in join.predicates)
    if not has_equality and (result := _add_pairs(right, block.scans, join.predicates, block.steps)):
        return replace(join, right=result[0], predicates=(*result[1], *join.predicates))
    return replace(join, right=right)


def _add_pairs(
    right: Block,
    left_scans: Sequence[Scan | Derived],
    predicates: Sequence[Predicate],
    left_steps: Sequence[Predicate | LeftJoin] = (),
) -> tuple[Block, tuple[Predicate, ...]] | None:
    """Return `right` joined to the pairs, and the equalities that join one of `left_scans` to that."""
    for item in _find_ranges(predicates):
        for left_values, right_values in ((item[:1], item[1:]), (item[1:], item[:1])):
            left, own = _find_scan(left_scans, left_values), _find_scan(right.scans, right_values)
            if not (left and own) or min(left.estimated_row_count, own.estimated_row_count) < MIN_ROW_COUNT:
                continue
            # One of `left_steps` that reads `own` follows the padding, so it must not remove matches.
            inputs = (
                _filter_scan(left, (*left_steps, *predicates)),
                _filter_scan(own, (*right.steps, *predicates)),
            )
            pairs, keys = _build_pairs(item, *(inputs if len(left_values) == 1 else inputs[::-1]))
            keys_by_value = dict(zip(item, keys, strict=True))
            own_equalities, equalities = (
                build_equalities([(value, keys_by_value[value]) for value in values], pairs)
                for values in (right_values, left_values)
            )
            return Block((*right.scans, *pairs.scans), (*right.steps, *own_equalities)), equalities
    return None


def _filter_scan(scan: Scan | Derived, steps: Sequence[Predicate | LeftJoin]) -> Block:
    """A row that a condition on its own table excludes needs no pairs, and its errors must not block."""
    return Block((scan,), tuple(step for step in steps if is_infallible_filter(step, scan)))


def _find_scan(scans: Sequence[Scan | Derived], values: Sequence[Scalar]) -> Scan | Derived | None:
    variables = {variable for value in values for variable in value.variables}
    return next((scan for scan in scans if variables.issubset(scan.variables.values())), None)


def _find_ranges(predicates: Sequence[Predicate]) -> Iterator[_Range]:
    bands = [band for item in predicates for band in item.bands if band.distance < _MAX_DISTANCE]
    for lower in bands:
        for upper in (
            band for band in bands if band.lesser == lower.greater and band.greater != lower.lesser
        ):
            values = lower.greater, lower.lesser, upper.greater
            if len({value.type in TIME_TYPES for value in values}) > 1:
                continue
            scales = (re.fullmatch(r"DECIMAL\(\d+,(\d+)\)", value.type) for value in values)
            scale = min(max((int(match[1]) for match in scales if match), default=0), _MAX_SCALE)
            value, low, high = (convert_to_integer(item, scale) for item in values)
            # Each conversion may have rounded.
            low, high = (
                compose_scalar("BIGINT", "(", bound, f" {sign} {band.distance * 10**scale + 2})")
                for bound, sign, band in ((low, "-", lower), (high, "+", upper))
            )
            yield _Range(value, low, high)


def _build_pairs(item: _Range, value_input: Block, range_input: Block) -> tuple[Block, list[Scalar]]:
    """Return each distinct value with each distinct range that has it, and those three integers."""
    values, [value] = _list_distinct(value_input, [item.value])
    ranges, [low, high] = _list_distinct(range_input, [item.low, item.high])
    bit_count = compose_scalar("BIGINT", "length(bin(", high, " - ", low, "))")
    shift = compose_scalar(
        "BIGINT",
        *("CASE WHEN ", low, " <= ", high, " THEN (", bit_count),
        f" + {_SHIFT_STEP - 1}) // {_SHIFT_STEP} * {_SHIFT_STEP} END",
    )
    bucket, own_shift = Variable("bucket", "BIGINT"), Variable("shift", "BIGINT")
    buckets = compose_scalar(
        "BIGINT[]", "generate_series(", low, " >> ", shift, ", ", high, " >> ", shift, ")"
    )
    range_rows = Block((build_unnest(ranges, buckets, bucket, False, {own_shift: shift}),))
    used_shift = Scalar.from_variable(Variable("shift", "BIGINT"))
    shifts = build_aggregate(ranges, {used_shift.variables[0]: shift}, {})
    product = Block((*values.scans, replace(shifts, estimated_row_count=64 // _SHIFT_STEP + 1)))
    value_bucket = compose_scalar("BIGINT", "(", value, " >> ", used_shift, ")")
    value_rows, [value, *value_keys] = build_copy(product, [value, used_shift, value_bucket])
    range_keys = map(Scalar.from_variable, (own_shift, bucket))
    equalities = build_equalities(list(zip(value_keys, range_keys, strict=True)), range_rows)
    is_within = compose_scalar("BOOLEAN", "(", value, " BETWEEN ", low, " AND ", high, ")")
    steps = (*equalities, Predicate(is_within, frozenset()))
    return build_copy(Block(value_rows.scans + range_rows.scans, steps), [value, low, high])


def _list_distinct(block: Block, values: Sequence[Scalar]) -> tuple[Block, list[Scalar]]:
    keys = {Variable("key", value.type): value for value in values}
    return Block((build_aggregate(block, keys, {}),)), list(map(Scalar.from_variable, keys))
