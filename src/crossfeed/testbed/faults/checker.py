"""Checks a history against each promise. It shares no code with the pipeline.

| Promise | Check |
|---|---|
| `exact_contents` | A sampled version equals the from-scratch join of the commit record at its positions. |
| `one_version` | A transaction sees one version of a view, and a version has the same positions everywhere. |
| `monotonic_reads` | A read sees no earlier version or position than one that completed before it began. |
| `durability` | Every gateway ends at or past the last commit, and that version is sampled. |
| `freshness` | The failover client sees every commit within the limit of the faults at that time. |
| `true_lag` | No commit that a position lacks is older than `lag_seconds`, or than 10 s if it is `fresh`. |
| `staleness` | While a source is unreachable, its views are stale, warn, answer and do not advance. |

An exported table gets the first five checks too, with a limit of 60 s for its lag.

A failed read violates nothing by itself: it may cost time, which `freshness` limits.
"""

from collections.abc import Iterator, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from crossfeed.testbed.benchmark.lag import Commits, read_commits
from crossfeed.testbed.faults.freshness import FaultLag, check_reported_lags, check_statuses, measure_lags
from crossfeed.testbed.faults.history import MAX_LAG_SECONDS, Fault, History, PositionRow, Read, Violation
from crossfeed.testbed.faults.recorder import FINAL_CLIENT
from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.oracle import Oracle, SourceShard, ViewSample
from crossfeed.testbed.record import CommitRecord

_MAX_SHOWN_VIOLATION_COUNT = 5


class CheckResult(msgspec.Struct, frozen=True):
    """`lags` has an entry for each fault, and a last one for the time between faults."""

    violations: list[Violation]
    lags: list[FaultLag]
    read_count: int
    failed_read_count: int
    checked_sample_count: int
    export: "CheckResult | None" = None

    @property
    def violated_promises(self) -> set[str]:
        return {violation.promise for violation in self.violations}

    def format_text(self) -> str:
        """Return a Markdown table of the lags, and the first violations of each promise."""
        lines = ["| Fault | Duration (s) | Recovery (s) | Maximum lag (s) | Limit (s) |", "|---" * 5 + "|"]
        for lag in self.lags:
            times = f"{lag.duration_seconds:.0f} | {lag.recovery_seconds:.0f} | {lag.max_seconds:.1f}"
            lines.append(f"| {lag.name} | {times} | {lag.limit_seconds:g} |")
        if self.export:
            cells = [
                " Export's lag (s) |",
                "---|",
                *(f" {lag.max_seconds:.1f} |" for lag in self.export.lags),
            ]
            lines = [line + cell for line, cell in zip(lines, cells, strict=True)]
        export_samples = f", and {self.export.checked_sample_count} of the export" if self.export else ""
        lines += [
            "",
            f"{self.read_count} reads, {self.failed_read_count} of them failed; "
            f"{self.checked_sample_count} samples checked{export_samples}; {len(self.violations)} violations",
        ]
        for promise in sorted(self.violated_promises):
            messages = [violation.message for violation in self.violations if violation.promise == promise]
            lines.append(f"{promise}: {len(messages)} violations")
            lines += [f"  {message}" for message in messages[:_MAX_SHOWN_VIOLATION_COUNT]]
        return "\n".join(lines)


def check_history(history: History, record: CommitRecord, views: Mapping[str, str]) -> CheckResult:
    """Check `history` against the complete `record`. `views` is SQL by view name."""
    with record.connect() as connection:
        commits = {table.source: read_commits(connection, table, 0) for table in TABLES.values()}
    export_faults = [replace(fault, max_lag_seconds=MAX_LAG_SECONDS) for fault in history.faults]
    with Oracle(record, views) as oracle:
        result = _check_reads(history.reads, history.faults, commits, oracle)
        export = (
            _check_reads(history.export_reads, export_faults, commits, oracle)
            if history.export_reads
            else None
        )
    reads = _sort_successful_reads(history.reads)
    violations = [
        *result.violations,
        *check_reported_lags(reads, commits, history.faults),
        *check_statuses(reads, history.faults),
        *(replace(item, message=f"export: {item.message}") for item in (export.violations if export else ())),
    ]
    return replace(result, violations=violations, export=export)


def _sort_successful_reads(reads: Sequence[Read]) -> list[Read]:
    return sorted((read for read in reads if read.error is None), key=lambda read: read.completed_at)


