"""The rows that an earlier release may have stored wrongly: their status, and their repair.

The connectors of the releases before `_FIRST_TRUSTED_VERSION` of the planner lost or changed rows after some
faults. So each of their builds is compared with its sources once, as after a gap in their logs.
"""

import logging

from msgspec.structs import replace

from crossfeed.catalog.damaged_builds import report_damaged_build
from crossfeed.catalog.outdated_plans import PLANNER_VERSION, has_outdated_plan
from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.cluster.coordinator.builds.transitions import request_repairs
from crossfeed.config.pipeline import Config
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import ViewDefinition, get_view_key, read_view_snapshot

_FIRST_TRUSTED_VERSION = 1
UPGRADE_REPAIRS_KEY = "upgrade-repairs-requested"
_REPAIR_CAUSE = "an earlier release has stored its rows"
_logger = logging.getLogger(__name__)


def describe_outdated_plan(definition: ViewDefinition) -> str | None:
    """Return why the build is `stale` until its successor is published. A frozen one has its own cause."""
    is_replaced = definition.is_outdated and definition.planner_version < PLANNER_VERSION
    if definition.is_frozen or not (is_replaced or has_outdated_plan(definition)):
        return None
    outlook = definition.planning_error or "the view is being rebuilt"
    return f"the plan of an earlier release may give wrong rows, and {outlook}"


def describe_unchecked_build(definition: ViewDefinition) -> str | None:
    """Return why the build is `stale` in a gateway that has no report of it from a coordinator yet."""
    is_untrusted = definition.planner_version < _FIRST_TRUSTED_VERSION
    return describe_outdated_plan(definition) or (_REPAIR_CAUSE if is_untrusted else None)


def request_upgrade_repairs(config: Config, metadata: MetadataStore) -> None:
    """Call it before any maintainer starts. After a crash, a request may be repeated, which is harmless."""
    views = read_view_snapshot(metadata)
    builds = [d.build for d in views.catalog.definitions if d.planner_version < _FIRST_TRUSTED_VERSION]
    if not builds or metadata.get(UPGRADE_REPAIRS_KEY):
        return
    # Delta Lake computes no checksums, so a comparison would read every table again.
    skipped_sources = {name for name, source in config.sources.items() if source.type == "delta"}
    for definition in views.catalog.definitions:
        shard_ids = [key for key in definition.get_tables_by_shard() if key.source not in skipped_sources]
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
