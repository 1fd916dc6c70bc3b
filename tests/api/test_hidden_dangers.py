"""Wrong data and overloads that a view passes over."""

import pytest
from scene import TOWN, with_table


@pytest.mark.parametrize(
    ("vg_pu", "rows"), [(1, ["load,1,p,2000", "bus,Farm,vm_measured,0"]), (1.05, ["load,1,p,1130"])]
)
def test_a_wrong_load_that_follows_the_voltage_is_unbalanced(stage, vg_pu, rows):
    units = ["name,bus,pg_mw,pmax_mw", "Dam,Hill,1000,3000"]
    loads = ["name,bus,p_mw,q_mvar,p_impedance", "Homes,Town,1000,0,1", "Barn,Farm,20,0,0"]
    scene = stage(TOWN | {"gen": units, "load": loads}, ["North,branch,North"])
    setpoint = {1: [f"gen,1,vg,{vg_pu}"]}
    scene.publish(setpoint)
    measured = [f"branch,{tie['name']},p_measured,{tie['p_mw']}" for tie in scene.read(2)["ties"]]
    scene.publish(setpoint | {2: [*measured, *rows]})
    fit = scene.read(2)["fit"]
    assert fit["status"] == "unbalanced", fit


def test_an_overload_is_not_cleared_when_unnamed_parallel_lines_swap_rows(stage):
    scene = stage(TOWN, ["Tie,branch,Tie 1"])
    for first_pu, second_pu in ((0.01, 0.04), (0.04, 0.01)):
        rows = [f"11,Vale,Town,{first_pu},100", f"12,Vale,Town,{second_pu},100", "13,Vale,Farm,0.01,100"]
        scene.revise(2, with_table("branch", ["number,from_bus,to_bus,x_pu,rate_a_mva", *rows]))
        scene.publish({2: ["load,1,p,200"]})
    alarms = [each["alarm"] for each in scene.read(2, "alarms")["violations"]]
    assert "cleared" not in alarms, alarms


def test_an_overload_stays_in_view_when_they_swap_rows_and_change_size(stage):
    scene = stage(TOWN, ["Tie,branch,Tie 1"])
    for first_pu, second_pu in ((0.01, 0.04), (0.05, 0.012)):
        rows = [f"11,Vale,Town,{first_pu},100", f"12,Vale,Town,{second_pu},100", "13,Vale,Farm,0.01,100"]
        scene.revise(2, with_table("branch", ["number,from_bus,to_bus,x_pu,rate_a_mva", *rows]))
        scene.publish({2: ["load,1,p,200"]})
    alarms = {(each["element"], each["alarm"]) for each in scene.read(2, "alarms")["violations"]}
    assert alarms == {(11, "cleared"), (12, "new")}


@pytest.mark.parametrize("limits", [["North,from,MVA,30,", "North,from,MVA,90,"], ["North,from,MVA,30,60"]])
def test_an_overloaded_line_is_exported_with_the_limit_that_it_passes(stage, tmp_path, limits):
    scene = stage(TOWN | {"limit": ["branch,end,unit,value,duration_s", *limits]}, ["Lane,branch,Lane"])
    scene.publish()
    assert [each["limit"] for each in scene.read(2)["violations"]] == [30]
    assert scene.command("export", 2, "--matpower", tmp_path / "area.m").returncode == 0
    rate_a = float((tmp_path / "area.m").read_text().partition("mpc.branch = [")[2].split()[5])
    assert rate_a == 30, f"RATE_A is {rate_a}"
