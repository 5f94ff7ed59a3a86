"""`crossfeed explain`: the plan that each view runs, or would run after the next start."""

import textwrap

from crossfeed.cluster.catalog import SourceCatalog, compute_sql_digest, compute_table_digests
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError
from crossfeed.model.names import match_name
from crossfeed.planner.explain import format_plan
from crossfeed.planner.planner import plan_view
from crossfeed.storage.pipeline_storage import PipelineStorage, create_pipeline_id, open_existing_storage
from crossfeed.storage.records import Catalog, ViewDefinition, read_view_snapshot


def read_catalog(storage: PipelineStorage | None) -> Catalog:
    return read_view_snapshot(storage.metadata).catalog if storage else Catalog()


def resolve_definition(config: Config, name: str, catalog: Catalog, sources: SourceCatalog) -> ViewDefinition:
    """Return the stored build that matches `config`, or else a new one, which needs the view's sources."""
    sql_digest = compute_sql_digest(config, name)
    for stored in catalog.definitions:
        digests = (sql_digest, compute_table_digests(config, stored.plan))
        is_unchanged = (stored.sql_digest, stored.table_digests) == digests and not stored.is_frozen
        if stored.name == name and is_unchanged:
            return stored
    plan = plan_view(name, config.view_sql, sources.describe_table)
    return ViewDefinition(name, catalog.next_build, sql_digest, compute_table_digests(config, plan), plan)


def describe_origin(definition: ViewDefinition, catalog: Catalog) -> str:
    if definition in catalog.definitions:
        return "stored plan"
    if any(stored.name == definition.name for stored in catalog.definitions):
        return "edited, so the next start builds it again"
    return "new, so the next start builds it"


def select_view_names(config: Config, view_name: str | None) -> list[str]:
    """Return the configured spelling of `view_name`, or all views if it is None."""
    if view_name is None:
        return list(config.views)
    if (name := match_name(view_name, config.views)) is None:
        raise ConfigError(f"there is no view named {view_name!r}", f"Use one of: {', '.join(config.views)}.")
    return [name]


def format_view_plans(config: Config, view_name: str | None) -> str:
    names = select_view_names(config, view_name)
    storage = open_existing_storage(config)
    catalog = read_catalog(storage)
    sources = SourceCatalog(config, storage.pipeline_id if storage else create_pipeline_id())
    definitions = [resolve_definition(config, name, catalog, sources) for name in names]
    return "\n\n".join(
        f"{item.name} ({describe_origin(item, catalog)})\n{textwrap.indent(format_plan(item.plan), '  ')}"
        for item in definitions
    )
