"""An alarm returns and ends only on the word of the judge of `/alarms`, and stays with its own element."""

import re

import pytest
from constraining import (
    OUTAGES,
    SHIRE,
    acknowledge,
    acknowledge_all,
    barn,
    by_title,
    follow,
    homes,
    live,
    reactive,
    state_of,
)
from tiny import Bus, Line, Network

from harness.case import REFERENCE


def tables(buses, branches, loads, **more):
    return {
        "bus": ["name,area,vmin_pu,base_kv,reference", "Hill,1,,220,1", *(f"{bus},220," for bus in buses)],
        "branch": ["name,from_bus,to_bus,x_pu,rate_a_mva", *branches],
        "gen": ["name,bus,pg_mw,pmax_mw", "Dam,Hill,100,9000"],
        "load": ["name,bus,p_mw,q_mvar", *loads],
    } | more


def doubts_in(scene, center):
    return {each.get("why") for each in scene.read(center, "alarms")["violations"]}


def test_no_alarm_returns_while_its_line_is_dark_and_the_lost_load_is_a_neighbours(stage):
    branches = ["Breaker,Hill,Pass,0.01,", "Feeder,Pass,Gate,0.01,100", "Tie,Gate,Town,0.01,", "Other,Hill,Vale,0.01,"]
    model = tables(["Pass,1,", "Gate,1,", "Town,2,", "Vale,2,"], branches, ["Homes,Town,150,0"])
    scene = stage(model, ["Other,branch,Other"])
    scene.publish()
    for alarm in ("unacknowledged", "acknowledged"):
        scene.publish({1: ["branch,Breaker,status,0"]})
        assert state_of(scene, "Feeder", 1) == (alarm, "not_solved_here")
        acknowledge_all(scene[1])


def test_the_alarm_of_a_line_that_is_switched_out_says_so_and_can_end(stage):
    branches = ["Tie,Hill,Vale,0.01,", "Old,Bay,Town,0.01,100", "New,Vale,Town,0.01,", "Spur,Vale,Farm,0.01,"]
    switches = ["name,from_bus,to_bus", "Near,Vale,Bay"]
    model = tables(["Vale,2,", "Bay,2,", "Town,2,", "Farm,2,"], branches, ["Homes,Town,250,0"], switch=switches)
    scene = stage(model, ["Spur,branch,Spur"])
    scene.publish()
    scene.publish({2: ["switch,Near,status,0", "branch,Old,status,0"]})
    assert state_of(scene, "Old") == ("returned", "switched_out")
    acknowledge(scene, "Old")
    assert live(scene[2])["constraints"] == []


def test_no_alarm_returns_because_its_outage_now_blacks_out_a_neighbours_town(stage):
    branches = ["Feeder,Hill,Gate,0.01,100", "Tie 1,Gate,Mill,0.01,", "Lane,Mill,Town,0.01,"]
    branches += ["Tie 2,Hill,Vale,0.01,", "Road,Vale,Town,0.01,"]
    scene = stage(
        tables(["Gate,1,", "Mill,2,", "Town,2,", "Vale,2,"], branches, ["Homes,Town,150,0"]), ["R,branch,Road"]
    )
    scene.publish()
    scene.publish({2: ["branch,Lane,status,0"]})
    assert (state_of(scene, "Feeder", 1), doubts_in(scene, 1)) == (
        ("unacknowledged", "darkens_buses"),
        {"darkens_buses"},
    )
    scene.publish({2: ["load,1,p,50"]})
    assert state_of(scene, "Feeder", 1) == ("returned", None)


def test_no_alarm_returns_because_its_outage_darkens_it_in_place_of_another_bus(stage):
    branches = ["Tie,Hill,Vale,0.001,", "Spare 1,Vale,Town,0.2,", "Spare 2,Vale,Farm,0.2,"]
    branches += ["North,Vale,Town,0.02,", "South,Vale,Farm,0.02,"]
    model = tables(["Vale,2,", "Town,2,0.95", "Farm,2,"], branches, ["Homes,Town,10,40"])
    scene = stage(model, ["Tower,branch,North", "Tower,branch,South"])
    scene.publish({2: ["branch,Spare 2,status,0"]})
    scene.publish({2: ["branch,Spare 1,status,0"]})
    assert state_of(scene, "Town") == ("unacknowledged", "darkens_buses")
    scene.publish({2: ["branch,Spare 2,status,0", "load,1,q,0"]})
    assert state_of(scene, "Town") == ("returned", None)


def test_an_alarm_that_a_greater_blackout_holds_does_not_swallow_the_next_overload(stage):
    scene = stage(SHIRE, ["Tower,branch,North", "Tower,branch,Street"])
    scene.publish(homes(150, "branch,Street,status,0"))
    acknowledge(scene, "South")
    follow(scene, [(40, "acknowledged"), (150, "unacknowledged"), (40, "returned")], homes, "South")


