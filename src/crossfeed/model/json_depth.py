"""Limits the depth of JSON over which DuckDB recurses until its stack overflows and the process ends."""

import re

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

MAX_DEPTH = 1000
DEPTH_MESSAGE = f"a JSON value or path has more than {MAX_DEPTH} levels"
DEPTH_FUNCTION = "crossfeed_check_depth"
_JSON_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"', re.DOTALL)


def register_depth_checks(connection: duckdb.DuckDBPyConnection) -> None:
    """Define `DEPTH_FUNCTION`, which returns its text or fails, and a `json_contains` that calls it."""

    def check_documents(texts: pa.ChunkedArray) -> pa.ChunkedArray:
        for text in texts.filter(pc.greater(pc.binary_length(texts), MAX_DEPTH)).to_pylist():
            if measure_depth(text) > MAX_DEPTH:
                raise ValueError(DEPTH_MESSAGE)
        return texts

    connection.create_function(  # type: ignore[call-overload]
        DEPTH_FUNCTION, check_documents, ["VARCHAR"], "VARCHAR", type="arrow"
    )
    connection.execute(f"""
        CREATE MACRO json_contains(haystack, needle) AS system.main.json_contains(
            {DEPTH_FUNCTION}(haystack::JSON::VARCHAR), {DEPTH_FUNCTION}(needle::JSON::VARCHAR))
    """)


def measure_depth(text: str) -> int:
    codes = np.frombuffer(_JSON_STRING.sub(b"", text.encode()), np.uint8)
    brackets = codes[np.isin(codes, list(b"[]{}"))]
    return int(np.where(np.isin(brackets, list(b"[{")), 1, -1).cumsum().max(initial=0))
