"""Resolution of typed names. As in DuckDB they match in any letter case, and an exact match wins."""

import string
from collections.abc import Collection

MAX_IDENTIFIER_BYTES = 63
_LOWER_CASE_TABLE = str.maketrans(string.ascii_uppercase, string.ascii_lowercase)


def find_name_matches(name: str, candidates: Collection[str]) -> list[str]:
    """Return the candidate that equals `name`, or else all that differ from it only in letter case."""
    if name in candidates:
        return [name]
    return [candidate for candidate in candidates if candidate.lower() == name.lower()]


def match_name(name: str, candidates: Collection[str]) -> str | None:
    """Return the candidate that `name` refers to, or None if there is none or `name` is ambiguous."""
    matches = find_name_matches(name, candidates)
    return matches[0] if len(matches) == 1 else None


def truncate_identifier(name: str, suffix: str = "") -> str:
    """Return as much of `name` as fits before `suffix` in an identifier of PostgreSQL."""
    return name.encode()[: MAX_IDENTIFIER_BYTES - len(suffix.encode())].decode(errors="ignore") + suffix


def fold_case(name: str) -> str:
    """Lower the ASCII letters of `name`, as DuckDB and PostgreSQL do to compare names."""
    return name.lower() if name.isascii() else name.translate(_LOWER_CASE_TABLE)
