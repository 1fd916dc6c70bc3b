"""By every way in, a table of a model is read, named or refused."""

import json
import warnings

import numpy as np
import pytest
from deployment import Deployment
from mat_elements import matlab_table, saved, structure
from scipy.io import savemat
from scipy.sparse import csc_matrix, eye
from tiny import Network

import tieline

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
