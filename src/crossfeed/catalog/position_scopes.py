"""The assignment of `PositionScope`s to builds. A view's builds are published in the catalog's order."""

from msgspec.structs import replace

from crossfeed.config.pipeline import Config
from crossfeed.model.position_scopes import PositionScope, continue_scopes
from crossfeed.storage.export_record import get_export_key
from crossfeed.storage.records import Catalog


def assign_position_scopes(catalog: Catalog, config: Config) -> Catalog:
    """Return `catalog` with scopes for each build that has none, which continue those of its view.

    They also continue those of the view's export, which may have belonged to a view of another name.
    """
    export_keys = {name: get_export_key(export.url) for name, export in config.exports.items()}
    newest_builds = {item.name: item.build for item in catalog.definitions if not item.is_removed}
    last_scopes, definitions = dict(catalog.position_scopes), []
    for definition in catalog.definitions:
        export_key = export_keys.get(definition.name, "")
        exported_scopes = last_scopes.get(export_key, {})
        if definition.position_scopes is None:
            own_scopes = {
                shard_id.source: PositionScope(tuple(sorted({table.name for table in tables})))
                for shard_id, tables in definition.get_tables_by_shard().items()
                if shard_id.source in config.sources
                and config.sources[shard_id.source].type in ("delta", "iceberg")
            }
            own_scopes = continue_scopes(last_scopes.get(definition.name, {}), own_scopes)
            if scopes := continue_scopes(exported_scopes, own_scopes):
                last_scopes[definition.name] = scopes
            definition = replace(definition, position_scopes=scopes)
        if (
            export_key
            and definition.position_scopes
            and newest_builds.get(definition.name) == definition.build
        ):
            last_scopes[export_key] = continue_scopes(exported_scopes, definition.position_scopes)
        definitions.append(definition)
    return replace(catalog, definitions=tuple(definitions), position_scopes=last_scopes)
