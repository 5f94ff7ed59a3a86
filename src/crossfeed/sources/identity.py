"""What a shard's URL leads to, and the check that no two shards of a source lead to the same rows."""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, field

from crossfeed.model.errors import ConfigError


@dataclass(frozen=True)
class SourceIdentity:
    """The identity of a shard, at one time.

    Attributes:
        locations: Where its tables are stored. Shards with a common location have the same rows. Shards that
            were cloned from one server have none in common. A restart may change them.
        database_id: Stays the same through a restart. Empty if the store has no such identifier.
        database_id_prefix: Its known start, if it is empty only because the user may not read it.
        possible_locations: Those that different shards can have too. Each maps to a hint if `locations`
            lacks what would tell such shards apart, and otherwise to empty text.
    """

    locations: frozenset[str]
    database_id: str = ""
    database_id_prefix: str = ""
    possible_locations: Mapping[str, str] = field(default_factory=dict)

    def matches_database_id(self, stored_id: str) -> bool:
        """Return whether this may be the database that had `stored_id`, which is empty if unknown."""
        if stored_id and self.database_id_prefix:
            return stored_id.startswith(self.database_id_prefix)
        return stored_id in ("", self.database_id)


def check_shard_identities(source_name: str, identities: Sequence[SourceIdentity]) -> None:
    """Raise `ConfigError` unless the `identities` of all shards prove that no two have the same rows."""
    check_distinct_shards(source_name, {shard: item.locations for shard, item in enumerate(identities)})
    first_shards: dict[str, int] = {}
    for shard, identity in enumerate(identities):
        for location, own_hint in identity.possible_locations.items():
            first_shard = first_shards.setdefault(location, shard)
            hint = own_hint or identities[first_shard].possible_locations[location]
            if hint and first_shard != shard:
                raise ConfigError(
                    f"shards {first_shard} and {shard} of source {source_name!r} may lead to the same data "
                    f"({location}), which would double its rows",
                    hint,
                )


def check_distinct_shards(source_name: str, locations_by_shard: Mapping[int, Set[str]]) -> None:
    """Raise `ConfigError` if two shards have a common location."""
    first_shards: dict[str, int] = {}
    for shard, locations in sorted(locations_by_shard.items()):
        for location in sorted(locations):
            if (first_shard := first_shards.setdefault(location, shard)) != shard:
                raise ConfigError(
                    f"shards {first_shard} and {shard} of source {source_name!r} lead to the same data "
                    f"({location}), which would double its rows",
                    f"List each database once in sources.{source_name}.urls. Replicas are not shards, and "
                    "one URL names a whole Valkey or MongoDB cluster.",
                )
