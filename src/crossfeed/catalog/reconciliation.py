"""Reconciliation of the stored catalog with the configuration."""

import dataclasses
import logging
from collections.abc import Collection, Sequence
from contextlib import suppress

from msgspec.structs import replace

from crossfeed.catalog.altered_tables import freeze_altered_builds, freeze_build, narrow_shared_mirrors
from crossfeed.catalog.corrected_tables import assign_min_scan_builds
from crossfeed.catalog.default_groups import choose_default_groups
from crossfeed.catalog.digests import (
    compute_sql_digest,
    compute_sql_digests,
    compute_table_digests,
    find_reconfigured_mirrors,
)
from crossfeed.catalog.groups import assign_groups, is_in_configured_group
from crossfeed.catalog.input_digests import assign_input_digests, has_reloaded_input, mark_reloaded_inputs
from crossfeed.catalog.isolated_builds import isolate_successor
from crossfeed.catalog.origins import add_origin_builds, choose_origins
from crossfeed.catalog.outdated_plans import (
    PLANNER_VERSION,
    has_misplanned_sql,
    has_outdated_expressions,
    has_outdated_plan,
    lacks_error_columns,
)
from crossfeed.catalog.planning_errors import is_caused_by_change
from crossfeed.catalog.position_scopes import assign_position_scopes
from crossfeed.catalog.source_catalog import SourceCatalog, merge_tables
from crossfeed.catalog.star_expansion import (
    find_expanded_builds,
    list_narrower_builds,
    list_readers,
    reads_new_column,
)
from crossfeed.catalog.table_growth import find_outgrown_builds, measure_row_counts, update_estimates
from crossfeed.config.definitions import extract_definitions, merge_definitions, select_file_views
from crossfeed.config.pipeline import Config
from crossfeed.config.sql_views import SqlViews, add_sql_views, check_view_names
from crossfeed.engine.relations.layout import build_stored_view
from crossfeed.model.access import AccessEstimate
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.model.plan import Mirror
from crossfeed.model.schema import TableDescription, TableProfile
from crossfeed.planner.access import add_reductions
from crossfeed.planner.cost_model import can_shrink_mirrors
from crossfeed.planner.plan_cost import is_worth_rebuilding
from crossfeed.planner.planner import check_view_binds, plan_view
from crossfeed.planner.references import find_references
from crossfeed.storage.definition_records import (
    DefinitionRequest,
    accept_request,
    finish_request,
    read_request_state,
)
from crossfeed.storage.history import UNCOPIED_CATALOG_KEY, read_history
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CATALOG_KEY,
    Catalog,
    ShardId,
    ViewDefinition,
    ViewSnapshot,
    read_capture_records,
    read_catalog,
    read_view_snapshot,
)

_logger = logging.getLogger(__name__)


