"""What only release 0.7.0 stores: states by its rules, and forecasts that name no model. To write it again:

PYTHONPATH=.:python:tests/support python3 tests/cluster/released_scenes.py PROGRAM_OF_0_7

That program needs its limit of a year on forecasts raised, so that these are not dropped as the tests grow old.
"""

import sys
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import named_networks
import scene
from released_data import FOLDER, keep, set_center_keys

from harness.federation import Program, split

SCENES = FOLDER / "scenes"
KEPT = "study/case.csv", "*.txt", *(f"fed/centers/*/{name}" for name in ("*.csv", "snapshots", "data"))
FORECAST_FOR, TAKEN_BACK_FOR = "2099-01-01T18:00:00Z", "2099-01-02T18:00:00Z"


def running(program, work, *options):
    federation = split(program, work / "study", work / "fed", "--replicas", 1, *options)
    set_center_keys(federation.folder)
    return federation.running()


def tripped_bay(program, work):
    tables = named_networks.extended(
        named_networks.VALLEY,
        bus="Bay,400,,1,0.96,",
        switch="name,from_bus,to_bus; Breaker,Vale,Bay",
        scheme="name; Intertrip",
        action="scheme,table,element,field,value; Intertrip,switch,Breaker,status,0",
    )
    named_networks.write_study(work / "study", tables, "North,branch,North; North,scheme,Intertrip")
    with running(program, work) as federation:
        [violation] = named_networks.Solution(federation).listed("violations", "North")
    (work / "violation.txt").write_text(repr(violation["value"]))


def shed_pump(program, work):
    """Only later rules let the unit behind the listed breaker take slack, and count the pump as lost load."""
    tables = named_networks.extended(
        named_networks.VALLEY,
        bus="Bay,400,,1,,",
        switch="name,from_bus,to_bus; Breaker,Hill,Bay",
        scheme="name; Relief",
        action="scheme,table,element,field,value; Relief,gen,Pump,status,0",
    ) | {"gen": "name,bus,pg_mw,pmax_mw; Main,Bay,0,500; Pump,Vale,-30,0; Other,Coast,100,900"}
    named_networks.write_study(work / "study", tables, "North,branch,North; North,scheme,Relief; Open,switch,Breaker")
    with running(program, work, "--settle") as federation:
        named_networks.Solution(federation)


def forecasts(program, work):
    def ago(seconds):
        return (datetime.now(UTC) - timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%SZ")

    scene.write_study(work / "study", scene.TOWN, ["Lane,branch,Lane"])
    with running(program, work) as federation:
        town = scene.Scene(federation)
        town.publish(measured_at=ago(20))
        (work / "before the forecast.txt").write_text(ago(10))
        town[2].succeed("PUT", f"/v1/forecast?for={FORECAST_FOR}", scene.rows_text("load,2,p,70").encode())
        town[2].succeed("PUT", f"/v1/forecast?for={TAKEN_BACK_FOR}", scene.rows_text("end,,,").encode())


if __name__ == "__main__":
    for make in (tripped_bay, shed_pump, forecasts):
        with tempfile.TemporaryDirectory() as scratch:
            make(Program(Path(sys.argv[1]).resolve()), Path(scratch))
            keep(Path(scratch), KEPT, SCENES / f"{make.__name__}.tar.xz")
