import struct
import subprocess
import sys

CONSTANT = 0x1122334455667788
PROGRAM = f"""
import numba
import crossfeed.columnar

@numba.njit(cache=True)
def add_constant(value):
    return value + {CONSTANT}

print(add_constant(0), len(add_constant.stats.cache_hits))
"""


def test_damaged_machine_code_is_compiled_again(tmp_path, monkeypatch):
    def run_program():
        return list(map(int, subprocess.check_output([sys.executable, tmp_path / "program.py"]).split()))

    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    (tmp_path / "program.py").write_text(PROGRAM)
    assert run_program() == [CONSTANT, 0]
    [path] = tmp_path.rglob("*.nbc")
    path.write_bytes(path.read_bytes().replace(struct.pack("q", CONSTANT), struct.pack("q", CONSTANT ^ 1)))
    assert run_program() == [CONSTANT, 0]
    assert run_program() == [CONSTANT, 1]
