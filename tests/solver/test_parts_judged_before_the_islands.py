"""What an area decides about a part before it knows whether that is live, or by a flow alone."""

import pytest
from named_networks import VALLEY, extended
from open_bugs import open_bug, promised


def test_a_rise_passes_over_a_load_that_is_dark_in_one_center(solve_named):
    assert risen_mw(solve_named, far_area=1) == pytest.approx(60, abs=0.1)


@open_bug("con-change-counts-a-dark-load")
def test_a_rise_passes_over_a_load_whose_tie_leads_to_a_dark_neighbour(solve_named):
    promised(abs(risen_mw(solve_named, far_area=2) - 60) < 0.1, "the dark load bears a part")


def risen_mw(solve_named, far_area):
    tables = extended(
        VALLEY,
        bus=f"Yard,400,,1,,1; Stub,400,,{far_area},,1",
        branch="Spur,Yard,Stub,0,0.03,1",
        load="Idle,Yard,300,0,1",
        scheme="name; Rise",
        action="scheme,table,element,field,value,operation; Rise,load,Idle,p,0,share; Rise,load,Town,p,-60,shed",
    )
    solution = solve_named(tables, "Rise,scheme,Rise")
    before, after = (solution.values("branches", "p_to_mw", outage)["North"] for outage in (None, "Rise"))
    return 2 * (before - after)


@open_bug("condenser-island-is-unsolved-not-dark")
def test_an_island_whose_condenser_watches_another_is_dark(solve_named):
    tables = extended(VALLEY, bus="Farm,400,,1,,1", load="Barn,Farm,5,0,1") | {
        "gen": "name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,regulated_bus;"
        "Main,Hill,300,2000,,,; Idler,Farm,0,0,-9,9,Vale"
    }
    lost_mw = sum(area["lost_load_mw"] for area in solve_named(tables, "North,branch,North").areas())
    promised(lost_mw == 5, "its load is not lost")


@open_bug("pocket-is-lit-by-half-its-need")
def test_a_boundary_of_unknown_size_does_not_make_many_times_its_flow(solve_named):
    tables = extended(
        VALLEY,
        bus="Edge,400,,1,,1",
        load="Works,Edge,90,0,1",
        tie="number,name,bus,base_kv,boundary,x_pu,p_mw; 8,Grid,Edge,400,X1,0.03,-85; 9,Plant,Edge,400,X2,0.03,-5",
    )
    solution = solve_named(tables, "Grid,branch,Grid")
    is_secure = solution.verdict("Grid")["status"] == "solved" and not solution.listed("losses", "Grid")
    promised(not is_secure, "a flow of 5 MW becomes 90")
