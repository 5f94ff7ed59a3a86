"""Fixes that an administrator may apply. A managed service has no superuser, and no ALTER SYSTEM."""

from typing import NamedTuple

from crossfeed.sources.postgres.client.connection import Connection


class _Provider(NamedTuple):
    """`logical_decoding_fix` replaces a change of `wal_level`, and `location` is where settings are."""

    location: str
    logical_decoding_fix: str


# By the role that the provider creates.
_PROVIDERS = {
    "rds_replication": _Provider("the parameter group", "rds.logical_replication to 1"),
    "alloydbsuperuser": _Provider("the instance's database flags", "alloydb.logical_decoding to on"),
    "cloudsqlsuperuser": _Provider("the instance's database flags", "cloudsql.logical_decoding to on"),
    "azure_pg_admin": _Provider("the server parameters", "wal_level to logical"),
    "neon_superuser": _Provider("the project's settings", "Logical Replication to on"),
}


def format_setting_fix(connection: Connection, name: str, value: str) -> str:
    needs_restart = name != "synchronous_standby_names"
    if provider := _PROVIDERS.get(_find_provider_role(connection)):
        assignment = provider.logical_decoding_fix if name == "wal_level" else f"{name} to {value}"
        return f"Set {assignment} in {provider.location}{', and restart the server' * needs_restart}."
    last_step = "and restart PostgreSQL." if needs_restart else "SELECT pg_reload_conf();"
    return f"Run: ALTER SYSTEM SET {name} = {value}; {last_step}"


def format_replication_grant(connection: Connection, quoted_role: str) -> str:
    """The administrators of Cloud SQL, AlloyDB and Azure may set the attribute."""
    provider_role = _find_provider_role(connection)
    if provider_role == "rds_replication":
        return f"Run: GRANT rds_replication TO {quoted_role};"
    if provider_role == "neon_superuser":
        return "Use a role that was created in Neon's console, which may replicate."
    return f"Run: ALTER ROLE {quoted_role} REPLICATION;"


def _find_provider_role(connection: Connection) -> str:
    rows = connection.query("SELECT rolname::text FROM pg_roles WHERE rolname = ANY(%s)", [list(_PROVIDERS)])
    return next((name for name in _PROVIDERS if (name,) in rows), "")
