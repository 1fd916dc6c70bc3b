"""Studies through the commands, the Python client and the console."""

import json
from datetime import UTC, datetime, timedelta

import pandas as pd
import pytest
from console_page import comes_to_show, console
from selenium.webdriver.support.select import Select
from steps import publish
from studying import done, stress, tomorrow

from harness.browser import chromium
from harness.federation import now, split
from harness.replica import wait_until
from tieline import Client, Refused, StudyFailed


@pytest.fixture
def federation(program, study, tmp_path):
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as running:
        publish(running, 1)
        yield running


@pytest.fixture
def center(federation):
    return federation.folder / "centers/area-1"


def cycle_without_the_third(federation):
    *present, absent = federation.replicas
    federation.kill(absent)
    for replica in present:
        replica.submit(2, now(), federation.snapshot_files(2)[replica.center])
    wait_until(lambda: present[0].get("/v1/studies?snapshot=2")["studies"], "an advisory study has been ordered")


def test_the_study_command_shows_what_a_change_does(program, federation, center, tmp_path):
    changes = stress(federation.replicas[0])
    _, opened, derated = changes.splitlines()
    text = program.succeed("study", center, "--set", opened, "--set", derated)
    assert "It is not a solution." in text
    assert f"branch {derated.split(',')[1]} " in text.split("New violations")[1].split("Violations in both")[0]

    (tmp_path / "changes.csv").write_text("\ufeff" + changes.replace("\n", "\r\n").replace(",", ";"))
    outage = federation.replicas[0].get("/v1/solutions/1/area")["contingencies"][0]
    one = json.loads(
        program.succeed("study", center, 1, "--changes", tmp_path / "changes.csv", "--outage", outage["id"], "--json")
    )
    assert one["area"]["contingencies"] == [outage | {"status": "solved"}]
    assert one["differences"]["branches"][0]["element"] == int(opened.split(",")[1])
    after = program.succeed("study", center, "--open", one["study"], "--contingency", outage["id"])
    assert f"branch {derated.split(',')[1]} " in after
    assert one["study"] in program.succeed("study", center, "--list")


def test_every_view_says_that_other_centers_are_not_assessed(program, federation, center):
    replica, others, words = federation.replicas[0], ["area-2", "area-3"], "Other centers are NOT ASSESSED"
    outage = replica.get("/v1/solutions/1/area")["contingencies"][0]
    printed = json.loads(program.succeed("study", center, "--json"))
    path = f"/v1/studies/{printed['study']}"
    views = ("", "/area", f"/area?contingency={outage['key']}", "/contingencies", "/differences")
    answers = [replica.get(path + view) for view in views] + replica.get("/v1/studies")["studies"]
    for answer in (printed, printed["area"], printed["differences"], *answers):
        assert (answer["not_assessed"], words in answer["scope"]) == (others, True)
    for options in ((), ("--contingency", outage["id"]), ("--absent", "area-3")):
        assert words in program.succeed("study", center, *options)
    with Client.from_folder(center) as client:
        study = client.studies.get(printed["study"])
        for view in (study, study.area(), study.differences()):
            assert (list(view.not_assessed), words in repr(view)) == (others, True)
        for frame in (study.contingencies(), study.area().violations, study.differences().violations):
            assert words in frame.attrs["scope"]


def test_the_commands_name_what_is_wrong(program, federation, center, tmp_path):
    (tmp_path / "bad.csv").write_text("table,element,field,value\nbus,999999,pd,1\n")
    for words in (["study", center, "--changes"], ["forecast", center, tomorrow()]):
        result = program.run(*words, tmp_path / "bad.csv")
        assert (result.returncode, "bad.csv, line 2" in result.stderr) == (2, True), result.stderr
    bus = federation.replicas[0].get("/v1/solutions/1/area")["buses"][0]["bus"]
    result = program.run("study", center, "--set", f"bus,{bus},pd,90000")
    assert (result.returncode, "its base case has no solution" in result.stdout) == (3, True)


def test_the_commands_look_ahead_and_advise(program, federation, center):
    evening = tomorrow()
    program.succeed("forecast", center, evening.replace("18:00:00Z", "19:00:00+01:00"), center / "snapshots/2.csv")
    ahead = program.succeed("study", center, "--for", evening, "--base-case")
    assert "NO FORECAST from area-2, area-3" in ahead
    assert "are on" in program.succeed("advisory", center)
    assert "are off" in program.succeed("advisory", center, "off")
    assert "are on" in program.succeed("advisory", center, "on")
    cycle_without_the_third(federation)
    text = program.succeed("advisory", center)
    assert all(words in text for words in ("ADVISORY study", "area-3 is absent: its equivalent is", "estimated")), text
    assert "solved" not in text


