"""A replica that was down takes the new charter by itself, also while a sibling is down."""

import shutil

import pytest
from amendments import change_authority
from deployment import Deployment, synth
from open_bugs import promised, within


@pytest.fixture
def federation(program, tmp_path):
    """Replica 2 of the first center has missed the other center's change of authority. It and replica 0 are down."""
    study = synth(program, tmp_path, "--areas 2 --buses 80 --ties 4 --contingencies 6")
    deployment = Deployment(program, study, tmp_path)
    deployment.move_to_own_folders("area-1")
    with deployment.running():
        dead, _, returning = deployment.centers["area-1"]
        deployment.kill(returning)
        running = [replica for replica in deployment.replicas if replica is not returning]
        change_authority(deployment, "area-2", tmp_path / "next.toml", running)
        deployment.must_publish(1, deployment.one_per_center(1))
        deployment.kill(dead)
        yield deployment


def test_it_returns_by_itself(federation):
    returning = federation.centers["area-1"][2]
    federation.start([returning])
    promised(within(25, returning.is_healthy), "it takes no sibling")


def test_it_returns_with_its_siblings_charter(federation):
    _, sibling, returning = federation.centers["area-1"]
    shutil.copy(sibling.folder.parents[1] / "federation.toml", returning.folder.parents[1])
    federation.restart([returning])
    federation.must_publish(2, federation.one_per_center(2))
