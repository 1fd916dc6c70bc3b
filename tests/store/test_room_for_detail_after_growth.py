"""A newcomer copies the detail that has expired in a lone replica's archive, and then newer detail comes."""

import shutil
from pathlib import Path

from deployment import Deployment, synth
from namespaces import in_namespaces, mount_disk
from studying import counted, with_rows
from test_detail_after_growth import add_replica
from test_files_on_one_disk import SHORT_DETAIL, let_detail_expire
from test_replaced_archives import archive, sync

from harness.replica import wait_until

ROOM_FOR_A_SNAPSHOT = 1_500_000
"""With plenty to spare. A disk that filled in mid-solve would keep the test waiting for the deadline."""


@in_namespaces
def test_a_newcomer_keeps_room_for_the_detail_that_its_limits_allow(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 1000 --ties 150 --contingencies 1000")
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation:
        lone, other = federation.replicas
        files = federation.snapshot_files(1)
        load = next(row for row in files["area-1"].decode().splitlines() if ",pd," in row).rsplit(",", 1)[0]

        def publish(snapshot):
            readings = with_rows(files["area-1"], f"\n{load},{snapshot / 10}")
            assert federation.publish(snapshot, files | {"area-1": readings}, [lone, other]).solution

        for snapshot in range(1, 31):
            publish(snapshot)
        sync(lone)
        archive(program, lone, tmp_path)
        let_detail_expire(federation, lone)
        wait_until(lambda: counted(lone, "blob_spared") >= 29, "it looks after the detail")
        lone.settings.write_text(lone.settings.read_text().replace(SHORT_DETAIL, ""))
        federation.kill(lone)
        federation.restart([lone])

        new, _ = add_replica(federation, tmp_path, lambda new: mount_disk(Path(new.data_dir).parent, "size=15m"))

        def has_stopped_copying():
            try:
                health = new.call("GET", "/v1/health")
            except OSError:
                return False
            return health.status == 200 or b"serves, but its disk is too full" in health.body

        wait_until(has_stopped_copying, "it has copied what it has room for")
        for snapshot in range(31, 46):
            assert shutil.disk_usage(new.data_dir).free > ROOM_FOR_A_SNAPSHOT, "expired detail has filled its disk"
            publish(snapshot)
