"""Keeps a user from a view's earlier definition once that user's row filter has been changed or removed.

Users change at once, and a view only when its new build is published. An operator who moves a filter into the
view's SQL would otherwise show the hidden rows meanwhile. So a changed filter applies only to the SQL that
was the newest at the time of the change, and to later ones. The filters are stored, since the change may come
with a restart.
"""

import hashlib
import json
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from crossfeed.config.definitions import extract_definitions
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.names import fold_case
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.records import Catalog, ViewDefinition
from crossfeed.storage.serving_records import ROW_FILTERS_KEY


class FilterGrant(msgspec.Struct, frozen=True):
    """A user may read the builds from `min_build` on through `row_filter`, which is empty once removed.

    `file_digest` identifies the SQL of the views in the file that had this filter, and was applied.
    """

    row_filter: str
    min_build: int = 0
    file_digest: str = ""


FilterGrants = dict[str, dict[str, FilterGrant]]
"""By user name, and by view name in folded case."""


def update_grants(grants: FilterGrants, config: Config, catalog: Catalog) -> FilterGrants:
    """Return the successors of `grants` for the users of a gateway's own file, `config`."""
    current_builds = _find_current_builds(catalog)
    definitions, applied = extract_definitions(config), catalog.applied
    file_sql = {name: view["sql"] for name, view in definitions.views.items()}
    file_digest = hashlib.sha256(json.dumps(file_sql, sort_keys=True).encode()).hexdigest()[:32]
    applied_views = applied.definitions.views if applied else {}
    is_applied = all(
        sql == applied_views[name]["sql"] for name, sql in file_sql.items() if name in applied_views
    )
    is_replaced = bool(
        applied and not is_applied and definitions.compute_digest() in applied.replaced_digests
    )

    def update_grant(grant: FilterGrant, row_filter: str, current_build: int) -> FilterGrant:
        # An earlier file is only outdated if this gateway had it all along. Otherwise it is a rollback.
        if is_applied or (is_replaced and grant.file_digest == file_digest):
            min_build = grant.min_build if row_filter == grant.row_filter else current_build
            grant = FilterGrant(row_filter, min_build, file_digest)
        return replace(grant, min_build=min(grant.min_build, current_build))  # The edit may have been undone.

    result: FilterGrants = {}
    for user_name, user in config.gateway.users.items():
        row_filters = {fold_case(name): text for name, text in user.row_filters.items()}
        result[user_name] = {
            name: FilterGrant(text, 0, file_digest) for name, text in row_filters.items()
        } | {
            name: update_grant(grant, row_filters.get(name, ""), current_builds[name])
            for name, grant in grants.get(user_name, {}).items()
            if name in current_builds
        }
    return result


def _find_current_builds(catalog: Catalog) -> dict[str, int]:
    """Return, by view name in folded case, the first build from which on all have the newest one's SQL."""
    first_builds: dict[str, ViewDefinition] = {}
    for item in sorted(catalog.list_active_builds(), key=lambda item: item.build):
        if first_builds.setdefault(name := fold_case(item.name), item).sql_digest != item.sql_digest:
            first_builds[name] = item
    return {name: item.build for name, item in first_builds.items()}


class GrantStore:
    """One gateway's grants. Other gateways can have other files, so it reads the record only once, and writes
    only the users whose grants it has changed.
    """

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._grants: FilterGrants | None = None
        self._stored_grants: FilterGrants = {}

    def update_grants(self, config: Config, catalog: Catalog) -> FilterGrants:
        """A failed write is repeated by the next call. The record has the earlier filters meanwhile."""

        def merge_changes(stored: FilterGrants | None) -> FilterGrants:
            return {name: items for name, items in ((stored or {}) | changes).items() if items}

        if self._grants is None:
            self._grants = read_record(self._metadata, ROW_FILTERS_KEY, FilterGrants) or {}
            self._stored_grants = self._grants
        self._grants = grants = update_grants(self._grants, config, catalog)
        if changes := {
            name: items for name, items in grants.items() if items != self._stored_grants.get(name, {})
        }:
            with suppress(CrossfeedError):
                OwnedRecord.acquire(self._metadata, ROW_FILTERS_KEY, FilterGrants, merge_changes)
                self._stored_grants = self._stored_grants | changes
        return grants
