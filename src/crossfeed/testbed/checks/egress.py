"""How much of a source's log a recovery read twice, from the byte counts of the source's proxy.

A pipeline that has caught up has read each change at least once. So from the start of one fault to the
start of the next, the bytes beyond what that period's changes cost without a fault were read again. The
estimate is only as steady as the size of a change, and a period that ends behind passes bytes to the next.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from crossfeed.testbed.progress import format_table
from crossfeed.testbed.record import Commits
from crossfeed.testbed.runner.history import Fault, Usage, Violation

_LOG_SOURCES = ("erp", "tms")  # The egress of the other two is mostly polling.
_MAX_REREAD_SECONDS = 10  # What a capture can have received, but not stored, when its successor takes over.
_ESTIMATE_ERROR_BYTES = 5e6


def check_egress(
    samples: Sequence[Usage], faults: Sequence[Fault], commits: Mapping[str, Commits]
) -> tuple[str, list[Violation]]:
    """Return a Markdown table of each fault's excess bytes, and the faults that cost too many.

    `samples` begin before the first fault.
    """
    faults = sorted(faults, key=lambda fault: fault.started_at)
    boundaries = [samples[0].seconds, *(fault.started_at for fault in faults), samples[-1].seconds]
    lines = [
        f"{source}: {byte_count / 1e6:,.1f} MB in all, {samples[0].egress_bytes[source] / 1e6:,.1f} MB "
        "before the load"
        for source, byte_count in samples[-1].egress_bytes.items()
    ]
    columns, violations = [], []
    for source in _LOG_SOURCES:
        byte_counts = np.diff(
            np.interp(
                boundaries,
                [sample.seconds for sample in samples],
                [sample.egress_bytes[source] for sample in samples],
            )
        )
        change_counts = np.diff(_count_changes(commits[source], boundaries))
        bytes_per_change = byte_counts[0] / max(1, change_counts[0])
        lines.append(
            f"{source}: {bytes_per_change:.1f} bytes per change before the first fault, "
            f"{byte_counts[1:].sum() / max(1, change_counts[1:].sum()):.1f} from then on"
        )
        columns.append((byte_counts - bytes_per_change * change_counts)[1:])
        limit = _MAX_REREAD_SECONDS * byte_counts[0] / (boundaries[1] - boundaries[0]) + _ESTIMATE_ERROR_BYTES
        # Only a new maximum of the running total counts, so that catching up is not an excess.
        increases = np.diff(np.maximum.accumulate(np.cumsum([0, *columns[-1]])))
        violations += [
            Violation("no_reload", f"{fault.name}: {increase / 1e6:.1f} MB of {source} were read again")
            for fault, increase in zip(faults, increases, strict=True)
            if increase > limit
        ]
    rows = [["Fault", *(f"Excess from {source} (MB)" for source in _LOG_SOURCES)]]
    for fault, *excesses in zip(faults, *columns, strict=True):
        rows.append([fault.name, *(f"{excess / 1e6:.1f}" for excess in excesses)])
    return "\n".join([format_table(rows), "", *lines]), violations


def _count_changes(commits: Commits, times: Sequence[float]) -> np.ndarray:
    """Return the number of rows that were committed up to each of `times`."""
    return np.cumsum(np.append(0, commits.row_counts))[np.searchsorted(commits.times, times, "right")]
