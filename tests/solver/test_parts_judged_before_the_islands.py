"""Only the islands tell whether a part is live, and a flow alone tells little of what lies behind it."""

import pytest
from named_networks import VALLEY, extended
from open_bugs import open_bug, promised


def test_a_rise_passes_over_a_load_that_is_dark_in_one_center(solve_named):
    assert risen_mw(solve_named, far_area=1) == pytest.approx(60, abs=0.1)


def test_a_rise_passes_over_a_load_whose_tie_leads_to_a_dark_neighbour(solve_named):
    assert risen_mw(solve_named, far_area=2) == pytest.approx(60, abs=0.1)


def test_a_rise_passes_over_a_load_that_has_only_a_compensator(solve_named):
    units = "name,bus,pg_mw,pmax_mw,compensator; Main,Hill,300,2000,0; Static,Yard,0,0,1"
    assert risen_mw(solve_named, far_area=1, gen=units) == pytest.approx(60, abs=0.1)


def risen_mw(solve_named, far_area, **replaced):
    tables = extended(
        VALLEY,
        bus=f"Yard,400,,1,,1; Stub,400,,{far_area},,1",
        branch="Spur,Yard,Stub,0,0.03,1",
        load="Idle,Yard,300,0,1",
        scheme="name; Rise",
        action="scheme,table,element,field,value,operation; Rise,load,Idle,p,0,share; Rise,load,Town,p,-60,shed",
    )
    solution = solve_named(tables | replaced, "Rise,scheme,Rise")
    solution.verify()
    before, after = (solution.values("branches", "p_to_mw", outage)["North"] for outage in (None, "Rise"))
    return 2 * (before - after)


def with_condenser(farm_area, lines):
    """It stands at Farm and watches Vale. Its lines may lead through a second center."""
    return extended(VALLEY, bus=f"Farm,400,,1,,1; Shed,400,,{farm_area},,1", load="Barn,Farm,5,0,1", branch=lines) | {
        "gen": "name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,regulated_bus;"
        "Main,Hill,300,2000,,,; Idler,Farm,0,0,-9,9,Vale"
    }


@pytest.mark.parametrize("far_area", [1, 2])
@pytest.mark.parametrize(("link", "lost_mw"), [(0, 5), (1, 0)], ids=["apart", "joined"])
def test_an_island_whose_condenser_watches_another_is_dark(solve_named, far_area, link, lost_mw):
    tables = with_condenser(far_area, f"Lane,Farm,Shed,0,0.03,1; Link,Shed,Vale,0,0.03,{link}")
    tables = extended(tables, bus=f"Post,400,,{far_area},,1", branch="Spur,Vale,Post,0,0.03,1")
    assert sum(area["lost_load_mw"] for area in solve_named(tables, "North,branch,North").areas()) == lost_mw


@pytest.mark.parametrize("far_area", [1, 2])
@pytest.mark.parametrize("link", [0, 1])
def test_a_condenser_follows_the_snapshots_switching(solve_named, far_area, link):
    def state(in_model, readings=""):
        tables = with_condenser(far_area, f"Lane,Farm,Shed,0,0.03,1; Link,Shed,Vale,0,0.03,{in_model}")
        tables = extended(tables, bus=f"Post,400,,{far_area},,1", branch="Spur,Vale,Post,0,0.03,1")
        solution = solve_named(tables, "North,branch,North", readings=readings)
        return {
            (outage, name): vm_pu
            for outage in (None, "North")
            for name, vm_pu in solution.values("buses", "vm_pu", outage).items()
        }

    assert state(1 - link, f"branch,Link,status,{link}") == pytest.approx(state(link), abs=1e-4)