class _Reconciliation:
    """`stored` was planned from `previous`, which is None if no definitions are stored."""

    def __init__(
        self, config: Config, previous: Config | None, pipeline_id: str, stored: ViewSnapshot
    ) -> None:
        self._config = config
        self._previous = previous
        self._stored = stored
        self._row_counts = measure_row_counts(stored)
        self._sources = SourceCatalog(config, pipeline_id, self._row_counts)
        self._sql_digests = compute_sql_digests(config)
        self._added: dict[str, ViewDefinition] = {}
        self._next_build = stored.catalog.next_build
        self._planning_errors: dict[str, str] = {}
        self._definitions = []
        self._outdated_builds: set[int] = set()
        self._loaded_mirrors = set(filter(stored.is_published, stored.mirror_records))
        builds = assign_input_digests(stored.catalog.list_builds(), previous or config)
        for definition in assign_input_digests(builds, config):
            is_loaded_mirror = definition.build in self._loaded_mirrors
            for mirror in () if is_loaded_mirror else find_reconfigured_mirrors(config, definition):
                cause = f"the configuration of table {mirror.table.label} has changed"
                definition = freeze_build(definition, mirror, cause)
            if self._has_misplanned_sql(definition):
                definition = replace(definition, is_outdated=True)
            self._definitions.append(definition)
        self._definitions = narrow_shared_mirrors(self._definitions, stored)

    def find_added_columns(self, names: Collection[str]) -> None:
        """Mark the builds of `names`, and of their inputs and readers, whose `*` has other columns now."""
        if names:
            current = list(filter(self._is_current, self._definitions))
            self._outdated_builds |= find_expanded_builds(
                names, current, self._config.view_sql, self._sources, self._plan_build
            )

    def _list_related_views(self) -> set[str]:
        """Return the views that an added build may have expanded differently than their own builds."""
        names = set[str]()
        for name, added in self._added.items():
            names |= find_references(name, self._config.view_sql).view_names
            if any(reads_new_column(added, item) for item in self._list_kept_builds(name)):
                names |= list_readers(name, self._definitions)
        return names - self._added.keys()

    def add_error_columns(self) -> None:
        """Replace each build of an earlier release that lacks an error column, has a blocking error, or
        has an expression that this release rewrites.

        This release may not need the value that failed. The other builds are marked as checked.
        """
        for index, item in enumerate(self._definitions):
            if self._is_current(item) and item.planner_version < PLANNER_VERSION:
                record = self._stored.records.get(item.build)
                is_blocked = record is not None and record.latest.errors.blocking.count > 0
                with suppress(CrossfeedError):  # It is tried again.
                    if is_blocked or lacks_error_columns(item, self._sources) or self._is_rewritten(item):
                        self._add_build(self._plan_build(item.name))
                        self._definitions[index] = replace(item, is_outdated=True)
                    else:
                        self._definitions[index] = replace(item, planner_version=PLANNER_VERSION)

    def create_catalog(self, blocked_shards: Collection[ShardId]) -> Catalog:
        outgrown = find_outgrown_builds(self._stored)
        self._definitions = [self._replan_build(d) if d.build in outgrown else d for d in self._definitions]
        self._plan_missing_builds()
        self.find_added_columns(self._list_related_views())
        self._plan_missing_builds()
        if reloaded := self._added.keys() & self._stored.catalog.reloaded_views:
            self._definitions = [mark_reloaded_inputs(d, reloaded, self._config) for d in self._definitions]
            self._plan_missing_builds()
        # A new plan has the current schemas, which must not be mixed with older ones in one log.
        for shard_id in sorted({*blocked_shards, *merge_tables(self._added.values())}):
            if any(item.get_captured_mirrors(shard_id) for item in self._definitions):
                self._freeze_altered_builds(shard_id, shard_id in blocked_shards)
        self._definitions = narrow_shared_mirrors(self._definitions, self._stored)
        self._plan_missing_builds()
        default_names = self._plan_default_groups()
        self._definitions = [
            self._freeze_if_incorrect(item) if item.name in self._planning_errors else item
            for item in self._definitions
        ]

        kept = {item.build for name in self._config.served_views for item in self._list_kept_builds(name)}
        definitions = [
            replace(
                item,
                is_removed=item.build not in kept and not item.is_shared_mirror,
                planning_error=self._planning_errors.get(item.name, ""),
            )
            for item in self._definitions
        ]
        added = choose_origins(self._config, self._added.values(), self._definitions, self._stored)
        narrower_builds = list_narrower_builds(
            [*(item for item in definitions if item.build in kept), *added]
        )
        added = [replace(item, narrower_builds=narrower_builds) for item in added]
        added, next_build = assign_groups(
            self._config, added, self._definitions, self._stored, self._next_build, default_names
        )
        drop_counts = self._stored.catalog.drop_counts
        added = assign_input_digests(added, self._config)
        added = [replace(item, drop_count=drop_counts.get(item.name, 0)) for item in added]
        catalog = self._stored.catalog.replace_builds(
            sorted(definitions + added, key=lambda item: item.build)
        )
        catalog = replace(
            catalog,
            next_build=next_build,
            reloaded_views=tuple(name for name in catalog.reloaded_views if name in self._planning_errors),
            planning_errors=self._planning_errors,
        )
        catalog = add_stored_views(assign_position_scopes(catalog, self._config))
        return prune_catalog(dataclasses.replace(self._stored, catalog=catalog))

    def _freeze_altered_builds(self, shard_id: ShardId, is_blocked: bool) -> None:
        """A shard that cannot be described holds only the new builds that read it."""
        try:
            source = self._sources.create_source(shard_id)
            self._definitions = freeze_altered_builds(
                self._definitions, source, is_blocked, self._loaded_mirrors
            )
        except CrossfeedError as error:
            for name in [
                name for name, item in self._added.items() if shard_id in item.get_tables_by_shard()
            ]:
                del self._added[name]
                self._record_planning_error(name, error)

    def _plan_default_groups(self) -> dict[str, str]:
        """Return `choose_default_groups`, and add a successor for each view that has run alone until now."""
        view_sql = self._config.view_sql
        read_views = {name: find_references(name, view_sql).view_names for name in self._sql_digests}
        moved_names: set[str] = set()
        while True:
            newest = {d.name: d for name in self._config.served_views for d in self._list_kept_builds(name)}
            newest |= {
                d.name: d
                for d in choose_origins(self._config, self._added.values(), self._definitions, self._stored)
            }
            views = [newest[name] for name in read_views if name in newest]
            names = choose_default_groups(self._config, views, self._definitions, read_views)
            # An isolated build runs alone until it is published, and is then no longer current.
            lone_names = {
                name for name in names if not (newest[name].shared_group or newest[name].is_isolated)
            }
            lone_names -= self._added.keys() | self._planning_errors.keys() | moved_names
            if not lone_names:
                return names
            moved_names |= lone_names
            for name in sorted(lone_names):
                with suppress(CrossfeedError):  # It goes on alone, and is tried again with the next change.
                    self._add_build(self._plan_build(name))

    def _freeze_if_incorrect(self, definition: ViewDefinition) -> ViewDefinition:
        """Stop a build that has no successor, if it might publish wrong rows until the user acts."""
        mirror = definition.plan.mirrors[0]
        is_misplanned = self._has_misplanned_sql(definition)
        if definition.is_outdated and not is_misplanned:
            return freeze_build(definition, mirror, "the type or the collation of a column has changed")
        is_misplanned |= has_outdated_plan(definition)
        if not definition.is_frozen and is_misplanned and self._is_sql_refused(definition):
            return freeze_build(definition, mirror, "the plan of an earlier release may give wrong rows")
        return definition

    def _is_rewritten(self, definition: ViewDefinition) -> bool:
        """SQL that is now refused keeps its plan, unless `has_outdated_plan` recognizes that."""
        try:
            return has_outdated_expressions(definition, self._plan_build(definition.name).plan)
        except ConfigError:
            return False

    def _has_misplanned_sql(self, definition: ViewDefinition) -> bool:
        is_configured = definition.sql_digest == self._sql_digests.get(definition.name)
        return is_configured and has_misplanned_sql(definition, self._config.view_sql)

    def _is_sql_refused(self, definition: ViewDefinition) -> bool:
        """Return whether the planner rejects the view, although its sources describe all of its tables."""
        try:
            for mirror in definition.plan.mirrors:
                self._sources.describe_table(mirror.table.source, definition.table_references[mirror.name])
        except CrossfeedError:
            return False
        try:
            self._plan_build(definition.name)
        except CrossfeedError as error:
            return isinstance(error, ConfigError)
        return False

    def _list_kept_builds(self, name: str) -> list[ViewDefinition]:
        """Return the view's last published build, and its unpublished successor if that is still of use."""
        builds = [item for item in self._definitions if item.name == name]
        builds = [item for item in builds if not (item.is_shared_mirror or item.is_removed)]
        published = [item for item in builds if self._stored.is_published(item.build)][-1:]
        is_restored = any(map(self._is_current, published)) and not self._is_current(builds[-1])
        is_replaced = name in self._added or is_restored
        return published + [item for item in builds[-1:] if not is_replaced and item not in published]

    def _is_current(self, definition: ViewDefinition) -> bool:
        if definition.sql_digest != self._sql_digests.get(definition.name):
            return False
        if definition.is_frozen or definition.is_removed or has_reloaded_input(definition):
            return False
        if definition.is_isolated and self._stored.is_published(definition.build):
            return False
        if not (definition.is_isolated or is_in_configured_group(self._config, definition)):
            return False
        if (
            definition.is_outdated
            or definition.build in self._outdated_builds
            or has_outdated_plan(definition)
        ):
            return False
        record = self._stored.records.get(definition.build)
        # A mirror cannot become full in place if its log is filtered, or if its store has no pages.
        return not any(
            mirror.table.predicate
            or (
                record
                and mirror.name in record.partial_mirrors
                and not definition.get_estimate(mirror).profile.history_seconds
            )
            for mirror in definition.plan.mirrors
            if self._config.sources[mirror.table.source].access == "mirror"
        )

    def _plan_build(self, name: str) -> ViewDefinition:
        return plan_build(self._config, name, self._next_build, self._sources)

    def _add_build(self, definition: ViewDefinition) -> None:
        self._sources.check_prerequisites([definition])
        definition = isolate_successor(definition, self._definitions)
        builds = [*self._definitions, *self._added.values()]
        definition = assign_min_scan_builds(self._config, definition, builds, self._stored.catalog)
        definition = add_origin_builds(self._config, definition, self._definitions, self._stored)
        self._added[definition.name] = estimate_build(self._config, definition, self._sources)
        self._next_build += 1

    def _replan_build(self, definition: ViewDefinition) -> ViewDefinition:
        """Return `definition` with current estimates, and add a successor if that has a much cheaper plan."""
        definition, name = update_estimates(definition, self._row_counts), definition.name
        if not self._is_current(definition):
            return definition
        row_counts = {m.table.label: definition.get_estimate(m).row_count for m in definition.plan.mirrors}
        try:
            successor = self._plan_build(name)
            if is_worth_rebuilding(definition.plan, successor.plan, row_counts):
                self._add_build(successor)
                _logger.info("view %r is rebuilt with a new plan, since its tables have grown", name)
                return replace(definition, is_outdated=True)
        except CrossfeedError as error:
            _logger.warning("view %r keeps its plan, although its tables have grown: %s", name, error)
        return definition

    def _plan_missing_builds(self) -> None:
        for name in self._config.served_views:
            builds = self._list_kept_builds(name)
            if name in self._added or name in self._planning_errors or any(map(self._is_current, builds)):
                continue
            try:
                self._add_build(self._plan_build(name))
            except CrossfeedError as error:
                self._record_planning_error(name, error)

    def _record_planning_error(self, name: str, error: CrossfeedError) -> None:
        """Raise `error` instead if it refuses the change of the definitions."""

        def check_view(config: Config, view_name: str) -> None:
            if view_name in config.served_views:
                self._sources.check_prerequisites([plan_build(config, view_name, 0, self._sources)])
            else:
                check_view_binds(view_name, config.view_sql, self._sources.describe_table)

        if is_caused_by_change(name, error, self._config, self._previous, self._stored.catalog, check_view):
            raise error
        verb = "rebuilt" if self._list_kept_builds(name) else "built"
        self._planning_errors[name] = f"the view cannot be {verb}: {error}"


