"""Beyond its span a neighbour's units have no limits. Nothing that follows from those equations is shown."""

import pytest
from studying import HEADER, ask, done, outcome

# With more output at Dam, the loss of A trips it. Full then reaches its PMAX, and the power comes over Two. Were Full
# without a limit, One would set off the shedding, which brings the slack back within the span.
SCHEMES = {
    "bus": "name,base_kv,area,reference; Plant,400,1,; City,400,1,; M1,400,2,; M2,400,2,1; Mill,400,1,",
    "branch": "name,from_bus,to_bus,x_pu; A,Plant,City,0.01; B,Plant,City,0.01; One,City,M1,0.01; Two,City,M2,0.01;"
    "C,City,Mill,0.01; D,City,Mill,0.01",
    "gen": "name,bus,pg_mw,pmax_mw; Dam,Plant,500,600; Full,M1,870,1000; Free,M2,300,1000",
    "load": "name,bus,p_mw; Town,City,500; Works,City,280; D1,M1,720; D2,M2,150; Saw,Mill,10; Kiln,Mill,10",
    "scheme": "name,watched_branch,unit,high; Trip,B,MVA,550; Shedding,One,MVA,400; First,D,MVA,15",
    "action": "scheme,table,element,field,value; Trip,gen,Dam,status,0; Shedding,load,Town,status,0;"
    "First,load,Saw,status,0",
}


def test_a_stage_that_a_round_beyond_the_span_has_led_to_is_withheld(solve_named):
    asker = solve_named(SCHEMES, "A,branch,A; C,branch,C", "--settle").federation.replicas[0]
    study = done(asker, snapshot=1, outages=["A", "C"], changes=f"{HEADER}gen,Dam,pg,590\nload,Town,p,590\n")
    path = f"/v1/studies/{study['study']}/area"
    keys = {each["id"]: each["key"] for each in asker.get(path)["contingencies"]}
    statuses = {
        name: [asker.call("GET", f"{path}?contingency={key}{stage}").status for stage in ("", "&stage=settled")]
        for name, key in keys.items()
    }
    assert statuses == {"A": [200, 409], "C": [200, 200]}
    assert study["outages_beyond_bound"] == 1


def test_the_owner_of_an_outage_checks_its_own_rounds_too(solve_named):
    """Without A, the neighbour trips Dam and then sheds Town. Only the asker's export takes that beyond the span."""
    tables = {
        "bus": "name,base_kv,area,reference; Home,400,1,1; Plant,400,2,; City,400,2,; M1,400,2,",
        "branch": "name,from_bus,to_bus,x_pu; Tie,Home,Plant,0.01; A,Plant,City,0.01; B,Plant,City,0.01;"
        "One,City,M1,0.01",
        "gen": "name,bus,pg_mw,pmax_mw; Own,Home,100,200; Dam,Plant,500,600; Full,M1,870,1000",
        "load": "name,bus,p_mw; Farm,Home,100; Town,City,500; Works,City,150; D1,M1,720",
        "scheme": "name,watched_branch,unit,high; Trip,B,MVA,530; Shedding,One,MVA,400",
        "action": "scheme,table,element,field,value; Trip,gen,Dam,status,0; Shedding,load,Town,status,0",
    }
    asker = solve_named(tables, "A,branch,A", "--settle").federation.replicas[0]
    assert done(asker, snapshot=1, outages="all")["outages_beyond_bound"] == 0
    assert done(asker, snapshot=1, outages="all", changes=f"{HEADER}load,Farm,p,40\n")["outages_beyond_bound"] == 1


@pytest.mark.parametrize("town_mw", [2100, 100], ids=["lesser island", "main island"])
def test_a_cut_off_neighbour_is_not_said_to_diverge(solve_named, town_mw):
    """It must make 500 MW more. Without its PMAX, Full would send more than Long can carry."""
    tables = {
        "bus": "name,base_kv,area,reference; City,400,1,1; Far,400,2,; Hub,400,2,",
        "branch": "name,from_bus,to_bus,x_pu; Tie,City,Hub,0.01; Long,Far,Hub,0.5",
        "gen": f"name,bus,pg_mw,pmax_mw; Dam,City,{town_mw + 500},4000; Full,Far,870,1000; Free,Hub,100,1000",
        "load": f"name,bus,p_mw; Town,City,{town_mw}; D1,Far,850; D2,Hub,620",
    }
    asker = solve_named(tables, "Dam,gen,Dam").federation.replicas[0]
    study = outcome(asker, ask(asker, snapshot=1, outages=[], changes=f"{HEADER}branch,Tie,status,0\n"))
    assert study["reason"] == "unbalanced"


def test_an_outage_whose_false_equations_fail_is_counted(solve_named):
    tables = {
        "bus": "name,base_kv,area,reference; City,400,1,1; Far,400,2,; Hub,400,2,",
        "branch": "name,from_bus,to_bus,x_pu; Tie,City,Hub,0.01; Long,Far,Hub,0.5",
        "gen": "name,bus,pg_mw,pmax_mw; Dam,City,2590,4000; Peak,City,10,1600; Full,Far,870,1000; Free,Hub,100,1000",
        "load": "name,bus,p_mw; Town,City,2100; D1,Far,850; D2,Hub,620",
    }
    asker = solve_named(tables, "Peak,gen,Peak").federation.replicas[0]
    study = done(asker, snapshot=1, outages=["Peak"], changes=f"{HEADER}gen,Peak,pg,1510\ngen,Dam,pg,1090\n")
    rows = asker.get(f"/v1/studies/{study['study']}/contingencies")["contingencies"]
    assert [row["reason"] for row in rows] == ["undetermined"]
    assert study["outages_beyond_bound"] == 1
