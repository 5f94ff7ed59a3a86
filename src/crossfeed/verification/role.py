"""The verifier process. The holder of its lease runs the comparisons and repairs that `schedule` selects."""

import asyncio
import logging
import os
import time
from collections.abc import Sequence
from contextlib import closing, suppress

from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import list_dependent_builds, report_damaged_build
from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.runtime.lease import HANDOVER_DELAY, LEASE_PREFIX, Lease
from crossfeed.cluster.runtime.node import Node, RepeatedErrorLog
from crossfeed.config.pipeline import Config
from crossfeed.config.verification import VerificationConfig
from crossfeed.model.errors import ConfigError, CrossfeedError, FencedError, TransientError
from crossfeed.model.status import EgressCause
from crossfeed.sources.metering import EgressMeter
from crossfeed.sources.registry import create_source
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ViewSnapshot, read_view_snapshot
from crossfeed.storage.verification_record import VERIFICATION_KEY, VerificationRecord
from crossfeed.verification import schedule
from crossfeed.verification.report import CheckResult, UnreadableVersionError
from crossfeed.verification.schedule import Check
from crossfeed.verification.verifier import ViewComparison, select_published_definition

_LEASE_KEY = f"{LEASE_PREFIX}verifier"
_MAX_POLL_INTERVAL = 10.0
_STALL_TIMEOUT = 60.0
_NICENESS = 10
_logger = logging.getLogger(__name__)


class BudgetMeter(EgressMeter):
    """Ends one comparison with an error, at the first request or reply after it has used a day's `budget`."""

    def __init__(self, budget: VerificationConfig) -> None:
        super().__init__()
        self._budget = budget
        self._started_at = time.monotonic()

    def add(self, cause: EgressCause, **counts: int) -> None:
        super().add(cause, **counts)
        for name, usage in self.compute_usage().items():
            if usage > 1:
                raise CrossfeedError(f"the comparison needs more than verification.{name}")

    def compute_usage(self) -> dict[str, float]:
        """Return the used fraction of each limit, by its key in the configuration."""
        byte_count = sum(total.source_byte_count for total in self.get_totals())
        return {
            "max_bytes_per_day": byte_count / self._budget.max_bytes_per_day,
            "max_seconds_per_day": (time.monotonic() - self._started_at) / self._budget.max_seconds_per_day,
        }


