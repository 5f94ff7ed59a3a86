"""Chooses NumPy's instruction sets. See journal/decisions/serving/numpy-sorts.md."""

import os
import re
from contextlib import suppress
from pathlib import Path

_ZEN_4 = re.compile(
    r"^vendor_id\s*: AuthenticAMD\ncpu family\s*: 25\n.*\bavx512f\b", re.MULTILINE | re.DOTALL
)


def disable_slow_instructions(cpu_info_path: Path = Path("/proc/cpuinfo")) -> None:
    """This affects a later import of NumPy, here and in child processes.

    NumPy's AVX-512 sorts compress vectors to memory. AMD's Zen 4 does that in microcode, and sorts four
    to six times as fast with AVX2. Numba's kernels still use AVX-512.
    """
    with suppress(OSError), cpu_info_path.open() as file:
        if _ZEN_4.search(file.read(8192)) and "NPY_ENABLE_CPU_FEATURES" not in os.environ:
            os.environ.setdefault("NPY_DISABLE_CPU_FEATURES", "X86_V4 AVX512_ICL AVX512_SPR")
