"""`status` warns of a disk with under 14 days left."""

import time
from pathlib import Path

from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import promised


@in_namespaces
def test_a_disk_with_hours_left_has_a_warning(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--replicas", 1)
    replica = federation.replicas[0]
    disk = mount_disk(Path(replica.data_dir).parent, "size=10g")
    with federation.running():
        for snapshot in range(1, 21):
            (disk / f"of-another-program-{snapshot}").write_bytes(bytes(2**20))
            federation.must_publish(snapshot)
            time.sleep(0.2)
        status = replica.get("/v1/status")
        assert status["disk"]["days_left"] < 14
        promised(any("disk" in warning for warning in status["warnings"]), (status["disk"], status["warnings"]))
