"""Archives in which detail has expired are given up in turn, so their solutions count toward the limits again."""

from deployment import Deployment
from open_bugs import promised, within
from studying import counted
from test_files_on_one_disk import outage_state
from test_replaced_archives import archive, give_up_archive, holds, sync

from harness.replica import wait_until


def test_the_detail_of_an_erased_solution_leaves_the_data_folder(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        center = federation.centers["area-1"]

        def has_states(replica):
            return "The states after" in program.run("verify", "--config", replica.settings, 1).stdout

        def restart_with(setting):
            for replica in center:
                replica.settings.write_text(f"{replica.settings.read_text()}{setting}\n")
            federation.kill(*center)
            federation.restart(center)

        def stored():
            return {path.name for path in center[0].blobs()}

        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        wait_until(lambda: all(has_states(each) and holds(program, each, 2) for each in center), "all hold both")
        for replica in center:
            sync(replica)
            archive(program, replica, tmp_path)
        moved = {path.name for path in tmp_path.glob("archive-0/blobs/*/*")} - stored()
        assert moved
        restart_with("[retention]\ndetail_hours = 0.0001")
        wait_until(lambda: all(counted(each, "blob_spared") for each in center), "the detail has expired")

        for replica in center:
            give_up_archive(replica)
            wait_until(replica.is_healthy, "the next archive may go")
        restart_with("solution_hours = 0.0001")
        wait_until(lambda: center[0].call("GET", "/v1/solutions/1/area").status == 410, "the solution is erased")
        promised(within(20, lambda: not moved & stored()), "its detail stays on the disk, past both limits")


def test_detail_that_only_the_lost_archive_had_is_called_expired(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        center = replica, *siblings = federation.centers["area-1"]
        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        path = outage_state(replica, 1)
        command = "archive", "--config", replica.settings, tmp_path / "archive", "--keep", 1
        wait_until(lambda: "Moved 1 " in program.succeed(*command), "the first is archived")
        for each in center:
            each.settings.write_text(f"{each.settings.read_text()}[retention]\ndetail_hours = 0.0001\n")
            federation.kill(each)
            federation.restart([each])
        wait_until(lambda: counted(replica, "blob_spared"), "the detail has expired")
        archived = {file.name for file in tmp_path.glob("archive/blobs/*/*")}
        for sibling in siblings:
            wait_until(lambda each=sibling: archived - {file.name for file in each.blobs()}, "it has lost its copy")
        federation.publish(3, federation.snapshot_files(3))

        federation.kill(replica)
        give_up_archive(replica)
        federation.restart([replica])
        assert within(60, lambda: replica.call("GET", path).status == 410)