def plan_build(config: Config, name: str, build: int, sources: SourceCatalog) -> ViewDefinition:
    """Return a build of the view `name` that mirrors every table in full."""
    references: dict[str, tuple[str, ...]] = {}
    columns: dict[str, tuple[str, ...]] = {}

    def describe_table(source_name: str, name_parts: Sequence[str]) -> TableDescription:
        description = sources.describe_table(source_name, name_parts)
        references[description.schema.label] = tuple(name_parts)
        columns[description.schema.label] = (
            *description.schema.value_names,
            *description.unsupported_columns,
        )
        return description

    plan = plan_view(name, config.view_sql, describe_table)
    digests = compute_sql_digest(config, name), compute_table_digests(config, plan)
    return ViewDefinition(
        name,
        build,
        *digests,
        plan,
        {m.name: references[m.table.label] for m in plan.mirrors},
        planned_columns=columns,
        planner_version=PLANNER_VERSION,
    )


def estimate_build(config: Config, definition: ViewDefinition, sources: SourceCatalog) -> ViewDefinition:
    """A table that the origin builds of `definition` supply is sampled only if that can change a path."""
    reads_source = any(map(definition.get_scanned_table, definition.plan.mirrors))

    def needs_profile(mirror: Mirror) -> bool:
        source = config.sources[mirror.table.source]
        return bool(
            definition.get_scanned_table(mirror)
            or (reads_source and mirror.predicate)
            or can_shrink_mirrors(source)
        )

    def estimate_table(mirror: Mirror) -> AccessEstimate:
        name_parts = definition.table_references[mirror.name]
        description = sources.describe_table(mirror.table.source, name_parts)
        try:
            if needs_profile(mirror):
                return sources.estimate_table(mirror, name_parts)
        except ConfigError as error:  # A role that can capture the table need not be able to profile it.
            _logger.warning(
                "table %s is mirrored in full, since it has no profile: %s", mirror.table.label, error.message
            )
        return AccessEstimate(description.estimated_row_count, TableProfile(has_partial_updates=True))

    plan, estimates = add_reductions(definition.plan, estimate_table)
    return replace(definition, plan=plan, estimates=estimates)


