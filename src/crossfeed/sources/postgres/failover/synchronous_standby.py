"""Checks of the settings that name the primary's standbys.

A WAL sender counts as a synchronous standby if `synchronous_standby_names` matches its `application_name` and
its client's last status has a flush position. For capture's sender, the server would then confirm commits
that no real standby has, and a commit for which capture waits would block all others. A stream can advance
its slot only by such a position, so no way of streaming is safe under that setting.
"""

import re

from crossfeed.model.errors import ConfigError
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.providers import format_setting_fix

_SETTINGS_QUERY = "SELECT current_setting('synchronous_standby_names'), current_setting('application_name')"
_NAME_PATTERN = re.compile(r'"((?:[^"]|"")*)"|([^\s,()"]+)')


def check_standby_names(connection: Connection) -> None:
    """Raise `ConfigError` if `synchronous_standby_names` matches the source's connections."""
    [(setting, application_name)] = connection.query(_SETTINGS_QUERY)
    names = {(plain or quoted.replace('""', '"')).lower() for quoted, plain in _NAME_PATTERN.findall(setting)}
    if names & {"*", application_name.lower()}:
        raise ConfigError(
            f"{connection.context.label}: synchronous_standby_names is {setting!r}, which would make capture "
            f"(application_name {application_name!r}) a synchronous standby",
            "List only the real standbys, by their application_name in pg_stat_replication. "
            + format_setting_fix(connection, "synchronous_standby_names", "'standby1, standby2'"),
        )
