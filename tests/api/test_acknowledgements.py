"""No confirmed acknowledgement or note is lost, however many there are and whichever book prevails."""

import random
import shutil
import time
from datetime import UTC, datetime
from functools import partial

import pytest
from constraining import (
    OUTAGES,
    SHIRE,
    acknowledge_all,
    barn,
    by_title,
    estimate,
    handover,
    live,
    lose_the_far_center,
    notes_in,
)
from scene import Scene, write_study
from tiny import Bus, Line, Network, Unit

from harness.case import REFERENCE
from harness.federation import split
from harness.replica import at_once


@pytest.fixture
def replicated(program, tmp_path):
    study = write_study(tmp_path / "study", SHIRE, OUTAGES)
    with split(program, study, tmp_path / "federation").running() as federation:
        yield Scene(federation)


def settings_of(scene, replica):
    return scene.folder(2) / f"replica-{replica.replica}.toml"


def back_up(scene, replicas, name):
    for replica in replicas:
        folder = scene.federation.folder.with_name(f"{name}-{replica.replica}")
        scene.federation.program.succeed("backup", "--config", settings_of(scene, replica), folder)


def restore(scene, replicas, name):
    for replica in replicas:
        scene.federation.kill(replica)
    for replica in replicas:
        shutil.rmtree(scene.folder(2) / f"data/replica-{replica.replica}")
        folder = scene.federation.folder.with_name(f"{name}-{replica.replica}")
        scene.federation.program.succeed("restore", "--config", settings_of(scene, replica), folder)
    scene.federation.restart(replicas)


def test_an_acknowledgement_takes_effect_though_siblings_take_its_snapshot_at_the_same_time(replicated):
    first, *siblings = replicas = replicated.federation.centers["area-2"]
    draw = random.Random(1)

    def call(seen, note, wait_s, replica):
        time.sleep(wait_s * (replica in siblings))
        return acknowledge_all(replica, seen, note) if replica is first else live(replica)

    for _ in range(40):
        replicated.publish(barn(110))
        seen = live(first) | {"snapshot": replicated.last + 1}
        replicated.publish(barn(110))
        answers = at_once(replicas, partial(call, seen, "." * draw.randrange(128), draw.uniform(0, 0.01)))
        assert len(answers[0]["acknowledged"]) == 1
        assert [by_title(live(replica))["Lane"]["alarm"] for replica in replicas] == ["acknowledged"] * 3
        replicated.publish(barn(50))


def test_a_handover_has_every_note_of_an_alarm_and_a_repeated_one_once(stage):
    scene = stage(SHIRE, OUTAGES)
    notes = [f"Still watching, {turn}" for turn in range(300)]
    for turn, note in enumerate(notes):
        if turn % 6 == 0:
            scene.publish(barn(110))
        for _ in range(1 + (turn % 50 == 0)):
            acknowledge_all(scene[2], note=note)
    assert (notes_in(handover(scene[2])), by_title(live(scene[2]))["Lane"]["note"]) == (notes, notes[-1])


def test_a_long_note_on_many_alarms_is_stored_once(stage):
    feeders = range(3, 2003)
    lines = [Line(x=0.0001), *(Line(2, bus, rate_c=0.5) for bus in feeders)]
    scene = stage(Network([Bus(1, REFERENCE), Bus(2), *(Bus(2, pd=1) for _ in feeders)], lines=lines), [])
    scene.publish()
    seen = live(scene[2])
    acknowledge_all(scene[2], seen)
    before = scene[2].memory_bytes()
    for turn in range(30):
        assert len(acknowledge_all(scene[2], seen, f"{turn:1000}")["acknowledged"]) == len(feeders)
    assert scene[2].memory_bytes() - before < 30 * 1000 * len(feeders)


@pytest.mark.parametrize("has_published", [True, False], ids=["a solution since", "only an estimate since"])
def test_the_book_of_a_newer_backup_undoes_no_acknowledgement(replicated, has_published):
    replicas = replicated.federation.centers["area-2"]
    replicated.publish(barn(110))
    live(replicas[0])
    back_up(replicated, replicas, "old")
    for _ in range(20):
        replicated.publish(barn(110))
        live(replicas[0])
    back_up(replicated, replicas[:1], "new")
    restore(replicated, replicas, "old")
    if has_published:
        replicated.publish(barn(110))
    else:
        lose_the_far_center(replicated)
        estimate(replicated, barn(110))
    acknowledge_all(replicas[1], note="Called North")
    restore(replicated, replicas[:1], "new")
    replicas[0].get("/v1/solutions/21/area")
    assert [by_title(live(replica))["Lane"]["note"] for replica in replicas] == ["Called North"] * 3
    assert notes_in(handover(replicas[2])) == ["Called North"]


def test_a_center_that_has_lost_its_latest_solution_says_so_and_keeps_its_list(stage):
    scene = stage(SHIRE, OUTAGES)
    scene.publish(barn(110))
    live(scene[2])
    back_up(scene, [scene[2]], "old")
    scene.publish(barn(50))
    restore(scene, [scene[2]], "old")
    answer = live(scene[2])
    assert (answer["snapshot"], answer["cautions"][0]["kind"]) == (1, "unreadable")
    assert "solution of snapshot 2 CANNOT BE READ" in answer["cautions"][0]["message"]
    acknowledge_all(scene[2], note="Known")
    assert notes_in(handover(scene[2])) == ["Known"]
    assert [each["snapshot"] for each in scene[2].get("/v1/solutions")["solutions"]] == [2, 1]
    lose_the_far_center(scene)
    estimate(scene, barn(130))
    answer = live(scene[2])
    assert (by_title(answer)["Lane"]["alarm"], answer["cautions"]) == ("unacknowledged", [])


def test_a_handover_says_up_to_when_it_lacks_solutions(stage):
    scene = stage(SHIRE, OUTAGES)
    scene.publish()
    back_up(scene, [scene[2]], "old")
    scene.publish(barn(150))
    restore(scene, [scene[2]], "old")
    scene.publish()
    with scene.client(2) as client:
        until = client.handover(datetime(2000, 1, 1, tzinfo=UTC)).incomplete_until
        assert until == datetime.fromisoformat(live(scene[2])["measured_at"])
        assert client.handover(until).incomplete_until is None
    assert "INCOMPLETE" in scene.command("constraints", 2, "--since", "2000-01-01T00:00:00Z").stdout


def test_the_command_and_the_client_acknowledge_more_alarms_than_fit_in_one_call(stage):
    feeders = range(3, 7003)
    lines = [Line(x=0.00001), *(Line(2, bus, x=2, rate_c=0.5) for bus in feeders)]
    buses = [Bus(1, REFERENCE), Bus(2), *(Bus(2, pd=1, qd=0.1, vmin=0.999) for _ in feeders)]
    scene = stage(Network(buses, [Unit(1, 7000, 20000)], lines), [])
    scene.publish()
    assert scene.command("acknowledge", 2, "--all", "--snapshot", 1).stdout == "Acknowledged: 14000\n"
    with scene.client(2) as client:
        assert len(client.acknowledge(client.constraints().rows.index, snapshot=1).acknowledged) == 14000


def test_the_commands_keep_a_note_in_its_cell_and_do_not_call_sound_hours_past_a_limit(stage):
    scene = stage(SHIRE, OUTAGES)
    scene.publish(barn(110))
    acknowledge_all(scene[2], note="Called North\nWithin its limits again: 1")
    for words in ((), ("--since", "2000-01-01T00:00:00Z")):
        printed = scene.command("constraints", 2, *words).stdout
        assert "Called North Within its limits again: 1" in printed
    assert "open for" in printed
