"""Stores nothing that a delete can compute again: no lineage, and no input of an aggregate."""

from collections.abc import Mapping

from msgspec.structs import replace

from crossfeed.model.operations import Aggregate
from crossfeed.model.plan import Plan, Stage
from crossfeed.planner.sandbox import Sandbox, get_empty_sandbox
from crossfeed.planner.stability import ExpressionAnalyzer


def stream_stable_stages(plan: Plan, row_counts: Mapping[str, int]) -> Plan:
    sandbox = get_empty_sandbox()
    stages = (_mark_stage(plan, item, sandbox) if isinstance(item, Stage) else item for item in plan.stages)
    return replace(plan, stages=tuple(stages))


def _mark_stage(plan: Plan, stage: Stage, sandbox: Sandbox) -> Stage:
    analyzer = ExpressionAnalyzer(plan, stage, sandbox)
    conditions = filter(None, [stage.filter, *(join.condition for join in stage.joins)])
    keys = (output.expression for output in stage.outputs if output.column.name in stage.partition_by)
    deciding = [*conditions, *(key for key in keys if not key.is_column)]
    if stage.match_limit or not all(map(analyzer.is_stable, deciding)):
        return stage
    is_streamed = _is_only_summed(plan, stage) and all(
        analyzer.is_stable(o.expression) for o in stage.outputs
    )
    return replace(stage, is_stable=bool(deciding) or is_streamed, is_streamed=is_streamed)


def _is_only_summed(plan: Plan, stage: Stage) -> bool:
    readers = [item for item in plan.stages if stage.name in item.inputs]
    return stage.placement == "local" and all(
        isinstance(reader, Aggregate)
        and all(
            item.function != "value" or reader.inputs[item.input_index] != stage.name
            for item in reader.accumulators
        )
        for reader in readers
    )
