"""What pandapower exports as `branch_g` belongs to the branch, and goes with it."""

from deployment import Deployment
from open_bugs import open_bug, promised
from steps import publish
from tiny import Bus, Line, Network

from harness.case import REFERENCE

LOAD_MW = 100


@open_bug("iron-losses-stay-when-a-transformer-opens")
def test_an_open_transformer_draws_nothing(program, tmp_path):
    buses, lines = [Bus(1, REFERENCE), Bus(2), Bus(2, pd=LOAD_MW)], [Line(), Line(2, 3), Line(2, 3)]
    study = Network(buses, lines=lines).write(tmp_path / "study")
    with (study / "case.m").open("a") as case:
        case.write("mpc.branch_g = [0; 0; 0.02];\n")
    (study / "snapshots/1.csv").write_text("table,element,field,value\nbranch,3,status,0\n")
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation:
        (unit,) = publish(federation, 1).areas[0]["generators"]
        promised(abs(unit["p_mw"] - LOAD_MW) < 0.1, f"lossless lines take {unit['p_mw']} MW to a load of {LOAD_MW}")
