"""Every center loses its disks. Two replicas of one center have backups, and that with the newer starts last."""

import pytest
from deployment import Deployment
from open_bugs import promised, within
from tiny import Network


@pytest.mark.parametrize("sibling", ["empty", "restored"])
def test_the_newest_backup_may_start_last(program, tmp_path, sibling):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    *early, late = federation.replicas
    for replica in federation.replicas:
        replica.set("grace_s", 0.1)

    def copy(command, replicas):
        for each in replicas:
            program.succeed(command, "--config", each.settings, tmp_path / f"{each.center}-{each.replica}")

    with federation.running():
        federation.must_publish(1)
        copy("backup", federation.one_per_center())
        federation.must_publish(2, federation.one_per_center(2))
        copy("backup", [late])
        federation.wipe(*federation.replicas)
        copy("restore", [*(federation.one_per_center() if sibling == "restored" else early[:1]), late])

        federation.start(early)
        within(30 if sibling == "restored" else 3, lambda: all(each.is_healthy() for each in early))
        federation.start([late])

        def is_shut_out():
            try:
                return b"different history" in late.call("GET", "/v1/health").body
            except OSError:
                return False

        assert within(120, lambda: late.is_healthy() or is_shut_out())
        promised(not is_shut_out(), "they have begun another history without the newest backup")
        assert late.get("/v1/solutions/2/area")["buses"]
