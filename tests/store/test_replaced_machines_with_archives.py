"""Every replica has archived a solution whose detail has since expired, and the machines are replaced in turn."""

import shutil

from deployment import Deployment
from open_bugs import promised, within
from studying import counted

from harness.replica import wait_until


def test_an_archived_outage_state_outlasts_the_replacement_of_each_machine(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        center = federation.centers["area-1"]

        def has_states(replica):
            return "The states after" in program.run("verify", "--config", replica.settings, 1).stdout

        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        for replica in center:
            wait_until(lambda replica=replica: has_states(replica), "it holds the first")
            verify = ("verify", "--config", replica.settings, 2)
            wait_until(lambda verify=verify: program.run(*verify).returncode == 0, "it holds the second")
            archive = ("archive", "--config", replica.settings, tmp_path / f"archive-{replica.replica}", "--keep", 1)
            wait_until(lambda archive=archive: "Moved 1 " in program.succeed(*archive), "the first is archived")
        for replica in center:
            replica.settings.write_text(f"{replica.settings.read_text()}[retention]\ndetail_hours = 0.0001\n")
        federation.kill(*center)
        federation.restart(center)
        wait_until(lambda: all(counted(each, "blob_spared") for each in center), "the detail has expired")

        for replica in center:
            federation.wipe(replica)
            shutil.rmtree(tmp_path / f"archive-{replica.replica}")
            replica.settings.with_suffix(".archive").unlink()
            federation.restart([replica])
            within(8, lambda replica=replica: has_states(replica))
        promised(any(map(has_states, center)), "no replica has the states any more, though each was healthy in turn")
