"""An outage has two stages, and a plan that is verified in one may do harm in the other."""

import pytest
from studying import done

# Without North, South is overloaded. The dam can relieve it, but then Feed passes its scheme's trigger.
TABLES = {
    "bus": "name,base_kv,reference,area; Hill,400,1,1; Town,400,,1; Lake,400,,1; Coast,400,,2",
    "branch": "name,from_bus,to_bus,x_pu,rate_c_mva; North,Hill,Town,0.02,0; South,Hill,Town,0.02,140;"
    "Link,Hill,Lake,0.05,0; Feed,Lake,Town,0.02,0; Tie,Hill,Coast,0.02,0",
    "gen": "name,bus,pg_mw,pmax_mw; Main,Hill,210,400; Dam,Lake,10,100",
    "load": "name,bus,p_mw,status; Town,Town,200,1; Mill,Town,10,1; Port,Coast,10,1",
    "scheme": "name,watched_branch,unit,high; Guard,Feed,MW,65",
}


@pytest.mark.parametrize("action", ["branch,Feed,status,0", "load,Mill,status,0"])
def test_a_plan_that_sets_off_a_harmful_scheme_is_not_called_a_cure(solve_named, action):
    tables = TABLES | {"action": f"scheme,table,element,field,value; Guard,{action}"}
    replica = solve_named(tables, "North,branch,North; North,scheme,Guard", "--settle").federation.replicas[0]
    study = done(replica, snapshot=1, relieve={"kind": "flow", "element": "South", "contingency": "North"})["study"]
    relief = replica.get(f"/v1/studies/{study}/relief")
    tried = done(replica, snapshot=1, changes=relief["plan"]["changes"])["study"]
    settled = replica.get(f"/v1/studies/{tried}/area?stage=settled")
    assert not relief["cured"] or (settled["violations"], settled["losses"]) == ([], [])
    assert relief["cured"] or relief["plan"]["setback"] == ("lost_load" if "Mill" in action else "other_stage")
    assert relief["after"] < relief["value"], "the dam can still give a little"
