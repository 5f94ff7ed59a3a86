"""How much of a source's log a recovery read twice, from the byte counts of the source's proxy.

A pipeline that has caught up has read each change at least once. So from the start of one fault to the
start of the next, the bytes beyond what that period's changes cost without a fault were read again. The
estimate is only as steady as the size of a change, and a period that ends behind passes bytes to the next.
"""

from collections.abc import Sequence

import msgspec
import numpy as np

from crossfeed.testbed.faults.history import Fault, Violation
from crossfeed.testbed.freight.tables import TABLES, FreightTable
from crossfeed.testbed.record import CommitRecord

_LOG_TABLES = (TABLES["orders"], TABLES["shipments"])  # The egress of the other two is mostly polling.
_MAX_REREAD_SECONDS = 10  # What a capture can have received, but not stored, when its successor takes over.
_ESTIMATE_ERROR_BYTES = 5e6


class EgressSample(msgspec.Struct, frozen=True):
    """The bytes that the pipeline had received from each source at the Unix time `sampled_at`."""

    sampled_at: float
    byte_counts: dict[str, int]


def check_egress(
    samples: Sequence[EgressSample], faults: Sequence[Fault], record: CommitRecord
) -> tuple[str, list[Violation]]:
    """Return a Markdown table of each fault's excess bytes, and the faults that cost too many.

    `samples` begin before the first fault.
    """
    faults = sorted(faults, key=lambda fault: fault.started_at)
    boundaries = [samples[0].sampled_at, *(fault.started_at for fault in faults), samples[-1].sampled_at]
    lines = [
        f"{source}: {byte_count / 1e6:,.1f} MB in all, {samples[0].byte_counts[source] / 1e6:,.1f} MB "
        "before the load"
        for source, byte_count in samples[-1].byte_counts.items()
    ]
    columns, violations = [], []
    for table in _LOG_TABLES:
        byte_counts = np.diff(
            np.interp(
                boundaries,
                [sample.sampled_at for sample in samples],
                [sample.byte_counts[table.source] for sample in samples],
            )
        )
        change_counts = np.diff(_count_changes(record, table, boundaries))
        bytes_per_change = byte_counts[0] / max(1, change_counts[0])
        lines.append(
            f"{table.source}: {bytes_per_change:.1f} bytes per change before the first fault, "
            f"{byte_counts[1:].sum() / max(1, change_counts[1:].sum()):.1f} from then on"
        )
        columns.append((byte_counts - bytes_per_change * change_counts)[1:])
        limit = _MAX_REREAD_SECONDS * byte_counts[0] / (boundaries[1] - boundaries[0]) + _ESTIMATE_ERROR_BYTES
        # Only a new maximum of the running total counts, so that catching up is not an excess.
        increases = np.diff(np.maximum.accumulate(np.cumsum([0, *columns[-1]])))
        violations += [
            Violation("no_reload", f"{fault.name}: {increase / 1e6:.1f} MB of {table.source} were read again")
            for fault, increase in zip(faults, increases, strict=True)
            if increase > limit
        ]
    names = " | ".join(f"Excess from {table.source} (MB)" for table in _LOG_TABLES)
    lines += ["", f"| Fault | {names} |", "|---" * (1 + len(_LOG_TABLES)) + "|"]
    for fault, *excesses in zip(faults, *columns, strict=True):
        lines.append(f"| {fault.name} | {' | '.join(f'{excess / 1e6:.1f}' for excess in excesses)} |")
    return "\n".join(lines), violations


def _count_changes(record: CommitRecord, table: FreightTable, times: Sequence[float]) -> np.ndarray:
    """Return the number of rows that the record has for `table` up to each of `times`."""
    with record.connect() as connection:
        commit_times, row_counts = (
            connection.execute(
                f"SELECT _committed_at, count(*) FROM history.{table.name} GROUP BY ALL ORDER BY ALL"
            )
            .fetchnumpy()
            .values()
        )
    return np.cumsum(row_counts)[np.searchsorted(commit_times, times, "right") - 1]
