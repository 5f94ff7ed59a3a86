"""A scan whose conditions and values are in terms of a view's outputs."""

from collections.abc import Callable
from functools import cached_property

from crossfeed.serving.scan.evaluation import Evaluator
from crossfeed.serving.scan.lowering import can_split_range, split_range
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.scan.rows import SAMPLE_BLOCK_COUNT, estimate_row_count
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan.values import ViewBinder
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.store.stored_table import TableVersion


class ViewScan(Scan):
    """`residuals` are the parts of `conditions` that the kernel does not apply."""

    def __init__(
        self,
        context: ScanContext,
        version: TableVersion,
        conditions: tuple[Value, ...],
        time_zone: str,
        check_canceled: Callable[[], None],
    ) -> None:
        self.binder = ViewBinder(version.view, time_zone)
        evaluator = Evaluator(context.evaluation, version.view, check_canceled)
        parts = self._split_conjunctions(conditions, evaluator)
        bounds = [bound for part in parts for bound in self.binder.list_implied_bounds(part)]
        super().__init__(context, version, list(map(self.binder.bind_value, parts + bounds)), check_canceled)
        self.residuals = tuple(parts[index] for index in self.residual_indexes if index < len(parts))

    @cached_property
    def row_count(self) -> int:
        """It may ignore `residuals`. It is an estimate, unless `is_counted_exactly`."""
        return estimate_row_count(self.plan)

    @property
    def is_counted_exactly(self) -> bool:
        return len(self.plan.passes) == 1 and len(self.plan.passes[0].selection.blocks) < SAMPLE_BLOCK_COUNT

    def get_type(self, value: Value) -> str:
        return self.plan.evaluator.get_type(self.binder.bind_value(value))

    def _split_conjunctions(self, conditions: tuple[Value, ...], evaluator: Evaluator) -> list[Value]:
        parts: list[Value] = []
        for item in conditions:
            if isinstance(item, Call) and item.operator == "AND":
                parts += self._split_conjunctions(item.arguments, evaluator)
            elif isinstance(item, Call) and item.operator == "BETWEEN":
                bound = Call(item.template, tuple(map(self.binder.bind_value, item.arguments)))
                parts += split_range(item).arguments if can_split_range(bound, evaluator) else [item]
            else:
                parts.append(item)
        return parts