def reconcile_catalog(
    config: Config,
    pipeline_id: str,
    stored: ViewSnapshot,
    blocked_shards: Collection[ShardId] = (),
    expands_stars: bool = False,
    upgrades_plans: bool = False,
    sql_views: SqlViews | None = None,
    redefined_views: Collection[str] = (),
) -> Catalog:
    """Return the catalog for `config`. Only new and edited views need their sources, and nothing is written.

    An edited view keeps its last published build, which serves readers until the new one is published. So
    does a view that is planned again because a table in one of the `blocked_shards` has been altered, or,
    with `expands_stars`, because a table of which it selects `*` has a new column, or, with
    `upgrades_plans`, because this release has cell errors for more of its columns, or blocks on fewer.
    Without `expands_stars`, that is checked only for `redefined_views` and the views related to a new build.
    `sql_views` take the place of the stored ones, but the result's `applied` is still that of `stored`.
    """
    previous = None
    reads_clock = stored.catalog.reads_clock()  # The old build of an edited view may be its last reader.
    if applied := stored.catalog.applied:
        if select_file_views(config).keys() != applied.definitions.views.keys():
            check_view_names(config, applied.sql_views)
        previous = add_sql_views(merge_definitions(config, applied.definitions), applied.sql_views)
        config = add_sql_views(config, applied.sql_views if sql_views is None else sql_views)
    reconciliation = _Reconciliation(config.add_clock_source(reads_clock), previous, pipeline_id, stored)
    reconciliation.find_added_columns(config.served_views if expands_stars else redefined_views)
    if upgrades_plans:
        reconciliation.add_error_columns()
    return reconciliation.create_catalog(blocked_shards)


