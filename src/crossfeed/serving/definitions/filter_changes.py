"""Keeps a user from a view's earlier definition once that user's row filter has been changed or removed.

Users change at once, and a view only when its new build is published. An operator who moves a filter into the
view's SQL would otherwise show the hidden rows meanwhile. So a changed filter applies only to the build that
was the newest at the time of the change, and to later ones. The filters are stored, since the change may come
with a restart.
"""

from contextlib import suppress

import msgspec

from crossfeed.config.definitions import extract_definitions
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.names import fold_case
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.records import Catalog
from crossfeed.storage.serving_records import ROW_FILTERS_KEY


class FilterGrant(msgspec.Struct, frozen=True):
    """A user may read the builds from `min_build` on through `row_filter`, which is empty once removed."""

    row_filter: str
    min_build: int = 0


FilterGrants = dict[str, dict[str, FilterGrant]]
"""By user name, and by view name in folded case."""


def update_grants(grants: FilterGrants, config: Config, catalog: Catalog) -> FilterGrants:
    """Return the successor of `grants` for the users of a gateway's own file, `config`."""
    newest_builds = {
        fold_case(item.name): item.build for item in sorted(catalog.definitions, key=lambda item: item.build)
    }
    result: FilterGrants = {}
    for user_name, user in config.gateway.users.items():
        row_filters = {fold_case(name): text for name, text in user.row_filters.items()}
        updated = {name: FilterGrant(text) for name, text in row_filters.items()}
        for name, grant in grants.get(user_name, {}).items():
            if name in newest_builds:
                text = row_filters.get(name, "")
                is_kept = text == grant.row_filter or _has_unapplied_edit(config, catalog)
                updated[name] = grant if is_kept else FilterGrant(text, newest_builds[name])
        if updated:
            result[user_name] = updated
    return result


def _has_unapplied_edit(config: Config, catalog: Catalog) -> bool:
    """Return whether the file edits a view, and the catalog may have yet to get its new build."""
    if not (applied := catalog.applied):
        return False
    definitions = extract_definitions(config)
    has_edit = any(
        view["sql"] != applied.definitions.views.get(name, view)["sql"]
        for name, view in definitions.views.items()
    )
    return has_edit and definitions.compute_digest() not in applied.replaced_digests


class GrantStore:
    """One gateway's grants. It reads the record only once, since other gateways can have other files."""

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._grants: FilterGrants | None = None
        self._stored_grants: FilterGrants = {}

    def update_grants(self, config: Config, catalog: Catalog) -> FilterGrants:
        """A failed write is repeated by the next call. The record has the earlier filters meanwhile."""
        if self._grants is None:
            self._grants = read_record(self._metadata, ROW_FILTERS_KEY, FilterGrants) or {}
            self._stored_grants = self._grants
        self._grants = grants = update_grants(self._grants, config, catalog)
        if grants != self._stored_grants:
            with suppress(CrossfeedError):
                OwnedRecord.acquire(self._metadata, ROW_FILTERS_KEY, FilterGrants, lambda _: grants)
                self._stored_grants = grants
        return grants