def pocket(solve_named, flows_mw, far_area, vm_pu=0, pmax_mw="", farm_mw=0):
    """Gives the outages that are not secure. The second boundary ends at the works, which may be another center's."""
    first, second = (f"400,X{place},0.03,{-mw},{vm_pu},{pmax_mw}" for place, mw in enumerate(flows_mw))
    tables = extended(
        VALLEY,
        bus=f"Edge,400,,1,,1; Site,400,,{far_area},,1",
        branch="Lane,Edge,Site,0,0.03,1",
        load=f"Works,Site,{sum(flows_mw) + farm_mw},0,1; Farm,Edge,{-farm_mw},0,1",
    ) | {
        "tie": f"number,name,bus,base_kv,boundary,x_pu,p_mw,vm_pu,pmax_mw;8,First,Edge,{first}; 9,Second,Site,{second}"
    }
    solution = solve_named(tables, "First,branch,First; Second,branch,Second; Farm,load,Farm")
    return {name for name in ("First", "Second", "Farm") if solution.verdict(name)["status"] != "solved"}


@pytest.mark.parametrize("far_area", [1, 2])
@pytest.mark.parametrize("vm_pu", [0, 1.02])
@pytest.mark.parametrize(
    ("flows_mw", "farm_mw", "unsafe"),
    [((85, 5), 0, {"First"}), ((45, 45), 0, set()), ((4, 4), 90, set()), ((1, 60), 90, {"Second"})],
    ids=str,
)
def test_a_boundary_of_unknown_size_replaces_only_its_like(solve_named, far_area, vm_pu, flows_mw, farm_mw, unsafe):
    assert pocket(solve_named, flows_mw, far_area, vm_pu, farm_mw=farm_mw) == unsafe


@pytest.mark.parametrize("far_area", [1, 2])
def test_a_boundary_with_a_stated_range_gives_all_of_it(solve_named, far_area):
    assert not pocket(solve_named, (85, 5), far_area, 1.02, pmax_mw=100)


@pytest.mark.parametrize("far_area", [1, 2])
@pytest.mark.parametrize(("vm_pu", "flow_mw"), [(0, 100), (1, 100), (1, 0)])
def test_a_farm_that_loses_one_boundary_overloads_the_other(solve_named, far_area, vm_pu, flow_mw):
    tables = {
        "bus": f"name,base_kv,area; Farm,110,1; East,110,1; West,110,{far_area}",
        "branch": "name,from_bus,to_bus,r_pu,x_pu,rate_a_mva; Lost,Farm,West,0.002,0.02,150;"
        "Left,Farm,East,0.002,0.02,150",
        "tie": "name,bus,base_kv,boundary,x_pu,p_mw,vm_pu;"
        + ";".join(f"To{bus},{bus},110,X{bus},0.02,{flow_mw},{vm_pu}" for bus in ("East", "West")),
        "gen": "name,bus,pg_mw,pmax_mw,regulates; Wind,Farm,200.4,300,0",
    }
    solution = solve_named(tables, "Lost,branch,Lost")
    assert solution.values("branches", "p_from_mw", "Lost")["Left"] == pytest.approx(200, abs=7)
    assert solution.listed("violations", "Lost")


@pytest.mark.parametrize("far_area", [1, 2])
def test_an_idle_boundary_covers_the_losses_of_an_idle_farm(solve_named, far_area):
    tables = {
        "bus": f"name,base_kv,area; Shore,220,1; Sea,220,{far_area}; Farm,66,{far_area}",
        "branch": "name,from_bus,to_bus,r_pu,x_pu,b_pu,g_pu; Cable,Shore,Sea,0.006,0.02,0.8,0;"
        "Bank,Sea,Farm,0.001,0.04,0,0.005",
        "tie": "name,bus,base_kv,boundary,x_pu,p_mw,vm_pu; Landing,Shore,220,X,0.02,0,1",
        "load": "name,bus,p_mw,q_mvar; Pumps,Farm,0.2,0",
        "gen": "name,bus,pg_mw,pmax_mw,regulates; Wind,Farm,0,300,0",
    }
    assert solve_named(tables, "Bank,branch,Bank").values("buses", "vm_pu")["Farm"] == pytest.approx(1.02, abs=0.02)


