"""Model and snapshot files that are damaged, cut off or unusual."""

import ctypes
import ctypes.util
import json
import os
import random
import struct
import subprocess
import sys
import warnings
import zlib

import numpy as np
import pytest
import scipy.io
from deployment import Deployment
from mat_elements import matlab_table, row_of_bytes, saved, structure
from open_bugs import promised
from scipy.io import savemat
from scipy.sparse import csc_matrix, eye
from tiny import Line, Network

import tieline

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
    """A damaged file is refused by name, at no more cost than a sound one."""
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


WHOLE = {
    "contingencies.csv": "id,kind,element\nTower 40,branch,12\n",
    "snapshots/1.csv": "table,element,field,value\nbus,2,pd,150\n",
}


@pytest.mark.parametrize("name", WHOLE)
def test_a_studys_file_that_has_lost_its_last_digit_is_refused(program, tmp_path, name):
    """A file that was cut off is never solved as if it were whole."""
    study = Network(lines=[Line(x=1)] * 12).write(tmp_path / "study")
    (study / name).write_text(WHOLE[name])
    program.succeed("check", study)

    (study / name).write_text(WHOLE[name][:-2])
    result = program.run("split", study, tmp_path / "federation")
    promised(result.returncode != 0, result.stdout + result.stderr)


# A MAT file of version 7.3 is read, however many of its buses have names.

