"""A scan whose conditions and values are in terms of a view's outputs."""

from collections.abc import Callable
from functools import cached_property

from crossfeed.model.plan import InputColumn
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.scan.requests import Value
from crossfeed.serving.scan.rows import estimate_row_count
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan.values import ViewBinder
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
        parts = _split_conjunctions(conditions)
        bounds = [bound for part in parts for bound in self.binder.list_implied_bounds(part)]
        super().__init__(context, version, list(map(self.binder.bind_value, parts + bounds)), check_canceled)
        self.residuals = tuple(parts[index] for index in self.residual_indexes if index < len(parts))

    @cached_property
    def row_count(self) -> int:
        """An estimate, which may ignore `residuals`."""
        return estimate_row_count(self.plan)

    def get_type(self, value: Value) -> str:
        return self.plan.evaluator.get_type(self.binder.bind_value(value))


def _split_conjunctions(conditions: tuple[Value, ...]) -> list[Value]:
    parts: list[Value] = []
    for item in conditions:
        parts += (
            [item]
            if isinstance(item, InputColumn) or item.operator != "AND"
            else _split_conjunctions(item.arguments)
        )
    return parts
