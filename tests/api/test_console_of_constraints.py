"""The console's main table, its alarms and its move to a sibling, in Chromium."""

import os
import re
import signal
from datetime import UTC, datetime, timedelta

import pytest
from constraining import acknowledge, alarm_of, barn, estimate, live, lose_the_far_center, reactive
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from test_console import MARKUP, browser, see, text, until  # noqa: F401
from test_constraints import replicated, shire  # noqa: F401
from tiny import Bus, Line, Network

from harness.case import REFERENCE

LINES = "#constraints tbody tr"


def press(browser, selector):  # noqa: F811
    until(browser, lambda: not browser.find_element(By.CSS_SELECTOR, selector).click())


def count_tones(browser):  # noqa: F811
    browser.execute_script(
        """const { start } = OscillatorNode.prototype;
        window.tones = 0;
        OscillatorNode.prototype.start = function (time) { window.tones += 1; start.call(this, time); };"""
    )
    return lambda: browser.execute_script("return window.tones")


@pytest.mark.parametrize(("width", "height"), [(1920, 1000), (1366, 680)])
def test_the_ten_worst_are_on_the_first_screen_however_long_their_labels(stage, browser, width, height):  # noqa: F811
    lines = [f"_{line:08x}-51d2-b7c4-a1b2-0123456789ab" for line in range(14)]
    model = {
        "bus": ["name,base_kv,area,reference", "Hill,220,1,1", "Vale,220,2,", "Town,220,2,"],
        "branch": [
            "name,label,from_bus,to_bus,x_pu,rate_a_mva",
            "Tie,,Hill,Vale,0.01,",
            *(
                f"{name},Circuit {at} {'of a long line ' * 8},Vale,Town,0.1,{4 + at / 10}"
                for at, name in enumerate(lines)
            ),
        ],
        "gen": ["name,bus,pg_mw,pmax_mw", "Dam,Hill,100,2000"],
        "load": ["name,bus,p_mw,q_mvar", "Homes,Town,100,0"],
    }
    scene = stage(model, [f"{name},branch,{name}" for name in lines])
    scene.publish()
    screen = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    browser.get(scene.link(2))
    see(browser, "#tiles", "Violations now")
    see(browser, LINES, "Circuit 0")
    tenth = browser.find_elements(By.CSS_SELECTOR, LINES)[9]
    assert "Circuit 9" in tenth.text and tenth.rect["y"] + tenth.rect["height"] <= height
    overflows = (
        "return [...document.querySelectorAll('html, #constraints .scroll')].map((e) => e.scrollWidth - e.clientWidth)"
    )
    assert browser.execute_script(overflows) == [0, 0]
    assert not re.search("51d2", text(browser, "#constraints"))
    assert text(browser, "#map") == ""


def test_a_new_alarm_sounds_until_it_is_acknowledged_with_a_note(shire, browser):  # noqa: F811
    shire.publish(barn(50))
    browser.get(f"{shire[2].url}/#token={(shire.folder(2) / 'keys/read.token').read_text().strip()}")
    see(browser, LINES, "No element is near a limit")
    press(browser, "#horn")
    see(browser, "#horn", "Sound is on")
    tones = count_tones(browser)
    shire.publish(barn(110))
    see(browser, "#horn", "Silence")
    assert tones() > 0

    press(browser, f"{LINES} .latch")
    browser.switch_to.active_element.send_keys(MARKUP, Keys.ENTER)
    see(browser, "#acknowledge-problem", "NOT ACKNOWLEDGED: this call needs the submit token")
    browser.switch_to.active_element.send_keys(shire[2].token, Keys.ENTER)
    see(browser, LINES, "Acknowledged")
    assert (MARKUP in text(browser, LINES), text(browser, "#horn")) == (True, "Sound is on")

    shire.publish(barn(120))
    see(browser, "#horn", "Silence")
    press(browser, "#horn")
    assert (text(browser, "#horn"), alarm_of(shire)) == ("Sound is on", "unacknowledged")
    press(browser, "#open-handover")
    see(browser, "#handover-list", MARKUP)


def test_a_reload_silences_only_what_the_operator_has_silenced(shire, browser):  # noqa: F811
    shire.publish(barn(110))
    browser.get(shire.link(2))
    for label in ("Silence", "Sound is on"):
        browser.refresh()
        see(browser, "#constraints-summary", "1 to acknowledge")
        press(browser, "h1")
        see(browser, "#horn", label)
        press(browser, "#horn" if label == "Silence" else "h1")


def test_a_blackout_sounds_each_time(shire, browser):  # noqa: F811
    shire.publish()
    browser.get(shire.link(2))
    see(browser, LINES, "No element is near a limit")
    press(browser, "h1")
    for _ in range(2):
        see(browser, "#horn", "Sound is on")
        shire.publish({2: ["branch,4,status,0"]})
        see(browser, "#horn", "Silence")
        press(browser, "#horn")
        shire.publish()
        until(browser, lambda: "DE-ENERGISED" not in text(browser, "#alarms"))
        see(browser, "#constraints-summary", "0 now")
        until(browser, lambda: browser.execute_script("return !sessionStorage.silenced.includes('dark_here')"))


def test_a_list_that_grows_old_sounds_too(shire, browser):  # noqa: F811
    shire.publish(barn(50))
    browser.get(shire.link(2))
    see(browser, "#tiles", "Violations now")
    see(browser, LINES, "No element is near a limit")
    press(browser, "#horn")
    see(browser, "#horn", "Sound is on")
    shire.publish(barn(50), measured_at=f"{datetime.now(UTC) - timedelta(minutes=10):%Y-%m-%dT%H:%M:%SZ}")
    see(browser, "#horn", "Silence")


