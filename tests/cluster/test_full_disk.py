"""A disk that fills says so in time, and one command makes room on it. Each test mounts a small one of its own."""

import errno
import re
import shutil
import subprocess
import sys
from pathlib import Path

import isolated
import pytest
from steps import publish, told

from harness.checker import Assessment
from harness.federation import Program, now, split
from harness.replica import wait_until

FAILURE, BAD_INPUT = 1, 2


def mount(folder, size):
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", folder], check=True)
    return folder


def fill(disk):
    with pytest.raises(OSError) as failure, (disk / "ballast").open("ab", buffering=0) as ballast:
        while ballast.write(bytes(4096)):
            pass
    assert failure.value.errno == errno.ENOSPC


def the_days_left_are_told(federation, disk):
    with federation.running():
        replica = federation.replicas[0]
        assert replica.get("/v1/status")["disk"]["days_left"] is None
        for number in range(1, 13):
            publish(federation, number, 1 + number % 4)
        status = replica.get("/v1/status")
        metrics = replica.succeed("GET", "/metrics").body.decode()
        assert status["disk"]["size_bytes"] == shutil.disk_usage(disk).total
        assert 0 < status["disk"]["days_left"] < 14
        assert 0 < float(re.findall(r"^tieline_disk_left_seconds (\S+)", metrics, re.M)[0]) < 14 * 86400
        said = federation.program.succeed("status", federation.folder / "centers/area-1")
        assert re.search(r"GB free, [\d.]+ days left", said) and "disk will be full in" in said


def a_start_fails_until_archive_has_made_room(federation, disk):
    program = federation.program
    with federation.running():
        replica = federation.replicas[0]
        first, *_ = [publish(federation, number, 1 + number % 4) for number in range(1, 41)]
        program.succeed("backup", "--config", replica.command[-1], "it has them all")
    for reserve in disk.glob("data/*reserve"):
        reserve.unlink()
    fill(disk)
    for _ in range(2):
        result = program.run(*replica.command[1:])
        assert (result.returncode, "No space left" in result.stderr) == (FAILURE, True), result
    assert not list(disk.glob("data/damaged/*"))

    program.succeed("archive", "--config", replica.command[-1], "archive", "--keep", 1)
    with federation.running():
        assert told(Assessment(federation.one_per_center(), 1)) == told(first)
        publish(federation, 41, through=federation.one_per_center())


def a_first_start_fails_for_now_and_a_wrong_folder_for_good(federation, disk):
    fill(disk)
    settings = federation.folder / "centers/area-1/replica-0.toml"
    assert federation.program.run("node", "--config", settings).returncode == FAILURE
    settings.write_text(settings.read_text().replace("/data", "/ballast/data"))
    assert federation.program.run("node", "--config", settings).returncode == BAD_INPUT


def a_running_replica_takes_writes_again_after_archive(federation, disk):
    with federation.running():
        replica, sibling, _ = federation.centers["area-1"]
        for number in range(1, 41):
            publish(federation, number, 1 + number % 4)
        fill(disk)
        publish(federation, 41, through=federation.one_per_center(1))
        federation.program.succeed("archive", "--config", replica.command[-1], "archive", "--keep", 1)
        federation.kill(sibling)
        wait_until(replica.is_healthy, "it serves")
        publish(federation, 42, through=federation.one_per_center())


def a_full_archive_takes_nothing_from_the_replica(federation, disk):
    with federation.running():
        settings = "--config", federation.replicas[0].command[-1]
        for number in range(1, 41):
            publish(federation, number, 1 + number % 4)
        federation.program.succeed("backup", *settings, "before")
        rows_kb = Path("before/rows.db").stat().st_size // 1024
        for command in "archive", "backup":
            keep = ("--keep", 1) if command == "archive" else ()
            result = federation.program.run(command, *settings, mount(Path(command), f"{rows_kb + 100}k"), *keep)
            assert (result.returncode, "No space left" in result.stderr) == (FAILURE, True), result
        assert not Path("backup/rows.db").exists()
        assert all((disk / "data" / path.relative_to("before")).exists() for path in Path("before").glob("blobs/*/*"))


def small_disks_for_all(federation, disk):
    disks = [disk, *(mount(Path(f"disk-{index}").resolve(), "8m") for index in (1, 2))]
    for index in 1, 2:
        settings = federation.folder / f"centers/area-1/replica-{index}.toml"
        settings.write_text(settings.read_text().replace(f"data/replica-{index}", f"{disks[index]}/data"))
    return disks


def the_latest_solution_stays_readable(federation, disk):
    disks = small_disks_for_all(federation, disk)
    with federation.running():
        publish(federation, 1)
        at = now()
        for replica in federation.one_per_center():
            replica.submit(2, at, federation.snapshot_files(2)[replica.center])
        assert federation.replicas[-1].outcome(2)["state"] == "published"
        for each in disks:
            fill(each)
        for replica in federation.centers["area-1"]:
            assert replica.get("/v1/solutions/latest")["solution"]["snapshot"] == 2


def a_retention_limit_frees_disks_that_have_long_been_full(federation, disk):
    disks = small_disks_for_all(federation, disk)
    with federation.running():
        center = federation.centers["area-1"]
        for number in range(1, 31):
            publish(federation, number, 1 + number % 4)
        for each in disks:
            fill(each)
        for number in range(31, 131):
            center[0].call("PUT", f"/v1/snapshots/{number}?measured_at={now()}", federation.snapshot_files(1)["area-1"])
        for replica in center:
            settings = Path(replica.command[-1])
            settings.write_text(f"{settings.read_text()}[retention]\nsolution_gb = 0.000001\n")
            federation.kill(replica)
            federation.restart([replica])
        wait_until(lambda: center[0].call("GET", "/v1/solutions/29").status == 410, "old solutions have expired")
        for each in disks:
            wait_until(lambda each=each: len(list(each.glob("data/blobs/*/*"))) < 20, "their files are erased")
        publish(federation, 131, through=federation.one_per_center())


SCENES = [
    the_days_left_are_told,
    a_start_fails_until_archive_has_made_room,
    a_first_start_fails_for_now_and_a_wrong_folder_for_good,
    a_running_replica_takes_writes_again_after_archive,
    a_full_archive_takes_nothing_from_the_replica,
    the_latest_solution_stays_readable,
    a_retention_limit_frees_disks_that_have_long_been_full,
]


@pytest.mark.parametrize("scene", [scene.__name__ for scene in SCENES])
def test_on_a_small_disk(program, study, tmp_path, scene):
    isolated.run(sys.executable, __file__, scene, program.path, study, folder=tmp_path)


def play(scene, program, study):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    federation = split(Program(Path(program)), Path(study), Path("federation").resolve())
    disk = mount(Path("disk 100%25 #1?").resolve(), "8m")
    settings = federation.folder / "centers/area-1/replica-0.toml"
    settings.write_text(settings.read_text().replace("data/replica-0", f"{disk}/data"))
    globals()[scene](federation, disk)


if __name__ == "__main__":
    play(*sys.argv[1:])
