"""The verification of one view: its mirrors against the sources, and its rows against its mirrors."""

import functools
import time
from collections.abc import Generator
from contextlib import closing, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from crossfeed.catalog.digests import compute_sql_digest, find_reconfigured_mirrors
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.model.plan import Mirror
from crossfeed.sources.base import Source
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ShardId, ViewDefinition, ViewSnapshot, list_shards, read_view_snapshot
from crossfeed.verification.database import open_scratch_database
from crossfeed.verification.join_check import compare_with_join
from crossfeed.verification.log_copy import IncompleteLogError, LogCopy
from crossfeed.verification.mirror_check import MirrorCheck
from crossfeed.verification.needed_rows import define_needed_rows
from crossfeed.verification.report import CheckResult, UnreadableVersionError
from crossfeed.verification.version_copy import VersionCopy

_ATTEMPT_COUNT = 4
_RETRY_DELAY = 2.0


def verify_view(
    config: Config, storage: PipelineStorage, view_name: str, stall_timeout: float
) -> Generator[CheckResult, None, None]:
    """Yield the result of each comparison of a `ViewComparison`."""
    definition = find_published_definition(config, storage, view_name)
    with closing(ViewComparison(config, storage, definition, stall_timeout)) as comparison:
        try:
            for mirror in list_compared_mirrors(config, definition):
                for shard_id in list_shards(mirror):
                    yield comparison.compare_mirror(mirror, comparison.sources.create_source(shard_id))
            yield comparison.compare_view()
        except UnreadableVersionError as error:
            yield error.result


def list_compared_mirrors(config: Config, definition: ViewDefinition) -> list[Mirror]:
    """Omit the clock, whose next tick replaces its only row."""
    return [item for item in definition.list_read_mirrors() if item.table.source in config.declared_sources]


def find_published_definition(config: Config, storage: PipelineStorage, view_name: str) -> ViewDefinition:
    return select_published_definition(config, read_view_snapshot(storage.metadata), view_name)


def select_published_definition(config: Config, views: ViewSnapshot, view_name: str) -> ViewDefinition:
    sql_digest = compute_sql_digest(config, view_name)
    published = [
        definition
        for definition in reversed(views.catalog.list_active_builds())
        if (definition.name, definition.sql_digest) == (view_name, sql_digest)
        and not find_reconfigured_mirrors(config, definition)
        and views.is_published(definition.build)
    ]
    for definition in published:
        if not definition.is_frozen:
            return definition
    if published:
        raise TransientError(
            f"view {view_name!r} cannot be verified until it has been rebuilt, "
            f"because {published[0].freeze_cause}",
            "Verify again once `crossfeed status` no longer shows the view as stale.",
        )
    raise TransientError(
        f"view {view_name!r} has no published version that matches the configuration",
        "Run the pipeline with this configuration until `crossfeed status` shows a version of the view.",
    )


class ViewComparison:
    """Compares a copy of the view's newest version, which is in the system's temporary directory.

    `stall_timeout` limits the wait, in seconds, for a capture that does not advance.
    """

    def __init__(
        self, config: Config, storage: PipelineStorage, definition: ViewDefinition, stall_timeout: float
    ) -> None:
        self.sources = SourceCatalog(config, storage.pipeline_id)
        self._config = config
        self._storage = storage
        self._definition = definition
        self._stall_timeout = stall_timeout
        self._temporary_directory = TemporaryDirectory(prefix="crossfeed-verify-")
        self._directory = Path(self._temporary_directory.name)
        self._logs: dict[ShardId, LogCopy] = {}
        self._version: VersionCopy | None = None
        self._copy_error: CrossfeedError | None = None

    def copy_version(self) -> VersionCopy:
        """Return the copy, which the first call makes. If that fails, every call raises its error."""
        if self._copy_error:
            raise self._copy_error
        if self._version is None:
            try:
                # The logs are copied from before the version, so they have every segment after its cursors.
                for shard_id in self._definition.get_tables_by_shard().keys() - self._logs.keys():
                    label = self.sources.create_source(shard_id).context.label
                    self._logs[shard_id] = LogCopy(self._storage, shard_id, self._directory, label)
                self._version = VersionCopy(self._storage, self._definition, self._directory)
            except CrossfeedError as error:
                self._copy_error = error
                raise
        return self._version

    def compare_mirror(self, mirror: Mirror, source: Source) -> CheckResult:
        """Compare the shard of `source`. A gap in the copied log leads to a copy of a newer version."""
        for _ in range(_ATTEMPT_COUNT - 1):
            with suppress(IncompleteLogError):
                return self._compare_shard(mirror, source)
            time.sleep(_RETRY_DELAY)
            self._version = None
        return self._compare_shard(mirror, source)

    def compare_view(self) -> CheckResult:
        """Compare the view with a join of its mirrors. No mirror can be compared afterwards."""
        version = self.copy_version()
        self._close_logs()
        with open_scratch_database(self._directory) as database:
            differences = compare_with_join(
                database, self._definition, version, self._config.view_sql, self.sources.describe_table
            )
        row_count = version.row_counts[version.record.stored_view.fact.name, 0]
        return CheckResult("the view against a join of its mirrors", version.version, row_count, differences)

    def close(self) -> None:
        self._close_logs()
        self._temporary_directory.cleanup()

    def _close_logs(self) -> None:
        while self._logs:
            self._logs.popitem()[1].close()

    def _compare_shard(self, mirror: Mirror, source: Source) -> CheckResult:
        version, shard_id = self.copy_version(), ShardId(source.context.source_name, source.context.shard)
        cursor = next(item for item in version.record.cursors if item.shard_id == shard_id)
        read_rows = functools.partial(version.read_mirror_rows, mirror, shard_id.shard)
        with open_scratch_database(self._directory) as database:
            needed_rows = define_needed_rows(database, self._definition.plan, mirror, version)
            check = MirrorCheck(database, source, needed_rows)
            differences = check.find_differences(read_rows, cursor, self._logs[shard_id], self._stall_timeout)
        subject = f"the mirror of {mirror.table.label} against {source.context.label}"
        return CheckResult(
            subject, version.version, version.row_counts[mirror.name, shard_id.shard], differences
        )
