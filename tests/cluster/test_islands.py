"""A split interconnection and DC lines, as every center's staff and programs see them."""

import re
import signal

import pandas as pd
import pytest
import test_faults_mid_solve
from pytest import approx
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait
from steps import publish
from tiny import Bus, DcLine, Line, Network, Unit

import tieline
from harness.browser import chromium
from harness.case import REFERENCE, read_case, read_outages
from harness.checker import Assessment, check_assessment
from harness.physics import Rules
from harness.replica import PATIENCE_S


def three_centers():
    """Areas 1 and 2 are one island. Area 3 is another, which takes 49 MW from bus 2 over a DC line."""
    buses = [Bus(1, REFERENCE), Bus(2, pd=150), Bus(3, REFERENCE), Bus(3, pd=100)]
    lines = [Line(), Line(), Line(3, 4), Line(3, 4), Line(2, 3, status=0)]
    outages = ["branch-1", "branch-3", "dcline-1"]
    return Network(buses, [Unit(1, 200), Unit(3, 51, pmax=120)], lines, outages, [DcLine(2, 4, 50, vt=0.99)])


def publish_with(federation, snapshot, rows):
    """`rows` are added to the centers' first files, by center."""
    files = federation.snapshot_files(1)
    files = {center: text.replace(b"end,,,", rows.get(center, b"") + b"end,,,") for center, text in files.items()}
    return federation.publish(snapshot, files).outcome


def islands(assessment):
    return [(island["centers"], island["status"]) for island in assessment.solution["islands"]]


def settings(federation, center):
    return "--config", federation.folder / f"centers/{center}/replica-0.toml"


def test_every_island_is_solved_studied_and_verified(start, program):
    federation = start(three_centers())
    study = federation.folder.parent / "study"
    case = read_case(study / "case.m")
    assessment = publish(federation, 1)
    assert islands(assessment) == [(["area-1", "area-2"], "solved"), (["area-3"], "solved")]
    check_assessment(assessment, case, read_outages(study, case), Rules(), list(assessment.outages))
    assert assessment.areas_after("dcline-1")[2]["generators"][0]["p_mw"] == approx(100, abs=1e-3)
    for center in federation.centers:
        assert "3 of 3 solved" in program.succeed("verify", *settings(federation, center), 1)

    assert publish_with(federation, 2, dict.fromkeys(("area-2", "area-3"), b"branch,5,status,1\n"))
    assert islands(Assessment(federation.one_per_center(), 2)) == [(["area-1", "area-2", "area-3"], "solved")]


def test_an_island_with_no_solution_is_shown_to_everyone(start, program):
    federation = start(three_centers())
    assert publish_with(federation, 1, {"area-3": b"bus,3,pd,30\ngen,2,pmax,60\n"})["state"] == "published"
    assessment = Assessment(federation.one_per_center(), 1)
    assert islands(assessment) == [(["area-1", "area-2"], "solved"), (["area-3"], "no_solution")]
    assert {name: (entry["status"], entry["unstudied"]) for name, entry in assessment.outages.items()} == {
        "branch-1": ("solved", None),
        "branch-3": ("no_solution", "island_unsolved"),
        "dcline-1": ("no_solution", "island_unsolved"),
    }
    shown = program.succeed("show", federation.folder)
    assert "SPLIT into 2 islands" in shown
    assert "area-3: NO SOLUTION, shortfall" in shown
    assert "2 NOT STUDIED" in shown

    first, _, third = federation.one_per_center()
    with tieline.Client(third.url, third.token) as client:
        assert list(client.solution(1).islands["status"]) == ["solved", "no_solution"]
        area = client.area(1)
    assert (area.unsolved_buses, area.unsolved_load_mw, area.lost_load_mw) == ((3, 4), 130, 0)
    assert area.buses["vm_pu"].isna().all()

    with chromium() as browser:
        browser.get(f"{first.url}/#token={first.token}")
        alarm = "NOT ASSESSED: an island of area-3 has no solution"
        WebDriverWait(browser, PATIENCE_S).until(lambda _: alarm in browser.find_element(By.ID, "alarms").text)


def test_an_island_with_no_solution_is_marked_and_an_export_says_so(start, program, tmp_path):
    """Areas 2 and 3 are parted from area 1, and their unit is too small."""
    buses = [Bus(1, REFERENCE), Bus(1, pd=200), Bus(2, REFERENCE), Bus(3, pd=100), Bus(3, pd=30)]
    lines = [Line(), Line(2, 3, status=0), Line(3, 4), Line(4, 5)]
    units = [Unit(1, 200), Unit(3, 50, pmax=60)]
    federation = start(Network(buses, units, lines))
    assert publish_with(federation, 1, {})["state"] == "published"
    first, second, third = federation.one_per_center()
    areas = [replica.get("/v1/solutions/1/area") for replica in (first, second, third)]
    assert areas[0]["generators"][0]["p_mw"] == approx(200, abs=1e-3)
    assert areas[1]["generators"] == [{"element": 2, "p_mw": None, "q_mvar": None}]
    assert [row["p_from_mw"] for row in areas[2]["branches"]] == [row["p_mw"] for row in areas[2]["ties"]] == [None]
    ties = first.get("/v1/solutions/1")["solution"]["ties"]
    assert [(tie["unsolved"], tie["p_from_mw"], tie["q_to_mvar"]) for tie in ties] == [
        (False, 0, 0),
        (True, None, None),
    ]
    assert re.search(r"area-3 +- +- +unsolved", program.succeed("show", federation.folder, "--ties"))

    for option in ("--csv", "--matpower"):
        result = program.run("export", federation.folder / "centers/area-3", option, tmp_path / option[2:])
        assert "NOT ASSESSED: 2 buses with 130.0 MW" in result.stderr
        assert re.search("measured .* ago", result.stdout)
    assert "NOT ASSESSED" in (tmp_path / "matpower").read_text()
    assert list(pd.read_csv(tmp_path / "csv/unsolved_buses.csv")["bus"]) == [4, 5]
    figures = pd.read_csv(tmp_path / "csv/solution.csv").iloc[0]
    assert (figures["snapshot"], figures["unsolved_load_mw"], figures["age_s"] > 0) == (1, 130, True)
    with tieline.Client(third.url, third.token) as client:
        told = client.contingencies().attrs
    assert (told["snapshot"], told["age_s"] > 0) == (1, True)

    with chromium() as browser:
        browser.get(f"{first.url}/#token={first.token}&page=system")
        WebDriverWait(browser, PATIENCE_S).until(lambda _: "unsolved" in browser.find_element(By.ID, "ties").text)
        assert "unsolved" in browser.find_element(By.ID, "map").text
        assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


