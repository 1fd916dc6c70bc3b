"""A lone replica has detail that has expired in its archive, and its center grows."""

import shutil
import subprocess
from pathlib import Path

from amendments import approve, await_adoption
from deployment import Deployment, synth
from growth import grow
from namespaces import in_namespaces, mount_disk
from open_bugs import promised, within
from studying import counted, with_rows
from test_files_on_one_disk import archive_the_first_of_two, deploy, let_detail_expire, names
from test_replaced_archives import archive, give_up_archive, sync

from harness.federation import now
from harness.replica import PATIENCE_S, wait_until


def add_replica(federation, folder, prepare=lambda new: None):
    index = len(federation.centers["area-1"])
    draft, machine = folder / f"next-{index}.toml", folder / f"new-{index}"
    grow(federation, index, draft)
    assert [approve(federation, each, draft).returncode for each in federation.centers] == [0, 0]
    new = federation.pack("area-1", index, machine)
    shutil.copy(draft, machine / "federation.toml")
    prepare(new)
    federation.replicas.append(new)
    federation.start([new])
    return new, draft


def spare_the_first(federation, lone, folder):
    """Gives the files that only its archive has."""
    archive_the_first_of_two(federation, lone, folder)
    let_detail_expire(federation, lone)
    wait_until(lambda: counted(lone, "blob_spared"), "it looks after the detail")
    return names(folder.glob("archive-0/blobs/*/*")) - names(lone.blobs())


def test_an_empty_disk_keeps_no_detail_of_an_erased_solution(program, tmp_path):
    with deploy(program, tmp_path, "--replicas", 1).running() as federation:
        lone = federation.replicas[0]
        for _ in range(2):
            await_adoption(add_replica(federation, tmp_path)[1], federation.replicas)
        center = _, *newcomers = federation.centers["area-1"]
        # Only now, since no limit erases what was archived before a disk came.
        archive_the_first_of_two(federation, lone, tmp_path)
        for new in newcomers:
            sync(new)
            archive(program, new, tmp_path)
        let_detail_expire(federation, *center)
        wait_until(lambda: all(counted(each, "blob_spared") for each in center), "they look after the detail")
        archived = names(tmp_path.glob("archive-0/blobs/*/*")) - names(lone.blobs())
        for new in newcomers:
            give_up_archive(new)
            wait_until(lambda each=new: archived <= names(each.blobs()), "it has copied what its archive had")
        for new in newcomers:
            limited = new.settings.read_text().replace("[retention]\n", "[retention]\nsolution_hours = 0.0001\n")
            new.settings.write_text(limited)
            federation.kill(new)
            federation.restart([new])
        wait_until(lambda: not any(archived & names(new.blobs()) for new in newcomers), "the solution is erased")

        federation.wipe(newcomers[0])
        federation.restart(newcomers[:1])
        within(30, lambda: archived & names(newcomers[0].blobs()))  # A start may leave copies to the background.
        promised(within(5, lambda: not archived & names(newcomers[0].blobs())), "the detail is back")


@in_namespaces
def test_expired_detail_leaves_a_newcomer_room_for_snapshots(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 1000 --ties 30 --contingencies 1000")
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation:
        lone, other = federation.replicas
        files = federation.snapshot_files(1)
        load = next(row for row in files["area-1"].decode().splitlines() if ",pd," in row).rsplit(",", 1)[0]

        def readings(snapshot):
            return with_rows(files["area-1"], f"\n{load},{snapshot / 10}")

        for snapshot in range(1, 61):
            federation.publish(snapshot, files | {"area-1": readings(snapshot)}, [lone, other])
        sync(lone)
        archive(program, lone, tmp_path)
        let_detail_expire(federation, lone)
        wait_until(lambda: counted(lone, "blob_spared") >= 59, "it looks after the detail")

        new, _ = add_replica(federation, tmp_path, lambda new: mount_disk(Path(new.data_dir).parent, "size=6m"))

        def has_stopped_copying():
            try:
                health = new.call("GET", "/v1/health")
            except OSError:
                return False
            return health.status == 200 or b"serves, but its disk is too full" in health.body

        wait_until(has_stopped_copying, "it has copied what it has room for")
        statuses = {lone.try_submit(snapshot, now(), readings(snapshot), PATIENCE_S) for snapshot in range(61, 64)}
        promised(507 not in statuses, "its center takes no submission")

        archived = names(tmp_path.glob("archive-0/blobs/*/*"))
        assert not new.is_healthy(), "one archive has the only copy of some"
        subprocess.run(["mount", "-o", "remount,size=64m", Path(new.data_dir).parent], check=True)
        wait_until(new.is_healthy, "it has room for the rest")
        assert archived <= names(new.blobs())
