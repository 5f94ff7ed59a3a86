"""Checks a recording against the promises of `crossfeed.testbed.faults.checker`, and against these.

| Promise | Check |
|---|---|
| `exact_answers` | An analyst's answer equals that query of the from-scratch join at its positions. |
| `wait_for` | The read after `crossfeed.wait_for` has the position, or every commit from before the call. |
| `availability` | Outside a fault and its recovery, no query of a view fails and no view is stale. |
| `log_release` | PostgreSQL retains at most 120 s of WAL while it and the object store are reachable. |
| `query_limits` | No source's proxy refuses a request or a connection. |
| `no_reload` | No generation rises, and no recovery reads more than a few seconds of a log again. |
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from crossfeed.testbed.benchmark.lag import Latencies, compute_lags, read_commits, summarize_latencies
from crossfeed.testbed.faults.checker import CheckResult, check_history
from crossfeed.testbed.faults.freshness import collect_observations
from crossfeed.testbed.faults.history import Fault, Read, Violation
from crossfeed.testbed.faults.wal_retention import check_log_release, compute_retained_seconds
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.record import CommitRecord
from crossfeed.testbed.remote.analysts import QUERIES, check_answers, check_waits, select_answers
from crossfeed.testbed.remote.clients import Recording, read_recording
from crossfeed.testbed.remote.egress import check_egress

_MAX_SHOWN_ERROR_COUNT = 5


def check_recording(directory: Path, faults: list[Fault], answers_per_kind: int) -> tuple[CheckResult, str]:
    """Return the result of all checks, and a text with the figures that it lacks."""
    recording, record = read_recording(directory)
    reads = [
        *recording.history.reads,
        *(answer.read for answer in recording.answers),
        *(wait.read for wait in recording.waits),
    ]
    result = check_history(replace(recording.history, reads=reads, faults=faults), record, recording.views)
    with record.connect() as connection:
        commits = {table.source: read_commits(connection, table, 0) for table in TABLES.values()}
    answers = select_answers(recording.answers, answers_per_kind)
    egress_text, egress_violations = check_egress(recording.egress, faults, record)
    load_started_at = recording.egress[0].sampled_at
    violations = [
        *result.violations,
        *check_answers(answers, record, recording.views),
        *check_waits(recording.waits, commits, faults),
        *check_availability([read for read in reads if read.invoked_at >= load_started_at], faults),
        *check_log_release(recording.wal, faults),
        *(
            Violation("query_limits", f"{source} refused requests: {counts.refusal_counts}")
            for source, counts in recording.request_counts.items()
            if counts.refusal_counts
        ),
        *check_generations(reads),
        *egress_violations,
    ]
    lines = [
        f"{len(answers)} answers and {len(recording.waits)} calls of wait_for checked",
        *_describe_answers(recording),
        *_describe_sources(recording, record),
        egress_text,
    ]
    return replace(result, violations=violations), "\n".join(lines)


def check_availability(reads: Sequence[Read], faults: Sequence[Fault]) -> Iterator[Violation]:
    for read in reads:
        problem = read.error if read.client in ("analyst", "sampler") else None
        if any(row.status == "stale" for row in read.rows):
            problem = "a view is stale"
        if problem and not any(fault.overlaps_period(read.invoked_at, read.completed_at) for fault in faults):
            yield Violation.from_read("availability", read, problem)


def check_generations(reads: Sequence[Read]) -> Iterator[Violation]:
    generations = {(row.source_shard, row.generation) for read in reads for row in read.rows}
    for source_shard, count in Counter(source_shard for source_shard, _ in generations).items():
        if count > 1:
            yield Violation("no_reload", f"{source_shard} had {count} generations, so it was repaired.")


def _describe_answers(recording: Recording) -> Iterator[str]:
    for kind in QUERIES:
        answers = [answer for answer in recording.answers if answer.kind == kind and not answer.read.error]
        latencies = summarize_latencies([answer.read.completed_at - answer.due_at for answer in answers])
        yield f"Latency of '{kind}': {_format_latencies(latencies)}"
    errors = Counter(answer.read.error[:100] for answer in recording.answers if answer.read.error)
    yield f"{errors.total()} of {len(recording.answers)} analysts' queries failed"
    yield from (f"  {count} x {message!r}" for message, count in errors.most_common(_MAX_SHOWN_ERROR_COUNT))


def _describe_sources(recording: Recording, record: CommitRecord) -> Iterator[str]:
    observations = collect_observations(recording.history.reads)[FREIGHT_VIEW_NAME]
    for source, lag in compute_lags(record, observations, 0, recording.egress[-1].sampled_at).items():
        yield f"Lag of {source}: {_format_latencies(lag.commits)}"
        if lag.fanout_seconds:
            yield f"Lag of its fan-outs: {_format_latencies(summarize_latencies(lag.fanout_seconds))}"
    yield from (f"{name}: {load}" for name, load in recording.loads.items())
    yield from (f"{source}: {counts}" for source, counts in recording.request_counts.items())
    yield f"Most WAL retained: {compute_retained_seconds(recording.wal).max(initial=0):.0f} s"


def _format_latencies(latencies: Latencies) -> str:
    return (
        f"p50 {latencies.p50_seconds:.2f} s, p99 {latencies.p99_seconds:.2f} s, "
        f"maximum {latencies.max_seconds:.2f} s of {latencies.count:,}"
    )
