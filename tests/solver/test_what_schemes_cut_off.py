"""What a scheme does depends neither on the borders nor on the order of an outage's rows."""

import pytest
from named_networks import VALLEY, extended


def isle_in(area):
    return {
        "bus": f"name,base_kv,reference,area; Hill,400,1,1; Vale,400,,1; Coast,400,,{area}; Isle,400,,{area}",
        "branch": "name,from_bus,to_bus,x_pu; Tie,Hill,Coast,0.03; North,Hill,Vale,0.05; Cable,Isle,Coast,0.03",
        "gen": "name,bus,pg_mw,pmax_mw; Main,Hill,60,500; Small,Vale,10,100; Diesel,Isle,50,300",
        "load": "name,bus,p_mw,q_mvar; Farm,Vale,10,1; Port,Coast,60,5; Resort,Isle,50,5",
        "scheme": "name,watched_branch,high; Relay,Cable,50",
        "action": "scheme,table,element,field,value; Relay,branch,Cable,status,0",
    }


def test_the_part_that_a_neighbours_relay_cuts_off_may_survive(solve_named):
    inside, across = (
        solve_named(isle_in(area), "Fault,branch,North; Fault,generator,Main", "--settle") for area in (1, 2)
    )
    assert inside.lost_mw("Fault", "settled") == [70, 70]
    if across.verdict("Fault", "settled")["reason"] != "undetermined":
        lost_mw = across.lost_mw("Fault", "settled")
        assert lost_mw == [70, 70], f"{lost_mw[0]} MW are lost, and 70 without the border"


def test_an_open_switch_fires_no_scheme_in_either_order(solve_named):
    tables = extended(
        VALLEY,
        bus="Bay,400,,1,,",
        switch="name,from_bus,to_bus,status; Breaker,Vale,Bay,0",
        scheme="name; Relief",
        action="scheme,table,element,field,value; Relief,switch,Breaker,status,0; Relief,load,Town,p,200",
    )
    solution = solve_named(tables, "Last,switch,Breaker; Last,scheme,Relief; First,scheme,Relief; First,switch,Breaker")
    assert solution.lost_mw("Last") == [0, 0]
    assert solution.lost_mw("First") == [0, 0], "the outage of an open switch sheds load"


def test_one_scheme_does_not_offset_what_another_sheds(solve_named):
    tables = extended(
        VALLEY,
        load="Boiler,Hill,30,0,0; Works,Vale,50,0,1",
        scheme="name; Relief; Brake; Restore",
        action="scheme,table,element,field,value; Relief,load,Works,status,0; Brake,load,Boiler,status,1;"
        "Restore,load,Works,status,1",
    )
    outages = "; ".join(
        f"{name},branch,North; {name},scheme,Relief; {name},scheme,{name}" for name in ("Brake", "Restore")
    )
    solution = solve_named(tables, outages)
    assert solution.lost_mw("Brake") == [50, 0]
    assert solution.lost_mw("Restore") == [0, 0]


@pytest.mark.parametrize("taken", ["branch,Spur", "dcline,Link"])
def test_a_line_that_is_dead_for_its_far_end_fires_no_scheme(solve_named, taken):
    tables = extended(
        VALLEY,
        branch="Spur,Hill,Yard,0,0.05,1",
        dc_terminal="number,name,bus,p_mw,from_end; 1,Link,Hill,-20,1; 1,Link,Yard,20,0",
        scheme="name; Relief",
        action="scheme,table,element,field,value; Relief,load,Town,p,200",
    ) | {"bus": "name,base_kv,reference,area,status; Hill,400,1,1,1; Vale,400,,1,1; Coast,400,,2,1; Yard,400,,2,0"}
    assert solve_named(tables, f"Out,{taken}; Out,scheme,Relief").lost_mw("Out") == [0, 0]


