"""A center grows when its history takes long to copy."""

import shutil
import subprocess

from amendments import approve, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment, synth
from namespaces import in_namespaces
from open_bugs import open_bug, promised, within
from wide_area import limit_rate

from harness.replica import PATIENCE_S, wait_until


@open_bug("growth-stops-a-center-until-its-history-is-copied", is_race=True)
@in_namespaces
def test_four_of_five_serve_before_the_history_is_copied(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 1000 --ties 4 --contingencies 4")
    with Deployment(program, study, tmp_path).running() as federation:
        first, dead, _ = federation.centers["area-1"]
        for snapshot in range(1, 61):
            federation.must_publish(snapshot)
        cards, draft, addresses = write_cards(federation), tmp_path / "next.toml", free_addresses()
        for index in (3, 4):
            program.succeed("place", federation.center_folder("area-1"), index, next(addresses))
        program.succeed(*draft_command(federation, cards, draft))
        assert within(PATIENCE_S, lambda: approve(federation, "area-1", draft).returncode == 0)
        new = [federation.pack("area-1", index, tmp_path / f"machine-{index}") for index in (3, 4)]
        for replica in new:
            shutil.copy(draft, replica.folder.parents[1] / "federation.toml")
        federation.replicas += new

        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
        limit_rate("lo", 10)
        federation.kill(dead)
        federation.start(new)
        assert approve(federation, "area-2", draft).returncode == 0

        wait_until(lambda: any(each.is_healthy() for each in new), "the center has a majority again")
        copied = max(len(each.blobs()) for each in new)
        promised(copied < len(first.blobs()), "the center had no majority until its whole history was copied")
