"""The generation that a view reports for a source with one log per table.

Such a position is made of the versions of the view's tables, so those of other tables are not comparable with
it. An edit to other tables therefore raises the reported generation. The log's own generation stays, and
nothing is repaired.
"""

from collections.abc import Mapping

import msgspec


class PositionScope(msgspec.Struct, frozen=True):
    """The tables that a view reads from one source, and what it adds to its log's generation."""

    table_names: tuple[str, ...] = ()
    generation_offset: int = 0


PositionScopes = dict[str, PositionScope]
"""By source name."""


def get_generation_offset(scopes: Mapping[str, PositionScope], source_name: str) -> int:
    return scopes[source_name].generation_offset if source_name in scopes else 0


def continue_scopes(previous: PositionScopes, scopes: PositionScopes) -> PositionScopes:
    """Return `scopes` with offsets at which their positions follow those of `previous`.

    The other sources of `previous` stay, because a later edit may read them again.
    """
    result = dict(previous)
    for source_name, scope in scopes.items():
        old = previous.get(source_name, scope)
        offset = max(scope.generation_offset, old.generation_offset + (old.table_names != scope.table_names))
        result[source_name] = PositionScope(scope.table_names, offset)
    return result