class ScheduledVerifier:
    """Construction fences the verifiers of earlier epochs."""

    def __init__(self, storage: PipelineStorage, settings: VerificationConfig, epoch: int) -> None:
        def claim(stored: VerificationRecord | None) -> VerificationRecord:
            return replace(stored or VerificationRecord(), epoch=epoch)

        self._storage = storage
        self._settings = settings
        self._record = OwnedRecord.acquire(storage.metadata, VERIFICATION_KEY, VerificationRecord, claim)
        self._checks: list[Check] = []

    def verify_next_view(self, config: Config, views: ViewSnapshot) -> bool:
        """Run the due comparisons of one view, or request one repair. Return false if nothing is due."""
        checks_by_view = []
        for name in config.served_views:
            with suppress(TransientError):  # The view is being built.
                definition = select_published_definition(config, views, name)
                checks_by_view.append(schedule.list_checks(config, definition))
        self._checks = [check for checks in checks_by_view for check in checks]
        self._store_record(self._record.value)
        for checks in checks_by_view if self._settings.repair else ():
            if schedule.needs_repair(self._record.value, checks):
                self._request_repair(views, checks)
                return True
        if not (due := self._list_due_checks()):
            return False
        self._compare_view(config, [item for item in self._checks if item.definition is due[0].definition])
        return True

    def _list_due_checks(self) -> list[Check]:
        return schedule.list_due_checks(
            self._record.value, self._checks, self._settings.interval_seconds, time.time()
        )

    def _store_record(self, record: VerificationRecord) -> None:
        if (record := schedule.summarize_checks(record, self._checks)) != self._record.value:
            self._record.write(record)

    def _request_repair(self, views: ViewSnapshot, checks: Sequence[Check]) -> None:
        definition = checks[0].definition
        _logger.warning("repairing view %r", definition.name)
        rebuilt = [item for item in self._checks if item.definition.group == definition.group]
        report_damaged_build(self._storage.metadata, *list_dependent_builds(views, definition))
        self._store_record(schedule.add_repair(self._record.value, rebuilt, time.time()))

    def _compare_view(self, config: Config, checks: Sequence[Check]) -> None:
        """Copy the view once, and run each of its `checks` that is due when the one before it has ended."""
        with closing(
            ViewComparison(config, self._storage, checks[0].definition, _STALL_TIMEOUT)
        ) as comparison:
            for check in checks:
                if check.key in {item.key for item in self._list_due_checks()}:
                    self._run_check(config, comparison, check)

    def _run_check(self, config: Config, comparison: ViewComparison, check: Check) -> None:
        previous, meter = schedule.get_state(self._record.value, check), None
        state = replace(previous, attempted_at=time.time(), usage=0.0, is_running=True)
        self._store_record(schedule.add_attempt(self._record.value, check, state))
        try:
            comparison.copy_version()
            if check.mirror and check.shard_id:
                # If this process dies, the whole budget stays charged.
                state = replace(state, attempted_at=time.time(), usage=1.0)
                self._store_record(schedule.add_attempt(self._record.value, check, state))
                source_config = config.sources[check.shard_id.source]
                source_config = source_config.model_copy(update={"backfill_parallelism": 1})
                meter = BudgetMeter(self._settings)
                source = create_source(*check.shard_id, source_config, self._storage.pipeline_id, meter)
                result = comparison.compare_mirror(check.mirror, source)
            else:
                result = comparison.compare_view()
            verified_at = previous.verified_at if result.differences else state.attempted_at
            state = replace(state, verified_at=verified_at, difference=_describe_result(result), error=None)
        except FencedError:
            raise
        except UnreadableVersionError as error:
            state = replace(state, difference=_describe_result(error.result), error=error.message)
        except CrossfeedError as error:
            state = replace(state, error=error.message)
        usage = max(meter.compute_usage().values()) if meter else 0.0
        state = replace(state, usage=usage, is_running=False)
        if problem := state.error or state.difference:
            _logger.warning("verification of view %r: %s", check.definition.name, problem)
        self._store_record(schedule.add_attempt(self._record.value, check, state))


def _describe_result(result: CheckResult) -> str | None:
    """Omit the examples, which quote source values."""
    counts = "; ".join(f"{item.row_count:,} {item.description}" for item in result.differences)
    return f"rows differ in {result.subject}: {counts}" if counts else None


async def run_verifier(node: Node, watcher: ConfigWatcher) -> None:
    if (settings := watcher.config.verification) is None:
        raise ConfigError(
            "a verifier needs a [verification] section", "Set its budget, or start no verifier."
        )
    await asyncio.to_thread(_verify_periodically, node.storage, watcher, settings)


def _verify_periodically(
    storage: PipelineStorage, watcher: ConfigWatcher, settings: VerificationConfig
) -> None:
    errors = RepeatedErrorLog("scheduled verification")
    os.nice(_NICENESS)  # On Linux, this applies to this thread and to those that it starts.
    while True:
        lease = Lease(
            storage.metadata, _LEASE_KEY, time_scale=2, check_pipeline=PipelineGuard(storage).check_pipeline
        )
        verifier = None
        try:
            while True:
                lease.check()
                try:
                    verifier = verifier or ScheduledVerifier(storage, settings, lease.epoch)
                    views = read_view_snapshot(storage.metadata)
                    is_busy = verifier.verify_next_view(
                        watcher.adopt_definitions(views.catalog.applied), views
                    )
                    errors.set_error(None)
                except TransientError as error:
                    errors.set_error(str(error))
                    is_busy = False
                time.sleep(0 if is_busy else min(settings.interval_seconds, _MAX_POLL_INTERVAL))
        except FencedError as error:
            _logger.warning("waiting as a standby: %s", error)
            lease.abandon()
            time.sleep(HANDOVER_DELAY)
