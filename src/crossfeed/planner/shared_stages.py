"""Lets the views of a group share a stage that they need with different columns.

Joins read columns by name. So a stage that only copies columns, and that only joins read, can have further
ones without any change to its readers. Views with the same joins then have the same inputs, and share their
search for tuples.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from crossfeed.model.operations import Operation
from crossfeed.model.plan import Output, Plan, Stage


def list_widenable_stages(plan: Plan) -> list[Stage]:
    """A replicated stage stays narrow: a change to a further column would visit all rows that join it."""
    exact_names = {name for stage in plan.stages if not isinstance(stage, Stage) for name in stage.inputs}
    return [
        stage
        for stage in plan.join_stages[:-1]
        if stage.placement == "join" and stage.partition_by and not stage.cancels_updates
        if stage.name not in exact_names and _copies_columns(stage)
    ]


class SharedStages:
    """The stages of `plans` that a further view can use."""

    def __init__(self, plans: Iterable[Plan]) -> None:
        self._stages: dict[Stage | Operation, dict[str, Stage | Operation]] = {}
        for stage in (stage for plan in plans for stage in plan.stages[:-1]):
            self._stages.setdefault(_strip_stage(stage), {})[stage.name] = stage

    def find_stage(self, needed: Stage | Operation, may_be_wider: bool) -> Stage | Operation | None:
        candidates = self._stages.get(_strip_stage(needed), {}).values()
        if may_be_wider and isinstance(needed, Stage):
            stages = (item for item in candidates if isinstance(item, Stage) and _copies_columns(item))
            return next((item for item in stages if {*needed.outputs} <= {*item.outputs}), None)
        return next((item for item in candidates if replace(item, name=needed.name) == needed), None)


def widen_stages(plans: Sequence[Plan], renamed: Sequence[Plan], old_names: set[str]) -> list[Plan]:
    """Return `plans`, in which new stages that differ only in their columns have the columns of them all.

    `renamed` are the same plans with the names of their group, in which `old_names` exist already.
    """
    unions: dict[Stage | Operation, dict[str, Output]] = {}
    members = [[s for s in list_widenable_stages(plan) if s.name not in old_names] for plan in renamed]
    for stage in (stage for stages in members for stage in stages):
        union = unions.setdefault(_strip_stage(stage), {})
        if all(union.get(output.column.name, output) == output for output in stage.outputs):
            union |= {output.column.name: output for output in stage.outputs}

    def widen_stage(
        own: Stage | Operation, shared: Stage | Operation, stages: list[Stage]
    ) -> Stage | Operation:
        if not (isinstance(own, Stage) and isinstance(shared, Stage) and shared in stages):
            return own
        outputs = tuple(unions[_strip_stage(shared)].values())
        return replace(own, outputs=outputs if {*shared.outputs} <= {*outputs} else shared.outputs)

    return [
        replace(
            plan,
            stages=tuple(widen_stage(*pair, stages) for pair in zip(plan.stages, other.stages, strict=True)),
        )
        for plan, other, stages in zip(plans, renamed, members, strict=True)
    ]


def _copies_columns(stage: Stage) -> bool:
    return all(output.expression.is_column for output in stage.outputs)


def _strip_stage(stage: Stage | Operation) -> Stage | Operation:
    """Return what is left of `stage` without its name, and without the outputs of a join stage."""
    return replace(stage, name="", outputs=()) if isinstance(stage, Stage) else replace(stage, name="")
