"""Finds the text that a PostgreSQL server's release of ICU collates differently than DuckDB's release.

Each release has weights for more characters, and changes some others. A view cannot compute the server's
keys, so it fails for such text (journal/bugs/postgres/icu-versions.md).

`tests.sources.postgres.icu_differences` writes the file at `DIFFERENCES_PATH`. A line has a collation
version, a level, `equality` or `order`, and a regular expression for the text that differs in it.
"""

import gzip
from functools import cache
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

DIFFERENCES_PATH = Path(__file__).with_name("collation_weights") / "icu_differences.txt.gz"
DUCKDB_COLLATION_VERSION = "153.136"
# Latin, Greek and Cyrillic text differs in no measured version, except for the long s.
_UNMEASURED_PATTERN = r"[^\x{0}-\x{17e}\x{180}-\x{52f}]"


def find_icu_differences(texts: pa.Array, comparisons: pa.Array) -> pa.Array:
    """Return the first part of each text that differs, or NULL.

    `comparisons` is constant, and has the first three fields of a line.
    """
    if not len(texts):
        return texts
    pattern = _build_pattern(comparisons[0].as_py())
    return pc.struct_field(pc.extract_regex(texts, f"(?P<text>{pattern})"), "text")


@cache
def _build_pattern(comparison: str) -> str:
    """A version between two measured ones has the differences of both."""
    version_text, kind = comparison.split(" ", 1)
    lines = [line.split(" ") for line in gzip.decompress(DIFFERENCES_PATH.read_bytes()).decode().split("\n")]
    patterns = {_parse_version(line[0]): line[3] for line in lines if line[1:3] == kind.split()}
    version = _parse_version(version_text)
    if not min(patterns) <= version < _parse_version(DUCKDB_COLLATION_VERSION):
        return _UNMEASURED_PATTERN
    older = max(item for item in patterns if item <= version)
    newer = min((item for item in patterns if item >= version), default=older)
    return "|".join(patterns[item] for item in sorted({older, newer}))


def _parse_version(text: str) -> tuple[int, ...]:
    """Some releases print 153.104 as 153.14."""
    return (153, 104) if text == "153.14" else tuple(map(int, text.split(".")[:2]))
