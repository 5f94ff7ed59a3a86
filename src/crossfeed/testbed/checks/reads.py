"""The promises about what reads return, and in which order."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from crossfeed.testbed.oracle import SourceShard, ViewSample
from crossfeed.testbed.runner.history import FINAL_CLIENT, SAMPLER_CLIENT, Fault, PositionRow, Read, Violation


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


def check_common_positions(reads: Sequence[Read]) -> Iterator[Violation]:
    """All views must be in one group."""
    for read in reads:
        first_rows: dict[SourceShard, PositionRow] = {}
        for row in (row for row in read.rows if row.status != "stale"):
            first = first_rows.setdefault(row.source_shard, row)
            if (row.generation, row.position) != (first.generation, first.position):
                message = f"{row.view_name} is at {row.position} of {row.source}, and {first.view_name} at "
                yield Violation.from_read("common_positions", read, f"{message}{first.position}")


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


def check_availability(reads: Sequence[Read], faults: Sequence[Fault]) -> Iterator[Violation]:
    for read in reads:
        problem = read.error if read.client in ("analyst", SAMPLER_CLIENT) else None
        if any(row.status == "stale" for row in read.rows):
            problem = "a view is stale"
        if problem and not any(fault.overlaps_period(read.invoked_at, read.completed_at) for fault in faults):
            yield Violation.from_read("availability", read, problem)


def check_generations(reads: Sequence[Read]) -> Iterator[Violation]:
    generations = {(row.source_shard, row.generation) for read in reads for row in read.rows}
    for source_shard, count in Counter(source_shard for source_shard, _ in generations).items():
        if count > 1:
            yield Violation("no_reload", f"{source_shard} had {count} generations, so it was repaired.")


def collect_samples(reads: Sequence[Read]) -> list[tuple[Read, ViewSample]]:
    """Return each distinct sample, with the first read that returned it."""
    samples: dict[tuple[object, ...], tuple[Read, ViewSample]] = {}
    for read in reads:
        if contents := read.contents:
            rows = read.group_rows_by_view().get(contents.view_name, [])
            positions = {row.source_shard: row.position for row in rows}
            view_rows = None if contents.rows is None else Counter(contents.rows)
            sample = ViewSample(
                contents.view_name,
                contents.version,
                positions,
                contents.row_count,
                contents.checksum,
                view_rows,
            )
            key = (contents.view_name, contents.row_count, contents.checksum, *sorted(positions.items()))
            samples.setdefault(key, (read, sample))
    return list(samples.values())


def _list_ordered_values(
    rows: Sequence[PositionRow],
) -> Iterator[tuple[tuple[str, SourceShard, str], tuple[int, ...]]]:
    for row in rows:
        yield (row.view_name, row.source_shard, "position"), (row.generation, row.position)
        yield (row.view_name, row.source_shard, "version"), (row.version,)
