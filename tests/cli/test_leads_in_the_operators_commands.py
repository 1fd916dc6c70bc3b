"""The operator's commands, on settings and folders that are sound but less usual."""

import json
import shutil
import subprocess
from pathlib import Path

from amendments import draft_command, write_cards
from deployment import Deployment
from namespaces import in_namespaces
from tiny import Network

import tieline


def alone(program, tmp_path):
    return Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)


@in_namespaces
def test_a_replica_that_listens_at_all_addresses_is_called_by_its_host(program, tmp_path):
    federation = alone(program, tmp_path)
    replica = federation.replicas[0]
    port = replica.url.rpartition(":")[2]
    replica.set("http", f"0.0.0.0:{port}")
    try:
        program.succeed("up", federation.folder, "--timeout", 10)
        assert json.loads((federation.folder / "nodes.json").read_text())[0]["url"] == f"https://127.0.0.1:{port}"
        assert "area-1/0, healthy" in program.succeed("status", replica.folder)
        with tieline.Client.from_folder(replica.folder, patience_s=5) as client:
            assert client.status()["healthy"]
    finally:
        program.run("down", federation.folder)


def test_an_archive_made_with_a_copy_of_the_settings_is_served_and_verifies(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica, archive = federation.replicas[0], tmp_path / "archive"
        for snapshot in (1, 2, 3):
            federation.must_publish(snapshot)
        copy = shutil.copy(replica.settings, replica.folder / "nightly.toml")
        program.succeed("archive", "--config", copy, archive, "--keep", 1)
        federation.kill(replica)
        federation.restart([replica])
        assert replica.get("/v1/solutions/1/area")
        assert "solution 2 has the digest" in program.succeed("verify", "--config", copy, "--data", archive)


def test_a_backup_from_before_the_first_solution_verifies(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica, backup = federation.replicas[0], tmp_path / "backup"
        program.succeed("backup", "--config", replica.settings, backup)
    verify = "verify", "--config", replica.settings, "--data", backup
    assert "The backup has the records and blobs" in program.succeed(*verify)
    for blob in backup.glob("blobs/*/*"):
        blob.unlink()
    assert program.run(*verify).returncode == 1


@in_namespaces
def test_a_stopped_folder_is_backed_up_from_a_read_only_mount(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(1)
        program.succeed("down", federation.folder)
    assert not Path(replica.data_dir, "rows.db-wal").exists()
    subprocess.run(["mount", "--bind", "-o", "ro", federation.folder, federation.folder], check=True)
    assert "1 solutions" in program.succeed("backup", "--config", replica.settings, tmp_path / "backup")
    program.succeed("verify", "--config", replica.settings)


def test_approve_soon_leaves_a_paused_replica(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        federation.replicas[0].pause()
        command = [program.path, "approve", federation.center_folder("area-1"), draft, "--dry-run"]
        subprocess.run(command, check=True, timeout=25)
