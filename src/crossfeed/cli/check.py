"""`crossfeed check`: tests each prerequisite on its own, so that one problem does not hide others."""

import os
import shutil
import tempfile
import textwrap
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from crossfeed.catalog.reconciliation import check_removed_shards
from crossfeed.catalog.source_catalog import SourceCatalog, merge_tables
from crossfeed.cli.check_users import list_filter_warnings
from crossfeed.cli.explain import describe_origin, read_catalog, resolve_definition
from crossfeed.cli.status import fetch_status
from crossfeed.cluster.capture.previous_logs import PreviousLogs
from crossfeed.cluster.capture.url_files import UrlFiles
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import Config
from crossfeed.config.sql_views import add_sql_views, check_view_names
from crossfeed.export.location import TableLocation
from crossfeed.model.addresses import parse_address
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import (
    CONFIG_ERROR_EXIT_CODE,
    ConfigError,
    ConfigErrorGroup,
    CrossfeedError,
    TransientError,
)
from crossfeed.model.names import match_name
from crossfeed.model.schema import TableSchema
from crossfeed.planner.references import find_references
from crossfeed.planner.state_growth import list_growth_warnings
from crossfeed.serving.sql.postgres.programs import locate_programs
from crossfeed.serving.sql.postgres.server import PostgresServer
from crossfeed.serving.wire.startup import Authenticator
from crossfeed.sources.rate_limit import share_query_budgets
from crossfeed.storage.export_record import read_export_records
from crossfeed.storage.marker import check_marker
from crossfeed.storage.pipeline_storage import (
    PipelineStorage,
    create_pipeline_id,
    find_compaction_problem,
    open_buckets,
    open_existing_storage,
    open_storage,
    open_unmigrated_storage,
)
from crossfeed.storage.records import Catalog, ShardId, ViewDefinition

_THREAD_COUNT = 16
_BUCKET_HINT = "Check that the bucket exists, and the endpoint, region and credentials in {}.options."

_TableReference = tuple[str, tuple[str, ...]]


@dataclass
class CheckResult:
    """The outcome for one `subject`. A skipped one could not be tested because of another's problem."""

    subject: str
    detail: str = ""
    errors: list[CrossfeedError] = field(default_factory=list)
    is_skipped: bool = False
    warnings: list[str] = field(default_factory=list)

    @property
    def is_unreachable(self) -> bool:
        return any(isinstance(error, TransientError) for error in self.errors)

    @contextmanager
    def collect_error(self) -> Iterator[None]:
        try:
            yield
        except CrossfeedError as error:
            known_messages = {known.message for known in self.errors}
            errors = error.errors if isinstance(error, ConfigErrorGroup) else [error]
            self.errors += [item for item in errors if item.message not in known_messages]


def check_pipeline(config: Config) -> list[CheckResult]:
    metadata_result = CheckResult("metadata", "etcd" if config.metadata else "local file")
    storage: PipelineStorage | None = None
    catalog = Catalog()
    with metadata_result.collect_error():
        if storage := open_unmigrated_storage(config):
            metadata_result.detail += ", to be migrated at the next start"
        else:
            storage = open_existing_storage(config)
            catalog = read_catalog(storage)
        metadata_result.detail += f", pipeline {storage.pipeline_id}" if storage else ", no pipeline yet"
        if problem := find_compaction_problem(config):  # No error, since etcd may compact by itself.
            metadata_result.detail += f". Warning: {problem}"
    _add_default_hint(metadata_result, "Check metadata.urls, and that a majority of etcd's members run.")
    if storage:
        share_query_budgets(storage)
    pipeline_id = storage.pipeline_id if storage else create_pipeline_id()
    storage_result = _check_storage(config, pipeline_id)
    if storage and catalog.definitions and not storage_result.errors:
        with storage_result.collect_error():
            check_marker(storage, adds_marker=False)
        with metadata_result.collect_error():
            _check_removed_shards(config, storage)
    results = [storage_result, metadata_result, _check_settings(config, pipeline_id)]
    results[-1].warnings += list_filter_warnings(config, catalog.applied.sql_views if catalog.applied else {})
    if config.monitoring.listen is not None:
        results.append(CheckResult("monitoring.listen"))
        with results[-1].collect_error():
            parse_address(config.monitoring.listen)
    results.append(_check_postgres(config))
    if catalog.applied and catalog.applied.sql_views:
        results.append(CheckResult("views of statements"))
        with results[-1].collect_error():
            check_view_names(config, catalog.applied.sql_views)
        config = add_sql_views(config, catalog.applied.sql_views)
    results += _SourceChecker(config, pipeline_id, catalog).check_all()
    results += (_check_export(config, name, storage) for name in config.exports if not metadata_result.errors)
    for error in (error for result in results for error in result.errors):
        if storage is None and error.hint and pipeline_id in error.hint:
            error.hint = _assign_pipeline_id(config, error.hint, pipeline_id)
    return results


