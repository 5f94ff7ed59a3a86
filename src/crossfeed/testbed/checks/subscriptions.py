"""The promises of `SUBSCRIBE`. A subscriber's checksum is a running sum, so any wrong change stays in it."""

import itertools
from collections.abc import Iterator, Mapping, Sequence

from crossfeed.testbed.oracle import BaseOracle, SourceShard, ViewSample
from crossfeed.testbed.runner.history import Read, Subscription, Violation

_Positions = Mapping[tuple[str, int], dict[SourceShard, int]]


def check_subscriptions(
    subscriptions: Sequence[Subscription], reads: Sequence[Read], oracle: BaseOracle
) -> tuple[list[Violation], str]:
    """Return the violations, and a note. `reads` supply the positions of the versions."""
    positions = {
        (view_name, rows[0].version): {row.source_shard: row.position for row in rows}
        for read in reads
        for view_name, rows in read.group_rows_by_view().items()
    }
    samples = [sample for item in subscriptions for sample in _select_last_sample(item, positions)]
    messages = [
        *(message for item in subscriptions for message in _check_sequence(item)),
        *filter(None, map(oracle.find_mismatch, samples)),
    ]
    last_positions = oracle.get_last_positions()
    complete_names = {
        sample.view_name
        for sample in samples
        if all(position >= last_positions[shard] for shard, position in sample.positions.items())
    }
    for name in sorted({item.expected_view_name for item in subscriptions} - complete_names):
        messages.append(f"the subscriber of {name} has not received the last commit")
    version_count = sum(len(item.versions) for item in subscriptions)
    resumption_count = sum(bool(item.after_version and item.versions) for item in subscriptions)
    note = f"Subscribers: {version_count} versions, {resumption_count} resumptions, {len(samples)} samples"
    return [Violation("subscriptions", message) for message in messages], note


def _select_last_sample(subscription: Subscription, positions: _Positions) -> Iterator[ViewSample]:
    for item in reversed(subscription.versions):
        if shards := positions.get((subscription.view_name, item.version)):
            name = subscription.expected_view_name
            yield ViewSample(name, item.version, shards, item.row_count, item.checksum)
            return


def _check_sequence(subscription: Subscription) -> Iterator[str]:
    label = f"{subscription.expected_view_name} on gateway {subscription.gateway_index}"
    if subscription.is_refused:
        yield f"{label} cannot be resumed: {subscription.error}"
    # A resumption may begin with the empty change of its own version.
    numbers = [(subscription.after_version or 0) - 1, *(item.version for item in subscription.versions)]
    for earlier, later in itertools.pairwise(numbers):
        if later <= earlier:
            yield f"{label}: version {later} goes back or repeats"
    for item in subscription.versions:
        if not item.is_netted:
            yield f"{label}: version {item.version} removes a row after an addition, or adds a removed row"
