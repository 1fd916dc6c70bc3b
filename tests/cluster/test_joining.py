"""Follows docs/joining.md with real processes."""

from __future__ import annotations

import re
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from control_room import ControlRoom
from interconnection import Interconnection, LoadedInterconnection, ring
from studying import ask, done, outcome

from harness.federation import now
from harness.replica import Refused, at_once, wait_until
from history.check import report
from history.record import Record


@pytest.fixture
def grid(program, tmp_path) -> Iterator[Interconnection]:
    with ExitStack() as cleanup:
        yield Interconnection(program, tmp_path, cleanup)


def add_a_tie(grid):
    grid.rebuild(ring([1, 2, 3], doubled_ties=1))
    assert "agree on 4 ties" in grid.program.succeed("federate", *grid.cards())
    at_once(list(grid.rooms.values()), ControlRoom.load)


def admit_a_fourth(grid):
    grid.rebuild(ring([1, 2, 3, 4]))
    amendment = grid.draft()
    shutil.copy(amendment, grid.rooms[4].charter)
    preview = grid.rooms[2].approve(amendment, "--dry-run")
    assert "area-4 joins" in preview and "awaits area-1, area-2, area-3" in preview
    with ThreadPoolExecutor() as background:
        newcomer = background.submit(grid.rooms[4].start)
        wait_until((grid.rooms[4].center / "data/replica-2/format").exists, "the newcomer is waiting")
        grid.approve(amendment, [1, 2, 3])
        newcomer.result()
    grid.follow(amendment)


def replace_a_machine(grid):
    room = grid.rooms[2]
    dead = room.replicas[0]
    grid.disturb("dead machine", ["area-2/0"])
    room.kill(dead)
    shutil.rmtree(dead.data_dir)
    old_settings = Path(shutil.copy(dead.command[-1], room.center / "old-machine.toml"))
    room.place(0)
    grid.adopt(grid.draft(), [1, 2, 3, 4])
    assert len(room.replicas) == 3 and dead.url not in [replica.url for replica in room.replicas]
    assert "these settings are for" in grid.program.run("node", "--config", old_settings).stderr


def grow_to_five(grid):
    room = grid.rooms[1]
    room.place(3)
    room.place(4)
    grid.adopt(grid.draft(), [1, 2, 3, 4])
    assert len(room.replicas) == 5


def lose_two_of_the_first_three_disks(grid):
    room = grid.rooms[1]
    grid.disturb("lost disks", ["area-1/0", "area-1/1"])
    for replica in [replica for replica in room.replicas if replica.replica < 2]:
        room.kill(replica)
        shutil.rmtree(replica.data_dir)
    room.start()


def renew_certificates_and_tokens(grid):
    room = grid.rooms[3]
    certificate, old_token = (room.center / "keys/replica-1.pem").read_text(), room.replicas[0].token
    replicas = [f"{room.name}/{replica.replica}" for replica in room.replicas]
    grid.disturb("renewal", replicas, new_tokens=replicas)
    grid.program.succeed("renew", room.center)
    grid.program.succeed("renew", room.center, "--tokens")
    room.restart_in_turn()
    assert (room.center / "keys/replica-1.pem").read_text() != certificate
    for replica in room.replicas:
        assert replica.call("GET", "/v1/status", headers={"Authorization": f"Bearer {old_token}"}).status == 401


def let_one_leave(grid):
    leaver = grid.rooms.pop(2)
    grid.rebuild(ring([1, 3, 4]))
    grid.adopt(grid.draft("--without", leaver.name), [1, 3, 4])
    leaver.down()
    assert grid.rooms[1].replicas[0].get("/v1/solutions/1/contingencies?center=area-2")["contingencies"]


def change_a_setting(grid):
    grid.adopt(grid.draft("--cycle", 45), [1, 3, 4])


def go_through_the_guide(grid):
    grid.publish()
    for step in (
        add_a_tie,
        admit_a_fourth,
        replace_a_machine,
        grow_to_five,
        lose_two_of_the_first_three_disks,
        renew_certificates_and_tokens,
        let_one_leave,
        change_a_setting,
    ):
        step(grid)
        grid.publish()


def test_a_federation_is_founded_and_changed_without_losing_a_solution(grid):
    grid.found()
    go_through_the_guide(grid)


