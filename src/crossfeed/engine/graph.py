"""Lowers a plan to a graph of operators."""

from collections.abc import Callable
from functools import partial

from crossfeed.engine.operators.aggregate import AggregateOperator
from crossfeed.engine.operators.as_of_match import AsOfMatchOperator
from crossfeed.engine.operators.base import Operator, RangeState
from crossfeed.engine.operators.binding_check import BindingCheckOperator
from crossfeed.engine.operators.constant_rows import ConstantRowsOperator
from crossfeed.engine.operators.exchange import ExchangeOperator
from crossfeed.engine.operators.group_summary import GroupSummaryOperator, QuantileOperator
from crossfeed.engine.operators.keyless_mirror import KeylessMirrorOperator
from crossfeed.engine.operators.mirror import MirrorOperator
from crossfeed.engine.operators.stream import StreamOperator
from crossfeed.engine.operators.threshold import ThresholdOperator
from crossfeed.engine.operators.top_rows import TopRowsOperator
from crossfeed.engine.operators.union_all import UnionAllOperator
from crossfeed.engine.operators.unnest import UnnestOperator
from crossfeed.engine.operators.view import ViewOperator
from crossfeed.engine.operators.window import WindowOperator
from crossfeed.engine.relations.binding import split_view
from crossfeed.engine.relations.layout import get_flat_errors_name
from crossfeed.model.operations import (
    Aggregate,
    AsOfMatch,
    ConstantRows,
    GroupSummary,
    Threshold,
    TopRows,
    UnionAll,
    Unnest,
    Window,
)
from crossfeed.model.plan import Stage


def list_operators(state: RangeState) -> dict[str, Callable[[], Operator]]:
    """Return the constructors of the operators of `state.plan` by name, in the same order in every range."""
    plan = state.plan
    operators: dict[str, Callable[[], Operator]] = {
        mirror.name: partial(
            MirrorOperator if mirror.table.primary_key else KeylessMirrorOperator, mirror, state
        )
        for mirror in plan.mirrors
    }
    for stage in plan.stages[:-1]:
        match stage:
            case Stage():
                operator = StreamOperator if stage.is_streamed else ExchangeOperator
                operators[stage.name] = partial(operator, stage, state)
            case Aggregate():
                operators[stage.name] = partial(AggregateOperator, stage, state)
            case TopRows():
                operators[stage.name] = partial(TopRowsOperator, stage, state)
            case UnionAll():
                operators[stage.name] = partial(UnionAllOperator, stage, state)
            case Unnest():
                operators[stage.name] = partial(UnnestOperator, stage, state)
            case Window():
                operators[stage.name] = partial(WindowOperator, stage, state)
            case Threshold():
                operators[stage.name] = partial(ThresholdOperator, stage, state)
            case AsOfMatch():
                operators[stage.name] = partial(AsOfMatchOperator, stage, state)
            case GroupSummary():
                operator_class = QuantileOperator if stage.quantiles else GroupSummaryOperator
                operators[stage.name] = partial(operator_class, stage, state)
            case ConstantRows():
                operators[stage.name] = partial(ConstantRowsOperator, stage, state)
    fact_stage = split_view(plan).fact_stage
    operators[fact_stage.name] = partial(ViewOperator, fact_stage, state)
    if plan.binding and get_flat_errors_name(plan) in state.relations:
        operators[f"{fact_stage.name}.check"] = partial(
            BindingCheckOperator, plan.binding, fact_stage.name, state
        )
    return operators