def add_stored_views(catalog: Catalog) -> Catalog:
    """Return `catalog` with what readers need of each plan. An enum can gain values while a build runs."""
    definitions = (replace(item, stored_view=build_stored_view(item.plan)) for item in catalog.definitions)
    return replace(catalog, definitions=tuple(definitions))


def prune_catalog(views: ViewSnapshot) -> Catalog:
    """Drop the builds that are removed, replaced or not imported, unless a mirror has yet to be copied."""
    definitions, active = views.catalog.definitions, views.catalog.list_active_builds()
    builds = {item.build: item for item in views.catalog.list_builds()}
    served = {item.name: item.build for item in active if views.is_published(item.build)}
    live = [item for item in active if item.build >= served.get(item.name, 0)]
    origin_builds = {
        origin.build
        for mirror_set in {build for item in live for build in item.mirror_sets}
        for name in views.list_uncopied_mirrors(builds[mirror_set])
        for origin in builds[mirror_set].origin_builds[name]
    }
    kept = origin_builds | {item.build for item in live}
    # A new view may share their relations, which must not leave the dataflow before it has joined.
    changing_groups = {item.group for item in live if item.imports and item.build not in views.records}
    kept |= {
        item.build for item in definitions if item.group in changing_groups and item.build in views.records
    }
    kept |= {build for item in definitions if item.build in kept for build in item.imports.values()}
    return views.catalog.replace_builds(
        narrow_shared_mirrors([item for build, item in builds.items() if build in kept], views)
    )


def check_config(config: Config, storage: PipelineStorage) -> None:
    """Raise unless the catalog can be reconciled with `config`. Nothing is written."""
    reconcile_catalog(config, storage.pipeline_id, read_view_snapshot(storage.metadata))


def is_planned_from(catalog: Catalog, config: Config) -> bool:
    """Return whether the newest builds in `catalog` are exactly the views of `config`."""
    newest = {item.name: item for item in catalog.list_active_builds()}
    has_same_sql = {name: item.sql_digest for name, item in newest.items()} == compute_sql_digests(config)
    return has_same_sql and not any(find_reconfigured_mirrors(config, item) for item in newest.values())


def check_removed_shards(config: Config, storage: PipelineStorage) -> None:
    """URLs are not stored, so no capture could release the slot of a shard that has left the file."""
    applied = read_catalog(storage.metadata).applied
    for (name, shard), record in read_capture_records(storage.metadata).items():
        was_configured = applied is None or shard < applied.definitions.shard_counts.get(name, 0)
        is_configured = name in config.sources and shard < len(config.sources[name].urls)
        if was_configured and not is_configured and record.checkpoint and record.source_type == "postgres":
            raise ConfigError(
                f"source {name!r} shard {shard} has left the file, and its replication slot would retain WAL",
                "Put it back, start, and remove it while Crossfeed runs. That also works for a server that "
                "no longer exists.",
            )


def store_catalog(config: Config, storage: PipelineStorage) -> str:
    """Apply `config` before any node starts, so that an error changes no source. Return the request's id."""
    request = DefinitionRequest(extract_definitions(config), "the start of `crossfeed run`")

    def reconcile(stored: Catalog | None) -> Catalog:
        catalog = reconcile_catalog(config, storage.pipeline_id, read_view_snapshot(storage.metadata))
        is_edited = stored is not None and stored.list_builds() != catalog.list_builds()
        if is_edited and read_history(storage.metadata).record.epoch:  # A restore would find `stored`.
            storage.metadata.commit_transaction({}, {UNCOPIED_CATALOG_KEY: b"1"})
        return replace(catalog, applied=accept_request(catalog.applied, request))

    check_removed_shards(config, storage)
    earlier_request_revision = read_request_state(storage.metadata).request_revision
    OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, reconcile)
    finish_request(storage.metadata, earlier_request_revision, None)
    return request.request_id
