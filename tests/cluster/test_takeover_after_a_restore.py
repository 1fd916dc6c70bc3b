"""Seat files outlast a restore of every center, and name slots of the history that was undone."""

import subprocess

from namespaces import in_namespaces
from open_bugs import within
from test_two_sites import TwoSites


@in_namespaces
def test_old_machines_end_though_they_were_once_seated_beyond_the_takeover(program, tmp_path):
    with TwoSites(program, tmp_path).running() as sites:
        sites.must_publish(1)
        for replica in sites.replicas:
            words = [*replica.command[:2], program.path, "backup", "--config", replica.settings]
            subprocess.run([*words, tmp_path / f"backup-{replica.index}"], check=True)
        for snapshot in range(2, 60):
            sites.must_publish(snapshot)
        for replica in sites.primary:
            sites.kill(replica)
            sites.restart([replica])
        seated_at = sites.backup.position()
        sites.wipe(*sites.replicas)
        for replica in sites.replicas:
            program.succeed("restore", "--config", replica.settings, tmp_path / f"backup-{replica.index}")
        sites.restart(sites.replicas)
        sites.must_publish(100)

        sites.start(sites.standbys[:1])  # So no successor takes the seat of the other old machine.
        sites.await_readiness()
        sites.cut_off_the_primary()
        assert sites.take_over("--accept-loss").returncode == 0
        assert sites.backup.position() < seated_at - 10
        sites.part([], [])
        assert within(60, lambda: all(each.has_ended() for each in sites.primary))
