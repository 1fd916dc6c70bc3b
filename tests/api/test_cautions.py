"""Every kind of danger, in every view and stage, against a secure grid."""

import csv
import json
import subprocess
from dataclasses import dataclass, field

import pytest
from scene import TOWN, rows_text
from test_console import browser, see, text  # noqa: F401
from test_monitoring import ALERTS, promtool  # noqa: F401

from harness.replica import wait_until

VALLEY = {
    "bus": [*TOWN["bus"], "Isle,220,2,", "Far,220,3,"],
    "branch": [
        "name,from_bus,to_bus,x_pu,rate_a_mva",
        *("North,Vale,Town,0.02,", "South,Vale,Town,0.02,", "Old,Vale,Town,0.3,"),
        *("Lane,Vale,Farm,0.01,", "Track,Vale,Farm,0.01,", "Cable,Vale,Isle,0.01,"),
        *("Tie 1,Hill,Vale,0.002,", "Tie 2,Hill,Vale,0.002,", "Tie 3,Vale,Far,0.2,", "Tie 4,Hill,Far,0.2,"),
    ],
    "gen": [*TOWN["gen"], "Diesel,Isle,5,50"],
    "load": [*TOWN["load"], "Huts,Isle,10,0", "City,Far,10,0"],
    "scheme": ["name,watched_branch,unit,high", "Relay,South,MVA,100", "Relief,Track,MVA,50"],
    "action": ["scheme,table,element,field,value", "Relay,branch,South,status,0", "Relief,load,Barn,status,0"],
}
OUTAGES = ["North,branch,North", "Lane,branch,Lane", "Direct,branch,Tie 4"]


@dataclass
class Danger:
    words: str
    rows: dict[int, list[str]] = field(default_factory=dict)
    outage: str | None = None


DANGERS = {
    "dark_here": Danger("20.0 MW of load", {2: ["branch,Lane,status,0", "branch,Track,status,0"]}),
    "island_here": Danger("SPLIT HERE", {2: ["branch,Cable,status,0"]}),
    "unsolved_here": Danger("90.0 MW of load", {2: ["branch,Cable,status,0", "load,3,p,90"]}),
    "dark_island": Danger("area-3 is de-energised", {3: ["branch,Tie 3,status,0", "branch,Tie 4,status,0"]}),
    "collapse": Danger("1 COLLAPSE", {3: ["load,4,p,270"]}),
    "settled_no_solution": Danger("collapse, margin", {2: ["load,1,p,400"]}, "North"),
    "settled_loss": Danger("70.0 MW", {2: ["load,2,p,70"]}, "Lane"),
    "settled_violation": Danger("1 VIOLATIONS", {2: ["load,1,p,110", "branch,Old,rate_a,90"]}, "North"),
    "differs": Danger("DATA DO NOT FIT", {2: ["bus,Town,vm_measured,1.08"]}),
}


@pytest.fixture
def valley(stage):
    scene = stage(VALLEY, OUTAGES, "--settle")
    scene.publish()
    return scene


def scrape(scene):
    wait_until(lambda: scene.metrics(2).get("tieline_alarms_snapshot") == scene.last, "the alarms are counted")
    return scene.metrics(2)


def expect_alerts(tool, folder, scrapes, selector, count):
    """With a scrape each minute."""
    about_grid = [name for name in scrapes[-1] if not any(word in name for word in ("disk", "cert", "bucket", "snap"))]
    series = [
        {"series": name, "values": " ".join(f"{each[name]:f}" for each in scrapes)}
        for name in about_grid
        if all(name in each for each in scrapes)
    ]
    check = {
        "expr": f'count(ALERTS{{alertstate="firing",{selector}}}) or vector(0)',
        "eval_time": f"{len(scrapes) - 1}m",
        "exp_samples": [{"labels": "{}", "value": count}],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (folder / "rules_test.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": [test]}))
    subprocess.run([tool, "test", "rules", folder / "rules_test.yml"], check=True)


def views_of(scene, folder):
    """The text of each, at area-2."""
    views = {name: scene.command(name, 2).stdout for name in ("show", "alarms", "causes", "study")}
    views |= {f"{name} --settled": scene.command(name, 2, "--settled").stdout for name in list(views)}
    views |= {part: scene.command("show", 2, part).stdout for part in ("--ties", "--contingencies")}
    views["export"] = scene.command("export", 2, "--csv", folder / "tables").stderr
    views["cautions.csv"] = (folder / "tables/cautions.csv").read_text()
    with scene.client(2) as client:
        answers = {
            "area": client.area().cautions,
            "alarms": client.alarms().summary.cautions,
            "causes": client.causes().cautions,
            "solutions": client.solutions(1, alarms=True)["cautions"].iloc[0],
            "event": next(each for each in client.events(0, alarms=True) if each.snapshot == scene.last).alarms,
            "study": client.studies.run().cautions(),
        }
    return views | {f"Python's {name}": str(answer) for name, answer in answers.items()}


def test_every_view_tells_of_every_danger(valley, browser, promtool, tmp_path):  # noqa: F811
    assert valley.read(2)["cautions"] == []
    secure = " ".join(views_of(valley, tmp_path).values())
    expect_alerts(promtool, tmp_path, [scrape(valley)] * 4, "", 0)
    browser.get(valley.link(2))
    see(browser, "#solution", "Solution 1,")
    secure += text(browser, "#alarms")
    for kind, danger in DANGERS.items():
        assert danger.words not in secure
        valley.publish(danger.rows)
        for name in ("instant", "settled"):
            assert kind in [caution["kind"] for caution in valley.read(2, f"area?stage={name}")["cautions"]]
        assert [view for view, said in views_of(valley, tmp_path).items() if danger.words not in said] == [], kind
        assert kind.replace("_", " ") in valley.command("history", 2, "--count", 1).stdout
        alert = 'alertname="TielineMeasurementsDiffer"' if kind == "differs" else f'kind="{kind}"'
        expect_alerts(promtool, tmp_path, [scrape(valley)] * 4, alert, 1)
        see(browser, "#alarms", danger.words)


