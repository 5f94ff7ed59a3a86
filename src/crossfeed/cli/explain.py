"""`crossfeed explain`: each view's plan and access paths, as they run or as the next start would choose."""

import textwrap
from contextlib import suppress

from crossfeed.catalog.corrected_tables import assign_min_scan_builds
from crossfeed.catalog.digests import compute_sql_digest, find_reconfigured_mirrors
from crossfeed.catalog.origins import add_origin_builds, choose_origins
from crossfeed.catalog.reconciliation import estimate_build, plan_build
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.cli.explain_access import format_access_paths, format_egress
from crossfeed.cli.status import fetch_status
from crossfeed.config.pipeline import Config
from crossfeed.config.sql_views import add_sql_views
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.model.names import match_name
from crossfeed.planner.explain import format_plan
from crossfeed.sources.rate_limit import share_query_budgets
from crossfeed.storage.pipeline_storage import PipelineStorage, create_pipeline_id, open_existing_storage
from crossfeed.storage.records import Catalog, ViewDefinition, ViewSnapshot, read_view_snapshot


def read_catalog(storage: PipelineStorage | None) -> Catalog:
    return read_view_snapshot(storage.metadata).catalog if storage else Catalog()


def resolve_definition(config: Config, name: str, catalog: Catalog, sources: SourceCatalog) -> ViewDefinition:
    """Return the stored build that matches `config`, or else a new one, which needs the view's sources."""
    sql_digest = compute_sql_digest(config, name)
    for stored in reversed(catalog.list_active_builds()):
        is_unchanged = (stored.name, stored.sql_digest) == (name, sql_digest) and not stored.is_frozen
        if is_unchanged and not find_reconfigured_mirrors(config, stored):
            return stored
    definition = plan_build(config, name, catalog.next_build, sources)
    return assign_min_scan_builds(config, definition, catalog.list_builds(), catalog)


def describe_origin(definition: ViewDefinition, catalog: Catalog) -> str:
    if definition in catalog.definitions:
        return "stored plan"
    if any(stored.name == definition.name for stored in catalog.list_active_builds()):
        return "edited, so the next start builds it again"
    return "new, so the next start builds it"


def load_sql_views(config: Config) -> Config:
    """Return `config` with the views that statements have defined in its pipeline."""
    applied = read_catalog(open_existing_storage(config)).applied
    return add_sql_views(config, applied.sql_views) if applied else config


def select_view_names(config: Config, view_name: str | None) -> list[str]:
    """Return the configured spelling of `view_name`, or all views if it is None."""
    if view_name is None:
        return list(config.served_views)
    if (name := match_name(view_name, config.served_views)) is None:
        raise ConfigError(
            f"there is no view named {view_name!r}", f"Use one of: {', '.join(config.served_views)}."
        )
    return [name]


def format_view_plans(config: Config, view_name: str | None) -> str:
    config = load_sql_views(config)
    names = select_view_names(config, view_name)
    storage = open_existing_storage(config)
    if storage:
        share_query_budgets(storage)
    stored = read_view_snapshot(storage.metadata) if storage else ViewSnapshot(Catalog(), {})
    catalog, status = stored.catalog, fetch_status(storage) if storage else None
    sources = SourceCatalog(config, storage.pipeline_id if storage else create_pipeline_id())
    definitions = {name: resolve_definition(config, name, catalog, sources) for name in names}
    added = [
        estimate_build(config, add_origin_builds(config, item, catalog.list_builds(), stored), sources)
        for item in definitions.values()
        if item not in catalog.definitions
    ]
    for name in (
        config.served_views.keys() - names if added else ()
    ):  # Views that start together share their scans.
        with suppress(CrossfeedError):
            if (item := resolve_definition(config, name, catalog, sources)) not in catalog.definitions:
                added.append(
                    estimate_build(
                        config, add_origin_builds(config, item, catalog.list_builds(), stored), sources
                    )
                )
    definitions |= {item.name: item for item in choose_origins(config, added, catalog.list_builds(), stored)}
    reports = {view.build: view.access for view in status.views} if status else {}
    sections = []
    for item in map(definitions.__getitem__, names):
        paths = format_access_paths(config, item, stored.records.get(item.build), reports.get(item.build, ()))
        lines = [format_plan(item.plan), *paths]
        body = textwrap.indent("\n".join(lines), "  ")
        sections.append(f"{item.name} ({describe_origin(item, catalog)})\n{body}")
    if status and status.sources:
        sections.append("\n".join(format_egress(config, status.sources)))
    return "\n\n".join(sections)