@pytest.mark.parametrize("outages", [[], ["Open,switch,Coupler"]], ids=["one bus", "two pieces"])
def test_a_busbar_keeps_its_alarm_when_a_coupler_joins_it_to_another(stage, outages):
    branches = ["Tie,Hill,Vale,0.01,", "To A,Vale,A,0.9,", "North,Vale,B,0.04,", "South,Vale,B,0.12,"]
    switches = ["name,from_bus,to_bus,status", "Coupler,A,B,0"]
    model = tables(["Vale,2,", "A,2,0.95", "B,2,0.95"], branches, ["Homes,B,100,45"], switch=switches)
    scene = stage(model, ["North,branch,North", *outages])
    scene.publish()
    scene.publish({2: ["load,1,q,55", "switch,Coupler,status,1"]})
    busbar = by_title(live(scene[2]))["B"]
    assert (busbar["alarm"], busbar["level"], busbar["contingency_title"]) == (
        "unacknowledged",
        "after_outage",
        "North",
    )


def test_a_bus_that_loses_only_the_limit_that_it_passed_has_not_simply_returned(stage):
    scene = stage(Network([Bus(1, REFERENCE), Bus(2), Bus(2, qd=60, vmin=0.95)], lines=[Line(x=0.01), Line(2, 3)]), [])
    scene.publish()
    scene.revise(2, lambda model: re.sub(r"\s0\.95\b", " 0", model))
    scene.publish()
    assert (state_of(scene, "bus 3"), doubts_in(scene, 2)) == (("returned", "limit_removed"), {"limit_removed"})


def test_the_deadband_holds_for_more_outages_than_one_solution_rebuilds_and_all_get_their_turn(stage):
    towns = range(3, 1103)
    lines = [Line(x=0.0001), *(Line(2, town, x=0.9) for town in towns for _ in "ab")]
    buses = [Bus(1, REFERENCE), Bus(2), *(Bus(2, vmin=0.99) for _ in towns)]
    scene = stage(Network(buses, lines=lines), [f"Feeder {town},branch,{2 * town - 4}" for town in towns])

    def alarms_at(mvar, noisy=towns):
        scene.publish({2: [f"bus,{town},qd,{mvar * (town in noisy)}" for town in towns]})
        return live(scene[2])["alarms"]

    alarms_at(1.1)
    acknowledge_all(scene[2])
    standing = {"acknowledged": len(towns), "unacknowledged": 0, "returned": 0, "raised": len(towns)}
    assert [alarms_at(0.8), alarms_at(1.1)] == [standing] * 2
    assert [alarms_at(0.8, towns[::2])["acknowledged"] for _ in range(12)][-1] == len(towns) / 2


def test_the_deadband_holds_after_an_outage_that_was_not_the_worst(stage):
    branches = ["Tie,Hill,Vale,0.0001,", "North,Vale,Mill,0.1,", "Side,Vale,Mill,0.24,", "Spare,Vale,Mill,0.09,"]
    branches += ["South,Mill,Town,0.04,", "Back,Mill,Town,0.19,"]
    model = tables(["Vale,2,", "Mill,2,", "Town,2,0.95"], branches, ["Homes,Town,20,20"])
    scene = stage(model, ["North,branch,North", "South,branch,South"])
    scene.publish({2: ["branch,Spare,status,0"]})
    assert [by_title(live(scene[2]))["Town"][name] for name in ("outages", "contingency_title")] == [2, "North"]
    acknowledge(scene, "Town")
    scene.publish()
    assert state_of(scene, "Town") == ("acknowledged", None)
    follow(scene, [(10, None)], lambda mvar: {2: [f"load,1,q,{mvar}"]}, "Town")


@pytest.mark.parametrize(
    ("rows", "title", "violated", "near", "clear"), [(homes, "South", 102, 99, 40), (reactive, "Town", 232, 218, 0)]
)
def test_an_alarm_that_has_returned_is_raised_again_only_from_beyond_the_deadband(
    stage, rows, title, violated, near, clear
):
    scene = stage(SHIRE, OUTAGES)
    for between, times in ((near, 1), (clear, 2)):
        follow(scene, [(violated, "unacknowledged"), (between, "returned"), (violated, "unacknowledged")], rows, title)
        assert by_title(live(scene[2]))[title]["times_raised"] == times


def test_noise_does_not_raise_an_alarm_that_was_clear_before_it_was_acknowledged_in_the_deadband(stage):
    scene = stage(SHIRE, OUTAGES)
    follow(scene, [(102, "unacknowledged"), (40, "returned"), (99, "returned")], homes, "South")
    acknowledge(scene, "South")
    follow(scene, [(101, "acknowledged")], homes, "South")


def test_an_acknowledgement_covers_noise_that_came_while_it_was_typed(stage):
    scene = stage(SHIRE, OUTAGES)
    follow(scene, [(101, "unacknowledged"), (99, "returned"), (101, "unacknowledged")], barn)
    assert acknowledge(scene, snapshot=1).status == 200


