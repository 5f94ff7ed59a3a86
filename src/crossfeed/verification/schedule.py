"""Which comparisons and repairs are due. These functions do no I/O, and have no clock.

A comparison starts only when its shard has a whole day's budget, and is stopped when it has used that up.
After one that took the fraction f, the shard is unavailable for f days. So the comparisons of any n days take
at most the budget of n + 1 days. A shard's comparisons take turns, so a large one starves no other.
"""

import zlib
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from crossfeed.config.pipeline import Config
from crossfeed.model.plan import Mirror
from crossfeed.storage.records import ShardId, ViewDefinition, list_shards
from crossfeed.storage.verification_record import CheckState, TableVerification, VerificationRecord
from crossfeed.verification.verifier import list_compared_mirrors

SECONDS_PER_DAY = 86400.0
_RETRY_INTERVAL = 600.0


@dataclass(frozen=True)
class Check:
    """The comparison of a shard of `mirror` with its source, or without those, of a view with its mirrors.

    Views that read the same columns of a shared mirror have the same `key`.
    """

    key: str
    definition: ViewDefinition
    mirror: Mirror | None = None
    shard_id: ShardId | None = None


def list_checks(config: Config, definition: ViewDefinition) -> list[Check]:
    checks = []
    for mirror in list_compared_mirrors(config, definition):
        digest = zlib.crc32("\0".join(sorted(mirror.table.arrow_schema.names)).encode())
        prefix = f"{definition.imports.get(mirror.name, definition.build)}/{mirror.name}/{digest:x}"
        checks += [Check(f"{prefix}/{key.shard}", definition, mirror, key) for key in list_shards(mirror)]
    return [*checks, Check(str(definition.build), definition)]


def get_state(record: VerificationRecord, check: Check) -> CheckState:
    return record.checks.get(check.key, CheckState())


def list_due_checks(
    record: VerificationRecord, checks: Sequence[Check], interval_seconds: float, now: float
) -> list[Check]:
    """Return those of `checks` that may start at `now`, least recently attempted first."""
    due: dict[object, Check] = {}
    for check in sorted(checks, key=lambda item: get_state(record, item).attempted_at):
        state = get_state(record, check)
        delay = interval_seconds if state.is_finished else min(interval_seconds, _RETRY_INTERVAL)
        available_at = record.available_at.get(check.shard_id.key, 0.0) if check.shard_id else 0.0
        if now >= max(state.attempted_at and state.attempted_at + delay, available_at):
            due.setdefault(check.shard_id or check.key, check)
    return list(due.values())


def add_attempt(record: VerificationRecord, check: Check, state: CheckState) -> VerificationRecord:
    """Replace the state of `check`, and what its shard was charged for that attempt."""
    record = replace(record, checks=record.checks | {check.key: state})
    if check.shard_id is None:
        return record
    available_at = state.attempted_at + state.usage * SECONDS_PER_DAY
    return replace(record, available_at=record.available_at | {check.shard_id.key: available_at})


def needs_repair(record: VerificationRecord, checks: Sequence[Check]) -> bool:
    """`checks` are those of one view. A repair repeats them, so each must have finished within the budget.

    A difference that has outlasted one repair would outlast the next.
    """
    states = [get_state(record, check) for check in checks]
    return (
        checks[0].definition.name not in record.repaired_names
        and all(state.is_finished for state in states)
        and any(state.difference for state in states)
    )


def add_repair(record: VerificationRecord, checks: Sequence[Check], now: float) -> VerificationRecord:
    """Charge a repair what `checks`, which are those of all views that it rebuilds, have last taken."""
    available_at, names = dict(record.available_at), set(record.repaired_names)
    for check in {item.key: item for item in checks}.values():
        if check.shard_id:
            start = max(available_at.get(check.shard_id.key, 0.0), now)
            available_at[check.shard_id.key] = start + get_state(record, check).usage * SECONDS_PER_DAY
    names.update(check.definition.name for check in checks)
    return replace(record, available_at=available_at, repaired_names=frozenset(names))


def summarize_checks(record: VerificationRecord, checks: Sequence[Check]) -> VerificationRecord:
    """Update `tables` and `repaired_names`, and forget all but `checks`."""
    groups = defaultdict(list)
    for check in checks:
        label = check.mirror.table.label if check.mirror else None
        groups[check.definition.name, label].append(get_state(record, check))
    tables = tuple(
        TableVerification(
            *key,
            min(state.verified_at or 0.0 for state in states) or None,
            next((state.difference for state in states if state.difference), None),
            next((state.error for state in states if state.error), None),
        )
        for key, states in groups.items()
    )
    equal_names = {item.view_name for item in tables} - {
        item.view_name for item in tables if item.verified_at is None or item.difference
    }
    return replace(
        record,
        checks={check.key: record.checks[check.key] for check in checks if check.key in record.checks},
        repaired_names=record.repaired_names - equal_names,
        tables=tables,
    )