def print_results(results: Sequence[CheckResult]) -> int:
    """Print `results` and return the exit code."""
    for result in results:
        verdict = "FAILED" if result.errors else "skipped" if result.is_skipped else "ok"
        print(f"{verdict:8}{result.subject}" + (f": {result.detail}" if result.detail else ""))
        for hint in dict.fromkeys(error.hint for error in result.errors):
            lines = [error.message for error in result.errors if error.hint == hint]
            print(textwrap.indent("\n".join([*lines, f"Fix: {hint}"] if hint else lines), " " * 10))
        for warning in result.warnings:
            print(textwrap.indent(f"Warning: {warning}", " " * 10))
    problem_count = sum(len(result.errors) for result in results)
    print(f"\nProblems found: {problem_count}" if problem_count else "\nNo problems found.")
    return CONFIG_ERROR_EXIT_CODE if problem_count else 0


def _assign_pipeline_id(config: Config, hint: str, provisional_id: str) -> str:
    """Return `hint` with the id that the pipeline will have, which takes storing that id now."""
    try:
        return hint.replace(provisional_id, open_storage(config).pipeline_id)
    except (CrossfeedError, OSError):
        return "The statement contains the pipeline's id, which cannot be stored. Fix the storage first."


def _add_default_hint(result: CheckResult, hint: str) -> None:
    for error in result.errors:
        error.hint = error.hint or hint


def _check_storage(config: Config, pipeline_id: str) -> CheckResult:
    result = CheckResult("storage", config.storage.url)
    with result.collect_error():
        _check_directory(config.local_directory, "storage.url or storage.local_directory")
    with result.collect_error():
        if config.storage.is_local:
            _check_directory(Path(config.storage.url), "storage.url")
        else:
            open_buckets(config.storage, pipeline_id).list_names("check")
            result.detail += " (can be listed; writes are not tested)"
    _add_default_hint(result, _BUCKET_HINT.format("storage"))
    return result


def _check_removed_shards(config: Config, storage: PipelineStorage) -> None:
    """A running pipeline accepts the file, and releases the shard."""
    try:
        check_removed_shards(config, storage)
    except ConfigError:
        if not fetch_status(storage).is_running:
            raise


def _check_export(config: Config, view_name: str, storage: PipelineStorage | None) -> CheckResult:
    export = config.exports[view_name]
    result = CheckResult(f"export of {view_name}", export.url)
    with result.collect_error():
        if export.is_local:
            _check_directory(Path(export.url), f"views.{view_name}.export.url")
        record = read_export_records(storage.metadata, config).get(view_name) if storage else None
        location = TableLocation(export)
        if not (record and any(map(location.is_owned_by, record.list_table_ids()))):
            location.check_unused(record)
    _add_default_hint(result, _BUCKET_HINT.format(f"views.{view_name}.export"))
    return result


def _check_directory(path: Path, key: str) -> None:
    existing = next(item for item in (path, *path.parents) if os.path.lexists(item))
    hint = f"Set {key} to a directory that this user can write."
    if not existing.is_dir():
        raise ConfigError(f"{existing} is not a directory", hint)
    if not os.access(existing, os.R_OK | os.W_OK | os.X_OK):
        raise ConfigError(f"the directory {existing} is not writable", hint)
    if (usage := shutil.disk_usage(existing)).total and not usage.free:
        raise ConfigError(f"the disk of {existing} is full", "Free some space on it.")


def _check_settings(config: Config, pipeline_id: str) -> CheckResult:
    result = CheckResult("users and TLS files")
    with result.collect_error():
        Network(config.cluster, pipeline_id)
    with result.collect_error():
        Authenticator(config.gateway)
    return result


