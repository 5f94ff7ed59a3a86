"""Resolution of typed names. As in DuckDB they match in any letter case, and an exact match wins."""

from collections.abc import Collection


def find_name_matches(name: str, candidates: Collection[str]) -> list[str]:
    """Return the candidate that equals `name`, or else all that differ from it only in letter case."""
    if name in candidates:
        return [name]
    return [candidate for candidate in candidates if candidate.lower() == name.lower()]


def match_name(name: str, candidates: Collection[str]) -> str | None:
    """Return the candidate that `name` refers to, or None if there is none or `name` is ambiguous."""
    matches = find_name_matches(name, candidates)
    return matches[0] if len(matches) == 1 else None
