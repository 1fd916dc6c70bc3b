"""What a bay switches off does not depend on where the borders run."""

import pytest
from named_networks import VALLEY, extended
from studying import HEADER, done


def test_a_bay_behind_a_tie_keeps_its_load(solve_named):
    tables = VALLEY | {"bus": "name,base_kv,reference,area,bay; Hill,400,1,1,; Vale,400,,1,; Coast,400,,2,1"}
    assert solve_named(tables, "North,branch,North").values("ties", "p_mw")["Tie"] == pytest.approx(-40, abs=0.01)


def link(far_area, is_closed=1):
    return {
        "bus": "name,base_kv,reference,bay,area; Hill,400,1,,1; Vale,400,,,1; Vale bay,400,,1,1;"
        f"Isle,400,1,,{far_area}; Port,400,,,{far_area}; Port bay,400,,1,{far_area}",
        "switch": f"name,from_bus,to_bus,status; Near,Vale,Vale bay,1; Far,Port,Port bay,{is_closed}",
        "branch": "name,from_bus,to_bus,x_pu; North,Hill,Vale,0.06; South,Hill,Vale,0.06; Shore,Isle,Port,0.03",
        "gen": "name,bus,pg_mw,pmax_mw; Main,Hill,250,900; Diesel,Isle,150,900",
        "load": "name,bus,p_mw,q_mvar; Town,Vale,150,120; Docks,Port,250,60",
        "dc_terminal": "number,name,bus,p_mw,from_end,vm_pu,qmin_mvar,qmax_mvar;"
        "1,Link,Vale bay,-100,1,1.02,-300,300; 1,Link,Port bay,100,0,1.02,-300,300",
    }


@pytest.mark.parametrize("far_area", [1, 2])
@pytest.mark.parametrize("is_joined", [False, True])
def test_a_converter_holds_its_voltage_while_the_far_bay_is_open(solve_named, far_area, is_joined):
    tables = extended(link(far_area), branch="Cable,Hill,Isle,0.05") if is_joined else link(far_area)
    solution = solve_named(tables, "North,branch,North; Shore,branch,Shore", readings="switch,Far,status,0")
    for outage in (None, "North", "Shore"):
        assert solution.values("buses", "vm_pu", outage)["Vale"] == pytest.approx(1.02, abs=1e-4)
    assert sum(solution.values("generators", "p_mw").values()) == pytest.approx(400, abs=0.01)
    assert not any(row["p_mw"] for row in solution.rows("dc_terminals"))
    solution.verify()


def test_it_does_so_in_an_estimate_without_the_far_center(solve_named):
    solution = solve_named(link(2), "North,branch,North", readings="switch,Far,status,0")
    near = solution.federation.replicas[0]
    study = done(near, snapshot=1, absent=["area-2"], changes=HEADER)["study"]
    buses = {bus["name"]: bus["vm_pu"] for bus in near.get(f"/v1/studies/{study}/area")["buses"]}
    assert buses["Vale"] == pytest.approx(1.02, abs=1e-4)


def test_a_bay_that_is_open_in_the_model_may_be_closed(solve_named):
    solution = solve_named(link(1, is_closed=0), "North,branch,North; Link,dcline,Link", readings="switch,Far,status,1")
    assert solution.values("generators", "p_mw")["Diesel"] == pytest.approx(150, abs=0.01)
