"""The tables of a source, and the declarations that they need in the configuration.

A schemaless store is sampled, so its declarations are guesses. Capture verifies each value against them.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

MAX_TABLE_COUNT = 50
MAX_COLUMN_COUNT = 100


@dataclass(frozen=True)
class DiscoveredTable:
    """`name_parts` follow the source's name in view SQL. `declaration` is the table's section, if any."""

    name_parts: tuple[str, ...]
    declaration: dict[str, Any] | None = None
    warnings: tuple[str, ...] = ()


def guess_primary_key(table_name: str, column_names: Sequence[str]) -> dict[str, Any]:
    preferred_names = ("id", f"{table_name.lower().removesuffix('s')}_id")
    key = max(column_names, key=lambda name: (name.lower() in preferred_names, name.lower().endswith("_id")))
    return {"primary_key": [key]}


def create_name(text: str, used_names: Sequence[str]) -> str:
    """Return an identifier for `text` that differs from `used_names` in more than letter case."""
    base = name = re.sub(r"\W", "_", text)
    lowercase_names = {used.lower() for used in used_names}
    suffix = 1
    while name.lower() in lowercase_names:
        suffix += 1
        name = f"{base}_{suffix}"
    return name
