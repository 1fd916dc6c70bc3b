"""Ordinary exports, restarts and passing faults stop no feed."""

import re
import subprocess
import time
from contextlib import contextmanager
from datetime import UTC, datetime

import pytest
from feeders import edited, write_feeders
from founding import OwnCenter, founded, own_flows, submitted
from raw_ring import with_circuits
from test_centers import ucte

from harness.replica import PATIENCE_S

CENTER = "solo/FED/centers/solo"


@contextmanager
def fed(program, folder, content, *options):
    (first := folder / "first").write_bytes(content)
    with founded(program, folder, {"solo": first}, *options) as centers:
        yield centers["solo"]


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
        return ucte("BE", 300, 200).replace("  300.0    10.0     0.0", node).encode()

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
    shortened = ucte("BE", 100, 100)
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