def _check_postgres(config: Config) -> CheckResult:
    result = CheckResult("the gateway's PostgreSQL")
    with result.collect_error(), tempfile.TemporaryDirectory() as directory:
        server = PostgresServer(Path(directory) / "postgres", config.gateway.postgres_directory)
        server.ensure_running()
        server.stop()
        result.detail = f"{server.version} in {locate_programs(server.program_directory)}"
    return result


class _SourceChecker:
    """Describes each table on each shard, plans the views that have their tables, then tests the shards."""

    def __init__(self, config: Config, pipeline_id: str, catalog: Catalog) -> None:
        self._config = config
        self._pipeline_id = pipeline_id
        self._catalog = catalog
        self._sources = SourceCatalog(config, pipeline_id)
        self._view_results = {name: CheckResult(f"view {name}") for name in config.served_views}
        self._shard_results = {
            ShardId(name, shard): CheckResult(f"source {name}" + f" shard {shard}" * (len(source.urls) > 1))
            for name, source in config.sources.items()
            for shard in range(len(source.urls))
        }
        self._references: dict[str, set[_TableReference]] = {}
        self._failed_references: set[_TableReference] = set()
        self._tables: dict[ShardId, dict[str, TableSchema]] = {key: {} for key in self._shard_results}

    def check_all(self) -> list[CheckResult]:
        for name, result in self._view_results.items():
            with result.collect_error():
                self._references[name] = {
                    (match_name(source, self._config.sources) or source, name_parts)
                    for source, name_parts in find_references(name, self._config.view_sql).tables
                }
        list(map_in_threads(self._describe_tables, self._shard_results, _THREAD_COUNT))
        for shard_id, tables in merge_tables(self._plan_views()).items():
            self._tables[shard_id] |= {table.name: table for table in tables}
        list(map_in_threads(self._check_shard, self._shard_results, _THREAD_COUNT))
        return [*self._shard_results.values(), *self._view_results.values()]

    def _describe_tables(self, shard_id: ShardId) -> None:
        result = self._shard_results[shard_id]
        for reference in sorted(set().union(*self._references.values())):
            if reference[0] != shard_id.source:
                continue
            table = None
            with result.collect_error():
                if not result.is_unreachable:
                    table = self._sources.create_source(shard_id).describe_table(reference[1]).schema
            if table:
                # Only the key is known to be needed until a view has been planned.
                self._tables[shard_id][table.name] = table.select_columns(())
            else:
                self._failed_references.add(reference)

    def _plan_views(self) -> Iterable[ViewDefinition]:
        for name, references in self._references.items():
            result = self._view_results[name]
            if failed := sorted(references & self._failed_references):
                result.is_skipped = True
                result.detail = "needs " + ", ".join(".".join((source, *parts)) for source, parts in failed)
                continue
            with result.collect_error():
                definition = resolve_definition(self._config, name, self._catalog, self._sources)
                result.detail = describe_origin(definition, self._catalog)
                result.warnings += list_growth_warnings(definition.plan)
                yield definition

    def _check_shard(self, shard_id: ShardId) -> None:
        result, tables = self._shard_results[shard_id], list(self._tables[shard_id].values())
        result.detail = ", ".join([self._config.sources[shard_id.source].type, *self._tables[shard_id]])
        # A connector raises only its first problem, so the tables are tested alone before all together.
        for table in tables if len(tables) > 1 else ():
            self._check_tables(shard_id, [table])
        # A statement that creates the pipeline's objects in the source must name all tables.
        result.errors = [error for error in result.errors if self._pipeline_id not in (error.hint or "")]
        self._check_tables(shard_id, tables)
        if not result.errors:
            with result.collect_error():
                source = self._sources.create_source(shard_id)
                files = UrlFiles(self._config.local_directory, self._pipeline_id, shard_id)
                result.warnings = source.list_warnings() + PreviousLogs(files, source).describe_urls(source)
                source.check_log_access()

    def _check_tables(self, shard_id: ShardId, tables: Sequence[TableSchema]) -> None:
        result = self._shard_results[shard_id]
        if not result.is_unreachable:
            with result.collect_error():
                self._sources.create_source(shard_id).check_prerequisites(tables)
