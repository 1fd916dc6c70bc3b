"""Every kind of danger, in every view and stage, against a secure grid."""

import csv
import json
import re
import shutil
import subprocess
from collections.abc import Callable
from dataclasses import dataclass, field
from types import SimpleNamespace

import pytest
from scene import TOWN, rows_text
from test_console import browser, see, text  # noqa: F401
from test_monitoring import ALERTS, promtool  # noqa: F401
from test_unconnected import CASE
from tiny import Network

import tieline
from harness.replica import wait_until

VALLEY = {
    "bus": [*TOWN["bus"], "Isle,220,2,", "Far,220,3,", "Cove,220,2,"],
    "branch": [
        "name,from_bus,to_bus,x_pu,rate_a_mva",
        *("North,Vale,Town,0.02,", "South,Vale,Town,0.02,", "Old,Vale,Town,0.3,"),
        *("Lane,Vale,Farm,0.01,", "Track,Vale,Farm,0.01,", "Cable,Vale,Isle,0.01,", "Spur,Vale,Cove,0.01,"),
        *("Tie 1,Hill,Vale,0.002,", "Tie 2,Hill,Vale,0.002,", "Tie 3,Vale,Far,0.2,", "Tie 4,Hill,Far,0.2,"),
    ],
    "gen": [
        "name,bus,pg_mw,pmax_mw,status",
        *("Dam,Hill,100,2000,1", "Diesel,Isle,5,50,1", "Gas,Far,10,20,0", "Tide,Cove,1,2,1"),
    ],
    "load": [*TOWN["load"], "Huts,Isle,10,0", "City,Far,10,0", "Pier,Cove,1,0"],
    "scheme": ["name,watched_branch,unit,high", "Relay,South,MVA,100", "Relief,Track,MVA,50", "Reclose,,,"],
    "action": [
        "scheme,table,element,field,value",
        "Relay,branch,South,status,0",
        "Relief,load,Barn,status,0",
        "Reclose,branch,Spur,status,1",
    ],
}
OUTAGES = [
    "North,branch,North",
    "Lane,branch,Lane",
    "Direct,branch,Tie 4",
    "Gas,generator,Gas",
    "Reclose,scheme,Reclose",
]
FAR_APART = ["branch,Tie 3,status,0", "branch,Tie 4,status,0", "gen,Gas,status,1", "gen,Gas,pg,10"]


def in_the_valley(stage):
    return stage(VALLEY, OUTAGES, "--settle")


def in_a_ring(stage):
    """Each of its 1,500 lines' outages overloads the 750 on the other side."""
    size = 1500
    model = {
        "bus": [*TOWN["bus"][:2], *(f"B{bus},220,2," for bus in range(size))],
        "branch": [
            TOWN["branch"][0],
            *(f"L{bus},B{bus},B{(bus + 1) % size},0.0002,60" for bus in range(size)),
            "Tie,Hill,B0,0.01,",
        ],
        "gen": TOWN["gen"],
        "load": [TOWN["load"][0], f"Homes,B{size // 2},100,0"],
    }
    return stage(model, [f"L{line},branch,L{line}" for line in range(size)], "--settle", "--deadline", 300)


def behind_a_nose(stage):
    def write(folder):
        Network().write(folder)
        shutil.copy(CASE, folder / "case.m")

    return stage(SimpleNamespace(write=write), ["Twelve,branch,12"], "--settle")


@dataclass
class Danger:
    words: str
    rows: dict[int, list[str]] = field(default_factory=dict)
    outage: str | None = None
    place: Callable = in_the_valley
    query: str = ""
    is_a_change: bool = False
    """From the solution before, which a study does not have."""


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
    "unbalanced": Danger("distorts every center", {2: [f"branch,Tie {tie},p_measured,-300" for tie in (1, 2, 3)]}),
    "jump": Danger("HAS JUMPED", {2: ["load,1,p,250"]}, is_a_change=True),
    "split": Danger("SPLIT into 2 islands", {3: FAR_APART}),
    "shortfall": Danger("1 SHORTFALL", {3: FAR_APART}),
    "unsolved_island": Danger("area-3 has no solution", {3: [*FAR_APART, "load,4,p,50"]}),
    "unstudied": Danger("1 NOT STUDIED", {3: [*FAR_APART, "load,4,p,50"]}),
    "undetermined": Danger("1 UNDETERMINED", {2: ["branch,Spur,status,0"]}),
    "partial": Danger("PARTIAL snapshot from area-1", query="&partial=true"),
    "unconnected": Danger("1 solved, but NOT CONNECTED", place=behind_a_nose),
    "unlisted": Danger("1125000", place=in_a_ring),
}
OWN_ALERTS = {"differs": "TielineMeasurementsDiffer", "unbalanced": "TielineOwnDataUnbalanced"}


@pytest.fixture
def valley(stage):
    scene = in_the_valley(stage)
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


def commands_views(scene, folder):
    def said(name, *words):
        result = scene.command(name, 2, *words)
        return result.stdout + (result.stderr if result.returncode or name == "export" else "")

    views = {}
    for stage in ((), ("--settled",)):
        tables = folder / f"tables{len(stage)}"
        parts = (("show", "--ties"), ("show", "--contingencies"), ("export", "--csv", tables))
        for words in (("show",), ("alarms",), ("causes",), ("study",), *parts):
            views[*words, *stage] = said(*words, *stage)
        views["cautions.csv", *stage] = (tables / "cautions.csv").read_text()
    return views


