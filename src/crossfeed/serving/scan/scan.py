"""One scan of one version of a view."""

import math
from collections.abc import Callable, Sequence

import pyarrow as pa

from crossfeed.model.types import get_carried_type
from crossfeed.serving.scan.aggregation import compute_groups
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.plan import ScanContext, ScanPlan
from crossfeed.serving.scan.rows import RowStream, restrict_to_top_rows
from crossfeed.serving.scan.values import parse_view_expression
from crossfeed.serving.scan_requests import Aggregate, TopRows, Value
from crossfeed.serving.store.stored_table import TableVersion

_SMALL_ROW_COUNT = 100_000


class Scan:
    """The flat rows of `version` that pass `conditions`, except for those at `residual_indexes`.

    Results have the columns `c0`, `c1`, ... in carried types.
    """

    def __init__(
        self,
        context: ScanContext,
        version: TableVersion,
        conditions: Sequence[Value] = (),
        check_canceled: Callable[[], None] = lambda: None,
    ) -> None:
        view_filters = [parse_view_expression(item) for item in version.view.filters]
        self.plan = ScanPlan(context, version, view_filters, conditions, check_canceled)
        self.residual_indexes = self.plan.residual_indexes
        self._residuals = [conditions[index] for index in self.residual_indexes]

    @property
    def max_row_count(self) -> int:
        """The rows in the blocks that are read."""
        return self.plan.max_row_count

    @property
    def is_complete(self) -> bool:
        return self.plan.is_complete

    def get_compiled_type(self, value: Value) -> str:
        """Return the type of `value`. Raises UnsupportedError unless the kernel computes it."""
        return self.plan.compiler.compile_value(value).sql_type

    def has_flat_operand(self, value: Value) -> bool:
        """Return whether the kernel computes `value`, in a type that an Arrow column has."""
        operand = self.plan.compiler.find_operand(value)
        return operand is not None and get_carried_type(operand.sql_type) == operand.sql_type

    def has_few_groups(self, keys: Sequence[Value]) -> bool:
        """Return whether the bounds of the compiled `keys` allow few groups, for the number of rows."""
        return (
            self.max_row_count <= _SMALL_ROW_COUNT or 4 * self.bound_group_count(keys) <= self.max_row_count
        )

    def bound_group_count(self, keys: Sequence[Value]) -> int:
        domain_size = math.prod(self.plan.compiler.compile_key(key).domain_size for key in keys)
        return min(domain_size, self.plan.max_group_count)

    def aggregate_rows(
        self,
        keys: Sequence[Value],
        aggregates: Sequence[Aggregate],
        filter_groups: Callable[[pa.Table], pa.Table] = lambda groups: groups,
    ) -> pa.Table | None:
        """Return the result of `compute_groups`, or None if the kernel cannot compute it."""
        try:
            return compute_groups(self.plan, keys, aggregates, filter_groups)
        except UnsupportedError:
            return None

    def read_rows(self, values: Sequence[Value], top: TopRows | None = None) -> RowStream:
        """With `top`, this must be the scan's last use."""
        if top:
            restrict_to_top_rows(self.plan, top, self._residuals)
        return RowStream(self.plan, values)
