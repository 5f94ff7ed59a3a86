"""Checksums for Numba's cache of compiled kernels, which would otherwise run damaged machine code.

Numba has no interface for this, so two of its methods are replaced. Each kernel signature gets one file, with
no index. A file that is damaged or outdated is a cache miss, and is overwritten after compilation.
"""

import hashlib
import pickle
from pathlib import Path
from typing import Any

from numba.core.caching import IndexDataCacheFile

_DIGEST_SIZE = hashlib.sha256().digest_size


def enable_kernel_checksums() -> None:
    IndexDataCacheFile.load, IndexDataCacheFile.save = _load_kernel, _save_kernel


def _get_path(cache: Any, key: object) -> Path:
    return Path(cache._index_path).with_suffix(f".{hashlib.sha256(repr(key).encode()).hexdigest()[:16]}.nbc")


def _compute_digest(cache: Any, payload: bytes) -> bytes:
    return hashlib.sha256(repr((cache._version, cache._source_stamp)).encode() + payload).digest()


def _save_kernel(cache: Any, key: object, kernel: object) -> None:
    payload = cache._dump((key, kernel))
    with cache._open_for_write(_get_path(cache, key)) as file:
        file.write(_compute_digest(cache, payload) + payload)


def _load_kernel(cache: Any, key: object) -> object:
    try:
        data = _get_path(cache, key).read_bytes()
    except OSError:
        return None
    digest, payload = data[:_DIGEST_SIZE], data[_DIGEST_SIZE:]
    if digest != _compute_digest(cache, payload):
        return None
    stored_key, kernel = pickle.loads(payload)
    return kernel if stored_key == key else None
