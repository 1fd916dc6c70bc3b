"""A command that succeeds has synced what it wrote, and one whose files a network share has lost fails."""

from pathlib import Path

import pytest
from deployment import Deployment
from network_share import Share

FAILURE = 1
MOMENTS = ["sync", "close", "never"]
COPIED = ["*/blobs/*", "*/rows.db", "*/format", "*-of"]


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    with Deployment(program, study, tmp_path_factory.mktemp("durable"), "--replicas", 1).running() as started:
        for snapshot in range(1, 5):
            started.must_publish(snapshot)
        started.kill(*started.replicas)
        started.restart(started.replicas)  # They then have the decisions on their disks, where `archive` looks.
        yield started


@pytest.fixture
def share(program, tmp_path):
    return Share(program, tmp_path)


def files_in(folder):
    return [path for path in folder.rglob("*") if path.is_file() and path.name != "lock"]


def contents(folder):
    return {path: path.read_bytes() for path in files_in(folder)}


def restoring(program, federation, share):
    """The words of a command that restores to the share."""
    replica, backup = federation.replicas[0], share.folder.with_name("backup")
    program.succeed("backup", "--config", replica.settings, backup)
    spare = federation.pack(replica.center, 0, share.folder.with_name("spare"))
    spare.set("data_dir", str(share.folder / "data"))
    return "restore", "--config", spare.settings, backup


def copying(command, program, federation, share):
    if command == "restore":
        return restoring(program, federation, share)
    return "backup", "--config", federation.replicas[0].settings, share.folder / "monday"


@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize(
    ("command", "lost"), [*(("backup", each) for each in [*COPIED, "*.toml"]), ("restore", "*/blobs/*")]
)
def test_a_copy_that_the_share_has_cut_fails_and_leaves_nothing(program, federation, share, command, lost, moment):
    result = share.run(*copying(command, program, federation, share), loses=lost, fails_at=moment)
    assert result.returncode == FAILURE, result
    assert not list(share.folder.iterdir())


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_a_copy_is_synced_file_by_file(program, federation, share, command):
    assert share.run(*copying(command, program, federation, share)).returncode == 0
    files = files_in(share.folder)
    assert len(files) > 10
    assert not share.unsynced([*files, *{file.parent for file in files}, share.folder])


@pytest.mark.parametrize("is_there", [False, True])
def test_a_backups_name_is_synced_on_a_share_that_passes_on_no_sync_of_a_folder(program, federation, share, is_there):
    if is_there:
        (share.folder / "monday").mkdir()
    assert share.run(*copying("backup", program, federation, share)).returncode == 0
    assert share.synced_after_the_last_rename() & {file.stat().st_ino for file in files_in(share.folder)}


@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize("lost", COPIED)
def test_nothing_leaves_for_an_archive_that_the_share_has_cut(federation, share, lost, moment):
    replica = federation.replicas[1]
    held = set(replica.blobs())
    words = "archive", "--config", replica.settings, share.folder / "archive", "--keep", 1
    try:
        result = share.run(*words, loses=lost, fails_at=moment)
    finally:
        replica.settings.with_suffix(".archive").unlink(missing_ok=True)
    assert result.returncode == FAILURE, result
    assert set(replica.blobs()) == held


def test_a_blob_leaves_only_after_its_copy_and_that_ones_name_are_synced(federation, share):
    replica, archive = federation.replicas[2], share.folder / "archive"
    held = {blob: blob.stat().st_ino for blob in replica.blobs()}
    assert share.run("archive", "--config", replica.settings, archive, "--keep", 1).returncode == 0
    gone = held.keys() - replica.blobs()
    copies = [archive / blob.relative_to(replica.data_dir) for blob in gone]
    needed = [*copies, *{copy.parent for copy in copies}, archive / "blobs", archive / "rows.db", archive, share.folder]
    assert len(gone) > 10
    assert not share.unsynced(needed, before_removing={held[blob] for blob in gone})


def writing(command, federation, study, out):
    center = federation.center_folder("area-1")
    return {
        "synth": ("synth", out, "--areas", 2, "--buses", 40, "--ties", 2, "--snapshots", 2),
        "split": ("split", study, out),
        "init": ("init", out, "--name", "north", "--id", 1, "--model", center / "model.m", "--replica", "north:7000"),
        "pack": ("pack", center, 0, out),
        "export tables": ("export", center, "--csv", out),
        "export a case": ("export", center, "--matpower", out),
    }[command]


WRITERS = ["synth", "split", "init", "pack", "export tables", "export a case"]


@pytest.mark.parametrize("command", WRITERS)
def test_every_command_syncs_its_files(federation, study, share, command):
    result = share.run(*writing(command, federation, study, share.folder / "out"))
    assert result.returncode == 0, result
    assert files_in(share.folder)
    assert not share.unsynced([*share.folder.rglob("*"), share.folder])


@pytest.mark.parametrize("moment", ["sync", "close"])
@pytest.mark.parametrize(
    ("command", "lost"), [*((each, "*") for each in WRITERS), ("synth", "*/2.csv"), ("split", "*/snapshots/*")]
)
def test_every_command_fails_on_a_full_share(federation, study, share, command, lost, moment):
    result = share.run(*writing(command, federation, study, share.folder / "out"), loses=lost, fails_at=moment)
    assert (result.returncode, "No space left" in result.stderr) == (FAILURE, True), result


def test_so_does_one_whose_output_goes_there(federation, share):
    with (share.folder / "solution.json").open("w") as file:
        words = "show", federation.center_folder("area-1"), "--json"
        result = share.run(*words, loses="*", fails_at="close", stdout=file)
    assert (result.returncode, "No space left" in result.stderr) == (FAILURE, True), result


def test_a_case_can_still_be_exported_to_a_pipe(program, federation):
    assert "mpc.bus" in program.succeed("export", federation.center_folder("area-1"), "--matpower", "/dev/stdout")


@pytest.mark.parametrize("moment", ["sync", "close"])
def test_a_renewal_that_cannot_save_its_key_keeps_the_old_certificate(program, study, share, moment):
    program.succeed("split", study, share.folder / "federation")
    center = Path(share.folder, "federation/centers/area-1")
    before = contents(center)
    assert share.run("renew", center, loses="*.key*", fails_at=moment).returncode == FAILURE
    assert contents(center) == before
