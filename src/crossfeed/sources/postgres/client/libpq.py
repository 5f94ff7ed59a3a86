"""C functions for use inside kernels. Pointers are int64 addresses.

They are linked by name, because Numba takes about 20 microseconds per call to type each ctypes argument.
"""

import ctypes
import sys
from typing import Any

import llvmlite.binding
import psycopg
from numba import types

# Symbols looked up in psycopg's extension module resolve to the libpq that owns its connections.
_LIBRARY = ctypes.CDLL(sys.modules[psycopg.pq.PGconn.__module__].__file__)
_ADDRESS, _INT = types.int64, types.int32


def _link_function(name: str, signature: Any) -> Any:
    symbol = f"crossfeed_{name}"
    llvmlite.binding.add_symbol(symbol, ctypes.cast(_LIBRARY[name], ctypes.c_void_p).value)
    return types.ExternalFunction(symbol, signature)


consume_input = _link_function("PQconsumeInput", _INT(_ADDRESS))
get_copy_data = _link_function("PQgetCopyData", _INT(_ADDRESS, _ADDRESS, _INT))
free_memory = _link_function("PQfreemem", types.void(_ADDRESS))
is_null = _link_function("PQgetisnull", _INT(_ADDRESS, _INT, _INT))
get_length = _link_function("PQgetlength", _INT(_ADDRESS, _INT, _INT))
get_value = _link_function("PQgetvalue", _ADDRESS(_ADDRESS, _INT, _INT))
copy_memory = _link_function("memcpy", _ADDRESS(_ADDRESS, _ADDRESS, types.int64))
