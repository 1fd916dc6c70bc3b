"""What a center's own units show of the units that a neighbour lists as outages."""

import pytest
from open_bugs import open_bug, promised
from studying import HEADER, done


@open_bug("outages-list-a-neighbours-units")
def test_two_studies_do_not_give_a_neighbours_pmax(solve_named):
    tables = {
        "bus": "name,base_kv,area,reference; West,400,1,; East,400,2,1",
        "branch": "name,from_bus,to_bus,x_pu; Tie,West,East,0.01",
        "gen": "name,bus,pg_mw,pmax_mw; Own,West,100,400; Listed,East,63,800; Other,East,107,1450",
        "load": "name,bus,p_mw; Town,West,100; City,East,170",
    }
    asker = solve_named(tables, "Listed,gen,Listed").federation.replicas[0]

    def slacks(load_mw):
        study = done(asker, snapshot=1, outages="all", changes=f"{HEADER}load,Town,p,{load_mw}\n")
        path = f"/v1/studies/{study['study']}"
        outages = asker.get(f"{path}/contingencies")["contingencies"]
        queries = ["", *(f"?contingency={each['key']}" for each in outages if each["reason"] is None)]
        return [(asker.get(f"{path}/area{query}")["generators"][0]["p_mw"] - 100) / 400 for query in queries]

    whole, *without = (40 / (more - plain) for plain, more in zip(slacks(100), slacks(140), strict=True))
    promised(pytest.approx(800, rel=0.02) not in [whole - each for each in without], "the asker finds the unit's PMAX")
