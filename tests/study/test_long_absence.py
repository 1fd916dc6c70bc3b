"""An absent center's neighbours still measure its ties, and still study their loss."""

import pytest
from pytest import approx
from studying import HEADER
from test_stand_ins import estimate
from tiny import Bus, Line, Network, Unit

from harness.case import PQ, PV, REFERENCE
from harness.replica import wait_until

TIES = (3, 4)


def loop():
    """Buses 1 and 2 are area-1's. Each has a tie to area-2, and the first is on area-2's list."""
    buses = [Bus(1, REFERENCE, pd=100), Bus(1, PQ, pd=200), Bus(2, PV, pd=200), Bus(2, PV, pd=300)]
    lines = [Line(1, 2, 0.04), Line(3, 4, 0.03), Line(3, 1, 0.02), Line(2, 4, 0.02, rate_c=150)]
    return Network(buses, [Unit(1, 300, 1500), Unit(3, 400, 900), Unit(4, 100, 900)], lines)


def flows(area):
    return [tie[name] for tie in area["ties"] for name in ("p_mw", "q_mvar")]


def measured(area, ties=TIES, factor=1):
    return [
        f"branch,{tie['element']},{field},{factor * tie[flow]}"
        for tie in area["ties"]
        for field, flow in (("p_measured", "p_mw"), ("q_measured", "q_mvar"))
        if tie["element"] in ties
    ]


def cautions(study):
    return " ".join(caution["message"] for caution in study["area"]["cautions"])


@pytest.mark.parametrize("slack", ["shared", "reference"])
@pytest.mark.parametrize("change", ["gen,2,status,0", "bus,4,pd,550"])
def test_the_estimate_follows_the_measured_ties_and_says_so(stage, slack, change):
    scene = stage(loop(), ["Line,branch,1"], "--slack", slack)
    scene.publish({2: [change]})
    truth = scene.read(1)
    scene.publish()
    blind = estimate(scene)
    assert max(abs(left - right) for left, right in zip(flows(blind["area"]), flows(truth), strict=True)) > 50
    assert "HAS CHANGED" not in cautions(blind)

    fitted = estimate(scene, *measured(truth))
    assert flows(fitted["area"]) == approx(flows(truth), abs=5)
    assert "area-2 HAS CHANGED while absent" in cautions(fitted)


def test_one_measured_tie_of_two_is_followed(stage):
    scene = stage(loop(), ["Line,branch,1"])
    scene.publish({2: ["bus,4,pd,550"]})
    truth = scene.read(1)
    scene.publish()
    assert flows(estimate(scene, *measured(truth, ties=[4]))["area"])[2:] == approx(flows(truth)[2:], abs=10)


def test_errors_of_meters_move_nothing(stage):
    scene = stage(loop(), ["Line,branch,1"])
    scene.publish()
    study = estimate(scene, *measured(scene.read(1), factor=1.02))
    assert flows(study["area"]) == approx(flows(scene.read(1)), abs=0.1)
    assert "HAS CHANGED" not in cautions(study)


def test_a_wild_meter_costs_no_estimate_and_is_told(stage):
    scene = stage(loop(), ["Line,branch,1"])
    scene.publish()
    study = estimate(scene, "branch,3,p_measured,90000", "branch,4,p_measured,90000")
    assert flows(study["area"]) == approx(flows(scene.read(1)), abs=0.1)
    assert "is still" in cautions(study)


def test_measurements_do_not_undo_a_change_that_is_studied(stage):
    scene = stage(loop(), ["Line,branch,1"])
    scene.publish()
    rows, opened = measured(scene.read(1)), f"{HEADER}branch,1,status,0\n"
    scene.last += 1
    scene.submit(1, rows)
    study = scene.study(1, absent=["area-2"], changes=opened)
    true = scene.study(1, snapshot=1, changes=opened)
    assert flows(study["area"]) == approx(flows(true["area"]), abs=3)


def test_the_loss_of_a_tie_on_the_absent_centers_list_is_still_studied(stage):
    scene = stage(loop(), ["Line,branch,1", "Tie,branch,3"])
    scene.publish({2: ["bus,4,pd,700"]})
    (listed,) = [each for each in scene.read(1, "contingencies")["contingencies"] if each["center"] == "area-2"]
    (true,) = [each for each in scene.read(1)["violations"] if each["contingency"] == listed["key"]]
    scene.federation.kill(scene[2])
    scene.last += 1
    scene.submit(1)

    def newest():
        return next((each for each in scene[1].get("/v1/studies")["studies"] if each["state"] != "pending"), None)

    wait_until(newest, "the estimate has ended")
    path = f"/v1/studies/{newest()['study']}"
    outages = {each["key"]: each for each in scene[1].get(f"{path}/contingencies")["contingencies"]}
    area = scene[1].get(f"{path}/area")
    keys = {each["id"]: each["key"] for each in area["contingencies"]}
    (found,) = [each for each in area["violations"] if each["contingency"] == keys["absent-owners-tie-3"]]
    assert (found["element"], found["value"]) == (true["element"], approx(true["value"], abs=2))
    assert outages[found["contingency"]]["reason"] is None
