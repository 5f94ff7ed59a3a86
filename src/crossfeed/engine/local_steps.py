"""Runs one step on the dataflows of all ranges in one thread, with lists in place of sockets."""

from collections.abc import Callable, Mapping, Sequence

import pyarrow as pa

from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.distribution.routing import Channel, Message, Round
from crossfeed.engine.mirrors.partial_mirror import Lookups
from crossfeed.engine.step import Step, StepResult, WriteDelta
from crossfeed.model.changes import Changes


def run_local_step(
    dataflows: Sequence[Dataflow],
    step: Step,
    inputs: Mapping[Channel, Changes],
    look_up_rows: Callable[[Lookups], list[tuple[int, pa.Table]]] | None = None,
    write_delta: WriteDelta | None = None,
) -> list[StepResult]:
    """Return the result of each range. `look_up_rows` is needed if `step` has partial mirrors."""
    items, range_count = list(inputs.items()), len(dataflows)
    runs = [
        item.run_step(step, dict(items[index::range_count]), write_delta)
        for index, item in enumerate(dataflows)
    ]
    inboxes: Sequence[list[Message] | None] = [None] * range_count
    results: list[StepResult] = []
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
        inboxes = [[sent[index] for sent, _ in rounds if index in sent] for index in range(len(rounds))]
        assert list(map(len, inboxes)) == [item.sender_count for item in rounds]
    return results
