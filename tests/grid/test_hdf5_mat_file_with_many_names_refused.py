"""A MAT file of version 7.3 is read, however many of its buses have names."""

import ctypes
import ctypes.util
import os

import numpy as np
import pytest
from open_bugs import promised

BUSES = 10_000
MOST_CPU_S = 10
"""A search of the file for each name takes minutes."""
VERSION_7_3 = 0x200
CELL, TEXT, DOUBLE = (1, 21), (4, 2), (6, 9)  # matio's class and type.
TABLES = {
    "baseMVA": [[100]],
    "bus": [[bus, 3 if bus == 1 else 1, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.1, 0.9] for bus in range(1, BUSES + 1)],
    "gen": [[1, 0, 0, 99, -99, 1, 100, 1, 200, 0]],
    "branch": [[bus, bus + 1, 0, 0.1, 0, 0, 0, 0, 0, 0, 1] for bus in range(1, BUSES)],
}


def write_case(file, names, in_structures):
    """SciPy does not write this version."""
    matio = ctypes.CDLL(ctypes.util.find_library("matio"))
    matio.Mat_CreateVer.restype = matio.Mat_VarCreate.restype = matio.Mat_VarCreateStruct.restype = ctypes.c_void_p

    def variable(name, kind, shape, cells):
        return ctypes.c_void_p(matio.Mat_VarCreate(name, *kind, 2, (ctypes.c_size_t * 2)(*shape), cells, 0))

    def cell(name):
        text = variable(None, TEXT, (1, len(name)), name)
        if not in_structures:
            return text
        fields = (ctypes.c_char_p * 1)(b"name")
        structure = ctypes.c_void_p(matio.Mat_VarCreateStruct(None, 2, (ctypes.c_size_t * 2)(1, 1), fields, 1))
        matio.Mat_VarSetStructFieldByName(structure, b"name", ctypes.c_size_t(0), text)
        return structure

    tables = {name.encode(): np.array(rows, float) for name, rows in TABLES.items()}
    variables = [variable(name, DOUBLE, table.shape, table.tobytes("F")) for name, table in tables.items()]
    cells = (ctypes.c_void_p * len(names))(*map(cell, names))
    variables.append(variable(b"bus_name", CELL, (len(names), 1), cells))
    written = ctypes.c_void_p(matio.Mat_CreateVer(bytes(file), None, VERSION_7_3))
    for each in variables:
        assert matio.Mat_VarWrite(written, each, 0) == 0
        matio.Mat_VarFree(each)
    assert matio.Mat_Close(written) == 0
    return file


def cpu_of_children_s():
    times = os.times()
    return times.children_user + times.children_system


@pytest.mark.parametrize("in_structures", [False, True])
def test_the_names_of_ten_thousand_buses_are_read_quickly(program, tmp_path, in_structures):
    names = [b"bus %d" % bus for bus in range(BUSES)]
    with_few = program.succeed("check", write_case(tmp_path / "few.mat", names[:10], in_structures))
    before_s = cpu_of_children_s()
    result = program.run("check", write_case(tmp_path / "all.mat", names, in_structures))
    spent_s = cpu_of_children_s() - before_s
    promised(result.returncode == 0, result.stderr)
    promised(spent_s < MOST_CPU_S, f"it took {spent_s:.0f} CPU-s")
    too_few = "  bus_name is passed over, since it is not a list of one text for each bus\n"
    assert too_few in with_few
    assert result.stdout == with_few.replace("few.mat", "all.mat").replace(too_few, too_few if in_structures else "")


def test_a_mat_file_gives_its_buses_their_names(program, tmp_path):
    case = write_case(tmp_path / "case.mat", [b"bus %d" % bus for bus in range(BUSES)], in_structures=False)
    program.succeed("split", case, tmp_path / "federation", "--contingencies", "none")
    assert "\t'bus 9999';\n};" in (tmp_path / "federation/centers/area-1/model.m").read_text()
