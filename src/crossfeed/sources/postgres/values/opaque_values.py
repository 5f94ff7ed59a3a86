"""The text of logged values whose binary format only the server knows.

The server reads each value back and prints it. That is not always the text that a scan returns: reading can
fail. If the binary format contains text that is parsed again, it can also give another value, as for `xml`
that starts with a newline. So for such types, the server checks that the result has the logged binary form.
A value that fails either way is left to a repair of its table.
"""

import struct
from collections.abc import Mapping

import psycopg
import pyarrow as pa

from crossfeed.model.errors import LogGapError
from crossfeed.sources.postgres.client.connection import LONG_TIMEOUT_SECONDS, Connection
from crossfeed.sources.postgres.values.results import read_column
from crossfeed.sources.postgres.values.types import BYTEA_OID, CatalogType, iterate_members

_VALUES_PER_QUERY = 10_000
_XML_OID, _JSONPATH_OID = 142, 4072
# By type OID, the empty `tsquery`, `int2vector` and `oidvector`. The server sends them, but cannot read them.
# A vector has a dimension count, flags, an element type, a length and a lower bound.
_EMPTY_VALUES = {
    3615: bytes(4),
    22: struct.pack(">5i", 1, 0, 21, 0, 0),
    30: struct.pack(">5i", 1, 0, 26, 0, 0),
}
# A record of one field starts with a field count, a type and a length.
_CHECKED_CALL = "CASE WHEN substr(record_send(ROW(${0})), 13) = ${1} THEN concat(${0}) END"
# Rollback, insufficient resources, an unavailable lock, an operator's intervention and a system error.
_TRANSIENT_SQLSTATE_CLASSES = ("40", "53", "55", "57", "58")


def print_values(
    connection: Connection, values: pa.Array, type_oid: int, types: Mapping[int, CatalogType]
) -> pa.Array:
    """Return the text of each of the binary `values` of the type `type_oid`, or raise `LogGapError`."""
    if type_oid == _XML_OID:
        return values.view(pa.large_string())  # Its binary format is its text.
    encoded, texts = values.dictionary_encode(), [pa.array([], pa.large_string())]
    is_checked = any(member.oid in (_XML_OID, _JSONPATH_OID) for member in iterate_members(type_oid, types))
    for start in range(0, len(encoded.dictionary), _VALUES_PER_QUERY):
        batch = encoded.dictionary[start : start + _VALUES_PER_QUERY].to_pylist()
        texts.append(_fetch_texts(connection, batch, type_oid, is_checked))
    return pa.concat_arrays(texts).take(encoded.indices)


def _fetch_texts(connection: Connection, values: list[bytes], type_oid: int, is_checked: bool) -> pa.Array:
    prefix = f"{connection.context.label}: the type with OID {type_oid}"
    # One parameter for each value, because an array type has no array type.
    calls, parameters = [], list[bytes]()
    for value in values:
        if value == _EMPTY_VALUES.get(type_oid):
            calls.append("''")
        elif is_checked:
            parameters += [value, value]
            calls.append(_CHECKED_CALL.format(len(parameters) - 1, len(parameters)))
        else:
            parameters.append(value)
            calls.append(f"concat(${len(parameters)})")
    try:
        result = connection.fetch_binary_result(
            f"SELECT unnest(ARRAY[{', '.join(calls)}])",
            parameters,
            [type_oid, BYTEA_OID] * (len(parameters) // 2) if is_checked else [type_oid] * len(parameters),
            LONG_TIMEOUT_SECONDS,
        )
    except psycopg.Error as error:
        if not error.sqlstate or error.sqlstate.startswith(_TRANSIENT_SQLSTATE_CLASSES):
            raise
        raise LogGapError(
            f"{prefix} was altered, or refuses a value in the log: {error.diag.message_primary}"
        ) from None
    texts = read_column(result, 0).gather_binary().view(pa.large_string())
    if texts.null_count:
        raise LogGapError(f"{prefix} reads a value in the log as another value")
    return texts
