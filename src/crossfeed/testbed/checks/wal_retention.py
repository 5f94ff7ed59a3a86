"""The promise `log_release`: PostgreSQL retains little WAL while it and the object store are reachable."""

from collections.abc import Iterator, Sequence

import numpy as np

from crossfeed.testbed.runner.history import Fault, Violation, WalSample

# PostgreSQL moves a slot's restart position only to a record that it writes every 15 s.
_MAX_RETAINED_SECONDS = 120


def compute_retained_seconds(samples: Sequence[WalSample]) -> np.ndarray:
    """Return the age of the oldest retained WAL at each sample."""
    times = np.array([sample.sampled_at for sample in samples])
    oldest_lsns = [sample.head_lsn - sample.retained_bytes for sample in samples]
    return times - times[np.searchsorted([sample.head_lsn for sample in samples], oldest_lsns)]


def check_log_release(samples: Sequence[WalSample], faults: Sequence[Fault]) -> Iterator[Violation]:
    """The age of WAL that was written before the end of an outage counts from that end."""
    times = np.array([sample.sampled_at for sample in samples])
    ages = compute_retained_seconds(samples)
    for fault in faults:
        if fault.stops_all_views or "erp" in (fault.unreachable_source, fault.delayed_source):
            ages = np.where(times >= fault.started_at, np.minimum(ages, times - fault.ended_at), ages)
    if (age := ages.max(initial=0)) > _MAX_RETAINED_SECONDS:
        yield Violation("log_release", f"PostgreSQL retained {age:.0f} s of WAL.")
