"""A replica whose disk cannot take an amendment stays under the old charter. It must hold up no snapshot."""

from pathlib import Path

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment, synth
from namespaces import fill_disks, in_namespaces, mount_disk
from open_bugs import within

DEADLINE_S = 100
STALL_S = DEADLINE_S // 5
"""After which a caller turns to a sibling."""


@in_namespaces
def test_snapshots_publish_at_once_beside_a_replica_of_each_center_that_is_left_behind(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 60 --ties 4 --contingencies 2")
    federation = Deployment(program, study, tmp_path, "--deadline", DEADLINE_S)
    full, through, _ = zip(*federation.centers.values(), strict=True)
    disks = [mount_disk(Path(replica.data_dir), "size=8m") for replica in full]
    with federation.running():
        # Each fill also takes the reserve that the replica has given up since the last.
        for snapshot in range(1, 40):
            fill_disks(disks)
            federation.must_publish(snapshot, through)
        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", DEADLINE_S + 1))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, [replica for replica in federation.replicas if replica not in full])
        assert within(20, lambda: all("starting afresh" in str(each.call("GET", "/v1/health").json()) for each in full))

        first_is_full = [each for each in range(100, 200) if federation.in_order(each)[0] in full]
        for snapshot in first_is_full[:3]:
            federation.submit(snapshot, through)
            assert through[0].get(f"/v1/snapshots/{snapshot}?wait={STALL_S // 2}")["state"] == "published"
