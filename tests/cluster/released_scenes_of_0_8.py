"""What only release 0.8.0 stores: states by its rules, and readings without the limits that follow from them.

PYTHONPATH=.:python:tests/support python3 tests/cluster/released_scenes_of_0_8.py PROGRAM_OF_0_8
"""

import json
import sys
import tempfile
from pathlib import Path

from named_networks import VALLEY, Solution, extended, write_study
from released_data import keep
from released_scenes import KEPT, SCENES, running

from harness.federation import Program

MEASURED_AT = "2026-12-01T12:00:00Z"


def mvar_of_units(replica, snapshot):
    """In the base case, and in both stages of each outage."""
    path = f"/v1/solutions/{snapshot}/area"
    keys = [row["key"] for row in replica.get(path)["contingencies"]]
    queries = [f"?contingency={key}&stage={stage}" for key in keys for stage in ("instant", "settled")]
    return [unit["q_mvar"] for query in ("", *queries) for unit in replica.get(path + query)["generators"]]


def remote_plants(program, work):
    """Only later rules keep the share of the small unit, which is behind a listed breaker, within its plant."""
    tables = extended(
        VALLEY,
        bus="East,400,,1,,1; Bay,400,,1,,; West,400,,1,,1",
        branch="Up,East,Vale,0,0.1,1; Down,West,Vale,0,0.1,1",
        switch="name,from_bus,to_bus; Breaker,East,Bay",
    ) | {
        "gen": "name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,vg_pu,regulated_bus; Main,Hill,300,900,,,1,;"
        "Small,Bay,10,100,-5,5,1.01,Vale; Big,East,10,100,,,1.01,Vale; Other,West,10,100,-300,300,1.01,Vale"
    }
    write_study(work / "study", tables, "North,branch,North; Open,switch,Breaker")
    with running(program, work, "--settle") as federation:
        Solution(federation)
        (work / "mvar.txt").write_text(json.dumps(mvar_of_units(federation.replicas[0], 1)))


def unit_without_a_range(program, work):
    tables = VALLEY | {
        "gen": "name,bus,pg_mw,pmax_mw,qg_mvar,qmin_mvar,qmax_mvar; Main,Hill,300,900,0,,; Fixed,Vale,10,20,5,5,5"
    }
    write_study(work / "study", tables, "North,branch,North", "gen,Fixed,qg,8")
    with running(program, work) as federation:
        for replica in federation.replicas:
            replica.submit(1, MEASURED_AT, federation.snapshot_files(1)[replica.center])
        assert federation.replicas[0].outcome(1)["state"] == "published"


if __name__ == "__main__":
    for make in (remote_plants, unit_without_a_range):
        with tempfile.TemporaryDirectory() as scratch:
            make(Program(Path(sys.argv[1]).resolve()), Path(scratch))
            keep(Path(scratch), KEPT, SCENES / f"{make.__name__}.tar.xz")
