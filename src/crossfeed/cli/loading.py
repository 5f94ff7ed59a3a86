"""Loading of the code of a long-running process."""

import gc
import sys
from collections.abc import Iterator
from contextlib import contextmanager

_LOADING_THRESHOLD = 500_000
"""More objects than imports create. Only the compiler's garbage, at the first start, reaches it."""
_RUNNING_THRESHOLD = 10_000
"""Lets the messages of one version be freed before a collection moves them to an older generation."""


class _PandasExcluder:
    """No role uses pandas, but PyArrow imports it wherever it is installed."""

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("Crossfeed's nodes do not load pandas", name=name)


_PANDAS_EXCLUDER = _PandasExcluder()


@contextmanager
def speed_up_imports() -> Iterator[None]:
    """Skip the garbage collections of the block's imports, and exempt their objects from later ones."""
    if _PANDAS_EXCLUDER not in sys.meta_path:
        sys.meta_path.insert(0, _PANDAS_EXCLUDER)
    gc.set_threshold(_LOADING_THRESHOLD)
    try:
        yield
    finally:
        gc.freeze()
        gc.set_threshold(_RUNNING_THRESHOLD)
