"""String functions on Arrow arrays."""

import pyarrow as pa


def convert_to_lower_case(texts: pa.Array) -> pa.Array:
    """Apply Unicode's full case mapping, as ICU does. DuckDB's `lower` maps each character by itself."""
    return pa.array([text and text.lower() for text in texts.to_pylist()], texts.type)
