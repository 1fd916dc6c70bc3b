"""An advisory study copies what has crossed between the centers, and calls the rest undetermined."""

import json

import pytest
from pytest import approx
from tiny import Bus, DcLine, Line, Network, Unit

from harness.case import PV, REFERENCE

ABSENT = ["area-2"]


def estimate(scene, *rows, absent=ABSENT):
    """Of a snapshot that only area-1 has submitted."""
    scene.last += 1
    scene.submit(1, rows)
    return scene.study(1, absent=absent)


def verdicts(study):
    return [outage["reason"] for outage in study["area"]["no_solution"]]


def chain(units, loads_mw, reference=1):
    """Buses 1 and 2 are area-1's, and branch 3 is the tie to bus 3."""
    buses = [Bus(area, PV, pd=load_mw) for area, load_mw in zip((1, 1, 2), loads_mw, strict=True)]
    buses[reference - 1].type = REFERENCE
    return Network(buses, units, [Line(x=0.01), Line(x=0.01), Line(2, 3, 0.02)])


def test_a_tie_keeps_the_absent_owners_rating(stage):
    scene = stage(chain([Unit(1, 200), Unit(3, 100)], (0, 50, 250)), ["Line,branch,1"])
    for own in ("branch,3,rate_a,300", "branch,3,rate_a,100"):
        scene.publish({1: [own], 2: ["branch,3,rate_a,100"]})
        study = estimate(scene, "branch,3,rate_a,300")
        assert study["area"]["ties"][0]["limit"] == 100
        assert [each["change"] for each in study["differences"]["violations"]] == ["standing"]


@pytest.mark.parametrize(("limit", "last_mw", "next_mw"), [("pmax", 401, 101), ("pmin", 399, 699)])
def test_units_at_a_limit_move_away_from_it(stage, limit, last_mw, next_mw):
    scene = stage(chain([Unit(1, 400, 900), Unit(3, 3000, 4000)], (0, 400, 3000)), ["Line,branch,1"])
    at_limit = {2: [f"gen,2,{limit},3000"]}
    scene.publish({1: [f"bus,2,pd,{next_mw}"]} | at_limit)
    true_mw = scene.read(1)["ties"][0]["p_mw"]
    assert abs(true_mw) > 200
    scene.publish({1: [f"bus,2,pd,{last_mw}"]} | at_limit)
    assert estimate(scene, f"bus,2,pd,{next_mw}")["area"]["ties"][0]["p_mw"] == approx(true_mw, abs=2)


def test_rounded_headroom_is_no_shortfall_and_a_known_one_is_not_estimated(stage):
    units = [Unit(1, 300, 300), Unit(2, 100, 100), Unit(3, 510, 1000)]
    scene = stage(chain(units, (0, 400, 510), reference=3), ["Unit,generator,1"])
    scene.publish()
    assert verdicts(estimate(scene)) == []
    assert estimate(scene, "gen,1,status,0")["state"] == "done"
    scene.publish({2: ["gen,3,pmax,780"]})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["shortfall"]
    assert verdicts(estimate(scene)) == ["undetermined"]


def test_a_reference_unit_with_no_output_keeps_all_its_headroom(stage):
    scene = stage(chain([Unit(1, 150, 300), Unit(3, 0, 200)], (0, 150, 0), reference=3), ["Unit,generator,1"])
    scene.publish()
    assert verdicts(estimate(scene, "bus,2,pd,199.5")) == ["undetermined"], "only 150 MW are proved, and no shortfall"
    scene.publish({1: ["bus,2,pd,199.5"]})
    assert verdicts(estimate(scene, "bus,2,pd,199.5")) == []


@pytest.mark.parametrize("slack", ["shared", "reference"])
def test_only_the_last_solution_tells_what_survives_a_split_from_the_absent_load(stage, slack):
    network = chain([Unit(1, 100, 300), Unit(3, 5100, 8000)], (0, 200, 5000), reference=3)
    network.lines.append(Line(2, 3, 0.02))
    scene = stage(network, ["Tie,branch,3", "Line,branch,1"], "--slack", slack)
    scene.publish()
    assert verdicts(estimate(scene, "branch,4,status,0")) == ["undetermined"]
    scene.publish({1: ["branch,4,status,0"], 2: ["branch,4,status,0"]})
    assert [loss["lost_load_mw"] for loss in estimate(scene, "branch,4,status,0")["area"]["losses"]] == [200]


@pytest.mark.parametrize("own_pmax", [200, 2500])
def test_the_unit_that_took_the_slack_keeps_it(stage, own_pmax):
    units = [Unit(1, 300, 400), Unit(2, 100, own_pmax), Unit(3, 500, 1500)]
    scene = stage(chain(units, (0, 400, 500)), ["Unit,generator,1"], "--slack", "reference")
    scene.publish()
    after = f"area?contingency={scene.read(1)['contingencies'][0]['key']}"
    estimated = scene[1].get(f"/v1/studies/{estimate(scene)['study']}/{after}")
    assert estimated["ties"][0]["p_mw"] == approx(scene.read(1, after)["ties"][0]["p_mw"], abs=1)
    assert verdicts(estimate(scene, "gen,2,pmax,1400")) == ["undetermined"], "area-2 never told its unit so closely"
    assert estimate(scene, "gen,1,status,0")["reason"] == "no_equivalent"
    scene.publish({1: ["gen,1,status,0"]})
    last_mw = scene.read(1)["ties"][0]["p_mw"]
    assert estimate(scene, "gen,1,status,0")["area"]["ties"][0]["p_mw"] == approx(last_mw, abs=1)


def test_a_dc_line_runs_only_if_it_ran(stage):
    network = chain([Unit(1, 100), Unit(3, 100)], (0, 150, 50))
    network.buses.append(Bus(2))
    network.lines.append(Line(3, 4, 0.01))
    network.dc_lines = [DcLine(4, 2, 100)]
    scene = stage(network, ["Line,branch,1"])
    for status in (1, 0):
        scene.publish({2: [f"branch,4,status,{status}"]})
        assert estimate(scene)["area"]["dc_terminals"][0]["running"] == bool(status)


def test_ties_between_absent_centers_keep_their_ends_and_ratings(stage):
    buses = [Bus(1, REFERENCE, pd=100), Bus(2, PV, pd=150), Bus(3, PV, pd=50)]
    lines = [Line(), Line(), Line(1, 3), Line(3, 2, rate_c=70), Line(2, 3, b=0.2)]
    scene = stage(Network(buses, [Unit(bus, 100) for bus in (1, 2, 3)], lines), ["Tie,branch,1"])
    scene.publish({3: ["branch,5,status,0"]})
    study = estimate(scene, absent=["area-2", "area-3"])
    published = scene[1].get("/v1/solutions/1")["solution"]["ties"]
    for name in ("from_center", "from_closed", "to_closed", "outage_limit_mva", "p_from_mw"):
        assert [tie[name] for tie in study["ties"]] == approx([tie[name] for tie in published], abs=0.1)


def test_the_advisory_command_shows_the_newest_readings_as_they_are(stage):
    scene = stage(chain([Unit(1, 200), Unit(3, 100)], (0, 50, 250)), ["Line,branch,1"])
    scene.publish()
    wanted = estimate(scene)["study"]
    for words in ((2, "--set", "bus,2,pd,10"), (2, "--base-case"), (1,)):
        assert scene.command("study", 1, *words, "--absent", "area-2").returncode == 0
        assert json.loads(scene.command("advisory", 1, "--json").stdout)["study"] == wanted
