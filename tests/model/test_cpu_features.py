import os
import subprocess
import sys

import pytest

from crossfeed.model.cpu_features import disable_slow_instructions


@pytest.mark.parametrize(
    ("vendor", "family", "flags", "is_disabled"),
    [
        ("AuthenticAMD", 25, "avx2 avx512f avx512dq", True),
        ("AuthenticAMD", 25, "avx2", False),
        ("AuthenticAMD", 26, "avx2 avx512f", False),
        ("GenuineIntel", 6, "avx2 avx512f", False),
    ],
)
def test_avx_512_is_disabled_only_on_zen_4(tmp_path, monkeypatch, vendor, family, flags, is_disabled):
    monkeypatch.setattr(os, "environ", {})
    (path := tmp_path / "cpuinfo").write_text(
        f"processor\t: 0\nvendor_id\t: {vendor}\ncpu family\t: {family}\nmodel\t\t: 17\nflags\t\t: {flags}\n"
    )
    disable_slow_instructions(path)
    assert ("NPY_DISABLE_CPU_FEATURES" in os.environ) == is_disabled


def test_entry_point_does_not_import_numpy():
    program = "import sys, crossfeed.cli.main; sys.exit('numpy' in sys.modules)"
    subprocess.run([sys.executable, "-c", program], check=True)
