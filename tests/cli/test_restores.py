"""What a restore takes, what it refuses, and what it tells of."""

import shutil
from pathlib import Path

import pytest
from amendments import write_cards
from deployment import Deployment, with_rows
from tiny import Network

from harness.replica import wait_until


def backup_of(replica):
    return replica.folder / f"backup-{replica.replica}"


@pytest.fixture
def federation(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as started:
        started.must_publish(1)
        for replica in started.centers["area-2"]:
            program.succeed("backup", "--config", replica.settings, backup_of(replica))
        yield started


def restore_all(federation):
    replicas = federation.centers["area-2"]
    federation.wipe(*replicas)
    for replica in replicas:
        federation.program.succeed("restore", "--config", replica.settings, backup_of(replica))
    federation.restart(replicas)


def test_solutions_that_only_one_archive_has_saved_are_copied_to_the_siblings(program, federation, tmp_path):
    archiver, *siblings = federation.centers["area-2"]
    for snapshot in 2, 3, 4:
        federation.must_publish(snapshot)
    archiver.get("/v1/health?synced=true")
    program.succeed("archive", "--config", archiver.settings, tmp_path / "archive", "--keep", 1)
    archived = {blob.name for blob in tmp_path.glob("archive/blobs/*/*")}
    restore_all(federation)
    wait_until(lambda: all(archived <= {blob.name for blob in each.blobs()} for each in siblings), "they have copies")
    federation.kill(archiver)
    assert [siblings[0].get(f"/v1/solutions/{snapshot}/area")["snapshot"] for snapshot in (2, 3)] == [2, 3]


def test_a_lost_model_that_no_solution_has_used_is_named_until_another_is_registered(federation):
    replica = federation.centers["area-2"][0]
    position = replica.position()
    lost = replica.load_model(with_rows(replica.model(), "bus", lambda rows: rows[0].__setitem__(2, "101")))
    wait_until(lambda: all(each.position() > position for each in federation.replicas), "the ledger names it")
    restore_all(federation)
    status = replica.get("/v1/status")
    assert (lost in status["newest_models"], lost in status["model_versions"]) == (True, False)
    replica.load_model(replica.model())
    assert lost not in replica.get("/v1/status")["newest_models"]


def test_the_backup_of_an_earlier_federation_with_the_same_keys_is_refused(program, federation, tmp_path):
    replica = federation.centers["area-2"][0]
    federation.wipe(*federation.replicas)
    strangers = Deployment(program, tmp_path / "study", tmp_path / "strangers")
    cards = write_cards(strangers)[0], write_cards(federation)[1]
    federation.charter.unlink()
    program.succeed("federate", *cards, "--out", federation.charter)
    result = program.run("restore", "--config", replica.settings, backup_of(replica))
    assert (result.returncode, "another federation" in result.stderr) == (2, True)
    assert not Path(replica.data_dir).exists()


def test_verify_misses_neither_of_a_backups_small_files(program, federation, tmp_path):
    replica = federation.centers["area-2"][0]
    for turn, (name, content) in enumerate([("backup-of", ""), ("federation.toml", ""), ("backup-of", None)]):
        copy = shutil.copytree(backup_of(replica), tmp_path / f"copy-{turn}")
        (copy / name).unlink()
        if content is not None:
            (copy / name).write_text(content)
        result = program.run("verify", "--config", replica.settings, "--data", copy)
        assert (result.returncode, name in result.stderr) == (1, True)
