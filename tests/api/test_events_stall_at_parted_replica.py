"""`watch` skips nothing when a replica fails, also one that it can still reach."""

import json
import subprocess

from namespaces import in_namespaces
from open_bugs import promised, within
from wide_area import WideArea

PATIENCE_S = 30
"""Twice the clients' limit on silence."""


@in_namespaces
def test_watch_moves_on_from_a_replica_that_is_cut_off_from_its_peers(program, study, tmp_path):
    output = tmp_path / "watched"

    def watched():
        lines = output.read_text().splitlines(keepends=True)
        return [json.loads(line)["snapshot"] for line in lines if line.startswith("{") and line.endswith("\n")]

    with WideArea(program, study, tmp_path).running() as federation, output.open("w") as file:
        subprocess.Popen([program.path, "watch", federation.center_folder("area-1"), "--json"], stdout=file)
        snapshot = 0
        while not within(1, watched):
            snapshot += 1
            assert snapshot < 30, "watch prints nothing"
            federation.must_publish(snapshot)

        first = federation.replicas[0]
        federation.part([first], federation.others(first))
        federation.must_publish(snapshot + 1, federation.one_per_center(1))
        promised(within(PATIENCE_S, lambda: snapshot + 1 in watched()), f"watch has printed only {watched()}")
