"""The promise that a statement which defines or drops a view has its effect on every gateway."""

from collections.abc import Iterator, Sequence

from crossfeed.testbed.runner.history import Definition, Violation

_MAX_STATEMENT_SECONDS = 180


def check_definitions(definitions: Sequence[Definition], ended_at: float) -> Iterator[Violation]:
    """`ended_at` is the end of the run, which may interrupt the last statement."""
    for item in definitions:
        is_drop = item.statement.startswith("DROP")
        if indexes := item.serving_gateway_indexes if is_drop else item.absent_gateway_indexes:
            effect = "still serve" if is_drop else "lack"
            yield Violation("definitions", f"the gateways {indexes} {effect} the view after {item.statement}")
        if item.completed_at is None and ended_at - item.invoked_at > _MAX_STATEMENT_SECONDS:
            yield Violation("definitions", f"{item.statement} has never succeeded: {item.errors[-2:]}")
    if definitions and not any(item.serving_gateway_indexes for item in definitions):
        yield Violation("definitions", f"no defined view was read: {definitions[-1].errors[-2:]}")
