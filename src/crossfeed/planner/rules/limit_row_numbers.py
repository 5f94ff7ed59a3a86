"""Takes the limit of each `row_number()` from a condition on it. One insert could renumber any other rows."""

import re
from dataclasses import replace

import msgspec

from crossfeed.model.operations import TopRows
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
from crossfeed.planner.syntax import build_refusal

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
        raise build_refusal(
            f"a LIMIT or a window function (OVER) that does not select at most {_MAX_LIMIT:,} rows",
            "Add QUALIFY row_number() OVER (...) <= N, or number the rows in the queries that read the view.",
        )
    [rows] = scan.inputs
    if isinstance(rows, Projection) and rows.match_limit:
        rows = replace(rows, match_limit=msgspec.structs.replace(rows.match_limit, count=min(limits)))
    return replace(scan, inputs=(rows,), operation=msgspec.structs.replace(scan.operation, limit=min(limits)))
