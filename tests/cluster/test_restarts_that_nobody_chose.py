"""The activation, an amendment and damage restart a replica. That puts nothing in force, and needs nothing new."""

import signal
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

import pytest
from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from upgrading import (
    again,
    await_program,
    from_last_release,
    install,
    install_everywhere,
    name,
    protocol,
    publish,
    running_program,
    to_next_release,
)

from harness.replica import wait_until

# Classic BPF for seccomp: the call numbered 436, which is close_range, gives ENOSYS.
WITHOUT_CLOSE_RANGE = """
import ctypes, os, struct, sys
steps = (0x20, 0, 0, 0), (0x15, 0, 1, 436), (6, 0, 0, 0x50000 + 38), (6, 0, 0, 0x7FFF0000)
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == 0 and prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""


@pytest.fixture(params=[from_last_release, to_next_release])
def upgrade(request, tmp_path):
    return request.param(tmp_path / "installed")


@pytest.fixture
def federation(upgrade, study, tmp_path):
    with Deployment(upgrade.old, study, tmp_path).running() as started:
        publish(started, 1)
        yield started


def activate(federation, upgrade, snapshot=2):
    publish(federation, snapshot)
    await_program(federation.replicas, upgrade.new)


def objections(replica):
    return [each for each in again(lambda: replica.get("/v1/status"))["warnings"] if "holds the upgrade back" in each]


def restart_by_damage(federation, replica):
    before = federation.log(replica).count("event=ready")
    Path(replica.data_dir, "format").unlink()
    wait_until(lambda: federation.log(replica).count("event=ready") > before, "it has restarted itself")
    replica.hang_up()
    wait_until(replica.is_healthy, "it serves")


def test_staged_settings_wait_for_the_operators_restart(upgrade, federation):
    install_everywhere(federation, upgrade.new)
    own = federation.centers["area-1"]
    for replica in own:
        replica.set("data_dir", f"volume/{replica.replica}")
    federation.centers["area-2"][0].set("http", own[0].url.removeprefix("http://"))
    restart_by_damage(federation, own[0])
    wait_until(lambda: not any(protocol(each)["held_back_by"] for each in federation.replicas), "all are ready")
    activate(federation, upgrade)
    restart_by_damage(federation, own[1])
    assert all(replica.get("/v1/solutions/1/area")["buses"] for replica in own)
    assert not (own[0].folder / "volume").exists()

    install(federation, own[0], upgrade.new)
    assert (own[0].folder / "volume/0/rows.db").exists()


def test_a_link_to_a_new_volume_waits_too(upgrade, federation, tmp_path):
    own = federation.centers["area-1"]
    for replica in own:
        Path(replica.folder, f"link-{replica.replica}").symlink_to(replica.data_dir)
        replica.set("data_dir", f"link-{replica.replica}")
    install_everywhere(federation, upgrade.new)
    for replica in own:
        (volume := tmp_path / f"volume-{replica.replica}").mkdir()
        (link := replica.folder / f"link-{replica.replica}").unlink()
        link.symlink_to(volume)
    activate(federation, upgrade)
    assert all(replica.get("/v1/solutions/1/area")["buses"] for replica in own)
    assert not list(tmp_path.glob("volume-*/*"))


def test_outgoing_tokens_last_until_they_are_dropped(upgrade, federation):
    own, center = federation.centers["area-1"], federation.center_folder("area-1")

    def statuses(token):
        bearer = {"Authorization": f"Bearer {token}"}
        return {again(lambda at=each: at.call("GET", "/v1/status", None, bearer)).status for each in own}

    def renew():
        upgrade.new.succeed("renew", center, "--tokens")
        token = (center / "keys/admin.token").read_text().strip()
        wait_until(lambda: statuses(token) == {200}, "the new token counts")
        return token

    install_everywhere(federation, upgrade.new)
    first, outgoing = own[0].token, renew()
    upgrade.new.succeed("renew", center, "--drop-old-tokens")
    wait_until(lambda: statuses(first) == {401}, "the first token has ended")
    for replica in own:
        replica.token = outgoing
    renew()
    activate(federation, upgrade)
    restart_by_damage(federation, own[0])
    assert (statuses(first), statuses(outgoing)) == ({401}, {200})
    upgrade.new.succeed("renew", center, "--drop-old-tokens")
    wait_until(lambda: statuses(outgoing) == {401}, "the outgoing token has ended")


def test_a_list_of_tokens_that_would_stop_a_start_holds_the_upgrade_back(upgrade, federation):
    replica = federation.replicas[0]
    federation.await_token_lists()
    upgrade.old.succeed("token", replica.folder, "--add", "anna", "--role", "read")
    install_everywhere(federation, upgrade.new)
    (replica.folder / "keys/replica-0.named-tokens").chmod(0o640)
    wait_until(lambda: any("named-tokens" in each for each in objections(replica)), "the trial has found it")
    publish(federation, 2)
    assert protocol(replica)["active"] == upgrade.protocol - 1


def test_an_amendment_does_not_renew_an_offer_that_was_withheld(upgrade, federation, tmp_path):
    upgrade.old.succeed(*draft_command(federation, write_cards(federation), tmp_path / "next.toml", "--deadline", 40))
    install_everywhere(federation, upgrade.new)
    replica = federation.replicas[0]
    replica.set("treads", 2)
    wait_until(lambda: objections(replica), "it withholds its offer")
    for center in federation.centers:
        url, token = federation.centers[center][1].url, federation.centers[center][1].token
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("TIELINE_TOKEN", token)
            upgrade.old.succeed("approve", url, tmp_path / "next.toml")
    await_adoption(tmp_path / "next.toml", federation.replicas)
    assert name(replica) in protocol(replica)["held_back_by"]
    publish(federation, 2)
    assert protocol(replica)["active"] == upgrade.protocol - 1


def test_a_failed_trial_counts_though_the_launcher_ignores_children(upgrade, federation):
    replica = federation.replicas[0]
    replica.command[:0] = ["env", f"--ignore-signal={signal.SIGCHLD.name}"]
    install(federation, replica, upgrade.new)
    replica.set("treads", 2)
    wait_until(lambda: any("treads" in each for each in objections(replica)), "it withholds its offer")


def test_the_programs_change_places_on_a_kernel_without_close_range(upgrade, federation):
    federation.replicas[0].command[:0] = [sys.executable, "-c", WITHOUT_CLOSE_RANGE]
    install_everywhere(federation, upgrade.new)
    activate(federation, upgrade)


def test_a_stand_in_passes_over_a_later_releases_setting(program, study, tmp_path):
    upgrade = to_next_release(tmp_path / "installed")
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.kill(replica)
        replica.set("of_tomorrow", 2)
        assert "is not a setting here" in program.run(*replica.command[1:]).stderr
        federation.restart([replica], {"TIELINE_SUCCESSOR": f"{upgrade.protocol} {upgrade.new.path}"})
        assert any("'of_tomorrow' is of a later release" in each for each in replica.get("/v1/status")["warnings"])


def test_a_disk_that_has_only_the_mark_of_the_activation_stays_with_the_new_program(upgrade, federation, tmp_path):
    """The mark is synced before the ledger's head, so a power cut can leave it alone."""
    own, mark = federation.centers["area-1"], "SELECT * FROM rows WHERE key = CAST('ledger/activated' AS BLOB)"
    install_everywhere(federation, upgrade.new)
    for replica in federation.replicas:
        upgrade.old.succeed("backup", "--config", replica.settings, tmp_path / name(replica).replace("/", "-"))
    activate(federation, upgrade)
    federation.wipe(*federation.replicas[1:])
    with closing(sqlite3.connect(f"file:{own[0].data_dir}/rows.db?mode=ro", uri=True)) as rows:
        activated = rows.execute(mark).fetchone()
    federation.wipe(own[0])
    for replica in federation.replicas:
        upgrade.old.succeed("restore", "--config", replica.settings, tmp_path / name(replica).replace("/", "-"))
    marked = federation.one_per_center(1) + federation.one_per_center(2)
    for replica in marked:
        with closing(sqlite3.connect(f"{replica.data_dir}/rows.db")) as rows, rows:
            rows.execute("REPLACE INTO rows VALUES (?, ?, ?)", activated)

    early = federation.one_per_center(0)
    federation.start(early)
    wait_until(lambda: all(running_program(each) == upgrade.previous.resolve() for each in early), "they hand over")
    federation.start(marked)
    await_program(federation.replicas, upgrade.new)
    publish(federation, 3)


@pytest.mark.parametrize("change", ["activation", "amendment"])
def test_a_run_that_ends_in_order_spares_the_next_a_check_of_all_rows(program, study, tmp_path, change):
    """That check takes time by the center's age. A wrong tally, which nothing else reads, shows whether it ran."""
    upgrade = from_last_release(tmp_path / "installed") if change == "activation" else None
    with Deployment(upgrade.old if upgrade else program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        if upgrade:
            install_everywhere(federation, upgrade.new)
        with closing(sqlite3.connect(f"{replica.data_dir}/rows.db", timeout=60)) as rows, rows:
            rows.execute("UPDATE tally SET checksums = checksums + 1")
        if upgrade:
            activate(federation, upgrade)
        else:
            program.succeed(*draft_command(federation, write_cards(federation), tmp_path / "next", "--deadline", 40))
            assert all(approve(federation, center, tmp_path / "next").returncode == 0 for center in federation.centers)
            await_adoption(tmp_path / "next", federation.replicas)
        assert "is damaged" not in federation.log(replica)
        install(federation, replica, upgrade.new if upgrade else program)
        assert "is damaged" in federation.log(replica)
