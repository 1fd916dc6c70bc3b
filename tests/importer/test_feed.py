"""Ordinary exports, restarts, amendments and passing faults stop no feed."""

import copy
import re
import shutil
import subprocess
import time
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime

import pytest
import raw_case
from cgmes_case import of, packed, valley
from feeders import edited, write_feeders
from founding import OwnCenter, founded, own_flows, submitted
from importing import Watcher
from raw_ring import with_circuits
from sample_networks import country_file

from harness.replica import PATIENCE_S, wait_until


def test_a_running_importer_goes_on_after_a_restore_has_lost_its_model(program, tmp_path):
    (file := tmp_path / "case.raw").write_text(raw_case.raw(33))
    extended = raw_case.raw(33).replace("\n1,3,'B '", "\n1,3,'N',0,0.3\n1,3,'B '").encode()
    federation = OwnCenter(program, tmp_path / "solo/FED")
    backup = "--config", federation.folder / "centers/solo/replica-0.toml", tmp_path / "backup"
    with founded(program, tmp_path, {"solo": file}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.raw", file.read_bytes()))
        own_flows(centers, 1)
        program.succeed("backup", *backup)
        submitted(watcher.take("2.raw", extended))
        federation.kill(replica)
        shutil.rmtree(replica.data_dir)
        program.succeed("restore", *backup)
        try:
            federation.restart([replica])
            verdict = watcher.take("3.raw", extended)
        finally:
            federation.down()
    assert "submitted snapshot 3" in verdict, verdict


@contextmanager
def fed(program, folder, content, *options):
    (first := folder / "first").write_bytes(content)
    with founded(program, folder, {"solo": first}, *options) as centers:
        yield centers["solo"]


def test_an_export_from_before_the_first_file_does_not_bring_its_topology_back(program, tmp_path):
    case = valley(2, nodes=False).place("Ford").line("Spur", "Peak", "Ford")
    old, case.time = packed(case.files()), "2027-01-01T01:00:00Z"
    case.set("Town-1", of("Terminal", TopologicalNode="#Ford"), "TP")
    with fed(program, tmp_path, packed(case.files())) as center:
        center[1].take("1.zip", old)
        case.time = "2027-01-01T01:00:30Z"
        submitted(center[1].take("122.zip", packed(case.files("SSH"))))
        mw, _ = own_flows({"solo": center}, 122)["Spur"]
    assert mw > 299, mw


def test_exports_rest_on_what_held_at_their_own_time_across_restarts(program, tmp_path):
    old = valley(2, nodes=False).place("Ford").line("Spur", "Peak", "Ford")
    (new := copy.deepcopy(old)).set("Town-1", of("Terminal", TopologicalNode="#Ford"), "TP")
    new.time = "2027-01-01T01:00:00Z"
    cycles = [("00:00", old, ()), ("00:01", old, ("SSH",)), ("01:01", new, ("SSH",)), ("01:02", new, ("SSH",))]
    cycles += [("01:03", old, ("SSH", "TP")), ("01:04", old, ("SSH",))]
    with fed(program, tmp_path, packed(new.files())) as center:
        for cycle, (clock, case, parts) in enumerate(cycles, 1):
            case.time = f"2027-01-01T{clock}:00Z"
            submitted(center[1].take(f"{cycle}.zip", packed(case.files(*parts))))
            assert (own_flows({"solo": center}, cycle)["Spur"][0] > 299) == (case is new), time
            if cycle % 2:
                center[1].restart()
                center[1].wait_for("submitted")


CENTER = "solo/FED/centers/solo"


def test_a_restart_takes_a_list_that_names_later_equipment(program, tmp_path):
    (outages := tmp_path / "list.csv").write_text("id,kind,element\nOld,branch,L-1-2-1\nend,,\n")
    with fed(program, tmp_path, with_circuits(), "--outages", outages) as (_, watcher):
        outages.write_text("id,kind,element\nNew,branch,L-1-3-N\nend,,\n")
        saved = submitted(watcher.take("1.raw", with_circuits("N")))
        watcher.restart()
        assert submitted(watcher.wait_for("submitted", "tieline:")) == saved


@pytest.mark.parametrize("has_list", [True, False])
def test_an_idle_ucte_unit_or_load_is_a_reading(program, tmp_path, has_list):
    def export(load_mw, solar_mw):
        node = f"{load_mw:7.1f}     0.0 {-solar_mw:7.1f}"
        return country_file("BE", 300, 200).replace("  300.0    10.0     0.0", node).encode()

    (outages := tmp_path / "list.csv").write_text(
        "id,kind,element\nSolar,generator,BBBBBB21_generator\nWorks,load,BBBBBB21_load\nend,,\n"
    )
    with fed(program, tmp_path, export(300, 100), *["--outages", outages] * has_list) as center:
        watcher, versions = center[1], []
        for cycle, (load_mw, solar_mw) in enumerate([(300, 100), (300, 0), (0, 0), (300, 100), (200, 0), (250, 0)], 1):
            if cycle == 6:
                watcher.restart()
                watcher.wait_for("submitted")
            versions.append(submitted(watcher.take(f"{cycle}.uct", export(load_mw, solar_mw)))[1])
            flow_mw = own_flows({"solo": center}, cycle)["BBBBBB11 BBBBBB21 1"][0]
            assert abs(flow_mw) == pytest.approx(load_mw - solar_mw, abs=0.01)
    assert len(set(versions)) == 1
    program.succeed("import", watcher.exports / "3.uct", tmp_path / "night", "--own", "--outages", outages)


def test_the_importer_waits_for_a_center_and_a_share_that_start_after_it(program, tmp_path):
    federation = OwnCenter(program, tmp_path / "solo/FED")
    with fed(program, tmp_path, with_circuits()) as (_, watcher):
        federation.down()
        share = watcher.exports.rename(tmp_path / "share")
        watcher.restart()
        watcher.wait_for("No such file")
        share.rename(watcher.exports)
        watcher.wait_for("Connection refused")
        watcher.hand("1.raw", with_circuits())
        with federation.running():
            watcher.wait_for("submitted snapshot 1")


def test_of_a_share_that_is_mounted_late_only_the_newest_export_is_submitted(program, tmp_path):
    with fed(program, tmp_path, with_circuits()) as (_, watcher):
        for name in ("1.raw", "2.raw"):
            submitted(watcher.take(name, with_circuits()))
        watcher.kill()
        for name in ("3.raw", "4.raw"):
            watcher.hand(name, with_circuits())
        share = watcher.exports.rename(tmp_path / "share")
        watcher.exports.mkdir()
        watcher.restart()
        watcher.wait_for("Watching")
        share.rename(watcher.exports)
        assert submitted(watcher.wait_for("submitted", "refused"))[0] == 4
        assert submitted(watcher.take("5.raw", with_circuits()))[0] == 5


def test_a_mistyped_folder_is_refused_at_the_first_start(program, tmp_path):
    with fed(program, tmp_path, with_circuits()):
        (tmp_path / CENTER / ".imported").unlink()
        result = program.run("import", tmp_path / "first", tmp_path / CENTER, "--watch", tmp_path / "exprots")
    assert result.returncode == 2 and "exprots" in result.stderr


def test_a_dated_name_is_no_id_and_a_fast_clock_only_delays(program, tmp_path):
    feeders = write_feeders(program, tmp_path) / "feeders.zip"
    with fed(program, tmp_path, feeders.read_bytes()) as (_, watcher):
        for ahead_s, name in ((-90, "%Y.%m.%d_%H%M%S.zip"), (-45, "%Y%m%d.T%H%M%S.zip"), (5, "%d.%m.%Y %H.%M.zip")):
            moment = datetime.fromtimestamp(int(time.time()) + ahead_s, UTC)
            stated = r"(?<=<md:Model.scenarioTime>)[^<]+", f"{moment:%FT%TZ}"
            watcher.hand(moment.strftime(name), edited(feeders, "SSH", stated))
            assert submitted(watcher.wait_for("submitted snapshot", "refused"))[0] == moment.timestamp() // 30


def test_a_file_from_a_fast_clock_is_submitted_and_hides_no_later_one(program, tmp_path):
    with fed(program, tmp_path, with_circuits()) as (_, watcher):
        submitted(watcher.take("1.raw", with_circuits(), ahead_s=3600))
        watcher.kill()
        watcher.hand("2.raw", with_circuits())
        watcher.restart()
        assert submitted(watcher.wait_for("submitted", "refused"))[0] == 2


def test_renewed_tokens_are_taken_when_the_replica_asks_for_them(program, tmp_path):
    federation = OwnCenter(program, tmp_path / "solo/FED")
    with fed(program, tmp_path, with_circuits()) as (_, watcher):
        program.succeed("renew", tmp_path / CENTER, "--tokens")
        submitted(watcher.take("1.raw", with_circuits()))
        federation.down()
        with federation.running():
            submitted(watcher.take("2.raw", with_circuits("N")))


def test_neither_a_refused_nor_a_late_export_replaces_the_model(program, tmp_path):
    with fed(program, tmp_path, with_circuits()) as (replica, watcher):
        submitted(watcher.take("2.raw", with_circuits()))
        _, version = submitted(watcher.take("3.raw", with_circuits("N")))
        assert replica.outcome(3)["state"] == "published"
        assert "already submitted" in watcher.take("2.raw", with_circuits())
        submitted(watcher.take("1.raw", with_circuits()))
        admin = {"Authorization": f"Bearer {(tmp_path / CENTER / 'keys/admin.token').read_text().strip()}"}
        ranks = replica.call("GET", "/v1/models/ranks", headers=admin).json()["ranks"]
    assert max(ranks, key=ranks.get) == version
    assert all("L-1-3-N" in (tmp_path / CENTER / name).read_text() for name in ("model.csv", "contingencies.csv"))


def test_the_refusal_of_a_shortened_ucte_file_names_a_way_out(program, tmp_path):
    shortened = country_file("BE", 100, 100)
    whole = shortened + re.sub(" 1 0 ", " 2 0 ", shortened.splitlines(keepends=True)[-1])
    with fed(program, tmp_path, whole.encode()) as (_, watcher):
        assert "start the importer with it" in watcher.take("1.uct", shortened.encode())
        (tmp_path / "first").write_text(shortened)
        watcher.restart()
        submitted(watcher.wait_for("submitted", "refused"))


KILLED_AT_EACH_RENAME = """import itertools, os, sys
from pathlib import Path
from unittest import mock
from tieline.importer.center_files import MODEL, OUTAGES, CenterFiles
files, rename = CenterFiles(Path(sys.argv[1])), os.replace
for allowed in itertools.count():
    files.replace({MODEL: b"old model", OUTAGES: b"old list"}, True)
    calls = itertools.count()
    try:
        with mock.patch("os.replace", lambda *paths: rename(*paths) if next(calls) < allowed else sys.exit()):
            files.replace({MODEL: b"new model", OUTAGES: b"new list"}, True)
        break
    except SystemExit:
        files.require_default_list(b"the founding list")
assert allowed >= 2
"""


def test_a_kill_between_the_centers_files_leaves_them_the_importers_own(program, tmp_path):
    subprocess.run([program.importers_python, "-c", KILLED_AT_EACH_RENAME, tmp_path], check=True, timeout=PATIENCE_S)
    assert not list(tmp_path.glob("replaced-*"))


SIGNAL_IN_A_FINALIZER = """import signal, sys, time
from tieline.importer import __main__ as importer
class Handle:
    def __del__(self):
        signal.raise_signal(signal.SIGTERM)
def run(_):
    Handle()
    time.sleep(30)
    sys.exit("it has outlived the signal")
importer.run = run
importer.main()
"""


def test_sigterm_ends_the_importer_although_a_finalizer_swallows_it(program):
    words = "program", "network", "center", "--watch=exports", "--outage-rating=1"
    subprocess.run([program.importers_python, "-c", SIGNAL_IN_A_FINALIZER, *words], check=True, timeout=PATIENCE_S)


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
    assert east_mw == pytest.approx(320, abs=0.1), f"the eastern line carries {east_mw} MW"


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
    assert later["state"] == "published", f"the next export is {later['reason']}"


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
    assert sent[0] >= 3, f"it submitted the snapshots {sent}"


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
        watcher.wait_for("submitted snapshot")
