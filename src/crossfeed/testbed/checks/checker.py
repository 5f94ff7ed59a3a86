"""Checks a history against each promise. It shares no code with the pipeline.

Every scenario has these checks:

| Promise | Check |
|---|---|
| `exact_contents` | A sampled version equals the from-scratch join of the commit record at its positions. |
| `one_version` | A transaction sees one version of a view, and a version has the same positions everywhere. |
| `monotonic_reads` | A read sees no earlier version or position than one that completed before it began. |
| `durability` | Every gateway ends at or past the last commit, and that version is sampled. |

`checks = "history"` adds:

| Promise | Check |
|---|---|
| `freshness` | The failover client sees every commit within the limit of the faults at that time. |
| `true_lag` | No commit that a position lacks is older than `lag_seconds`, or than 10 s if it is `fresh`. |
| `staleness` | While a source is unreachable, its views are stale, warn, answer and do not advance. |
| `common_positions` | With a `group_name`, the views that are not stale have equal positions. |
| `log_release` | PostgreSQL retains at most 120 s of WAL while it and the object store are reachable. |
| `fault_effect` | A delayed log has been as late as the fault says. |
| `recovery` | No node with a working disk exits, and every gateway becomes fresh again. |

`checks = "clients"` also adds:

| Promise | Check |
|---|---|
| `exact_answers` | An analyst's answer equals that query of the from-scratch join at its positions. |
| `wait_for` | The read after `crossfeed.wait_for` has the position, or every commit from before the call. |
| `availability` | Outside a fault and its recovery, no query of a view fails and no view is stale. |
| `query_limits` | No source's proxy refuses a request or a connection. |
| `no_reload` | No generation rises, and no recovery reads more than a few seconds of a log again. |

With subscribers, and with a client that defines views:

| Promise | Check |
|---|---|
| `subscriptions` | The received changes add up to each version, in order, through every resumption. |
| `definitions` | Once a statement has returned, every gateway has its view, or lacks a dropped one. |

The samples of defined views get `exact_contents`, `one_version`, `monotonic_reads` and `true_lag`.
An exported table gets the first five checks too, with a limit of 60 s for its lag.

A failed read violates nothing by itself: it may cost time, which `freshness` limits.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from crossfeed.testbed.checks.answers import check_answers, check_waits, select_answers
from crossfeed.testbed.checks.definitions import check_definitions
from crossfeed.testbed.checks.egress import check_egress
from crossfeed.testbed.checks.freshness import (
    FaultLag,
    check_delays,
    check_reported_lags,
    check_statuses,
    measure_lags,
)
from crossfeed.testbed.checks.reads import (
    check_availability,
    check_common_positions,
    check_final_reads,
    check_generations,
    check_monotonic_reads,
    check_versions,
    collect_samples,
)
from crossfeed.testbed.checks.subscriptions import check_subscriptions
from crossfeed.testbed.checks.wal_retention import check_log_release, compute_retained_seconds
from crossfeed.testbed.oracle import BaseOracle
from crossfeed.testbed.progress import format_table
from crossfeed.testbed.runner.history import MAX_LAG_SECONDS, Fault, History, Read, Violation
from crossfeed.testbed.runner.scenario import Scenario

_MAX_SHOWN_VIOLATION_COUNT = 5


class CheckResult(msgspec.Struct, frozen=True):
    """`lags` has an entry for each fault, and a last one for the time between faults."""

    violations: list[Violation]
    lags: list[FaultLag]
    read_count: int
    failed_read_count: int
    checked_sample_count: int
    export: "CheckResult | None" = None
    notes: list[str] = []

    @property
    def violated_promises(self) -> set[str]:
        return {violation.promise for violation in self.violations}

    def list_messages(self, promise: str) -> list[str]:
        return [violation.message for violation in self.violations if violation.promise == promise]

    def format_text(self) -> str:
        """Return a table of the lags, the notes, and the first violations of each promise."""
        rows = [["Fault", "Duration (s)", "Recovery (s)", "Maximum lag (s)", "Limit (s)"]]
        for lag in self.lags:
            times = f"{lag.duration_seconds:.0f}", f"{lag.recovery_seconds:.0f}", f"{lag.max_seconds:.1f}"
            rows.append([lag.name, *times, f"{lag.limit_seconds:g}"])
        if self.export:
            cells = ["Export's lag (s)", *(f"{lag.max_seconds:.1f}" for lag in self.export.lags)]
            rows = [[*row, cell] for row, cell in zip(rows, cells, strict=True)]
        export_samples = f", and {self.export.checked_sample_count} of the export" if self.export else ""
        lines = [
            *([f"\n{format_table(rows)}\n"] if self.lags else []),
            *self.notes,
            f"{self.read_count} reads, {self.failed_read_count} of them failed; "
            f"{self.checked_sample_count} samples checked{export_samples}; {len(self.violations)} violations",
        ]
        for promise in sorted(self.violated_promises):
            messages = self.list_messages(promise)
            lines.append(f"{promise}: {len(messages)} violations")
            lines += [f"  {message}" for message in messages[:_MAX_SHOWN_VIOLATION_COUNT]]
        return "\n".join([*lines, f"Result: {'FAILED' if self.violations else 'PASSED'}"])


def check_history(scenario: Scenario, history: History, oracle: BaseOracle) -> CheckResult:
    """Check `history` against the complete commit record of `oracle`."""
    if scenario.checks == "versions":
        reads = [read for read in history.reads if read.rows or read.invoked_at >= history.backfilled_at]
        result = _check_reads(reads, [], oracle)
        violations = [violation for violation in result.violations if violation.promise != "freshness"]
        return replace(result, violations=[*history.violations, *violations], lags=[])
    checks_clients = scenario.checks == "clients"
    reads = [
        *history.reads,
        *(answer.read for answer in history.answers if checks_clients),
        *(wait.read for wait in history.waits),
    ]
    result = _check_reads([*reads, *history.definition_reads], history.faults, oracle)
    export_faults = [replace(fault, max_lag_seconds=MAX_LAG_SECONDS) for fault in history.faults]
    export = _check_reads(history.export_reads, export_faults, oracle) if history.export_reads else None
    successful_reads = _sort_successful_reads(reads)
    client_violations, notes = (
        _check_clients(history, reads, oracle, scenario.checked_answer_count) if checks_clients else ([], [])
    )
    if history.subscriptions:
        subscription_violations, note = check_subscriptions(history.subscriptions, successful_reads, oracle)
        client_violations += subscription_violations
        notes.append(note)
    if history.definitions:
        client_violations += check_definitions(history.definitions, history.usage[-1].seconds)
        notes.append(f"Definitions: {len(history.definitions)} statements")
    violations = [
        *history.violations,
        *check_log_release(history.wal, history.faults),
        *result.violations,
        *check_reported_lags([*successful_reads, *history.definition_reads], oracle.commits, history.faults),
        *check_statuses(successful_reads, history.faults),
        *check_common_positions(successful_reads if scenario.group_name else ()),
        *check_delays(successful_reads, history.faults, oracle.commits),
        *(replace(item, message=f"export: {item.message}") for item in (export.violations if export else ())),
        *client_violations,
    ]
    wal_bytes = max((sample.retained_bytes for sample in history.wal), default=0)
    wal_seconds = compute_retained_seconds(history.wal).max(initial=0)
    notes.append(f"Most WAL retained: {wal_bytes / 1e6:,.0f} MB, {wal_seconds:.0f} s")
    return replace(result, violations=violations, export=export, notes=notes)


def _sort_successful_reads(reads: Sequence[Read]) -> list[Read]:
    return sorted((read for read in reads if read.error is None), key=lambda read: read.completed_at)


def _check_reads(all_reads: Sequence[Read], faults: Sequence[Fault], oracle: BaseOracle) -> CheckResult:
    """Check the promises that gateways and exported tables have in common."""
    reads = _sort_successful_reads(all_reads)
    lags, lag_violations = measure_lags(reads, faults, oracle.commits)
    mismatches = [(read, oracle.find_mismatch(sample)) for read, sample in collect_samples(reads)]
    violations = [
        *(Violation.from_read("exact_contents", read, text) for read, text in mismatches if text),
        *check_versions(reads),
        *check_monotonic_reads(reads),
        *check_final_reads(all_reads, oracle.get_last_positions()),
        *lag_violations,
    ]
    return CheckResult(violations, lags, len(all_reads), len(all_reads) - len(reads), len(mismatches))


def _check_clients(
    history: History, reads: Sequence[Read], oracle: BaseOracle, answers_per_family: int
) -> tuple[list[Violation], list[str]]:
    """Return the violations of the promises that `checks = "clients"` adds, and their notes."""
    answers = select_answers(history.answers, answers_per_family)
    egress_text, egress_violations = check_egress(history.usage, history.faults, oracle.commits)
    started_at = history.usage[0].seconds
    return [
        *check_answers(answers, oracle),
        *check_waits(history.waits, oracle.commits, history.faults),
        *check_availability([read for read in reads if read.invoked_at >= started_at], history.faults),
        *(
            Violation("query_limits", f"{source} refused requests: {counts.refusal_counts}")
            for source, shards in history.usage[-1].request_counts.items()
            for counts in shards
            if counts.refusal_counts
        ),
        *check_generations(reads),
        *egress_violations,
    ], [egress_text, f"{len(answers)} answers and {len(history.waits)} calls of wait_for checked"]
