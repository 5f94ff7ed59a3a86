"""Answers a query that returns a few rows of a view's columns, from the kernel's words."""

from collections.abc import Callable, Sequence
from typing import cast

import pyarrow as pa

from crossfeed.model.plan import InputColumn
from crossfeed.serving.planning.plan import QueryPlan, ScanRequest
from crossfeed.serving.scan.cells import read_cells
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.scan.view_scan import ViewScan
from crossfeed.serving.store.view_state import ViewStates
from crossfeed.serving.wire.cells import encode_cells, find_cell_encoder
from crossfeed.serving.wire.pg_types import ResultColumn


def is_lookup(plan: QueryPlan) -> bool:
    """Return whether the typed `plan` only returns columns of a view, in any order of the rows."""
    finish = plan.finish
    if not finish or finish.order or [step.request.kind for step in plan.steps] != ["rows"]:
        return False
    return all(isinstance(value, InputColumn) for value in finish.outputs)


def run_lookup(
    context: ScanContext,
    views: ViewStates,
    plan: QueryPlan,
    columns: Sequence[ResultColumn],
    binary_flags: Sequence[bool],
    time_zone: str,
    check_canceled: Callable[[], None],
) -> pa.Array | None:
    """Return the DataRow messages of `plan`, which `is_lookup`, or None if it must run as any other."""
    finish, request = plan.finish, plan.steps[0].request
    assert finish
    assert isinstance(request, ScanRequest)
    outputs, version = cast(tuple[InputColumn, ...], finish.outputs), views[request.view_name].table
    assert version
    types = {output.column.name: output.column.type for output in version.view.outputs}
    encoders = [
        encoder
        for output, column, is_binary in zip(outputs, columns, binary_flags, strict=True)
        if (encoder := find_cell_encoder(types[output.name], column.type, is_binary, time_zone))
    ]
    if len(encoders) < len(columns):
        return None
    scan = ViewScan(context, version, request.conditions, time_zone, check_canceled)
    try:
        cells = read_cells(scan.plan, list(map(scan.binder.bind_value, outputs)), finish.window)
    except UnsupportedError:
        return None
    return encode_cells(cells, encoders)
