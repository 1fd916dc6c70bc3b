"""`up` and `down` find the replicas of a center whose folder is a link to another disk."""

from deployment import Deployment
from open_bugs import promised, within
from tiny import Network


def test_they_are_found_running_and_are_stopped(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    center = federation.center_folder("area-1")
    for replica in federation.centers["area-1"]:
        replica.set("federation", str(federation.charter))
    center.symlink_to(center.rename(tmp_path / "another disk"))
    with federation.running():
        again = program.run("up", federation.folder)
        promised("Replicas started: 0." in again.stdout, again.stdout)
        program.succeed("down", federation.folder)
        promised(within(10, lambda: all(each.has_ended() for each in federation.replicas)), "some run on")
