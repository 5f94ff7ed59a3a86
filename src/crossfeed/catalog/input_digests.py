"""Records in each build which definitions of other views it has inlined."""

import functools
from collections.abc import Collection

from msgspec.structs import replace

from crossfeed.catalog.digests import find_sql_digest
from crossfeed.config.pipeline import Config
from crossfeed.planner.references import find_references
from crossfeed.storage.records import ViewDefinition

_UNKNOWN_DIGEST = ""
_RELOADED_DIGEST = "reloaded"


def assign_input_digests(builds: list[ViewDefinition], config: Config) -> list[ViewDefinition]:
    """Return `builds` with `input_digests` for each that has none, from the definitions in `config`.

    Release 0.4 stored none. If such a build has another definition than its view, then the edit may have
    been one of any view that it reads, so it counts as disagreeing with all of them, unless it is undone.
    """
    find_digest = functools.cache(
        lambda name: find_sql_digest(config, name) if name in config.views else None
    )

    def compute_digests(build: ViewDefinition) -> dict[str, str]:
        if build.is_shared_mirror or (digest := find_digest(build.name)) is None:
            return {}
        names = sorted(find_references(build.name, config.view_sql).view_names - {build.name})
        return {name: (digest == build.sql_digest and find_digest(name)) or _UNKNOWN_DIGEST for name in names}

    def needs_digests(build: ViewDefinition) -> bool:
        if build.input_digests is None:
            return True
        return _UNKNOWN_DIGEST in build.input_digests.values() and find_digest(build.name) == build.sql_digest

    return [
        replace(item, input_digests=compute_digests(item)) if needs_digests(item) else item for item in builds
    ]


def mark_reloaded_inputs(build: ViewDefinition, names: Collection[str], config: Config) -> ViewDefinition:
    """Make `build` disagree with those of the reloaded views `names` that it reads and shares a group with.

    A reload may correct rows that the build's own mirrors keep.
    """
    if not (build.shared_group and (view := config.views.get(build.name))):
        return build
    digests = build.input_digests or {}
    inputs = {name: config.views[name] for name in names if name in digests}
    marked = [name for name, item in inputs.items() if (item.group, item.align) == (view.group, view.align)]
    return (
        replace(build, input_digests=digests | dict.fromkeys(marked, _RELOADED_DIGEST)) if marked else build
    )


def has_reloaded_input(build: ViewDefinition) -> bool:
    return _RELOADED_DIGEST in (build.input_digests or {}).values()
