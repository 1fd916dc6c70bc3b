"""Registering models: files that were cut off, files in other forms, and what the answer tells."""

import json
import signal
import subprocess

import numpy as np
import pytest
from scipy.io import savemat
from steps import publish
from tiny import Line, Network, Unit

import tieline
from harness.federation import split

CHANGE_TABLE = "define_constants;\nchgtab = [\n 5 0 CT_TBRCH 2 BR_STATUS CT_REP 0;\n];\n"
BUSES = [[1, 3, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.1, 0.9], [2, 1, 100, 0, 0, 0, 2, 1, 0, 400, 1, 1.1, 0.9]]
UNITS = [[1, 100, 0, 2000, -2000, 1, 100, 1, 2000, 0]]


@pytest.fixture
def federation(program, tmp_path):
    network = Network(lines=[Line(), Line()], outages=["branch-1", "branch-2", "generator-1"])
    with split(program, network.write(tmp_path / "study"), tmp_path / "federation").running() as started:
        yield started


@pytest.fixture
def center(federation):
    return federation.folder / "centers/area-1"


@pytest.fixture
def admin(center):
    with tieline.Client.from_folder(center, "admin") as client:
        yield client


def written(file, text):
    file.write_text(text)
    return file


def test_a_list_that_was_cut_off_is_refused_until_it_is_closed(program, center, admin, tmp_path):
    [first] = admin.status()["model_versions"]
    rows = (center / "contingencies.csv").read_text().splitlines(keepends=True)
    for kept in range(1, len(rows)):
        cut = written(tmp_path / "cut.csv", "".join(rows[:kept]))
        with pytest.raises(tieline.Refused, match="may be cut off"):
            admin.register_model(center / "model.m", cut)
    assert admin.status()["model_versions"] == [first]

    saved = admin.register_model(center / "model.m", written(cut, "".join(rows[:3]) + "end,,\n"))
    assert (saved.new, saved.compared_with) == (True, first)
    assert saved.tables.loc["outages"].to_dict() == {"rows": 2, "added": 0, "removed": 1, "changed": 0}
    assert saved.tables["rows"].tolist() == [1, 1, 0, 2, 0, 2]
    again = "submit", center, "--model", center / "model.m", "--contingencies", center / "contingencies.csv"
    assert ["outages", "3", "1", "0", "0"] in [line.split() for line in program.succeed(*again).splitlines()]
    repeated = json.loads(program.succeed(*again, "--json"))
    assert (repeated["new"], repeated["compared_with"]) == (False, first)


def test_the_list_of_the_latest_solution_is_in_force_too(federation, center, admin, tmp_path):
    publish(federation, 1)
    admin.register_model(center / "model.m", written(tmp_path / "contab.m", CHANGE_TABLE))
    with pytest.raises(tieline.Refused, match="only the beginning"):
        admin.register_model(center / "model.m", written(tmp_path / "cut.csv", "id,kind,element\nbranch-1,branch,1\n"))


def test_a_case_cut_before_its_ties_is_refused(center, admin, tmp_path):
    model = (center / "model.m").read_text()
    start = model.index("% TIE_ID")
    without_ties = model[:start] + model[model.index("];", start) + 2 :]
    with pytest.raises(tieline.Refused, match=r"lacks mpc\.tie"):
        admin.register_model(written(tmp_path / "cut.m", without_ties))
    saved = admin.register_model(written(tmp_path / "meant.m", without_ties + "end\n"))
    assert saved.tables.loc["ties", "removed"] == 2


