"""Takes the limit of each `row_number()` from a condition on it. Without one, it is a `Window`."""

import re
from dataclasses import replace

import msgspec

from crossfeed.model.operations import TopRows, Window, WindowFunction
from crossfeed.planner.clauses.windows import ROW_NUMBER
from crossfeed.planner.logical import (
    Applied,
    Block,
    Derived,
    LeftJoin,
    LogicalView,
    Predicate,
    Projection,
    Scan,
    rewrite_blocks,
)

_MAX_LIMIT = 10_000
# Each matches a condition in which `x` is the row number, with the amount to subtract from its constant.
_LIMIT_PATTERNS = {
    r"x <?= (\d+)": 0,
    r"(\d+) >?= x": 0,
    r"x < (\d+)": 1,
    r"(\d+) > x": 1,
    r"x BETWEEN \d+ AND (\d+)": 0,
}


def limit_row_numbers(view: LogicalView) -> LogicalView:
    return rewrite_blocks(view, _rewrite_block)


def _rewrite_block(block: Block) -> Block:
    predicates = [step for step in block.steps if isinstance(step, Predicate)]
    steps = (
        replace(step, right=_rewrite_block(step.right)) if isinstance(step, LeftJoin) else step
        for step in block.steps
    )
    return Block(tuple(_set_limit(scan, predicates) for scan in block.scans), tuple(steps))


def _convert_to_window(scan: Applied, ranking: TopRows) -> Applied:
    [rows] = scan.inputs
    assert isinstance(rows, Projection)
    window = Window(
        partition_by=ranking.partition_by,
        order=ranking.order,
        functions=(WindowFunction("row_number() OVER ({window})", (), *ROW_NUMBER),),
        has_tie_breaker=ranking.has_tie_breaker,
    )
    return replace(scan, inputs=(replace(rows, match_limit=None),), operation=window)


def _set_limit(scan: Scan | Derived, predicates: list[Predicate]) -> Scan | Derived:
    if not isinstance(scan, Applied) or not isinstance(scan.operation, TopRows) or scan.operation.limit:
        return scan
    limits = [
        max(int(match[1]) - offset, 1)
        for predicate in predicates
        if predicate.condition.variables == (scan.indicator,)
        for pattern, offset in _LIMIT_PATTERNS.items()
        if (match := re.fullmatch(pattern, predicate.condition.format_sql(lambda _: "x").strip("()")))
    ]
    if not limits or min(limits) > _MAX_LIMIT:
        return _convert_to_window(scan, scan.operation)
    [rows] = scan.inputs
    if isinstance(rows, Projection) and rows.match_limit:
        rows = replace(rows, match_limit=msgspec.structs.replace(rows.match_limit, count=min(limits)))
    return replace(scan, inputs=(rows,), operation=msgspec.structs.replace(scan.operation, limit=min(limits)))
