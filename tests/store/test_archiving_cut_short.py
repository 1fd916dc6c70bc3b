"""An archive's disk fills after the first batch of files, which are the newest."""

from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import promised, within
from tiny import Network

LIMIT_GB = 0.00042
"""About 430 solutions."""


@in_namespaces
def test_archived_solutions_get_no_older_one_erased(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
    federation.keep_data_in_memory()
    replica = federation.replicas[0]
    replica.settings.write_text(f"{replica.settings.read_text()}[retention]\nsolution_gb = {LIMIT_GB}\n")
    archive = mount_disk(tmp_path / "disk", "nr_inodes=1100") / "archive"

    def has_erased_the_first():
        return "expired" in program.run("verify", "--config", replica.settings, 1).stderr

    with federation.running():
        for snapshot in range(1, 321):
            federation.must_publish(snapshot)
        assert not has_erased_the_first()
        within_the_limit = len(replica.blobs())
        program.run("archive", "--config", replica.settings, archive, "--keep", 1)
        for snapshot in range(321, 551):
            federation.must_publish(snapshot)
        assert len(replica.blobs()) < within_the_limit
        promised(not within(15, has_erased_the_first), "a solution is erased, though the data folder has fewer")