def only_violated(scene):
    (row,) = (row for row in live(scene[2])["constraints"] if row["level"] != "warning")
    assert [each["id"] for each in scene.read(2, "constraints")["constraints"] if each["level"] != "warning"] == [
        row["id"]
    ]
    return row


def test_a_line_does_not_inherit_the_alarm_of_a_retired_one_beside_it(stage):
    lines = [Line(x=0.01), Line(2, 3, x=0.02, rate_c=60), Line(2, 3, x=0.01, rate_c=190), Line(2, 4)]
    scene = stage(Network([Bus(1, REFERENCE), Bus(2), Bus(2, pd=210), Bus(2)], lines=lines), ["Spur,branch,4"])
    scene.publish()
    small = only_violated(scene)
    acknowledge_all(scene[2], note="It is retired tonight")
    scene.revise(2, lambda model: re.sub(r"(?m)^\s*(2\s+3\s+0\s+0\.02\s.*|2;)\n", "", model))
    scene.publish()
    large = only_violated(scene)
    assert (large["element"], large["alarm"], large["note"]) == (3, "unacknowledged", None)
    assert large["id"] != small["id"]
    scene.federation.kill(scene[2])
    scene.federation.restart([scene[2]])
    scene.revise(2)
    scene.publish()
    assert only_violated(scene)["id"] == small["id"], "the first model is back, with its IDs"
    assert scene[2].get("/v1/solutions/2/constraints")["constraints"][0]["id"] == large["id"]


@pytest.mark.parametrize("twins", [1, 2])
def test_a_line_keeps_its_acknowledgement_when_a_model_writes_it_from_its_other_end(stage, twins):
    lines = [Line(x=0.01), *[Line(2, 3, x=0.02, rate_c=40)] * twins]
    scene = stage(Network([Bus(1, REFERENCE), Bus(2), Bus(2, pd=110)], lines=lines), [])
    scene.publish()
    ids = acknowledge_all(scene[2], note="Known")["acknowledged"]
    scene.revise(2, lambda model: model.replace("\t2\t3\t0\t0.02", "\t3\t2\t0\t0.02"))
    scene.publish()
    rows = live(scene[2])["constraints"]
    assert (len(ids), {row["id"]: row["note"] for row in rows}) == (twins, dict.fromkeys(ids, "Known"))


def test_a_new_line_does_not_get_the_id_of_one_that_an_earlier_model_had_in_its_place(stage):
    lines = [Line(x=0.01), Line(2, 3, x=0.01), Line(2, 3, x=0.02, rate_c=60)]
    scene = stage(Network([Bus(1, REFERENCE), Bus(2), Bus(2, pd=210)], lines=lines), [])
    scene.publish()
    old = only_violated(scene)
    scene.revise(2, lambda model: re.sub(r"(?m)^\s*(2\s+3\s+0\s+0\.02\s.*|3;)\n", "", model))
    scene.publish()
    scene.revise(2, lambda model: model.replace("\t3;", "\t9;").replace("\t0.02\t", "\t0.01\t"))
    scene.publish()
    new = only_violated(scene)
    assert (new["element"], new["id"] == old["id"]) == (9, False)


def test_equipment_of_another_name_in_the_same_rows_raises_its_own_alarms(stage):
    branches = ["Tie,Hill,Vale,0.01,", "Mill lane,Vale,Mill,0.5,10", "Spur,Vale,Farm,0.01,"]
    scene = stage(tables(["Vale,2,", "Mill,2,0.95", "Farm,2,"], branches, ["Saw,Mill,10,12"]), ["Spur,branch,Spur"])
    scene.publish()
    acknowledge_all(scene[2])
    scene.revise(2, lambda model: model.replace("Mill", "Port"))
    scene.publish()
    assert [state_of(scene, title) for title in ("Port", "Port lane")] == [("unacknowledged", None)] * 2


def test_an_alarm_follows_its_bus_by_name_when_the_numbers_change(stage):
    buses = [Bus(1, REFERENCE), Bus(2), Bus(2, vmin=0.95), Bus(2, vmin=0.95)]
    scene = stage(Network(buses, lines=[Line(x=0.01), Line(2, 3, x=0.5), Line(2, 4, x=0.5)]), [])

    def publish_with(names, low):
        # Names alone would not make it another model.
        scene.revise(2, lambda model: model.replace("\t1.1\t", "\t1.2\t") + f"mpc.bus_name = {{{names}}};\n")
        scene.publish({2: [f"bus,{bus},qd,12" for bus in low]})
        return {row["name"]: (row["id"], row["note"]) for row in live(scene[2])["constraints"]}

    before = publish_with("'Vale'; 'Mill'; 'Port'", [3])
    acknowledge_all(scene[2], note="Own supply")
    after = publish_with("'Vale'; 'Port'; 'Mill'", [3, 4])
    assert (after["Mill"], after["Port"][1]) == ((before["Mill"][0], "Own supply"), None)
