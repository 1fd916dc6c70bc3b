"""Which controls a plan moves, and what it says if they do not cure."""

import pytest
from scene import rows_text
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE

NEIGHBOUR, ITS_UNIT, TIE = Bus(2, PV, pd=300), Unit(3, 300, 900), Line(1, 3, x=0.02)


@pytest.fixture
def published(stage):
    def run(model, *rows):
        scene = stage(model, [])
        scene.publish({1: rows})
        return scene

    return run


def relief_of(scene, kind, element):
    study = scene.study(1, relieve={"kind": kind, "element": element, "contingency": None})
    return scene[1].get(f"/v1/studies/{study['study']}/relief")


def test_a_dispatchable_load_is_not_shed(published):
    units = [Unit(1, 250, 900), ITS_UNIT, Unit(2, -150, 0, qmin=0, qmax=0)]
    network = Network([Bus(1, REFERENCE), Bus(1, pd=100), NEIGHBOUR], units, [Line(x=0.02), TIE])
    relief = relief_of(published(network, "gen,3,pmin,-150", "branch,1,rate_a,200"), "flow", 1)
    assert (relief["cured"], relief["plan"]["moves"], relief["plan"]["setback"]) == (False, [], None)


def test_a_line_without_charging_is_no_transformer(published):
    network = Network([Bus(1, REFERENCE), Bus(1, pd=100, qd=50), NEIGHBOUR], [Unit(1, 100), ITS_UNIT], [Line(), TIE])
    for rows, is_listed in (((), False), (("branch,1,tap,1.02",), True)):
        factors = relief_of(published(network, *rows), "voltage", 2)["factors"]
        assert ("tap" in {each["field"] for each in factors}) == is_listed


def with_curves(units, vg_pu):
    """Each of the `units` has a curve, and regulates the vale."""
    lines = [f"{bus} line,{bus},Vale,0.002,0.03" for bus in ("Mill", "Weir")]
    return {
        "bus": [
            "name,base_kv,reference,area,vmin_pu,vmax_pu",
            *("Hill,220,1,1,,1", "Vale,220,,1,0.95,", "Mill,220,,1,,", "Weir,220,,1,,", "Coast,220,,2,,"),
        ],
        "branch": ["name,from_bus,to_bus,r_pu,x_pu", "Line,Hill,Vale,0.01,0.08", "Tie,Hill,Coast,0.002,0.02", *lines],
        "gen": [
            "name,bus,pg_mw,pmax_mw,regulated_bus,vg_pu",
            *("Dam,Hill,60,600,,", "Sea,Coast,100,600,,"),
            *(f"{bus} unit,{bus},{180 / len(units)},{200 / len(units)},Vale,{vg_pu}" for bus in units),
        ],
        "curve": [
            "gen,p_mw,qmin_mvar,qmax_mvar",
            *(
                f"{bus} unit," + ",".join(str(value / len(units)) for value in point)
                for bus in units
                for point in ((100, -60, 130), (200, -20, 20))
            ),
        ],
        "load": ["name,bus,p_mw,q_mvar", "Town,Vale,240,110", "Port,Coast,100,0"],
    }


@pytest.mark.parametrize(
    ("units", "vg_pu", "bus"),
    [(["Vale"], 1, "Vale"), (["Mill"], 1, "Vale"), (["Mill", "Weir"], 1, "Vale"), (["Mill", "Weir"], 0.91, "Mill")],
)
def test_a_schedule_moves_the_reactive_limits_along_its_curve(published, units, vg_pu, bus):
    """In the last, the group is at no limit, and shares by its members' ranges."""
    scene, name = published(with_curves(units, vg_pu)), f"{units[0]} unit"
    relief = relief_of(scene, "voltage", bus)
    (said,) = (each for each in relief["factors"] if (each["name"], each["field"]) == (name, "pg"))

    def vm_pu(by_mw):
        area = scene.study(1, changes=rows_text(f"gen,{name},pg,{said['value'] + by_mw}"))["area"]
        return next(each["vm_pu"] for each in area["buses"] if each["name"] == bus)

    assert said["factor"] == pytest.approx(vm_pu(0.5) - vm_pu(-0.5), rel=0.01)
    assert vg_pu < 1 or (relief["value"] < 0.95 and relief["cured"])


def test_a_setpoint_takes_its_plant_off_a_reactive_limit(published):
    buses = [Bus(1), Bus(1, PV), Bus(2, REFERENCE, pd=300), Bus(1, pd=100, qd=40, vmin=0.95)]
    units = [Unit(2, 50, 100, vg=0.96, qmin=-10, qmax=150), Unit(3, 350, 900)]
    network = Network(buses, units, [Line(x=0.05), Line(2, 4, x=0.06), Line(1, 3, x=0.005)])
    relief = relief_of(published(network), "voltage", 4)
    assert (relief["value"] < 0.95, relief["cured"]) == (True, True)
    assert [(move["field"], move["from"]) for move in relief["plan"]["moves"]] == [("vg", 0.96)]


@pytest.mark.parametrize(
    ("far", "units", "lines", "field", "title"),
    [
        (Bus(1, PV, pd=50), [Unit(1, 50, 200), Unit(2, 50, 200, vg=1.04)], [Line(x=0.02)], "vg", "Setpoints"),
        (Bus(1, pd=300), [Unit(1, 300, 900)], [Line(x=0.02, shift=-1), Line(x=0.02)], "shift", "Phase shifters"),
    ],
)
def test_controls_that_would_help_and_that_no_plan_moves_are_named(published, far, units, lines, field, title):
    network = Network([Bus(1, REFERENCE), far, NEIGHBOUR], [*units, ITS_UNIT], [*lines, TIE])
    scene = published(network, "branch,1,rate_a,150")
    relief = relief_of(scene, "flow", 1)
    assert (relief["cured"], relief["plan"]["setback"]) == (False, "other_controls")
    assert field in relief["plan"]["unused"]
    assert title in scene.command("relieve", 1).stdout.split("does not move them: ")[1].splitlines()[0]


@pytest.mark.parametrize(("rating_mva", "other_mva"), [(200, 100), (100, 0)])
def test_a_plan_that_stops_short_says_why_in_python_too(published, rating_mva, other_mva):
    """The only other way to the load is weak."""
    buses = [Bus(1, kind, pd, vmin=0, vmax=0) for kind, pd in ((REFERENCE, 0), (1, 400), (PV, 0))] + [NEIGHBOUR]
    units = [Unit(1, 20, 900), Unit(3, 380, 400, qmin=-60, qmax=60), Unit(4, 300, 900)]
    network = Network(buses, units, [Line(3, 2, x=0.01), Line(x=0.3), Line(1, 4, x=0.02)])
    scene = published(network, f"branch,1,rate_a,{rating_mva}", f"branch,2,rate_a,{other_mva}")
    with scene.client(1) as center:
        relief = center.studies.relieve("flow", 1)
    assert (relief.cured, relief.stage, relief.mw > 0) == (False, "instant", True)
    assert list(relief.obstacles["element"]) == [2] if other_mva else relief.setback == "no_solution"
