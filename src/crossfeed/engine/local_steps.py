"""Runs one step on the dataflows of all ranges in one thread, with lists in place of sockets."""

from collections.abc import Callable, Generator, Mapping, Sequence
from typing import Any, TypeVar

import pyarrow as pa

from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.distribution.routing import Channel, Message, Received, Round
from crossfeed.engine.mirrors.partial_mirror import Lookups
from crossfeed.engine.step import Step, StepResult, WriteDelta
from crossfeed.model.changes import Changes

_LookUpRows = Callable[[Lookups], list[tuple[int, pa.Table]]]
_ResultT = TypeVar("_ResultT")


def run_local_step(
    dataflows: Sequence[Dataflow],
    step: Step,
    inputs: Mapping[Channel, Changes],
    look_up_rows: _LookUpRows | None = None,
    write_delta: WriteDelta | None = None,
    is_staged: bool = False,
) -> list[StepResult]:
    """Return the result of each range. `look_up_rows` is needed if `step` has partial mirrors."""
    items, range_count = list(inputs.items()), len(dataflows)
    shares = [dict(items[index::range_count]) for index in range(range_count)]
    staged: Sequence[Received | None] = [None] * range_count
    if is_staged:
        pairs = zip(dataflows, shares, strict=True)
        staged = _run_rounds([item.stage_inputs(share, step.partial_accesses) for item, share in pairs], None)
    runs = [item.run_step(step, shares[i], write_delta, staged[i]) for i, item in enumerate(dataflows)]
    return _run_rounds(runs, look_up_rows)


def exchange_messages(rounds: Sequence[Round]) -> list[list[Message]]:
    """Return the reply to each range's round."""
    inboxes = [item.messages for item in rounds]
    for hops in zip(*(item.hops for item in rounds), strict=True):
        sent = [hop.split_messages(inbox) for hop, inbox in zip(hops, inboxes, strict=True)]
        inboxes = [[item[index] for item in sent if index in item] for index in range(len(rounds))]
        assert list(map(len, inboxes)) == [hop.sender_count for hop in hops]
    return inboxes


def _run_rounds(
    runs: Sequence[Generator[Round | Lookups, Any, _ResultT]], look_up_rows: _LookUpRows | None
) -> list[_ResultT]:
    inboxes: Sequence[list[Message] | None] = [None] * len(runs)
    results: list[_ResultT] = []
    while not results:
        rounds: list[Round] = []
        for run, inbox in zip(runs, inboxes, strict=True):
            try:
                request = run.send(inbox)
                while isinstance(request, Lookups):
                    assert look_up_rows is not None
                    request = run.send(look_up_rows(request))
                rounds.append(request)
            except StopIteration as stop:
                results.append(stop.value)
        inboxes = exchange_messages(rounds)
    return results
