"""The text of logged values whose binary format only the server knows."""

import psycopg
import pyarrow as pa

from crossfeed.model.errors import LogGapError
from crossfeed.sources.postgres.connection import LONG_TIMEOUT_SECONDS, Connection
from crossfeed.sources.postgres.results import read_column

_VALUES_PER_QUERY = 10_000


def print_values(connection: Connection, values: pa.Array, type_oid: int) -> pa.Array:
    """Return the text of each of the binary `values` of the type `type_oid`."""
    encoded, texts = values.dictionary_encode(), [pa.array([], pa.large_string())]
    for start in range(0, len(encoded.dictionary), _VALUES_PER_QUERY):
        # One parameter for each value, because an array type has no array type.
        parameters = encoded.dictionary[start : start + _VALUES_PER_QUERY].to_pylist()
        calls = ", ".join(f"concat(${index + 1})" for index in range(len(parameters)))
        try:
            result = connection.fetch_binary_result(
                f"SELECT unnest(ARRAY[{calls}])",
                parameters,
                [type_oid] * len(parameters),
                LONG_TIMEOUT_SECONDS,
            )
        except (psycopg.DataError, psycopg.IntegrityError, psycopg.errors.DatatypeMismatch) as error:
            raise LogGapError(
                f"{connection.context.label}: the type with OID {type_oid} was altered, and refuses a value "
                f"in the log: {error.diag.message_primary}"
            ) from None
        texts.append(read_column(result, 0).gather_binary().view(pa.large_string()))
    return pa.concat_arrays(texts).take(encoded.indices)
