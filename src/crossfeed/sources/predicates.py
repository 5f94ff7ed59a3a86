"""The constants of a predicate as values, for connectors that push it to their store."""

import pyarrow as pa

from crossfeed.model.predicates import Comparison
from crossfeed.model.types import get_arrow_type, get_carried_type
from crossfeed.sources.hash_inputs import evaluate_expression


def parse_constants(comparison: Comparison, sql_type: str) -> pa.Array:
    """Return `comparison.values` in the Arrow type that carries `sql_type`."""
    expression = f"value::{sql_type}::{get_carried_type(sql_type)}"
    texts = pa.array(comparison.values, pa.large_string())
    return evaluate_expression(expression, texts).cast(get_arrow_type(sql_type))
