"""A MATPOWER case whose bus names are numbers, and not the buses' own."""

import pytest
from open_bugs import promised

from harness.federation import now, split

CASE = """mpc.baseMVA = 100;
mpc.bus = [
  1 3  0 0 0 0 1 1 0 230 1 1.1 0.9;
  2 1 50 5 0 0 1 1 0 230 1 1.1 0.9;
  3 1 50 5 0 0 1 1 0 230 1 1.1 0.9;
];
mpc.gen = [1 100 0 300 -300 1.02 100 1 500 0];
mpc.branch = [1 2 0 0.05 0 100 0 0 0 0 1; 1 3 0 0.05 0 300 0 0 0 0 1];
mpc.bus_name = {'1'; '3'; '2'};
"""
BY_NAME = b"table,element,field,value\nbus,3,pd,200\nbus,3,qd,5\nbus,2,pd,10\nbus,2,qd,5\ngen,1,pg,210\nend,,,\n"


def test_a_name_is_not_taken_for_another_bus_without_a_word(program, tmp_path):
    (study := tmp_path / "study").mkdir()
    (study / "case.m").write_text(CASE)
    assert "another bus's number" in program.run("check", study / "case.m").stdout
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        [replica] = federation.replicas
        if replica.call("PUT", f"/v1/snapshots/1?measured_at={now()}", BY_NAME).status == 400:
            return
        assert replica.outcome(1)["state"] == "published"
        feeder_mw = replica.get("/v1/solutions/1/area")["branches"][0]["p_from_mw"]
    promised(feeder_mw == pytest.approx(200), f"the bus named 3 draws {feeder_mw} MW")


@pytest.mark.parametrize(
    ("buses", "is_taken"),
    [("2", False), ("1 2", False), ("+2 +3", True), ("2 4", True), ("2 4 Hill", False), ("+2 Hill", True)],
)
def test_a_file_must_show_that_it_goes_by_numbers(program, tmp_path, buses, is_taken):
    case = CASE.replace("];\nmpc.gen", "4 4 0 0 0 0 1 1 0 230 1 1.1 0.9];\nmpc.gen").replace("'2'}", "'2'; 'Hill'}")
    (tmp_path / "case.m").write_text(case)
    rows = "".join(f"bus,{bus},pd,50\n" for bus in buses.split())
    (tmp_path / "snapshots").mkdir()
    (tmp_path / "snapshots/1.csv").write_text(f"table,element,field,value\n{rows}")
    result = program.run("split", tmp_path, tmp_path / "federation", "--replicas", 1)
    assert (result.returncode == 0, "with a plus sign" in result.stderr) == (is_taken, not is_taken), result.stderr
    if is_taken:
        [center] = tmp_path.glob("federation/centers/*")
        program.succeed("check", center / "model.m", "--snapshot", center / "snapshots/1.csv")
