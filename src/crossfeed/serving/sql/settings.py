"""A session's run-time parameters: SET, RESET and SHOW."""

import re
import shlex
from collections.abc import Callable, Mapping
from functools import lru_cache
from typing import get_args

import pytz

from crossfeed.config.gateway import Dialect, GatewayConfig
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.values.time_zones import MINUTE_OFFSET_PATTERN
from crossfeed.serving.wire.startup import Login

_MILLISECONDS_PER_UNIT = {"": 1, "ms": 1, "s": 1000, "min": 60_000, "h": 3_600_000, "d": 86_400_000}
_ZONE_INTERVAL = re.compile(
    r"interval ([+-]?)(\d\d?)(?::([0-5]\d)(?::00)?|( hours?))?( hour(?: to minute)?)?"
)
_TIME_ZONES = {name.lower(): name for name in pytz.all_timezones} | {"z": "UTC"}
_BOOLEAN_SPELLINGS = {"true": "on", "on": "on", "false": "off", "off": "off"}
_MAX_SETTING_COUNT = 1000
_MAX_TIMEOUT_MILLISECONDS = 2**31 - 1
_ANALYSIS_NAMES = ("datestyle", "search_path", "timezone")
_EXECUTION_NAMES = (*_ANALYSIS_NAMES, "application_name", "statement_timeout")

REPORTED_NAMES = (
    "application_name",
    "client_encoding",
    "DateStyle",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
)

# Settings that can be set only to the value that they have.
_FIXED_VALUES = {
    "bytea_output": "hex",
    "integer_datetimes": "on",
    "is_superuser": "off",
    "lc_collate": "C",
    "max_identifier_length": "63",
    "max_index_keys": "32",
    "server_encoding": "UTF8",
    "standard_conforming_strings": "on",
}

# Settings that clients send by habit. They cannot change a result here.
_INERT_DEFAULTS = {
    "application_name": "",
    "client_min_messages": "notice",
    "default_transaction_isolation": "repeatable read",
    "default_transaction_read_only": "on",
    "extra_float_digits": "1",
    "idle_in_transaction_session_timeout": "0",
    "idle_session_timeout": "0",
    "jit": "off",
    "lock_timeout": "0",
    "row_security": "on",
    "synchronous_commit": "on",
    "transaction_isolation": "repeatable read",
    "transaction_read_only": "on",
    "work_mem": "4MB",
}


# Of the other settings that PostgreSQL lets any user change, only these can change a result or its format.
# They can be set only to their default.
_SEMANTIC_NAMES = {
    *(
        "array_nulls",
        "backslash_quote",
        "default_text_search_config",
        "exit_on_error",
        "icu_validation_level",
    ),
    *("lc_monetary", "lc_numeric", "lc_time", "quote_all_identifiers", "timezone_abbreviations"),
    *("transform_null_equals", "xmlbinary", "xmloption"),
}


def _build_value_error(name: str, value: str, hint: str) -> SqlError:
    return SqlError(
        SqlState.INVALID_PARAMETER_VALUE, f'invalid value for parameter "{name}": "{value}"', hint
    )


@lru_cache(256)
def _parse_milliseconds(value: str) -> int:
    match = re.fullmatch(r"\s*(\d{1,12}(?:\.\d*)?)\s*(ms|s|min|h|d|)\s*", value)
    if not match:
        raise _build_value_error("statement_timeout", value, "use a number with the unit ms, s, min, h or d")
    return min(round(float(match[1]) * _MILLISECONDS_PER_UNIT[match[2]]), _MAX_TIMEOUT_MILLISECONDS)


def _normalize_timeout(value: str) -> str:
    milliseconds = _parse_milliseconds(value)
    unit = next(unit for unit, size in reversed(_MILLISECONDS_PER_UNIT.items()) if milliseconds % size == 0)
    return f"{milliseconds // _MILLISECONDS_PER_UNIT[unit]}{unit}" if milliseconds else "0"


def _parse_interval_minutes(text: str) -> int | None:
    """Return None unless `text` is an interval of whole minutes, with its optional field list."""
    if not (match := _ZONE_INTERVAL.fullmatch(text)):
        return None
    sign, number, minutes, unit, fields = match.groups()
    if minutes or unit:
        total = 60 * int(number) + (0 if fields == " hour" else int(minutes or 0))
    elif fields or not int(number):  # A bare number has the unit of the last field, by default seconds.
        total = int(number)
    else:
        return None
    return -total if sign == "-" else total


