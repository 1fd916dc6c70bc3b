"""Advisory studies under `--slack reference` with no reference unit, in which a third center's scheme fires."""

import pytest

TABLES = {
    "bus": ["name,base_kv,reference,area", "Hill,400,,1", "Gate,400,1,2", "Vale,400,,2", "Coast,400,,3"],
    "branch": ["name,from_bus,to_bus,x_pu", "West,Hill,Gate,0.01", "Feed,Gate,Vale,0.02", "East,Vale,Coast,0.02"],
    "gen": [
        "name,bus,pg_mw,pmax_mw,status",
        *("Dam,Hill,60,70,1", "Spare,Gate,10,50,0", "Steam,Vale,40,1500,1"),
        *("Diesel,Vale,5,10,0", "Wind,Coast,100,100,1"),
    ],
    "load": ["name,bus,p_mw,q_mvar", "Farm,Hill,60,0", "Town,Vale,40,0", "Port,Coast,100,0"],
    "scheme": ["name,watched_branch,unit,high", "Relief,Feed,MW,30"],
}


@pytest.mark.parametrize("action", ["load,Town,p,35", "gen,Diesel,status,1"])
def test_a_small_scheme_leaves_the_settled_stage_estimated(stage, action):
    tables = TABLES | {"action": ["scheme,table,element,field,value", f"Relief,{action}"]}
    scene = stage(tables, ["Dam,generator,Dam"], "--settle", "--slack", "reference")
    scene.publish()
    (published,) = scene.read(1, "contingencies?stage=settled")["contingencies"]
    assert published["status"] == "solved"
    study = scene.study(1, absent=["area-3"])["study"]
    (estimated,) = scene[1].get(f"/v1/studies/{study}/contingencies?stage=settled")["contingencies"]
    assert estimated["status"] == "estimated", estimated["reason"]
