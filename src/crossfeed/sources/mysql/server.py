"""The head of a server's binary log, and the settings on which capture depends."""

from typing import NamedTuple

from crossfeed.model.errors import ConfigError, ProblemList
from crossfeed.sources.mysql.connection import Connection

OFFSET_BITS = 38
_MIN_RETENTION_SECONDS = 24 * 3600
_REQUIRED_SETTINGS = {
    "binlog_format": "ROW",
    "binlog_row_image": "FULL",
    "binlog_row_value_options": "",
    "log_bin_compress": "OFF",
}
_OTHER_SETTINGS = (
    "basedir",
    "binlog_expire_logs_seconds",
    "gtid_mode",
    "innodb_flush_log_at_trx_commit",
    "innodb_native_foreign_keys",
    "log_bin",
    "log_replica_updates",
    "log_slave_updates",
    "lower_case_table_names",
    "read_only",
    "sync_binlog",
)


class BinlogPosition(NamedTuple):
    file_name: str
    file_offset: int

    @property
    def offset(self) -> int:
        """The `Position.offset`, which orders the positions of all files."""
        return int(self.file_name.rpartition(".")[2]) << OFFSET_BITS | self.file_offset

    def __str__(self) -> str:
        return f"{self.file_name}:{self.file_offset}"


class Settings(dict[str, str]):
    """Global variables by name. One that the server does not have is absent."""

    @property
    def logs_replicated_changes(self) -> bool:
        return self.get("log_replica_updates", self.get("log_slave_updates")) == "ON"

    @property
    def logs_cascades(self) -> bool:
        """Since MySQL 9.6, the SQL layer runs the actions of foreign keys, and logs their rows."""
        return self.get("innodb_native_foreign_keys") == "OFF"

    @property
    def is_rds(self) -> bool:
        return self.get("basedir", "").startswith("/rdsdbbin/")


def fetch_settings(connection: Connection) -> Settings:
    names = ", ".join(f"'{name}'" for name in (*_REQUIRED_SETTINGS, *_OTHER_SETTINGS))
    return Settings(connection.query(f"SHOW GLOBAL VARIABLES WHERE Variable_name IN ({names})"))


def fetch_head(connection: Connection) -> BinlogPosition:
    """Return the end of the log. It is past every commit that a query has seen."""
    return BinlogPosition(*_fetch_log_status(connection)[:2])


def check_settings(connection: Connection) -> Settings:
    """Return the settings. Raise `ConfigError` if the log may omit changes, or parts of them."""
    label, settings, problems = connection.context.label, fetch_settings(connection), ProblemList()
    for name, expected in _REQUIRED_SETTINGS.items():
        if settings.get(name, expected) != expected:
            hint = _format_fix(connection, settings, name, expected) + " Sessions must then reconnect."
            problems.add(ConfigError(f"{label}: {name} is {settings[name]}, but must be {expected!r}", hint))
    if settings["lower_case_table_names"] == "2":
        hint = "Use a server that was initialized with 0 or 1."
        problems.add(ConfigError(f"{label}: lower_case_table_names = 2 is not supported", hint))
    with problems.collect():
        if any(_fetch_log_status(connection)[2:4]):
            raise ConfigError(
                f"{label}: the binary log is filtered by database, so it can omit DDL and TRUNCATE",
                "Remove binlog_do_db and binlog_ignore_db from the server's options, and restart it.",
            )
        if not settings.logs_replicated_changes and is_replica(connection):
            raise ConfigError(
                f"{label} is a replica that does not log the changes which it applies",
                "Use the primary's URL, or restart the replica with log_slave_updates = ON.",
            )
    problems.raise_errors()
    return settings


def list_warnings(connection: Connection) -> list[str]:
    settings, warnings = fetch_settings(connection), []
    if settings.is_rds:
        warnings.append(
            "RDS and Aurora purge the binary log as soon as they can, and each purge of unread changes costs "
            "a repair. Unless it is done, run: CALL mysql.rds_set_configuration('binlog retention hours', "
            "72);"
        )
    elif 0 < int(settings.get("binlog_expire_logs_seconds", 0)) < _MIN_RETENTION_SECONDS:
        warnings.append(
            f"The binary log expires after {settings['binlog_expire_logs_seconds']} s, so a longer outage "
            f"costs a repair. {_format_fix(connection, settings, 'binlog_expire_logs_seconds', '259200')}"
        )
    for name in ("sync_binlog", "innodb_flush_log_at_trx_commit"):
        if settings[name] != "1":
            warnings.append(
                f"{name} is {settings[name]}, so after a crash of the server's machine the log and the "
                "tables can differ, until `crossfeed verify --repair`. "
                f"{_format_fix(connection, settings, name, '1')}"
            )
    if settings.get("gtid_mode", "ON") != "ON":
        warnings.append(f"gtid_mode is {settings['gtid_mode']}, so a failover costs a repair. Set it to ON.")
    if settings.logs_cascades and is_replica(connection):
        warnings.append(
            "This replica does not log the actions of foreign keys if its primary precedes MySQL 9.6, or has "
            "innodb_native_foreign_keys = ON. Each update or delete from such a primary then costs a repair "
            "of the tables that those actions can change."
        )
    try:
        connection.query("SELECT 1 FROM information_schema.innodb_cmp")  # It needs PROCESS, and is small.
    except ConfigError:
        warnings.append(
            "InnoDB's table ids cannot be read, so a TRUNCATE under sql_log_bin = 0 is not noticed. "
            f"Run: GRANT PROCESS ON *.* TO {connection.server.account};"
        )
    return warnings


def _format_fix(connection: Connection, settings: Settings, name: str, value: str) -> str:
    constant = value if value.isdigit() else f"'{value}'"
    if settings.is_rds:
        return f"Set {name} to {constant} in the parameter group of the instance or cluster."
    statement = (
        f"SET GLOBAL {name} = {constant}; and add it to the option file"
        if connection.server.is_mariadb
        else f"SET PERSIST {name} = {constant};"
    )
    return f"Run: {statement} (on a managed service, set the flag or server parameter {name})."


def _fetch_log_status(connection: Connection) -> tuple:
    has_new_syntax = not connection.server.is_mariadb and connection.server.version >= (8, 2)
    if rows := connection.query("SHOW BINARY LOG STATUS" if has_new_syntax else "SHOW MASTER STATUS"):
        return rows[0]
    raise ConfigError(
        f"{connection.context.label}: the binary log is off",
        "Restart the server with log_bin and binlog_format = ROW. On RDS, turn on automated backups. On "
        "Aurora, set binlog_format in the cluster's parameter group. On Cloud SQL, turn on point-in-time "
        "recovery.",
    )


def fetch_replica_status(connection: Connection) -> list[tuple]:
    """Return a row for each source from which MySQL replicates."""
    has_new_syntax = connection.server.version >= (8, 0, 22)
    return connection.query("SHOW REPLICA STATUS" if has_new_syntax else "SHOW SLAVE STATUS")


def is_replica(connection: Connection) -> bool:
    if connection.server.is_mariadb:
        names = "'Slaves_running', 'wsrep_cluster_size'"
        return any(int(row[1]) for row in connection.query(f"SHOW STATUS WHERE Variable_name IN ({names})"))
    return bool(fetch_replica_status(connection))