def pythons_views(scene):
    def said(read):
        try:
            return str(read())
        except tieline.Refused as refusal:
            return str(refusal)

    with scene.client(2) as client:
        study = client.studies.run()
        views = {
            "solutions": str(client.solutions(1, alarms=True)["cautions"].iloc[0]),
            "event": str(next(each for each in client.events(0, alarms=True) if each.snapshot == scene.last).alarms),
            "study": said(study.cautions),
        }
        for settled in (False, True):
            views["area", settled] = said(lambda on=settled: client.area(settled=on).cautions)
            views["alarms", settled] = said(lambda on=settled: client.alarms(settled=on).summary.cautions)
            views["causes", settled] = said(lambda on=settled: client.causes(settled=on).cautions)
    return views


def consoles_views(scene, browser):  # noqa: F811
    """Each part of the page, once it is shown."""
    browser.get(scene.link(2))
    see(browser, "#solution", f"Solution {scene.last},")
    yield "#alarms"
    browser.find_element("id", "open-studies").click()
    browser.find_element("css selector", "#study-form button").click()
    see(browser, "#study-violations", "Violations here")
    yield "#study-cautions"


def test_a_secure_grid_raises_nothing_and_every_kind_of_caution_has_a_danger(valley, browser, promtool, tmp_path):  # noqa: F811
    assert valley.read(2)["cautions"] == []
    metrics = scrape(valley)
    assert set(re.findall(r'tieline_cautions\{kind="(\w+)"', " ".join(metrics))) == set(DANGERS)
    expect_alerts(promtool, tmp_path, [metrics] * 4, "", 0)
    secure = " ".join((commands_views(valley, tmp_path) | pythons_views(valley)).values())
    secure += " ".join(text(browser, part) for part in consoles_views(valley, browser))
    assert [kind for kind, danger in DANGERS.items() if danger.words in secure] == []


@pytest.mark.parametrize("kind", DANGERS)
def test_every_view_tells_of_every_danger(stage, browser, promtool, tmp_path, kind):  # noqa: F811
    danger = DANGERS[kind]
    scene = danger.place(stage)
    scene.queries[1] = danger.query
    if danger.is_a_change:
        scene.publish()
    scene.publish(danger.rows)
    for name in ("instant", "settled"):
        assert kind in [caution["kind"] for caution in scene.read(2, f"area?lists=&stage={name}")["cautions"]]
    views = commands_views(scene, tmp_path) | pythons_views(scene)
    views = {view: said for view, said in views.items() if not (danger.is_a_change and "study" in view)}
    assert [view for view, said in views.items() if danger.words not in said] == []
    for command, *words in (("history",), ("watch", "--from-start")):
        said = scene.command(command, 2, *words, "--count", scene.last).stdout
        assert kind.replace("_", " ") in said or danger.words in said, command
    alert = f'alertname="{OWN_ALERTS[kind]}"' if kind in OWN_ALERTS else f'kind="{kind}"'
    expect_alerts(promtool, tmp_path, [scrape(scene)] * 4, alert, 1)
    for part in consoles_views(scene, browser):
        if not (danger.is_a_change and "study" in part):
            see(browser, part, danger.words)


def test_an_open_console_shows_each_caution_as_it_comes_and_goes(valley, browser):  # noqa: F811
    browser.get(valley.link(2))
    see(browser, "#solution", "Solution 1,")
    for danger in (DANGERS[kind] for kind in ("dark_here", "collapse", "settled_violation")):
        valley.publish(danger.rows)
        see(browser, "#alarms", danger.words)
        valley.publish()
        wait_until(lambda words=danger.words: words not in text(browser, "#alarms"), "the caution has gone")


def test_a_trend_has_the_violations_of_both_stages(valley, browser):  # noqa: F811
    valley.publish(DANGERS["settled_violation"].rows)
    with valley.client(2) as client:
        point = client.trend(branch="Old").loc[2]
    assert (point["stage"], point["after_outage"] > 120) == ("settled", True)
    assert "North, once settled" in valley.command("history", 2, "--branch", "Old").stdout
    browser.get(valley.link(2, "&branch=Old"))
    see(browser, "#trend-list", "North, once settled")


def test_an_empty_list_of_violations_does_not_deny_those_that_appear_once_settled(valley, browser):  # noqa: F811
    valley.publish(DANGERS["settled_violation"].rows)
    browser.get(valley.link(2))
    see(browser, "#violations", "1 VIOLATIONS here appear")


def test_a_trend_has_violations_that_are_too_many_to_list(stage):
    scene = in_a_ring(stage)
    scene.publish()
    assert scene[2].get("/v1/trend?branch=L7")["points"][0]["after_outage"] > 160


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
    browser.get(scene.link(2, "&page=system"))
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


def test_an_outages_caution_counts_a_bus_once_across_a_listed_switch(stage):
    buses = ["Hill,220,1,1,", "Vale,220,2,,", "Farm,220,2,,", "Town,220,2,,0.98", "Yard,220,2,,0.98"]
    model = TOWN | {
        "bus": ["name,base_kv,area,reference,vmin_pu", *buses],
        "branch": [*TOWN["branch"], "Old,Vale,Town,0.3,"],
        "switch": ["name,from_bus,to_bus,status", "Coupler,Town,Yard,1"],
        "scheme": VALLEY["scheme"][:2],
        "action": VALLEY["action"][:2],
    }
    scene = stage(model, ["North,branch,North", "Coupler,switch,Coupler"], "--settle")
    scene.publish({2: ["load,1,p,110"]})
    [view] = (f"area?contingency={each['key']}" for each in scene.read(2)["contingencies"] if each["id"] == "North")
    assert [each["kind"] for each in scene.read(2, f"{view}&stage=settled")["violations"]] == ["voltage"]
    assert [(each["kind"], each["count"]) for each in scene.read(2, view)["cautions"]] == [("settled_violation", 1)]
