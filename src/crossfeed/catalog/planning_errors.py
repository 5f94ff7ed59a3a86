"""Decides whether a view that cannot be planned refuses a change of the definitions.

A change is refused only for a view that it defines, or that it breaks. Any other planning error is a state of
that view in `Catalog.planning_errors`, and the other views go on. So broken views can be corrected or dropped
in any order.
"""

from collections.abc import Callable

from crossfeed.catalog.digests import find_reconfigured_mirrors, find_sql_digest
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.planner.references import list_views
from crossfeed.storage.records import Catalog


def is_caused_by_change(
    name: str,
    error: CrossfeedError,
    config: Config,
    previous: Config | None,
    catalog: Catalog,
    check_view: Callable[[Config, str], None],
) -> bool:
    """Return whether the change from `previous` to `config` is the cause of the view's planning `error`.

    `catalog` was planned from `previous`, which is None if no definitions are stored. `check_view` raises if
    a view cannot be planned in a configuration. That error is raised for an edited input that is not served.
    """
    builds = [item for item in catalog.list_active_builds() if item.name == name][-1:]
    digest = find_sql_digest(config, name)
    is_reconfigured = any(find_reconfigured_mirrors(config, item) for item in builds)
    is_built = any(item.sql_digest == digest for item in builds)
    if previous is None:
        return is_reconfigured or not is_built
    if name not in previous.served_views:
        return True
    has_same_sql = is_built or (digest is not None and digest == find_sql_digest(previous, name))
    if not has_same_sql and _is_edited(name, previous, config):
        return True
    if digest is None and find_sql_digest(previous, name):  # An input is removed, or cannot be parsed.
        return True
    for input_name in list_views(name, config.view_sql) if digest and not has_same_sql else ():
        if input_name not in config.served_views and _is_edited(input_name, previous, config):
            check_view(config, input_name)  # It has no build whose own plan would refuse it.
    if name in catalog.planning_errors:
        return False
    if is_reconfigured and not any(find_reconfigured_mirrors(previous, item) for item in builds):
        return True
    if has_same_sql:
        return False
    try:  # A view that it reads is edited, and a migration of a source may not have been noticed yet.
        check_view(previous, name)
    except ConfigError:
        return not isinstance(error, ConfigError)
    return True


def _is_edited(name: str, previous: Config, config: Config) -> bool:
    old, new = previous.views.get(name), config.views[name]
    return old is None or (old.sql, old.dialect) != (new.sql, new.dialect)