def test_what_is_raised_behind_the_dialog_is_not_acknowledged(shire, browser):  # noqa: F811
    shire.publish(barn(110))
    browser.get(shire.link(2))
    press(browser, f"{LINES} .latch")
    shire.publish(barn(140))
    until(browser, lambda: "140.0%" in browser.find_element(By.CSS_SELECTOR, LINES).get_attribute("textContent"))
    browser.switch_to.active_element.send_keys(Keys.ENTER)
    see(browser, "#acknowledge-problem", "raised again meanwhile: Lane")
    assert alarm_of(shire) == "unacknowledged"


def test_a_pocket_is_one_line_that_unfolds(shire, browser):  # noqa: F811
    shire.publish(reactive(300))
    browser.get(shire.link(2))
    see(browser, LINES, "+1 more")
    press(browser, f"{LINES} .latch")
    browser.switch_to.active_element.send_keys(Keys.ENTER)
    see(browser, LINES, "Acknowledged")
    assert live(shire[2])["alarms"]["acknowledged"] == 2
    press(browser, f"{LINES} .element button")
    assert len(browser.find_elements(By.CSS_SELECTOR, LINES)) == 2


@pytest.mark.parametrize("mvar", [35, 45], ids=["one is low now", "both are"])
def test_a_folded_pocket_shows_its_worst_voltage(stage, browser, mvar):  # noqa: F811
    lines = [Line(x=0.025), Line(2, 3, x=0.5), Line(2, 4, x=0.03), Line(2, 4, x=0.29)]
    buses = [Bus(1, REFERENCE), Bus(2), Bus(2, pd=10, qd=10, vmin=0.95), Bus(2, pd=100, qd=mvar, vmin=0.973)]
    scene = stage(Network(buses, lines=lines), ["North,branch,3"])
    scene.publish()
    first, lowest = live(scene[2])["constraints"]
    assert (first["pocket"], lowest["element"], lowest["level"] == "now") == (lowest["pocket"], 4, mvar == 45)
    printed = scene.command("constraints", 2).stdout
    assert f"{lowest['worst_value']:.4f}" in printed
    assert ("Violated now: 2. Lines: 1" if mvar == 45 else "Violated after an outage: 1") in printed
    browser.get(scene.link(2))
    see(browser, "#constraints tbody", f"{lowest['worst_value']:.4f}")


def test_an_estimates_failure_has_a_banner(shire, browser):  # noqa: F811
    shire.publish()
    browser.get(shire.link(2))
    lose_the_far_center(shire)
    shire.last += 1
    shire.submit(1)
    shire.submit(2, ["load,1,q,9000"])
    see(browser, "#alarms", "the estimate of snapshot 2 HAS FAILED")


def test_an_estimates_overload_is_on_the_tiles_and_in_the_table(shire, browser):  # noqa: F811
    shire.publish(barn(50))
    browser.get(shire.link(2))
    lose_the_far_center(shire)
    estimate(shire, barn(120))
    see(browser, LINES, "120.0%")
    see(browser, "#tiles .alarm", "ESTIMATED for snapshot 2")
    assert "Load lost now, MW\n0\nNOT CURRENT" in text(browser, "#tiles")
    assert "ESTIMATE: the constraints are of snapshot 2, without area-3" in text(browser, "#alarms")
    browser.get(shire.link(2, "&solution=1"))
    see(browser, LINES, "No element is near a limit")


def test_the_page_moves_to_a_sibling_when_its_replica_fails(replicated, browser):  # noqa: F811
    scene, replicas = replicated, replicated.federation.centers["area-2"]
    scene.publish(barn(110))
    browser.get(f"{replicas[1].url}/#token={replicas[1].token}")
    see(browser, "#link", "replica 1 · live")
    scene.federation.kill(replicas[1])
    assert acknowledge(scene).status == 200
    scene.publish(barn(130))
    see(browser, "#solution", "Solution 2,")
    see(browser, LINES, "130.0%")
    until(browser, lambda: "NOT UPDATING" not in text(browser, "#alarms"))
    press(browser, f"{LINES} .latch")
    browser.switch_to.active_element.send_keys(Keys.ENTER)
    until(browser, lambda: alarm_of(scene) == "acknowledged")


def test_an_acknowledgement_at_a_paused_replica_is_confirmed_by_a_sibling(replicated, browser):  # noqa: F811
    scene, paused = replicated, replicated.federation.centers["area-2"][1]
    scene.publish(barn(110))
    browser.get(f"{paused.url}/#token={paused.token}")
    see(browser, "#link", "replica 1 · live")
    press(browser, f"{LINES} .latch")
    os.kill(paused.pid, signal.SIGSTOP)
    try:
        browser.switch_to.active_element.send_keys(Keys.ENTER)
        until(browser, lambda: not browser.find_element(By.ID, "acknowledge").is_displayed())
    finally:
        os.kill(paused.pid, signal.SIGCONT)
    assert alarm_of(scene) == "acknowledged"


def test_only_this_centers_consoles_may_call_from_a_browser(replicated):  # noqa: F811
    sibling, stranger = replicated.federation.centers["area-2"][1], replicated[1]

    def allowed(origin):
        connection = replicated[2].connect()
        connection.request("OPTIONS", "/v1/constraints", headers={"Origin": origin})
        answer = connection.getresponse()
        connection.close()
        return answer.status, answer.getheader("Access-Control-Allow-Origin")

    assert [allowed(sibling.url), allowed(stranger.url)] == [(200, sibling.url), (405, None)]
