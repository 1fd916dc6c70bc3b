"""Relief through the commands, the Python client and the console."""

import json

import pytest
from console_page import console
from deployment import Deployment
from scene import TOWN
from studying import HEADER
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from tieline import Client, Refused

# Two lines carry 200 MW to the town at bus 2. Each center has a unit at either end, and the first can shift 50 MW.
NETWORK = Network(
    [Bus(1, REFERENCE), Bus(1, PV, pd=300), Bus(2, PV), Bus(2, PV)],
    [Unit(1, 100, 400), Unit(2, 50, 100), Unit(3, 50, 300), Unit(4, 100, 400)],
    [Line(x=0.02), Line(x=0.02, rate_c=170), Line(2, 3, x=0.01), Line(1, 4, x=0.01)],
    ["branch-1", "gen-3"],
)
DERATED = "branch,2,rate_c,120"
HELP = "gen,3,pg,90", "gen,4,pg,60"


@pytest.fixture
def federation(program, tmp_path):
    with Deployment(program, NETWORK.write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as started:
        started.must_publish(1)
        yield started


def test_the_command_cures_the_worst_constraint_with_a_plan_that_a_study_confirms(program, federation, tmp_path):
    asker, plan = federation.replicas[0].folder, tmp_path / "plan.csv"
    text = program.succeed("relieve", asker, "--save", plan)
    for words in (
        "Relief of branch 2 after branch-1: 200.0 MVA",
        "\nCURED",
        "MW up and as much down: 2",
        "NOT ASSESSED",
    ):
        assert words in text, text
    assert "Cleared violations: 1" in program.succeed("study", asker, "--changes", plan)


def test_a_name_of_digits_is_not_taken_for_a_number(stage):
    town = stage(TOWN | {"branch": [row.replace("Lane", "002") for row in TOWN["branch"]]}, ["North,branch,North"])
    town.publish()
    assert ": 20.0 MVA" in town.command("relieve", 2, "--branch", "002").stdout


def test_the_command_takes_any_element_and_state(program, federation):
    asker, neighbour = federation.replicas
    key = neighbour.get("/v1/solutions/1/area")["contingencies"][0]["key"]
    row = asker.get("/v1/constraints")["constraints"][0]
    for options, expected in [
        (("--constraint", row["id"]), ("flow", 2, row["contingency"])),
        (("--branch", 2, "--now"), ("flow", 2, None)),
        (("--branch", 1, "--after", key), ("flow", 1, key)),
        (("--after", key), ("flow", 2, key)),
        (("--bus", 2), ("voltage", 2, None)),
    ]:
        relief = json.loads(program.succeed("relieve", asker.folder, *options, "--factors-only", "--json"))["relief"]
        assert (relief["kind"], relief["element"], relief["contingency"], relief["plan"]) == (*expected, None)
    for folder, options, code, words in [
        (asker.folder, ("--bus", 3), 2, "only its own"),
        (asker.folder, ("--constraint", "none"), 2, "no constraint none here"),
        (asker.folder, ("--after", "gen-3"), 2, 'no outage "gen-3"'),
        (asker.folder, ("--branch", 1, "--after", "branch-1"), 1, "nothing can be relieved"),
        (neighbour.folder, (), 2, "no constraint here"),
    ]:
        result = program.run("relieve", folder, *options)
        assert (result.returncode, words in result.stderr) == (code, True), result.stderr


def test_two_centers_verify_a_joint_remedy_with_the_commands(program, federation, tmp_path):
    (asker, neighbour), plan = (replica.folder for replica in federation.replicas), tmp_path / "plan.csv"
    assert "NOT CURED" in program.succeed("relieve", asker, "--set", DERATED, "--save", plan)
    options = "--changes", plan, "--share", "Help", "--factors-only", "--json"
    shared = json.loads(program.succeed("relieve", asker, *options))["study"]
    text = program.succeed("study", neighbour, "--open", shared)
    assert all(words in text for words in ("area-1 seeks to relieve an element of its own", "gen 3", "gen 4")), text
    assert "branch 2" not in text
    options = "--with", shared, "--set", HELP[0], "--set", HELP[1], "--share", "Joint", "--json"
    joint = json.loads(program.succeed("study", neighbour, *options))["study"]
    assert "Relief of branch 2 after branch-1: 110.0 MVA" in program.succeed("relieve", asker, "--with", joint)


def test_the_python_client_relieves_a_row_of_its_constraints(federation, tmp_path):
    (tmp_path / "derated.csv").write_text(f"{HEADER}{DERATED}\n")
    folders = [replica.folder for replica in federation.replicas]
    with Client.from_folder(folders[0]) as client, Client.from_folder(folders[1]) as neighbour:
        wanted = client.constraints().rows.iloc[0][["kind", "element", "contingency"]]
        relief = client.studies.relieve(*wanted)
        assert (relief.cured, relief.new_violations.empty, "NOT ASSESSED" in relief.scope) == (True, True, True)
        assert set(relief.moves["element"]) == {1, 2}
        assert client.studies.run(changes=relief.plan).area().violations.empty

        short = client.studies.relieve(*wanted, changes=tmp_path / "derated.csv", share="Help")
        assert (short.cured, short.after) == (False, pytest.approx(150, abs=0.5))
        theirs = neighbour.studies.get(short.study).relief()
        assert (theirs.element, theirs.value, theirs.plan, theirs.asker) == (None, None, None, "area-1")
        units = theirs.factors.query("field == 'pg'").set_index("element")["factor"]
        assert units[4] - units[3] == pytest.approx(1, abs=0.01)
        with pytest.raises(Refused, match="only its own"):
            client.studies.relieve("voltage", 3)


def test_the_consoles_button_leads_to_a_plan_and_to_the_neighbours_help(federation, tmp_path):
    asker, neighbour = federation.replicas
    with console(asker, asker.folder) as page:
        page.see("#constraints", "Relieve")
        page.press("#constraints .relieve")
        page.see("#study-relieves", "branch 2 after the outage of branch-1")
        page.start(asker)
        page.see("#relief-verdict", "\nCURED")
        page.see("#relief-verdict", "other centers are not assessed")
        page.see("#relief-plan", "gen 2")
        page.browser.save_screenshot(str(tmp_path / "cured.png"))
        page.press("#study-actions button")
        page.start(asker)
        page.see("#study-summary", "2 solved")
        page.see("#study-violations", "None in this view")

        page.press("#studies .panel-head button")
        page.press("#constraints .relieve")
        page.see("#relief-verdict", "CURED")
        page.find("[name=changes]").send_keys(DERATED)
        page.start(asker)
        page.see("#relief-verdict", "NOT CURED")
        page.press("#study-actions button:nth-child(2)")
        page.find("[name=share]").send_keys("Help")
        page.start(asker)
        page.see("#relief-verdict", "150.0 MVA, limit 120.0 MVA")
    with console(neighbour, neighbour.folder) as page:
        page.see("#shared", "by area-1: Help")
        page.press("#shared button")
        page.see("#relief-verdict", "area-1 seeks to relieve an element of its own")
        page.see("#relief-factors", "gen 3")
        page.browser.save_screenshot(str(tmp_path / "helping.png"))
