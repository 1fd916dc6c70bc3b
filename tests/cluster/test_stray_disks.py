"""A replica is started on a data folder that is not its own. It harms nobody, and comes back once that is emptied."""

import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from amendments import amend, approve, await_adoption, draft_command, write_cards
from deployment import Deployment

from harness.replica import wait_until

OWNER_FILE = "replica-of"


def deploy(program, study, folder, keys_of=None):
    federation = Deployment(program, study, folder)
    for replica in federation.replicas:
        replica.set("grace_s", 1)
        if keys_of:
            shutil.copy(keys_of.center_folder(replica.center) / "keys/center.key", replica.folder / "keys")
    return federation


@pytest.fixture(scope="module")
def rehearsal(program, study, tmp_path_factory):
    """Stopped, after three solutions and an amendment."""
    folder = tmp_path_factory.mktemp("rehearsal")
    with deploy(program, study, folder).running() as federation:
        for snapshot in (1, 2, 3):
            federation.must_publish(snapshot)
        program.succeed(*draft_command(federation, write_cards(federation), folder / "next.toml", "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, folder / "next.toml").returncode == 0
        await_adoption(folder / "next.toml", federation.replicas)
    return federation


def lay_disk(source, replica, named=True):
    """Released versions did not name a folder's owner."""
    shutil.rmtree(replica.data_dir, ignore_errors=True)
    shutil.copytree(source, replica.data_dir)
    if not named:
        Path(replica.data_dir, OWNER_FILE).unlink(missing_ok=True)


def refusal(replica):
    result = subprocess.run(replica.command, capture_output=True, text=True, timeout=30, check=False)
    assert result.returncode == 2, result
    return result.stderr


def await_stop(replica):
    def has_stopped():
        with suppress(OSError):
            return "different history" in replica.call("GET", "/v1/health").json().get("message", "")

    wait_until(has_stopped, "the stray has stopped")


@pytest.mark.parametrize("named", [True, False])
def test_a_folder_of_another_federation_or_center_is_refused(program, study, tmp_path, rehearsal, named):
    with deploy(program, study, tmp_path).running() as federation:
        federation.must_publish(1)
        charter = federation.charter.read_text()
        stray, neighbour = federation.centers["area-1"][1], federation.centers["area-2"][1]
        federation.kill(stray, neighbour)
        for source, owner in (rehearsal.centers["area-1"][1], "another federation"), (neighbour, "area-2/1"):
            lay_disk(source.data_dir, stray, named)
            assert (owner if named else "another center's key") in refusal(stray)
        shutil.rmtree(stray.data_dir)
        federation.restart([stray, neighbour])
        federation.must_publish(2, federation.one_per_center(1))
        assert federation.charter.read_text() == charter


def test_a_siblings_folder_is_refused_and_left_as_it_is(program, study, tmp_path):
    with deploy(program, study, tmp_path).running() as federation:
        stray, owner, _ = federation.centers["area-1"]
        federation.kill(stray, owner)
        before = {path: path.read_bytes() for path in Path(owner.data_dir).iterdir() if path.is_file()}
        stray.set("data_dir", owner.data_dir)
        assert "it belongs to area-1/1" in refusal(stray)
        for command in ("backup", "archive"):
            assert (
                "it belongs to area-1/1" in program.run(command, "--config", stray.settings, tmp_path / command).stderr
            )
        assert {path: path.read_bytes() for path in before} == before


def test_a_damaged_name_does_not_lock_a_replica_out(program, study, tmp_path):
    with deploy(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.kill(replica)
        file = Path(replica.data_dir, OWNER_FILE)
        name = file.read_text()
        file.write_text(name.replace("area-1/0", "area-1/1"))
        federation.restart([replica])
        assert file.read_text() == name


def test_a_replica_with_a_damaged_center_key_never_serves(program, study, tmp_path):
    federation = deploy(program, study, tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        replica = federation.replicas[0]
        federation.kill(replica)
        key = replica.folder / "keys/center.key"
        key.write_text("x" + key.read_text()[1:])
        assert "`center_key`" in refusal(replica)

        shutil.rmtree(replica.data_dir)
        federation.start([replica])
        wait_until(lambda: federation.log(replica).count("event=other_center_key") == 2, "it names the key")
        federation.must_publish(1, federation.one_per_center(1))
        assert not replica.is_healthy()


def test_a_center_that_keeps_its_key_cannot_bring_a_rehearsals_folder(program, study, tmp_path, rehearsal):
    stray = deploy(program, study, tmp_path, keys_of=rehearsal).replicas[0]
    lay_disk(rehearsal.replicas[0].data_dir, stray)
    assert "other founders" in refusal(stray)


def test_a_new_federation_does_not_follow_a_folder_of_which_nothing_is_known(program, study, tmp_path):
    """It has no name, and no model whose salt would tell."""
    old = deploy(program, study, tmp_path / "old")
    try:
        old.restart(old.replicas)
        old.centers["area-2"][0].load_model(old.centers["area-2"][0].model())
    finally:
        old.down()
    federation = deploy(program, study, tmp_path)
    stray, *others = federation.replicas
    lay_disk(old.replicas[0].data_dir, stray, named=False)
    try:
        federation.start([stray])
        federation.restart(others)
        await_stop(stray)
    finally:
        federation.down()


def test_a_passed_over_amendment_does_not_replace_the_charter(program, study, tmp_path):
    """The whole federation goes back to before an amendment, but for one disk."""
    with deploy(program, study, tmp_path).running() as federation:
        stray, *others = federation.replicas
        federation.down()
        charter = federation.charter.read_text()
        for replica in others:
            shutil.copytree(replica.data_dir, replica.data_dir + ".copy")
        federation.restart(federation.replicas)
        program.succeed("renew", federation.center_folder("area-3"), "--authority")
        amend(federation, write_cards(federation), tmp_path / "next.toml")
        federation.down()

        federation.charter.write_text(charter)
        for replica in others:
            lay_disk(replica.data_dir + ".copy", replica)
        federation.restart(others)
        federation.start([stray])
        await_stop(stray)
        wait_until(lambda: federation.log(stray).count("event=amended") == 2, "it has taken its disk's charter")
        await_stop(stray)
        assert federation.charter.read_text() == charter
        federation.wipe(stray)
        federation.restart([stray])
        federation.must_publish(1)
