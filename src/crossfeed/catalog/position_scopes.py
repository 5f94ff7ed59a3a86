"""The assignment of `PositionScope`s to builds. A view's builds are published in the catalog's order."""

from msgspec.structs import replace

from crossfeed.config.pipeline import Config
from crossfeed.model.position_scopes import PositionScope, continue_scopes
from crossfeed.storage.records import Catalog


def assign_position_scopes(catalog: Catalog, config: Config) -> Catalog:
    """Return `catalog` with scopes for each build that has none, which continue those of its view."""
    last_scopes, definitions = dict(catalog.position_scopes), []
    for definition in catalog.definitions:
        if definition.position_scopes is None:
            own_scopes = {
                shard_id.source: PositionScope(tuple(sorted({table.name for table in tables})))
                for shard_id, tables in definition.get_tables_by_shard().items()
                if shard_id.source in config.sources and config.sources[shard_id.source].type == "delta"
            }
            if scopes := continue_scopes(last_scopes.get(definition.name, {}), own_scopes):
                last_scopes[definition.name] = scopes
            definition = replace(definition, position_scopes=scopes)
        definitions.append(definition)
    return replace(catalog, definitions=tuple(definitions), position_scopes=last_scopes)
