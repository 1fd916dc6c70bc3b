"""The commands that read, with odd names and with replicas that fail."""

import csv
import os
import signal
import subprocess

from ring import RING, folder_of, publish_load
from scene import TOWN
from test_console import browser, search, see, text  # noqa: F401

from harness.replica import PATIENCE_S, at_once

NAMES = ["T1A|400|1", "Port; east", "x; =1+1"]
ODD = TOWN | {
    "branch": [
        "name,from_bus,to_bus,x_pu,rate_a_mva,label",
        *(f'"{name}",Vale,Town,0.01,10,' for name in NAMES),
        "Lane,Vale,Farm,0.01,10,Allée \u009b8m \u202e",
        "Tie,Hill,Vale,0.01,,",
    ]
}


def test_odd_names_are_found_and_kept_but_steer_nothing(stage, browser, tmp_path):  # noqa: F811
    scene = stage(ODD, [])
    scene.publish()
    rows = [line for line in scene.command("show", 2).stdout.splitlines() if " MVA " in line]
    assert any("Allée ?8m ?" in row for row in rows)
    assert len({row.index(" MVA ") for row in rows}) == 1

    assert scene.command("export", 2, "--csv", tmp_path / "tables").returncode == 0
    lines = (tmp_path / "tables/branches.csv").read_text("utf-8-sig").splitlines()
    assert [row["name"] for row in csv.DictReader(lines)] == [*NAMES[:2], "x;' =1+1", "Lane"]

    browser.get(scene.link(2))
    see(browser, "#violations", "Port")
    search(browser, "#violations", "T1")
    see(browser, "#violations", "1 of 1")
    assert "T1A" in text(browser, "#violations tbody")


def test_the_console_lists_studies_without_a_center_that_is_named_like_an_id(stage, browser):  # noqa: F811
    scene = stage(TOWN, [])
    browser.get(scene.link(2))
    answer = '{"snapshot":1800000000123456789,"equivalent_age_s":{"next":3.7},"forecast_given_at":{"snapshot":"noon"}}'
    script = """
        const [answer, done] = arguments;
        const real = fetch;
        window.fetch = (path, options) => (path === "study" ? new Response(answer) : real(path, options));
        import("/console/replica.js").then(({ get }) => get("study"))
          .then((study) => done([`${study.snapshot}`, study.equivalent_age_s.next]), (error) => done(error.message));
    """
    assert browser.execute_async_script(script, answer) == ["1800000000123456789", 3.7]


def test_commands_leave_a_paused_replica_before_their_long_timeout(program, start, tmp_path):
    federation = start(RING)
    publish_load(federation, 1, 150)
    paused = federation.centers["area-2"][0]

    def run(words):
        command = [program.path, words[0], folder_of(federation), *words[1:]]
        subprocess.run(command, check=True, capture_output=True, timeout=29)

    os.kill(paused.pid, signal.SIGSTOP)
    try:
        at_once([["alarms"], ["causes"], ["history"], ["export", "--csv", tmp_path], ["advisory", "on"]], run)
    finally:
        os.kill(paused.pid, signal.SIGCONT)


def test_a_model_is_registered_before_a_paused_replica_uses_up_its_first_call(program, start):
    federation = start(RING)
    paused, folder = federation.centers["area-2"][0], folder_of(federation)
    os.kill(paused.pid, signal.SIGSTOP)
    try:
        subprocess.run([program.path, "submit", folder, "--model", folder / "model.m"], check=True, timeout=14.9)
    finally:
        os.kill(paused.pid, signal.SIGCONT)


def test_watch_is_silent_about_a_restart_in_turn(program, start):
    federation = start(RING)
    publish_load(federation, 1, 80)
    command = [program.path, "watch", folder_of(federation), "--from-start", "--count", "4"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as watch:
        try:
            for snapshot, replica in enumerate(federation.centers["area-2"], 2):
                assert "is published" in watch.stdout.readline()
                federation.kill(replica)
                federation.restart([replica])
                publish_load(federation, snapshot, 80)
            assert "no replica" not in watch.communicate(timeout=PATIENCE_S)[1]
        finally:
            watch.kill()