def _check_reads(
    all_reads: Sequence[Read], faults: Sequence[Fault], commits: Mapping[str, Commits], oracle: Oracle
) -> CheckResult:
    """Check the promises that gateways and exported tables have in common."""
    reads = _sort_successful_reads(all_reads)
    lags, lag_violations = measure_lags(reads, faults, commits)
    mismatches = [(read, oracle.find_mismatch(sample)) for read, sample in _collect_samples(reads)]
    violations = [
        *(Violation.from_read("exact_contents", read, text) for read, text in mismatches if text),
        *check_versions(reads),
        *check_monotonic_reads(reads),
        *check_final_reads(all_reads, oracle.get_last_positions()),
        *lag_violations,
    ]
    return CheckResult(violations, lags, len(all_reads), len(all_reads) - len(reads), len(mismatches))


def check_versions(reads: Sequence[Read]) -> Iterator[Violation]:
    first_seen: dict[tuple[str, int], dict[SourceShard, tuple[int, int]]] = {}
    for read in reads:
        for view_name, rows in read.group_rows_by_view().items():
            versions = {row.version for row in rows}
            if read.contents and read.contents.view_name == view_name:
                versions.add(read.contents.version)
            positions = {row.source_shard: (row.generation, row.position) for row in rows}
            expected = first_seen.setdefault((view_name, rows[0].version), positions)
            if len(versions) > 1:
                yield Violation.from_read("one_version", read, f"{view_name} has versions {sorted(versions)}")
            elif positions != expected:
                message = f"version {rows[0].version} of {view_name} is at {positions}, but was at {expected}"
                yield Violation.from_read("one_version", read, message)


def check_monotonic_reads(reads: Sequence[Read]) -> Iterator[Violation]:
    """`reads` are in the order of their completion. Reads that overlap in time may differ in any way."""
    highest: dict[tuple[str, SourceShard, str], tuple[tuple[int, ...], Read]] = {}
    completed_count = 0
    for read in sorted(reads, key=lambda read: read.invoked_at):
        while completed_count < len(reads) and reads[completed_count].completed_at < read.invoked_at:
            earlier = reads[completed_count]
            completed_count += 1
            for key, value in _list_ordered_values(earlier.rows):
                if key not in highest or value > highest[key][0]:
                    highest[key] = (value, earlier)
        for key, value in _list_ordered_values(read.rows):
            if key in highest and value < highest[key][0]:
                earlier_value, earlier = highest[key]
                message = f"{key} is {value}, after gateway {earlier.gateway_index} returned {earlier_value}"
                yield Violation.from_read("monotonic_reads", read, message)
                break


def check_final_reads(
    reads: Sequence[Read], last_positions: Mapping[SourceShard, int]
) -> Iterator[Violation]:
    final_reads = [read for read in reads if read.client == FINAL_CLIENT]
    if not final_reads:
        yield Violation("durability", "The history has no final samples. Call record_final_samples.")
    for read in final_reads:
        if read.error:
            yield Violation.from_read("durability", read, f"the final sample failed: {read.error}")
        for row in read.rows:
            if row.position < (last_position := last_positions[row.source_shard]):
                yield Violation.from_read("durability", read, f"{row} lacks the commit at {last_position}")


def _list_ordered_values(
    rows: Sequence[PositionRow],
) -> Iterator[tuple[tuple[str, SourceShard, str], tuple[int, ...]]]:
    for row in rows:
        yield (row.view_name, row.source_shard, "position"), (row.generation, row.position)
        yield (row.view_name, row.source_shard, "version"), (row.version,)


def _collect_samples(reads: Sequence[Read]) -> list[tuple[Read, ViewSample]]:
    """Return each distinct sample, with the first read that returned it."""
    samples: dict[tuple[object, ...], tuple[Read, ViewSample]] = {}
    for read in reads:
        if contents := read.contents:
            rows = read.group_rows_by_view().get(contents.view_name, [])
            positions = {row.source_shard: row.position for row in rows}
            sample = ViewSample(
                contents.view_name, contents.version, positions, contents.row_count, contents.checksum
            )
            key = (contents.view_name, contents.row_count, contents.checksum, *sorted(positions.items()))
            samples.setdefault(key, (read, sample))
    return list(samples.values())