def _normalize_time_zone(value: str) -> str:
    name = value.lower()
    if (minutes := _parse_interval_minutes(name)) is not None:
        offset = "{:02}:{:02}".format(*divmod(abs(minutes), 60))
        name = f"<-{offset}>+{offset}" if minutes < 0 else f"<+{offset}>-{offset}"
    if match := re.fullmatch(r"(gmt|utc|<[+-]\d\d(?::?00)?>)?([+-]?\d\d?)(:00)?", name):
        # As in PostgreSQL, a bare number counts hours east of Greenwich, and the POSIX forms count west.
        name = f"etc/gmt{int(match[2]) * (1 if match[1] or match[3] else -1):+d}"
    elif MINUTE_OFFSET_PATTERN.fullmatch(name):
        return name
    if name not in _TIME_ZONES:
        raise _build_value_error("TimeZone", value, "use an IANA name, such as Europe/Lisbon")
    return _TIME_ZONES[name]


def _normalize_encoding(value: str) -> str:
    name = re.sub(r"[^a-z0-9]", "", value.lower())
    if name not in ("utf8", "unicode", "sqlascii"):
        raise _build_value_error(
            "client_encoding", value, "only UTF8 is supported; set PGCLIENTENCODING=UTF8"
        )
    return "SQL_ASCII" if name == "sqlascii" else "UTF8"


def _normalize_date_style(value: str) -> str:
    orders = set(re.findall(r"\w+", value.upper())) - {"ISO"}
    if len(orders) > 1 or not orders <= {"MDY", "DMY", "YMD"}:
        raise _build_value_error("DateStyle", value, "only ISO is supported")
    return ", ".join(["ISO", *orders])


def _normalize_dialect(value: str) -> str:
    if value.lower() not in get_args(Dialect):
        raise _build_value_error("crossfeed.dialect", value, "use 'postgres' or 'duckdb'")
    return value.lower()


def _normalize_interval_style(value: str) -> str:
    if value.lower() not in ("postgres", "postgres_verbose", "iso_8601"):  # `sql_standard` changes input too.
        raise _build_value_error("IntervalStyle", value, "use postgres, postgres_verbose or iso_8601")
    return value.lower()


def _check_float_digits(value: str) -> str:
    if value not in ("1", "2", "3"):
        raise _build_value_error("extra_float_digits", value, "only 1, 2 and 3 are supported")
    return value


_NORMALIZERS: dict[str, Callable[[str], str]] = {
    "client_encoding": _normalize_encoding,
    "crossfeed.dialect": _normalize_dialect,
    "datestyle": _normalize_date_style,
    "extra_float_digits": _check_float_digits,
    "intervalstyle": _normalize_interval_style,
    "statement_timeout": _normalize_timeout,
    "timezone": _normalize_time_zone,
}

SettingsState = tuple[dict[str, str], dict[str, str]]