def test_a_collapse_in_one_island_is_read_at_the_same_share_in_the_other(start):
    """The DC line brings 196 of the 598 MW at bus 4, whose AC line carries 500 MW at most."""
    buses = [Bus(1, REFERENCE), Bus(2, pd=100), Bus(3, REFERENCE), Bus(3, pd=598)]
    units, dc_line = [Unit(1, 300), Unit(3, 402)], DcLine(2, 4, 200, vf=0, vt=0)
    federation = start(Network(buses, units, [Line(), Line(3, 4)], ["dcline-1"], [dc_line]))
    outage = publish(federation, 1).outages["dcline-1"]
    assert (outage["reason"], outage["margin"]) == ("collapse", approx(0.5, abs=0.005))
    path = f"/v1/solutions/1/area?contingency={outage['key']}&last_state=true"
    first, second, third = (replica.call("GET", path).json() for replica in federation.one_per_center())
    share = third["share"]
    assert first["share"] == second["share"] == share
    assert share == approx(0.5 - 0.015, abs=0.002), "a plan ends that far before the nose"
    assert first["generators"][0]["p_mw"] == approx(300 - 200 * share, abs=0.01)
    assert third["generators"][0]["p_mw"] == approx(402 + 196 * share, abs=0.01)
    named = [[weak["bus"] for weak in area["no_solution"][0]["gave_way"]] for area in (first, second, third)]
    assert named[:2] == [[], []]
    assert 4 in named[2]


def test_the_ends_of_a_dc_line_must_agree_in_every_snapshot(start):
    federation = start(three_centers())
    outcome = publish_with(federation, 1, {"area-2": b"dcline,1,pf,70\n"})
    assert (outcome["reason"], outcome["disputed_dc_lines"]) == ("tie_disagreement", [1])
    assert outcome["suspect_areas"] == ["area-2", "area-3"]
    message = federation.one_per_center()[1].outcome(1)["where_to_look"]["message"]
    assert message == "bus 2: the from end of DC line 1 with area-3, in service with pf 70 MW"

    publish_with(federation, 2, dict.fromkeys(("area-2", "area-3"), b"dcline,1,pf,70\n"))
    areas = Assessment(federation.one_per_center(), 2).areas
    assert [[end["p_mw"] for end in area["dc_terminals"]] for area in areas] == [[], [approx(-70)], [approx(68.6)]]


def test_owners_who_differ_on_a_ties_impedance_are_refused_unless_each_gives_its_half(start):
    def declaring(ending):
        def edit(folder):
            for center, x_pu in ("area-1", "0.03"), ("area-2", "0.07"):
                model = folder / f"centers/{center}/model.m"
                row = r"(?m)^(\t1\t1\t\d\t\d\t\d\t400\t0\t)0.1(.*);"
                text, edits = re.subn(row, rf"\g<1>{x_pu}\g<2>{ending};", model.read_text())
                assert edits == 1
                model.write_text(text)

        return start(Network(), edit=edit)

    outcome = publish_with(declaring(""), 1, {})
    assert (outcome["reason"], outcome["disputed_ties"]) == ("tie_disagreement", [1])
    assert publish(declaring("\t1"), 1).areas[1]["buses"][0]["vm_pu"] == approx(0.994936, abs=1e-5)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_islands_stay_right_when_replicas_stop_mid_solve(program, tmp_path, fault):
    """Two islands span the same two centers and end their solves apart. A third has no tie. DC lines join them."""
    buses = [Bus(1, REFERENCE), Bus(2, pd=20), Bus(2, REFERENCE), Bus(1, pd=400), Bus(2, REFERENCE), Bus(2, pd=60)]
    lines = [Line(start, start + 1) for start in (1, 1, 3, 3, 5, 5)]
    units = [Unit(1, 70), Unit(3, 400), Unit(5, 30)]
    dc_lines = [DcLine(2, 4, 50, vt=0), DcLine(4, 6, 30, vf=0)]
    outages = ["branch-1", "branch-3", "branch-5", "dcline-1", "dcline-2"]
    study = Network(buses, units, lines, outages, dc_lines).write(tmp_path / "study")
    for number in range(1, 5):
        (study / f"snapshots/{number}.csv").write_text(f"table,element,field,value\ndcline,1,pf,{20 * number}\n")
    test_faults_mid_solve.test_every_snapshot_publishes_and_is_right(program, study, tmp_path / "federation", fault)
