"""What an area's answers say of odd units, dark parts and collapses, on networks that can be solved by hand."""

import re
import sys

import pytest
from pytest import approx
from steps import publish
from tiny import Bus, Line, Network, Unit

from harness.case import REFERENCE
from harness.federation import split

PV = 2


def keys_of(assessment):
    return {name: outage["key"] for name, outage in assessment.outages.items()}


def view(federation, center, query):
    return federation.centers[center][0].get(f"/v1/solutions/1/area?{query}")


@pytest.mark.parametrize("limit", [1e16, 1e20, sys.float_info.max])
def test_a_huge_number_is_no_reactive_limit(start, limit):
    federation = start(Network(units=[Unit(1, 100, qmin=-limit, qmax=limit)]), "--replicas", 1)
    assert publish(federation, 1).areas[0]["generators"][0]["q_mvar"] == approx(10.1021, abs=1e-3)


@pytest.mark.parametrize("limit", [3.4e38, 1e42, sys.float_info.max])
def test_units_with_a_huge_pmax_take_all_of_the_slack(start, limit):
    units = [*[Unit(1, 0.1, pmax=limit)] * 200, Unit(1, 50, pmax=500)]
    federation = start(Network(units=units, lines=[Line(), Line()], outages=["generator-201"]), "--replicas", 1)
    assessment = publish(federation, 1)
    assert [unit["p_mw"] for unit in assessment.areas[0]["generators"]] == approx([0.25] * 200 + [50], abs=1e-3)
    after = assessment.areas_after("generator-201")[0]["generators"]
    assert [unit["p_mw"] for unit in after] == approx([0.5] * 200 + [0], abs=1e-3)


def test_short_lines_share_a_load_of_shunts_by_their_impedances(start):
    buses = [Bus(1, REFERENCE), Bus(1, gs=400), Bus(2)]
    lines = [Line(1, 2, x=2e-4), Line(1, 2, x=8e-4), Line(2, 3)]
    area = publish(start(Network(buses, [Unit(1, 0)], lines), "--replicas", 1), 1).areas[0]
    assert [branch["p_from_mw"] for branch in area["branches"]] == approx([320, 80], abs=0.01)


def test_what_units_drew_is_lost_load_and_what_they_made_is_lost_generation(start):
    buses = [Bus(1, REFERENCE), Bus(2, pd=100), Bus(2, pd=3)]
    units = [Unit(1, 118), Unit(3, -40), Unit(3, 25), Unit(3, 9, status=0)]
    federation = start(Network(buses, units, [Line(), Line(2, 3)], ["branch-2"]), "--replicas", 1)
    assessment = publish(federation, 1)
    after = assessment.areas_after("branch-2")[1]
    for told in (*assessment.areas[1]["losses"], *after["losses"], after):
        assert (told["lost_load_mw"], told["lost_generation_mw"]) == approx((43, 25))
    assert len(assessment.areas[1]["losses"]) == 1


@pytest.mark.parametrize("tie", [Line(1, 2, x=0.03), Line(2, 1, x=0.03)])
def test_a_collapse_lists_no_losses_and_has_one_share_whoever_owns_it(start, tie):
    buses = [Bus(1, REFERENCE, pd=10), Bus(2, pd=300, qd=30), Bus(2, PV), Bus(2, pd=7)]
    lines = [tie, Line(2, 3, x=0.25), Line(1, 4, x=0.05)]
    federation = start(Network(buses, [Unit(1, 220), Unit(3, 100)], lines, ["branch-1"]), "--replicas", 1)
    assessment = publish(federation, 1)
    assert assessment.outages["branch-1"]["reason"] == "collapse"
    assert [area["losses"] for area in assessment.areas] == [[], []]
    query = f"contingency={keys_of(assessment)['branch-1']}&last_state=true"
    [share] = {view(federation, center, query)["share"] for center in federation.centers}
    assert share == approx(assessment.outages["branch-1"]["margin"], abs=0.08)


@pytest.fixture
def collapsing(start):
    """Either line to bus 2 or 3 collapses when it is lost. Area 3 is an island of its own."""
    buses = [Bus(1, REFERENCE), Bus(2, pd=600), Bus(2, pd=800), Bus(3, PV, pd=5), Bus(1, pd=1)]
    lines = [Line(1, 2), Line(1, 2), Line(1, 3), Line(1, 3), Line(1, 4, status=0), Line(1, 5), Line(1, 5)]
    network = Network(buses, [Unit(1, 1401), Unit(4, 5)], lines, ["branch-2", "branch-4", "branch-7"])
    federation = start(network, "--replicas", 1)
    return federation, publish(federation, 1)