@pytest.mark.parametrize("areas", ["1111", "1122", "2211", "1222", "2122", "1213"])
@pytest.mark.parametrize("cut_by_relay", [False, True])
def test_shedding_in_the_survivor_does_not_light_the_other_part(solve_named, areas, cut_by_relay):
    buses = "; ".join(f"{name},400,{area}" for name, area in zip(("Hill", "Vale", "Coast", "Isle"), areas, strict=True))
    tables = {
        "bus": f"name,base_kv,area; {buses}",
        "branch": "name,from_bus,to_bus,x_pu; North,Hill,Vale,0.03; Link,Vale,Coast,0.04; Twin,Vale,Coast,0.04;"
        "Cable,Coast,Isle,0.03",
        "gen": "name,bus,pg_mw,pmax_mw; Main,Hill,130,500; Diesel,Isle,60,300",
        "load": "name,bus,p_mw; Town,Vale,90; Port,Coast,70; Works,Isle,30",
        "scheme": "name,watched_branch,end,high; Relief,Cable,to,50",
        "action": "scheme,table,element,field,value; Relief,load,Works,status,0",
    }
    if cut_by_relay:
        tables = extended(tables, bus=f"Bay,400,{areas[1]}", scheme="Relay,Twin,from,30")
        tables = extended(
            tables, switch="name,from_bus,to_bus; Breaker,Vale,Bay", action="Relay,switch,Breaker,status,0"
        )
        tables["branch"] = tables["branch"].replace("Twin,Vale", "Twin,Bay")
    solution = solve_named(tables, "Split,branch,Link" + ("" if cut_by_relay else "; Split,branch,Twin"), "--settle")
    voltages = solution.values("buses", "vm_pu", "Split", "settled")
    assert {name for name, vm_pu in voltages.items() if vm_pu} == {"Coast", "Isle"} | ({"Bay"} & set(voltages))
    assert solution.lost_mw("Split", "settled") == [120, 130]


def test_a_neighbours_relays_act_in_two_islands_at_once(solve_named):
    def twice(header, rows):
        return "; ".join([header, *(rows.replace("#", side) for side in "EW")])

    def settled(area):
        tables = {
            "bus": twice("name,base_kv,area", f"Hill#,400,1; Coast#,400,{area}; Isle#,400,{area}"),
            "branch": twice(
                "name,from_bus,to_bus,x_pu",
                "Road#,Hill#,Coast#,0.1; Twin#,Hill#,Coast#,0.1; Ferry#,Hill#,Isle#,0.1; Cable#,Isle#,Coast#,0.02",
            ),
            "gen": twice("name,bus,pg_mw,pmax_mw", "Main#,Hill#,150,500"),
            "load": twice("name,bus,p_mw,q_mvar", "Port#,Coast#,100,40; Resort#,Isle#,50,5"),
            "scheme": twice("name,watched_branch,unit,high", "Relay#,Cable#,MW,10"),
            "action": twice("scheme,table,element,field,value", "Relay#,branch,Cable#,status,0"),
        }
        solution = solve_named(tables, "Tower,branch,TwinE; Tower,branch,TwinW", "--settle")
        assert not solution.verdict("Tower", "settled")["reason"]
        return solution.values("buses", "vm_pu", "Tower", "settled")

    inside = settled(1)
    assert inside["CoastE"] == pytest.approx(inside["CoastW"], abs=1e-4)
    assert inside["CoastE"] < inside["IsleE"] - 0.03
    assert settled(2) == pytest.approx(inside, abs=1e-4)


@pytest.mark.parametrize("coast", [1, 2])
@pytest.mark.parametrize("action", ["load,Town,p,20", "load,Resort,p,90"])
def test_a_listed_scheme_counts_in_which_part_survives(solve_named, coast, action):
    """Without it the mainland has 70 MW of load, and the isle 50."""
    tables = {
        "bus": f"name,base_kv,reference,area; Hill,400,1,1; Coast,400,,{coast}; Isle,400,,1",
        "branch": "name,from_bus,to_bus,x_pu; Tie,Hill,Coast,0.03; Cable,Hill,Isle,0.03",
        "gen": "name,bus,pg_mw,pmax_mw; Main,Hill,70,500; Diesel,Isle,50,300",
        "load": "name,bus,p_mw,q_mvar; Town,Hill,60,5; Port,Coast,10,1; Resort,Isle,50,5",
        "scheme": "name; Relief",
        "action": f"scheme,table,element,field,value; Relief,{action}",
    }
    solution = solve_named(tables, "Plain,branch,Cable; Fault,branch,Cable; Fault,scheme,Relief")
    assert solution.lost_mw("Plain") == [50, 50]
    assert solution.lost_mw("Fault") == [70, 70]