def test_the_python_client_studies_and_is_advised(federation, center):
    with Client.from_folder(center) as client:
        branch = client.area().branches["p_from_mw"].abs().idxmax()
        changes = pd.DataFrame([("branch", branch, "rate_c", 1)], columns=["table", "element", "field", "value"])
        study = client.studies.run(changes=changes)
        new = study.differences().violations.query("change == 'new'")
        assert (set(new["element"]), study.differences().branches.empty, study.advisory) == ({branch}, True, False)
        assert study.contingencies().index.equals(client.contingencies().index)
        name = new["name"].dropna().iloc[0]
        one = client.studies.run(1, changes, name).area(name)
        pd.testing.assert_frame_equal(one.buses, client.area(1, name).buses, atol=1e-3)
        with pytest.raises(Refused, match="no outage"):
            client.studies.run(outages=["no such outage"])
        with pytest.raises(StudyFailed, match="base case"):
            client.studies.run(changes=changes.assign(table="bus", element=one.buses.index[0], field="pd", value=9e4))

        evening = datetime.now(UTC) + timedelta(hours=6)
        client.studies.set_forecast(evening, center / "snapshots/2.csv")
        ahead = client.studies.run(outages=[], forecast_for=evening)
        assert (ahead.without_forecast, ahead.differences().branches.empty) == (("area-2", "area-3"), False)

        assert client.studies.advises_every_cycle()
        client.studies.advise_every_cycle(False)
        assert not client.studies.advises_every_cycle()
        client.studies.advise_every_cycle()
        cycle_without_the_third(federation)
        advice = client.studies.get(*client.studies.recent(advisory=True).index)
        for view in (advice, advice.area(), advice.differences()):
            assert (view.advisory, view.absent, view.equivalent_age_s["area-3"] > 0) == (True, ("area-3",), True)
        # These two lose a unit of 959 MW, which is 105 MW more than the present centers can make up for.
        theirs = federation.replicas[1].get("/v1/solutions/1/area")["contingencies"]
        too_large = [each["key"] for each in theirs if each["id"] in ("generator-16", "busbar-132")]
        withheld = advice.contingencies().query("status != 'estimated'")["reason"].to_dict()
        assert (withheld, len(too_large)) == (dict.fromkeys(too_large, "undetermined"), 2)
        assert client.solution().snapshot == 1


def test_the_console_starts_a_study_and_points_to_an_advisory_one(federation, center, tmp_path):
    replica = federation.replicas[0]
    with chromium() as browser:

        def find(selector):
            return browser.find_element("css selector", selector)

        def see(selector, words):
            assert comes_to_show(browser, selector, lambda text: words in text), find("#studies").text

        browser.get(f"{replica.url}/#token={(center / 'keys/read.token').read_text().strip()}")
        see("#solution", "Solution 1")
        find("#open-studies").click()
        see("#study-list", "None yet")
        _, opened, derated = stress(replica).splitlines()
        find("[name=changes]").send_keys("bus,<img src=x onerror=alert(1)>,pd,1")
        find("#study-form button").click()
        see("#study-problem", "needs the submit token")
        find("#study-token input").send_keys(replica.token)
        find("#study-form button").click()
        see("#study-problem", "<img src=x")
        find("[name=changes]").clear()
        find("[name=changes]").send_keys(f"{opened}\n{derated}")
        find("#study-form button").click()
        see("#study-summary", "60 solved")
        see("#study-mark", "STUDY of snapshot 1, NOT A SOLUTION")
        see("#study-mark", "those of area-1 alone. Other centers are NOT ASSESSED")
        see("#study-violations tbody tr", f"branch {derated.split(',')[1]}")
        see("#study-violations tbody tr", "NEW")
        see("#study-branches tbody tr", "→ 0.0")
        browser.save_screenshot(str(tmp_path / "study.png"))

        Select(find("[name=scope]")).select_by_value("chosen")
        find("[name=outages]").send_keys(replica.get("/v1/solutions/1/area")["contingencies"][0]["id"])
        find("#study-form button").click()
        see("#study-summary", " 1 solved")
        wait_until(find("[name=everyCycle]").is_enabled, "the setting has been read")
        assert find("[name=everyCycle]").is_selected()
        find("[name=everyCycle]").click()
        wait_until(lambda: not find("[name=everyCycle]").is_selected(), "the center has taken it back")
        find("[name=everyCycle]").click()
        wait_until(find("[name=everyCycle]").is_selected, "the center has confirmed it")
        find("#studies .panel-head button").click()

        cycle_without_the_third(federation)
        see("#advisory", "estimate for snapshot 2, in which area-3 is absent")
        see("#solution", "Solution 1")
        browser.save_screenshot(str(tmp_path / "banner.png"))
        browser.execute_script("document.querySelector('#advisory button').click()")  # It is redrawn at every poll.
        see("#study-summary", "estimated")
        see("#study-mark", "ADVISORY STUDY of snapshot 2, NOT A SOLUTION. area-3 is absent, and its equivalent is")
        browser.save_screenshot(str(tmp_path / "advisory.png"))
        assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