class SessionSettings:
    """Values by lower-case name. As in PostgreSQL, a rollback undoes SET.

    `read_defaults` returns the settings that PostgreSQL lets any user change.
    """

    def __init__(
        self,
        config: GatewayConfig,
        login: Login,
        process_id: int,
        server_version: str,
        read_defaults: Callable[[], Mapping[str, str]],
    ) -> None:
        self._read_defaults = read_defaults
        user = config.users.get(login.user_name)
        self._fixed_values = _FIXED_VALUES | {
            "crossfeed.backend_pid": str(process_id),
            "server_version": f"{server_version} (Crossfeed)",
            "session_authorization": login.user_name,
        }
        self._session_values = self._fixed_values | _INERT_DEFAULTS
        self._session_values |= {
            "client_encoding": "UTF8",
            "crossfeed.dialect": (user and user.dialect) or config.dialect,
            "datestyle": "ISO, MDY",
            "intervalstyle": "postgres",
            "role": "none",
            "search_path": "public",
            "statement_timeout": _normalize_timeout(f"{config.statement_timeout_seconds:f}s"),
            "timezone": "UTC",
        }
        self._initial_values = self._session_values
        self._server_defaults: dict[str, str] = {}
        self._local_values: dict[str, str] = {}
        self._merged_state: SettingsState = ({}, {})
        self._merged_values: dict[str, str] = {}
        for name, value in _expand_options(login.parameters).items():
            self.set_value(name.lower(), value, is_local=False)
        self._initial_values = self._committed_values = self._session_values

    @property
    def values(self) -> dict[str, str]:
        """The same object until a setting changes. Callers must not modify it."""
        session_values, local_values = self._merged_state
        if session_values is not self._session_values or local_values != self._local_values:
            self._merged_state = self.save_state()
            self._merged_values = self._session_values | self._local_values
        return self._merged_values

    @property
    def statement_timeout_seconds(self) -> float:
        return _parse_milliseconds(self.get_value("statement_timeout")) / 1000

    @property
    def dialect(self) -> str:
        return self.get_value("crossfeed.dialect")

    def get_analysis_values(self) -> dict[str, str]:
        """Return the settings that change the meaning of a query's text."""
        values = self.values
        return {name: values[name] for name in _ANALYSIS_NAMES}

    def get_execution_values(self) -> dict[str, str]:
        """Return the settings that the private PostgreSQL needs to run a query."""
        return {name: value for name, value in self.values.items() if name in _EXECUTION_NAMES or "." in name}

    def get_value(self, name: str) -> str:
        if (value := self.values.get(name)) is None:
            raise SqlError(SqlState.UNDEFINED_OBJECT, f'unrecognized configuration parameter "{name}"')
        return value

    def peek_value(self, name: str) -> str:
        """Like `get_value` for a setting that every session has, but any thread may call it."""
        return self._local_values.get(name, self._session_values[name])

    def set_value(self, name: str, value: str | None, is_local: bool) -> None:
        """Set `name`, for the transaction only if `is_local`. None restores the initial value."""
        is_known = name in self._session_values and name not in self._server_defaults
        if not is_known and "." not in name and (default := self._read_defaults().get(name)) is not None:
            self._server_defaults[name] = default
            if name in _SEMANTIC_NAMES:
                self._fixed_values = self._fixed_values | {name: default}
        elif "." not in name or len(self.values) >= _MAX_SETTING_COUNT:
            self.get_value(name)
        if value is None:
            value = self._initial_values.get(name, self._server_defaults.get(name, ""))
        if name in ("role", "session_authorization") and value not in (
            self._fixed_values["session_authorization"],
            self._initial_values.get(name),
        ):
            raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, f'permission denied to set {name} "{value}"')
        value = _BOOLEAN_SPELLINGS.get(value.lower(), value) if name in self._fixed_values else value
        if value != self._fixed_values.get(name, value):
            raise _build_value_error(name, value, f"only {self._fixed_values[name]} is supported")
        change = {name: _NORMALIZERS.get(name, str)(value)}
        if change == {"datestyle": "ISO"}:  # This keeps the order of the fields.
            return
        if is_local:
            self._local_values = self._local_values | change
        else:
            self._session_values = self._session_values | change
            self._local_values = {key: text for key, text in self._local_values.items() if key != name}

    def reset_values(self) -> None:
        self.restore_state((self._initial_values, {}))

    def save_state(self) -> SettingsState:
        return self._session_values, self._local_values

    def restore_state(self, state: SettingsState) -> None:
        self._session_values, self._local_values = state

    def end_transaction(self, is_committed: bool) -> None:
        if is_committed:
            self._committed_values = self._session_values
        self.restore_state((self._committed_values, {}))


def _expand_options(parameters: dict[str, str]) -> dict[str, str]:
    """Replace the `options` parameter, such as `-c statement_timeout=5s`, with the settings in it."""
    expanded = dict(parameters)
    lexer = shlex.shlex(expanded.pop("options", "") + " ", posix=True)
    lexer.whitespace_split, lexer.quotes, lexer.commenters = True, "", ""
    for argument in lexer:
        if argument != "-c":
            name, _, value = re.sub(r"^-[-c]", "", argument).partition("=")
            expanded[name.replace("-", "_")] = value
    return expanded
