"""An admin's calls while all of a center's disks are full."""

import json
from pathlib import Path

from deployment import Deployment, with_rows
from namespaces import fill_disks, in_namespaces, mount_disk
from open_bugs import promised, within


def add_a_megawatt(buses):
    buses[0][2] = str(float(buses[0][2]) + 1)


def on_own_disks(replicas):
    return [mount_disk(Path(each.data_dir), "size=64m") for each in replicas]


def publish_many(federation):
    """SQLite then writes over its old log, as it does in service, and a small commit needs no reserve."""
    for snapshot in range(1, 80):
        federation.must_publish(snapshot)


@in_namespaces
def test_no_model_becomes_the_newest_without_an_audit_entry(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    replica = federation.replicas[0]
    disks = on_own_disks(federation.centers["area-1"])
    with federation.running():
        other = replica.load_model(with_rows(replica.model(), "bus", add_a_megawatt))
        before = replica.get("/v1/models/ranks")
        fill_disks(disks)
        answer = replica.call("POST", "/v1/models/ranks", json.dumps({"ranks": {other: before["next_rank"]}}).encode())
        for disk in disks:
            (disk / "ballast").unlink(missing_ok=True)

        has_acted = replica.get("/v1/models/ranks")["ranks"] != before["ranks"]
        is_logged = within(5, lambda: "/v1/models/ranks" in str(replica.get("/v1/audit")["entries"]))
        promised(is_logged or not has_acted, f"a call that got {answer.status} has acted, and has no entry")


@in_namespaces
def test_a_center_starts_though_its_last_audit_entry_found_no_room(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    center = federation.centers["area-1"]
    disks = on_own_disks(center)
    with federation.running():
        federation.must_publish(1)
        center[0].succeed("PUT", "/v1/tokens/anna", b"a" * 32)
        fill_disks(disks)
        center[0].succeed("DELETE", "/v1/tokens/anna")
        for replica in center * 2:
            replica.get("/v1/audit")  # It copies its siblings' entries, and syncs what it has room for.
        federation.kill(*center)
        for disk in disks:
            (disk / "ballast").unlink()
        federation.start(center)
        promised(federation.is_healthy_within(30), "the center does not start, though all its replicas run with room")


@in_namespaces
def test_a_token_is_withdrawn_though_the_keys_share_the_full_disks(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    disks = [mount_disk(tmp_path / f"disk-{index}", "size=64m") for index in range(3)]
    federation.replicas[:3] = [federation.pack("area-1", index, disk / "machine") for index, disk in enumerate(disks)]
    replica = federation.replicas[0]
    with federation.running():
        replica.succeed("PUT", "/v1/tokens/anna", b"a" * 32)
        publish_many(federation)

        def is_withdrawn():
            fill_disks(disks)
            return replica.call("DELETE", "/v1/tokens/anna").status == 200

        promised(within(10, is_withdrawn), "the withdrawal is not confirmed")