TITLE = '<img src=x onerror=alert(1)> "Tuesday", \x1b[2J=1+1\nCURED'


def neighbours_key(federation):
    return federation.replicas[1].get("/v1/solutions/1/area")["contingencies"][0]["key"]


def test_the_commands_share_a_study_and_add_to_it(program, federation, center):
    neighbour, (_, opened, derated) = center.with_name("area-2"), stress(federation.replicas[0]).splitlines()
    options = "--outage", neighbours_key(federation), "--share", TITLE, "--json"
    study = json.loads(program.succeed("study", center, "--set", opened, "--set", derated, *options))["study"]
    publish(federation, 2, number=2)
    for text in (program.succeed("study", neighbour, "--list"), program.succeed("study", neighbour, "--open", study)):
        assert 'by area-1: <img src=x onerror=alert(1)> "Tuesday", ?[2J=1+1?CURED' in text
        assert opened not in text
    assert "the changes of area-1" in text and "area-2 against solution 1" in text and "1 solved" in text
    own = stress(federation.replicas[1]).splitlines()[2]
    text = program.succeed("study", neighbour, "--with", study, "--set", own, "--base-case")
    assert all(words in text for words in ("of snapshot 1", f"with study {study}", "area-1, area-2", own)), text


def test_the_python_client_shares_a_study_and_adds_to_it(federation, center, tmp_path):
    (tmp_path / "changes.csv").write_text(stress(federation.replicas[0]))
    with Client.from_folder(center) as client, Client.from_folder(center.with_name("area-2")) as neighbour:
        first = client.studies.run(1, tmp_path / "changes.csv", neighbours_key(federation), share=TITLE)
        client.studies.run(outages=[])
        publish(federation, 2, number=2)
        listed = neighbour.studies.recent(shared=True)
        assert listed[["asker", "title"]].to_dict("index") == {first.study: {"asker": "area-1", "title": TITLE}}
        theirs = neighbour.studies.get(first.study)
        assert (theirs.title, theirs.changed_by, theirs.differences().branches.empty) == (TITLE, ("area-1",), False)
        second = neighbour.studies.run(outages=[], with_study=first.study)
        pd.testing.assert_frame_equal(second.area().buses, theirs.area().buses, atol=1e-4)


def test_the_console_points_to_a_shared_study_and_adds_to_it(federation, center, tmp_path):
    replica, neighbour = federation.replicas[:2]
    study = done(neighbour, snapshot=1, changes=stress(neighbour), share=TITLE)["study"]
    with console(replica, center) as page:
        page.see("#shared", "by area-2: <img src=x onerror=alert(1)>")
        page.browser.save_screenshot(str(tmp_path / "banner.png"))
        page.press("#shared button")
        page.see("#study-summary", f"Shared by area-2 as study {study}: <img src=x")
        page.see("#study-summary", "It has the changes of area-2")
        page.see("#study-list", "by area-2: <img src=x")
        page.see("#study-mark", "those of area-1 alone")
        page.browser.save_screenshot(str(tmp_path / "shared.png"))
        page.press("#study-actions button")
        page.find("[name=changes]").send_keys(stress(replica).splitlines()[2])
        page.find("[name=share]").send_keys("Both")
        page.start(replica)
        page.see("#study-summary", "It has the changes of area-1, area-2")
        assert neighbour.get("/v1/studies")["studies"][0]["with"] == study
        assert not page.find("#shared").get_attribute("textContent")
        assert not page.browser.find_elements("css selector", "img[src=x]")
