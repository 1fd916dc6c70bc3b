"""Every replica takes a new charter by itself, also one that was down."""

import shutil

from amendments import amend, write_cards
from deployment import Deployment
from open_bugs import promised, within


def test_a_replica_that_missed_a_change_of_authority_serves_with_its_new_keys(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-1")

    def install_new_keys(replica):
        packed = federation.pack("area-1", replica.replica, tmp_path / f"renewed-{replica.replica}")
        shutil.copytree(packed.folder / "keys", replica.folder / "keys", dirs_exist_ok=True)

    with federation.running():
        *present, absent = federation.centers["area-1"]
        federation.kill(absent)
        center, cards = federation.center_folder("area-1"), write_cards(federation)
        program.succeed("renew", center, "--authority")
        amend(federation, cards, tmp_path / "next.toml", [each for each in federation.replicas if each is not absent])
        program.succeed("renew", center)
        for replica in present:
            install_new_keys(replica)
            federation.kill(replica)
            federation.restart([replica])
        federation.must_publish(1)

        install_new_keys(absent)
        federation.start([absent])
        within(25, lambda: absent.is_healthy() or "was not issued" in federation.log(absent))
        promised(within(5, absent.is_healthy), federation.log(absent).splitlines()[-1])


def test_old_keys_never_bring_back_an_authority_that_the_charter_lacks(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    center, old = federation.center_folder("area-1"), federation.pack("area-1", 0, tmp_path / "machine")
    cards = write_cards(federation)
    federation.charter.unlink()
    for options in (["--authority"], [], ["--drop-old-authority"]):
        program.succeed("renew", center, *options)
    program.succeed("federate", *cards, "--out", federation.charter)
    shutil.copy(federation.charter, tmp_path / "machine")
    assert "was not issued" in program.run("node", "--config", old.settings).stderr
