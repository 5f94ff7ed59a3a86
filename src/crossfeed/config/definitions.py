"""The part of a configuration that the whole pipeline shares, and that the metadata store holds.

These *definitions* are `[views]` and `[sources]` without the fields that can hold a secret, which are those
declared with `repr=False`. Each node takes those fields, and all other sections, from its own file.
"""

import hashlib
from typing import Any

import msgspec
from pydantic import TypeAdapter

from crossfeed.config.base import Section
from crossfeed.config.pipeline import Config, ViewConfig
from crossfeed.config.sources import SourceConfig
from crossfeed.model.errors import TransientError

UNKNOWN_URL = ""
"""Stands for the URL of a shard that this node's file lacks."""


class Definitions(msgspec.Struct, frozen=True):
    """The sections by name.

    Attributes:
        views_with_export_options: The views whose export has other `options` than `[storage]`.
    """

    sources: dict[str, dict[str, Any]]
    shard_counts: dict[str, int]
    views: dict[str, dict[str, Any]]
    views_with_export_options: tuple[str, ...]

    @property
    def has_exports(self) -> bool:
        return any("export" in view for view in self.views.values())

    def compute_digest(self) -> str:
        return hashlib.sha256(msgspec.msgpack.encode(self)).hexdigest()[:16]


class SqlViewConfig(ViewConfig):
    """A view that a statement has defined. See `crossfeed.config.sql_views`."""


def select_file_views(config: Config) -> dict[str, ViewConfig]:
    return {name: view for name, view in config.views.items() if not isinstance(view, SqlViewConfig)}


def list_secret_fields(section: Section) -> set[str]:
    return {name for name, field in type(section).model_fields.items() if not field.repr}


def extract_definitions(config: Config) -> Definitions:
    def dump_section(section: Section, excluded: Any) -> dict[str, Any]:
        return section.model_dump(mode="json", exclude=excluded, exclude_defaults=True)

    sources = config.declared_sources
    return Definitions(
        {name: dump_section(source, list_secret_fields(source)) for name, source in sources.items()},
        {name: len(source.urls) for name, source in sources.items()},
        {
            name: dump_section(view, view.export and {"export": list_secret_fields(view.export)})
            for name, view in select_file_views(config).items()
        },
        tuple(name for name, export in config.exports.items() if export.options != config.storage.options),
    )


def merge_definitions(config: Config, definitions: Definitions) -> Config:
    """Return `config` with the sources and views of `definitions`, and with its own secrets for them.

    What `config` lacks becomes `UNKNOWN_URL` for a shard, and None for the `options` of an export.
    """
    if extract_definitions(config) == definitions:
        return config
    sources, views = {}, {}
    source_adapter: TypeAdapter[SourceConfig] = TypeAdapter(SourceConfig)
    for name, settings in definitions.sources.items():
        secret_fields: dict[str, Any] = {"urls": []}
        if (source := config.sources.get(name)) and source.type == settings["type"]:
            secret_fields = {field: getattr(source, field) for field in list_secret_fields(source)}
        shard_count = definitions.shard_counts[name]
        urls = (secret_fields["urls"] + [UNKNOWN_URL] * shard_count)[:shard_count]
        sources[name] = source_adapter.validate_python(settings | secret_fields | {"urls": urls})
    options_by_url = {export.url: export.options for export in config.exports.values()}
    for name, settings in definitions.views.items():
        if export := settings.get("export"):
            has_options = name in definitions.views_with_export_options
            options = options_by_url.get(export["url"]) if has_options else config.storage.options
            settings = settings | {"export": export | {"options": options}}
        views[name] = ViewConfig.model_validate(settings)
    return config.model_copy(update={"sources": sources, "views": views}).add_clock_source()


def check_url_is_known(source_name: str, source: SourceConfig, shard: int) -> None:
    if source.urls[shard] == UNKNOWN_URL:
        raise TransientError(
            f"a node's file has no URL for shard {shard} of the {source.type} source {source_name!r}",
            f"URLs are not stored, so put [sources.{source_name}] in the files of its captures and of all "
            "coordinators.",
        )


def describe_changes(old: Definitions | None, new: Definitions) -> list[str]:
    """Return a line for each source and view that is added, changed or removed."""

    def list_sections(definitions: Definitions) -> dict[str, object]:
        return {
            f"source {name}": (settings, definitions.shard_counts[name])
            for name, settings in definitions.sources.items()
        } | {f"view {name}": settings for name, settings in definitions.views.items()}

    before, after = list_sections(old) if old else {}, list_sections(new)
    return [
        f"{'Add' if label not in before else 'Remove' if label not in after else 'Change'} {label}"
        for label in before | after
        if before.get(label) != after.get(label)
    ]
