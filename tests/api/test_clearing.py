"""An alarm is cleared only with proof, and an element keeps its identity across models and couplers."""

import pytest
from pytest import approx
from scene import TOWN, with_table
from tiny import Bus, Line, Network

import tieline
from harness.case import REFERENCE

LINES = TOWN["branch"][:4]
"""Those of area-2, with the header."""
ANOTHER_FIRST = [LINES[0], "Extra,Vale,Farm,0.02,100", *LINES[1:]]
HEAVY = {2: ["load,1,p,300"]}


def fates(scene, center=2):
    found = scene.read(center, "alarms")["violations"]
    return sorted((each.get("name", each["element"]), each["alarm"], each.get("why")) for each in found)


def with_lines(rows):
    """They are numbered from 11 on, past the ties."""
    return with_table("branch", [f"number,{rows[0]}", *(f"{number},{row}" for number, row in enumerate(rows[1:], 11))])


@pytest.fixture
def town(stage):
    return stage(TOWN, ["Tie,branch,Tie 1"])


def test_an_overload_is_not_cleared_when_the_base_case_passes_its_temporary_limit(stage):
    limits = ["branch,end,unit,value,duration_s", "Tie 2,to,A,300,1200"]
    scene = stage(TOWN | {"limit": limits}, ["Tie,branch,Tie 1"])
    scene.publish({2: ["load,1,p,100"]})
    assert fates(scene) == [("Tie 2", "new", None)]
    scene.publish({2: ["load,1,p,150", "branch,Tie 1,status,0"]})
    assert fates(scene) == [("Tie 2", "new", None), ("Tie 2", "unknown", "in_base_case")]
    assert scene.read(2, "alarms")["alarms"]["base_case"]["worst_loading_percent"] == approx(149, abs=1)


def test_an_overload_is_not_cleared_by_the_loss_of_its_rating_or_its_line(town):
    town.publish(HEAVY)
    town.publish({2: [*HEAVY[2], "branch,North,rate_a,0", "branch,South,rate_a,200"]})
    assert fates(town) == [("North", "unknown", "limit_removed"), ("South", "cleared", None)]
    town.publish(HEAVY)
    town.revise(2, with_lines([LINES[0], *LINES[2:]]))
    town.publish(HEAVY)
    assert fates(town) == [("North", "unknown", "element_removed"), ("South", "standing", None)]


def test_a_renamed_line_keeps_its_alarm(town):
    town.publish(HEAVY)
    town.revise(2, lambda model: model.replace("North", "Upper"))
    town.publish(HEAVY)
    assert fates(town) == [("South", "standing", None), ("Upper", "standing", None)]


def test_an_outage_that_darkens_a_neighbours_buses_clears_nothing(stage):
    buses = [Bus(1, REFERENCE, pd=500), Bus(1), Bus(2), Bus(2, pd=150), Bus(2), Bus(2)]
    lines = [Line(*ends, 0.01) for ends in ((1, 2), (2, 3), (3, 4), (1, 5), (5, 4), (5, 6))]
    lines[0].rate_c = 100
    scene = stage(Network(buses, lines=lines), ["Tower,branch,5", "Tower,branch,6"])
    scene.publish()
    scene.publish({2: ["branch,3,status,0"]})
    assert fates(scene, 1) == [(1, "unknown", "darkens_buses")]


@pytest.mark.parametrize("has_names", [True, False])
def test_alarms_and_trends_follow_a_line_when_the_rows_shift(town, has_names):
    def revise(rows):
        town.revise(2, with_lines(rows if has_names else [row.partition(",")[2] for row in rows]))

    revise(LINES)
    town.publish({2: ["load,2,p,110"]})
    revise(ANOTHER_FIRST)
    town.publish({2: ["load,2,p,210", "branch,North,status,0" if has_names else "branch,12,status,0", "load,1,p,180"]})
    alarms = town.read(2, "alarms")
    assert {each["element"]: each["alarm"] for each in alarms["violations"]} == {13: "new", 14: "standing"}
    assert alarms["alarms"]["new_elements"] == 1

    def trend(query):
        return [point["value"] for point in town[2].get(f"/v1/trend?{query}")["points"]]

    assert trend("branch=14&limit=1") + trend("branch=14&before=2") == approx([140, 110], abs=1)
    assert trend("branch=13&numbered_as=1&limit=1") == approx([140], abs=1)
    assert trend("branch=11&before=2") == [None]


def test_the_trend_of_a_dropped_line_goes_on_past_pages_without_it(town):
    town.publish()
    town.revise(2, with_lines([LINES[0], *LINES[2:]]))
    town.publish()
    page = town[2].get("/v1/trend?branch=North&limit=1")
    assert (page["points"][0]["in_model"], page["next"]) == (False, 2)
    with town.client(2) as client:
        assert client.trend(branch="North")["value"].dropna().to_dict() == {1: approx(40, abs=1)}
        with pytest.raises(tieline.Refused, match="no branch"):
            client.trend(branch="Nort", count=1)
    assert "no branch" in town.command("history", 2, "--branch", "Nort", "--count", 1).stderr


def test_buses_of_one_name_have_their_own_alarms(stage):
    buses = [Bus(1, REFERENCE), Bus(2), Bus(2, pd=50, qd=1, vmin=0.95), Bus(2, pd=50, qd=1, vmin=0.95)]
    scene = stage(Network(buses, lines=[Line(x=0.001), Line(2, 3), Line(2, 4)]), [])
    names = "mpc.bus_name = {'A'; 'MILL'; 'MILL'};\n"
    scene.revise(2, lambda model: model.replace("mpc.bus =", f"{names}mpc.bus ="), ["Tie,branch,1"])
    scene.publish({2: ["bus,3,qd,60"]})
    scene.publish({2: ["bus,4,qd,90"]})
    assert {each["element"]: each["alarm"] for each in scene.read(2, "alarms")["violations"]} == {
        4: "new",
        3: "cleared",
    }
    assert scene[2].call("GET", "/v1/trend?bus=MILL").status == 400


@pytest.mark.parametrize("more_outages", [[], ["Fault,switch,Coupler", "Fault,branch,Lane"]])
def test_a_low_voltage_stands_when_a_coupler_joins_its_busbar_to_another(stage, more_outages):
    buses = [
        "name,base_kv,area,reference,vmin_pu",
        "Hill,220,1,1,",
        "Vale,220,2,,",
        "Town,220,2,,0.98",
        "Farm,220,2,,0.98",
    ]
    scene = stage(
        TOWN | {"bus": buses, "switch": ["name,from_bus,to_bus,status", "Coupler,Town,Farm,0"]},
        ["Tie,branch,Tie 1", *more_outages],
    )
    scene.publish({2: ["load,2,q,150", "branch,Lane,rate_a,0"]})
    assert [name for name, *_ in fates(scene)] == ["Farm", "Farm"]
    scene.publish({2: ["load,2,q,260", "switch,Coupler,status,1"]})
    assert fates(scene) == [("Town", "standing", None)] * 2
    assert scene[2].get("/v1/trend?bus=Farm")["points"][0]["after_outage"] < 0.98


def test_history_names_an_own_outage_that_has_left_the_list(stage):
    scene = stage(TOWN, ["Old fault,branch,North"])
    scene.publish({2: ["load,1,p,150"]})
    scene.revise(2, outages=["Lane,branch,Lane"])
    scene.publish()
    assert "Old fault" in scene.command("history", 2, "--branch", "South").stdout
