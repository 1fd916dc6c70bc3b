"""The machines of one CGMES generating unit share its range in every state."""

from dataclasses import replace

import pytest
from cgmes_case import packed, valley
from founding import founded, submitted
from importing import imported
from studying import HEADER
from test_idle_equipment import studied
from test_switched_bays import assert_studies_equal_exports, powers

from harness.case import read_case


def plant(is_open, first_mw=100, pmax=1000):
    case = valley().place("Bay", beside="Glen", busbar=False).switch("Feeder", "Glen", "Bay", is_open)
    return packed(
        case.unit("First", "Glen", first_mw, pmax, plant="Gas").unit("Second", "Bay", 100, pmax, plant="Gas").files()
    )


@pytest.mark.parametrize(("runs", "expected"), [(True, [170, 30]), (False, [200])])
def test_the_running_machines_of_one_unit_share_its_range(program, tmp_path, runs, expected):
    case = valley().unit("A", "Glen", 150, 200, plant="Block").unit("B", "Glen", 10, 200, plant="Block")
    content = packed((case if runs else case.disconnect("B-1")).files())
    with imported(program, tmp_path / "export", content, "--areas", 1) as federation:
        token = (federation.folder / "centers/area-1/keys/admin.token").read_text().strip()
        admin = replace(federation.replicas[0], token=token)
        (solved := tmp_path / "solved.m").write_text(admin.get("/v1/solutions/1/case")["case"])
    units = read_case(solved).gen
    assert list(units["pmax"][units["status"] > 0]) == [1000, *expected]


@pytest.mark.parametrize("first_mw", [100, 30])
def test_a_study_that_switches_a_machine_divides_the_range_anew(program, tmp_path, first_mw):
    assert_studies_equal_exports(program, tmp_path, "Feeder", [plant(True, first_mw), plant(False, first_mw)])


def test_a_stated_limit_prevails(program, tmp_path):
    with imported(program, tmp_path / "export", plant(False), "--areas", 1) as federation:
        found = powers(studied(federation.replicas[0], changes=HEADER + "gen,Second,pmin,95\n"))
    assert found["Second"][0] == pytest.approx(95, abs=0.01)
    assert found["First"][0] < 90


def test_only_another_range_is_a_new_model(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(plant(False))
    exports = plant(False), plant(True, 150), plant(True, 150, pmax=400)
    with founded(program, tmp_path, {"solo": first}) as centers:
        models = [submitted(centers["solo"][1].take(f"{cycle}.zip", each))[1] for cycle, each in enumerate(exports, 1)]
    assert models[0] == models[1] != models[2]
