"""An exported case has the modes that were solved."""

import pytest
from named_networks import VALLEY, extended

from harness.case import read_case


@pytest.mark.parametrize(("qmax_mvar", "bus_type"), [(500, 2), (20, 1)])
def test_a_unit_that_holds_a_remote_bus_is_on_a_pq_bus_only_at_its_limit(
    program, solve_named, tmp_path, qmax_mvar, bus_type
):
    tables = extended(VALLEY, bus="Plant,20,,1,,1", branch="Step,Vale,Plant,0,0.05,1") | {
        "gen": f"name,bus,pg_mw,pmax_mw,qmax_mvar,regulated_bus; Main,Hill,300,900,,; Far,Plant,50,99,{qmax_mvar},Vale"
    }
    folder = solve_named(tables, "North,branch,North").federation.folder
    program.succeed("export", folder / "centers/area-1", 1, "--matpower", tmp_path / "solved.m")
    assert read_case(tmp_path / "solved.m").bus["type"][2] == bus_type
