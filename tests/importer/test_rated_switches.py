"""A switch's rating is judged, and changes nothing else."""

from math import inf, sqrt

import pytest
from cgmes_case import packed, valley
from importing import areas, imported
from open_bugs import promised
from raw_records import SPLIT, changed, raw
from test_cycles_equal_fresh_imports import assessment
from test_ucte_columns import COUPLER, ucte


def test_a_coupler_above_its_rating_is_a_violation(program, tmp_path):
    """It is rated at 500 A, and alone feeds 400 MW at 400 kV."""
    with imported(program, tmp_path / "town.uct", ucte().partition(b"##R")[0]) as federation:
        (area,) = areas(federation)
    assert area["lost_load_mw"] == 0 and max(bus["vm_pu"] for bus in area["buses"]) < 1.1
    promised(COUPLER in str(area["violations"]), "577 A are no violation")


def two_busbars():
    """Each has a line and a unit. The units are one plant, and so hold the first one's setpoint."""
    case = valley().place("Glade", beside="Glen").switch("Coupler", "Glen", "Glade").line("Third", "Peak", "Glade")
    case.unit("Gas", "Glen", 20).control("Gas", "Gas-1", 400).unit("Oil", "Glade", 20).control("Oil", "Oil-1", 408)
    return case.load("Mill", "Glade", 140).load("Town", "Glen", 200, 50)


def test_a_rating_changes_no_flow_and_is_judged_after_outages(program, tmp_path):
    found = []
    for name, case in (
        ("plain", two_busbars()),
        ("rated", two_busbars().limit("Coupler", 100, quantity="ActivePower")),
    ):
        with imported(program, tmp_path / f"{name}.zip", packed(case.files()), "--areas", 1) as federation:
            found.append(assessment(federation.replicas[0], 1, must_solve_all=False))
            (area,) = areas(federation)
    assert {key: found[1][key] for key in found[0]} == pytest.approx(found[0], abs=0.02)
    outages = {each["key"]: each["id"] for each in area["contingencies"]}
    assert [outages[each["contingency"]] for each in area["no_solution"]] == ["Upper to breakers"]
    overloads = {outages.get(each["contingency"]): (each["name"], each["value"]) for each in area["violations"]}
    assert overloads == {"Third": ("Coupler", pytest.approx(120, abs=0.5))}


def test_a_rating_changes_no_outage(read):
    plain = read(raw(SPLIT), own=True, faults=(faults := ["busbar", "switch"]))
    rated = SPLIT | {"subswd": [row | {"rate1": "100", "rate2": "150"} for row in SPLIT["subswd"]]}
    model = read(raw(rated), own=True, faults=faults, outage_rating=2)
    assert "to breakers" in plain.outages and model.outages == plain.outages
    amperes = {("from", "A", inf): 100e3 / 230 / sqrt(3), ("from", "A", 600): 150e3 / 230 / sqrt(3)}
    assert [model.limits(row["name"]) for row in plain.rows("switch")] == [pytest.approx(amperes)] * 4


def test_a_switch_between_two_areas_keeps_its_rating(read):
    case = changed(changed(SPLIT, "subswd", "rate1=100"), "bus", "area=2", row=2)
    assert read(raw(case)).limits("VL2-Sw-1-4-1")["to", "A", inf] == pytest.approx(100e3 / 230 / sqrt(3))


def test_a_rated_switch_that_an_unrated_one_bypasses_is_named(read):
    assert read(two_busbars().switch("Spare", "Glen", "Glade").limit("Coupler", 100)).lists("bypass", "Coupler")