BUSES = 10_000
MOST_CPU_S = 10
"""A search of the file for each name takes minutes."""
VERSION_7_3 = 0x200
CELL, TEXT, DOUBLE = (1, 21), (4, 2), (6, 9)  # matio's class and type.
HDF5_TABLES = {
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

    tables = {name.encode(): np.array(rows, float) for name, rows in HDF5_TABLES.items()}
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


# MATLAB keeps the insides of strings, tables and objects in a last variable that has no name.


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


# By every way in, a table of a model is read, named or refused.

CASE = {
    "baseMVA": 100,
    "bus": [[1, 3, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.1, 0.9], [3, 1, 100, 0, 0, 0, 1, 1, 0, 400, 1, 1.1, 0.9]],
    "gen": [[1, 100, 0, 2000, -2000, 1, 100, 1, 2000, 0]],
    "branch": [[1, 3, 0, 0.1, 0, 0, 0, 0, 0, 0, 1]],
}
ROW = np.array([[1, 3, 1, 50, 0, 0, 0, 1, 1, 0, 500, -200, 200, -200, 200, 0, 0]])


def literal(value):
    table = np.atleast_2d(value)
    cells = "; ".join(" ".join(map(repr, row)) for row in table.tolist())
    return f"{{{cells}}}" if table.dtype == object else f"[{cells}]"


def write(file, fields, beside):
    if file.suffix == ".mat":
        savemat(file, {"mpc": CASE | fields} | beside)
    else:
        named = {f"mpc.{name}": value for name, value in (CASE | fields).items()} | beside
        file.write_text("".join(f"{name} = {literal(value)};\n" for name, value in named.items()) + "end\n")


@pytest.fixture(scope="module")
def federation(program, tmp_path_factory):
    folder = tmp_path_factory.mktemp("federation")
    with Deployment(program, Network().write(folder / "study"), folder, "--replicas", 1).running() as federation:
        yield federation


def ways_in(federation, file):
    """For each, whether the file was taken, and all that was said."""
    center, replica = federation.center_folder("area-1"), federation.replicas[0]
    for words in (
        ("check", file),
        ("split", file, file.with_name("split")),
        ("init", file.with_name("own"), "--name", "a", "--id", 1, "--model", file, "--replica", "127.0.0.1:7000"),
        ("submit", center, "--model", file),
    ):
        result = federation.program.run(*words)
        yield words[0], result.returncode == 0, result.stdout + result.stderr
    with tieline.Client.from_folder(center, "admin") as client, warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        try:
            client.register_model(file)
            answer = True, " ".join(str(each.message) for each in warned)
        except tieline.Refused as refusal:
            answer = False, str(refusal)
        except ValueError as refusal:
            if "several cases" not in str(refusal):  # All else is for the center to judge.
                raise
            answer = False, str(refusal)
    yield "Python", *answer
    if file.suffix == ".m":
        answer = replica.call("POST", "/v1/models", json.dumps({"case": file.read_text()}).encode())
        yield "HTTP", answer.status == 200, json.dumps(answer.json())


@pytest.mark.parametrize("suffix", [".m", ".mat"])
@pytest.mark.parametrize(
    ("fields", "beside", "is_taken", "name"),
    [
        ({"hvdc_links": ROW}, {}, True, "hvdc_links"),
        ({"bus": [[*row, 0, 0.6, 0, 0, 0] for row in CASE["bus"]]}, {}, True, "constant power: 1, 3"),
        ({"bus": [[row[0], 3, *row[2:]] for row in CASE["bus"]]}, {}, True, "an earlier one: 3"),
        ({}, {"converters": ROW}, True, "converters"),
        ({}, {"dcline": ROW}, False, "dcline"),
        ({"dcline": ROW}, {"dcline": ROW}, True, "beside the case"),
        ({"storage": ROW.astype(object)}, {}, False, "storage"),
        ({"branch_g": np.array([[0.1]], object)}, {}, False, "branch_g"),
        ({"loads": np.array([["mill", "mine"]], object)}, {}, True, "loads"),
        ({"dcline": np.empty((0, 0), object), "gen_id": np.empty((0, 0), object)}, {}, True, ""),
    ],
)
def test_a_table_is_named_or_refused(federation, tmp_path, suffix, fields, beside, is_taken, name):
    write(file := tmp_path / f"case{suffix}", fields, beside)
    for way, was_taken, said in ways_in(federation, file):
        assert (was_taken, name in said) == (is_taken, True), f"{way}: {said}"


@pytest.mark.parametrize(
    ("name", "is_taken", "is_named"), [("A", True, False), ("ptdf", True, True), ("storage", False, True)]
)
def test_a_large_sparse_matrix_is_judged_by_its_name(federation, tmp_path, name, is_taken, is_named):
    write(file := tmp_path / "case.mat", {name: eye(2000, 20_000, format="csc")}, {})
    for way, was_taken, said in ways_in(federation, file):
        assert was_taken == is_taken, f"{way}: {said}"
        assert name in said or not is_named, f"{way}: {said}"


@pytest.mark.parametrize("tables", [CASE, {"mpc": CASE}], ids=["loose", "in a structure"])
def test_the_order_of_a_solved_case_is_not_taken_for_a_case(federation, tmp_path, tables):
    order = {table: {"status": {"on": [1.0]}} for table in ("bus", "gen", "branch")}
    savemat(file := tmp_path / "case.mat", tables | {"order": order})
    for way, was_taken, said in ways_in(federation, file):
        assert was_taken, f"{way}: {said}"


@pytest.mark.parametrize(
    ("content", "is_taken", "name"),
    [
        (saved({}) + structure("mpc", CASE | {"dcline": matlab_table()}), False, "dcline"),
        (saved({}) + structure("mpc", CASE | {"storage": matlab_table()}), False, "storage"),
        (saved({}) + structure("mpc", CASE | {"plants": matlab_table()}), True, "plants"),
        (saved({"mpc": CASE}) + matlab_table("dcline") + matlab_table("notes"), False, "dcline"),
        (saved({"mpc": CASE}) + matlab_table("plants") + matlab_table("notes"), True, "plants"),
        (saved(CASE) + matlab_table("dcline") + matlab_table("notes"), False, "dcline"),
    ],
    ids=["field", "equipment", "unknown field", "beside", "unknown beside", "loose"],
)
def test_a_matlab_object_is_not_read_as_an_empty_table(federation, tmp_path, content, is_taken, name):
    (file := tmp_path / "case.mat").write_bytes(content)
    for way, was_taken, said in ways_in(federation, file):
        assert (was_taken, name in said) == (is_taken, True), f"{way}: {said}"


@pytest.mark.parametrize("bus", [matlab_table(), {"number": [1.0, 3.0]}], ids=["object", "structure"])
def test_a_case_with_an_odd_bus_table_does_not_give_way_to_another(federation, tmp_path, bus):
    (file := tmp_path / "case.mat").write_bytes(saved({"earlier": CASE}) + structure("mpc", CASE | {"bus": bus}))
    for way, was_taken, said in ways_in(federation, file):
        assert (was_taken, "several cases" in said) == (False, True), f"{way}: {said}"


@pytest.mark.parametrize(
    ("fields", "beside", "name"),
    [
        ({}, {"Ybus": eye(20_000, format="csc")}, "Ybus"),
        ({"matrices": np.array([eye(20_000, format="csc"), "a"], object)}, {}, "matrices"),
        ({"ptdf": np.full((1000, 8000), 1 / 3)}, {}, "ptdf"),
        ({"notes": {}}, {}, "notes"),
    ],
    ids=["sparse beside", "sparse in a cell", "wide", "empty structure"],
)
def test_what_is_no_table_is_named_and_passed_over(federation, tmp_path, fields, beside, name):
    write(file := tmp_path / "case.mat", fields, beside)
    for way, was_taken, said in ways_in(federation, file):
        assert (was_taken, name in said) == (True, True), f"{way}: {said}"


def test_the_python_client_takes_a_table_that_is_stored_as_sparse(federation, tmp_path):
    write(full := tmp_path / "full.mat", {}, {})
    write(sparse := tmp_path / "sparse.mat", {"branch": csc_matrix(CASE["branch"])}, {})
    with tieline.Client.from_folder(federation.center_folder("area-1"), "admin") as client:
        assert client.register_model(sparse) == client.register_model(full)


def test_up_names_what_it_passes_over(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
    model = federation.center_folder("area-1") / "model.m"
    model.write_text(model.read_text() + f"mpc.hvdc_links = {literal(ROW)};\n")
    try:
        assert "hvdc_links" in program.run("up", federation.folder).stderr
    finally:
        program.succeed("down", federation.folder)


@pytest.mark.parametrize("option", ["--snapshot", "--contingencies"])
def test_a_file_whose_name_is_empty_is_not_skipped(program, tmp_path, option):
    write(file := tmp_path / "case.m", {}, {})
    result = program.run("check", file, option, "")
    assert (result.returncode, "must not be empty" in result.stderr) == (2, True)