def test_a_study_from_before_a_center_left_names_that_center(grid):
    grid.found()
    grid.publish()
    leaver = grid.rooms.pop(3)
    grid.rebuild(ring([1, 2]))
    grid.adopt(grid.draft("--without", leaver.name), [1, 2])
    leaver.down()
    grid.publish()
    replica = grid.rooms[1].replicas[0]
    state = outcome(replica, ask(replica, snapshot=1))
    assert (state["reason"], state["failed_at"]) == ("center_left", [leaver.name])
    assert f"{leaver.name}, which has left" in state["message"]
    done(replica, snapshot=2)


def test_the_history_checker_passes_through_every_change(program, tmp_path):
    with ExitStack() as cleanup:
        grid = LoadedInterconnection(program, tmp_path, cleanup)
        grid.found()
        with grid.recording(tmp_path / "record"):
            go_through_the_guide(grid)
    record = Record(tmp_path / "record")
    assert [len(layout.centers) for layout in record.layouts] == [3, 3, 4, 3]
    assert report(record, grid.networks)


def test_a_snapshot_under_way_outlives_an_amendment_and_a_stale_file_does_no_harm(grid):
    grid.found()
    founding = grid.rooms[3].charter.read_text()
    grid.snapshot, measured_at = 1, now()
    grid.submit([1, 2], measured_at)
    amendment = grid.draft("--deadline", 600)
    grid.adopt(amendment, [1, 2, 3])
    grid.submit([3], measured_at)
    grid.audit()

    room = grid.rooms[3]
    room.down()
    room.charter.write_text(founding)
    room.start()
    room.await_charter(amendment)
    grid.publish()


def test_only_the_admin_token_approves_and_only_the_next_revision(grid):
    grid.found()
    room, amendment = grid.rooms[1], grid.draft("--no-q-limits")
    assert room.replicas[0].call("POST", "/v1/approvals", amendment.read_bytes()).status == 403
    assert "q_limits = true becomes q_limits = false" in room.approve(amendment, "--dry-run")
    text = amendment.read_text()
    for wrong, cause in (
        (text.replace("revision = 1", "revision = 2"), "the federation is at 0"),
        (text.replace("q_limits = false", "q_limits = true"), "no member, address or setting changes"),
        (text.replace('"area-2"', '"other"'), "must keep its name"),
        (re.sub(r', "[\d.:]+"\]', "]", text), "cannot have fewer"),
        (text.replace("127.0.0.1", "127.0.0.2"), "change at most 1 at a time"),
        (text[: text.rindex("[[centers]]")], "[[former]] must list"),
    ):
        amendment.write_text(wrong)
        result = grid.program.run("approve", room.center, amendment)
        assert (result.returncode, cause in result.stderr) == (2, True), result.stderr


def test_merging_names_every_tie_whose_declarations_differ(grid):
    grid.rebuild(ring([1, 2, 3], doubled_ties=5))
    card = grid.rooms[2].card
    head, *ties = card.read_text().split("[[ties]]")
    edits = {7: ("x_pu = 0.2", "x_pu = 0.3"), 8: ("base_kv = 400", "base_kv = 380"), 9: ("= false", "= true")}
    edits |= {10: ("base_mva = 100", "base_mva = 50"), 11: ("id = 11", "id = 12")}
    for tie, edit in edits.items():
        ties = [text.replace(*edit) if f"\nid = {tie}\n" in text else text for text in ties]
    card.write_text("[[ties]]".join([head, *ties]))
    result = grid.program.run("federate", *grid.cards(), "--out", grid.folder / "refused.toml")
    assert result.stderr.splitlines() == [
        "tieline: tie 7: x_pu is 0.2 at area-1 and 0.3 at area-2",
        "tieline: tie 8: base_kv is 400 at area-1 and 380 at area-2",
        "tieline: tie 9: area-1 and area-2 both claim the from end",
        "tieline: tie 10: base_mva is 100 at area-1 and 50 at area-2",
        "tieline: tie 11: area-1 declares it, and area-2 does not",
        "tieline: tie 12: area-2 declares it, and area-1 does not",
    ]
    assert result.returncode == 2 and not (grid.folder / "refused.toml").exists()


def test_a_card_holds_no_secret_and_keys_are_never_replaced(grid):
    room = grid.rooms[1]
    secrets = {file: file.read_text() for file in (room.center / "keys").iterdir() if file.suffix != ".pem"}
    assert len(secrets) == 8
    for file, secret in secrets.items():
        assert file.stat().st_mode & 0o077 == 0
        assert max(secret.split(), key=len) not in room.card.read_text()
    with pytest.raises(Refused, match="has keys already"):
        room.init(grid.files(1))
    assert all(file.read_text() == secret for file, secret in secrets.items())
