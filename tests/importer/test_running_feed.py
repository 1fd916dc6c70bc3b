"""A feed of exports through restarts, amendments and the loss of its folder."""

import time
from contextlib import ExitStack
from datetime import UTC, datetime

import pytest
import raw_case
from feeders import edited, write_feeders
from founding import OwnCenter, founded, own_flows, submitted
from importing import Watcher
from open_bugs import promised

from harness.replica import wait_until


@pytest.fixture(scope="module")
def feeders(program, tmp_path_factory):
    return write_feeders(program, tmp_path_factory.mktemp("feeders")) / "feeders.zip"


def test_a_restart_keeps_the_topology_of_the_newest_export(program, feeders, tmp_path):
    more_load = r"(?<=<cim:EnergyConsumer.p>)[^<]+", "320"
    to_the_west = r'(?s)(<cim:Terminal rdf:about="#_?Town[^"]*">.*?resource="#_?)E"', r'\1W"'
    with founded(program, tmp_path, {"solo": feeders}) as centers:
        with centers["solo"][1] as first:
            submitted(first.take("1.zip", edited(feeders, ("TP", "SSH"), to_the_west)))
            assert own_flows(centers, 1)["West"][0] == pytest.approx(300, abs=0.1)
            submitted(first.take("2.zip", edited(feeders, ("TP", "SSH"), more_load)))
            assert own_flows(centers, 2)["East"][0] == pytest.approx(320, abs=0.1)
        with Watcher(program, feeders, tmp_path / "solo/FED/centers/solo", first.exports) as second:
            second.wait_for("submitted", "refused")
            submitted(second.take("3.zip", edited(feeders, "SSH", more_load)))
            east_mw = own_flows(centers, 3)["East"][0]
    promised(east_mw == pytest.approx(320, abs=0.1), f"the eastern line carries {east_mw} MW")


def test_exports_are_published_after_the_cycle_is_lengthened(program, feeders, tmp_path):
    charter, center = tmp_path / "solo/FED/federation.toml", tmp_path / "solo/FED/centers/solo"
    with founded(program, tmp_path, {"solo": feeders}) as centers:
        replica, watcher = centers["solo"]

        def outcome(age_s):
            moment = f"{datetime.fromtimestamp(time.time() - age_s, UTC):%FT%TZ}"
            export = edited(feeders, "SSH", (r"(?<=<md:Model.scenarioTime>)[^<]+", moment))
            return replica.outcome(submitted(watcher.take(f"state-{age_s}.zip", export))[0])

        assert outcome(120)["state"] == "published"
        draft = tmp_path / "next.toml"
        program.succeed("federate", center / "card.toml", "--amend", charter, "--cycle", 60, "--out", draft)
        program.succeed("approve", center, draft)
        wait_until(lambda: "cycle_s = 60" in charter.read_text() and replica.is_healthy(), "the cycle is 60 s")
        later = outcome(0)
    promised(later["state"] == "published", f"the next export is {later['reason']}")


def test_old_exports_do_not_hold_up_a_new_one_after_the_folder_looked_empty(program, tmp_path):
    (file := tmp_path / "case.raw").write_text(raw_case.raw(33))
    with founded(program, tmp_path, {"solo": file}) as centers:
        watcher = centers["solo"][1]
        for snapshot in (1, 2, 3):
            submitted(watcher.take(f"{snapshot}.raw", file.read_bytes()))
        share = watcher.exports.rename(tmp_path / "share")
        watcher.exports.mkdir()
        assert "refused" in watcher.take("mount-point", b"")  # So it has seen the folder without the exports.
        watcher.exports.rename(tmp_path / "beneath")
        (share / "4.raw").write_bytes(file.read_bytes())
        share.rename(watcher.exports)
        sent = []
        while 4 not in sent:
            sent.append(submitted(watcher.wait_for("submitted"))[0])
        own_flows(centers, 4)
    promised(sent[0] >= 3, f"it submitted the snapshots {sent}")


def test_the_importer_outlasts_the_loss_of_its_folder_and_its_center_together(program, tmp_path):
    (file := tmp_path / "case.raw").write_text(raw_case.raw(33))
    federation = OwnCenter(program, tmp_path / "solo/FED")
    with founded(program, tmp_path, {"solo": file}) as centers, ExitStack() as stack:
        watcher = centers["solo"][1]
        federation.down()
        # Its remark on the new line shows that it has read the export, and turns to the center.
        (draft := tmp_path / "draft").write_text(raw_case.raw(33).replace("\n1,3,'B '", "\n1,3,'B ',0,0.3\n1,3,'B '"))
        draft.rename(watcher.exports / "1.raw")
        watcher.wait_for("L-1-3-B#2")
        share = watcher.exports.rename(tmp_path / "share")
        watcher.wait_for("not submitted")
        watcher.wait_for("No such file")
        share.rename(watcher.exports)
        stack.enter_context(federation.running())
        try:
            watcher.wait_for("submitted snapshot")
        except AssertionError as end:
            promised(False, str(end))
