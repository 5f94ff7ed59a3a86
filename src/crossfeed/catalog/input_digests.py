"""Records in each build which definitions of other views it has inlined."""

import functools

from msgspec.structs import replace

from crossfeed.catalog.digests import find_sql_digest
from crossfeed.config.pipeline import Config
from crossfeed.planner.references import find_references
from crossfeed.storage.records import ViewDefinition

_UNKNOWN_DIGEST = ""


def assign_input_digests(builds: list[ViewDefinition], config: Config) -> list[ViewDefinition]:
    """Return `builds` with `input_digests` for each that has none, from the definitions in `config`.

    Release 0.4 stored none. If such a build has another definition than its view, then the edit may have
    been one of any view that it reads, so it counts as disagreeing with all of them.
    """
    find_digest = functools.cache(
        lambda name: find_sql_digest(config, name) if name in config.views else None
    )

    def compute_digests(build: ViewDefinition) -> dict[str, str]:
        if build.is_shared_mirror or (digest := find_digest(build.name)) is None:
            return {}
        names = sorted(find_references(build.name, config.view_sql).view_names - {build.name})
        return {name: (digest == build.sql_digest and find_digest(name)) or _UNKNOWN_DIGEST for name in names}

    return [
        replace(item, input_digests=compute_digests(item)) if item.input_digests is None else item
        for item in builds
    ]
