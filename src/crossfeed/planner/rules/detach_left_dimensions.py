"""Lets a small table on the left of a left join be a dimension too.

    SELECT f(t) FROM t LEFT JOIN big
        = SELECT f(d) FROM keys(t) LEFT JOIN big JOIN t d ON d.row_id = t.row_id

`keys(t)` has only the columns that conditions read. An update of any other column then changes `d` alone.
"""

from dataclasses import replace

from crossfeed.model.plan import ROW_ID_COLUMN
from crossfeed.planner.logical import Block, LeftJoin, LogicalView, Predicate, Scan
from crossfeed.planner.pipeline import MAX_LATE_BOUND_ROW_COUNT, REPLICATION_SIZE_RATIO
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar


def detach_left_dimensions(view: LogicalView) -> LogicalView:
    block = view.root
    if not isinstance(block, Block) or len(block.scans) > 1:
        return view
    scan, *right_scans = block.list_all_scans()
    right_row_count = max((item.estimated_row_count for item in right_scans), default=0)
    row_count = max(scan.estimated_row_count, 1)
    if not isinstance(scan, Scan) or row_count > min(
        MAX_LATE_BOUND_ROW_COUNT, right_row_count / REPLICATION_SIZE_RATIO
    ):
        return view
    detached = {*scan.variables.values()} & {
        variable for _, value in view.outputs for variable in value.variables
    }
    detached -= {
        variable for predicate in block.list_predicates() for variable in predicate.condition.variables
    }
    if not detached:
        return view

    variables = scan.variables | {ROW_ID_COLUMN.name: Variable(ROW_ID_COLUMN.name, ROW_ID_COLUMN.type)}
    keys = replace(scan, variables=variables, is_projected=True)
    dimension = replace(scan, variables={name: replace(variable) for name, variable in variables.items()})
    left, right = (Scalar.from_variable(item.variables[ROW_ID_COLUMN.name]) for item in (keys, dimension))
    condition = compose_scalar("BOOLEAN", "(", left, " = ", right, ")")
    # Every row has its match, and as a left join this one can neither drive the others nor precede them.
    join = LeftJoin(Block((dimension,)), (Predicate(condition, frozenset([keys, dimension]), (left, right)),))
    substitutes = {variable: dimension.variables[variable.name] for variable in detached}
    outputs = tuple((name, value.substitute_variables(substitutes)) for name, value in view.outputs)
    return LogicalView(Block((keys,), (*block.steps, join)), outputs)
