"""The charter changes while replicas are dead, full or behind."""

import re
import shutil
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from amendments import amend, approve, await_adoption, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment, synth, with_rows
from interconnection import Interconnection, ring
from namespaces import fill_disks, in_namespaces, mount_disk
from open_bugs import promised, within
from tiny import Bus, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import now
from harness.processes import spawn
from harness.replica import wait_until


def test_two_healthy_replicas_go_on_though_the_dead_one_had_excused_both(program, study, tmp_path):
    """A majority that was healthy up to an amendment holds everything, even if a dead sibling has excused all of it."""
    with Deployment(program, study, tmp_path).running() as federation:
        *survivors, dead = federation.centers["area-1"]
        others = federation.one_per_center()[1:]
        for snapshot, replica in enumerate(survivors, 1):
            replica.pause()
            federation.must_publish(snapshot, [dead, *others])
            replica.resume()
            wait_until(replica.is_healthy, "it is healthy after its pause")
        federation.kill(dead)
        for snapshot, replica in enumerate(survivors, 3):
            federation.must_publish(snapshot, [replica, *others])

        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, others)
        promised(within(15, lambda: all(each.is_healthy() for each in survivors)), "both wait for the dead replica")
        await_adoption(draft, survivors)
        federation.must_publish(5, [survivors[0], *others])


def test_two_healthy_replicas_go_on_though_the_dead_one_had_excused_one_of_them(program, study, tmp_path):
    """Replicas that were healthy up to an amendment have forgotten nothing, whomever a dead sibling has excused."""
    with Deployment(program, study, tmp_path).running() as federation:
        first, excused, dead = federation.centers["area-1"]
        others = federation.one_per_center()[1:]
        excused.pause()
        federation.must_publish(1, [dead, *others])
        federation.kill(dead)
        excused.resume()
        wait_until(lambda: first.is_healthy() and excused.is_healthy(), "the two are healthy")
        federation.must_publish(2, [first, *others])
        assert "area-1/1" in str(first.get("/v1/status")["excused"])

        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, [first, excused])
        federation.must_publish(3, [excused, *others])


def test_the_old_tokens_serve_after_an_adoption_until_a_replica_restarts(program, study, tmp_path):
    """An amendment changes the charter alone. Settings on the disk wait for a restart, and old tokens stay good."""
    with Deployment(program, study, tmp_path).running() as federation:
        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in ("area-1", "area-2"):
            assert approve(federation, center, draft).returncode == 0
        program.succeed("renew", federation.center_folder("area-1"), "--tokens")
        federation.centers["area-2"][0].set("misspelled", 1)
        assert approve(federation, "area-3", draft).returncode == 0
        await_adoption(draft, federation.replicas)
        federation.must_publish(1)


def test_an_amendment_is_held_back_or_survived_when_two_of_three_centers_lack_a_replica(program, study, tmp_path):
    """With a minority of every center dead the federation publishes, and an amendment must not end that."""
    federation = Deployment(program, study, tmp_path)
    for replica in federation.replicas:
        replica.set("grace_s", 2)
    with federation.running():
        federation.kill(federation.centers["area-1"][2], federation.centers["area-2"][2])
        federation.must_publish(1, present := [replicas[0] for replicas in federation.centers.values()])

        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        if all(approve(federation, center, draft).returncode == 0 for center in federation.centers):
            assert within(60, lambda: "revision = 1" in federation.charter.read_text())
            promised(within(10, lambda: serves_revision_1(present[0])), "the new ledger waits for the dead replicas")
        federation.must_publish(2, present)


def serves_revision_1(replica):
    try:
        return replica.call("GET", "/v1/status").json().get("revision") == 1 and replica.is_healthy()
    except (OSError, ValueError):
        return False


# A center approves the changes that it is shown.


