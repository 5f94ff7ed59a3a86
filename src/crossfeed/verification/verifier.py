"""The verification of one view: its mirrors against the sources, and its rows against its mirrors."""

import functools
import time
from collections.abc import Generator
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import TemporaryDirectory

from crossfeed.catalog.digests import compute_sql_digest, find_reconfigured_mirrors
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import TransientError
from crossfeed.model.plan import Mirror
from crossfeed.sources.clock import ClockSource
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ShardId, ViewDefinition, read_view_snapshot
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
    """Yield the result of each comparison. Temporary files go to the system's temporary directory.

    `stall_timeout` limits the wait, in seconds, for a capture that does not advance.
    """
    definition = find_published_definition(config, storage, view_name)
    sources = SourceCatalog(config, storage.pipeline_id)
    with TemporaryDirectory(prefix="crossfeed-verify-") as directory_name:
        directory = Path(directory_name)
        try:
            version = yield from _check_mirrors(storage, sources, definition, directory, stall_timeout)
        except UnreadableVersionError as error:
            yield error.result
            return
        with open_scratch_database(directory) as database:
            differences = compare_with_join(
                database, definition, version, config.view_sql, sources.describe_table
            )
        row_count = version.row_counts[version.record.stored_view.fact.name, 0]
        yield CheckResult("the view against a join of its mirrors", version.version, row_count, differences)


def find_published_definition(config: Config, storage: PipelineStorage, view_name: str) -> ViewDefinition:
    views = read_view_snapshot(storage.metadata)
    sql_digest = compute_sql_digest(config, view_name)
    published = [
        definition
        for definition in reversed(views.catalog.definitions)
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


def _check_mirrors(
    storage: PipelineStorage,
    sources: SourceCatalog,
    definition: ViewDefinition,
    directory: Path,
    stall_timeout: float,
) -> Generator[CheckResult, None, VersionCopy]:
    """Yield a result per mirror and shard, and return the last version that was copied."""
    with ExitStack() as resources:
        shards = {shard_id: sources.create_source(shard_id) for shard_id in definition.get_tables_by_shard()}
        # The logs are copied from before the version, so that they have every segment after its cursors.
        logs = {
            shard_id: resources.enter_context(
                closing(LogCopy(storage, shard_id, directory, source.context.label))
            )
            for shard_id, source in shards.items()
        }
        version = VersionCopy(storage, definition, directory)

        def check_shard(mirror: Mirror, shard_id: ShardId) -> CheckResult:
            cursor = next(item for item in version.record.cursors if item.shard_id == shard_id)
            read_rows = functools.partial(version.read_mirror_rows, mirror, shard_id.shard)
            with open_scratch_database(directory) as database:
                needed_rows = define_needed_rows(database, definition.plan, mirror, version)
                check = MirrorCheck(database, shards[shard_id], needed_rows)
                differences = check.find_differences(read_rows, cursor, logs[shard_id], stall_timeout)
            subject = f"the mirror of {mirror.table.label} against {shards[shard_id].context.label}"
            return CheckResult(
                subject, version.version, version.row_counts[mirror.name, shard_id.shard], differences
            )

        for mirror in definition.list_read_mirrors():
            if isinstance(shards[ShardId(mirror.table.source, 0)], ClockSource):
                continue  # The next tick replaces its only row.
            for shard in range(mirror.shard_count):
                for attempt in range(1, _ATTEMPT_COUNT + 1):
                    try:
                        yield check_shard(mirror, ShardId(mirror.table.source, shard))
                        break
                    except IncompleteLogError:
                        if attempt == _ATTEMPT_COUNT:
                            raise
                    time.sleep(_RETRY_DELAY)
                    version = VersionCopy(storage, definition, directory)
        return version
