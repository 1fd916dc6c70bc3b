"""Taps and shunts that a power flow has moved, or has left between two steps."""

import subprocess
from pathlib import Path

import pytest
from assessing import study_of
from cgmes_case import of, packed, valley
from founding import founded, submitted
from importing import areas, published
from open_bugs import open_bug, promised
from raw_records import changed, network, raw

TOWN = network(
    bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230"],
    load=["ibus=2 pl=150 ql=110"],
    generator=["ibus=1 pg=150 pt=900 pb=0 qt=900 qb=-900"],
    acline=["ibus=1 jbus=2 ckt='1' xpu=0.12", "ibus=1 jbus=2 ckt='2' xpu=0.12"],
)


@pytest.fixture
def stepped(program, read, tmp_path):
    """The model of an export whose tap began at 10, and the position that its power flow reached."""
    command = [program.importers_python, Path(__file__).with_name("write_solved_steps.py"), tmp_path / "grid.xiidm"]
    reached = int(subprocess.run(command, check=True, capture_output=True).stdout.split()[-1])
    assert reached != 10
    return read((tmp_path / "grid.xiidm").read_bytes(), own=True), reached


def test_a_tap_that_iidm_has_solved_elsewhere_is_listed(stepped):
    assert stepped[0].lists("solved", "Bank")


def test_a_shunt_that_the_sv_has_elsewhere_is_listed(read):
    def with_sections(count):
        values = of("SvShuntCompensatorSections", ShuntCompensator="#Cap", sections=count)
        return read(valley().shunt("Cap", "Glen", 50).add("SvShuntCompensatorSections", "Now", values, part="SV"))

    assert with_sections(2).lists("solved", "Cap") and not with_sections(1).lists("solved", "Cap")


@open_bug("solved-tap-positions-are-passed-over")
def test_a_tap_stands_where_the_export_has_solved_it(stepped):
    model, reached = stepped
    promised(int(model.row("tap", "Bank ratio")["position"]) == reached, "it stands where its power flow began")


def settled_after_one_line(program, folder, case):
    folder.mkdir()
    with published(program, study_of(program, folder, case), "--settle", "--areas", 1) as federation:
        [base] = areas(federation)
        key = next(row["key"] for row in base["contingencies"] if row["id"].startswith("L-1-2-2"))
        return federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}&stage=settled")


@open_bug("shunt-between-steps-settles-past-its-rating")
def test_a_shunt_between_steps_settles_within_its_rating(program, tmp_path):
    def settled_pu(mvar):
        case = TOWN | network(swshunt=[f"ibus=2 modsw=2 vswhi=1 vswlo=1 binit={mvar} n1=1 b1=100"])
        return settled_after_one_line(program, tmp_path / str(mvar), case)["buses"][1]["vm_pu"]

    promised(settled_pu(45) == pytest.approx(settled_pu(100), abs=1e-4), "it gives more than its one block")


def test_a_bank_that_is_off_takes_no_step_down(program, tmp_path):
    case = changed(TOWN, "load", "pl=20 ql=-40") | network(swshunt=["ibus=2 modsw=1 vswhi=1.03 vswlo=0.98 n1=2 b1=20"])
    area = settled_after_one_line(program, tmp_path / "case", case)
    assert area["buses"][1]["vm_pu"] > 1.03 and not area["moves"]


def models_of(program, folder, suffix, exports):
    (first := folder / f"first.{suffix}").write_bytes(exports[0])
    with founded(program, folder, {"solo": first}) as centers:
        said = [centers["solo"][1].take(f"{cycle}.{suffix}", each) for cycle, each in enumerate(exports, 1)]
    return {submitted(line)[1] for line in said}


@open_bug("phase-shifter-between-steps-registers-a-model-each-cycle")
def test_an_angle_between_steps_needs_no_new_model(program, tmp_path):
    shifter = "ibus=1 jbus=2 ckt='P' x1_2=0.1 windv1=1 windv2=1 cod1=3 rma1=32 rmi1=-32 vma1=60 vmi1=40 ntp1=33"
    exports = [raw(TOWN | network(transformer=[f"{shifter} ang1={angle}"])) for angle in (1.31, 1.47)]
    promised(len(models_of(program, tmp_path, "raw", exports)) == 1, "each angle has its own model")


@open_bug("estimators-mismatches-register-a-model-each-cycle")
def test_an_estimators_mismatch_needs_no_new_model(program, tmp_path):
    values = of("SvInjection", TopologicalNode="#Glen", pInjection=0.1, qInjection=0)
    cases = [valley(2, nodes=False).add("SvInjection", name, values, part="SV") for name in ("First", "Second")]
    promised(
        len(models_of(program, tmp_path, "zip", [packed(each.files()) for each in cases])) == 1, "each has its own"
    )
