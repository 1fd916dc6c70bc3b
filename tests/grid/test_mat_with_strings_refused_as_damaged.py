"""MATLAB keeps the insides of strings, tables and objects in a last variable that has no name."""

import random
import struct
import zlib

import numpy as np
import pytest
from mat_elements import row_of_bytes, saved
from scipy.io import savemat
from test_damaged_mat_file_takes_much_memory import COMPRESSED, TABLES


def nameless_variable(seed):
    """Whether matio can read it depends on how its bytes happen to be compressed."""
    draw = random.Random(seed)
    content = "".join(draw.choices("abcdefghij \0\0\0", k=draw.randrange(200, 2000))).encode("utf-16-le")
    packed = zlib.compress(row_of_bytes(content))
    return struct.pack("<2I", COMPRESSED, len(packed)) + packed


@pytest.fixture
def case(tmp_path):
    file, tables = tmp_path / "case.mat", {name: np.array(rows, float) for name, rows in TABLES.items()}
    savemat(file, {"mpc": {"version": "2", "baseMVA": 100.0, **tables}}, do_compression=True)
    return file


def test_it_changes_nothing(program, case):
    plain, clean = case.read_bytes(), program.run("check", case)
    for seed in range(60):
        case.write_bytes(plain + nameless_variable(seed))
        result = program.run("check", case)
        assert (result.returncode, result.stdout, result.stderr) == (0, clean.stdout, clean.stderr), seed


def test_a_file_that_is_cut_off_inside_it_is_refused(program, case):
    case.write_bytes(case.read_bytes() + nameless_variable(0)[:-20])
    result = program.run("check", case)
    assert (result.returncode, "cut off or damaged" in result.stderr) == (2, True)


def test_a_last_table_that_has_lost_its_name_is_not_taken_for_it(program, case):
    tables = {"baseMVA": 100.0} | {name: np.array(rows, float) for name, rows in TABLES.items()}
    before, whole = saved(tables), saved(tables | {"dcline": np.ones((1, 17))})
    case.write_bytes(whole[: len(before) + 24].ljust(len(whole), b"\0"))
    result = program.run("check", case)
    assert (result.returncode, "cut off or damaged" in result.stderr) == (2, True)
