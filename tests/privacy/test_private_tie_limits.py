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


@pytest.mark.parametrize("load_mw", [250, 290])
def test_only_its_owner_is_told_by_a_neighbours_study_that_it_is_passed(scene, load_mw):
    study = scene.study(2, outages=["Line"], changes=rows_text(f"load,1,p,{load_mw}"), share="More load")
    assert "private limits on ties" in study["scope"]
    path = f"/v1/studies/{study['study']}"
    assert [outage["overloaded_ties"] for outage in scene[2].get(f"{path}/contingencies")["contingencies"]] == [[]]
    assert scene[1].get(f"{path}?wait=60")["state"] == "done"
    assert [each["limit"] for each in scene[1].get(f"{path}/area")["violations"]] == [LIMIT_MW] * (load_mw > LIMIT_MW)


def test_a_solution_and_its_owners_study_name_the_overloaded_tie(scene):
    for path in ("/v1/solutions/1", f"/v1/studies/{scene.study(1)['study']}"):
        (outage,) = scene[1].get(f"{path}/contingencies")["contingencies"]
        assert len(outage["overloaded_ties"]) == 1