def test_an_old_card_that_brings_an_authority_back_is_not_shown_as_dropping_it(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        center, cards = federation.center_folder("area-1"), write_cards(federation)
        old_authority = (center / "keys/authority.pem").read_text().strip()
        program.succeed("renew", center, "--authority")
        old_card = shutil.copy(cards[0], tmp_path / "card-with-both-authorities.toml")
        amend(federation, cards, tmp_path / "1.toml")
        program.succeed("renew", center)
        for replica in federation.centers["area-1"]:
            federation.kill(replica)
            federation.restart([replica])
        program.succeed("renew", center, "--drop-old-authority")
        amend(federation, cards, tmp_path / "2.toml")
        assert old_authority not in federation.charter.read_text()

        draft = tmp_path / "3.toml"
        drafted = program.run(*draft_command(federation, [old_card, *cards[1:]], draft, "--deadline", 20))
        promised(drafted.returncode == 2 and "brings back an authority" in drafted.stderr, drafted)


def test_a_card_that_lacks_the_newest_authority_is_not_shown_as_adding_one(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    cards = write_cards(federation)
    old_card = shutil.copy(cards[0], tmp_path / "card-with-the-first-authority.toml")
    program.succeed("renew", federation.center_folder("area-1"), "--authority")
    assert "adds a new authority" in program.succeed(*draft_command(federation, cards, tmp_path / "1.toml"))
    drafted = program.run(
        "federate", old_card, *cards[1:], "--amend", tmp_path / "1.toml", "--out", tmp_path / "2.toml"
    )
    assert drafted.returncode == 2 and "lacks the center's newest authority" in drafted.stderr, drafted


QMAX, QMIN = 3, 4


def swap_reactive_limits(units):
    units[0][QMAX], units[0][QMIN] = units[0][QMIN], units[0][QMAX]


def test_a_confirmed_submission_is_confirmed_again_once_reactive_limits_are_on(program, study, tmp_path):
    """A client may repeat a confirmed submission, whatever has been amended since."""
    federation = Deployment(program, study, tmp_path, "--no-q-limits", "--replicas", 1)
    replica, measured_at, draft = federation.replicas[0], now(), tmp_path / "next.toml"
    (replica.folder / "model.m").write_text(with_rows(replica.model(), "gen", swap_reactive_limits))
    with federation.running():
        federation.submit(1, federation.replicas, measured_at)
        assert replica.outcome(1)["state"] == "published"

        program.succeed(*draft_command(federation, write_cards(federation), draft, "--q-limits"))
        # The center may refuse settings that its model cannot meet.
        if all(approve(federation, center, draft).returncode == 0 for center in federation.centers):
            await_adoption(draft, federation.replicas)

        again = replica.call("PUT", f"/v1/snapshots/1?measured_at={measured_at}", federation.readings("area-1"))
        promised(again.status == 200, again)


EDITS = {
    'slack = "reference"': lambda text: text.replace('slack = "shared"', 'slack = "reference"'),
    "deadline_s = 7": lambda text: re.sub(r"deadline_s = .*", "deadline_s = 7", text),
    "2 centers with 6 replicas": lambda text: re.sub(r"precedence = .*", "", text[: text.rindex("[[centers]]")]),
    "3 centers with 8 replicas": lambda text: re.sub(r', "[^"]*"\](?!.*replicas =)', "]", text, flags=re.S),
}


@pytest.mark.parametrize("term", EDITS)
def test_a_center_with_another_charter_is_refused_by_name(program, study, tmp_path, term):
    """Replicas whose first charters differ refuse each other, and say how they differ."""
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-2")
    with federation.running():
        odd, witness = federation.centers["area-2"], federation.centers["area-1"][0]
        files = [replica.folder.parents[1] / "federation.toml" for replica in odd]
        federation.wipe(*odd)
        for file in files:
            file.write_text(EDITS[term](file.read_text()))
        federation.start(odd)

        def disputes():
            return [each for each in witness.get("/v1/status")["warnings"] if "federation.toml" in each]

        assert within(20, lambda: any(f"area-2/0, area-2/1, area-2/2 ({term}" in each for each in disputes()))
        for replica in odd:
            health = replica.call("GET", "/v1/health")
            assert health.status == 503 and "federation.toml differs at area-1/0" in health.json()["message"]

        federation.wipe(*odd)
        for file in files:
            file.write_text(federation.charter.read_text())
        federation.restart(odd)

        def has_greeted_all():
            centers = witness.get("/v1/status")["centers"]
            return all(next(each for each in centers if each["center"] == "area-2")["replicas_connected"])

        assert within(20, has_greeted_all)  # They are healthy with a quorum, which need not include the witness.
        assert not disputes()


DEADLINE_S = 100
STALL_S = DEADLINE_S // 5
"""After which a caller turns to a sibling."""


@in_namespaces
def test_snapshots_publish_at_once_beside_a_replica_of_each_center_that_is_left_behind(program, tmp_path):
    """A replica whose disk cannot take an amendment stays under the old charter. It must hold up no snapshot."""
    study = synth(program, tmp_path, "--areas 2 --buses 60 --ties 4 --contingencies 2")
    federation = Deployment(program, study, tmp_path, "--deadline", DEADLINE_S)
    full, through, _ = zip(*federation.centers.values(), strict=True)
    disks = [mount_disk(Path(replica.data_dir), "size=8m") for replica in full]
    with federation.running():
        # Each fill also takes the reserve that the replica has given up since the last.
        for snapshot in range(1, 40):
            fill_disks(disks)
            federation.must_publish(snapshot, through)
        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", DEADLINE_S + 1))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, [replica for replica in federation.replicas if replica not in full])
        assert within(20, lambda: all("starting afresh" in str(each.call("GET", "/v1/health").json()) for each in full))

        first_is_full = [each for each in range(100, 200) if federation.in_order(each)[0] in full]
        for snapshot in first_is_full[:3]:
            federation.submit(snapshot, through)
            assert through[0].get(f"/v1/snapshots/{snapshot}?wait={STALL_S // 2}")["state"] == "published"


def test_a_replica_that_dies_before_the_last_approval_stops_nothing(program, study, tmp_path):
    """A center that grows from three replicas to five must serve with four of them."""
    with Deployment(program, study, tmp_path).running() as federation:
        first, dead, third = federation.centers["area-1"]
        federation.must_publish(1)
        cards, draft, addresses = write_cards(federation), tmp_path / "next.toml", free_addresses()
        for index in (3, 4):
            program.succeed("place", federation.center_folder("area-1"), index, next(addresses))
        program.succeed(*draft_command(federation, cards, draft))
        assert within(60, lambda: approve(federation, "area-1", draft).returncode == 0)

        federation.kill(dead)
        federation.must_publish(2)
        assert approve(federation, "area-2", draft).returncode == 0
        new = [federation.pack("area-1", index, tmp_path / f"machine-{index}") for index in (3, 4)]
        for replica in new:
            shutil.copy(draft, replica.folder.parents[1] / "federation.toml")
        federation.replicas += new
        federation.start(new)
        is_adopted = approve(federation, "area-3", draft).returncode == 0

        due = [first, third, *new] if is_adopted else [first, third]
        promised(within(25, lambda: all(each.is_healthy() for each in due)), "four of five replicas wait")
        federation.must_publish(3)


def status_of_latest(replica):
    with suppress(OSError):
        return replica.call("GET", "/v1/solutions/latest").status


def start_and_ask(replicas, for_s):
    with ExitStack() as running:
        for replica in replicas:
            running.callback(running.enter_context(spawn(replica.command, subprocess.DEVNULL)).kill)
        reader = replicas[0]
        wait_until(lambda: status_of_latest(reader), "it answers")
        promised(not within(for_s, lambda: status_of_latest(reader) == 200), "it gives its old solution as the latest")
        assert "has left the federation" in reader.call("GET", "/v1/solutions/latest").json()["message"]


def let_go_while_down(program, folder, cleanup):
    grid = Interconnection(program, folder, cleanup)
    grid.found()
    grid.publish()
    leaver = grid.rooms.pop(3)
    leaver.down()
    grid.rebuild(ring([1, 2]))
    grid.adopt(grid.draft("--without", leaver.name), [1, 2])
    return grid, leaver


def test_a_center_that_cannot_hear_that_it_has_left_gives_its_last_solution_with_its_age(program, tmp_path):
    with ExitStack() as cleanup:
        grid, leaver = let_go_while_down(program, tmp_path, cleanup)
        published_by = time.monotonic()
        for room in grid.rooms.values():
            room.down()
        for replica in leaver.replicas:
            cleanup.callback(cleanup.enter_context(spawn(replica.command, subprocess.DEVNULL)).kill)
        reader = leaver.replicas[0]
        wait_until(lambda: status_of_latest(reader) == 200, "it serves as if it were cut off")
        least_age_s = time.monotonic() - published_by
        latest = reader.get("/v1/solutions/latest")
        assert latest["solution"]["snapshot"] == 1 and latest["age_s"] >= least_age_s


def test_it_learns_that_it_has_left_and_remembers_that(program, tmp_path):
    """A center that has left stops serving, also if it was down when the others let it go."""
    with ExitStack() as cleanup:
        grid, leaver = let_go_while_down(program, tmp_path, cleanup)
        start_and_ask(leaver.replicas, 10)
        for room in grid.rooms.values():
            room.down()
        start_and_ask(leaver.replicas, 4)


def test_a_pending_snapshot_with_swapped_limits_is_refused_once_limits_are_on(program, tmp_path):
    """Readings that make no sense under the settings in force are never solved, whenever they were confirmed."""
    study = Network([Bus(1, REFERENCE), Bus(2, PV, pd=100)], [Unit(1, 50), Unit(2, 50)]).write(tmp_path / "study")
    (study / "snapshots/1.csv").write_text("table,element,field,value\ngen,2,qmax,-50\ngen,2,qmin,50\n")
    options = "--no-q-limits", "--replicas", 1, "--deadline", 300
    with Deployment(program, study, tmp_path, *options).running() as federation:
        (neighbour, culprit), measured_at, draft = federation.replicas, now(), tmp_path / "next.toml"
        federation.submit(1, [culprit], measured_at)
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--q-limits"))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, federation.replicas)
        assert federation.is_healthy_within(60)

        federation.submit(1, [neighbour], measured_at)
        outcome = neighbour.outcome(1)
        assert (outcome["state"], outcome.get("suspect_areas")) == ("incomplete", ["area-2"]), outcome


def test_confirmed_readings_with_swapped_limits_are_confirmed_again_once_limits_are_on(program, tmp_path):
    """A client may repeat a confirmed submission, whatever has been amended since."""
    study = Network().write(tmp_path / "study")
    (study / "snapshots/1.csv").write_text("table,element,field,value\ngen,1,qmax,-50\ngen,1,qmin,50\n")
    with Deployment(
        program, study, tmp_path, "--no-q-limits", "--replicas", 1, "--deadline", 300
    ).running() as federation:
        replica, measured_at, draft = federation.replicas[0], now(), tmp_path / "next.toml"
        federation.submit(1, federation.replicas, measured_at)
        assert replica.outcome(1)["state"] == "published"
        federation.submit(2, [replica], measured_at)

        program.succeed(*draft_command(federation, write_cards(federation), draft, "--q-limits"))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, federation.replicas)

        def again(snapshot, at):
            return replica.call("PUT", f"/v1/snapshots/{snapshot}?measured_at={at}", federation.readings("area-1"))

        for decided_or_pending in (1, 2):
            answer = again(decided_or_pending, measured_at)
            promised(answer.status == 200, answer)
        assert again(1, now()).status == 409
        new = again(3, measured_at)
        assert new.status == 400 and b"QMIN is above QMAX" in new.body, new
        assert replica.call("GET", "/v1/snapshots/3").status == 404
