"""The *settings*: everything in a file but its definitions. Each node takes them from its own file."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from pydantic import SecretStr

from crossfeed.config.base import Section
from crossfeed.config.definitions import list_secret_fields
from crossfeed.config.pipeline import Config

USERS_PREFIX = "gateway.users."
_RESTART_SECTIONS = ("storage", "metadata", "cluster", "gateway", "monitoring", "verification")


def needs_restart(key: str) -> bool:
    return not key.startswith((USERS_PREFIX, "sources.", "views."))


def list_settings(config: Config, includes_local: bool = True) -> dict[str, Any]:
    """Return the values by dotted key, as builtin types. They include the secrets.

    Paths and the monitor's address are *local*: they differ between the files of different machines.
    """
    return {
        key: _convert_to_builtins(value)
        for key, value in _iterate_settings(config)
        if includes_local or not (isinstance(value, Path) or key == "monitoring.listen")
    }


def _iterate_settings(config: Config) -> Iterator[tuple[str, Any]]:
    for section_name in _RESTART_SECTIONS:
        for name, value in getattr(config, section_name) or ():
            if name != "users":
                yield f"{section_name}.{name}", value
    yield from ((USERS_PREFIX + name, user) for name, user in config.gateway.users.items())
    for name, source in config.declared_sources.items():
        yield from ((f"sources.{name}.urls[{shard}]", url) for shard, url in enumerate(source.urls))
        for field in list_secret_fields(source) - {"urls"}:
            yield f"sources.{name}.{field}", getattr(source, field)
    yield from ((f"views.{name}.export.options", export.options) for name, export in config.exports.items())


def _convert_to_builtins(value: Any) -> Any:
    match value:
        case SecretStr():
            return value.get_secret_value()
        case Section() | dict():
            return {name: _convert_to_builtins(item) for name, item in sorted(dict(value).items())}
        case list():
            return list(map(_convert_to_builtins, value))
    return value


def is_used_by_role(key: str, role: str, source_name: str = "", shard: int = 0) -> bool:
    """`source_name` and `shard` are those of a capture. The role `supervisor` uses every setting."""
    if role == "supervisor":
        return True
    if key.startswith("gateway."):
        return role == "gateway" or (role == "query" and not key.startswith(USERS_PREFIX))
    if key.startswith("verification."):
        return role in ("coordinator", "verifier")
    if key.startswith("sources."):
        is_own_shard = ".urls[" not in key or key.endswith(f"[{shard}]")
        is_own_source = role == "capture" and key.startswith(f"sources.{source_name}.")
        return role in ("coordinator", "verifier") or (is_own_source and is_own_shard)
    return role == "exporter" or not key.startswith("views.")
