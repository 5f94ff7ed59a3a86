"""Collects the steps of a typed plan while its query is emitted, and puts them in order."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from crossfeed.serving.planning.placeholders import list_placeholders
from crossfeed.serving.planning.plan import PLACEHOLDER_PREFIX, Decision, QueryStep, Request


@dataclass(eq=False)
class PendingStep:
    """A source's columns are known only once the whole query is emitted, so its request is built then.

    Attributes:
        scan_number: Of the scan whose deferred conditions the request lacks.
        prerequisites: The steps that must run earlier, although the request has no placeholder of theirs.
    """

    placeholder: str
    build_request: Callable[[], Request]
    decision: Decision
    scan_number: int | None = None
    prerequisites: list["PendingStep"] = field(default_factory=list)


class OrderedStep(NamedTuple):
    step: QueryStep
    scan_number: int | None


class StepList:
    def __init__(self) -> None:
        self._steps: dict[str, PendingStep] = {}

    def add_step(
        self, build_request: Callable[[], Request], decision: Decision, scan_number: int | None = None
    ) -> PendingStep:
        step = PendingStep(f"{PLACEHOLDER_PREFIX}{len(self._steps)}", build_request, decision, scan_number)
        self._steps[step.placeholder] = step
        return step

    def list_inputs(self, part: object) -> list[PendingStep]:
        """Return the steps whose placeholders are in SQL text or in a request."""
        return [self._steps[name] for name in list_placeholders(part)]

    def order_steps(self, sql: str) -> list[OrderedStep]:
        """Return the steps that `sql` needs, each after those that it needs."""
        ordered: dict[PendingStep, OrderedStep] = {}

        def add_steps(steps: Sequence[PendingStep]) -> None:
            for step in (step for step in steps if step not in ordered):
                request = step.build_request()
                add_steps([*step.prerequisites, *self.list_inputs(request)])
                ordered[step] = OrderedStep(
                    QueryStep(step.placeholder, request, step.decision), step.scan_number
                )

        add_steps(self.list_inputs(sql))
        return list(ordered.values())
