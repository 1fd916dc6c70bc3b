"""Two replicas have archived detail that has since expired. One is replaced while the other's archive is away."""

from deployment import Deployment
from open_bugs import promised, within
from studying import counted
from test_replaced_archives import archive, give_up_archive, holds, sync

from harness.replica import wait_until


def blobs_in(folder):
    return {path.name for path in folder.rglob("[0-9a-f]" * 64)}


def test_the_replacement_is_not_healthy_while_the_last_copy_is_out_of_reach(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        center = first, second, _ = federation.centers["area-1"]

        def has_states(replica):
            return "The states after" in program.run("verify", "--config", replica.settings, 1).stdout

        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        wait_until(lambda: all(has_states(each) and holds(program, each, 2) for each in center), "all hold both")
        for replica in (first, second):
            sync(replica)
            archive(program, replica, tmp_path)
        for replica in center:
            replica.settings.write_text(f"{replica.settings.read_text()}[retention]\ndetail_hours = 0.0001\n")
        federation.kill(*center)
        federation.restart(center)
        wait_until(lambda: all(counted(each, "blob_spared") for each in (first, second)), "the detail has expired")
        archived, third = blobs_in(tmp_path / "archive-1"), federation.center_folder("area-1") / "data/replica-2"
        wait_until(lambda: archived - blobs_in(third), "the third has erased its copy")

        away = (tmp_path / "archive-1").rename(tmp_path / "unmounted")
        federation.wipe(first)
        give_up_archive(first)
        federation.start([first])
        promised(not within(20, first.is_healthy), "the next machine may go, though it has the only copy")
        away.rename(tmp_path / "archive-1")
        wait_until(lambda: first.is_healthy() and has_states(first), "it has copied them")
