"""`tieline split` and `tieline check`, run as a user runs them."""

import subprocess
import tomllib
from pathlib import Path

import pytest

PROGRAM = Path(__file__).parents[2] / "build/bin/tieline"
CASE = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
  1 3 0  0 0 0 1 1 0 400 1 1.1 0.9;
  2 1 60 0 0 0 1 1 0 400 1 1.1 0.9;
  7 1 40 5 0 0 5 1 0 400 1 1.1 0.9;
];
mpc.gen = [1 100 0 99 -99 1 100 1 300 0];
mpc.branch = [
  1 2 0 0.1 0 200 0 0 0 0 1;
  2 7 0 0.1 0 200 0 0 0 0 1;
];
"""
HEADER = "table,element,field,value\n"


def tieline(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=120, check=False)


def contents(folder: Path) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


@pytest.fixture
def study(tmp_path: Path) -> Path:
    folder = tmp_path / "study"
    (folder / "snapshots").mkdir(parents=True)
    (folder / "case.m").write_text(CASE)
    (folder / "contingencies.csv").write_text("id,kind,element\nborder,branch,2\n")
    (folder / "snapshots/3.csv").write_text(HEADER + "bus,7,pd,41.5\nbranch,2,rate_a,150\nbranch,2,tap,1.1\n")
    return folder


@pytest.fixture
def federation(tmp_path: Path) -> Path:
    return tmp_path / "federation"


def test_each_center_gets_only_its_own_part(study: Path, federation: Path) -> None:
    assert tieline("split", study, federation).returncode == 0
    assert sorted(path.name for path in federation.iterdir()) == ["centers", "federation.toml"]
    first, second = federation / "centers/area-1", federation / "centers/area-5"
    assert (first / "contingencies.csv").read_text() == "id,kind,element\nborder,branch,2\n"
    assert (second / "contingencies.csv").read_text() == "id,kind,element\nend,,\n"
    expected = HEADER + "bus,7,pd,41.5\nbus,7,qd,5\nbranch,2,rate_a,150\nend,,,\n"
    assert (second / "snapshots/3.csv").read_text() == expected
    assert "1 buses, 0 generators, 0 branches, 1 ties" in tieline("check", second).stdout
    assert second.stat().st_mode & 0o077 == 0


def test_options_reach_the_federation(study: Path, federation: Path) -> None:
    hosts = study / "hosts.txt"
    hosts.write_text("north.example\nsouth.example\n")
    options = "--replicas 1 --areas 3 --contingencies all --slack reference --no-q-limits --deadline 2.5"
    assert tieline("split", study, federation, *options.split(), "--base-port", 10000, "--hosts", hosts).returncode == 0
    written = tomllib.loads((federation / "federation.toml").read_text())
    assert written["settings"].items() >= {"slack": "reference", "q_limits": False, "deadline_s": 2.5}.items()
    addresses = [center["replicas"] for center in written["centers"]]
    assert addresses == [["north.example:10000"], ["south.example:10002"], ["north.example:10004"]]
    rows = [row for file in federation.glob("centers/*/contingencies.csv") for row in file.read_text().split()[1:]]
    assert sorted(rows) == ["branch-1,branch,1", "branch-2,branch,2", "end,,", "generator-1,generator,1"]


def test_a_case_alone_becomes_one_snapshot(study: Path, federation: Path) -> None:
    assert tieline("split", study / "case.m", federation).returncode == 0
    assert (federation / "centers/area-5/snapshots/1.csv").read_text() == HEADER + "bus,7,pd,40\nbus,7,qd,5\nend,,,\n"


def test_a_bad_last_snapshot_leaves_nothing(study: Path, federation: Path) -> None:
    (study / "snapshots/9.csv").write_text(HEADER + "bus,8,pd,1\n")
    result = tieline("split", study, federation)
    assert result.returncode == 2
    assert "9.csv, line 2: the model has no bus 8" in result.stderr
    assert not federation.exists()


def test_a_federation_is_never_replaced(study: Path, federation: Path) -> None:
    assert tieline("split", study, federation).returncode == 0
    before = contents(federation)
    result = tieline("split", study, federation, "--areas", 3)
    assert result.returncode == 2
    assert "holds a federation already" in result.stderr
    assert contents(federation) == before


@pytest.mark.parametrize(
    ("name", "cause"), [("monday.csv", "must be a positive whole number"), ("03.csv", "are both snapshot 3")]
)
def test_a_misnamed_snapshot_is_not_skipped(study: Path, federation: Path, name: str, cause: str) -> None:
    (study / "snapshots" / name).write_text(HEADER)
    assert cause in tieline("split", study, federation).stderr


def test_a_folder_of_snapshots_is_read_whatever_its_capitals(study: Path, federation: Path) -> None:
    (study / "snapshots/9.csv").write_text(HEADER + "bus,2,pd,77.5\n")
    (study / "snapshots").rename(study / "Snapshots")
    assert tieline("split", study, federation).returncode == 0
    assert "bus,2,pd,77.5" in (federation / "centers/area-1/snapshots/9.csv").read_text()


@pytest.mark.parametrize("name", ["contingencies.csv.txt", "Contingencies.xlsx", "snapshots/9.txt"])
def test_a_file_with_another_extension_is_not_skipped(study: Path, federation: Path, name: str) -> None:
    (study / "contingencies.csv").unlink(missing_ok=True)
    (study / name).write_text(HEADER)
    for result in (tieline("check", study), tieline("split", study, federation)):
        assert result.returncode == 2
        assert name in result.stderr


def test_a_typed_file_that_can_mean_only_one_thing_needs_no_last_line_end(study: Path, federation: Path) -> None:
    (study / "contingencies.csv").write_text("id,kind,element\nborder,branch,2")
    (study / "snapshots/3.csv").write_text(HEADER + "branch,2,status,0")
    for spare in ("contingencies.xlsx", "snapshots/3.csv.bak", "snapshots/README.txt"):
        (study / spare).write_text("")
    for result in (tieline("check", study), tieline("split", study, federation)):
        assert (result.returncode, result.stderr) == (0, "")


def test_check_names_every_bad_file(study: Path, federation: Path) -> None:
    assert tieline("check", study).returncode == 0
    assert tieline("split", study, federation).returncode == 0
    center = federation / "centers/area-5"
    (center / "contingencies.csv").write_text("id,kind,element\nforeign,branch,1\n")
    (center / "snapshots/4.csv").write_text(HEADER + "end,,,\n")
    result = tieline("check", center)
    assert result.returncode == 2
    assert "line 2: the model has no branch 1" in result.stderr
    assert "4.csv: the file lacks pd of bus 7, qd of bus 7" in result.stderr
    assert tieline("check", center / "model.m", "--snapshot", center / "snapshots/4.csv", "--partial").returncode == 0


def test_a_loop_whose_reactances_cancel_is_refused_by_name(study: Path, federation: Path) -> None:
    (study / "case.m").write_text(CASE.replace("1;\n];\n", "1;\n  1 7 0 -0.195 0 0 0 0 0 0 1;\n];\n"))
    for result in (tieline("check", study), tieline("split", study, federation)):
        assert result.returncode == 2
        assert "the reactances of branches 1, 2, 3 cancel" in result.stderr
    assert not federation.exists()
