"""A limit that one owner has on its own end of a tie."""

import pytest
from scene import TOWN, rows_text

LIMIT_MW = 268.33


@pytest.fixture
def scene(stage):
    limit = ["name,branch,end,unit,value", f"Secret,Tie 1,from,MW,{LIMIT_MW}"]
    units = ["name,bus,pg_mw,pmax_mw", "Dam,Hill,270,5000"]
    loads = ["name,bus,p_mw,q_mvar", "Homes,Vale,270,0"]
    branches = [*TOWN["branch"][:-1], "Tie 2,Hill,Farm,0.01,"]
    scene = stage(TOWN | {"branch": branches, "limit": limit, "gen": units, "load": loads}, ["Line,branch,3"])
    scene.publish()
    assert [str(LIMIT_MW) in (scene.folder(center) / "model.csv").read_text() for center in (1, 2)] == [True, False]
    return scene


@pytest.mark.parametrize("names", ["false", "true"])
def test_a_notice_has_no_figure_that_depends_on_it(scene, names):
    (cause,) = scene[1].get(f"/v1/solutions/1/causes?names={names}")["causes"]
    assert "a tie is overloaded" in cause["notice"]
    assert "%" not in cause["notice"]


def test_a_neighbour_can_find_it_since_flow_and_overload_are_public(scene):
    low_mw, high_mw = 250, 290
    for _ in range(10):
        load_mw = (low_mw + high_mw) / 2
        study = scene.study(2, outages=["Line"], changes=rows_text(f"load,1,p,{load_mw}"))
        assert study["state"] == "done", study
        (outage,) = scene[2].get(f"/v1/studies/{study['study']}/contingencies")["contingencies"]
        low_mw, high_mw = (low_mw, load_mw) if outage["overloaded_ties"] else (load_mw, high_mw)
    assert high_mw == pytest.approx(LIMIT_MW, rel=1e-3)