def test_a_neighbour_learns_nothing_of_an_island_without_a_tie(valley):
    valley.publish(DANGERS["island_here"].rows)
    assert valley.read(1)["cautions"] == []


def test_an_outages_view_tells_what_follows_once_it_settles(valley, browser):  # noqa: F811
    for danger in (each for each in DANGERS.values() if each.outage):
        valley.publish(danger.rows)
        for command in ("show", "study"):
            assert danger.words in valley.command(command, 2, "--contingency", danger.outage).stdout
        browser.get(valley.link(2, f"&solution={valley.last}&outage={danger.outage}"))
        see(browser, "#outage-cautions", danger.words)
        browser.find_element("id", "outage-stage").click()
        see(browser, "#outage-title", "settled")


def test_the_lists_of_outages_have_both_stages(valley, browser):  # noqa: F811
    valley.publish({2: ["load,1,p,400", "load,2,p,70"]} | DANGERS["collapse"].rows)
    browser.get(valley.link(2))
    see(browser, "#losses", "Lane, once settled 70.0 MW")
    assert "At worst 70.0 MW" in text(browser, "#tiles")
    assert text(browser, "#unsolved tbody tr").startswith("North"), "it has the smaller margin"
    assert "once settled" in text(browser, "#causes")
    assert "NO SOLUTION once settled" in valley.command("show", 2, "--contingencies").stdout
    assert "known to endanger" not in valley.command("causes", 2).stdout
    summary = valley.read(2, "alarms")["alarms"]
    assert (summary["no_solution"], summary["new_losses"]) == (1, 1)
    assert summary["smallest_margin"] < 0.8
    with valley.client(2) as client:
        assert list(client.contingencies()["settled_reason"]).count("collapse") == 2


def test_a_study_tells_of_what_its_changes_cause(valley, browser, tmp_path):  # noqa: F811
    valley.queries[1] = "&partial=true"
    valley.publish({3: ["branch,Tie 4,status,0"]})
    changes = ["branch,Tie 3,status,0", "load,1,p,400"]
    (tmp_path / "changes.csv").write_text(rows_text(*changes))
    browser.get(valley.link(2))
    see(browser, "#solution", "Solution 2,")
    browser.find_element("id", "open-studies").click()
    browser.find_element("name", "changes").send_keys("\n".join(changes))
    browser.find_element("css selector", "#study-form button").click()
    see(browser, "#study-unsolved", "North, once settled")
    printed = valley.command("study", 2, "--changes", tmp_path / "changes.csv").stdout
    for words in ("area-3: DE-ENERGISED", "PARTIAL snapshot from area-1", "1 without a solution", changes[0]):
        assert words in printed
        assert words in text(browser, "#studies")
    with valley.client(2) as client:
        study = client.studies.run(2, tmp_path / "changes.csv")
    assert "de_energised" in list(study.islands["status"])
    assert study.settled_counts["collapse"] == 1
    assert study.areas["partial"].any()


def test_what_was_new_between_two_scrapes_raises_its_alert(stage, promtool, tmp_path):  # noqa: F811
    scene = stage(TOWN, ["North,branch,North"])
    scene.publish()
    for row, counter, alert in (
        ("load,1,p,115", "tieline_element_alarms_total", "TielineNewlyViolatedElements"),
        ("branch,South,status,0", "tieline_loss_alarms_total", "TielineOutagesNewlyLosingLoad"),
    ):
        before = scrape(scene)
        for _ in range(3):
            scene.publish({2: [row]})
        wait_until(lambda name=counter: scene.metrics(2)[name] == 1, "it is counted")
        expect_alerts(promtool, tmp_path, [before, scene.metrics(2)], f'alertname="{alert}"', 1)


def test_the_map_has_this_centers_own_limits_and_dc_lines(stage, browser, tmp_path):  # noqa: F811
    link = ["number,name,bus,p_mw,from_end", "1,Link,Hill,-400,1", "1,Link,Vale,400,0"]
    limits = ["branch,end,unit,value", "Tie 1,to,A,250", "North,from,A,200"]
    scene = stage(TOWN | {"dc_terminal": link, "limit": limits}, ["Lane,branch,Lane"])
    scene.publish({2: ["bus,Town,vm_measured,1"]})
    browser.get(scene.link(2))
    see(browser, "#ties tbody tr", "157.")
    title = browser.find_element("css selector", "#map .corridor.alarm title").get_attribute("textContent")
    assert title == "area-1 to area-2: 100 MW over 3 ties, the most loaded 157%; 400 MW by DC"
    assert "157%" in scene.command("show", 2, "--ties").stdout

    assert scene.command("export", 2, "--csv", tmp_path / "tables").returncode == 0
    for table, column, value in (("dc_terminals", "p_mw", "400"), ("measurements", "field", "vm_measured")):
        lines = (tmp_path / f"tables/{table}.csv").read_text("utf-8-sig").splitlines()
        assert [row[column] for row in csv.DictReader(lines)] == [value]
    assert scene.command("export", 2, "--matpower", tmp_path / "area.m").returncode == 0
    assert "76.21" in (tmp_path / "area.m").read_text(), "200 A at 220 kV"
