"""A PMAX that stands for no limit changes no state."""

import pytest


@pytest.mark.parametrize("pmax_mw", [1e7, 1e10, 1e15, 1.7976931348623157e308])
def test_any_large_pmax_gives_the_same_voltages(solve_named, pmax_mw):
    tables = {
        "bus": "name,base_kv,reference,area; Hill,230,1,1; Vale,230,,2; Mill,230,,2",
        "branch": "name,from_bus,to_bus,r_pu,x_pu,b_pu; North,Hill,Vale,0.008,0.08,0.02;"
        "South,Hill,Vale,0.008,0.08,0.02; Lane,Vale,Mill,0.005,0.05,0.02",
        "load": "bus,p_mw,q_mvar; Vale,100,20; Mill,30,10",
    }
    usual, boundless = (
        solve_named(tables | {"gen": f"bus,vg_pu,pg_mw,pmax_mw; Hill,1.02,120,{each}"}, "North,branch,North")
        for each in (2000, pmax_mw)
    )
    for outage in None, "North":
        assert boundless.values("buses", "vm_pu", outage) == pytest.approx(
            usual.values("buses", "vm_pu", outage), abs=1e-4
        )