def test_a_center_in_another_island_has_the_last_state_of_a_collapse(collapsing):
    federation, assessment = collapsing
    query = f"contingency={keys_of(assessment)['branch-2']}&last_state=true"
    states = [view(federation, center, query) for center in federation.centers]
    assert [state["share"] for state in states] == [approx(2 / 3, abs=0.08)] * 3
    assert len({state["share"] for state in states}) == 1
    assert states[2]["buses"] == assessment.areas[2]["buses"]


def test_a_plant_in_a_last_state_also_feeds_what_is_left_of_the_lost_line(collapsing):
    federation, assessment = collapsing
    state = view(federation, "area-1", f"contingency={keys_of(assessment)['branch-2']}&last_state=true")
    lost_mvar = next(tie["q_mvar"] for tie in assessment.areas[0]["ties"] if tie["id"] == 2)
    sent_mvar = sum(tie["q_mvar"] for tie in state["ties"]) + sum(each["q_from_mvar"] for each in state["branches"])
    assert state["generators"][0]["q_mvar"] == approx(sent_mvar + (1 - state["share"]) * lost_mvar, abs=0.1)


def test_an_outages_view_names_the_buses_that_gave_way_in_every_collapse(collapsing):
    federation, assessment = collapsing
    unsolved, keys = assessment.areas[1]["no_solution"], keys_of(assessment)
    assert [each["gave_way"][0]["bus"] for each in unsolved] == [3, 2]
    for query in (f"contingency={keys['branch-7']}", f"contingency={keys['branch-2']}&last_state=true"):
        assert view(federation, "area-2", query)["no_solution"] == unsolved


def test_dead_equipment_raises_no_alarm_and_a_lost_infeed_is_no_lost_load(start, program):
    buses = [Bus(1, REFERENCE), Bus(2, pd=200), Bus(2), Bus(2), Bus(2, pd=-80)]
    lines = [Line(), Line(2, 3, status=0), Line(3, 4), Line(2, 5)]
    federation = start(Network(buses, [Unit(1, 120)], lines, ["branch-3", "branch-4"]), "--replicas", 1)
    assessment = publish(federation, 1)
    assert assessment.solution["contingencies"]["no_solution"] == 0
    dead = assessment.outages["branch-3"]
    assert (dead["status"], dead["connected"], dead["islanding"]) == ("solved", True, False)
    assert assessment.areas_after("branch-3")[1]["buses"] == assessment.areas[1]["buses"]
    for told in (*assessment.areas[1]["losses"], assessment.areas_after("branch-4")[1]):
        assert (told["lost_load_mw"], told["lost_generation_mw"]) == approx((0, 80))
    assert "NOT STUDIED" not in program.succeed("show", federation.folder)


def two_like_plants():
    """The reference bus goes dark with the first line, and the second plant is larger by a thousandth."""
    buses = [Bus(1, REFERENCE), Bus(1, PV, pd=100), Bus(2, PV, pd=100)]
    return Network(buses, [Unit(1, 20), Unit(2, 60, 1000), Unit(3, 120, 1001)], [Line(), Line(2, 3)], ["branch-1"])


def edit_precedence(line):
    def edit(folder):
        file = folder / "federation.toml"
        file.write_text(re.sub(r"precedence = .*", line, file.read_text()))

    return edit


@pytest.mark.parametrize(("edit", "reference"), [(lambda folder: None, 3), (edit_precedence(""), 2)])
def test_the_public_order_decides_between_nearly_equal_units(start, edit, reference):
    assessment = publish(start(two_like_plants(), "--replicas", 1, edit=edit), 1)
    angles = {bus["bus"]: bus["va_deg"] for area in assessment.areas_after("branch-1") for bus in area["buses"]}
    assert [bus for bus in (2, 3) if abs(angles[bus]) < 1e-3] == [reference]


def test_a_precedence_with_a_stranger_is_refused_by_name(program, tmp_path):
    folder = split(program, two_like_plants().write(tmp_path / "study"), tmp_path / "federation").folder
    edit_precedence('precedence = ["area-2", "area-7"]')(folder)
    result = program.run("node", "--config", folder / "centers/area-1/replica-0.toml")
    assert result.returncode == 2
    assert re.search(r"precedence.*area-7", result.stderr)
