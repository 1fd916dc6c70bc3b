"""A damaged file is refused by name, at no more cost than a sound one."""

import struct
import subprocess
import sys
import zlib

import numpy as np
import pytest
import scipy.io
from open_bugs import promised

TABLES = {
    "bus": [[1, 3, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.1, 0.9], [2, 1, 100, 0, 0, 0, 2, 1, 0, 400, 1, 1.1, 0.9]],
    "gen": [[1, 100, 0, 99, -99, 1, 100, 1, 200, 0]],
    "branch": [[1, 2, 0, 0.1, 0, 0, 0, 0, 0, 0, 1]],
}
HEADER_BYTES, COMPRESSED, INT8 = 128, 15, 1
ROWS_OF_BUS = [struct.pack("<2I", rows, 13) for rows in (2, 2 + 2**20)]
LENGTH_OF_NAMES = [struct.pack("<2I", INT8, length) for length in (54, 54 + 2**30)]
PEAK_KB = """import resource, subprocess, sys
print(subprocess.run(sys.argv[1:], capture_output=True).returncode, resource.getrusage(resource.RUSAGE_CHILDREN)[2])"""


def check(program, file):
    """Its exit code and peak memory. A small parent starts it, since a child's peak begins as its parent's."""
    words = sys.executable, "-c", PEAK_KB, program.path, "check", file
    return map(int, subprocess.check_output(words).split())


def compressed(content):
    packed = zlib.compress(content[HEADER_BYTES:])
    return content[:HEADER_BYTES] + struct.pack("<2I", COMPRESSED, len(packed)) + packed


@pytest.mark.parametrize(
    ("sound", "damaged", "stored"),
    [
        pytest.param(*ROWS_OF_BUS, bytes, id="rows"),
        pytest.param(*LENGTH_OF_NAMES, bytes, id="names"),
        pytest.param(*ROWS_OF_BUS, compressed, id="compressed"),
    ],
)
def test_a_flipped_bit_in_a_size_costs_nothing(program, tmp_path, sound, damaged, stored):
    file, tables = tmp_path / "case.mat", {name: np.array(rows, float) for name, rows in TABLES.items()}
    scipy.io.savemat(
        file, {"mpc": {"version": "2", "baseMVA": 100.0, "bus_name": np.array(["a", "bb"], object), **tables}}
    )
    content = file.read_bytes()
    file.write_bytes(stored(content))
    sound_code, sound_kb = check(program, file)
    file.write_bytes(stored(content.replace(sound, damaged)))
    code, peak_kb = check(program, file)
    assert (sound_code, code) == (0, 2)
    promised(peak_kb < 2 * sound_kb, f"{peak_kb} kB against {sound_kb}")