def test_a_mat_file_is_the_same_model_by_every_way_in(program, center, admin, tmp_path):
    ties = [[tie, tie, 2, 1, 1, 400, 0, 0.1, 0, 0, 0, 0, 0, 0, 1] for tie in (1, 2)]
    case = {"version": "2", "baseMVA": 100, "bus": BUSES[:1], "gen": UNITS, "branch": [], "tie": ties}
    savemat(tmp_path / "model.mat", {"mpc": case | {"internal": {"x": 1}}}, do_compression=True)
    saved = admin.register_model(tmp_path / "model.mat", center / "contingencies.csv")
    assert not saved.new
    files = "--model", tmp_path / "model.mat", "--contingencies", written(tmp_path / "contab.m", CHANGE_TABLE)
    submitted = json.loads(program.succeed("submit", center, *files, "--json"))["model_version"]
    program.succeed("init", tmp_path / "own", "--name", "own", "--id", 1, *files, "--replica", "127.0.0.1:7000")
    own = tmp_path / "own/centers/own"
    assert admin.register_model(own / "model.m", own / "contingencies.csv") == submitted
    (tmp_path / "list.xlsx").write_bytes(b"PK\3\4\0\xff xl/workbook.xml")
    with pytest.raises(tieline.Refused, match="Excel"):
        admin.register_model(center / "model.m", tmp_path / "list.xlsx")
    assert "Excel" in program.run("submit", center, *files[:3], tmp_path / "list.xlsx").stderr


@pytest.mark.parametrize(
    "field",
    [{"storage": {"bus": 1}}, {"dcline": np.ones((1, 17), object)}, {"dcline": np.ones((1, 17, 2))}, {"version": "1"}],
)
def test_the_python_client_refuses_the_mat_files_that_the_command_does(program, center, admin, tmp_path, field):
    case = {"baseMVA": 100, "bus": BUSES[:1], "gen": UNITS, "branch": [], "tie": []}
    savemat(tmp_path / "model.mat", {"mpc": case | field})
    [name] = field
    with pytest.raises(tieline.Refused, match=name):
        admin.register_model(tmp_path / "model.mat")
    assert name in program.run("submit", center, "--model", tmp_path / "model.mat").stderr


def test_a_mat_file_is_read_by_a_program_that_inherits_an_ignored_sigchld(program, tmp_path):
    lines = [[1, 2, 0, 0.1, 0, 0, 0, 0, 0, 0, 1]]
    savemat(tmp_path / "case.mat", {"baseMVA": 100, "bus": BUSES, "gen": UNITS, "branch": lines})
    subprocess.run(["env", "--ignore-signal=CHLD", program.path, "check", tmp_path / "case.mat"], check=True)


def test_a_running_replay_takes_up_a_new_model(program, federation):
    words = [program.path, "replay", federation.folder, "--count", "3", "--period", "2", "--json"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as replay:
        replay.stdout.readline()
        replay.send_signal(signal.SIGSTOP)
        version = federation.load_another_model("area-1")
        replay.send_signal(signal.SIGCONT)
        assert replay.wait() == 0
    assert federation.replicas[0].get("/v1/solutions/3")["solution"]["areas"][0]["model_version"] == version


def test_a_study_may_be_a_mat_file_with_a_change_table(program, tmp_path):
    (tmp_path / "study").mkdir()
    lines = [[1, 2, 0, 0.1, 0, 0, 0, 0, 0, 0, 1]] * 2
    savemat(tmp_path / "study/case.mat", {"baseMVA": 100, "bus": BUSES, "gen": UNITS, "branch": lines})
    options = "--contingencies", written(tmp_path / "contab.m", CHANGE_TABLE)
    with split(program, tmp_path / "study", tmp_path / "federation", *options).running() as federation:
        assert publish(federation, 1).areas_after("5")[1]["buses"][0]["vm_pu"] == pytest.approx(0.994936, abs=1e-5)


def test_limits_are_checked_by_the_federations_own_rules(program, tmp_path):
    study = Network(units=[Unit(1, 100, qmin=50, qmax=-50)]).write(tmp_path / "study")
    assert "QMIN is above QMAX" in program.run("split", study, tmp_path / "federation").stderr
    assert "QMIN is above QMAX" in program.run("check", study).stderr
    program.succeed("check", study, "--no-q-limits")
    with split(program, study, tmp_path / "federation", "--no-q-limits").running() as federation:
        program.succeed("check", federation.folder / "centers/area-1")
        assert publish(federation, 1).areas[0]["generators"][0]["q_mvar"] == pytest.approx(10.1021, abs=1e-3)
