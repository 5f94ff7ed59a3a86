"""Gives the stored plans error columns and late-bound dimensions, without planning their SQL again."""

import logging
from typing import Any

import msgspec
from msgspec.structs import replace

from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.catalog.source_types import update_columns
from crossfeed.config.pipeline import Config
from crossfeed.config.sources import MongoConfig
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.plan import Mirror, Stage
from crossfeed.planner.planner import rewrite_plan
from crossfeed.planner.source_types.padding import PADDED_CHAR, UNPADDED_CHAR
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import CATALOG_KEY, Catalog, ViewDefinition, get_view_key

_logger = logging.getLogger(__name__)


def upgrade_plans(config: Config, storage: PipelineStorage) -> None:
    sources = SourceCatalog(config, storage.pipeline_id)

    def upgrade_definition(definition: ViewDefinition) -> ViewDefinition:
        entry, plan = storage.metadata.get(get_view_key(definition.build)), definition.plan
        partial_names = {name for name, estimate in definition.estimates.items() if estimate.path != "mirror"}
        if entry:
            partial_names = msgspec.msgpack.decode(entry.value)["partial_mirrors"].keys()
        mirrors = []
        for mirror in plan.mirrors:
            # A semijoin on a dimension prevents its merging, and a full mirror does not depend on one.
            is_unused = mirror.name not in partial_names
            if is_unused and mirror.semijoin and plan.is_replicated(mirror.semijoin.relation):
                mirror = replace(mirror, semijoin=None)
            mirrors.append(_add_error_columns(definition, mirror, sources))
        row_counts = {mirror.name: definition.get_estimate(mirror).row_count for mirror in mirrors}
        plan = rewrite_plan(replace(plan, mirrors=tuple(mirrors)), row_counts)
        # Format 1's lookups in MongoDB miss each key that has another type than its column.
        lacks_rows = any(
            mirror.name in partial_names
            and mirror.build_key_error_predicate()
            and isinstance(config.sources.get(mirror.table.source), MongoConfig)
            for mirror in mirrors
        )
        # Format 1's expressions on JSON columns lose the digits of numbers.
        is_outdated = lacks_rows or " AS JSON)" in repr(plan)
        # They also ignore source types.
        is_outdated |= any(column.source_type for mirror in mirrors for column in mirror.table.columns)
        return replace(definition, plan=plan, is_outdated=is_outdated)

    def upgrade_catalog(stored: Any) -> Catalog:
        for definition in stored["definitions"] if stored else ():
            for stage in definition["plan"]["stages"]:
                stage["type"] = Stage.__name__  # Format 1 has only this kind, and so no tag.
        catalog = msgspec.convert(stored or {}, Catalog)
        return replace(catalog, definitions=tuple(map(upgrade_definition, catalog.definitions)))

    OwnedRecord[Any].acquire(storage.metadata, CATALOG_KEY, dict, upgrade_catalog)


def _add_error_columns(definition: ViewDefinition, mirror: Mirror, sources: SourceCatalog) -> Mirror:
    if mirror.name in definition.invalid_mirrors:
        return mirror
    try:
        description = sources.describe_table(mirror.table.source, definition.table_references[mirror.name])
    except CrossfeedError as error:
        _logger.warning(
            "until view %r is rebuilt, any value of table %s that does not fit its type will stop it: %s",
            definition.name,
            mirror.table.label,
            error.message,
        )
        return mirror
    # Without its source types, the table would count as altered, and would be compared with the source.
    # A `bpchar` without a length must count as altered, since format 1 stored it without its padding.
    columns = tuple(
        replace(column, source_type=UNPADDED_CHAR) if column.source_type == PADDED_CHAR else column
        for column in update_columns(mirror, {mirror.name: description.schema})
    )
    table = replace(mirror.table, columns=columns)
    return replace(mirror, table=table.add_error_columns(description.fallible_columns))
