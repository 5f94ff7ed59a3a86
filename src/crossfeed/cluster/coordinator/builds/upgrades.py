"""The rows that an earlier release may have stored wrongly: their status, and their repair.

The connectors of the releases before `_FIRST_TRUSTED_VERSION` of the planner lost or changed rows after some
faults. So each of their builds is compared with its sources once, as after a gap in their logs. So is a
shared mirror with which release 0.4 may have undone the reload of a view.
"""

import logging
from collections.abc import Iterable

from msgspec.structs import replace

from crossfeed.catalog.corrected_tables import list_suspect_mirrors
from crossfeed.catalog.damaged_builds import report_damaged_build
from crossfeed.catalog.outdated_plans import PLANNER_VERSION, has_outdated_plan
from crossfeed.cluster.coordinator.builds import phases
from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.cluster.coordinator.builds.swaps import is_disagreeing
from crossfeed.cluster.coordinator.builds.transitions import request_repairs
from crossfeed.config.pipeline import Config
from crossfeed.model.plan import Mirror
from crossfeed.model.predicates import list_predicate_columns
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import ViewDefinition, ViewSnapshot, get_view_key, read_view_snapshot

_FIRST_TRUSTED_VERSION = 1
UPGRADE_REPAIRS_KEY = "upgrade-repairs-requested"
_REPAIR_CAUSE = "an earlier release has stored its rows"
_RELOAD_CAUSE = "an earlier release may have undone the reload of a view"
_INPUT_CAUSE = "it may have another definition of a view that it reads"
_logger = logging.getLogger(__name__)


def describe_outdated_plan(definition: ViewDefinition) -> str | None:
    """Return why the build is `stale` until its successor is published. A frozen one has its own cause."""
    is_replaced = definition.is_outdated and definition.planner_version < PLANNER_VERSION
    if definition.is_frozen or not (is_replaced or has_outdated_plan(definition)):
        return None
    outlook = definition.planning_error or "the view is being rebuilt"
    return f"the plan of an earlier release may give wrong rows, and {outlook}"


def describe_unchecked_build(definition: ViewDefinition, views: ViewSnapshot) -> str | None:
    """Return why the build is `stale` in a gateway that has no report of it from a coordinator yet."""
    if cause := describe_outdated_plan(definition):
        return cause
    if definition.planner_version < _FIRST_TRUSTED_VERSION:
        return _REPAIR_CAUSE
    if not views.is_published(definition.build):
        return None
    if list_suspect_mirrors(definition):
        return _RELOAD_CAUSE
    return _INPUT_CAUSE if _may_disagree_with_group(definition, views) else None


def _may_disagree_with_group(definition: ViewDefinition, views: ViewSnapshot) -> bool:
    """Release 0.4 left such a build live. Until it has `input_digests`, any unfinished edit counts."""
    active = views.catalog.list_active_builds()
    served = {item.name: item for item in active if views.is_published(item.build)}
    members = [item for item in served.values() if item.group == definition.shared_group]
    if definition.input_digests is not None:
        return any(is_disagreeing(definition, item) for item in members)
    newest = {item.name: item for item in active}
    return any(item.planning_error or item.sql_digest != newest[item.name].sql_digest for item in members)


def request_reload_repairs(config: Config, metadata: MetadataStore, views: ViewSnapshot) -> None:
    """Have each suspect mirror compared with its source. Call it before any maintainer starts."""
    suspects = {build for item in views.catalog.list_active_builds() for build in list_suspect_mirrors(item)}
    skipped_sources = _list_sources_without_checksums(config)
    groups = dict(views.groups)
    for mirror in (item for item in views.catalog.shared_mirrors if item.build in suspects):
        shard_ids = [key for key in mirror.get_tables_by_shard() if key.source not in skipped_sources]
        if shard_ids and views.is_published(mirror.build) and not mirror.is_frozen:
            _logger.info("mirror %r is compared with its source, because %s", mirror.name, _RELOAD_CAUSE)
            gaps = dict.fromkeys(shard_ids, Gap(_RELOAD_CAUSE))
            groups[mirror.group] = phases.request_repairs(groups[mirror.group], mirror.build, gaps)
    for group, record in groups.items():
        if record is not views.groups[group]:
            stored = OwnedRecord(
                metadata, get_view_key(group), views.groups[group], views.record_revisions[group]
            )
            stored.write(record)


def _list_sources_without_checksums(config: Config) -> set[str]:
    """A comparison with one of these would read every table again."""
    return {name for name, source in config.sources.items() if source.type == "delta"}


def list_wrongly_pruned_sources(mirrors: Iterable[Mirror]) -> set[str]:
    """A Delta file was skipped by its statistics, although an error cell in it counts as NULL."""
    return {
        mirror.table.source
        for mirror in mirrors
        if set(mirror.table.null_on_error).intersection(list_predicate_columns(mirror.predicate))
    }


def request_upgrade_repairs(config: Config, metadata: MetadataStore) -> None:
    """Call it before any maintainer starts. After a crash, a request may be repeated, which is harmless."""
    views = read_view_snapshot(metadata)
    builds = [d.build for d in views.catalog.definitions if d.planner_version < _FIRST_TRUSTED_VERSION]
    if not builds or metadata.get(UPGRADE_REPAIRS_KEY):
        return
    skipped_sources = _list_sources_without_checksums(config)
    for definition in views.catalog.definitions:
        skipped = skipped_sources - list_wrongly_pruned_sources(definition.plan.mirrors)
        shard_ids = [key for key in definition.get_tables_by_shard() if key.source not in skipped]
        record = views.records.get(definition.build)
        if record is None or definition.build not in builds or not shard_ids:
            continue
        _logger.info("view %r is compared with its sources, because %s", record.name, _REPAIR_CAUSE)
        if not record.latest.cursors:  # A repair needs a finished load, so the load starts again.
            report_damaged_build(metadata, record.build)
            continue
        latest = request_repairs(
            views.groups[record.group].mirror_sets[record.build], dict.fromkeys(shard_ids, Gap(_REPAIR_CAUSE))
        )
        group = views.groups[record.group]
        repaired = replace(group, mirror_sets={record.build: replace(latest, manifest=group.manifest)})
        OwnedRecord(metadata, get_view_key(group.group), group, views.record_revisions[group.group]).write(
            repaired
        )
    metadata.commit_transaction({}, {UPGRADE_REPAIRS_KEY: b"1"})