@pytest.mark.parametrize("boundary", ["1,-100,100", "0,0,0"], ids=["stated", "flow alone"])
@pytest.mark.parametrize("boundary_bus", ["Barn", "Farm"])
@pytest.mark.parametrize("town_mw", [100, 10])
def test_a_pocket_is_fed_whose_plant_regulates_another_island(solve_named, town_mw, boundary_bus, boundary):
    def barn_pu(far_area, regulates):
        tables = {
            "bus": f"name,base_kv,area,reference; Hill,110,1,1; Farm,110,1,;Vale,110,{far_area},; Barn,110,{far_area},",
            "branch": "name,from_bus,to_bus,x_pu,status; Down,Hill,Vale,0.02,1; Lane,Farm,Barn,0.02,1;"
            "Up,Farm,Hill,0.05,0",
            "tie": "name,bus,base_kv,boundary,x_pu,p_mw,vm_pu,pmin_mw,pmax_mw;"
            f"In,{boundary_bus},110,X,0.02,-10,{boundary}",
            "load": f"name,bus,p_mw,q_mvar; Town,Vale,{town_mw},1; Dairy,Barn,30,10",
            "gen": "name,bus,pg_mw,pmax_mw,regulated_bus,qg_mvar,regulates;"
            f"Main,Hill,{town_mw},300,,0,1; Small,Farm,20,60,Hill,2,{regulates}",
        }
        return solve_named(tables, "Down,branch,Down").values("buses", "vm_pu")["Barn"]

    assert [barn_pu(1, 1), barn_pu(2, 1)] == pytest.approx([barn_pu(1, 0)] * 2, abs=1e-4)


@open_bug("borders-step-a-feeders-bound")
def test_a_feeders_bound_is_the_same_in_every_cut(solve_named):
    def status(far_area):
        tables = {
            "bus": f"name,base_kv,area; East,110,1; West,110,{far_area}",
            "branch": "name,from_bus,to_bus,x_pu; Lane,East,West,0.02",
            "tie": "name,bus,base_kv,boundary,x_pu,p_mw,vm_pu; Great,East,110,XA,0.02,-66,1;"
            "Small,West,110,XB,0.02,-34,1",
            "load": "name,bus,p_mw,q_mvar; Town,East,64.9,0; Works,West,54.3,0",
            "gen": "name,bus,pg_mw,pmax_mw,regulates; Sun,East,19.2,0,0",
        }
        return solve_named(tables, "Great,branch,Great").verdict("Great")["status"]

    whole, cut = status(1), status(2)
    promised(whole == cut, f"{whole} in one center, {cut} in two")


@pytest.mark.parametrize(
    ("far_area", "farm_runs"),
    [(1, 0), (2, 0), (1, 1), pytest.param(2, 1, marks=open_bug("stray-condenser-keeps-a-part-after-an-outage"))],
)
def test_a_condenser_that_watches_another_island_carries_no_part_after_an_outage(solve_named, far_area, farm_runs):
    tables = {
        "bus": f"name,base_kv,area,reference; Hill,110,{far_area},1; Vale,110,1,; Farm,110,1,; Barn,110,{far_area},",
        "branch": "name,from_bus,to_bus,x_pu,status; Down,Hill,Vale,0.04,1; Lane,Farm,Barn,0.02,1; Up,Farm,Vale,0.05,0",
        "load": "name,bus,p_mw,q_mvar; Town,Vale,100,10; Own,Hill,20,5; Dairy,Farm,5,0",
        "gen": "name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,regulated_bus,status;"
        f"Main,Hill,120,300,,,,1; Idler,Vale,0,0,-40,40,Farm,1; Mill,Barn,5,20,,,,{farm_runs}",
    }
    solution = solve_named(tables, "Down,branch,Down")
    promised(solution.verdict("Down")["status"] == "solved", solution.verdict("Down"))
    assert solution.lost_mw("Down")[0] == 100
