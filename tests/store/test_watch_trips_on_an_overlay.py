"""Some file systems give a folder a new inode number once it has left the cache. That is no reason to restart."""

import subprocess

import pytest
from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import promised, within

from history.machines import ISOLATE


def mount_overlay(folder, layers):
    """With its layers on two file systems, it keeps no numbers for folders."""
    lower, upper = mount_disk(layers / "lower", "size=1m"), mount_disk(layers / "upper", "size=1g")
    for each in folder, upper / "files", upper / "work":
        each.mkdir(exist_ok=True)
    options = f"xino=off,lowerdir={lower},upperdir={upper}/files,workdir={upper}/work"
    subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", folder], check=True)


@pytest.fixture(autouse=True)
def needs_overlays(tmp_path):
    script = "mount -t tmpfs t $0 && cd $0 && mkdir l u w m && mount -t overlay -o lowerdir=l,upperdir=u,workdir=w o m"
    probe = [*ISOLATE, "sh", "-c", f"{script} && mount -o remount m", tmp_path]
    if subprocess.run(probe, capture_output=True, check=False).returncode:
        pytest.skip("it needs to mount an overlay")


@in_namespaces
def test_a_sound_replica_runs_on(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    data = federation.center_folder("area-1") / "data"
    mount_overlay(data, tmp_path / "layers")
    with federation.running():
        federation.must_publish(1)

        def restarts_at_an_eviction():
            subprocess.run(["mount", "-o", "remount", data], check=True)
            return any("event=restarting" in federation.log(each) for each in federation.centers["area-1"])

        promised(not within(2, restarts_at_an_eviction), "it has restarted")
        federation.must_publish(2)
