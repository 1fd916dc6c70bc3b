"""The checker on islands, a DC line and a tie open at one end: it takes true answers and refuses forged ones."""

from copy import deepcopy
from dataclasses import replace

import numpy as np
import pytest
from tiny import Bus, Line, Network, Unit

from harness.case import COLUMNS, PV, REFERENCE, read_case, single_outages, write_case
from harness.checker import Assessment, check_assessment
from harness.federation import split
from harness.physics import Rules, WrongAnswer, checked_state
from harness.verdicts import check_islands, check_outage_verdicts

OPEN_TIE = 2


@pytest.fixture(scope="module")
def published(program, tmp_path_factory):
    """Buses 1, 2 and 6 are one island, 3 and 4 another, and 5 is dark. A DC line leads from bus 6 to bus 4."""
    folder = tmp_path_factory.mktemp("rules")
    Network(
        [Bus(1, REFERENCE), Bus(2, pd=100), Bus(2, PV, va=10), Bus(3, pd=60), Bus(3, pd=5), Bus(1)],
        [Unit(1), Unit(3, 30), Unit(5, 5, status=0)],
        [Line(), Line(b=0.3), Line(3, 4), Line(1, 6, x=0)],
    ).write(folder / "study")
    line = [6, 4, 1, 20, 0, 0, 0, 1, 1.01, -99, 99, -9, 9, -30, 30, 1, 0.02]
    dcline = dict(zip(COLUMNS["dcline"], np.array([line], float).T, strict=True))
    case = replace(read_case(folder / "study/case.m"), dcline=dcline)
    write_case(case, folder / "study/case.m")
    (folder / "study/contingencies.csv").unlink(missing_ok=True)
    with split(program, folder / "study", folder / "federation", "--replicas=1").running() as federation:
        files = federation.snapshot_files(1)
        files["area-2"] = files["area-2"].replace(b"end,", f"branch,{OPEN_TIE},status,0\nend,".encode())
        assert federation.publish(1, files).outcome["state"] == "published"
        stated = case.with_centers({int(name[-1]): file.decode() for name, file in files.items()})
        yield stated, Assessment(federation.one_per_center(), 1)


def test_true_answers_pass(published):
    case, assessment = published
    assert {"dcline-1", "branch-4"} <= set(assessment.solved())
    base = check_assessment(assessment, case, single_outages(case), Rules(), assessment.solved())
    assert base.live.tolist() == [True, True, True, True, False, True]


def test_the_charging_of_half_the_line_is_refused(published):
    case, assessment = published
    halved = replace(case, branch=case.branch | {"b": case.branch["b"] / 2})
    with pytest.raises(WrongAnswer, match="does not balance"):
        checked_state(halved, assessment.areas, Rules())


def test_an_inverter_that_outlives_its_rectifier_is_refused(published):
    case, assessment = published
    base, areas = checked_state(case, assessment.areas, Rules()), assessment.areas_after("branch-4")
    with pytest.raises(WrongAnswer, match="stopped units produce"):
        checked_state(
            case.without([("branch", 4)]), [*areas[:1], *_second_island_of(assessment.areas, areas)], Rules(), base
        )


def _second_island_of(before, after):
    """The answers of areas 2 and 3, with the second island as it was before the outage."""
    second = deepcopy(after[1]) | {"generators": before[1]["generators"]}
    second["buses"][1] = before[1]["buses"][1]
    return second, before[2]


def test_a_hidden_island_is_refused(published):
    case, assessment = published
    base, centers = checked_state(case, assessment.areas, Rules()), ["area-1", "area-2", "area-3"]
    with pytest.raises(WrongAnswer, match="the islands are not"):
        check_islands([{"centers": centers, "status": "solved"}], base, centers)


@pytest.mark.parametrize(
    ("name", "forged", "complaint"),
    [
        ("generator-3", {"status": "no_solution", "reason": "undetermined"}, "idle equipment"),
        ("branch-1", {"status": "no_solution", "reason": "collapse", "margin": None}, "margin does not fit"),
        ("branch-1", {"status": "no_solution", "reason": "late"}, "reason does not fit"),
    ],
)
def test_a_forged_verdict_is_refused(published, name, forged, complaint):
    case, assessment = published
    entries = assessment.outages | {name: assessment.outages[name] | forged}
    with pytest.raises(WrongAnswer, match=complaint):
        check_outage_verdicts(entries, case, single_outages(case), checked_state(case, assessment.areas, Rules()))


def test_a_verdict_in_an_unsolved_island_is_refused(published):
    case, assessment = published
    base = checked_state(case, assessment.areas, Rules())
    unsolved = replace(base, voltage=np.where(np.isin(case.bus["number"], (3, 4)), 0, base.voltage))
    with pytest.raises(WrongAnswer, match=r"in an unsolved island have a verdict: .*branch-3"):
        check_outage_verdicts(assessment.outages, case, single_outages(case), unsolved)
