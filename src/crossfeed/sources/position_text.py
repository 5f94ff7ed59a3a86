"""The notations of positions, as `crossfeed.positions` shows them and `crossfeed.wait_for` takes them.

They are here, and not in the connectors, so that a gateway loads no driver.
"""

import re
from collections.abc import Mapping
from typing import NamedTuple


class ParsedPosition(NamedTuple):
    """`notation` is None for a text that has none. `offsets` are by the name of a log or of a table."""

    notation: str | None
    offsets: Mapping[str, tuple[int, ...]]

    @property
    def names_generation(self) -> bool:
        """Whether the text cannot recur after the source's log is replaced."""
        return self.notation == "replication_offset"

    def includes(self, other: "ParsedPosition") -> bool:
        return all(
            name in self.offsets and offset <= self.offsets[name] for name, offset in other.offsets.items()
        )


def parse_position(text: str) -> ParsedPosition:
    text = text.strip()
    if re.fullmatch(r"[0-9A-Fa-f]{1,8}/[0-9A-Fa-f]{1,8}", text):
        return ParsedPosition("lsn", {"": tuple(int(part, 16) for part in text.split("/"))})
    if re.fullmatch(r"[0-9]{1,20}\.[0-9]{1,20}", text):
        return ParsedPosition("cluster_time", {"": tuple(map(int, text.split(".")))})
    if match := re.fullmatch(r"([0-9a-f]{40}):([0-9]{1,20})", text):
        return ParsedPosition("replication_offset", {match[1]: (int(match[2]),)})
    if match := re.fullmatch(r"(.+)\.([0-9]{6,10}):([0-9]{1,20})", text):
        return ParsedPosition("binlog", {match[1]: (int(match[2]), int(match[3]))})
    if re.fullmatch(r"[0-9]{1,20}", text):
        return ParsedPosition("version", {"": (int(text),)})
    if re.fullmatch(r"[^=,]+=[0-9]{1,20}(,[^=,]+=[0-9]{1,20})*", text):
        pairs = (item.split("=") for item in text.split(","))
        return ParsedPosition("table_versions", {name: (int(version),) for name, version in pairs})
    if match := re.fullmatch(r"(\d{4}-\d\d-\d\d \d\d:\d\d:\d\d)(?:\.(\d{1,6}))?\+00", text):
        digits = re.sub(r"\D", "", match[1]) + (match[2] or "").ljust(6, "0")
        return ParsedPosition("timestamp", {"": (int(digits),)})
    return ParsedPosition(None, {})
