"""Only the islands tell whether a part is live, and a flow alone tells little of what lies behind it."""

import pytest
from named_networks import VALLEY, extended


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
